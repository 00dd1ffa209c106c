//! What any liar does to the letters that lead peers across the end of an epoch.

use tidewatch_protocol::envelope::{Envelope, Letter};

/// A lie in place of a payload that is a letter, or nothing. `draw` chooses which.
pub(crate) fn falsify(mut letter: Letter, draw: u64) -> Option<Vec<u8>> {
    match (&mut letter, draw % 4) {
        (Letter::Ping(_) | Letter::Ask(..), _) => {}
        (_, 0) => return None,
        (Letter::Pong { epoch, .. }, 1) => *epoch += 1,
        (Letter::Pong { height, epoch, .. }, 2) => *height = Some(u64::from(*epoch - 1) << 40),
        (Letter::Pong { height, .. }, _) => *height = height.map(|height| height + 1_000_000),
        (Letter::Part(part), 1) => part.count = part.count.wrapping_add(1),
        (Letter::Part(part), _) => {
            let at = (draw / 4) as usize % part.bytes.len().max(1);
            if let Some(byte) = part.bytes.get_mut(at) {
                *byte ^= 1;
            }
        }
    }
    Some(Envelope::Letter(letter).encode().into())
}
