//! The course of a drill on one machine: inject the faults, and then bring it to its [`ending`].

pub(super) mod changes;
mod ending;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidewatch_proof::NodeId;

pub(super) use self::changes::Authority;
use super::Stage;
use super::host::CoreTime;
use super::node::moment_of;
use super::readers::Readers;
use super::recorder::Recorder;
use super::sensors::Cues;
use crate::plan::{Fault, Plan, PublicState, Step};
use crate::scenario::{Choice, Scenario};

/// How often costs are collected and progress is shown.
const TICK: Duration = Duration::from_secs(1);
/// How many of a machine's nodes are asked who the authors are.
const NODES_ASKED_MAX: usize = 3;

pub(super) struct Conductor {
    plan: Plan,
    authority: Authority,
    stage: Stage,
    recorder: Recorder,
    readers: Readers,
    nodes: usize,
    load_end: Duration,
    next_tick: Duration,
    /// The liars that still behave, latest first.
    sleepers: Vec<(Duration, NodeId)>,
    /// Each of this machine's nodes, with its bytes a second as of the last tick.
    send_rates: BTreeMap<NodeId, u64>,
}

/// A machine's note on whose loss would hurt most.
#[derive(Serialize, Deserialize)]
struct KeyNote {
    state: PublicState,
    send_rates: BTreeMap<NodeId, u64>,
}

impl Conductor {
    pub(super) fn new(
        scenario: &Scenario,
        (plan, authority): (Plan, Authority),
        stage: Stage,
        recorder: Recorder,
        readers: Readers,
    ) -> Self {
        let (cast, mut sleepers) = (plan.cues(), plan.cues());
        recorder.tell(move |checker, _| checker.cast(&cast));
        sleepers.sort_unstable_by(|a, b| b.cmp(a));
        let (nodes, load_end) = (scenario.nodes, scenario.duration());
        Self {
            plan,
            authority,
            stage,
            recorder,
            readers,
            nodes,
            load_end,
            next_tick: Duration::ZERO,
            sleepers,
            send_rates: BTreeMap::new(),
        }
    }

    /// Follows the plan to the load's end, and keeps the sensors told of it.
    pub(super) fn inject(&mut self, cues: &Cues) -> Result<()> {
        let cores = CoreTime::now();
        self.stage.fleet.take_backhauls();
        loop {
            let due = self.plan.next_at().unwrap_or(self.load_end);
            self.wait_until(due)?;
            let mut key_nodes = Vec::new();
            if let Some(choice) = self.plan.next_aim() {
                key_nodes = self.key_nodes(choice)?;
                cues.forecast.send_modify(|forecast| forecast.choose(&key_nodes));
            }
            let Some(step) = self.plan.advance(&key_nodes) else { break };
            cues.network.send_modify(|network| network.set_faults(self.plan.faults()));
            match step {
                Step::Snapshot { id } => self.stage.fleet.snapshot(id)?,
                Step::Begin(fault) => self.begin(fault)?,
                Step::End(fault) => self.end(&fault)?,
            }
        }
        let (busy, stolen) = (CoreTime::now().busy_since(cores), CoreTime::now().stolen_since(cores));
        let cores_per_node =
            std::thread::available_parallelism()?.get() as f64 / self.stage.here.len() as f64;
        let (offered, routing) = self.stage.fleet.take_backhauls();
        self.recorder.tell(move |checker, _| {
            checker.host(busy, cores_per_node);
            checker.stolen(stolen);
            checker.backhauls(offered);
            checker.routing(routing);
            if routing.lost > 0 {
                checker.failure(format!(
                    "a router was too slow for {} datagrams, so the backhauls' figures are too low",
                    routing.lost
                ));
            }
        });
        Ok(())
    }

    fn begin(&mut self, fault: Fault) -> Result<()> {
        let (struck, late) =
            (Vec::from_iter(self.here(&fault)), self.recorder.now().saturating_sub(fault.from));
        // The sensors keep to their own timetable.
        if !fault.effect.is_on_sensors() {
            self.recorder.tell(move |checker, _| checker.struck_late(late));
        }
        for &node in struck.iter().filter(|_| fault.effect.makes_absent()) {
            self.recorder.tell(move |checker, now| checker.left(node, now));
        }
        self.stage.fleet.align(self.plan.faults())?;
        self.stage.fleet.damage(&fault)?;
        self.announce(&fault, "");
        if fault.effect.changes_roster() {
            self.change(fault.clone())?;
        }
        self.recorder.tell(move |checker, _| checker.fired(&fault, struck.len()));
        Ok(())
    }

    fn end(&mut self, fault: &Fault) -> Result<()> {
        self.note_deaths()?;
        for node in self.here(fault).filter(|_| fault.effect.makes_absent()) {
            self.note_return(node);
        }
        if !fault.effect.changes_roster() {
            self.announce(fault, " undone");
        }
        Ok(self.stage.fleet.align(self.plan.faults())?)
    }

    /// Sleeps, but for ticks and for liars whose time comes.
    fn wait_until(&mut self, due: Duration) -> Result<()> {
        loop {
            let next = self.sleepers.last().map_or(self.next_tick, |&(from, _)| from.min(self.next_tick));
            self.stage.interrupt.sleep(next.min(due).saturating_sub(self.recorder.now()))?;
            if next > due {
                return Ok(());
            }
            while let Some((_, node)) = self.sleepers.pop_if(|(from, _)| *from <= next) {
                self.stage.fleet.begin_lying(node);
            }
            if next == self.next_tick {
                self.tick()?;
            }
            self.stage.fleet.align(self.plan.faults())?;
        }
    }

    fn tick(&mut self) -> Result<()> {
        // What nodes used before the load is handed in at time zero, where only its memory counts.
        let at = if self.next_tick.is_zero() { Duration::ZERO } else { self.recorder.now() };
        self.next_tick = TICK * (at.div_duration_f64(TICK) as u32 + 1);
        self.note_deaths()?;
        self.tend_changes()?;
        self.send_rates.clear();
        let origin = moment_of(self.recorder.instant(Duration::ZERO));
        for (node, beat) in self.stage.fleet.take_beats() {
            let rate = beat.usage.sent_bytes as f64 / beat.usage.up.as_secs_f64();
            self.send_rates.insert(node, rate as u64);
            match self.plan.liars()[node.index()] {
                Some(liar) => self.recorder.tell(move |checker, _| checker.fault(liar.act.name(), beat.lies)),
                None => self.recorder.tell(move |checker, _| {
                    checker.usage(node, at, beat.usage);
                    beat.slips.into_iter().for_each(|slip| checker.traced(slip, origin));
                }),
            }
        }
        let up = self.send_rates.keys().filter(|&&node| !self.plan.faults().is_absent(node)).count();
        let progress = self.stage.progress.clone();
        self.recorder.tell(move |checker, now| progress.show(now, up, checker.progress()));
        Ok(())
    }

    /// Only a full disk may stop a node. Either way it is started again, as a service manager would.
    fn note_deaths(&mut self) -> Result<()> {
        for death in self.stage.fleet.deaths()? {
            let (node, when) = (death.node, self.recorder.now().as_secs());
            self.recorder.tell(move |checker, now| checker.left(node, now));
            self.note_return(node);
            if !death.lacked_room {
                let what = format!("node {node} died unasked by {when} s, with {}", death.last_words);
                self.stage.progress.say(&what);
                self.recorder.tell(|checker, _| checker.failure(what));
            }
        }
        Ok(())
    }

    fn note_return(&self, node: NodeId) {
        let restarted = !self.stage.fleet.is_running(node);
        let (is_back, started) = (!self.plan.faults().is_absent(node), self.stage.fleet.start_count(node));
        self.recorder.tell(move |checker, now| {
            if restarted {
                checker.ended(node, started, now);
            }
            if is_back {
                checker.returned(node, now, restarted);
            }
        });
    }

    /// Every machine ranks the nodes from the same notes, so all choose the same ones.
    fn key_nodes(&mut self, choice: Choice) -> Result<Vec<NodeId>> {
        let present = self.stage.correct.iter().filter(|&&node| !self.plan.faults().is_absent(node));
        let asked = join_all(present.take(NODES_ASKED_MAX).map(|&node| self.readers.public_state(node)));
        let state = self.stage.runtime.block_on(asked).into_iter().flatten().max().unwrap_or_default();
        let notes = self.stage.bulletin.exchange(KeyNote { state, send_rates: self.send_rates.clone() })?;
        let rate =
            |node| notes.iter().find_map(|note| note.send_rates.get(&node)).copied().unwrap_or_default();
        let rates: Vec<_> = crate::run::fleet::ids(0..self.nodes).map(rate).collect();
        let newest = notes.into_iter().map(|note| note.state).max().unwrap_or_default();
        Ok(newest.ranked_sites(choice, &self.readers.roster(), &rates))
    }

    fn here<'a>(&'a self, fault: &'a Fault) -> impl Iterator<Item = NodeId> + 'a {
        fault.nodes.iter().copied().filter(|node| self.stage.here.contains(&node.index()))
    }

    fn announce(&self, fault: &Fault, suffix: &str) {
        let ids: Vec<_> = fault.nodes.iter().map(NodeId::to_string).collect();
        let whom = match ids.len() {
            1 => format!("node {}", ids[0]),
            2..=8 => format!("nodes {}", ids.join(", ")),
            count => format!("{count} nodes"),
        };
        let now = self.recorder.now().as_secs_f64();
        self.stage.progress.say(&format!("{now:6.1} s  {}{suffix}: {whom}", fault.effect.name()));
    }
}
