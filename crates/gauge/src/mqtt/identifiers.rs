//! When a stored message can no longer come again.
//!
//! A broker repeats a message with the DUP flag and under its first packet identifier. It may give that identifier
//! to another message, perhaps one that looks alike, as soon as it has the acknowledgement. So the first message's mark
//! must go then. MQTT confirms no acknowledgement, but a broker answers requests in order. So the acknowledgements are
//! followed by a request to leave a topic that was never asked for, and its answer confirms them.

use std::collections::BTreeSet;

/// The most messages that the broker may send ahead of their acknowledgements.
pub(super) const UNACKNOWLEDGED_MAX: u16 = 32;

/// What is known of packet identifiers on one connection.
#[derive(Default)]
pub(super) struct Identifiers {
    /// Those of the messages that were taken, and whose acknowledgements the broker has not confirmed.
    open: BTreeSet<u16>,
    /// Those whose acknowledgements have no request behind them yet.
    acknowledged: BTreeSet<u16>,
    /// Those that the answer to the last request will confirm.
    confirming: Option<BTreeSet<u16>>,
    /// How many messages have come that were no repeats.
    new_messages: u64,
    /// The least of those that the last answer has confirmed.
    freed: Option<u16>,
    /// Whether a message has come again on this very connection, which cannot have lost a twin's first sending.
    pub(super) has_repeated: bool,
}

impl Identifiers {
    /// Repeats come first. So after a window of new messages it gives, once, the only identifiers that still matter.
    pub(super) fn take(&mut self, id: u16, is_repeat: bool) -> Option<BTreeSet<u16>> {
        self.has_repeated |= is_repeat && self.open.contains(&id);
        self.pass_over(id);
        self.open.insert(id);
        self.new_messages += u64::from(!is_repeat);
        (!is_repeat && self.new_messages == u64::from(UNACKNOWLEDGED_MAX)).then(|| self.open.clone())
    }

    /// Whatever had this identifier before is done with, and no answer confirms the message that has it now.
    pub(super) fn pass_over(&mut self, id: u16) {
        for ids in [&mut self.open, &mut self.acknowledged].into_iter().chain(&mut self.confirming) {
            ids.remove(&id);
        }
    }

    pub(super) fn acknowledge(&mut self, id: u16) {
        self.acknowledged.insert(id);
    }

    /// Whether to send the request now.
    pub(super) fn start_confirming(&mut self) -> bool {
        let is_due = self.confirming.is_none() && !self.acknowledged.is_empty();
        if is_due {
            self.confirming = Some(std::mem::take(&mut self.acknowledged));
        }
        is_due
    }

    /// Those that its answer has confirmed.
    pub(super) fn confirm(&mut self) -> BTreeSet<u16> {
        let confirmed = self.confirming.take().unwrap_or_default();
        self.open.retain(|id| !confirmed.contains(id));
        self.freed = confirmed.first().copied();
        confirmed
    }

    /// Whether a broker that had nothing in flight has passed over a free identifier for this one.
    pub(super) fn has_free_below(&self, id: u16) -> bool {
        self.are_confirmed() && self.freed.is_some_and(|freed| freed < id)
    }

    pub(super) fn are_confirmed(&self) -> bool {
        self.open.is_empty()
    }
}
