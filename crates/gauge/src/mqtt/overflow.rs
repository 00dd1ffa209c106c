//! Messages that a broker has dropped from a full queue. MQTT does not report those, but Mosquitto has given each an
//! identifier by then, so its count jumps.

use serde::{Deserialize, Serialize};

use crate::delivery::Origin;

/// So many identifiers in a row show that the broker counts for this session alone.
const SURE_RUN: u32 = 100;

/// It is stored, since the next message may come long after the queue.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Overflow {
    newest: u16,
    /// How many identifiers in a row have led up to that.
    run: u32,
    /// Whether that message came in a queue or a burst.
    was_crowded: bool,
    /// Whether the count has jumped with no queue to be full.
    skips: bool,
}

impl Overflow {
    /// Notes a message, and tells whether some are missing before it.
    pub(super) fn hear(&mut self, origin: Origin, is_crowded: bool) -> bool {
        // No identifier is 0.
        let skipped = origin.id.wrapping_sub(self.newest.checked_add(1).unwrap_or(1));
        let is_ahead = skipped < u16::MAX / 2;
        if !is_ahead && origin.is_repeat && self.run > 0 {
            return false;
        }
        // Some brokers begin at 1 again long before they must.
        let has_jumped = skipped > 0 && origin.id > 1 && is_ahead && self.run > 0;
        let is_loss = has_jumped && (self.is_sure() || self.run > 1 && self.was_crowded && !self.skips);
        *self = Self {
            newest: origin.id,
            run: if skipped == 0 { SURE_RUN.min(self.run + 1) } else { 1 },
            was_crowded: is_crowded,
            skips: !self.is_sure() && (self.skips || has_jumped && !self.was_crowded),
        };
        is_loss
    }

    /// Whether the broker has shown that it counts.
    pub(super) fn is_sure(&self) -> bool {
        self.run >= SURE_RUN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jump_after_a_long_run_is_a_loss() {
        let mut overflow = Overflow::default();
        let mut hear = |id, is_repeat| overflow.hear(Origin { id, digest: 0, is_repeat }, false);
        assert!(![7, 20, 21, 40].into_iter().chain(65_000..=65_535).chain(1..=5).any(|id| hear(id, false)));
        // The first sendings of the last two were lost with the connection.
        assert!(!(3..=7).any(|id| hear(id, true)));
        assert_eq!([8, 10, 12].map(|id| hear(id, false)), [false, true, false]);
    }

    #[test]
    fn a_jump_after_a_queue_is_a_loss_unless_the_count_also_jumps_without_one() {
        for (second, is_loss) in [(2, true), (5, false)] {
            let mut overflow = Overflow::default();
            let ids = [(1, false), (second, false), (second + 1, true), (20, false)];
            let found = ids.map(|(id, is_crowded)| {
                overflow.hear(Origin { id, digest: 0, is_repeat: false }, is_crowded)
            });
            assert_eq!(found, [false, false, false, is_loss]);
        }
    }
}
