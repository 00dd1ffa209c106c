//! What each gauge is entitled to log.
//!
//! A gauge earns credit at its allowance, and each logged reading or gap spends one, packed or not.
//! It keeps no more than it could have earned since shortly before that reading was taken. So credit builds up only while
//! the gauge is silent or cut off: a backlog passes, and the thief of a live gauge's key finds next to none.
//! A backlog may be misdated or come newest first, so what a [`Silence`] has earned is also kept for a while after it.
//!
//! Every node counts from its own log, so a gauge gains nothing by going to many. They need not agree, since a node only
//! refuses its own clients. What gets into the log beyond the allowances is held to [`EXCESS_BYTES_PER_S`] by all, until
//! [`Arrears`] end it.
//!
//! A node keeps its [`Books`] across restarts and epochs. They hold the number that each gauge could go up to, which spending
//! does not change. So books that are minutes old give a thief only what it has earned and not used.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Params, Roster, Round, SensorId, SensorRecord};

use crate::Time;
use crate::mempool::arrears::{Arrears, Owed};
use crate::tuning::*;

pub(crate) struct Allowances {
    accounts: Vec<Account>,
    pub(crate) arrears: Arrears,
    /// The time of day of the books that were recalled, until the node knows its own.
    recalled_from: Option<Time>,
    /// What gauges with no stated allowance may borrow. It has the part of [`EXCESS_BYTES_PER_S`] that is not theirs already.
    pool: Credit,
    nodes: usize,
    started_at: Time,
    /// The bytes of the last rounds' entries, and of those among them that were beyond their allowances.
    bytes: f64,
    excess_bytes: f64,
    /// When the books were last drawn up, and whether a gap or a barred gauge has outdated them since.
    booked_at: Option<Time>,
    is_outdated: bool,
}

/// What each gauge had left at one moment.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Books {
    unix_ms: u64,
    /// By id, each one's terms and the highest number that it had credit or trust for.
    reaches: Vec<(Terms, u64)>,
    /// Each one's arrears, and then those of all together.
    owed: Vec<Owed>,
}

/// The start of a gauge's key, and its allowance. A new one of either opens a new account.
type Terms = ([u8; 4], Option<NonZeroU32>);

struct Account {
    credit: Credit,
    silence: Silence,
    may_borrow: bool,
    /// The node cannot know what a gauge had earned before its own start. So its door takes so many entries on trust: a long
    /// silence's worth if they are from before that, and a burst if not. They count as beyond the allowance all the same.
    trust: f64,
    terms: Terms,
    /// The number at which that trust ended by the books, and their time of day.
    booked: Option<(u64, Time)>,
    /// How long the node's clock may have stood still since then.
    unseen: Time,
}

/// The last time in which a gauge logged nothing, by the node's steady clock.
struct Silence {
    logged_at: Time,
    began_at: Time,
    /// Until then, its backlog may still be coming.
    counts_until: Time,
}

/// A token bucket, in entries.
#[derive(Clone, Copy)]
struct Credit {
    per_s: f64,
    entries: f64,
    at: Time,
}

impl Allowances {
    pub(crate) fn new(params: &Params, now: Time) -> Self {
        let unallotted =
            EXCESS_BYTES_PER_S / ENTRY_BYTES_USUAL as f64 - ALLOWANCE_PER_S * params.sensors as f64;
        Self {
            accounts: Vec::new(),
            arrears: Arrears::default(),
            recalled_from: None,
            pool: Credit { per_s: unallotted.max(POOL_PER_S_MIN), entries: f64::INFINITY, at: now },
            nodes: params.nodes,
            started_at: now,
            bytes: 1.0,
            excess_bytes: 1.0,
            booked_at: None,
            is_outdated: false,
        }
    }

    /// Takes the gauges' allowances. Until then nothing is refused, and all that is logged counts as beyond them.
    pub(crate) fn set_roster(&mut self, roster: &Roster) {
        self.accounts = roster.sensors().iter().map(|it| Account::new(it, self.started_at)).collect();
        let gauges = self.accounts.iter().map(|it| (it.credit.per_s, it.may_borrow));
        self.arrears = Arrears::new(gauges, self.pool.per_s);
    }

    /// Trusts no gauge further than earlier books allow.
    pub(crate) fn recall(&mut self, books: &Books) {
        let drawn_at = *self.recalled_from.insert(Time::from_millis(books.unix_ms));
        for ((account, &(terms, reach)), id) in self.accounts.iter_mut().zip(&books.reaches).zip(0..) {
            if terms == account.terms {
                account.booked = Some((reach, drawn_at));
                let owed = books.owed.get(id as usize).copied().unwrap_or_default();
                self.arrears.recall(Some(SensorId(id)), owed, self.started_at);
            }
        }
        self.arrears.recall(None, books.owed.last().copied().unwrap_or_default(), self.started_at);
    }

    /// A clock with no battery stands still in a blackout, so after one the books may be of any age. A thief can cause no
    /// reboot, and [`Arrears`] still count all that it logs.
    pub(crate) fn note_reboot(&mut self) {
        self.accounts.iter_mut().for_each(|account| account.unseen = SILENCE_MAX);
    }

    /// The books, if they are due. `last` gives a gauge's last number.
    pub(crate) fn draw_up(
        &mut self,
        last: impl Fn(SensorId) -> u64,
        now: Time,
        clock: Time,
    ) -> Option<Books> {
        let pause = if self.is_outdated { BOOKS_PAUSE_MIN } else { BOOKS_PAUSE_MAX };
        if self.booked_at.is_some_and(|at| now < at + pause) {
            return None;
        }
        (self.booked_at, self.is_outdated) = (Some(now), false);
        let reach = |(account, id): (&Account, u32)| {
            let (last, credit) = (last(SensorId(id)), account.credit.at(now, SILENCE_MAX));
            let most = (credit + account.trust).min(account.credit.most(SILENCE_MAX));
            let trusted = last.saturating_add(most as u64).min(account.trusted_up_to(Some(clock)));
            (account.terms, trusted.max(last.saturating_add(credit as u64)))
        };
        let gauges = (0..self.accounts.len() as u32).map(|id| Some(SensorId(id)));
        Some(Books {
            unix_ms: clock.as_millis() as u64,
            reaches: self.accounts.iter().zip(0..).map(reach).collect(),
            owed: gauges.chain([None]).map(|gauge| self.arrears.owed(gauge, now)).collect(),
        })
    }

    /// Whether a client may hand in this entry, when so many readings are `waiting` before it. `clock` is the time of day.
    /// A pack cannot be split, so it passes on the credit for its first reading, and leaves a debt for the rest.
    pub(crate) fn admits(&self, entry: &Entry, waiting: usize, now: Time, clock: Option<Time>) -> bool {
        let Some(account) = self.accounts.get(entry.sensor().index()) else { return true };
        let last = entry.first_number().saturating_sub(waiting as u64 + 1);
        let trust = account.trust(age(entry, clock), last, self.started_at, now, clock);
        // Other nodes lend from the same pool, and their loans have yet to reach the log.
        let loan =
            if account.may_borrow { self.pool.at(now, Time::ZERO).max(0.0) / self.nodes as f64 } else { 0.0 };
        !self.arrears.bars(entry.sensor(), now)
            && (waiting as f64) < (account.credit.at(now, SILENCE_MAX) + trust + loan).floor()
    }

    /// Charges for the entries of a round that has reached the log. Returns those of their gauges that are now barred.
    pub(crate) fn charge(
        &mut self,
        round: Round,
        entries: &[Entry],
        now: Time,
        clock: Option<Time>,
    ) -> Vec<SensorId> {
        if let Some(clock) = clock
            && let Some(drawn_at) = self.recalled_from.take()
        {
            self.arrears.forgive(clock.saturating_sub(drawn_at + (now - self.started_at)));
        }
        let (mut bytes, mut excess_bytes, mut barred) = (0, 0, Vec::new());
        for entry in entries.iter().filter(|entry| entry.is_of_sensor()) {
            let age = age(entry, clock);
            let Some(account) = self.accounts.get_mut(entry.sensor().index()) else { continue };
            account.trust = account.trust(age, entry.first_number() - 1, self.started_at, now, clock);
            let age = age.max(account.silence.end(now).saturating_sub(BURST_TIME));
            let Account { credit, trust, may_borrow, booked, .. } = account;
            if entry.is_gap() {
                self.is_outdated = true;
                *booked = booked
                    .map(|(reach, at)| (reach.saturating_add(entry.number() - entry.first_number()), at));
            }
            let cost = entry.reading_count().max(1) as f64;
            bytes += entry.bytes().len();
            // What came before the node's start must leave credit for the next reading.
            let is_earned = credit.at(now, age) >= if *trust >= 1.0 { cost + SPARE_ENTRIES } else { 1.0 };
            excess_bytes += if is_earned { 0 } else { entry.bytes().len() };
            if is_earned {
                credit.spend(cost, now, age);
            } else if *trust >= 1.0 {
                *trust = (*trust - cost).max(0.0);
            } else if *may_borrow && self.pool.at(now, Time::ZERO) > -self.pool.per_s {
                self.pool.spend(cost, now, Time::ZERO);
                continue;
            }
            self.arrears.charge(round, entry, now);
            if self.arrears.bars(entry.sensor(), now) {
                self.is_outdated = true;
                barred.push(entry.sensor());
            }
        }
        if bytes > 0 {
            self.bytes = self.bytes / 2.0 + bytes as f64;
            self.excess_bytes = self.excess_bytes / 2.0 + excess_bytes as f64;
        }
        barred
    }

    /// The part of the last rounds' bytes that was beyond the allowances. The next are taken to be like them.
    pub(crate) fn excess(&self) -> f64 {
        self.excess_bytes / self.bytes
    }
}

impl Account {
    fn new(gauge: &SensorRecord, now: Time) -> Self {
        let (per_hour, [a, b, c, d, ..]) = (gauge.allowance, gauge.key.0);
        let per_s = per_hour.map_or(ALLOWANCE_PER_S, |entries| f64::from(entries.get()) / 3600.0);
        let trust = per_s * SILENCE_MAX.as_secs_f64();
        Self {
            credit: Credit { per_s, entries: 1.0, at: now },
            silence: Silence { logged_at: now, began_at: now, counts_until: now },
            may_borrow: per_hour.is_none(),
            trust,
            terms: ([a, b, c, d], per_hour),
            booked: None,
            unseen: Time::ZERO,
        }
    }

    /// What is left of its trust for an entry of this age, after its `last` number. The burst fades as true credit takes its place.
    fn trust(&self, age: Time, last: u64, started_at: Time, now: Time, clock: Option<Time>) -> f64 {
        let uptime = now - started_at;
        let burst = self.credit.per_s * (BURST_TIME.as_secs_f64() - uptime.as_secs_f64());
        let unspent = self.trusted_up_to(clock).saturating_sub(last) as f64;
        // A backlog that spans the start has spent the credit for its later part on its earlier one.
        let since_start = (burst + SPARE_ENTRIES).max(self.credit.per_s * age.as_secs_f64());
        // The books limit a backlog whose dates say nothing, however long after the start its gauge returns.
        let follows_start = self.silence.beginning(now) < started_at + DRAIN_TIME_MAX;
        let may_be_backlog = age > uptime + BURST_TIME || self.booked.is_some() && follows_start;
        let saved = if may_be_backlog { unspent } else { unspent.min(since_start) };
        self.trust.min(burst.max(saved).max(0.0))
    }

    /// The highest number that it can have earned by this time of day, as far as the books tell.
    fn trusted_up_to(&self, clock: Option<Time>) -> u64 {
        self.booked.zip(clock).map_or(u64::MAX, |((reach, at), clock)| {
            let earned = self.credit.per_s * (clock.saturating_sub(at) + self.unseen).as_secs_f64();
            reach.saturating_add(earned as u64)
        })
    }
}

impl Silence {
    /// Since when an entry that comes now may have waited.
    fn beginning(&self, now: Time) -> Time {
        if now < self.counts_until { self.began_at } else { self.logged_at }
    }

    /// Takes an entry that is logged now, and tells how long that may have waited.
    fn end(&mut self, now: Time) -> Time {
        self.began_at = self.beginning(now);
        let last = std::mem::replace(&mut self.logged_at, now);
        self.counts_until = self.counts_until.max(now + ((now - last) / 2).min(DRAIN_TIME_MAX));
        now - self.began_at
    }
}

impl Credit {
    /// What it holds for an entry of this age.
    fn at(&self, now: Time, age: Time) -> f64 {
        (self.entries + self.per_s * (now - self.at).as_secs_f64()).min(self.most(age))
    }

    fn spend(&mut self, cost: f64, now: Time, age: Time) {
        (self.entries, self.at) = (self.at(now, age) - cost, now);
    }

    fn most(&self, age: Time) -> f64 {
        SPARE_ENTRIES + self.per_s * (age.min(SILENCE_MAX) + BURST_TIME).as_secs_f64()
    }
}

/// A gap may be of any age, and so may any entry to a node that has no time of day.
fn age(entry: &Entry, clock: Option<Time>) -> Time {
    clock
        .zip(entry.first_time_ms())
        .map_or(Time::MAX, |(clock, taken)| clock.saturating_sub(Time::from_millis(taken)))
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Kind, Measurement, Pack, Payload, Reading, SensorId, Valley};

    use super::*;

    /// The time of day at the node's start.
    const START: Time = Time::from_secs(1_800_000_000);

    /// Sensor 0 is allowed one entry a second, and the others have no stated allowance. The pool is that of 4,000.
    fn allowances() -> Allowances {
        let valley =
            Valley::with([1; 32], 4, 62, |file| file.sensors[0].allowance = NonZeroU32::new(3600)).unwrap();
        let mut allowances = Allowances::new(&Params { sensors: 4000, ..valley.roster.params() }, Time::ZERO);
        allowances.set_roster(&valley.roster);
        allowances
    }

    /// Logs readings with these times until one is refused, and returns how many passed. Times are seconds from the start.
    fn log(
        allowances: &mut Allowances,
        sensor: u32,
        now_s: u64,
        taken_s: impl IntoIterator<Item = i64>,
    ) -> usize {
        let (now, clock) = (Time::from_secs(now_s), Some(START + Time::from_secs(now_s)));
        let passes = |&taken_s: &i64| {
            let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
            let time_ms = (START.as_secs() as i64 + taken_s) as u64 * 1000;
            let reading = Reading { sensor: SensorId(sensor), number: 1, time_ms, measurements };
            let entry = Entry::new(&Payload::Reading(reading), [0; 64]).unwrap();
            allowances.admits(&entry, 0, now, clock) && {
                allowances.charge(1, &[entry], now, clock);
                true
            }
        };
        taken_s.into_iter().take_while(passes).count()
    }

    #[test]
    fn a_backlog_passes_at_once_after_a_silence() {
        let mut allowances = allowances();
        assert_eq!(log(&mut allowances, 0, 10, [10]), 1);
        assert_eq!(log(&mut allowances, 0, 3610, 11..3610), 3599);
        assert!(allowances.excess() < 0.01);
    }

    #[test]
    fn a_backlog_passes_at_once_though_it_comes_newest_first_or_from_a_clock_that_is_ahead() {
        for dates in [Vec::from_iter((11..3610).rev()), Vec::from_iter(3611..7210)] {
            let mut allowances = allowances();
            assert_eq!(log(&mut allowances, 0, 10, [10]), 1);
            for (part, now_s) in dates.chunks(100).zip(3610..) {
                assert_eq!(log(&mut allowances, 0, now_s, part.iter().copied()), part.len(), "{now_s}");
            }
        }
    }

    #[test]
    fn such_a_backlog_also_passes_after_a_blackout_of_the_nodes() {
        for dates in [Vec::from_iter((-3600..0).rev()), Vec::from_iter(0..3600)] {
            assert_eq!(log(&mut after_a_blackout(), 0, 0, dates), 3600);
        }
    }

    /// Allowances that start after a blackout of an hour, before which sensor 0 had saved for 100 s.
    fn after_a_blackout() -> Allowances {
        let (mut before, mut after) = (allowances(), allowances());
        assert_eq!(log(&mut before, 0, 100, [100]), 1);
        after.recall(&before.draw_up(|_| 0, Time::from_secs(100), START - Time::from_secs(3600)).unwrap());
        after
    }

    /// The journal may log one of the gauge's readings again at the start, which is no sign that it is back.
    #[test]
    fn such_a_backlog_also_passes_if_its_gauge_returns_long_after_the_nodes() {
        for dates in [Vec::from_iter((-3600..900).rev()), Vec::from_iter(900..5400)] {
            for again in 0..2 {
                let mut after = after_a_blackout();
                assert_eq!(log(&mut after, 0, 0, vec![-3601; again]), again);
                for (part, now_s) in dates.chunks(100).zip(900..) {
                    assert_eq!(log(&mut after, 0, now_s, part.iter().copied()), part.len(), "{now_s}");
                }
            }
        }
    }

    #[test]
    fn a_thief_who_comes_long_after_a_blackout_gets_only_what_was_earned_whatever_times_it_gives() {
        let now = Time::from_secs(900);
        for time_ms in [0, (START + now).as_millis() as u64, u64::MAX] {
            let mut after = after_a_blackout();
            let passes = |&number: &u64| {
                let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
                let reading = Reading { sensor: SensorId(0), number, time_ms, measurements };
                let entry = Entry::new(&Payload::Reading(reading), [0; 64]).unwrap();
                let is_admitted = after.admits(&entry, 0, now, Some(START + now));
                after.charge(1, &[entry], now, Some(START + now));
                is_admitted
            };
            let logged = (1..100_000).take_while(passes).count();
            assert!(logged <= 100 + 3600 + 900 + SPARE_ENTRIES as usize, "{logged}");
        }
    }

    #[test]
    fn what_a_blackout_has_saved_is_gone_ten_minutes_after_a_late_return() {
        let mut after = after_a_blackout();
        for now_s in (5000..=5600).step_by(10) {
            assert_eq!(log(&mut after, 0, now_s, [now_s as i64]), 1);
        }
        assert!(log(&mut after, 0, 5600, [-3600; 1000]) <= 42);
    }

    #[test]
    fn what_a_silence_has_saved_is_gone_ten_minutes_after_it() {
        let mut allowances = allowances();
        for now_s in [10].into_iter().chain((50_000..=50_600).step_by(10)) {
            assert_eq!(log(&mut allowances, 0, now_s, [now_s as i64]), 1);
        }
        assert!(log(&mut allowances, 0, 50_600, [0; 1000]) <= 42);
    }

    /// The node's clock has stood still in a blackout of an hour. After a mere restart, such dates are a thief's.
    #[test]
    fn a_backlog_passes_at_once_though_the_nodes_clock_has_missed_a_blackout() {
        let mut before = allowances();
        assert_eq!(log(&mut before, 0, 100, [100]), 1);
        let books = before.draw_up(|_| 0, Time::from_secs(100), START).unwrap();
        let [mut restarted, mut rebooted] = [allowances(), allowances()];
        restarted.recall(&books);
        rebooted.recall(&books);
        rebooted.note_reboot();
        assert!(log(&mut restarted, 0, 0, (0..3600).step_by(2)) < 200);
        assert_eq!(log(&mut rebooted, 0, 0, (0..3600).step_by(2)), 1800);
        assert!(log(&mut rebooted, 0, 0, 0..200_000) <= 86_400 - 1800 + SPARE_ENTRIES as usize);
    }

    #[test]
    fn a_backlog_from_before_the_nodes_start_passes_on_trust() {
        assert_eq!(log(&mut allowances(), 0, 0, (-40_000..0).step_by(2)), 20_000);
    }

    /// One reading is from before the node's start: it has waited, or the journal logs it again.
    #[test]
    fn a_slow_gauge_within_its_allowance_is_not_refused_after_a_start() {
        let valley =
            Valley::with([1; 32], 4, 1, |file| file.sensors[0].allowance = NonZeroU32::new(100)).unwrap();
        for (first_s, is_back_s) in [(-40, 0), (-29, 0), (-1, 0), (-40, 369), (-4000, 1000)] {
            let mut allowances = Allowances::new(&valley.roster.params(), Time::ZERO);
            allowances.set_roster(&valley.roster);
            for taken_s in (first_s..2000).step_by(37) {
                let logged = log(&mut allowances, 0, taken_s.max(is_back_s) as u64, [taken_s]);
                assert_eq!(logged, 1, "{first_s}, {is_back_s}, {taken_s}");
            }
        }
    }

    #[test]
    fn the_books_carry_what_was_left_and_what_is_earned_across_a_restart() {
        let mut before = allowances();
        assert_eq!(log(&mut before, 0, 0, -80_000..-30_000), 50_000);
        let books = before.draw_up(|_| 50_000, Time::ZERO, START - Time::from_secs(100)).unwrap();
        let mut after = allowances();
        after.recall(&books);
        let passes = |after: &Allowances, number| {
            let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
            let reading = Payload::Reading(Reading { sensor: SensorId(0), number, time_ms: 0, measurements });
            after.admits(&Entry::new(&reading, [0; 64]).unwrap(), 1000, Time::ZERO, Some(START))
        };
        assert_eq!([86_500, 86_510].map(|number| passes(&after, number)), [true, false]);
        let gap = Payload::Gap(tidewatch_proof::Gap { sensor: SensorId(0), from: 50_001, to: 1_050_001 });
        after.charge(1, &[Entry::new(&gap, [0; 64]).unwrap()], Time::ZERO, Some(START));
        assert_eq!([1_086_500, 1_086_510].map(|number| passes(&after, number)), [true, false]);
    }

    #[test]
    fn the_thief_of_a_live_key_gets_a_burst_and_then_the_allowance_whatever_times_it_gives() {
        for taken_s in [-1_000_000, 3600, 1_000_000] {
            let mut allowances = allowances();
            (0..3600)
                .step_by(10)
                .for_each(|now_s| assert_eq!(log(&mut allowances, 0, now_s, [now_s as i64]), 1));
            assert!((30..=42).contains(&log(&mut allowances, 0, 3600, [taken_s; 1000])), "{taken_s}");
            assert_eq!(log(&mut allowances, 0, 3605, [taken_s; 1000]), 5, "{taken_s}");
        }
    }

    #[test]
    fn a_thief_logs_no_more_readings_by_packing_them() {
        let mut allowances = allowances();
        let reading = |number| {
            let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
            Reading { sensor: SensorId(0), number, time_ms: u64::MAX, measurements }
        };
        let pack = Pack::of_first(&Vec::from_iter((1..=40).map(reading))).unwrap();
        let (pack, mut logged) = (Entry::new(&pack, [0; 64]).unwrap(), 0);
        for now in (0..=10_000).map(|tenths| Time::from_millis(100 * tenths)) {
            if allowances.admits(&pack, 0, now, Some(START + now)) {
                allowances.charge(1, std::slice::from_ref(&pack), now, Some(START + now));
                logged += pack.reading_count();
            }
        }
        assert!((1_000..=1_080).contains(&logged), "{logged}");
    }

    #[test]
    fn thieves_share_one_pool_and_leave_every_other_gauge_its_own_allowance() {
        let mut allowances = allowances();
        let mut steal =
            |now_s| (1..=60).map(|sensor| log(&mut allowances, sensor, now_s, [0; 100_000])).sum::<usize>();
        assert!(steal(0) < 34_000);
        assert!((10_000..11_100).contains(&steal(10)));
        assert!(log(&mut allowances, 61, 10, [10; 1000]) >= 300);
    }
}
