//! `restless`: tries to keep a quiet valley busy.
//!
//! Twice in each pace it calls the furthest round that correct nodes will hear of, with no entry and with the last entries
//! that it has seen. As an author it carries none of them, so that they stay good for further calls.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;

use super::{Draft, Kit, Trick};

const ENTRIES_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Restless {
    /// Newest first.
    seen: VecDeque<Entry>,
    call_at: Time,
}

impl Trick for Restless {
    fn hear(&mut self, _: &mut Kit, _: NodeId, message: &Message) -> bool {
        if let Message::Call(_, Some(entry)) = message
            && !self.seen.contains(entry)
        {
            self.seen.truncate(ENTRIES_MAX - 1);
            self.seen.push_front(entry.clone());
        }
        true
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        kit.send_unless_own_header(to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let empty = draft.rewrite(kit, |body| body.entries.clear());
        empty.spread(kit, kit.now, empty.all_shards());
        true
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        if kit.now >= self.call_at {
            self.call_at = kit.now + kit.pace() / 2;
            let to = *kit.band.correct().choose(&mut kit.rng).expect("some nodes are correct");
            for entry in self.seen.iter().cloned().map(Some).chain([None]) {
                kit.send(to, &Message::Call(kit.status.round + OVERLAP, entry));
            }
            kit.lied();
        }
        self.call_at
    }
}
