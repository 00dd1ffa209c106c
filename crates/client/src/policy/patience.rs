//! How long a sensor waits for a receipt before it asks another node.
//!
//! That follows the receipts that it gets, but those come from the very node in question, which could teach
//! it to put up with anything. So it waits longer than the roster's pace suggests only on other nodes' word.

use std::time::Duration;

use super::estimate::Estimate;

/// The seconds for which the word holds that the log is slow, by how often in a row it has been given.
/// One stall says nothing of the next reading.
const WORD_LIVES_S: [u64; 4] = [0, 4, 30, 120];

pub(super) struct Patience {
    pace: Duration,
    /// From handing an entry to a node until its receipt.
    latency: Estimate,
    /// The limit that needs no one's word.
    unvouched: Duration,
    /// A longer wait that other nodes have explained, and until when that holds.
    vouched: Option<(Duration, Duration)>,
    /// Overdue receipts in a row at which other nodes called the log slow.
    slow_words: usize,
}

impl Patience {
    pub(super) fn new(pace: Duration) -> Self {
        let latency = Estimate::latency(pace);
        Self { pace, unvouched: latency.limit(), latency, vouched: None, slow_words: 0 }
    }

    pub(super) fn limit(&self) -> Duration {
        self.latency.limit().min(self.vouched.map_or(self.unvouched, |(wait, _)| wait))
    }

    /// The limit for a node that has forfeited the benefit of a slow log.
    pub(super) fn strict_limit(&self) -> Duration {
        self.limit().min(self.unvouched)
    }

    pub(super) fn typical(&self) -> Duration {
        self.latency.typical().min(self.limit())
    }

    /// A receipt that comes sooner than this after a request is not due to it. It does not grow with
    /// the mean, or a node that makes every receipt late would hide behind its own lateness.
    pub(super) fn soonest(&self) -> Duration {
        self.pace.min(self.typical() / 2)
    }

    /// The longest that a correct node takes when rounds take `lag`: one to wait for, and one that fails.
    pub(super) fn explained_by(&self, lag: Duration) -> Duration {
        self.pace + lag * 2
    }

    /// Takes how long a receipt took, and how slow other nodes said the log was, if any were asked.
    pub(super) fn learn(&mut self, now: Duration, wait: Duration, lag: Option<Duration>) {
        match lag.map(|lag| self.explained_by(lag)) {
            Some(explained) if explained > self.unvouched => {
                let life = Duration::from_secs(WORD_LIVES_S[self.slow_words]);
                self.slow_words = (self.slow_words + 1).min(WORD_LIVES_S.len() - 1);
                if life.is_zero() {
                    return;
                }
                self.vouched = Some((explained, now + life));
            }
            Some(_) => (self.vouched, self.slow_words) = (None, 0),
            None => self.vouched = self.vouched.filter(|&(_, until)| now < until),
        }
        self.latency.learn(wait);
    }
}
