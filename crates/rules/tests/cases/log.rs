//! A log under one rule.

use tidewatch_proof::{Gap, LogTime, Payload, Reading, SensorId, Valley};
use tidewatch_rules::{Alert, Answer, Record, RuleState, Rules, Watch};

use crate::common::answer_on_trust;

pub(crate) const NOW_MS: u64 = 10_000_000;
pub(crate) const DAY_MINUTES: u64 = 24 * 60;
pub(crate) const LEVEL: &str = "gauges = { gauge-0 = 0 }; kind = 'level'; above = 3";
pub(crate) const RISE: &str =
    "gauges = { gauge-0 = 0 }; kind = 'level'; take = 'rise'; window = '15m'; above = 0.5";
pub(crate) const SUM: &str =
    "gauges = { gauge-0 = 0 }; kind = 'rain'; take = 'sum'; window = '1h'; above = 30";
/// The stories' times count from here.
const START_SECONDS: u64 = 1_800_000_000;

pub(crate) struct Log {
    pub(crate) watch: Watch,
    index: u64,
    /// The log time in seconds. Until a story sets it, it is the latest date so far.
    now: u64,
    is_set: bool,
    era: u16,
}

pub(crate) fn valley() -> Valley {
    Valley::new([1; 32], 4, 8).expect("a sound valley")
}

pub(crate) fn one_rule(keys: &str) -> String {
    format!("sender = 'a@b'\n[[rule]]\nname = 'r'\n{}", keys.replace("; ", "\n"))
}

impl Log {
    /// For a gauge with no period. Unless the keys say otherwise, only a pause of over 20 minutes shows a reading missing.
    pub(crate) fn new(keys: &str) -> Self {
        Self::in_valley(&valley(), &patient(keys))
    }

    /// For a gauge of which nothing is stated, by the roster or the rule.
    pub(crate) fn unstated(keys: &str) -> Self {
        Self::in_valley(&valley(), keys)
    }

    /// For a rule that watches a thousand gauges.
    pub(crate) fn crowded(keys: &str) -> Self {
        let valley = Valley::new([1; 32], 4, 1_024).expect("a sound valley");
        Self::in_valley(&valley, &patient(keys.trim_start_matches("gauges = { gauge-0 = 0 }; ")))
    }

    /// For a gauge whose period in the roster is so many minutes.
    pub(crate) fn with_period(minutes: u32, keys: &str) -> Self {
        Self::with_periods(1, minutes, keys)
    }

    pub(crate) fn with_periods(gauges: usize, minutes: u32, keys: &str) -> Self {
        let valley = Valley::with([1; 32], 4, gauges, |file| {
            file.sensors.iter_mut().for_each(|it| it.period_s = (60 * minutes).try_into().ok());
        });
        Self::in_valley(&valley.expect("a sound valley"), keys)
    }

    pub(crate) fn in_valley(valley: &Valley, keys: &str) -> Self {
        let rule = Rules::from_toml(&one_rule(keys), &valley.roster).expect("a sound rule").rules.remove(0);
        Self { watch: Watch::new(rule, 0), index: 0, now: 0, is_set: false, era: 0 }
    }

    /// Appends a reading. An all-clear is let out at once, as if log time had moved on, which is the worst case.
    pub(crate) fn read(&mut self, sensor: u32, seconds: u64, values: &str) -> Option<Alert> {
        if !self.is_set {
            self.now = self.now.max(seconds);
        }
        let mut alerts = self.append(self.time(self.now), &reading(sensor, seconds, values));
        alerts.extend(self.watch.pass(self.time(self.now + 5)));
        alerts.pop()
    }

    pub(crate) fn append(&mut self, logged: LogTime, payload: &Payload) -> Vec<Alert> {
        self.index += 1;
        self.watch.take(Record { index: self.index - 1, logged, payload })
    }

    /// `!` for an alert, `o` for an all-clear and `.` for neither, for each reading.
    pub(crate) fn story(&mut self, readings: &[(u32, u64, &str)]) -> String {
        let mark = |alert: Option<Alert>| alert.map_or('.', |it| if it.is_all_clear() { 'o' } else { '!' });
        readings.iter().map(|(sensor, seconds, values)| mark(self.read(*sensor, *seconds, values))).collect()
    }

    /// The story of gauge 0's readings, each dated at a minute and with a value of the rule's kind.
    pub(crate) fn minutes(&mut self, readings: &[(u64, f64)]) -> String {
        let kind = self.watch.rule().kind;
        let mark = |(minute, value): &(u64, f64)| self.story(&[(0, 60 * minute, &format!("{kind}={value}"))]);
        readings.iter().map(mark).collect()
    }

    /// The same for readings that are each logged when they are made, by a clock that is so many minutes `ahead`.
    pub(crate) fn live(&mut self, ahead: i64, readings: &[(u64, f64)]) -> String {
        readings.iter().map(|it| self.at_minute(it.0.saturating_add_signed(-ahead)).minutes(&[*it])).collect()
    }

    /// Appends gauge 0's word that a reading is lost.
    pub(crate) fn gap(&mut self) -> &mut Self {
        self.append(self.time(self.now), &Payload::Gap(Gap { sensor: SensorId(0), from: 1, to: 1 }));
        self
    }

    /// Sets the log time. An earlier one begins a new era.
    pub(crate) fn at_second(&mut self, second: u64) -> &mut Self {
        self.era += u16::from(second < self.now);
        (self.now, self.is_set) = (second, true);
        self
    }

    pub(crate) fn at_minute(&mut self, minute: u64) -> &mut Self {
        self.at_second(60 * minute)
    }

    pub(crate) fn answer(&self) -> Answer {
        self.answer_at(1_000 * self.now)
    }

    /// Stories skip hours for brevity. The doubt that follows any long silence must not pass for the one that they test, so
    /// a story in which it is the only one must [say so](Self::is_only_back).
    pub(crate) fn answer_at(&self, now_ms: u64) -> Answer {
        let state = self.state_at(now_ms);
        assert!(!is_only_back(&state), "only its silence keeps the gauge from `clear`");
        answer_on_trust(&self.watch, self.time(now_ms.div_ceil(1_000)))
    }

    /// Whether the answer is `unknown`, and only since a gauge is just back from a silence.
    pub(crate) fn is_only_back(&self) -> bool {
        is_only_back(&self.state_at(1_000 * self.now))
    }

    pub(crate) fn state_at(&self, now_ms: u64) -> RuleState {
        self.watch.state(self.time(now_ms.div_ceil(1_000)))
    }

    pub(crate) fn time(&self, seconds: u64) -> LogTime {
        LogTime::new(self.era, START_SECONDS + seconds).expect("a time")
    }
}

fn patient(keys: &str) -> String {
    if keys.contains("silent_after") { keys.into() } else { format!("{keys}; silent_after = '20m'") }
}

fn is_only_back(RuleState { answer, why, .. }: &RuleState) -> bool {
    let is_back = |why: &String| why.contains("is back from a silence") && why.contains("(1 in");
    *answer == Answer::Unknown && why.as_ref().is_some_and(is_back)
}

pub(crate) fn reading(sensor: u32, seconds: u64, values: &str) -> Payload {
    let measurements = values.split(' ').map(|value| value.parse().expect("a measurement")).collect();
    let time_ms = seconds.saturating_add(START_SECONDS).saturating_mul(1_000);
    Payload::Reading(Reading { sensor: SensorId(sensor), number: 1, time_ms, measurements })
}

/// Whether a dry day is ever clear, if the logger uploads this many of its last minutes every five minutes.
pub(crate) fn is_ever_clear(keys: &str, minutes: u64) -> bool {
    let mut log = Log::new(keys);
    (minutes..DAY_MINUTES).step_by(5).any(|now| {
        let upload = Vec::from_iter((now - minutes..=now).step_by(5).map(|minute| (minute, 0.0)));
        log.at_minute(now).minutes(&upload);
        now > 3 * 60 && log.answer() == Answer::Clear
    })
}

/// A flood at minute 100 by a clock that is a month ahead, which is then set right.
pub(crate) fn misdated_flood() -> Log {
    let mut log = Log::new(LEVEL);
    assert_eq!(log.at_minute(100).minutes(&[(90, 1.0), (30 * DAY_MINUTES, 4.0)]), ".!");
    log
}

/// 30.2 mm from a bucket that tips four times within each timestamp.
pub(crate) fn one_tip_too_many(log: &mut Log) -> String {
    let dry = (0..=4).map(|quarter| (15 * quarter, 0.0));
    log.live(0, &Vec::from_iter(dry.chain((0..151).map(|tip| (61 + tip / 4, 0.2)))))
}

/// A level every two minutes, of which far more are logged than the rules remember one by one.
pub(crate) fn every_two_minutes(
    minutes: std::ops::Range<u64>,
    level: impl Fn(u64) -> f64,
) -> Vec<(u64, f64)> {
    minutes.step_by(2).map(|minute| (minute, level(minute))).collect()
}

/// Whether two gauges agree on a rise. Each rose out of a silence, which ended at this minute, and sends its backlog
/// newest first.
pub(crate) fn rises_out_of_silences_agree(ends: [u64; 2]) -> bool {
    let mut log = Log::new(&RISE.replace("gauge-0 = 0 }", "gauge-0 = 0, gauge-1 = 1 }; agree = 2"));
    let mut alerts = Vec::new();
    for (gauge, end) in (0..).zip(ends) {
        let backlog = (end..=400).rev().step_by(5).map(|minute| (minute, 3));
        for (minute, level) in [(end - 25, 1)].into_iter().chain(backlog).chain([(401, 3)]) {
            alerts.extend(log.read(gauge, 60 * minute, &format!("level={level}")));
        }
    }
    !alerts.is_empty()
}

/// The river rises 0.52 m in 14 minutes from minute 30 on. In an outage the clock loses so many seconds, and gains them again.
/// The backlog's log time may be from before the outage.
pub(crate) fn rise_in_an_outage(mut log: Log, lag_s: u64, is_stale: bool) -> Answer {
    log.live(0, &every_two_minutes(0..18, |_| 1.0));
    for minute in (18..=48_u64).step_by(2) {
        let behind_s = lag_s * 6_u64.saturating_sub(minute.abs_diff(32) / 2) / 6;
        let level = 1.0 + 0.52 * minute.saturating_sub(30) as f64 / 14.0;
        log.at_minute(if is_stale && minute <= 44 { 16 } else { minute.max(44) });
        log.read(0, 60 * minute - behind_s, &format!("level={level:.3}"));
    }
    log.answer()
}

/// A week's flood from minute 60 on, whose first levels the rule has forgotten, and a calm week behind it.
pub(crate) fn long_forgotten_flood() -> Log {
    let (mut log, flood) = (Log::new(LEVEL), |minute: u64| 4.0 + (minute * minute % 997) as f64 / 1_000.0);
    log.minutes(&every_two_minutes(0..20_000, |it| if (60..10_000).contains(&it) { flood(it) } else { 1.0 }));
    log
}
