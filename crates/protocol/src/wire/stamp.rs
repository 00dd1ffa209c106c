//! The end of a datagram, by which its receiver [times and counts it](crate::peers::stamps).
//!
//! It travels as the token of a [`Message::Clock`] that nobody has asked for. A node that knows no stamps ignores that, so
//! they need no version of the wire.

use super::message::Message;
use crate::Time;

/// What a stamp adds to a payload.
pub(crate) const STAMP_BYTES: usize = 10;

/// The unit of the time for which a stamp was held.
pub(crate) const HELD_UNIT: Time = Time::from_millis(2);

/// The last bytes of the token. Two bits of the second are flags.
const MARK: [u8; 2] = *b"St";

/// When a datagram left, and the last such time that came the other way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    /// It counts the sender's stamps to this receiver, and wraps.
    pub number: u8,
    /// The sender's clock, which wraps too.
    pub clock_ms: u16,
    /// The receiver's, and for how long the sender has held that.
    pub returned: Option<(u16, u8)>,
    /// Whether the sender has just found a shared queue.
    pub is_queued: bool,
}

impl Stamp {
    /// The stamp that a message is, if it is one.
    pub fn of(message: &Message) -> Option<Self> {
        let Message::Clock(token, None) = message else { return None };
        let [number, a, b, c, d, held, first, last] = token.to_le_bytes();
        let returned = (last & 1 == 1).then_some((u16::from_le_bytes([c, d]), held));
        let stamp = Self { number, clock_ms: u16::from_le_bytes([a, b]), returned, is_queued: last & 2 == 2 };
        ([first, last & !3] == MARK).then_some(stamp)
    }

    /// The same as a message.
    pub fn message(self) -> Message {
        let (returned_ms, held) = self.returned.unwrap_or_default();
        let ([a, b], [c, d]) = (self.clock_ms.to_le_bytes(), returned_ms.to_le_bytes());
        let last = MARK[1] | u8::from(self.returned.is_some()) | u8::from(self.is_queued) << 1;
        Message::Clock(u64::from_le_bytes([self.number, a, b, c, d, held, MARK[0], last]), None)
    }
}

#[test]
fn every_stamp_is_read_back_and_other_tokens_are_none() {
    use rand::{Rng, SeedableRng};
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let returned = rng.random::<bool>().then_some(rng.random());
        let stamp = Stamp { number: rng.random(), clock_ms: rng.random(), returned, is_queued: rng.random() };
        assert_eq!((Stamp::of(&stamp.message()), stamp.message().encode().len()), (Some(stamp), STAMP_BYTES));
        assert_eq!(Stamp::of(&Message::Clock(rng.random(), None)), None);
    }
}
