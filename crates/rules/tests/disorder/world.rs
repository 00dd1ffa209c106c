//! A river, gauges whose clocks may be wrong, and loggers that send readings again. None of it uses the rules' code.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use tidewatch_proof::{Gap, LogTime, Payload, Reading, SensorId};

/// Times are in minutes from here.
const EPOCH: i64 = 30_000_000;
const MONTH: i64 = 30 * 24 * 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Clock {
    Right,
    /// It gives only every fifth minute.
    Coarse,
    /// It is right, and is then set back.
    SetBack,
    /// It is ahead, and is then set right in two steps.
    SetRight,
    /// It is a month ahead, and is then set right.
    MonthAhead,
    /// Now and then it gives a time that is wrong by up to five hours, and out of order.
    Wild,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Logger {
    Once,
    /// Now and then it sends most of some stretch of its history again.
    History,
    /// Each upload begins with the same number of old readings.
    Overlap,
}

/// A rule. With no window it tests the latest value.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Terms {
    pub(crate) take: &'static str,
    window: i64,
    above: f64,
    clear: f64,
    hold: i64,
    silent_after: i64,
    /// If the gauges keep to a period, which the roster then states in place of `silent_after`.
    pub(crate) period: Option<i64>,
    /// Whether two of three gauges must agree. Otherwise there is one.
    pub(crate) is_agreement: bool,
}

/// An entry of the log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Event {
    pub(crate) gauge: usize,
    /// The true time of its arrival, which is when it was made unless it is a copy.
    pub(crate) now: i64,
    pub(crate) dated: i64,
    /// The time that it should bear. A coarse clock is not a wrong one.
    made: i64,
    /// `None` for a gap.
    pub(crate) value: Option<i32>,
    pub(crate) is_copy: bool,
}

/// What a rule says of the readings as they were made, each once and under its true time.
#[derive(Default)]
pub(crate) struct Truth([TrueGauge; 3]);

#[derive(Default)]
struct TrueGauge {
    /// Each reading's time and value, and whether readings are missing just before it.
    rows: Vec<(i64, f64, bool)>,
    has_gap: bool,
    down_since: Option<i64>,
    is_high: bool,
}

pub(crate) fn world(seed: u64, clock: Clock, logger: Logger) -> (Terms, Vec<Event>) {
    world_at_any_pace(seed, clock, logger, false)
}

pub(crate) fn world_at_any_pace(
    seed: u64,
    clock: Clock,
    logger: Logger,
    is_periodic: bool,
) -> (Terms, Vec<Event>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (take, window, above, clear) = [
        ("latest", 0, 2.0, 1.0),
        ("rise", 30, 1.5, 1.0),
        ("rise", 10, 1.5, 1.5),
        ("sum", 60, 9.0, 6.0),
        ("sum", 10, 4.0, 4.0),
    ][seed as usize % 5];
    let (hold, silent_after) = ([0, 25][rng.random_range(0..2)], [20, 20, 60][rng.random_range(0..3)]);
    let is_agreement = rng.random_bool(0.3);
    let gauges = 0..if is_agreement { 3 } else { 1 };
    let (step, count) =
        ([3, 8, 16][rng.random_range(0..3)], [30, 30, 30, 30, 30, 100, 100, 300][rng.random_range(0..8)]);
    let period = is_periodic.then_some(step);
    let terms = Terms { take, window, above, clear, hold, silent_after, period, is_agreement };
    let mut log =
        Vec::from_iter(gauges.flat_map(|gauge| events(rng, gauge, (step, count, period), clock, logger)));
    log.sort_by_key(|event| event.now);
    (terms, log)
}

/// A gauge's `count` readings, at most `step` apart. Dry hours follow, in which only an overlap goes on.
fn events(
    rng: &mut StdRng,
    gauge: usize,
    (step, count, period): (i64, i64, Option<i64>),
    clock: Clock,
    logger: Logger,
) -> Vec<Event> {
    let (mut log, mut made, mut now) = (Vec::new(), Vec::<Event>::new(), 0);
    let (wrong_by, overlap) =
        (rng.random_range(2..90), [2, 3, 8, 2, 3, 8, 2, 3, 8, 50][rng.random_range(0..10)]);
    let (turn, has_gaps) = (rng.random_range(3..count - 10), rng.random_bool(0.4));
    let (calm, end) = ([0.0, 0.7][rng.random_range(0..2)], count * step + 900);
    for number in 0.. {
        let is_dry = number >= count;
        now += period.unwrap_or_else(|| if is_dry { 10 } else { rng.random_range(1..=step) });
        let dated = match clock {
            Clock::Coarse => now - now % 5,
            Clock::SetBack if number >= turn => now - wrong_by,
            Clock::SetRight if number < turn + 8 => now + wrong_by / if number < turn { 1 } else { 2 },
            Clock::MonthAhead if number < turn => now + MONTH,
            Clock::Wild if (1..count).contains(&number) && rng.random_bool(0.05) => {
                now + rng.random_range(2 * step..300) * [-1, 1][rng.random_range(0..2)]
            }
            _ => now,
        };
        let value = if is_dry || rng.random_bool(calm) {
            0
        } else {
            [0, 0, 0, 1, 1, 1, 2, 4][rng.random_range(0..8)]
        };
        let event = Event {
            gauge,
            now,
            dated,
            made: if clock == Clock::Coarse { dated } else { now },
            value: Some(value),
            is_copy: false,
        };
        let copy = |old: &Event| Event { now, is_copy: true, ..*old };
        if now > end {
            break;
        }
        if logger == Logger::Overlap {
            log.extend(made[made.len().saturating_sub(overlap)..].iter().map(copy));
        }
        if has_gaps && !is_dry && rng.random_bool(0.05) {
            log.push(Event { value: None, ..event });
        }
        log.push(event);
        made.push(event);
        if logger == Logger::History && !is_dry && rng.random_bool(0.15) {
            let from = rng.random_range(0..made.len());
            let stretch = &made[from..=rng.random_range(from..made.len())];
            log.extend(stretch.iter().filter(|_| rng.random_bool(0.8)).map(copy));
        }
    }
    log
}

impl Terms {
    pub(crate) fn file(&self) -> String {
        let Self { take, above, clear, silent_after, .. } = self;
        let time = |key, minutes| if minutes > 0 { format!("{key} = '{minutes}m'\n") } else { String::new() };
        let others = if self.is_agreement { ", gauge-1 = 1, gauge-2 = 2 }\nagree = 2" } else { " }" };
        format!(
            "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\ntake = '{take}'\nabove = {above}\nclear = {clear}\n\
             {}{}{}gauges = {{ gauge-0 = 0{others}",
            time("silent_after", if self.period.is_some() { 0 } else { *silent_after }),
            time("window", self.window),
            time("hold", self.hold)
        )
    }
}

impl Event {
    /// The log time that is so many seconds after its arrival.
    pub(crate) fn time(&self, seconds: i64) -> LogTime {
        LogTime::new(0, (60 * (EPOCH + self.now) + seconds) as u64).expect("a time")
    }

    pub(crate) fn payload(&self) -> Payload {
        let (sensor, time_ms) = (SensorId(self.gauge as u32), (EPOCH + self.dated) as u64 * 60_000);
        self.value.map_or(Payload::Gap(Gap { sensor, from: 1, to: 1 }), |value| {
            let measurements = vec![format!("level={value}").parse().expect("a measurement")];
            Payload::Reading(Reading { sensor, number: 1, time_ms, measurements })
        })
    }
}

impl Truth {
    /// Returns whether the rule holds.
    pub(crate) fn take(&mut self, terms: &Terms, event: &Event) -> bool {
        let gauge = &mut self.0[event.gauge];
        match event.value {
            _ if event.is_copy => {}
            None => gauge.has_gap = true,
            Some(value) => gauge.read(terms, event.made, value.into()),
        }
        self.0.iter().filter(|gauge| gauge.is_high).count() > usize::from(terms.is_agreement)
    }
}

impl TrueGauge {
    fn read(&mut self, terms: &Terms, now: i64, value: f64) {
        let is_silence = self.rows.last().is_none_or(|last| now - last.0 > terms.silent_after);
        let is_hole = std::mem::take(&mut self.has_gap) || is_silence;
        self.rows.push((now, value, is_hole));
        let start = now - terms.window;
        let spans = || self.rows.windows(2).rev().take_while(|pair| pair[1].0 >= start);
        let outside = |pair: &[(i64, f64, bool)]| {
            (start - pair[0].0).max(0) as f64 / (pair[1].0 - pair[0].0).max(1) as f64
        };
        let figure = match terms.take {
            "latest" => value,
            "rise" => spans().map(|p| value - p[0].1 - (p[1].1 - p[0].1) * outside(p)).fold(0.0, f64::max),
            _ => {
                let after_hole =
                    |at: i64| terms.period.map_or(1.0, |it| ((at - start) as f64 / it as f64).min(1.0));
                let rain = spans()
                    .map(|p| p[1].1 * if p[1].2 { after_hole(p[1].0) } else { 1.0 - outside(p) })
                    .sum::<f64>();
                rain + if self.rows[0].0 >= start { self.rows[0].1 * after_hole(self.rows[0].0) } else { 0.0 }
            }
        } - 1e-5;
        let is_whole = !self.rows.iter().rev().take_while(|row| row.0 > start).any(|row| row.2);
        self.down_since = self.down_since.filter(|_| !is_hole).or(Some(now));
        self.down_since = self.down_since.filter(|_| is_whole && figure <= terms.clear);
        self.is_high |= figure > terms.above;
        self.is_high &= self.down_since.is_none_or(|since| now - since < terms.hold);
    }
}
