//! Tells a connection that a NAT has forgotten from one that is slow, well before its pings would.

use std::time::Duration;

use tokio::time::Instant;

/// It leaves a follower time for a new connection before its view goes stale.
pub const PATIENCE_MIN: Duration = Duration::from_millis(1_500);

/// How long a server has left requests without a byte.
#[derive(Default)]
pub struct Silence {
    /// Whether it has granted a request. Until then a new connection would do no better, so an outage costs only one.
    pub has_served: bool,
    since: Option<Instant>,
    /// How long the last silence took to end.
    last: Duration,
}

impl Silence {
    /// A request has left.
    pub fn ask(&mut self, now: Instant) {
        self.since.get_or_insert(now);
    }

    /// The server has sent something.
    pub fn hear(&mut self, now: Instant) {
        if let Some(since) = self.since.take() {
            self.last = now - since;
        }
    }

    /// When to give the connection up, unless the server is heard before.
    pub fn deadline(&self) -> Option<Instant> {
        self.since.filter(|_| self.has_served).map(|since| since + PATIENCE_MIN.max(2 * self.last))
    }

    /// Whether the [deadline](Self::deadline) has passed.
    pub fn is_too_long(&self, now: Instant) -> bool {
        self.deadline().is_some_and(|deadline| now > deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a connection is given up, if its first request waited so long and its second has waited so long.
    fn is_given_up(first_ms: u64, has_served: bool, second_ms: u64) -> bool {
        let (mut silence, start) = (Silence { has_served, ..Silence::default() }, Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        silence.ask(at(0));
        silence.hear(at(first_ms));
        assert!(!silence.is_too_long(at(30_000)), "an idle connection owes nothing");
        silence.ask(at(30_000));
        silence.ask(at(30_000 + second_ms));
        silence.is_too_long(at(30_000 + second_ms))
    }

    #[test]
    fn a_quick_connection_that_falls_silent_is_given_up() {
        assert!(!is_given_up(50, true, 1_400) && is_given_up(50, true, 1_600));
    }

    #[test]
    fn a_slow_link_or_an_outage_brings_no_row_of_new_connections() {
        assert!(!is_given_up(3_000, true, 5_000) && !is_given_up(50, false, 60_000));
    }
}
