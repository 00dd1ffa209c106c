//! How long vertices take to come, from the start of their rounds here.
//!
//! A median round trip shows neither a slow third of the valley, nor full processors, nor that this node begins its rounds
//! early. The vertices show all three. Each round counts with its second one: a liar can send its own early, but only
//! liars in all other lanes can make the second late.

use crate::Time;
use crate::tuning::{SPREAD_HALF_LIFE, STRAIN_MAX};

#[derive(Default)]
pub(crate) struct Spread {
    /// What the last round took.
    last: Time,
    /// The most that two rounds in a row have taken, and when. One alone may have waited out a loss or a pause.
    peak: (Time, Time),
}

impl Spread {
    /// Notes how long a round's second vertex took.
    pub(crate) fn note(&mut self, took: Time, now: Time) {
        let both = took.min(std::mem::replace(&mut self.last, took)).min(STRAIN_MAX);
        self.peak = (both.max(self.at(now)), now);
    }

    pub(super) fn at(&self, now: Time) -> Time {
        let (took, at) = self.peak;
        took.mul_f64((-now.saturating_sub(at).div_duration_f64(SPREAD_HALF_LIFE)).exp2())
    }
}

#[test]
fn two_slow_rounds_in_a_row_count_up_to_a_cap_and_are_soon_forgotten() {
    let (ms, mut spread) = (Time::from_millis, Spread::default());
    let mut after = |took| {
        spread.note(ms(took), Time::ZERO);
        spread.at(Time::ZERO).as_millis()
    };
    assert_eq!(
        [100, 900, 100, 400, 500, 100, 9000, 9000].map(&mut after),
        [0, 100, 100, 100, 400, 400, 400, 1000]
    );
    assert_eq!(spread.at(SPREAD_HALF_LIFE * 3), ms(125));
}
