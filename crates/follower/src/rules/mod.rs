//! Rules that turn the log into alerts.
//!
//! Under a rule, each gauge is high, low, or neither for lack of readings. That depends on the log's order and
//! nothing else, so followers that start at the same index with the same rules raise the same alerts at the same
//! indices. Windows run on each gauge's own clock, so a tampered gauge can spoil only its own vote.
//!
//! The follower's clock bears only on the state. A low gauge that has fallen silent no longer counts toward *clear*,
//! and a flood that was dated ahead is over once the gauge is low by the right time.

mod archive;
mod backlog;
mod ceiling;
mod earlier;
mod file;
mod old_formats;
mod past;
mod second;
mod track;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Payload, Reading, SensorId};

pub use self::archive::Archive;
use self::archive::Seen;
pub(crate) use self::archive::{Needed, RECORD_BYTES, Unwritten};
pub(crate) use self::earlier::Earlier;
pub use self::file::{Certainty, Rule, Rules, RulesError, Severity, Status, Take, Urgency};
pub(crate) use self::old_formats::{FirstMemory, SecondMemory, ThirdMemory};
use self::past::Print;
use self::track::{Tracks, Verdict};
use self::window::Figure;
pub use self::window::Millionths;
use crate::state::{Answer, RuleState};

/// A reading that is dated further than this ahead of the follower's clock has no known age.
const AHEAD_MS_MAX: u64 = 60_000;
/// If a flood was dated further ahead than this, one current reading shows that the gauge's clock has been set right.
const DAY_MS: u64 = 24 * 3_600_000;
/// No logger's history is this long. A reading that is dated further before a flood shows that one time is wild.
const HISTORY_MS_MAX: u64 = 20 * 366 * DAY_MS;
/// The most readings that an alert cites.
pub const EVIDENCE_MAX: usize = 128;

/// A rule's place in its file, and the gauge unless the rule is one of agreement.
pub(crate) type Subject = (usize, Option<SensorId>);

/// A rule has begun to hold, or has ceased to.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Alert {
    /// The rule's place in its file.
    pub rule: usize,
    /// The gauge whose own alert it is, or `None` if the rule is one of agreement.
    pub gauge: Option<SensorId>,
    /// The reading that tipped it.
    pub at: Moment,
    /// For an all-clear: the reading that raised the alert.
    pub clears: Option<Moment>,
    /// The gauges concerned, each with the figure that was tested.
    pub gauges: Vec<(SensorId, Millionths)>,
    /// The indices of the readings behind it, that of `at` first.
    pub evidence: Vec<u64>,
}

/// A reading's place in the log, and its time by its gauge's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// The index.
    pub index: u64,
    /// Milliseconds since 1970.
    pub time_ms: u64,
}

/// All that rules remember of the log so far. Its size depends on the rules and the roster alone.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Memory {
    rules: BTreeMap<usize, RuleMemory>,
    /// For a follower that starts late: the entries that it has left out may be dated up to here.
    pub(crate) unseen_ms: u64,
    /// For a follower that is behind: the entries that it reads may have been saved as long ago as this.
    #[borsh(skip)]
    pub(crate) behind_since_ms: Option<u64>,
    /// How far the follower's clock is behind the nodes'.
    #[borsh(skip)]
    lag_ms: u64,
    /// The time by a clock that never stops, and is never set back.
    #[borsh(skip)]
    steady_ms: u64,
    /// Each reading's time and value. Without them, the rules know only the last few of each gauge.
    #[borsh(skip)]
    pub archive: Archive,
    /// Whether it is that of the third rules, which had no archive. Only `verify` needs them.
    #[borsh(skip)]
    is_third: bool,
    /// Whether it is that of the fourth, which differ from the present ones only for a rise.
    #[borsh(skip)]
    is_fourth: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct RuleMemory {
    gauges: BTreeMap<SensorId, Gauge>,
    /// The gauges that have gone above the threshold, and are not known to have come down.
    high: BTreeMap<SensorId, High>,
    /// The gauges that count as low for an agreement's all-clear. One that came down in its history is high too.
    low: BTreeSet<SensorId>,
    /// For gauges that must agree: when they came to.
    raised: Option<Moment>,
    changes: u64,
    /// The last reading's figure if it showed its gauge to be high or down, and whether it was the latter.
    #[borsh(skip)]
    shown: Option<(SensorId, Alert, bool)>,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Gauge {
    tracks: Tracks,
    /// The latest time that it has given, of those that were not in the future when they arrived.
    heard_ms: u64,
    /// When that reading is taken to have been made: at its time, or earlier if the gauge's clock may be ahead.
    measured_ms: u64,
    /// How far the follower's clock was behind the nodes' then, if it saw that reading come into the log.
    #[borsh(skip)]
    lag_ms: u64,
    /// When it is silent by the steady clock, with the grace that clocks have.
    #[borsh(skip)]
    silent_steady_ms: Option<u64>,
    /// Until then its window or its hold may lack readings from before the follower began to believe it.
    whole_ms: u64,
    /// False from a reading with a time out of order, as when a logger sends its history again, until it is low anew.
    is_timely: bool,
    /// Whether readings in order have had a figure above the threshold since it was last low. Only `verify` asks.
    #[borsh(skip)]
    may_be_high: bool,
    /// The figures for its last reading that rest on no history, from the lowest to the highest. Only `verify` asks.
    #[borsh(skip)]
    sure_figures: (i64, i64),
    /// While it is high: the time and the arrival of a new reading that was current, since which none was dated ahead.
    pace: Option<(u64, u64)>,
    /// Whether its last reading came `silent_after` or more after that one, and kept pace with the follower's clock.
    #[borsh(skip)]
    has_kept_pace: bool,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct High {
    since: Moment,
    figure: Millionths,
    evidence: Vec<u64>,
    /// The latest time at which its figure was above the clearing level. Readings that are dated earlier are history.
    until_ms: u64,
    /// By the follower's clock, no such reading was made after this. It is earlier only if they were dated ahead.
    made_by_ms: u64,
    /// Whether it has come down in its history. Either that was sent again, or its clock has been set back.
    has_fallen: bool,
    /// Whether the follower's clock shows that it was the latter. The gauge is then not high in the state.
    is_over: bool,
}

/// A reading's arrival, by the follower's clock.
#[derive(Clone, Copy)]
struct Arrival {
    now_ms: u64,
    /// The earliest that it may have been saved.
    saved_ms: u64,
    /// How far that clock is behind the nodes', if the follower is up to date.
    lag_ms: u64,
    /// The steady clock's time.
    steady_ms: u64,
}

impl Memory {
    /// Notes how far the follower's clock is behind the nodes'. Either may be the wrong one, so a reading ages by both.
    /// But one that the follower sees come into the log is current by its own clock at that moment.
    pub fn set_clock_lag(&mut self, lag: Duration) {
        self.lag_ms = lag.as_millis() as u64;
    }

    /// Notes the time by a clock that never stops. A reading ages by that too, from when the follower reads it.
    pub fn set_steady_time(&mut self, time: Duration) {
        self.steady_ms = time.as_millis() as u64;
    }

    /// Lets the readings that a bookmark remembers age by the steady clock from now on.
    pub(crate) fn start_stopwatches(&mut self, rules: &Rules, now_ms: u64) {
        for (place, memory) in &mut self.rules {
            for gauge in memory.gauges.values_mut() {
                gauge.start_stopwatch(&rules.rules[*place], now_ms, self.steady_ms);
            }
        }
    }

    /// Takes all that `other` knows of the log, and keeps what this one knows of the follower's view and clocks.
    /// `other` read each entry long after it came, so it may have believed a time that was in the future then.
    pub(crate) fn give_way_to(&mut self, mut other: Self) {
        for (place, memory) in &mut other.rules {
            self.rules.get(place).inspect(|old| memory.keep_doubts_of(old));
        }
        (self.rules, self.archive) = (other.rules, other.archive);
    }

    /// For each alert that has had no all-clear, the index that its all-clear will name.
    pub(crate) fn standing(&self, rules: &Rules) -> BTreeMap<Subject, u64> {
        let mut standing = BTreeMap::new();
        for (&place, memory) in &self.rules {
            let own = memory.high.iter().filter(|_| rules.rules[place].agree.is_none());
            standing.extend(own.map(|(sensor, high)| ((place, Some(*sensor)), high.since.index)));
            standing.extend(memory.raised.map(|raised| ((place, None), raised.index)));
        }
        standing
    }

    /// What the entry that it has just taken shows, whether or not that is news: the alerts that it would raise if none
    /// stood, and the all-clears that it would give if one did. Such an all-clear names its own reading.
    pub(crate) fn restate(&self, rules: &Rules, index: u64) -> Vec<Alert> {
        self.rules.iter().filter_map(|(place, memory)| memory.restate(&rules.rules[*place], index)).collect()
    }

    /// Under each rule of agreement, that entry's own figure if it is above the threshold.
    pub(crate) fn votes(&self, index: u64) -> Vec<Alert> {
        let shown = self.rules.values().filter_map(|memory| memory.shown.as_ref());
        let votes = shown.filter(|(_, it, is_down)| it.at.index == index && it.gauge.is_none() && !is_down);
        votes.map(|it| it.1.clone()).collect()
    }
}

impl Alert {
    /// This alert of an agreement, had it rested on the first of `votes` from each of the gauges that it names.
    pub(crate) fn resting_on<'a>(
        &self,
        rules: &Rules,
        votes: impl Iterator<Item = &'a Self>,
    ) -> Option<Self> {
        let mut highs = BTreeMap::new();
        for vote in votes.filter(|it| it.rule == self.rule && self.clears.is_none()) {
            let (sensor, figure) = vote.gauges[0];
            highs.entry(sensor).or_insert_with(|| High::new(vote.at, figure, vote.evidence.clone()));
        }
        highs.retain(|sensor, _| self.gauges.iter().any(|(named, _)| named == sensor));
        (highs.len() >= rules.rules[self.rule].agree?).then(|| raise_together(&highs, self.clone()))
    }
}

impl Rules {
    /// Takes the log's next entry, and returns the alerts that it raises or clears. They do not depend on `now_ms`.
    pub fn apply(&self, memory: &mut Memory, index: u64, entry: &Entry, now_ms: u64) -> Vec<Alert> {
        let Some(payload) = entry.payload() else { return Vec::new() };
        let (sensor, mut alerts) = (entry.sensor(), Vec::new());
        let (saved_ms, lag_ms) =
            memory.behind_since_ms.map_or((now_ms, memory.lag_ms), |since| (since.min(now_ms), 0));
        let arrival = Arrival { now_ms, saved_ms, lag_ms, steady_ms: memory.steady_ms };
        for (place, rule) in (0..).zip(&self.rules).filter(|(_, rule)| rule.gauges.contains_key(&sensor)) {
            let is_fourth = memory.is_fourth;
            if is_fourth && rule.take != Take::Rise {
                continue;
            }
            let seen =
                (!memory.is_third).then(|| memory.archive.0.entry((place as u32, sensor)).or_default());
            let (heard_ms, memory) = (memory.unseen_ms, memory.rules.entry(place).or_default());
            let gauge = memory.gauges.entry(sensor).or_insert_with(|| Gauge { heard_ms, ..Gauge::default() });
            gauge.tracks.is_fourth = is_fourth;
            let is_valid = |it: &Reading| {
                it.measurements.iter().find(|it| it.kind == rule.kind).is_none_or(|it| rule.is_valid(it))
            };
            let reading = match &payload {
                Payload::Reading(reading) if is_valid(reading) => reading,
                _ => {
                    gauge.tracks.break_off();
                    memory.low.remove(&sensor);
                    continue;
                }
            };
            alerts.extend(
                memory.apply(place, rule, seen, index, reading, arrival).inspect(|_| memory.changes += 1),
            );
        }
        alerts
    }

    /// What each rule says at `now_ms`, if the log holds nothing newer than `memory` has seen.
    pub fn states(&self, memory: &Memory, now_ms: u64) -> BTreeMap<String, RuleState> {
        let blank = RuleMemory::default();
        let state = |place, rule| memory.rules.get(&place).unwrap_or(&blank).state(rule, now_ms, memory);
        (0..).zip(&self.rules).map(|(place, rule)| (rule.name.clone(), state(place, rule))).collect()
    }
}

impl RuleMemory {
    /// Trusts no gauge's times further than `old` does, until its next readings bear them out.
    fn keep_doubts_of(&mut self, old: &Self) {
        for (sensor, gauge) in &mut self.gauges {
            let Some(old) = old.gauges.get(sensor) else { continue };
            gauge.measured_ms = gauge.measured_ms.min(old.measured_ms);
            gauge.whole_ms = gauge.whole_ms.max(old.whole_ms);
            gauge.is_timely &= old.is_timely;
            (gauge.silent_steady_ms, gauge.pace) = (old.silent_steady_ms, old.pace);
        }
        for (sensor, high) in &mut self.high {
            high.is_over &= old.high.get(sensor).is_none_or(|old| old.is_over);
        }
    }

    fn apply(
        &mut self,
        place: usize,
        rule: &Rule,
        seen: Option<&mut Seen>,
        index: u64,
        it: &Reading,
        arrival: Arrival,
    ) -> Option<Alert> {
        let measured = it.measurements.iter().find(|measured| measured.kind == rule.kind)?;
        let (sensor, at) = (it.sensor, Moment { index, time_ms: it.time_ms });
        let (gauge, value) = (self.gauges.entry(sensor).or_default(), Millionths::of(measured));
        let is_later = at.time_ms > gauge.heard_ms;
        let is_news = gauge.hear(rule, at.time_ms, arrival);
        let verdict = gauge.tracks.push(rule, seen, at, value);
        if !verdict.is_doubted {
            gauge.note_pace(rule, at.time_ms, arrival.now_ms, self.high.contains_key(&sensor));
        }
        gauge.note_timeliness(is_news && at.time_ms >= gauge.whole_ms, is_later, &verdict);
        let Verdict {
            figure: Figure { least, most, evidence }, is_above, is_held, is_old, is_doubted, ..
        } = verdict;
        if !is_above && !is_doubted {
            gauge.allow_for_flood(rule, at.time_ms, most, arrival.now_ms);
        }
        let present = &gauge.tracks.present;
        gauge.may_be_high =
            verdict.sure > rule.above && present.doubt.is_none() || gauge.may_be_high && !present.is_low;
        gauge.sure_figures = (least.0, verdict.sure.0);
        _ = if verdict.is_surely_low { self.low.insert(sensor) } else { self.low.remove(&sensor) };
        if is_above {
            let is_another = self.high.get(&sensor).is_none_or(|high| high.has_fallen && high.is_history(at));
            gauge.tracks.past.note_flood(Print::of(at.time_ms, value), least, is_another);
        }
        let (subject, gauges) = (rule.agree.is_none().then_some(sensor), vec![(sensor, least)]);
        let alert = Alert { rule: place, gauge: subject, at, clears: None, gauges, evidence };

        let is_down = is_held && !is_old;
        self.shown = (is_down || is_above).then(|| (sensor, alert.clone(), is_down));
        if is_down {
            return self.come_down(rule, sensor, alert, arrival.now_ms);
        }
        let raised = is_above.then(|| self.go_up(rule, sensor, alert)).flatten();
        if let Some(high) =
            self.high.get_mut(&sensor).filter(|_| most > rule.clear() && (is_above || !is_doubted))
        {
            high.until_ms = if high.is_history(at) { high.until_ms } else { at.time_ms };
            high.made_by_ms = high.made_by_ms.max(at.time_ms.min(arrival.now_ms + AHEAD_MS_MAX));
        }
        raised
    }

    /// Takes a figure above the threshold. An alert that could not be cleared does not stand in for the next flood's.
    fn go_up(&mut self, rule: &Rule, sensor: SensorId, alert: Alert) -> Option<Alert> {
        let (at, figure, is_new) = (alert.at, alert.gauges[0].1, !self.high.contains_key(&sensor));
        let high = self.high.entry(sensor).or_insert_with(|| High::new(at, figure, Vec::new()));
        high.is_over = false;
        let is_another =
            take(&mut high.has_fallen) && high.is_history(at) && at.time_ms != high.since.time_ms;
        (is_new || is_another).then_some(())?;
        (high.figure, high.evidence) = (figure, alert.evidence.clone());
        let Some(agree) = rule.agree else { return Some(alert) };
        let standing = self.high.values().filter(|high| !high.has_fallen).count();
        (standing == agree || is_new && self.high.len() == agree).then_some(())?;
        self.raised = Some(at);
        Some(raise_together(&self.high, alert))
    }

    /// Takes a figure that has stayed at the clearing level or below for the hold.
    fn come_down(&mut self, rule: &Rule, sensor: SensorId, alert: Alert, now_ms: u64) -> Option<Alert> {
        let at = alert.at;
        if let Some(high) = self.high.get_mut(&sensor).filter(|high| high.is_history(at)) {
            high.has_fallen = true;
            // A clock that is still ahead has history that bears the present time. But then the flood's readings go on.
            let quiet_ms = high.made_by_ms + rule.hold_ms + rule.silent_after_ms;
            let has_kept_pace = self.gauges.get(&sensor).is_some_and(|gauge| gauge.has_kept_pace);
            let is_set_right = has_kept_pace || high.until_ms - at.time_ms > DAY_MS;
            high.is_over |= at.time_ms > quiet_ms && is_about(rule, at.time_ms, now_ms) && is_set_right;
            return None;
        }
        let own = self.high.remove(&sensor).map(|high| high.since);
        let is_ended = self.raised.is_some() && self.are_too_few(rule);
        let raised = if rule.agree.is_some() { self.raised.take_if(|_| is_ended) } else { own };
        Some(Alert { clears: Some(raised?), ..alert })
    }

    /// Whether too few gauges may be high to make up an agreement.
    fn are_too_few(&self, rule: &Rule) -> bool {
        let fallen = || self.high.keys().filter(|high| self.low.contains(high)).count();
        let not_low = rule.gauges.len() - self.low.len();
        rule.agree.is_none_or(|agree| not_low < agree && not_low + fallen() < agree)
    }

    fn restate(&self, rule: &Rule, index: u64) -> Option<Alert> {
        let (sensor, alert, is_down) = self.shown.as_ref().filter(|it| it.1.at.index == index)?.clone();
        if is_down {
            let is_ended = !self.high.contains_key(&sensor) && self.are_too_few(rule);
            return is_ended.then_some(Alert { clears: Some(alert.at), ..alert });
        }
        let Some(agree) = rule.agree else { return Some(alert) };
        (self.high.len() >= agree).then(|| raise_together(&self.high, alert))
    }

    /// A rule is clear only if it would not hold even if every gauge in doubt were high.
    fn state(&self, rule: &Rule, now_ms: u64, clocks: &Memory) -> RuleState {
        let is_high = |sensor: &SensorId| self.high.get(sensor).is_some_and(|high| !high.is_over);
        let doubt = |sensor| match self.gauges.get(sensor) {
            _ if is_high(sensor) => None,
            Some(gauge) if gauge.is_current(rule, now_ms) && gauge.is_old_by_nodes(rule, now_ms, clocks) => {
                Some("has no recent reading by the nodes' clocks, which are ahead of the follower's")
            }
            Some(gauge) if gauge.is_timely && gauge.is_current(rule, now_ms) => {
                (!gauge.tracks.present.is_low).then_some("has too few readings yet to show that it is low")
            }
            _ => Some("has no recent reading, or has given times that are wrong or out of order"),
        };
        let doubts: Vec<_> = rule.gauges.iter().filter_map(|(id, name)| Some((name, doubt(id)?))).collect();
        let high = Vec::from_iter(self.high.keys().copied().filter(is_high));
        let needed = rule.agree.unwrap_or(1);
        let answer = match high.len() {
            high if high >= needed => Answer::Alert,
            high if high + doubts.len() >= needed => Answer::Unknown,
            _ => Answer::Clear,
        };
        let high = high.into_iter().map(|sensor| (rule.gauges[&sensor].clone(), sensor)).collect();
        let why = doubts.first().map(|(name, why)| format!("{name} {why} ({} in doubt)", doubts.len()));
        RuleState { answer, high, why, changes: self.changes }
    }
}

impl Gauge {
    /// Notes a reading's time, before it joins the window. Returns whether it is the latest, and not in the future.
    fn hear(&mut self, rule: &Rule, time_ms: u64, arrival: Arrival) -> bool {
        let Arrival { now_ms, saved_ms, lag_ms, steady_ms } = arrival;
        let (latest_ms, span_ms) = (now_ms + AHEAD_MS_MAX, rule.window_ms + rule.hold_ms);
        // The follower's clock was ahead, and the gauge bears out the time that it gives now.
        if self.heard_ms > latest_ms && is_about(rule, time_ms, now_ms) {
            (self.heard_ms, self.measured_ms, self.whole_ms) = (now_ms, 0, now_ms + span_ms);
        }
        // A wait that began while that clock was ahead must not last until the wrong time has come.
        if is_about(rule, time_ms, now_ms) {
            self.whole_ms = self.whole_ms.min(latest_ms + span_ms);
        }
        // Times from the future can move on the track that had the last current readings, which then age too soon.
        let Tracks { present, left, .. } = &self.tracks;
        let is_lost = !(self.heard_ms..=time_ms).contains(&present.newest_ms())
            && left.iter().all(|it| it.newest_ms() != self.heard_ms);
        if (self.measured_ms == 0 || is_lost) && (1..=time_ms).contains(&self.heard_ms) {
            let kept_ms = self.whole_ms.min(latest_ms + span_ms);
            self.whole_ms = kept_ms.max(time_ms.min(latest_ms).max(self.heard_ms) + span_ms);
        }
        let is_news = (self.heard_ms..=latest_ms).contains(&time_ms);
        if is_news && time_ms > self.heard_ms {
            (self.heard_ms, self.lag_ms) = (time_ms, lag_ms);
            self.measured_ms = saved_ms.clamp(time_ms.saturating_sub(AHEAD_MS_MAX), time_ms);
            self.start_stopwatch(rule, now_ms, steady_ms);
        }
        is_news
    }

    /// Takes a figure that raises nothing, and yet may be part of a flood. If it is dated ahead, it may be that of this
    /// very moment, and readings that are dated before it can have drained do not show that the gauge is low.
    fn allow_for_flood(&mut self, rule: &Rule, time_ms: u64, most: Millionths, now_ms: u64) {
        let is_wet = most > rule.clear() || rule.take == Take::Sum && most.0 > 0;
        if is_wet && time_ms > now_ms + AHEAD_MS_MAX {
            self.whole_ms = self.whole_ms.max(now_ms + rule.window_ms + rule.hold_ms);
        }
    }

    fn start_stopwatch(&mut self, rule: &Rule, now_ms: u64, steady_ms: u64) {
        let left_ms = (self.measured_ms + rule.silent_after_ms + AHEAD_MS_MAX).saturating_sub(now_ms);
        self.silent_steady_ms = Some(steady_ms + left_ms);
    }

    /// Takes a new reading. A backlog runs through the present time, but only a clock that is right stays with it.
    fn note_pace(&mut self, rule: &Rule, time_ms: u64, now_ms: u64, is_high: bool) {
        self.pace.take_if(|(_, then_ms)| !is_high || time_ms.max(*then_ms) > now_ms + AHEAD_MS_MAX);
        self.has_kept_pace = false;
        if is_high && is_about(rule, time_ms, now_ms) {
            let (dated_ms, then_ms) = *self.pace.get_or_insert((time_ms, now_ms));
            let waited_ms = now_ms.saturating_sub(then_ms);
            if waited_ms > rule.silent_after_ms {
                let drift_ms = waited_ms.abs_diff(time_ms.saturating_sub(dated_ms));
                self.has_kept_pace = drift_ms <= AHEAD_MS_MAX.min(rule.silent_after_ms / 10);
                self.pace = Some((time_ms, now_ms));
            }
        }
    }

    fn note_timeliness(&mut self, is_news: bool, is_later: bool, verdict: &Verdict) {
        let Tracks { present, left, .. } = &self.tracks;
        // A time that the follower's clock bore out was the gauge's present, and what has come since is history.
        let is_belied = left.iter().any(|left| left.newest_ms() <= self.heard_ms && !left.is_low);
        let is_sound = is_news && !is_belied && !verdict.may_precede_flood;
        let is_low_anew = verdict.is_held && (is_later || !verdict.is_old);
        self.is_timely = is_sound && (self.is_timely || is_low_anew || !present.is_low);
    }

    fn is_old_by_nodes(&self, rule: &Rule, now_ms: u64, clocks: &Memory) -> bool {
        let lag_ms = clocks.lag_ms.saturating_sub(self.lag_ms + AHEAD_MS_MAX);
        now_ms + lag_ms > self.measured_ms + rule.silent_after_ms
            || self.silent_steady_ms.is_some_and(|silent_ms| clocks.steady_ms > silent_ms)
    }

    fn is_current(&self, rule: &Rule, now_ms: u64) -> bool {
        now_ms <= self.measured_ms + rule.silent_after_ms && self.heard_ms <= now_ms + AHEAD_MS_MAX
    }
}

impl High {
    fn new(since: Moment, figure: Millionths, evidence: Vec<u64>) -> Self {
        Self {
            since,
            figure,
            evidence,
            until_ms: since.time_ms,
            made_by_ms: 0,
            has_fallen: false,
            is_over: false,
        }
    }

    fn is_history(&self, at: Moment) -> bool {
        (1..=HISTORY_MS_MAX).contains(&self.until_ms.saturating_sub(at.time_ms))
    }
}

/// Whether a reading of this time is current.
fn is_about(rule: &Rule, time_ms: u64, now_ms: u64) -> bool {
    (now_ms.saturating_sub(rule.silent_after_ms)..=now_ms + AHEAD_MS_MAX).contains(&time_ms)
}

/// Widens one gauge's alert to all that agree. Each is cited once before any is cited twice.
fn raise_together(highs: &BTreeMap<SensorId, High>, alert: Alert) -> Alert {
    let firsts = highs.values().flat_map(|high| high.evidence.iter().take(1));
    let rest = highs.values().flat_map(|high| high.evidence.iter().skip(1));
    let others = firsts.chain(rest).copied().filter(|index| *index != alert.at.index);
    Alert {
        gauges: highs.iter().map(|(sensor, high)| (*sensor, high.figure)).collect(),
        evidence: [alert.at.index].into_iter().chain(others).take(EVIDENCE_MAX).collect(),
        ..alert
    }
}
