//! Whether aggregators verify the aggregates that they pass on, and relays prove their shards.
//!
//! Verifying a certificate covers every vote in it, so an aggregator's own check serves only to find a forger.
//! It would nearly double a node's pairings. Until an aggregate has failed, aggregators therefore send theirs unverified.
//! The node that sees one fail turns *wary*, and warns whoever sends it another, so the whole valley knows within
//! a few rounds. Bare shards go by the same rule, since a vertex's hash covers every shard in it.
//!
//! A liar gains nothing by a false warning but the checks and the bytes that a forgery would have caused.

use crate::Time;
use crate::tuning::{WARINESS_EASING, WARY_FOR};
use crate::wire::message::Message;

/// Whether the sender of an aggregate has verified it, and so answers for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Check {
    Unverified,
    Verified,
}

#[derive(Default)]
pub(crate) struct Wariness {
    until: Time,
}

impl Wariness {
    /// Notes that an aggregate with unchecked votes in it has failed, or a vertex with bare shards.
    pub(crate) fn raise(&mut self, now: Time) {
        self.until = now + WARY_FOR;
    }

    pub(crate) fn on_warning(&mut self, ms: u32, now: Time) {
        self.until = self.until.max(now + WARY_FOR.min(Time::from_millis(ms.into())));
    }

    /// It passes on the time that is left, not a fresh span, or nodes would keep each other wary for ever.
    pub(crate) fn warning(&self, now: Time) -> Message {
        Message::Warning(self.until.saturating_sub(now).as_millis() as u32)
    }

    /// What the aggregates that this node sends must be.
    pub(crate) fn check(&self, now: Time) -> Check {
        if now < self.until { Check::Verified } else { Check::Unverified }
    }

    pub(crate) fn takes_unverified(&self, now: Time) -> bool {
        now + WARINESS_EASING >= self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_warn_each_other_all_calm_down_in_the_end() {
        let mut nodes = [Wariness::default(), Wariness::default()];
        nodes[0].raise(Time::ZERO);
        let (mut now, mut from) = (Time::ZERO, 0);
        while !nodes[from].takes_unverified(now) {
            let Message::Warning(ms) = nodes[from].warning(now) else { panic!("not a warning") };
            from = 1 - from;
            nodes[from].on_warning(ms, now + Time::from_millis(20));
            now += Time::from_secs(10);
            assert!(now <= WARY_FOR + WARINESS_EASING);
        }
        assert!(now >= WARY_FOR - WARINESS_EASING);
    }
}
