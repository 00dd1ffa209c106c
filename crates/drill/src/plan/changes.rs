//! What the authority does for each event that changes the roster.

use tidewatch_client::roster::SignedChange;
use tidewatch_proof::{
    Change, NodeId, NodeRecord, NodeSecret, Purpose, Roster, SensorId, SensorRecord, SensorStatus, Staging,
    Successor, Valley,
};

use super::Fault;
use crate::scenario::{Effect, Scenario};

/// Turns events into changes. All keys come from the scenario's seed.
#[derive(Debug, Clone)]
pub struct Registry {
    seed: [u8; 32],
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
    /// The new nodes. Each takes the id of the node that it replaces, so ids never shift in a drill.
    pub newcomers: Vec<Newcomer>,
}

/// A node that is to replace another.
pub struct Newcomer {
    /// Its id.
    pub seat: NodeId,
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
        Self { seed: scenario.key_seed(), homes: homes.collect() }
    }

    /// The change for a fault. It must be in force before the next is planned.
    pub fn plan(&mut self, roster: &Roster, fault: &Fault) -> Planned {
        let (enrolled, revoked, newcomers) = Default::default();
        let mut planned = Planned { change: Change::to(roster), enrolled, revoked, newcomers };
        for &node in &fault.nodes {
            match fault.effect {
                Effect::Enrol => self.enrol(roster, node, &mut planned),
                Effect::Revoke => self.revoke(roster, node, &mut planned),
                Effect::Replace => self.replace(roster, node, &mut planned),
                _ => {}
            }
        }
        planned
    }

    fn enrol(&mut self, roster: &Roster, home: NodeId, planned: &mut Planned) {
        let id = SensorId(self.homes.len() as u32);
        let key = Valley::sensor_secret(&self.seed, id).public();
        planned
            .change
            .sensors
            .insert(id, SensorRecord::new(key, format!("gauge-{id}"), roster.nodes()[home.index()].km));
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

    fn replace(&self, roster: &Roster, seat: NodeId, planned: &mut Planned) {
        let number = NodeId((roster.directory().peers().len() + planned.newcomers.len()) as u16);
        let secret = Valley::node_secret(&self.seed, number);
        planned
            .change
            .nodes
            .insert(seat, NodeRecord { keys: secret.public(), ..roster.nodes()[seat.index()].clone() });
        planned.newcomers.push(Newcomer { seat, number, secret });
    }
}
