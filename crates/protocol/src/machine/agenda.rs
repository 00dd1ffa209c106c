//! What has come since the last step, as far as that decides whether another is needed at once.
//!
//! A step looks at every part of the machine, and after a sleep little of that is in the processor's caches. Yet nearly all
//! datagrams are shards, votes and copies of certificates, and only the last shard of a vertex or the first copy of a
//! certificate moves a round on. The rest are [skimmed](crate::Engine::skim), and a step follows within half a retry.
//! So a message that is wrongly taken for routine costs that long, and nothing else.

use crate::wire::message::Message;

#[derive(Default)]
pub(super) struct Agenda {
    is_pressing: bool,
    /// Whether a tally may have grown.
    has_votes: bool,
    /// Whether the last step put the next round off until another node would begin it.
    pub(super) has_put_off: bool,
}

impl Agenda {
    pub(super) fn note(&mut self, message: &Message) {
        match message {
            Message::Vote(..) | Message::Aggregate(_) | Message::UnverifiedAggregate(_) => {
                self.has_votes = true
            }
            Message::Shard(..)
            | Message::Bare(_)
            | Message::Want(_)
            | Message::Certificate(_)
            | Message::Offer(_)
            | Message::Taken(..)
            | Message::Stamp(_)
            | Message::Probe(_)
            | Message::Probed { .. } => {}
            _ => self.press(),
        }
    }

    /// Calls for a whole step.
    pub(super) fn press(&mut self) {
        self.is_pressing = true;
    }

    pub(super) fn is_pressing(&self) -> bool {
        self.is_pressing
    }

    pub(super) fn take_votes(&mut self) -> bool {
        std::mem::take(&mut self.has_votes)
    }

    /// Notes that a step has done all of it.
    pub(super) fn clear(&mut self) {
        (self.is_pressing, self.has_votes) = (false, false);
    }
}
