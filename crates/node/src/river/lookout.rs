//! The gates' rules, at work on this node's log.
//!
//! They are a follower's own watches, given the same entries, and kept in the same kind of cache. So they give a gate's
//! answers. Once somebody has looked, they follow the log for good.
//!
//! A rule that is new or edited begins near the log's end, since no flood may wait. Like a follower that starts late, it is
//! then `unknown` about what it has not read. While it has any gauge in doubt it is run again from ever further back, until it
//! has read all that the node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tidewatch_follower::follow::Cache;
use tidewatch_proof::{Book, Kind, LogTime, Payload, Roster, SensorId};
use tidewatch_rules::dating::Dater;
use tidewatch_rules::{Answer, Limits, Record, Rule, RuleState, Rules, Status, Take, Watch};
use tidewatch_store::newest::Newest;
use tidewatch_store::{ReadError, Reader};

use super::alerts::Alerts;
use super::floods::Floods;
use super::minutes::Minutes;
use crate::{Config, heap};

/// How far from the log's end a rule begins, and how many times further back each further run does.
const NEAR_ENTRIES: u64 = 16_000;
const DEEPER_BY: u64 = 8;
/// If more rules than this watch the average gauge, they begin nearer in proportion, and so reach the newest entry as soon.
const NEAR_RULES: usize = 4;
/// A run begins no further batch after this, since requests wait for it.
const STEP_TIME: Duration = Duration::from_millis(200);
const BATCH_ENTRIES: u64 = 512;
/// A restart reads so much of the log again.
const KEEP_EVERY: Duration = Duration::from_secs(600);
/// What the survey may hold even if the rest of the node leaves it nothing.
const ROOM_BYTES_MIN: usize = 12 << 20;
/// How far the process may pass its limit, for its code and the gaps between blocks. By default that makes 122 MB.
const OVER_LIMIT_BYTES_MAX: usize = 36 << 20;
/// Once the rules have run out of memory, those with windows do not read back for this long.
const SHORT_FOR: Duration = Duration::from_secs(300);

/// Where the rules and their cache are, and the node's limit on memory.
#[derive(Clone)]
pub(crate) struct Setting {
    rules: Option<PathBuf>,
    cache: PathBuf,
    memory_bytes: usize,
}

/// The rules file, or else the log's rules, and their runs.
pub(crate) struct Lookout {
    setting: Setting,
    log: Reader,
    pub(crate) minutes: Minutes,
    pub(crate) alerts: Alerts,
    /// The file as the runs know it.
    text: Option<String>,
    /// Under a file, the version of the log's rules that it was last held against, and one of those that it lacks.
    compared: Option<(u32, Option<String>)>,
    pub(crate) status: Status,
    /// Why the rules may have missed something.
    pub(crate) fault: Option<String>,
    /// It has every rule, and gives the answers.
    head: Run,
    /// Its watches take the place of the head's once it has caught up.
    back: Option<Run>,
    /// The rules that older entries may still tell more, each with the index from which it was last run.
    shallow: BTreeMap<String, u64>,
    floods: Floods,
    /// Whether the head has yet to take over those floods, which it does once it has caught up.
    is_heir: bool,
    /// The rules that have a gauge high on that word alone. Older entries may show it low.
    heirs: BTreeSet<String>,
    kept_at: Option<Instant>,
    outgrown_at: Option<Instant>,
}

struct Run {
    dater: Dater,
    /// Each with the first index that it is to take.
    watches: Vec<(u64, Watch)>,
    time: LogTime,
}

impl Setting {
    pub(crate) fn of(config: &Config) -> Self {
        let (cache, memory_bytes) = (config.data.join("rules.cache"), config.limits.memory_bytes());
        Self { rules: config.rules.clone(), cache, memory_bytes }
    }

    /// Whether the rules were at work before the node's start.
    pub(crate) fn is_resumed(&self) -> bool {
        self.cache.exists()
    }

    /// Whether the survey holds more than the rest of the node leaves it. The gaps between its blocks can come to half as much
    /// again, so the kernel's figure counts too.
    fn is_short(&self) -> bool {
        let most = self.memory_bytes.saturating_add(OVER_LIMIT_BYTES_MAX);
        heap::bytes_beside() > ROOM_BYTES_MIN
            && (heap::bytes_beside() + heap::bytes() > most || heap::Trimmer::new().whole_stays_over(most))
    }
}

impl Lookout {
    pub(crate) fn new(setting: Setting, log: Reader, minutes: Minutes) -> Self {
        Self {
            minutes,
            compared: None,
            alerts: Alerts::at(setting.cache.with_extension("alerts"), log.clone()),
            floods: Floods::at(setting.cache.with_extension("high")),
            is_heir: false,
            heirs: BTreeSet::new(),
            setting,
            log,
            text: None,
            status: Status::default(),
            fault: None,
            head: Run::new(0, Vec::new()),
            back: None,
            shallow: BTreeMap::new(),
            kept_at: None,
            outgrown_at: None,
        }
    }

    /// Takes in any change of the file or the roster, and the log up to `size`. Tells whether more could be read at once.
    pub(crate) fn follow(&mut self, roster: &Roster, size: u64) -> bool {
        if let Err(why) = self.minutes.follow(&self.log, roster, size) {
            self.fault = Some(format!("The officers' statements are not yet read: {why}."));
            return false;
        }
        let (source, loaded) = match (&self.setting.rules, self.minutes.book.rules()) {
            (Some(path), _) => {
                (path.display().to_string(), std::fs::read_to_string(path).map_err(|it| it.to_string()))
            }
            (None, Some((text, _))) => (format!("version {}", self.minutes.book.version()), Ok(text.clone())),
            (None, None) => {
                self.fault = None;
                return false;
            }
        };
        let loaded = loaded.and_then(|text| self.load(text, roster, size));
        self.fault = loaded.err().map(|why| format!("The rules cannot be run: {source}: {why}"));
        self.fault = self.fault.take().or_else(|| self.difference_from_the_log(roster));
        self.give_way(size);
        if self.head.dater.end() < self.log.floor() {
            self.begin_anew(size, |_| true);
        }
        for run in [&mut self.head].into_iter().chain(&mut self.back) {
            run.watches.iter_mut().for_each(|(_, watch)| watch.follow(roster));
        }
        let has_caught_up =
            self.head.step((&self.log, &self.minutes.book, &self.setting), size, &mut self.alerts);
        if has_caught_up == Ok(true) {
            self.keep_floods();
            let watches = self.head.watches.iter().map(|(_, watch)| watch);
            self.alerts.agree_with(watches, self.head.dater.dated_until(), self.head.time);
        } else {
            self.fault.get_or_insert("The rules are behind the log, or cannot read it.".into());
        }
        if self.outgrown_at.is_some() {
            let why = "The rules need more memory than `limits.memory_mb` leaves them, so their windows keep beginning anew.";
            self.fault.get_or_insert(why.into());
        }
        has_caught_up == Ok(false)
    }

    /// Reads older entries for a moment, and tells whether more could be read at once. `newest` is given once it has searched
    /// the archives.
    pub(crate) fn read_back(&mut self, newest: Option<&Newest>, now_ms: u64) -> bool {
        let end = self.head.dater.end();
        if self.is_heir {
            return false;
        } else if let Some(back) = &mut self.back {
            match back.step((&self.log, &self.minutes.book, &self.setting), end, &mut self.alerts) {
                Ok(true) => self.take_back(),
                Err(_) if back.dater.end() < self.log.floor() => self.begin_back_anew(),
                outcome => return outcome.is_ok(),
            }
        } else if self.is_reading_back() {
            self.go_deeper(newest, now_ms);
        }
        if self.back.is_none() && self.kept_at.is_none_or(|then| then.elapsed() > KEEP_EVERY) {
            self.keep();
        }
        self.back.is_some()
    }

    /// Whether somebody has ever looked.
    pub(crate) fn is_at_work(&self) -> bool {
        self.text.is_some() || self.setting.is_resumed()
    }

    /// The level, and the other kinds that the rules are about.
    pub(crate) fn kinds(&self) -> Vec<Kind> {
        BTreeSet::from_iter(self.rules().map(|rule| rule.kind).chain([Kind::LEVEL])).into_iter().collect()
    }

    pub(crate) fn is_reading_back(&self) -> bool {
        self.back.is_some() || self.rules().any(|rule| self.may_go_deeper(rule))
    }

    fn may_go_deeper(&self, rule: &Rule) -> bool {
        self.shallow.contains_key(&rule.name) && (self.outgrown_at.is_none() || rule.window_ms == 0)
    }

    /// What each rule says at this time.
    pub(crate) fn states(&self, now_ms: u64, is_current: bool) -> Vec<(&Watch, RuleState)> {
        let now = self.time_at(now_ms);
        let state = |watch: &Watch| {
            let mut state = watch.state(now);
            if self.fault.is_some() || !is_current {
                state.answer = state.answer.max(Answer::Unknown);
            }
            state
        };
        self.head.watches.iter().map(|(_, watch)| (watch, state(watch))).collect()
    }

    /// The version of the log's rules, if it runs those.
    pub(crate) fn version(&self) -> Option<u32> {
        Some(self.minutes.book.version()).filter(|version| *version > 0 && self.setting.rules.is_none())
    }

    /// The lowest level above which some rule takes this gauge for high, in metres.
    pub(crate) fn warning_level(&self, sensor: SensorId) -> Option<f64> {
        self.rules()
            .filter(|rule| rule.watches(sensor))
            .filter_map(|rule| level_above(rule, rule.limits(sensor)))
            .reduce(f64::min)
    }

    fn rules(&self) -> impl Iterator<Item = &Rule> {
        self.head.watches.iter().map(|(_, watch)| watch.rule())
    }

    /// An edit is like a restart: the rules that it has left alone go on from the cache. After a bad edit the old rules go on.
    fn load(&mut self, text: String, roster: &Roster, size: u64) -> Result<(), String> {
        if self.text.as_ref() == Some(&text) {
            return Ok(());
        }
        let Rules { rules, status, .. } =
            Rules::from_toml(&text, roster).map_err(|error| error.to_string())?;
        if self.back.is_none() {
            self.keep();
        }
        let watching = rules.iter().map(|it| it.gauges.len()).sum::<usize>() / roster.gauges().count().max(1);
        let near = (NEAR_ENTRIES * NEAR_RULES as u64 / watching.max(NEAR_RULES) as u64).max(BATCH_ENTRIES);
        let near = size.saturating_sub(near).max(self.log.floor());
        let decided = self.version().and(self.minutes.book.rules()).map(|(_, it)| it.index);
        self.alerts.take_rules(&rules, decided, near, roster.params().restored_at);
        (self.head, self.back) = (Run::new(near, Vec::new()), None);
        let cache = Cache::read(&self.setting.cache, &rules).unwrap_or_default();
        let is_dropped = cache.next <= self.log.floor() && cache.next > 0;
        let is_ours = is_dropped || self.id_at(cache.next) == Some(cache.id);
        let mut cached = if is_ours { cache.watches } else { Vec::new() };

        self.shallow = rules.iter().map(|rule| (rule.name.clone(), near)).collect();
        cached.iter().for_each(|watch| _ = self.shallow.remove(&watch.rule().name));
        for rule in rules {
            let recent = cached.extract_if(.., |it| it.rule().name == rule.name && cache.next >= near).next();
            self.head
                .watches
                .push(recent.map_or_else(|| (near, Watch::new(rule, near)), |it| (cache.next, it)));
        }
        let behind = Vec::from_iter(cached.into_iter().map(|watch| (cache.next, watch)));
        self.back = (!behind.is_empty()).then(|| Run::new(cache.next, behind));
        self.compared = None;
        (self.text, self.status, self.outgrown_at, self.is_heir) = (Some(text), status, None, true);
        Ok(())
    }

    /// Gates may follow the log's rules, so a file that lacks one of those must not show the river as calm.
    fn difference_from_the_log(&mut self, roster: &Roster) -> Option<String> {
        let (path, (text, _)) = self.setting.rules.as_ref().zip(self.minutes.book.rules())?;
        let version = self.minutes.book.version();
        if self.compared.as_ref().is_none_or(|(compared, _)| *compared != version) {
            let logged = Rules::from_toml(text, roster).map_or(Vec::new(), |it| it.rules);
            let lacking =
                logged.into_iter().find(|it| self.rules().all(|own| own.condition() != it.condition()));
            self.compared = Some((version, lacking.map(|it| it.name)));
        }
        let rule = self.compared.as_ref()?.1.as_ref()?;
        Some(format!(
            "This node runs {}, which lacks the rule `{rule}` as version {version} in the log has it. Take `rules` out of its config.",
            path.display()
        ))
    }

    fn keep_floods(&mut self) {
        if std::mem::take(&mut self.is_heir) {
            self.heirs = self.floods.hand_to(self.head.watches.iter_mut().map(|(_, it)| it), &self.log);
        }
        self.floods.keep(self.head.watches.iter().map(|(_, watch)| watch));
    }

    /// Ties a cache to its log, which a restore may have replaced.
    fn id_at(&self, next: u64) -> Option<u64> {
        let last = self.log.range(next.checked_sub(1)?..next).ok()?.entries.pop()?;
        Some(u64::from_le_bytes(*last.leaf().first_chunk()?))
    }

    /// Writes the cache, which only saves reading the log again. The rules that are still reading back are left out.
    fn keep(&mut self) {
        let next = self.head.dater.dated_until();
        let Some(id) = self.id_at(next).filter(|_| self.text.is_some()) else { return };
        if self.head.watches.iter().any(|(from, _)| *from > next) {
            return;
        }
        // No later start reads what the cache has.
        self.alerts.keep(self.head.time);
        let all = self.head.watches.iter().map(|(_, watch)| watch);
        let watches = all.filter(|it| !self.shallow.contains_key(&it.rule().name)).cloned().collect();
        if let Err(error) = (Cache { id, next, watches }).write(&self.setting.cache) {
            tracing::warn!("the rules' cache is not kept: {error}");
        }
        self.kept_at = Some(Instant::now());
    }

    /// Begins the next run of the rules that have a gauge in doubt, and lets the others be.
    fn go_deeper(&mut self, newest: Option<&Newest>, now_ms: u64) {
        let (floor, end, now) = (self.log.floor(), self.head.dater.end(), self.time_at(now_ms));
        if end < self.log.size().saturating_sub(NEAR_ENTRIES) {
            return;
        }
        let (mut rules, mut reached) = (Vec::new(), end);
        for place in 0..self.head.watches.len() {
            if !self.may_go_deeper(self.head.watches[place].1.rule()) {
                continue;
            }
            let watch = &mut self.head.watches[place].1;
            let from = self.shallow[&watch.rule().name];
            if from > 0 && (watch.state(now).why.is_some() || self.heirs.contains(&watch.rule().name)) {
                if from > floor {
                    rules.push(watch.rule().clone());
                    reached = reached.min(from);
                    continue;
                }
                let Some(newest) = newest else { continue };
                watch.take_over(of_archived(watch.rule(), newest, floor).standing());
            }
            self.shallow.remove(&watch.rule().name);
            self.kept_at = None;
        }
        let from = end.saturating_sub(DEEPER_BY * (end - reached).max(NEAR_ENTRIES)).max(floor);
        self.shallow.extend(rules.iter().map(|rule| (rule.name.clone(), from)));
        let watches = Vec::from_iter(rules.into_iter().map(|rule| (from, Watch::new(rule, from))));
        self.back = (!watches.is_empty()).then(|| Run::new(from, watches));
    }

    pub(crate) fn time_at(&self, now_ms: u64) -> LogTime {
        let time = self.head.time;
        time.seconds().and(LogTime::new(time.era(), now_ms.div_ceil(1_000))).unwrap_or_default()
    }

    fn take_back(&mut self) {
        let Some(back) = self.back.take() else { return };
        for (_, mut watch) in back.watches {
            let place = self.head.watches.iter_mut().find(|(_, it)| it.rule().name == watch.rule().name);
            let place = place.expect("the head has every rule");
            // It may know of a flood whose readings the node has dropped.
            watch.take_over(place.1.standing());
            *place = (back.dater.dated_until(), watch);
        }
        self.kept_at = None;
    }

    /// The node has dropped the entries that the run was to read next.
    fn begin_back_anew(&mut self) {
        let floor = self.log.floor();
        self.back = self.back.take().map(|run| {
            Run::new(floor, run.watches.iter().map(|(_, watch)| (floor, heir(watch, floor))).collect())
        });
    }

    /// Has these rules go on near the log's end with nothing but their high gauges.
    fn begin_anew(&mut self, size: u64, is_chosen: impl Fn(&Rule) -> bool) {
        if self.head.dater.end() < self.log.floor() {
            self.head.dater = Dater::new(size.saturating_sub(NEAR_ENTRIES).max(self.log.floor()));
        }
        let from = self.head.dater.dated_until();
        for place in self.head.watches.iter_mut().filter(|(_, watch)| is_chosen(watch.rule())) {
            *place = (from, heir(&place.1, from));
            self.shallow.insert(place.1.rule().name.clone(), from);
        }
    }

    /// Windows are what takes memory, so they are emptied when it is short: the longest first, and no more than need be.
    fn give_way(&mut self, size: u64) {
        self.outgrown_at.take_if(|then| then.elapsed() > SHORT_FOR);
        if self.setting.is_short() {
            self.outgrown_at = Some(Instant::now());
            if let Some(back) = &mut self.back {
                back.watches.retain(|(_, watch)| watch.rule().window_ms == 0);
            }
            let mut windows = BTreeSet::from_iter(self.rules().map(|rule| rule.window_ms));
            while let Some(longest @ 1..) = windows.pop_last().filter(|_| self.setting.is_short()) {
                self.begin_anew(size, |rule| rule.window_ms == longest);
            }
        }
    }
}

impl Run {
    fn new(from: u64, watches: Vec<(u64, Watch)>) -> Self {
        Self { dater: Dater::new(from), watches, time: LogTime::NONE }
    }

    /// Reads for a moment, and tells whether it has reached `end`.
    fn step(
        &mut self,
        (log, book, setting): (&Reader, &Book, &Setting),
        end: u64,
        alerts: &mut Alerts,
    ) -> Result<bool, ReadError> {
        let began = Instant::now();
        for (from, watch) in &mut self.watches {
            watch.heed(book);
            watch.reach(*from);
        }
        while self.dater.end() < end {
            let entries = log.range(self.dater.end()..end.min(self.dater.end() + BATCH_ENTRIES))?.entries;
            let ends_round = self.dater.end() + entries.len() as u64 == end;
            for stretch in self.dater.push(entries, ends_round) {
                for (from, watch) in self.watches.iter_mut().filter(|(from, _)| *from < stretch.end()) {
                    let documents = stretch.run(watch, *from);
                    alerts.take(watch.rule(), documents, &stretch);
                }
                self.time = stretch.time;
            }
            if began.elapsed() >= STEP_TIME || setting.is_short() {
                break;
            }
        }
        Ok(self.dater.end() >= end)
    }
}

/// A threshold in metres, if its rule is on a latest level that is too high.
pub(crate) fn level_above(rule: &Rule, limits: Limits) -> Option<f64> {
    (rule.kind == Kind::LEVEL && rule.take == Take::Latest && !rule.is_below())
        .then(|| limits.above.0 as f64 / 1e6)
}

/// A watch that begins at `from`, and for which the other's high gauges stay high until it knows better.
fn heir(watch: &Watch, from: u64) -> Watch {
    let mut heir = Watch::new(watch.rule().clone(), from);
    heir.take_over(watch.standing());
    heir
}

/// A watch that has taken only the last value of each gauge that has given none since the floor.
fn of_archived(rule: &Rule, newest: &Newest, floor: u64) -> Watch {
    let last = newest.gauges().iter().filter_map(|gauge| gauge.reading_of(rule.kind));
    let mut rows = Vec::from_iter(last.filter(|(index, _)| *index < floor).cloned());
    rows.sort_unstable_by_key(|(index, _)| *index);
    let mut watch = Watch::new(rule.clone(), 0);
    for (index, reading) in rows {
        watch.take(Record { index, logged: LogTime::NONE, payload: &Payload::Reading(reading) });
    }
    watch
}
