//! How far each gauge has run ahead of its allowance, and what all nodes do once no door can have let it.
//!
//! Doors go by clocks and by trust, so they differ. Arrears go only by what the node has seen logged, and no door lets a gauge
//! get more than two [`margins`](Tab::margin_s) ahead. One that is further has had a liar's help:
//!
//! - From [`BARRED_MARGINS`] on, a node neither holds nor carries its entries.
//! - From [`SHUNNED_MARGINS`] on, it echoes no vertex that has them, so an author that goes on loses its lane.
//!
//! Nodes need not agree, since a whole margin lies between what correct authors carry and what voters refuse. Whatever slips
//! through is owed all the same, so in the long run a gauge keeps to its allowance.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Pack, Round, SensorId};

use crate::Time;
use crate::safety::order::OVERLAP;
use crate::tuning::*;

/// A correct author has logged a round by the time that it writes so many later.
const GRACE_ROUNDS: Round = 2 * OVERLAP;

/// The default keeps no count.
#[derive(Default)]
pub(crate) struct Arrears {
    tabs: Vec<Tab>,
    /// What gauges that may borrow have taken beyond both the pool and their own [`SPILLED_MARGINS`].
    common: Tab,
}

#[derive(Default)]
struct Tab {
    /// The time that pays for one reading.
    price_s: f64,
    /// That for the most which a gauge can save up, and a pack.
    margin_s: f64,
    may_borrow: bool,
    /// When all will have been paid for.
    paid_at_s: f64,
    /// The last number that has been charged. A restart logs some entries again.
    last: u64,
    /// The round that took it past [`SHUNNED_MARGINS`].
    shunned_in: Option<Round>,
}

/// What the books keep of a tab.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Owed {
    seconds: u32,
    last: u64,
}

impl Arrears {
    /// For gauges that have these allowances a second, and may or may not borrow from a pool.
    pub(super) fn new(gauges: impl Iterator<Item = (f64, bool)>, pool_per_s: f64) -> Self {
        let tab = |per_s: f64, saved: Time, may_borrow| {
            let price_s = 1.0 / (per_s * ARREARS_LEEWAY);
            let margin_s = price_s * (per_s * saved.as_secs_f64() + Pack::READINGS_MAX as f64);
            Tab { price_s, margin_s, may_borrow, ..Tab::default() }
        };
        Self {
            tabs: gauges.map(|(per_s, may_borrow)| tab(per_s, SILENCE_MAX, may_borrow)).collect(),
            common: tab(pool_per_s, BURST_TIME * 2, false),
        }
    }

    /// Charges for a logged entry that the pool has not paid for.
    pub(super) fn charge(&mut self, round: Round, entry: &Entry, now: Time) {
        let Some(own) = self.tabs.get_mut(entry.sensor().index()) else { return };
        if entry.number() > own.last {
            own.last = entry.number();
            let is_spilled = own.may_borrow && own.margins(now) > SPILLED_MARGINS;
            let tab = if is_spilled { &mut self.common } else { own };
            let cost_s = tab.price_s * entry.reading_count().max(1) as f64;
            tab.paid_at_s = tab.paid_at_s.max(now.as_secs_f64()) + cost_s;
        }
        let is_shunned = self.margins(entry.sensor(), now) > SHUNNED_MARGINS;
        let shunned_in = &mut self.tabs[entry.sensor().index()].shunned_in;
        *shunned_in = is_shunned.then(|| shunned_in.unwrap_or(round));
    }

    /// Whether the node takes no entry of this writer for now, from anyone.
    pub(crate) fn bars(&self, writer: SensorId, now: Time) -> bool {
        self.margins(writer, now) > BARRED_MARGINS
    }

    /// Whether no correct author would carry this entry in this round.
    pub(crate) fn shuns(&self, round: Round, entry: &Entry, now: Time) -> bool {
        let since = self.tabs.get(entry.sensor().index()).and_then(|tab| tab.shunned_in);
        since.is_some_and(|since| {
            round > since + GRACE_ROUNDS && self.margins(entry.sensor(), now) > SHUNNED_MARGINS
        })
    }

    /// What a gauge owes, or with `None` all together.
    pub(super) fn owed(&self, gauge: Option<SensorId>, now: Time) -> Owed {
        let tab = gauge.map_or(Some(&self.common), |gauge| self.tabs.get(gauge.index()));
        tab.map(|tab| Owed { seconds: (tab.paid_at_s - now.as_secs_f64()) as u32, last: tab.last })
            .unwrap_or_default()
    }

    /// Takes that back after a start, as if no time had passed.
    pub(super) fn recall(&mut self, gauge: Option<SensorId>, owed: Owed, now: Time) {
        if let Some(tab) = gauge.map_or(Some(&mut self.common), |gauge| self.tabs.get_mut(gauge.index())) {
            (tab.paid_at_s, tab.last) = (now.as_secs_f64() + f64::from(owed.seconds), owed.last);
        }
    }

    /// Lets the time pay that has passed between the books and the start.
    pub(super) fn forgive(&mut self, time: Time) {
        self.tabs.iter_mut().chain([&mut self.common]).for_each(|tab| tab.paid_at_s -= time.as_secs_f64());
    }

    /// Only those that have spilled answer for the common tab.
    fn margins(&self, writer: SensorId, now: Time) -> f64 {
        self.tabs.get(writer.index()).map_or(0.0, |tab| match tab.margins(now) {
            own if tab.may_borrow && own > SPILLED_MARGINS - 0.25 => own + self.common.margins(now),
            own => own,
        })
    }
}

impl Tab {
    fn margins(&self, now: Time) -> f64 {
        (self.paid_at_s - now.as_secs_f64()).max(0.0) / self.margin_s
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Gap, Payload};

    use super::*;

    const DAY: u64 = 24 * 3600;

    /// Each gauge is allowed 864 entries a day. Gauges 1 and 2 may borrow, from a pool of one a second.
    fn arrears() -> Arrears {
        Arrears::new([false, true, true].into_iter().map(|may_borrow| (0.01, may_borrow)), 1.0)
    }

    fn entry(sensor: u32, number: u64) -> Entry {
        Entry::new(&Payload::Gap(Gap { sensor: SensorId(sensor), from: number, to: number }), [0; 64])
            .unwrap()
    }

    /// Logs up to so many of a gauge's next entries, until it is barred, and returns how many.
    fn log(arrears: &mut Arrears, sensor: u32, count: usize, now_s: u64) -> usize {
        let (now, first) = (Time::from_secs(now_s), arrears.tabs[sensor as usize].last + 1);
        let passes = |&number: &u64| {
            !arrears.bars(SensorId(sensor), now) && {
                arrears.charge(1, &entry(sensor, number), now);
                true
            }
        };
        (first..).take(count).take_while(passes).count()
    }

    #[test]
    fn all_that_doors_can_grant_passes_day_after_day() {
        let mut arrears = arrears();
        assert_eq!(log(&mut arrears, 0, 2 * 864 + 46, 0), 2 * 864 + 46);
        (1..400).for_each(|day| assert_eq!(log(&mut arrears, 0, 864 + 46, day * DAY), 864 + 46));
    }

    #[test]
    fn a_thief_gets_three_days_ahead_and_no_further() {
        let mut arrears = arrears();
        let logged: usize = (0..=100).map(|day| log(&mut arrears, 0, 100_000, day * DAY)).sum();
        assert!((103 * 864..116 * 864).contains(&logged), "{logged}");
    }

    #[test]
    fn borrowers_go_on_at_the_pools_rate_and_bar_no_other_gauge() {
        let mut arrears = arrears();
        assert!(log(&mut arrears, 1, 100_000, 0) < 3 * 864);
        assert!((20..25).contains(&log(&mut arrears, 1, 100_000, 20)));
        assert_eq!(log(&mut arrears, 2, 2 * 864, 20), 2 * 864);
    }

    #[test]
    fn restarts_keep_what_is_owed_and_charge_no_entry_twice() {
        let mut before = arrears();
        for _ in 0..10 {
            let mut after = arrears();
            after.recall(Some(SensorId(0)), before.owed(Some(SensorId(0)), Time::ZERO), Time::ZERO);
            (1..=864).for_each(|number| after.charge(1, &entry(0, number), Time::ZERO));
            before = after;
        }
        assert!((1860..1870).contains(&log(&mut before, 0, 100_000, 0)));
    }
}
