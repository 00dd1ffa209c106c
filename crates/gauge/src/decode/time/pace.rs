//! Which of its two moments a local time stands for, in the hour that comes twice.
//!
//! It is the one that goes on at the pace of the rows before it. Uploads that overlap can step back just as the clocks do,
//! so rows that have lately turned round or repeated a time show nothing.

use borsh::{BorshDeserialize, BorshSerialize};

use super::DAY_MS;

/// How far a step may differ from the one before it.
const SLACK_MS: u32 = 60_000;
/// How long a turn counts for. Even daily uploads that overlap have one in that time.
const TURN_DAYS: u16 = 2;

/// Of the rows of the present input or message, and of all rows.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::decode) struct Paces([Pace; 2]);

/// Each field is 0 while it is not known.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Pace {
    last_ms: i64,
    step_ms: i32,
    turned_day: u16,
}

impl Paces {
    pub(in crate::decode) fn begin_input(&mut self) {
        self.0[0] = Pace::default();
    }

    pub(super) fn choose(&self, moments: [i64; 2]) -> Option<i64> {
        self.0.iter().find_map(|pace| moments.into_iter().find(|&it| pace.leads_to(it)))
    }

    /// Takes a row's moment, or `None` if it may be either.
    pub(super) fn note(&mut self, time_ms: Option<i64>) {
        for pace in &mut self.0 {
            let step_ms = time_ms.filter(|_| pace.last_ms != 0).map(|it| pace.step_to(it));
            if step_ms.is_some_and(|it| it == 0 || it.signum() == -pace.step_ms.signum()) {
                pace.turned_day = day_of(pace.last_ms);
            }
            (pace.last_ms, pace.step_ms) = (time_ms.unwrap_or(0), step_ms.unwrap_or(0));
        }
    }
}

impl Pace {
    fn leads_to(&self, time_ms: i64) -> bool {
        let step_ms = self.step_to(time_ms);
        step_ms.signum() * self.step_ms.signum() == 1
            && self.step_ms.unsigned_abs() <= DAY_MS as u32
            && step_ms.abs_diff(self.step_ms) <= SLACK_MS
            && day_of(time_ms).abs_diff(self.turned_day) > TURN_DAYS
    }

    fn step_to(&self, time_ms: i64) -> i32 {
        (time_ms - self.last_ms).clamp(i32::MIN.into(), i32::MAX.into()) as i32
    }
}

fn day_of(time_ms: i64) -> u16 {
    (time_ms / DAY_MS) as u16
}
