//! One sensor and a valley of scripted nodes, on a virtual clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewatch_client::api::{Inclusion, Outcome, Reason, Submitted, is_copy_held};
use tidewatch_client::{Action, Refused, Request, RequestId, Submitter, Verifier};
use tidewatch_proof::{
    Entry, Head, Kind, Measurement, NodeId, Params, Payload, Reading, Receipt, Seal, SensorId, Valley, merkle,
};

pub(crate) const HOME: NodeId = NodeId(500);
/// The stand-in verifier takes every signature but this one.
pub(crate) const FORGED: [u8; 64] = [0xff; 64];

static TEMPLATE: LazyLock<(Params, Seal)> = LazyLock::new(|| {
    let valley = Valley::new([1; 32], 4, 1).expect("a sound valley");
    (valley.roster.params(), valley.seal(Head { round: 1, size: 0, root: [0; 32] }))
});

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Act {
    Well,
    /// Refuses connections.
    Dead,
    /// Never answers.
    Paused,
    /// Takes entries, and says no more.
    Swallows,
    /// Drops entries, but hands over true receipts of those that others get saved.
    Censors,
    /// Censors, and calls the log stalled, to excuse its fellows.
    Covers,
    /// Is well, but each answer ends after its first line.
    BreaksOff,
    /// Passes entries on after so many milliseconds.
    Holds(u64),
    /// Is well, but says that it has room for only one entry at a time.
    Rations,
    /// Shows the entry under a seal of its own making.
    ForgesSeals,
    /// Shows a true receipt of the log's first entry, whatever was asked.
    SwapsReceipts,
    Refuses(Reason),
}

pub(crate) struct World {
    pub(crate) now: Duration,
    pub(crate) acts: Vec<Act>,
    /// Of each request and each answer, on the way to any node but home.
    pub(crate) loss: f64,
    pub(crate) seal_ms: Range<u64>,
    pub(crate) quorum: bool,
    /// What correct nodes say of their room.
    pub(crate) share: Option<u32>,
    /// The copies of entries that have given the log work.
    pub(crate) copies_taken: usize,
    pub(crate) submitter: Submitter,
    pub(crate) log: Vec<Entry>,
    pub(crate) sent: Vec<(Duration, Request)>,
    /// By number: how long it waited, and its result.
    pub(crate) settled: BTreeMap<u64, (Duration, Result<Receipt, Refused>)>,
    pub(crate) random: SmallRng,
    signed: Vec<Duration>,
    /// When there last was a quorum.
    quorum_at: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    ripe: BTreeSet<Entry>,
    held: Vec<Request>,
}

enum Event {
    Arrives(Request),
    Ripens(Entry),
    /// A node looks again at a copy that it holds, which has been next in line since then.
    Reviews(Request, Duration),
    Expires(RequestId),
    Answer(RequestId, Option<Submitted>),
}

/// Takes a seal as valid if it is of a prefix of the true log.
struct Truth<'a>(&'a [Entry]);

impl Verifier for Truth<'_> {
    fn seal(&self, seal: &Seal) -> Option<Seal> {
        (seal_of(self.0.get(..seal.head.size as usize)?) == *seal).then(|| seal.clone())
    }

    fn entry(&self, entry: &Entry) -> bool {
        entry.signature() != FORGED
    }
}

pub(crate) fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

pub(crate) fn reading(number: u64, value: i32, signature: [u8; 64]) -> Entry {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value }];
    let reading = Reading { sensor: SensorId(0), number, time_ms: 0, measurements };
    Entry::new(&Payload::Reading(reading), signature).expect("a reading within the limits")
}

fn root(entries: &[Entry]) -> [u8; 32] {
    merkle::root(&entries.iter().map(Entry::leaf).collect::<Vec<_>>())
}

fn seal_of(log: &[Entry]) -> Seal {
    Seal { head: Head { round: 1, size: log.len() as u64, root: root(log) }, ..TEMPLATE.1.clone() }
}

fn inclusion(log: &[Entry], index: usize) -> Inclusion {
    let subtree = |range: Range<u64>| Some(root(&log[range.start as usize..range.end as usize]));
    let path = merkle::inclusion_path(index as u64, log.len() as u64, subtree).expect("it is in the log");
    Inclusion { entry: log[index].clone(), index: index as u64, path }
}

impl World {
    /// 1,000 well nodes that take 450 to 700 ms to seal.
    pub(crate) fn new(seed: u64) -> Self {
        Self::paced(seed, 250)
    }

    pub(crate) fn paced(seed: u64, pace_ms: u32) -> Self {
        let params = Params { nodes: 1000, pace_ms, ..TEMPLATE.0 };
        Self {
            now: Duration::ZERO,
            acts: vec![Act::Well; params.nodes],
            loss: 0.0,
            seal_ms: 450..700,
            quorum: true,
            share: None,
            copies_taken: 0,
            submitter: Submitter::new(&params, HOME, seed),
            log: Vec::new(),
            sent: Vec::new(),
            settled: BTreeMap::new(),
            random: SmallRng::seed_from_u64(!seed),
            signed: Vec::new(),
            quorum_at: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            ripe: BTreeSet::new(),
            held: Vec::new(),
        }
    }

    pub(crate) fn push(&mut self, entry: Entry) {
        self.signed.push(self.now);
        self.submitter.push(entry).expect("there is room");
    }

    /// Signs `count` readings, `period_ms` apart, and lets the last period pass too.
    pub(crate) fn report(&mut self, count: usize, period_ms: u64) {
        for _ in 0..count {
            self.push(reading(self.signed.len() as u64 + 1, 7, [0; 64]));
            if period_ms > 0 {
                self.pass(period_ms);
            }
        }
    }

    pub(crate) fn pass(&mut self, span_ms: u64) {
        let end = self.now + ms(span_ms);
        self.append();
        loop {
            while let Some(action) = self.submitter.poll(self.now) {
                self.act(action);
            }
            let deadline = self.submitter.deadline().unwrap_or(Duration::MAX);
            assert!(deadline > self.now, "a deadline that has passed would make the host spin");
            let due = self.events.first_entry().filter(|first| first.key().0 <= deadline.min(end));
            match due.map(|first| first.remove_entry()) {
                Some(((at, _), event)) => {
                    self.now = at;
                    self.happen(event);
                }
                None if deadline <= end => self.now = deadline,
                None => break,
            }
        }
        self.now = end;
        if self.quorum {
            self.quorum_at = end;
        }
    }

    /// How long each reading waited for its receipt, which all must have.
    pub(crate) fn waits(&self) -> Vec<Duration> {
        assert_eq!(self.settled.len(), self.signed.len(), "readings are left unsettled");
        assert!(self.settled.values().all(|(_, result)| result.is_ok()), "readings were refused");
        self.settled.values().map(|(wait, _)| *wait).collect()
    }

    fn after(&mut self, span: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + span, self.scheduled), event);
    }

    fn travel(&mut self, node: NodeId, event: Event) {
        if node == HOME {
            self.after(ms(1), event);
        } else if !self.random.random_bool(self.loss) {
            let delay = self.random.random_range(5..30);
            self.after(ms(delay), event);
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send(request) => {
                self.sent.push((self.now, request.clone()));
                self.travel(request.to, Event::Arrives(request));
            }
            Action::Cancel(id) => self.held.retain(|request| request.id != id),
            Action::Settled { entry, result } => {
                let wait = self.now - self.signed[entry.number() as usize - 1];
                assert!(self.settled.insert(entry.number(), (wait, result)).is_none(), "settled twice");
            }
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrives(request) => self.take(request),
            Event::Reviews(request, since) => {
                if self.take_up(request.clone(), since) && self.held.contains(&request) {
                    self.held.retain(|held| *held != request);
                    self.answer(request, true);
                }
            }
            Event::Ripens(entry) => {
                self.ripe.insert(entry);
                self.append();
            }
            Event::Expires(id) => {
                let Some(at) = self.held.iter().position(|request| request.id == id) else { return };
                let request = self.held.remove(at);
                self.travel(request.to, Event::Answer(id, None));
            }
            Event::Answer(id, Some(answer)) => {
                self.submitter.answered(self.now, id, answer, &Truth(&self.log))
            }
            Event::Answer(id, None) => self.submitter.ended(self.now, id),
        }
    }

    fn take(&mut self, request: Request) {
        let all = |outcome: Outcome, seal| Submitted {
            outcomes: vec![outcome; request.entries.len()],
            seal,
            retry_after_ms: Some(u32::MAX),
            lag_ms: None,
            share: None,
        };
        let answer = match self.acts[request.to.index()] {
            Act::Paused => return,
            Act::Dead => None,
            Act::Swallows => Some(all(Outcome::Waiting, None)),
            Act::Refuses(reason) => Some(all(Outcome::refused(reason), None)),
            Act::ForgesSeals => {
                let log = [request.entries[0].clone(), request.entries[0].clone()];
                Some(all(Outcome::Saved(inclusion(&log, 0)), Some(seal_of(&log))))
            }
            Act::SwapsReceipts => {
                Some(all(Outcome::Saved(inclusion(&self.log, 0)), Some(seal_of(&self.log))))
            }
            act
            @ (Act::Well | Act::Rations | Act::BreaksOff | Act::Censors | Act::Covers | Act::Holds(_)) => {
                if !matches!(act, Act::Censors | Act::Covers) {
                    let since = self.now.saturating_sub(request.age.unwrap_or_default());
                    self.take_up(request.clone(), since);
                }
                self.after(
                    if act == Act::BreaksOff { ms(30) } else { request.wait },
                    Event::Expires(request.id),
                );
                return self.answer(request, true);
            }
        };
        self.travel(request.to, Event::Answer(request.id, answer));
    }

    /// As a real node does, it holds a copy back while the log is slow. Returns whether it has taken it.
    fn take_up(&mut self, request: Request, since: Duration) -> bool {
        if request.age.is_some() && is_copy_held(self.now - since, self.lag()) {
            if self.now < since + request.age.unwrap_or_default() + request.wait {
                self.after(ms(100), Event::Reviews(request, since));
            }
            return false;
        }
        let held = if let Act::Holds(held) = self.acts[request.to.index()] { held } else { 0 };
        let span = ms(held + self.random.random_range(self.seal_ms.clone()));
        let last = self.log.last().map_or(0, Entry::number);
        let room = last.saturating_add(self.share(request.to).map_or(u64::MAX, u64::from));
        for entry in request.entries.into_iter().filter(|entry| (last + 1..=room).contains(&entry.number())) {
            self.copies_taken += usize::from(request.age.is_some());
            self.after(span, Event::Ripens(entry));
        }
        true
    }

    fn share(&self, node: NodeId) -> Option<u32> {
        if self.acts[node.index()] == Act::Rations { Some(1) } else { self.share }
    }

    fn answer(&mut self, request: Request, is_first: bool) {
        let share = self.share(request.to);
        let room = (self.log.len() as u64).saturating_add(share.map_or(u64::MAX, u64::from));
        let outcome =
            |entry: &Entry| match self.log.iter().position(|logged| logged.number() >= entry.number()) {
                Some(index) => Outcome::from_log(entry, inclusion(&self.log, index)),
                None if is_first && entry.number() > room => Outcome::refused(Reason::Overloaded),
                None => Outcome::Waiting,
            };
        let outcomes = request.entries.iter().map(outcome).collect();
        let answer = Submitted::new(outcomes, Some(seal_of(&self.log)));
        let lag = if self.acts[request.to.index()] == Act::Covers { ms(60_000) } else { self.lag() };
        let answer = Submitted { lag_ms: is_first.then_some(lag.as_millis() as u32), share, ..answer };
        let waiting = answer.is_waiting();
        self.travel(request.to, Event::Answer(request.id, Some(answer)));
        if waiting {
            self.held.push(request);
        }
    }

    /// A round takes most of a receipt's time. Without a quorum, it takes for ever.
    fn lag(&self) -> Duration {
        let round = ms((self.seal_ms.start + self.seal_ms.end) / 3);
        if self.quorum { round } else { round + (self.now - self.quorum_at) }
    }

    fn append(&mut self) {
        let size = self.log.len();
        let last = |log: &[Entry]| log.last().map_or(0, Entry::number);
        while let Some(next) = self.ripe.iter().find(|entry| self.quorum && entry.follows(last(&self.log))) {
            self.log.push(next.clone());
        }
        for request in std::mem::take(&mut self.held) {
            if request.entries.iter().any(|entry| self.log[size..].contains(entry)) {
                self.answer(request, false);
            } else {
                self.held.push(request);
            }
        }
    }
}
