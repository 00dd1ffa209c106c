//! What the authority does for each event that changes the roster.

use std::net::SocketAddr;

use tidewatch_client::roster::SignedChange;
use tidewatch_proof::{
    Change, NodeId, NodeRecord, NodeSecret, Params, Purpose, Roster, SensorId, SensorRecord, SensorStatus,
    Staging, Successor, Valley,
};

use super::{Fault, Seating};
use crate::scenario::{Effect, Scenario};

/// Turns events into changes. All keys come from the scenario's seed.
#[derive(Debug, Clone)]
pub struct Registry {
    scenario: Scenario,
    /// The node that each gauge is wired to, those enrolled so far included.
    homes: Vec<NodeId>,
}

/// One change, and whom it concerns.
pub struct Planned {
    /// The change.
    pub change: Change,
    /// The new gauges, each with the node that it is wired to.
    pub enrolled: Vec<(SensorId, NodeId)>,
    /// The same for those that are revoked.
    pub revoked: Vec<(SensorId, NodeId)>,
    /// The new nodes, in the order of their numbers.
    pub newcomers: Vec<Newcomer>,
    /// The sites that it leaves vacant.
    pub vacated: Vec<NodeId>,
}

/// A node that is to join.
pub struct Newcomer {
    /// Where it stands.
    pub site: NodeId,
    /// Its address, for UDP and HTTP both.
    pub address: SocketAddr,
    /// Its number in the directory.
    pub number: NodeId,
    /// Its keys.
    pub secret: NodeSecret,
}

impl Planned {
    /// The roster that it leads to, and the signatures of the valley's authority.
    pub fn sign(
        &self,
        valley: &Valley,
        roster: &Roster,
    ) -> tidewatch_proof::Result<(Successor, SignedChange)> {
        let text = self.change.to_text()?;
        let successor = Successor::new(roster, &text)?;
        let [permit, order] = [Purpose::Stage, Purpose::Enact].map(|it| valley.order(it, successor.terms));
        Ok((successor, SignedChange { staging: Staging { text, permit: permit.to_entry() }, order }))
    }
}

impl Registry {
    /// The registry before any change.
    pub fn new(scenario: &Scenario) -> Self {
        let homes = (0..scenario.load.sensors).map(|sensor| NodeId(scenario.home(sensor) as u16));
        Self { scenario: scenario.clone(), homes: homes.collect() }
    }

    /// The change for a fault. It must be in force before the next is planned. `addresses` gives two for a site, since
    /// a newcomer runs beside the node that it replaces.
    pub fn plan(
        &mut self,
        roster: &Roster,
        fault: &Fault,
        addresses: impl Fn(NodeId) -> [SocketAddr; 2],
    ) -> Planned {
        let (enrolled, revoked, newcomers, vacated) = Default::default();
        let mut planned = Planned { change: Change::to(roster), enrolled, revoked, newcomers, vacated };
        let (seating, size) = (Seating::new(roster, self.scenario.nodes), roster.nodes().len());
        let mut sites = Vec::from_iter(fault.nodes.iter().map(|&site| (seating.seat(site), site)));
        sites.sort_unstable();
        for (seat, site) in sites {
            match (fault.effect, seat) {
                (Effect::Enrol, _) => self.enrol(site, &mut planned),
                (Effect::Revoke, _) => self.revoke(roster, site, &mut planned),
                (Effect::Replace, Some(_)) | (Effect::Add, None) => {
                    let seat = seat.unwrap_or(NodeId((size + planned.newcomers.len()) as u16));
                    self.admit(roster, (seat, site), addresses(site), &mut planned);
                }
                (Effect::Remove, Some(seat)) => {
                    planned.change.leavers.insert(seat);
                    planned.vacated.push(site);
                }
                _ => {}
            }
        }
        if fault.effect.resizes() {
            let size = size + planned.newcomers.len() - planned.vacated.len();
            planned.change.lanes = self.scenario.lanes.or(Some(Params::default_lanes(size)));
            planned.change.pace_ms = self.scenario.pace_ms.or(Some(Params::default_pace_ms(size)));
        }
        planned
    }

    fn enrol(&mut self, home: NodeId, planned: &mut Planned) {
        let id = SensorId(self.homes.len() as u32);
        let key = Valley::sensor_secret(&self.scenario.key_seed(), id).public();
        planned.change.sensors.insert(
            id,
            SensorRecord::new(key, format!("gauge-{id}"), Valley::km(home.index(), self.scenario.nodes)),
        );
        planned.enrolled.push((id, home));
        self.homes.push(home);
    }

    fn revoke(&self, roster: &Roster, home: NodeId, planned: &mut Planned) {
        for (id, record) in
            (0..).map(SensorId).zip(roster.sensors()).filter(|(id, _)| self.homes[id.index()] == home)
        {
            planned
                .change
                .sensors
                .insert(id, SensorRecord { status: SensorStatus::Revoked, ..record.clone() });
            planned.revoked.push((id, home));
        }
    }

    fn admit(
        &self,
        roster: &Roster,
        (seat, site): (NodeId, NodeId),
        [first, second]: [SocketAddr; 2],
        planned: &mut Planned,
    ) {
        let number = NodeId((roster.directory().peers().len() + planned.newcomers.len()) as u16);
        let secret = Valley::node_secret(&self.scenario.key_seed(), number);
        let address = if roster.node(seat).is_some_and(|old| old.udp == first) { second } else { first };
        let record = NodeRecord {
            name: None,
            keys: secret.public(),
            udp: address,
            http: format!("http://{address}"),
            km: Valley::km(site.index(), self.scenario.nodes),
            site: self.scenario.site_name(site.index()),
        };
        planned.change.nodes.insert(seat, record);
        planned.newcomers.push(Newcomer { site, address, number, secret });
    }
}
