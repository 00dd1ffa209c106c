//! `drag`: feigns a queue on the link of every node that asks it for something.
//!
//! It answers probes and requests for shards as late as a deep queue would, and relays nothing, so that correct nodes
//! have to ask. It signs seals, so that laggards fetch from it. Its history drips, too quickly to count as lost, and
//! takes up their windows meanwhile.

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::{Hop, Message, Stamp};

use super::{Kit, Trick};

/// Answers are saved up for one or two of these spans, and then handed in together, so that they are the latest.
const BATCH_MS: u64 = 400;

pub(super) struct Drag;

impl Trick for Drag {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        // Its stamps seem to have waited, seem mostly lost, and tell of a queue.
        if let Message::Stamp(stamp) = message {
            let returned = stamp.returned.map(|(ms, held)| (ms.wrapping_sub(BATCH_MS as u16), held));
            let stamp = Stamp { number: stamp.number.wrapping_mul(4), returned, is_queued: true, ..stamp };
            return kit.send(to, &Message::Stamp(stamp));
        }
        let at = match &message {
            Message::Shard(Hop::GroupRelay | Hop::Push, ..) | Message::Bare(_) => return kit.lied(),
            Message::Probed { .. } | Message::Shard(Hop::Repair, ..) => {
                Time::from_millis((kit.now.as_millis() as u64 / BATCH_MS + 2) * BATCH_MS)
            }
            Message::Fragment(fragment) => {
                kit.now + kit.round_trip() * 3 + kit.round_trip() / 4 * u32::from(fragment.index)
            }
            _ => return kit.send(to, &message),
        };
        kit.lied();
        kit.send_at(at, to, &message);
    }
}
