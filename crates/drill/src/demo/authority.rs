//! The demo's authority, which revokes a gauge's key or brings in a new node while the valley runs.

use std::sync::Arc;

use anyhow::Result;
use rand::seq::IteratorRandom;
use tidewatch_client::SealCache;
use tidewatch_proof::{NodeId, Roster, SensorId, SensorRecord, SensorStatus, Valley};
use tokio::sync::oneshot;

use super::{SPARE_GAUGES, give_rules, terminal};
use crate::plan::{Fault, Faults, Planned, Registry};
use crate::run::{Fleet, Machines, enact};
use crate::scenario::{Effect, Scenario};

const BUSY: &str = "The last change of the roster is not in force yet.";

pub(super) struct Authority {
    valley: Valley,
    registry: Registry,
    machines: Machines,
    seals: Arc<SealCache>,
    /// The roster that the change under way leads to, or why it has failed.
    applying: Option<oneshot::Receiver<Result<Arc<Roster>, String>>>,
}

impl Authority {
    pub(super) fn new(
        scenario: &Scenario,
        valley: Valley,
        machines: Machines,
        seals: Arc<SealCache>,
    ) -> Self {
        Self { valley, registry: Registry::new(scenario), machines, seals, applying: None }
    }

    /// Revokes the key of the `suspect`, or else of any gauge.
    pub(super) fn revoke(&mut self, suspect: Option<SensorId>) -> Result<String> {
        if self.applying.is_some() {
            return Ok(BUSY.into());
        }
        let roster = self.seals.roster();
        let gauges = (0..).map(SensorId).zip(roster.sensors()).skip(SPARE_GAUGES);
        let active = gauges.filter(|(_, record)| record.is_active());
        let chosen = active.clone().find(|(id, _)| Some(*id) == suspect);
        let Some((id, record)) = chosen.or_else(|| active.choose(&mut rand::rng())) else {
            return Ok("Every key is revoked already.".into());
        };
        let mut planned = self.plan(Effect::Revoke, Vec::new());
        planned.change.sensors.insert(id, SensorRecord { status: SensorStatus::Revoked, ..record.clone() });
        self.apply(&planned)?;
        Ok(format!("{} has its key revoked. It goes on signing, but the log will take no more.", record.name))
    }

    /// Starts a node with new keys and an empty disk, which is to take the seat of `node`.
    pub(super) fn replace(&mut self, node: NodeId, fleet: &mut Fleet, faults: &Faults) -> Result<String> {
        if self.applying.is_some() {
            return Ok(BUSY.into());
        }
        if faults.iter().next().is_some() {
            return Ok("Heal the valley first.".into());
        }
        let planned = self.plan(Effect::Replace, vec![node]);
        for newcomer in &planned.newcomers {
            let address = self.machines.listen_at(newcomer.address.port());
            if let Err(error) = fleet.add_newcomer(&self.valley.roster, newcomer, address) {
                return Ok(format!("No new node could be laid out: {error}"));
            }
            give_rules(fleet.folder(), newcomer.number)?;
        }
        self.apply(&planned)?;
        Ok(format!(
            "A new node, with new keys and an empty disk, fetches the log and takes over from node {node}."
        ))
    }

    /// Ends the change under way, if its outcome is known.
    pub(super) fn tend(&mut self, fleet: &mut Fleet) -> Result<()> {
        let Some(outcome) = self.applying.as_mut().and_then(|it| it.try_recv().ok()) else { return Ok(()) };
        self.applying = None;
        match outcome {
            Ok(roster) => {
                fleet.release_leavers(&roster, &[])?;
                self.seals.advance(roster.clone());
                terminal::say(&format!(">> Roster {} is in force.", roster.params().epoch));
            }
            Err(why) => terminal::say(&format!(">> The roster has not changed: {why}")),
        }
        Ok(())
    }

    fn plan(&mut self, effect: Effect, nodes: Vec<NodeId>) -> Planned {
        let fault = Fault { id: 0, effect, nodes, from: Default::default(), until: Default::default() };
        self.registry.plan(&self.seals.roster(), &fault, |site| self.machines.addresses(site))
    }

    fn apply(&mut self, planned: &Planned) -> Result<()> {
        let (roster, (done, outcome)) = (self.seals.roster(), oneshot::channel());
        let (_, change) = planned.sign(&self.valley, &roster)?;
        tokio::spawn(async move { done.send(enact(&roster, &change, drop).await).ok() });
        self.applying = Some(outcome);
        Ok(())
    }
}
