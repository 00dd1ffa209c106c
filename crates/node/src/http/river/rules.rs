//! The gates' rules, at work on this node's log.
//!
//! They begin when somebody first looks, and must read back as far as they reach, which can be millions of entries.
//! No flood may wait for that, so a run from near the log's end answers meanwhile. As for a follower that starts late,
//! what a run has not read leaves a rule `unknown`, and never `clear`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tidewatch_proof::{Kind, LogTime, Roster, SensorId};
use tidewatch_rules::dating::{Dater, Stretch};
use tidewatch_rules::{Answer, RuleState, Rules, Status, Take, Watch};
use tidewatch_store::{ReadError, Reader};

/// How far from the log's end the first run begins.
const NEAR_ENTRIES: u64 = 16_000;
/// A run begins no further page after this.
const STEP_TIME: Duration = Duration::from_millis(200);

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
}

struct Run {
    dater: Dater,
    watches: Vec<Watch>,
    time: LogTime,
}

impl Lookout {
    pub(super) fn new(path: Option<PathBuf>) -> Self {
        Self { path, ..Self::default() }
    }

    /// Takes in any change of the file or the roster, and the log's new entries.
    pub(super) fn look(&mut self, log: &Reader, roster: &Roster) {
        self.fault = self.load(log, roster).err().map(|why| format!("The rules cannot be run: {why}"));
        for run in self.current.iter_mut().chain(&mut self.deeper) {
            run.watches.iter_mut().for_each(|watch| watch.follow(roster));
        }
        if let Some(run) = &mut self.current
            && run.step(log) != Ok(true)
        {
            self.fault.get_or_insert("The rules are behind the log, or cannot read it.".into());
        }
    }

    /// Reads on for a moment, and tells whether more could be read at once.
    pub(super) fn read_on(&mut self, log: &Reader) -> bool {
        let steps = [&mut self.current, &mut self.deeper].map(|run| run.as_mut().map(|run| run.step(log)));
        if steps[1] == Some(Ok(true)) {
            self.current = self.deeper.take();
        }
        self.deeper.take_if(|run| run.dater.end() < log.floor());
        steps.contains(&Some(Ok(false)))
    }

    pub(super) fn is_reading_back(&self) -> bool {
        self.deeper.is_some()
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
    fn load(&mut self, log: &Reader, roster: &Roster) -> Result<(), String> {
        let Some(path) = &self.path else { return Ok(()) };
        let text = std::fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()))?;
        if text == self.text && self.current.as_ref().is_some_and(|run| run.dater.end() >= log.floor()) {
            return Ok(());
        }
        let rules =
            Rules::from_toml(&text, roster).map_err(|error| format!("{}: {error}", path.display()))?;
        self.begin(log, &rules).map_err(|error| error.to_string())?;
        self.text = text;
        self.status = rules.status;
        Ok(())
    }

    fn begin(&mut self, log: &Reader, rules: &Rules) -> Result<(), ReadError> {
        let reach_ms = rules.rules.iter().map(|rule| rule.reach_ms().unsigned_abs()).max().unwrap_or(0);
        let near = log.size().saturating_sub(NEAR_ENTRIES).max(log.floor());
        let far = super::index_before(log, reach_ms.div_ceil(1_000))?.unwrap_or(near);
        self.deeper = (far < near).then(|| Run::new(log, rules, far)).transpose()?;
        self.current = Some(Run::new(log, rules, near)?);
        Ok(())
    }
}

impl Run {
    /// It also takes the last entry of each gauge that fell silent before `start`, since a gauge that drowned is still high.
    fn new(log: &Reader, rules: &Rules, start: u64) -> Result<Self, ReadError> {
        let mut watches = Vec::from_iter(rules.rules.iter().map(|rule| Watch::new(rule.clone(), start)));
        let mut last = log.latest_of_all()?.entries;
        last.retain(|(index, _)| *index < start);
        last.sort_unstable_by_key(|(index, _)| *index);
        for (from, entry) in last {
            let stretch = Stretch { from, entries: vec![entry], time: LogTime::NONE, dated: (0, None) };
            watches.iter_mut().for_each(|watch| drop(stretch.run(watch, 0)));
        }
        Ok(Self { dater: Dater::new(start), watches, time: LogTime::NONE })
    }

    /// Reads for a moment, and tells whether it has reached the log's end.
    fn step(&mut self, log: &Reader) -> Result<bool, ReadError> {
        let (began, size) = (Instant::now(), log.size());
        while self.dater.end() < size && began.elapsed() < STEP_TIME {
            let entries = log.range(self.dater.end()..size)?.entries;
            let ends_round = self.dater.end() + entries.len() as u64 == size;
            for stretch in self.dater.push(entries, ends_round) {
                self.watches.iter_mut().for_each(|watch| drop(stretch.run(watch, 0)));
                self.time = stretch.time;
            }
        }
        Ok(self.dater.end() >= size)
    }
}
