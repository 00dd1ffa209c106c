//! The gauges: each has the ordinary client, which verifies every receipt.

use std::cell::RefCell;
use std::collections::HashMap;
use std::process::Command;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use tidewatch_client::{Client, Http, SealCache, Submitter};
use tidewatch_proof::{NodeId, Roster};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;

use crate::plan::{Plan, Planned, WARM_UP_S};
use crate::{Options, gateway};

/// After so many readings, the agenda waits behind every task that is ready. A plain yield lets only 61 of them run, so a thread
/// that is behind would go on handing in, and never get to the receipts.
const TURN_READINGS: usize = 1024;

pub(crate) struct Gauges {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Result<Vec<Saved>>>>,
}

/// A gauge, and the place of a reading among its own.
pub(crate) type Place = (usize, usize);

pub(crate) struct Shared {
    pub(crate) roster: Arc<Roster>,
    pub(crate) seals: Arc<SealCache>,
    plan: Arc<Plan>,
    is_apart: bool,
    start: Instant,
    surge_end: f64,
    /// Of the readings that fall due before the surge's end.
    unsaved: AtomicUsize,
    is_stopped: AtomicBool,
}

/// When a reading fell due, and when its receipt was in hand.
#[derive(Clone, Copy)]
pub(crate) struct Saved {
    pub(crate) due: f64,
    pub(crate) at: f64,
}

pub(crate) struct Record {
    pub(crate) receipts: Vec<Saved>,
    pub(crate) stopped_at: f64,
}

impl Gauges {
    pub(crate) fn start(options: &Options, roster: &Roster, plan: &Arc<Plan>) -> Result<Self> {
        // Each thread has a stretch of the river, as a gateway does, with an equal part of the readings.
        let (readings, mut before) = (plan.gauges.iter().map(Vec::len).sum::<usize>().max(1), 0);
        let threads = Vec::from_iter(plan.gauges.iter().map(|own| {
            before += own.len();
            (before - own.len()) * options.threads / readings
        }));
        let agenda = |thread: usize| {
            let own = plan.gauges.iter().enumerate().filter(|&(gauge, _)| threads[gauge] == thread);
            let mut agenda =
                Vec::from_iter(own.flat_map(|(gauge, all)| (0..all.len()).map(move |at| (gauge, at))));
            agenda.sort_by(|a, b| plan.gauges[a.0][a.1].due.total_cmp(&plan.gauges[b.0][b.1].due));
            agenda
        };
        let agendas = Vec::from_iter((0..options.threads).map(agenda));
        let (roster, surge_end) = (Arc::new(roster.clone()), WARM_UP_S + options.seconds);
        let shared = Arc::new(Shared {
            seals: Arc::new(SealCache::new(roster.clone())),
            roster,
            plan: plan.clone(),
            is_apart: options.apart,
            unsaved: plan.gauges.iter().flatten().filter(|it| it.due < surge_end).count().into(),
            start: Instant::now(),
            surge_end,
            is_stopped: false.into(),
        });
        let spawn = |agenda| {
            let (shared, cores, is_gateway) = (shared.clone(), options.gauge_cores.clone(), options.gateway);
            thread::spawn(move || {
                cores.as_deref().map(pin_this_thread).transpose()?;
                // A thread that is short of time reads its answers before its gauges take them for lost.
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .event_interval(4096)
                    .enable_all()
                    .build()?;
                match is_gateway {
                    true => LocalSet::new().block_on(&runtime, gateway::hand_in(shared, agenda)),
                    false => LocalSet::new().block_on(&runtime, hand_in(shared, agenda)),
                }
            })
        };
        Ok(Self { threads: agendas.into_iter().map(spawn).collect(), shared })
    }

    pub(crate) fn now(&self) -> f64 {
        self.shared.now()
    }

    pub(crate) fn unsaved_of_surge(&self) -> usize {
        self.shared.unsaved.load(Relaxed)
    }

    pub(crate) fn stop(self) -> Result<Record> {
        let mut record = Record { receipts: Vec::new(), stopped_at: self.now() };
        self.shared.is_stopped.store(true, Relaxed);
        for thread in self.threads {
            record.receipts.extend(thread.join().map_err(|_| anyhow!("a gauge panicked"))??);
        }
        Ok(record)
    }
}

impl Shared {
    pub(crate) fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.is_stopped.load(Relaxed)
    }

    pub(crate) fn planned(&self, (gauge, at): Place) -> &Planned {
        &self.plan.gauges[gauge][at]
    }

    pub(crate) fn home(&self, gauge: usize) -> NodeId {
        NodeId((gauge * self.roster.nodes().len() / self.plan.gauges.len()) as u16)
    }

    pub(crate) fn note_saved(&self, place: Place) -> Saved {
        let due = self.planned(place).due;
        self.unsaved.fetch_sub((due < self.surge_end).into(), Relaxed);
        Saved { due, at: self.now() }
    }

    fn client(&self, gauge: usize, http: &Http) -> Client {
        let http = if self.is_apart { Http::new(self.roster.clone()) } else { http.clone() };
        let submitter = Submitter::new(&self.roster.params(), self.home(gauge), gauge as u64);
        let (client, task) = Client::with_task(submitter, Arc::new(http), self.seals.clone());
        spawn_local(task);
        client
    }
}

impl Record {
    pub(crate) fn saved_by_second(&self) -> Vec<usize> {
        let mut counts = vec![0; self.stopped_at as usize];
        self.receipts
            .iter()
            .for_each(|it| counts.get_mut(it.at as usize).into_iter().for_each(|count| *count += 1));
        counts
    }
}

async fn hand_in(shared: Arc<Shared>, agenda: Vec<Place>) -> Result<Vec<Saved>> {
    let (http, mut clients) = (Http::new(shared.roster.clone()), HashMap::new());
    let (results, mut agenda) = (Rc::new(RefCell::new(Vec::new())), agenda.into_iter().peekable());
    let mut handed = 0;
    while shared.is_running() {
        let now = shared.now();
        while let Some((gauge, at)) = agenda.next_if(|&(gauge, at)| shared.plan.gauges[gauge][at].due <= now)
        {
            let client = clients.entry(gauge).or_insert_with(|| shared.client(gauge, &http));
            // A gauge keeps on its disk what its client has no room for.
            while client.state().unsaved > tidewatch_client::UNSAVED_MAX / 2 {
                sleep(Duration::from_millis(1)).await;
            }
            let pending = client.submit(shared.plan.gauges[gauge][at].entry.clone());
            let (shared, results) = (shared.clone(), results.clone());
            spawn_local(async move {
                let result = pending.await.map(|_| shared.note_saved((gauge, at)));
                results.borrow_mut().push(result);
            });
            handed += 1;
            if handed % TURN_READINGS == 0 {
                spawn_local(async {}).await?;
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
    Ok(results.take().into_iter().collect::<Result<_, _>>()?)
}

fn pin_this_thread(cores: &str) -> Result<()> {
    let link = std::fs::read_link("/proc/thread-self")?;
    let mut taskset = Command::new("taskset");
    taskset.args(["-pc", cores]).args(link.file_name());
    ensure!(taskset.output()?.status.success(), "taskset refuses the cores {cores}");
    Ok(())
}
