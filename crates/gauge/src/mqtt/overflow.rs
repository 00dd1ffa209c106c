//! Messages that a broker has dropped from a full queue. MQTT does not report those, but Mosquitto has given each an
//! identifier by then, so its count jumps.

use crate::delivery::Origin;

/// So many identifiers in a row show that the broker counts for this session alone. A full queue is seldom shorter.
const RUN_MIN: u32 = 100;

#[derive(Default)]
pub(super) struct Overflow {
    newest: u16,
    /// How many identifiers in a row have led up to that.
    run: u32,
}

impl Overflow {
    /// Notes a message, and tells whether some are missing before it.
    pub(super) fn hear(&mut self, origin: Origin) -> bool {
        // No identifier is 0.
        let skipped = origin.id.wrapping_sub(self.newest.checked_add(1).unwrap_or(1));
        let is_ahead = skipped < u16::MAX / 2;
        if !is_ahead && origin.is_repeat && self.run > 0 {
            return false;
        }
        // Some brokers begin at 1 again long before they must.
        let has_jumped = skipped > 0 && origin.id > 1 && is_ahead && self.run >= RUN_MIN;
        (self.newest, self.run) = (origin.id, if skipped == 0 { self.run.saturating_add(1) } else { 1 });
        has_jumped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jump_after_a_long_run_is_a_loss() {
        let mut overflow = Overflow::default();
        let mut hear = |id, is_repeat| overflow.hear(Origin { id, digest: 0, is_repeat });
        assert!(![7, 20, 21, 40].into_iter().chain(65_000..=65_535).chain(1..=5).any(|id| hear(id, false)));
        // The first sendings of the last two were lost with the connection.
        assert!(!(3..=7).any(|id| hear(id, true)));
        assert_eq!([8, 10, 12].map(|id| hear(id, false)), [false, true, false]);
    }
}
