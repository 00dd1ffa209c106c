//! All the valley's keys, real or not, in the shape that each user of them needs.

use std::sync::Arc;

use tidewatch_client::SealCache;
use tidewatch_proof::{Entry, NodeId, Params, Payload, Roster, Valley};
use tidewatch_protocol::{Keys, RosterKeys};

use super::stand_in::{StandIn, StandInKeys};
use crate::check;
use crate::load::Sign;
use crate::scenario::Scenario;

const WELL_FORMED: &str = "the load signs only well-formed payloads";

pub(super) struct Signatures {
    pub(super) params: Params,
    pub(super) roster: Arc<Roster>,
    pub(super) nodes: Vec<Arc<dyn Keys>>,
    pub(super) sensors: Sign,
    pub(super) clients: Arc<dyn tidewatch_client::Verifier>,
    pub(super) checker: Arc<dyn check::Verifier>,
}

impl Signatures {
    /// The keys that a drill of the same scenario has.
    pub(super) fn real(scenario: &Scenario) -> tidewatch_proof::Result<Self> {
        let Valley { roster, nodes, sensors, .. } =
            Valley::with(scenario.key_seed(), scenario.nodes, scenario.load.sensors, |file| {
                file.lanes = scenario.lanes.unwrap_or(file.lanes);
                file.pace_ms = scenario.pace_ms.unwrap_or(file.pace_ms);
            })?;
        let (params, roster) = (roster.params(), Arc::new(roster));
        let sign = move |payload: &Payload| {
            let sensor = Entry::new(payload, [0; 64]).expect(WELL_FORMED).sensor();
            sensors[sensor.index()].sign(&params.network, payload).expect(WELL_FORMED)
        };
        Ok(Self {
            params,
            roster: roster.clone(),
            nodes: nodes
                .into_iter()
                .map(|secret| Arc::new(RosterKeys::new(roster.clone(), secret)) as _)
                .collect(),
            sensors: Arc::new(sign),
            clients: Arc::new(SealCache::new(roster.clone())),
            checker: roster,
        })
    }

    pub(super) fn stand_in(scenario: &Scenario) -> tidewatch_proof::Result<Self> {
        let params = Params {
            network: scenario.key_seed(),
            epoch: 1,
            seated_in: 0,
            nodes: scenario.nodes,
            sensors: scenario.load.sensors,
            lanes: scenario.lanes.unwrap_or(Params::default_lanes(scenario.nodes)),
            pace_ms: scenario.pace_ms.unwrap_or(Params::default_pace_ms(scenario.nodes)),
        };
        let public = StandIn::new(params);
        let keys = |me| Arc::new(StandInKeys { public: public.clone(), me: NodeId(me) }) as _;
        let roster = Valley::new(scenario.key_seed(), params.nodes, params.sensors)?.roster;
        Ok(Self {
            params,
            roster: Arc::new(roster.with_params(params)),
            nodes: (0..scenario.nodes as u16).map(keys).collect(),
            sensors: Arc::new(|payload| StandIn::sign_entry(payload).expect(WELL_FORMED)),
            clients: Arc::new(public.clone()),
            checker: Arc::new(public),
        })
    }
}
