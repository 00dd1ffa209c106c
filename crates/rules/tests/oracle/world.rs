//! One gauge on a river, an officer, and a valley that loses its quorum. None of it uses the rules' code.

use std::ops::Range;

use rand::prelude::*;
use tidewatch_proof::{
    Entry, Kind, LogTime, Mark, Measurement, Payload, Reading, SensorId, Sheet, Statement,
};
use tidewatch_rules::dating::Stretch;

pub(crate) const GAUGE: SensorId = SensorId(0);
pub(crate) const OFFICER: SensorId = SensorId(1);
pub(crate) const PERIODS: [i64; 4] = [2, 10, 60, 900];
/// Times are in seconds from here.
const EPOCH: i64 = 1_800_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Take {
    Latest,
    Rise,
    Sum,
    Silence,
}

/// What the gauge's clock adds to the true time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Clock {
    Right,
    /// It is out by so many seconds until a time, and right from then on.
    SetRight(i64, i64),
    /// It gains so many thousandths, and is set right every ten minutes.
    Drifting(i64),
}

/// A rule. Values are in tenths.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Terms {
    pub(crate) take: Take,
    pub(crate) period: i64,
    pub(crate) window: i64,
    pub(crate) hold: i64,
    pub(crate) above: i32,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Row {
    pub(crate) made: i64,
    pub(crate) dated: i64,
    pub(crate) value: i32,
}

/// What the nodes append at one true time.
pub(crate) struct Round {
    pub(crate) now: i64,
    /// The rows come first, one to an entry. A statement may follow, and a mark ends them.
    pub(crate) stretch: Stretch,
    pub(crate) rows: Vec<Row>,
    /// Whether its log time is still one from before an outage.
    pub(crate) is_stale: bool,
    /// From when until when its statement has the gauge out of use, which is no time at all for a resumption.
    pub(crate) statement: Option<Range<i64>>,
}

pub(crate) struct World {
    pub(crate) terms: Terms,
    pub(crate) clock: Clock,
    /// Whether the gauge sends each row once, oldest first, and is never suspended or silent.
    pub(crate) is_honest: bool,
    pub(crate) rounds: Vec<Round>,
}

pub(crate) fn log_time(seconds: i64) -> LogTime {
    LogTime::new(0, (EPOCH + seconds) as u64).expect("a time")
}

impl Terms {
    /// The rule's file. It is over all gauges, so that its size is the roster's.
    pub(crate) fn file(&self) -> String {
        let time = |key, seconds| if seconds > 0 { format!("{key} = '{seconds}s'\n") } else { String::new() };
        format!(
            "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\ntake = '{}'\nabove = {}\n{}{}",
            format!("{:?}", self.take).to_lowercase(),
            f64::from(self.above) / 10.0,
            time("window", self.window),
            time("hold", self.hold)
        )
    }

    /// The seconds between two rounds of a valley that is at work.
    pub(crate) fn step(&self) -> i64 {
        if self.period < 900 { self.period.min(5) } else { 50 }
    }

    fn draw(seed: u64, rng: &mut StdRng) -> Self {
        let take = [Take::Latest, Take::Sum, Take::Latest, Take::Rise, Take::Silence][seed as usize % 5];
        let period = PERIODS[rng.random_range(0..PERIODS.len())];
        let rows = [4, 12, 90][rng.random_range(0..3)];
        let window = if matches!(take, Take::Rise | Take::Sum) { rows * period } else { 0 };
        let hold = if take != Take::Silence && rng.random_bool(0.4) { 5 * period } else { 0 };
        let above = if take == Take::Sum { 30 + 2 * rows as i32 } else { 30 };
        Self { take, period, window, hold, above }
    }
}

impl Clock {
    fn date(self, now: i64) -> i64 {
        match self {
            Self::SetRight(error, until) if now < until => now + error,
            Self::Drifting(thousandths) => now + now % 600 * thousandths / 1_000,
            _ => now,
        }
    }
}

impl Row {
    fn entry(&self) -> Entry {
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -1, value: self.value }];
        let time_ms = 1_000 * (EPOCH + self.dated) as u64;
        let reading = Reading { sensor: GAUGE, number: 1, time_ms, measurements };
        Entry::new(&Payload::Reading(reading), [0; 64]).expect("a reading")
    }
}

/// The gauge and its logger.
struct Logger {
    /// When its next row is due, and for how many more rows it is in flood or dead.
    due: i64,
    flood: u32,
    dead: u32,
    /// The rows to send, each with the time before which it is held back.
    waiting: Vec<(i64, Row)>,
    sent: Vec<Row>,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let terms = Terms::draw(seed, rng);
        let clock = match rng.random_range(0..10) {
            0 => Clock::SetRight(
                [-3_600, -200, 40, 200, 3_600, 3_000_000][rng.random_range(0..6)],
                150 * terms.period,
            ),
            1 => Clock::Drifting([-50, 10, 50][rng.random_range(0..3)]),
            _ => Clock::Right,
        };
        let is_honest = rng.random_bool(0.25);
        let mut world = Self { terms, clock, is_honest, rounds: Vec::new() };
        world.run(rng);
        world
    }

    fn run(&mut self, rng: &mut StdRng) {
        let (period, step) = (self.terms.period, self.terms.step());
        let mut logger = Logger { due: period, flood: 0, dead: 0, waiting: Vec::new(), sent: Vec::new() };
        let (mut now, mut logged, mut stale, mut statements, mut until) = (0, 0, 0, 0, 0);
        for _ in 0..400 * period / step {
            let happens =
                |rng: &mut StdRng, times: f64| rng.random_bool(times * step as f64 / (400 * period) as f64);
            let is_outage = stale == 0 && happens(rng, if logged < until { 20.0 } else { 3.0 });
            if is_outage {
                now += [30, 100, 300, 3_600, 100_000, 400_000][rng.random_range(0..6)].min(600 * period);
                stale = rng.random_range(1..=3);
            }
            now += if stale > 0 { 1 } else { step };
            self.measure(&mut logger, now, is_outage, rng);
            let (before, from) = (logged, self.rounds.last().map_or(1, |it| it.stretch.end()));
            let lagging = (now - rng.random_range(0..5)) / 5 * 5;
            // A tick that was certified as the outage began can still be waiting when it ends.
            let has_old_tick = stale == 1 && !is_outage && rng.random();
            logged = if stale == 0 { lagging.max(logged) } else { logged + 5 * i64::from(has_old_tick) };
            logged = logged.min(now / 5 * 5);
            let is_dated = stale == 0 && logged > before;
            let rows = self.send(&mut logger, now, stale > 0, rng);
            let mut entries = Vec::from_iter(rows.iter().map(Row::entry));
            let is_due =
                !self.is_honest && stale == 0 && happens(rng, if logged < until { 12.0 } else { 4.0 });
            let statement = is_due.then(|| {
                until = logged
                    + [0, 1, 3 * period, 10 * period, 40 * period]
                        [rng.random_range(usize::from(logged >= until)..5)];
                entries.extend(sheets(logged..until, &mut statements));
                logged..until
            });
            entries.push(Mark { round: 1, ..Mark::default() }.to_entry());
            let stretch =
                Stretch { from, entries, time: log_time(logged), dated: (0, is_dated.then_some(from)) };
            self.rounds.push(Round { now, stretch, rows, is_stale: stale > 0, statement });
            stale = (stale - 1).max(0);
        }
    }

    /// Makes the rows that are due. The river often floods just as an outage ends, and the gauge often drowns in it.
    fn measure(&self, logger: &mut Logger, now: i64, ends_outage: bool, rng: &mut StdRng) {
        let Terms { take, period, .. } = self.terms;
        while logger.due <= now {
            let (made, is_last) = (logger.due, ends_outage && logger.due + 2 * period > now);
            logger.due += period;
            if logger.flood == 0 && rng.random_bool(if is_last { 0.3 } else { 0.004 }) {
                logger.flood = rng.random_range(1..8);
            }
            let calm = if take == Take::Sum { rng.random_range(0..3) } else { rng.random_range(8..12) };
            let value = if logger.flood > 0 { self.terms.above + rng.random_range(15..30) } else { calm };
            if logger.dead == 0 {
                let is_missed = !self.is_honest
                    && self.clock == Clock::Right
                    && rng.random_bool(if now - made < 60 + period && ends_outage { 0.3 } else { 0.01 });
                let from = if is_missed { now + rng.random_range(4..40 + 2 * period) } else { now };
                logger.waiting.push((from, Row { made, dated: self.clock.date(made), value }));
            }
            logger.dead = logger.dead.saturating_sub(1);
            if !self.is_honest && rng.random_bool(if logger.flood > 0 { 0.25 } else { 0.004 }) {
                logger.dead = logger.dead.max(rng.random_range(1..60));
            }
            logger.flood = logger.flood.saturating_sub(1);
        }
    }

    /// Only a logger with a right clock sends rows out of order or twice. No program could sort out the others.
    fn send(&self, logger: &mut Logger, now: i64, is_backlog: bool, rng: &mut StdRng) -> Vec<Row> {
        let mut rows = Vec::from_iter(logger.waiting.extract_if(.., |(from, _)| *from <= now).map(|it| it.1));
        if self.is_honest || self.clock != Clock::Right {
            return rows;
        }
        if is_backlog && rows.len() > 1 && rng.random_bool(0.4) {
            let mut from = now + rng.random_range(0..10);
            for row in rows.drain(..rows.len() - 1) {
                from += i64::from(rng.random_bool(0.2));
                logger.waiting.push((from, row));
            }
        } else if is_backlog && rng.random_bool(0.2) {
            rows.reverse();
        }
        logger.sent.extend(&rows);
        if !rows.is_empty() && rng.random_bool(0.002) {
            let again = &logger.sent[logger.sent.len().saturating_sub(rng.random_range(1..300))..];
            rows.extend(again);
        }
        rows
    }
}

/// An empty span ends the suspension that is in force.
fn sheets(span: Range<i64>, statements: &mut u64) -> Vec<Entry> {
    let (gauge, reason, seconds) = (GAUGE, String::from("work"), (span.end - span.start) as u32);
    let statement = match seconds {
        0 => Statement::Resumption { gauge, reason },
        _ => Statement::Suspension { gauge, seconds, reason },
    };
    let (bytes, time_ms) = (statement.to_bytes().expect("it fits"), 1_000 * (EPOCH + span.start) as u64);
    let sheets = Sheet::cut(&bytes, OFFICER, *statements, time_ms);
    let entries = Vec::from_iter(sheets.map(|it| Entry::new(&it, [0; 64]).expect("it fits")));
    *statements += entries.len() as u64;
    entries
}
