//! One life of a node. It is driven as the real host drives it: take all input, step, sleep.

use std::io;
use std::time::Duration;

use tidewatch_proof::{Head, Round};
use tidewatch_protocol::{Engine, Phase, Rejected, Standing, View, Wire};
use tidewatch_store::Reader;

use super::Input;
use super::syncer::{SyncTime, Syncer};
use super::wire::Line;
use crate::sim::coap::Coap;
use crate::sim::desk::Desk;
use crate::sim::meter::STEP_NS;
use crate::sim::post::{Evidence, Post};
use crate::sim::questions::Questions;

/// What a socket's buffer holds. More is dropped.
const INPUTS_MAX: usize = 2048;

/// No timer is exact, so an engine that is always due cannot stop the clock.
const STEP_GAP_MIN: Duration = Duration::from_micros(50);

const SCRUB_PERIOD: Duration = Duration::from_millis(500);

pub(super) struct Process {
    pub(super) engine: Box<dyn Engine>,
    pub(super) log: Reader,
    pub(super) standing: Standing,
    /// When its last step ended.
    pub(super) free_at: Duration,
    /// The entries that its reader has fetched.
    pub(super) read: u64,
    desk: Desk,
    coap: Coap,
    pub(super) questions: Questions,
    inputs: Vec<Input>,
    syncers: [Syncer; 4],
    /// When one of them ended a job that the engine has not heard of. That cuts its rest short.
    synced_at: Duration,
    /// When it has something to do, and the earliest that it may step again.
    due: Duration,
    rested_at: Duration,
    held_until: Duration,
    wake_gap: Duration,
    scrub_at: Duration,
    /// What it had decided after its last step.
    decided: Vec<Head>,
    /// The rounds of the seals that its desk and its readers have seen.
    answered: Option<Round>,
    shown: Option<Round>,
}

impl Process {
    pub(super) fn new(
        engine: Box<dyn Engine>,
        log: Reader,
        syncers: [Syncer; 4],
        standing: Standing,
        now: Duration,
    ) -> Self {
        Self {
            engine,
            coap: Coap::new(log.clone(), blake3::hash(&now.as_nanos().to_le_bytes()).into()),
            log,
            free_at: now,
            read: 0,
            desk: Desk::default(),
            questions: Questions::default(),
            inputs: Vec::new(),
            syncers,
            synced_at: Duration::MAX,
            due: now,
            rested_at: now,
            held_until: now,
            wake_gap: tidewatch_node::wake_gap(&standing.roster.params()).max(STEP_GAP_MIN),
            standing,
            scrub_at: now,
            decided: Vec::new(),
            answered: None,
            shown: None,
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        self.syncers.iter().map(Syncer::deadline).fold(self.step_at(), Duration::min)
    }

    /// When the protocol's thread has something to do.
    pub(super) fn step_at(&self) -> Duration {
        if self.has_news() {
            self.free_at
        } else {
            self.due.max(self.rested_at).min(self.synced_at).max(self.free_at).max(self.held_until)
        }
    }

    /// Ends the syncs whose time is up.
    pub(super) fn advance_syncs(&mut self, now: Duration, time: &mut SyncTime) {
        for syncer in &mut self.syncers {
            if syncer.advance(now, time) {
                self.synced_at = self.synced_at.min(now);
            }
        }
    }

    /// Makes sure that nothing happens before `now`, as after a pause.
    pub(super) fn resume(&mut self, now: Duration) {
        self.free_at = self.free_at.max(now);
        self.syncers.iter_mut().for_each(|syncer| syncer.resume(now));
    }

    pub(super) fn hold_until(&mut self, free_at: Duration) {
        self.held_until = self.held_until.max(free_at);
    }

    /// Whether its last step gave it a new seal to show. That waits for the step's end.
    pub(super) fn has_news(&self) -> bool {
        self.shown != self.answered && self.engine.view(self.free_at).phase == Phase::Serving
    }

    pub(super) fn accept(&mut self, now: Duration, input: Input) {
        if self.inputs.len() < INPUTS_MAX {
            self.inputs.push(input);
            self.due = self.due.min(now);
        }
    }

    pub(super) fn step(&mut self, line: &mut Line, sync_time: &mut SyncTime, skims: bool) -> io::Result<()> {
        let woken = line.now();
        line.meter.charge(STEP_NS);
        if let Some(conduct) = &mut line.sent.conduct {
            conduct.decided = self.decided.last().map(|head| head.round).max(self.answered).unwrap_or(0);
        }
        let may_skim = skims
            && self.synced_at == Duration::MAX
            && self.inputs.iter().all(|input| matches!(input, Input::Datagram(..)));
        for input in self.inputs.drain(..) {
            line.meter.charge_datagram();
            match input {
                // A real node has no key for a peer that it has not heard of.
                Input::Datagram(from, _) if from.index() >= self.standing.directory.peers().len() => {}
                Input::Datagram(from, payload) => {
                    let mut opened = Vec::new();
                    let Some((from, payload)) = line.receive(woken, from, &payload, &mut opened) else {
                        continue;
                    };
                    let site = line.post.homes[from.index()];
                    match self.engine.receive(woken, from, payload) {
                        Ok(()) | Err(Rejected::OverBudget) => line.post.trace_received(woken, site, payload),
                        Err(why) => line.post.evidence.push(Evidence::Accused(site, why)),
                    }
                }
                Input::Handle(input) => self.engine.handle(woken, input),
                Input::Order(order) => _ = self.engine.submit(woken, vec![order]),
                Input::Call(call) => self.desk.take(woken, call, &mut *self.engine, &self.log, line.post),
                Input::Question(site, question) => {
                    self.questions.take(woken, site, *question, &mut *self.engine, line.post)
                }
                Input::Coap(caller, datagram) => {
                    self.coap.take(woken, caller, &datagram, &mut *self.engine, line.post)
                }
            }
        }
        self.desk.review(woken, &mut *self.engine, &self.log, line.post);
        let is_skimmed = may_skim && self.engine.skim(line.now(), line);
        let stepped = if is_skimmed { Ok(()) } else { self.engine.step(line.now(), line) };
        // A host may send as soon as it is handed a payload, so even a step that fails has sent all.
        line.flush();
        self.synced_at = Duration::MAX;
        for syncer in &mut self.syncers {
            if syncer.begin(line.now(), sync_time) {
                self.synced_at = line.now();
            }
        }
        if let Some(standing) = line.standing.take() {
            if standing.directory.peers().get(line.number.index()).is_none_or(|me| me.seat.is_none()) {
                std::mem::take(&mut self.desk).close(line.now(), line.post);
            }
            self.standing = standing;
        }
        stepped?;
        (self.free_at, self.rested_at, self.due) =
            (line.now(), woken + self.wake_gap, self.engine.deadline().min(line.deadline()));
        let View { decided, proved, share, .. } = self.engine.view(self.free_at);
        self.questions.follow_up(self.free_at, proved.as_deref(), &self.log, line.post);
        let new = decided.iter().filter(|head| line.sent.conduct.is_some() && !self.decided.contains(head));
        line.post.evidence.extend(new.copied().map(Evidence::Ordered));
        self.decided = decided;
        let round = self.sealed_round();
        let is_scrub_due = self.scrub_at <= woken;
        if std::mem::replace(&mut self.answered, round) != round || is_scrub_due {
            self.desk.follow_up(self.free_at, share, &self.log, line.post);
            self.coap.follow_up(self.free_at, &*self.engine, line.post);
        }
        if is_scrub_due {
            self.scrub_at = woken + SCRUB_PERIOD;
            self.log.scrub();
        }
        Ok(())
    }

    /// Gives the checker what a reader of this node would now get.
    pub(super) fn show(&mut self, origin: Duration, is_read: bool, post: &mut Post) {
        self.shown = self.answered;
        post.evidence
            .extend(self.log.seal().map(|seal| Evidence::Sealed(self.free_at.saturating_sub(origin), seal)));
        // What is damaged is refused until it is mended, and is asked for again at the next seal.
        while is_read && let Ok(excerpt) = self.log.range(self.read..u64::MAX) {
            self.read += excerpt.entries.len() as u64;
            post.evidence.push(Evidence::Served(excerpt.start, excerpt.entries));
        }
    }

    /// A reader may have seen the seal of a step that the end cuts short, so it is shown, as of that step's start.
    pub(super) fn end(mut self, now: Duration, origin: Duration, is_read: bool, post: &mut Post) {
        if self.has_news() {
            self.free_at = self.rested_at - self.wake_gap;
            self.show(origin, is_read, post);
        }
        self.desk.close(now, post);
        for input in self.inputs {
            if let Input::Call(call) = input {
                call.reply(now, None, post);
            }
        }
    }

    fn sealed_round(&self) -> Option<Round> {
        self.log.seal().map(|seal| seal.head.round)
    }
}
