//! The alerts that have come and gone under the page's rules, in `rules.alerts`.
//!
//! Several runs of a rule may read one part of the log, and one that begins in a flood raises it late. So each document that
//! any run gives is kept once, as a turn. An alert lasts from a subject's first rising turn to its next falling one,
//! or to a further flood, which needs an acknowledgement of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::durable::replace;
use tidewatch_proof::{LogTime, Point, SensorId};
use tidewatch_rules::dating::Stretch;
use tidewatch_rules::{Alert, Answer, Rule, Watch};
use tidewatch_store::Reader;

/// An alert is forgotten this long after its end, or sooner if there are over so many turns.
pub(crate) const SHIFT_SECONDS: u64 = 86_400;
const TURNS_MAX: usize = 20_000;
const KEEP_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Alerts {
    path: PathBuf,
    log: Reader,
    kept: Kept,
    /// Since when the file has lacked something.
    changed_at: Option<Instant>,
    /// The log time at each index where a run has begun.
    beginnings: BTreeMap<u64, LogTime>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Kept {
    /// A restore gives indices out again.
    restored_at: u32,
    /// Alerts that were over by this log time may be missing.
    since: Option<LogTime>,
    /// Each rule's condition, and the index from which that has been in force.
    conditions: BTreeMap<String, (String, u64)>,
    /// By the rule, and the gauge unless the rule is one of agreement. Each subject's are sorted.
    turns: BTreeMap<(String, Option<SensorId>), Vec<Turn>>,
}

/// They sort as the rule gave them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Turn {
    /// How far the log had come.
    pub(crate) reached: u64,
    /// Whether no document gave it.
    is_added: bool,
    /// The index and row of the reading that tipped the rule, if it is known.
    pub(crate) reading: Option<(u64, u8)>,
    pub(crate) is_rising: bool,
    /// Whether it is a further flood, after one whose all-clear has been kept back by doubt.
    is_further: bool,
    /// Whether it may have come about before `time`.
    pub(crate) is_rough: bool,
    pub(crate) time: LogTime,
}

/// One alert, from its beginning to its end.
pub(crate) struct Spell<'a> {
    pub(crate) rule: &'a str,
    pub(crate) gauge: Option<SensorId>,
    pub(crate) began: Turn,
    pub(crate) ended: Option<Turn>,
}

impl Alerts {
    /// It has none if the file is missing or damaged.
    pub(crate) fn at(path: PathBuf, log: Reader) -> Self {
        let kept = std::fs::read(&path).ok().and_then(|it| borsh::from_slice(&it).ok()).unwrap_or_default();
        Self { path, log, kept, changed_at: None, beginnings: BTreeMap::new() }
    }

    /// Takes the rules that are about to be run from `start`. A rule that reads the past under a new condition finds alerts
    /// that no gate had. So that condition counts from the `decided` index, or else from the edit of its file.
    pub(crate) fn take_rules(&mut self, rules: &[Rule], decided: Option<u64>, start: u64, restored_at: u32) {
        if self.kept.restored_at != restored_at {
            self.kept = Kept { restored_at, ..Kept::default() };
        }
        let from = decided.unwrap_or(if self.kept.since.is_some() { self.log.size() } else { 0 });
        let mut old = std::mem::take(&mut self.kept.conditions);
        for rule in rules {
            let same = old.remove(&rule.name).filter(|(condition, _)| *condition == rule.condition());
            self.kept.conditions.insert(rule.name.clone(), same.unwrap_or((rule.condition(), from)));
        }
        let since = self.time_at(start.max(from));
        self.kept.since.get_or_insert(since);
        self.changed_at.get_or_insert_with(Instant::now);
    }

    /// Takes the documents that a rule has given in a stretch.
    pub(crate) fn take(&mut self, rule: &Rule, documents: Vec<Alert>, stretch: &Stretch) {
        let from = self.kept.conditions.get(&rule.name).map_or(u64::MAX, |(_, from)| *from);
        for it in documents.into_iter().filter(|_| stretch.end() > from) {
            let (time, is_rising) = (stretch.time, !it.is_all_clear());
            let has_read_enough = |since: u64| 1_000 * since > rule.reach_ms() as u64;
            let is_exact =
                |start| start == 0 || time.seconds_since(self.time_at(start)).is_some_and(has_read_enough);
            let is_rough = is_rising && it.from.is_some() && !it.from.is_some_and(is_exact);
            let turn = Turn {
                reached: stretch.end(),
                is_added: false,
                reading: Some(it.at.place()),
                is_rising,
                is_further: !it.updates.is_empty(),
                is_rough,
                time,
            };
            self.add(&rule.name, it.gauge, turn);
        }
    }

    /// Makes the standing alerts those of these watches, which have come to the log's end. An edit can raise or end one with no document.
    pub(crate) fn agree_with<'a>(
        &mut self,
        watches: impl Iterator<Item = &'a Watch>,
        reached: u64,
        time: LogTime,
    ) {
        let watches = BTreeMap::from_iter(watches.map(|it| (&*it.rule().name, it)));
        let mut open = BTreeSet::from_iter(
            self.spells().filter(|it| it.ended.is_none()).map(|it| (it.rule.to_string(), it.gauge)),
        );
        let falling = Turn {
            reached,
            is_added: true,
            reading: None,
            is_rising: false,
            is_further: false,
            is_rough: true,
            time,
        };
        for (name, watch) in &watches {
            for (gauge, reading) in watch.alerts() {
                if !open.remove(&(name.to_string(), gauge)) {
                    let reading = reading.map(|it| it.place());
                    self.add(name, gauge, Turn { reading, is_rising: true, ..falling });
                }
            }
        }
        let mut doubted = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, gauge) in open {
            let may_stand = |watch: &&Watch| match (gauge, watch.rule().agree) {
                _ if watch.endings().any(|it| it.gauge == gauge) => true,
                (Some(id), None) => {
                    let all = doubted.entry(name.clone()).or_insert_with(|| watch.doubted(time).collect());
                    all.contains(&id) && !watch.is_low(id)
                }
                (None, Some(_)) => watch.answer_for(SensorId(0)) != Answer::Clear,
                _ => false,
            };
            if !watches.get(&*name).is_some_and(may_stand) {
                self.add(&name, gauge, falling);
            }
        }
        if self.changed_at.is_some_and(|then| then.elapsed() > KEEP_EVERY) {
            self.keep(time);
        }
    }

    pub(crate) fn since(&self) -> LogTime {
        self.kept.since.unwrap_or_default()
    }

    /// Each subject's, oldest first.
    pub(crate) fn spells(&self) -> impl Iterator<Item = Spell<'_>> {
        self.kept.turns.iter().flat_map(|((rule, gauge), turns)| {
            let mut turns = turns.iter().copied().peekable();
            std::iter::from_fn(move || {
                let began = turns.find(|it| it.is_rising)?;
                while turns
                    .next_if(|it| it.is_rising && (!it.is_further || it.reading == began.reading))
                    .is_some()
                {}
                Some(Spell { rule, gauge: *gauge, began, ended: turns.peek().copied() })
            })
        })
    }

    /// Forgets what is old at this log time, and writes the rest.
    pub(crate) fn keep(&mut self, now: LogTime) {
        if self.changed_at.take().is_none() {
            return;
        }
        let start =
            now.seconds().and_then(|seconds| LogTime::new(now.era(), seconds.checked_sub(SHIFT_SECONDS)?));
        self.forget_until(start.unwrap_or_default());
        let falling = self.kept.turns.values().flatten().filter(|it| !it.is_rising || it.is_further);
        let mut ends = Vec::from_iter(falling.map(|it| it.time));
        ends.sort_unstable();
        if let Some(&until) = ends.iter().rev().nth(TURNS_MAX / 2) {
            self.forget_until(until);
            self.kept.since = self.kept.since.max(Some(until));
        }
        if let Err(error) = replace(&self.path, &borsh::to_vec(&self.kept).expect("there is room")) {
            tracing::warn!("the shift's alerts are not kept: {error}");
        }
    }

    /// Of those that had ended by then.
    fn forget_until(&mut self, time: LogTime) {
        self.kept.turns.retain(|_, turns| {
            let last = turns.iter().rfind(|it| (!it.is_rising || it.is_further) && it.time <= time).copied();
            turns.retain(|it| Some(*it) > last || Some(*it) == last && it.is_rising);
            !turns.is_empty()
        });
    }

    fn add(&mut self, rule: &str, gauge: Option<SensorId>, turn: Turn) {
        let turns = self.kept.turns.entry((rule.into(), gauge)).or_default();
        if let Err(place) = turns.binary_search(&turn) {
            turns.insert(place, turn);
            self.changed_at.get_or_insert_with(Instant::now);
        }
    }

    fn time_at(&mut self, index: u64) -> LogTime {
        let read = || {
            let mark =
                self.log.first_mark_after(Point::Index(index)).ok().flatten().or(self.log.newest_mark());
            mark.filter(|_| index > 0).map_or(LogTime::NONE, |(_, mark)| mark.time)
        };
        *self.beginnings.entry(index).or_insert_with(read)
    }
}
