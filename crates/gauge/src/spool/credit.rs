//! What the nodes will take at once, as far as the gauge can reckon it by the rules of `docs/retries.md`.
//!
//! A number cannot be taken back, and no later one passes it. So the gauge must know before it gives numbers whether they
//! will hold up the next live row. It keeps two bounds, which err in opposite ways. Old rows spend only what the nodes
//! have surely granted, and a backlog is [set back](super::later) only if they cannot have granted enough.
//!
//! A bound is kept as the time at which it was 0, so that it changes only when something is spent. Times are in nanoseconds.

use std::num::NonZeroU32;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};
use tidewatch_proof::Entry;

use crate::source::{boot, input_id};

const SECOND: i64 = 1_000_000_000;
/// How long a gauge that keeps reporting saves its allowance up, beside two readings, and how long a silent one does.
const BURST: i64 = 30 * SECOND;
const DAY: i64 = 86_400 * SECOND;
/// What a silence has saved is kept for half as long, and for this long at most.
const DRAIN_MAX: i64 = 600 * SECOND;
/// Old rows leave this much to live ones, and one part in so many of the time since the last, for a logger that uploads in lots.
const RESERVE: (i64, i64) = (10 * SECOND, 10);
/// Old rows wait until they can spend this much together, since each batch takes a commit.
const BATCH_MIN: i64 = 5 * SECOND;
/// A backlog may be so much over its credit.
const SLACK: i64 = 2 * SECOND;

/// One moment, by both of the machine's clocks.
#[derive(Debug, Clone, Copy)]
pub(super) struct Moment {
    pub(super) date: i64,
    /// Since the boot, of which that is a digest.
    pub(super) steady: i64,
    pub(super) boot: u64,
}

/// What one reading costs of a stated allowance.
#[derive(Debug, Clone, Copy)]
pub(super) struct Cost(i64);

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Credit {
    least: Least,
    most: Most,
}

/// It goes by the steady clock, and is spent when numbers are given.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Least {
    boot: u64,
    since: i64,
    /// When a live row last got its number.
    live: i64,
}

/// It goes by the date, and is spent when receipts come. Under a clock that is behind, no row looks old anyway.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Most {
    since: i64,
    /// When the last receipt came, when the last silence began, and until when that counts.
    saved: i64,
    silence: (i64, i64),
}

impl Moment {
    pub(super) fn now() -> Self {
        let up = clock_gettime(ClockId::Boottime);
        Self { date: nanos(crate::now_ms()), steady: up.tv_sec * SECOND + up.tv_nsec, boot: input_id(boot()) }
    }

    pub(super) fn date_ms(self) -> u64 {
        (self.date / 1_000_000) as u64
    }

    pub(super) fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos((self.steady - earlier.steady).max(0) as u64)
    }
}

impl Cost {
    pub(super) fn of(per_hour: NonZeroU32) -> Self {
        Self(3_600 * SECOND / i64::from(per_hour.get()))
    }

    fn times(self, readings: u64) -> i64 {
        self.0.saturating_mul(readings as i64).min(i64::MAX / 4)
    }

    fn readings_in(self, time: i64) -> u64 {
        (time / self.0).max(0) as u64
    }

    /// What a gauge keeps when a reading of this age is logged.
    fn cap(self, age: i64) -> i64 {
        age.clamp(0, DAY) + BURST + self.times(2)
    }

    /// Whether the allowance carries so many readings in this time.
    pub(super) fn carries(self, readings: u64, time_ms: u64) -> bool {
        self.times(readings) <= nanos(time_ms)
    }

    /// The fewest old rows that are worth a commit.
    pub(super) fn batch_min(self) -> u64 {
        self.readings_in(BATCH_MIN).max(1)
    }
}

impl Credit {
    /// The log has nothing of this gauge, so it has all that can be saved.
    pub(super) fn begin(&mut self, now: Moment) {
        let least = Least { boot: now.boot, since: now.steady - DAY, live: now.steady };
        *self = Self { least, most: Most::default() };
    }

    /// The log's `last` entry is not this spool's. Unless that has a live date, only a spool that `is_new` knows no better.
    pub(super) fn meet(&mut self, last: &Entry, is_new: bool, cost: Cost, now: Moment) {
        self.least = Least::unknown(cost, now);
        let live = last.readings().last().filter(|it| !it.is_import()).map(|it| nanos(it.time_ms));
        if let Some(saved) = live.or(is_new.then_some(now.date)).map(|date| date.min(now.date)) {
            let since = self.most.since.max(saved - cost.cap(0));
            self.most = Most { since, saved, silence: (saved, saved) };
        }
    }

    /// To be called before the lower bound is used, which a reboot makes void.
    pub(super) fn wake(&mut self, cost: Cost, now: Moment) {
        if self.least.boot != now.boot {
            self.least = Least::unknown(cost, now);
        }
    }

    /// How many old rows pass at once, and leave enough for live ones.
    pub(super) fn spare(&self, cost: Cost, now: Moment) -> u64 {
        let reserve = cost.0 + RESERVE.0 + (now.steady - self.least.live).clamp(0, DAY) / RESERVE.1;
        cost.readings_in((now.steady - self.least.since).min(cost.cap(DAY)) - reserve)
    }

    /// How long so many old rows take.
    pub(super) fn time_for(&self, rows: u64, cost: Cost, now: Moment) -> Duration {
        let time = cost.times(rows.saturating_sub(self.spare(cost, now)));
        Duration::from_secs((time / (RESERVE.1 - 1) * RESERVE.1 / SECOND) as u64)
    }

    /// Whether receipts keep coming, to a gauge that always has rows waiting.
    pub(super) fn is_flowing(&self, cost: Cost, now: Moment) -> bool {
        (0..=cost.cap(0)).contains(&(now.date - self.most.saved))
    }

    /// The most rows that may pass at once.
    pub(super) fn most(&self, cost: Cost, now: Moment) -> u64 {
        // A clock that was set back has taken nothing from the gauge's credit.
        let since = if now.date < self.most.saved { 0 } else { self.most.since };
        cost.readings_in((now.date - since).clamp(0, cost.cap(DAY)) + SLACK)
    }

    /// Live rows have got their numbers.
    pub(super) fn spend_live(&mut self, rows: u64, cost: Cost, now: Moment) {
        self.spend_old(rows, now.date_ms(), cost, now);
        (self.least.since, self.least.live) = (self.least.since.min(now.steady), now.steady);
    }

    /// Old rows of this date have got theirs.
    pub(super) fn spend_old(&mut self, rows: u64, time_ms: u64, cost: Cost, now: Moment) {
        let since = self.least.since.max(now.steady - cost.cap(now.date - nanos(time_ms)));
        self.least.since = since + cost.times(rows);
    }

    /// Old rows have had to wait, so the nodes may have less than was reckoned.
    pub(super) fn doubt(&mut self, now: Moment) {
        self.least.since = self.least.since.max(now.steady);
    }

    /// An entry of so many readings is saved. It has this date, if it is one reading.
    pub(super) fn note_saved(&mut self, rows: u64, time_ms: Option<u64>, cost: Cost, now: Moment) {
        let Most { since, saved, silence: (began, until) } = self.most;
        let (since, began) =
            if now.date < saved { (0, 0) } else { (since, if now.date < until { began } else { saved }) };
        let until = until.max(now.date + ((now.date - saved) / 2).min(DRAIN_MAX)).min(now.date + DRAIN_MAX);
        let age = now.date - time_ms.map_or(0, nanos).min(began + BURST);
        let since = (since.max(now.date - cost.cap(age)) + cost.times(rows)).min(now.date);
        self.most = Most { since, saved: now.date, silence: (began, until) };
    }
}

impl Least {
    /// Whatever has logged before has left its reserve, which one small batch may use.
    fn unknown(cost: Cost, now: Moment) -> Self {
        let since = now.steady - cost.0 - RESERVE.0 - cost.times(cost.batch_min());
        Self { boot: now.boot, since, live: now.steady }
    }
}

fn nanos(time_ms: u64) -> i64 {
    time_ms.saturating_mul(1_000_000).min(i64::MAX as u64 / 2) as i64
}
