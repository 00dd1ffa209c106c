//! The gates' rules, at work on this node's log.
//!
//! They begin when somebody first looks, and must read back as far as they reach, which can be millions of entries.
//! No flood may wait for that, so a run from near the log's end answers meanwhile. As for a follower that starts late,
//! what a run has not read leaves a rule `unknown`, and never `clear`.

use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tidewatch_proof::{Kind, LogTime, Payload, Roster, SensorId};
use tidewatch_rules::dating::{Dater, Stretch};
use tidewatch_rules::{Answer, Record, Rule, RuleState, Rules, Status, Take, Watch};
use tidewatch_store::newest::{Newest, Row};
use tidewatch_store::{ReadError, Reader};

use super::lead_up::lead_up;
use crate::heap;

/// How far from the log's end the first run begins.
const NEAR_ENTRIES: u64 = 16_000;
/// A run's step ends after this, since requests wait for it.
const STEP_TIME: Duration = Duration::from_millis(200);
/// But it first gives its rules so many entries in all, so that a thread which has been held up still gets on.
const STEP_WORK_MIN: usize = 1 << 14;
/// What the survey may hold even if the rest of the node leaves it nothing.
const ROOM_BYTES_MIN: usize = 12 << 20;
/// The buckets to a window that the rules fall back on, one after another, while they run out of memory.
const ROUGH_BUCKETS: [usize; 3] = [15, 5, 2];
/// A run that has read fewer entries goes on though memory is short. A new one would free little, and know no rise.
const YOUNG_ENTRIES: u64 = 4_096;
/// Once even the roughest have run out, they do not read back for this long.
const SHORT_FOR: Duration = Duration::from_secs(300);

/// The rules file, and the runs of its rules.
#[derive(Default)]
pub(super) struct Lookout {
    path: Option<PathBuf>,
    /// The file as the runs know it.
    text: String,
    pub(super) status: Status,
    /// Why the rules may have missed something.
    pub(super) fault: Option<String>,
    current: Option<Run>,
    /// It takes over once it has caught up.
    deeper: Option<Run>,
    /// The node's limit, and when the runs last outgrew what it leaves them.
    memory_bytes: usize,
    outgrown_at: Option<Instant>,
    /// How rough they have had to become.
    buckets: Option<usize>,
}

struct Run {
    start: u64,
    /// Whether a new run is to take its place.
    is_spent: bool,
    /// The rules, by their places, and the gauges of which each was given a reading from before the start.
    seeded: BTreeSet<(usize, SensorId)>,
    /// Those readings that still wait for their lead-up, each with its rule's place.
    unled: VecDeque<(usize, Row)>,
    dater: Dater,
    /// What has been read, and how many of the rules have taken the first of it.
    unseen: VecDeque<Stretch>,
    seen_by: usize,
    watches: Vec<Watch>,
    time: LogTime,
}

impl Lookout {
    pub(super) fn new(path: Option<PathBuf>, memory_bytes: usize) -> Self {
        Self { path, memory_bytes, ..Self::default() }
    }

    /// Takes in any change of the file or the roster, and the log's new entries.
    pub(super) fn look(&mut self, log: &Reader, newest: &Newest, roster: &Roster) {
        self.give_way();
        let is_young = |run: &Run| self.outgrown_at.is_some() && run.dater.end() < run.start + YOUNG_ENTRIES;
        let must_shrink = self.is_short() && !self.current.as_ref().is_some_and(is_young);
        if must_shrink || self.outgrown_at.take_if(|then| then.elapsed() > SHORT_FOR).is_some() {
            self.current.iter_mut().for_each(|run| run.is_spent = true);
        }
        self.fault =
            self.load(log, newest, roster).err().map(|why| format!("The rules cannot be run: {why}"));
        for run in self.current.iter_mut().chain(&mut self.deeper) {
            run.watches.iter_mut().for_each(|watch| watch.follow(roster));
        }
        if let Some(run) = &mut self.current
            && run.step(log) != Ok(true)
        {
            self.fault.get_or_insert("The rules are behind the log, or cannot read it.".into());
        }
        if self.outgrown_at.is_some() {
            let why = "The rules need more memory than `limits.memory_mb` leaves them, so they see only the newest readings.";
            self.fault.get_or_insert(why.into());
        }
    }

    /// Whether the survey holds more than the rest of the node leaves it.
    fn is_short(&self) -> bool {
        heap::bytes_beside() > self.memory_bytes.saturating_sub(heap::bytes()).max(ROOM_BYTES_MIN)
    }

    /// If memory is short, has rougher rules begin anew, or else gives up reading back.
    fn give_way(&mut self) {
        let is_short = self.is_short();
        let Some(run) = self.current.as_mut().filter(|run| is_short && !run.is_spent) else { return };
        self.deeper = None;
        match ROUGH_BUCKETS.into_iter().find(|fewer| self.buckets.is_none_or(|now| *fewer < now)) {
            None => self.outgrown_at = Some(Instant::now()),
            fewer => (self.buckets, run.is_spent) = (fewer, true),
        }
    }

    /// Reads on for a moment, and tells whether more could be read at once.
    pub(super) fn read_on(&mut self, log: &Reader) -> bool {
        self.give_way();
        if self.is_short() {
            return false;
        }
        let near = self.current.as_mut().map(|run| run.step(log));
        let deep = self.deeper.as_mut().filter(|_| near != Some(Ok(false))).map(|run| run.step(log));
        if deep == Some(Ok(true)) {
            self.current = self.deeper.take();
        }
        self.deeper.take_if(|run| run.dater.end() < log.floor());
        [near, deep].contains(&Some(Ok(false)))
    }

    /// The level, and the other kinds that the rules are about.
    pub(super) fn kinds(&self) -> Vec<Kind> {
        let watched = self.current.iter().flat_map(|run| &run.watches).map(|watch| watch.rule().kind);
        BTreeSet::from_iter(watched.chain([Kind::LEVEL])).into_iter().collect()
    }

    pub(super) fn is_reading_back(&self) -> bool {
        self.deeper.is_some() || self.current.as_ref().is_some_and(|run| run.is_spent)
    }

    /// What each rule says at this time.
    pub(super) fn states(&self, now_ms: u64, is_current: bool) -> Vec<(&Watch, RuleState)> {
        let Some(run) = &self.current else { return Vec::new() };
        let now = run.time.seconds().and(LogTime::new(run.time.era(), now_ms.div_ceil(1_000)));
        let state = |watch: &Watch| {
            let mut state = watch.state(now.unwrap_or_default());
            if self.fault.is_some() || self.is_reading_back() || !is_current {
                state.answer = state.answer.max(Answer::Unknown);
            }
            state
        };
        run.watches.iter().map(|watch| (watch, state(watch))).collect()
    }

    /// The lowest level above which some rule takes this gauge for high, in metres.
    pub(super) fn warning_level(&self, sensor: SensorId) -> Option<f64> {
        let rules = self.current.iter().flat_map(|run| &run.watches).map(Watch::rule);
        let own = rules.filter(|it| it.kind == Kind::LEVEL && it.take == Take::Latest && it.watches(sensor));
        own.map(|rule| rule.above).min().map(|level| level.0 as f64 / 1e6)
    }

    /// After a bad edit the old rules go on.
    fn load(&mut self, log: &Reader, newest: &Newest, roster: &Roster) -> Result<(), String> {
        let Some(path) = &self.path else { return Ok(()) };
        let text = std::fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()))?;
        let is_whole = |run: &Run| !run.is_spent && run.dater.end() >= log.floor() && !run.lacks_seed(newest);
        if text == self.text && self.current.as_ref().is_some_and(is_whole) {
            return Ok(());
        }
        let mut rules =
            Rules::from_toml(&text, roster).map_err(|error| format!("{}: {error}", path.display()))?;
        self.buckets.take_if(|_| text != self.text);
        if let Some(buckets) = self.buckets {
            rules.rules.iter_mut().for_each(|rule| *rule = rule.roughly(buckets));
        }
        self.begin(log, newest, &rules).map_err(|error| error.to_string())?;
        self.text = text;
        self.status = rules.status;
        Ok(())
    }

    fn begin(&mut self, log: &Reader, newest: &Newest, rules: &Rules) -> Result<(), ReadError> {
        let reach_ms = rules.rules.iter().map(|rule| rule.look_back_ms().unsigned_abs()).max().unwrap_or(0);
        // A run that outgrows its room on the way would never come to the newest readings, so it gets one step's worth.
        let step = (STEP_WORK_MIN / (rules.rules.len() + 2)) as u64;
        let back = if self.outgrown_at.is_some() { step } else { NEAR_ENTRIES };
        let near = newest.size().saturating_sub(back).max(log.floor());
        let far = super::index_before(log, reach_ms.div_ceil(1_000))?.unwrap_or(near);
        let far = far.min(near);
        let has_dead =
            rules.rules.iter().any(|it| it.window_ms > 0 && seeds(newest, it, far).next().is_some());
        let goes_deeper = (far < near || has_dead) && self.outgrown_at.is_none();
        self.deeper = goes_deeper.then(|| Run::new(newest, rules, far, true));
        self.current = Some(Run::new(newest, rules, near, false));
        Ok(())
    }
}

impl Run {
    /// Each rule first takes its gauges' newest readings of its kind that lie before `start`, since a gauge that drowned is
    /// still high, whatever else it has logged since. The deeper run, for which no flood waits, also seeks their lead-up.
    fn new(newest: &Newest, rules: &Rules, start: u64, is_deeper: bool) -> Self {
        let mut watches = Vec::from_iter(rules.rules.iter().map(|rule| Watch::new(rule.clone(), start)));
        let (mut seeded, mut unled) = (BTreeSet::new(), VecDeque::new());
        for (place, (watch, rule)) in watches.iter_mut().zip(&rules.rules).enumerate() {
            let mut seeds = Vec::from_iter(seeds(newest, rule, start));
            seeds.sort_unstable_by_key(|(index, _)| *index);
            for row in seeds {
                seeded.insert((place, row.1.sensor));
                if is_deeper && rule.window_ms > 0 {
                    unled.push_back((place, row.clone()));
                } else {
                    seed(watch, row.clone());
                }
            }
        }
        let (dater, unseen) = (Dater::new(start), VecDeque::new());
        Self {
            start,
            is_spent: false,
            seeded,
            unled,
            dater,
            unseen,
            seen_by: 0,
            watches,
            time: LogTime::NONE,
        }
    }

    /// Whether the search has since found such a reading.
    fn lacks_seed(&self, newest: &Newest) -> bool {
        self.watches.iter().enumerate().any(|(place, watch)| {
            seeds(newest, watch.rule(), self.start).any(|(_, it)| !self.seeded.contains(&(place, it.sensor)))
        })
    }

    /// Reads for a moment, and tells whether it has reached the log's end.
    fn step(&mut self, log: &Reader) -> Result<bool, ReadError> {
        let (began, size, mut work) = (Instant::now(), log.size(), 0);
        while let Some((place, last)) = self.unled.pop_front() {
            let watch = &mut self.watches[place];
            lead_up(log, watch.rule(), &last).into_iter().chain([last]).for_each(|row| seed(watch, row));
            if began.elapsed() >= STEP_TIME {
                return Ok(false);
            }
        }
        while self.dater.end() < size || !self.unseen.is_empty() {
            if work >= STEP_WORK_MIN && began.elapsed() >= STEP_TIME {
                return Ok(false);
            }
            match (self.unseen.front(), self.watches.get_mut(self.seen_by)) {
                (Some(stretch), Some(watch)) => {
                    stretch.run(watch, 0);
                    self.seen_by += 1;
                    work += stretch.entries.len();
                }
                (Some(stretch), None) => {
                    (self.time, self.seen_by) = (stretch.time, 0);
                    self.unseen.pop_front();
                }
                (None, _) => {
                    let entries = log.range(self.dater.end()..size)?.entries;
                    let ends_round = self.dater.end() + entries.len() as u64 == size;
                    work += entries.len();
                    self.unseen = self.dater.push(entries, ends_round).into();
                }
            }
        }
        Ok(true)
    }
}

fn seed(watch: &mut Watch, (index, reading): Row) {
    watch.take(Record { index, logged: LogTime::NONE, payload: &Payload::Reading(reading) });
}

fn seeds<'a>(newest: &'a Newest, rule: &Rule, start: u64) -> impl Iterator<Item = &'a Row> {
    let found = newest.gauges().iter().filter_map(|gauge| gauge.reading_of(rule.kind));
    found.filter(move |(index, reading)| *index < start && rule.watches(reading.sensor))
}
