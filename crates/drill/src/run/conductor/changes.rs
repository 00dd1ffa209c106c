//! The authority of a drill. It applies one change at a time, as `tidewatch roster apply` would.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewatch_client::SealCache;
use tidewatch_client::roster::{ApplyError, ApplyOptions, apply, newest};
use tidewatch_proof::{Roster, SensorId, Valley};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::Conductor;
use crate::check::Promise;
use crate::plan::{Fault, Planned, Registry};
use crate::run::sensors::{Errand, Errands};
use crate::run::witness::Witness;
use crate::scenario::Scenario;

/// It tries with the usual margin first, and does without if the valley has too few nodes for that.
const CAREFUL: ApplyOptions = ApplyOptions { spare: None, patience: Duration::from_secs(10) };
const BARE: ApplyOptions = ApplyOptions { spare: Some(0), patience: Duration::from_secs(100) };
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(in crate::run) struct Authority {
    valley: Valley,
    registry: Registry,
    seals: Arc<SealCache>,
    errands: Errands,
    queue: VecDeque<Fault>,
    current: Option<Current>,
}

struct Current {
    planned: Planned,
    applying: JoinHandle<Result<Arc<Roster>, ApplyError>>,
}

impl Authority {
    pub(in crate::run) fn new(
        scenario: &Scenario,
        valley: Valley,
        seals: Arc<SealCache>,
        errands: Errands,
    ) -> Self {
        Self {
            valley,
            registry: Registry::new(scenario),
            seals,
            errands,
            queue: VecDeque::new(),
            current: None,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.current.is_none() && self.queue.is_empty()
    }
}

impl Conductor {
    pub(super) fn change(&mut self, fault: Fault) -> Result<()> {
        self.authority.queue.push_back(fault);
        self.tend_changes()
    }

    /// Ends the change that is in force, and begins the next.
    pub(super) fn tend_changes(&mut self) -> Result<()> {
        let authority = &mut self.authority;
        if let Some(Current { planned, applying }) = authority.current.take_if(|it| it.applying.is_finished())
        {
            match self.stage.runtime.block_on(applying)? {
                Ok(roster) => {
                    let (now, epoch) = (self.witness.now().as_secs_f64(), roster.params().epoch);
                    self.stage.progress.say(&format!("{now:6.1} s  roster {epoch} is in force"));
                    self.stage.fleet.release_leavers(&roster)?;
                    authority.seals.advance(roster);
                    for (sensor, home) in planned.enrolled {
                        authority.errands.send(home, Errand::Enrol(sensor, home));
                    }
                }
                Err(why) => {
                    authority.queue.clear();
                    self.witness.tell(move |checker, _| checker.violation(Promise::Timely, why.to_string()));
                }
            }
        }
        if authority.current.is_none()
            && let Some(fault) = authority.queue.pop_front()
        {
            self.authority.current = Some(self.begin_change(&fault)?);
        }
        Ok(())
    }

    fn begin_change(&mut self, fault: &Fault) -> Result<Current> {
        let Authority { valley, registry, seals, errands, .. } = &mut self.authority;
        let roster = seals.roster();
        let mut planned = registry.plan(&roster, fault);
        let addresses = tidewatch_node::free_addresses(planned.newcomers.len())?;
        for ((newcomer, record), address) in
            planned.newcomers.iter().zip(planned.change.nodes.values_mut()).zip(addresses)
        {
            record.udp = address;
            record.http = format!("http://{address}");
            self.stage.fleet.add_newcomer(&valley.roster, newcomer, address)?;
        }
        self.stage.fleet.align(self.plan.faults())?;
        let thefts = Vec::from_iter(planned.revoked.iter().map(|&(sensor, home)| {
            let (done, stolen) = oneshot::channel();
            errands.send(home, Errand::Steal(sensor, done));
            (sensor, stolen)
        }));
        let ((_, change), witness) = (planned.sign(valley, &roster)?, self.witness.clone());
        let applying = self.stage.runtime.spawn(async move {
            // An honest gauge's last readings are saved first, so that every one of them is still promised.
            for (sensor, stolen) in thefts {
                stolen.await.ok();
                while waits_for(&witness, sensor).await {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            }
            let roster = Arc::unwrap_or_clone(roster);
            match apply(roster.clone(), &change, CAREFUL, |_| {}).await {
                Err(_) => apply(newest(roster).await.0, &change, BARE, |_| {}).await,
                applied => applied,
            }
        });
        Ok(Current { planned, applying })
    }
}

async fn waits_for(witness: &Witness, sensor: SensorId) -> bool {
    let (reply, answer) = oneshot::channel();
    witness.tell(move |checker, _| _ = reply.send(checker.waits_for(sensor)));
    answer.await.unwrap_or(false)
}
