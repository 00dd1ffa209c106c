//! The authority of a drill. It applies one change at a time, as `tidewatch roster apply` would.
//!
//! Every machine plans each change and starts its own newcomers. The first applies it, and tells the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tidewatch_client::SealCache;
use tidewatch_client::roster::{ApplyOptions, Progress, SignedChange, Step, apply, newest};
use tidewatch_proof::{Roster, SensorId, Valley};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::Conductor;
use crate::check::Promise;
use crate::plan::{Fault, Planned, Registry};
use crate::run::Machines;
use crate::run::bulletin::Bulletin;
use crate::run::recorder::Recorder;
use crate::run::sensors::{Errand, Errands};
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
    machines: Machines,
    bulletin: Arc<Mutex<Bulletin>>,
    queue: VecDeque<Fault>,
    current: Option<Current>,
}

/// The next roster, or why it is not in force.
type Verdict = Result<Arc<Roster>, String>;

struct Current {
    planned: Planned,
    applying: JoinHandle<Result<Verdict>>,
}

impl Authority {
    pub(in crate::run) fn new(
        scenario: &Scenario,
        valley: Valley,
        seals: Arc<SealCache>,
        errands: Errands,
        (machines, bulletin): (Machines, Bulletin),
    ) -> Self {
        Self {
            valley,
            registry: Registry::new(scenario),
            seals,
            errands,
            machines,
            bulletin: Arc::new(bulletin.into()),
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
            match self.stage.runtime.block_on(applying)?? {
                Ok(roster) => {
                    let (now, epoch) = (self.recorder.now().as_secs_f64(), roster.params().epoch);
                    self.stage.progress.say(&format!("{now:6.1} s  roster {epoch} is in force"));
                    self.stage.fleet.release_leavers(&roster, &planned.vacated)?;
                    authority.seals.advance(roster);
                    for (sensor, home) in planned.enrolled {
                        authority.errands.send(home, Errand::Enrol(sensor, home));
                    }
                }
                Err(why) => {
                    authority.queue.clear();
                    self.recorder.tell(move |checker, _| checker.violation(Promise::Timely, why));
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
        let Authority { valley, registry, seals, errands, machines, bulletin, .. } = &mut self.authority;
        let roster = seals.roster();
        let planned = registry.plan(&roster, fault, |site| machines.addresses(site));
        for newcomer in planned.newcomers.iter().filter(|it| machines.here().contains(&it.site.index())) {
            self.stage.fleet.add_newcomer(
                &valley.roster,
                newcomer,
                machines.listen_at(newcomer.address.port()),
            )?;
        }
        self.stage.fleet.align(self.plan.faults())?;
        let thefts = Vec::from_iter(planned.revoked.iter().map(|&(sensor, home)| {
            let (done, stolen) = oneshot::channel();
            errands.send(home, Errand::Steal(sensor, done));
            (sensor, stolen)
        }));
        let signed = (machines.index() == 0).then(|| planned.sign(valley, &roster)).transpose()?;
        let (recorder, bulletin, seals) = (self.recorder.clone(), bulletin.clone(), seals.clone());
        let (progress, clock) = (self.stage.progress.clone(), recorder.clone());
        let say = move |step| {
            progress.say(&format!("{:6.1} s  the change is at the step {step:?}", clock.now().as_secs_f64()))
        };
        let applying = self.stage.runtime.spawn(async move {
            // An honest gauge's last readings are saved first, so that every one of them is still promised.
            for (sensor, stolen) in thefts {
                stolen.await.ok();
                while waits_for(&recorder, sensor).await {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            }
            exchange(&bulletin, None).await?;
            let failure = match signed {
                Some((_, change)) => enact(&roster, &change, say).await.map(|next| seals.advance(next)).err(),
                None => None,
            };
            if let Some(why) = exchange(&bulletin, failure).await? {
                return Ok(Err(why));
            }
            while seals.roster().hash() == roster.hash() {
                seals.advance(Arc::new(newest(Roster::clone(&roster)).await.0));
            }
            // The leavers may be the only nodes that another machine knows.
            exchange(&bulletin, None).await?;
            Ok(Ok(seals.roster()))
        });
        Ok(Current { planned, applying })
    }
}

/// `say` is told of each step of `apply` as it begins.
pub(crate) async fn enact(
    roster: &Roster,
    change: &SignedChange,
    say: impl Fn(Step),
) -> Result<Arc<Roster>, String> {
    let mut last = None;
    let mut tell = |it: &Progress| {
        if last.replace(it.step) != Some(it.step) {
            say(it.step);
        }
    };
    let applied = match apply(roster.clone(), change, CAREFUL, &mut tell).await {
        Err(_) => apply(newest(roster.clone()).await.0, change, BARE, tell).await,
        applied => applied,
    };
    applied.map_err(|why| why.to_string())
}

/// Waits for every machine, and returns any one's failure. The wait has its own thread, so that it cannot hold up an exit.
async fn exchange(bulletin: &Arc<Mutex<Bulletin>>, failure: Option<String>) -> Result<Option<String>> {
    let (bulletin, (reply, notes)) = (bulletin.clone(), oneshot::channel());
    std::thread::spawn(move || reply.send(bulletin.lock().exchange(failure)).ok());
    Ok(notes.await??.into_iter().flatten().next())
}

async fn waits_for(recorder: &Recorder, sensor: SensorId) -> bool {
    let (reply, answer) = oneshot::channel();
    recorder.tell(move |checker, _| _ = reply.send(checker.waits_for(sensor)));
    answer.await.unwrap_or(false)
}
