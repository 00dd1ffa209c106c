//! Whether a change has expired.
//!
//! A node echoes an order only if it knows that its change has not. If it has not staged the change, it
//! asks the vertex's author for the text's first part, which has the date, and which the order proves.

use tidewatch_proof::{ChangeText, Terms};

use super::chain::TextParts;
use crate::Time;
use crate::mempool::orders::Orders;

#[derive(Default)]
pub(super) struct Expiry {
    /// The changes that are known only from their first parts, and when they expire.
    heard: Vec<(Terms, Option<u64>)>,
    /// The most seconds by which log time has led the steady clock, once the log has been dated since the node's start.
    lead_s: Option<u64>,
}

impl Expiry {
    /// Takes the log's time, and whether that was certified since the node's start.
    pub(super) fn note_log_time(&mut self, now: Time, logged_s: u64, is_new: bool) {
        if self.lead_s.is_some() || is_new {
            self.lead_s = self.lead_s.max(Some(logged_s.saturating_sub(now.as_secs())));
        }
    }

    /// The log's time stands still in a stall or a rest. The node's own clock then counts, but it may be wrong, so only as
    /// far as time has been seen to pass.
    pub(super) fn date(&self, now: Time, logged_s: Option<u64>, clock: Option<Time>) -> Option<u64> {
        let latest = self.lead_s.map_or(u64::MAX, |lead| lead.saturating_add(now.as_secs()));
        logged_s.max(clock.map(|clock| clock.as_secs().min(latest)))
    }

    /// Whether the log's time bounds that clock yet.
    pub(super) fn checks_clock(&self) -> bool {
        self.lead_s.is_some()
    }

    /// How the `staged` changes and those that were heard of stand, by the dates for carrying and for echoing an order
    /// that expires at a given second.
    pub(super) fn orders(
        &self,
        staged: impl Iterator<Item = (Terms, Option<u64>)>,
        dates: impl Fn(u64) -> [Option<u64>; 2],
    ) -> Orders {
        let mut orders = Orders::default();
        for ((terms, at), is_staged) in
            staged.map(|it| (it, true)).chain(self.heard.iter().map(|&it| (it, false)))
        {
            let [is_carried, is_echoed] = at.map_or([true; 2], |at| dates(at).map(|date| Some(at) >= date));
            orders.open.extend((is_staged && is_carried).then_some(terms.roster));
            orders.unexpired.extend(is_echoed.then_some(terms.roster));
        }
        orders
    }

    pub(super) fn has_heard(&self, terms: Terms) -> bool {
        self.heard.iter().any(|(own, _)| *own == terms)
    }

    /// Takes a peer's first parts. Returns whether they have that of this change.
    pub(super) fn hear(&mut self, terms: Terms, parts: &TextParts) -> bool {
        let first = parts.iter().find(|(bytes, path)| terms.text.has_part(0, bytes, path));
        if let Some((bytes, _)) = first.filter(|_| !self.has_heard(terms)) {
            self.heard.push((terms, ChangeText::expiry_in(&String::from_utf8_lossy(bytes))));
        }
        first.is_some()
    }

    pub(super) fn begin_epoch(&mut self) {
        self.heard.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_clock_counts_only_as_far_as_time_may_have_passed() {
        let (mut expiry, at) = (Expiry::default(), Time::from_secs);
        let date = |expiry: &Expiry, now, clock| expiry.date(at(now), Some(1000), Some(at(clock)));
        expiry.note_log_time(at(1), 1000, false);
        assert_eq!(date(&expiry, 2, 9000), Some(9000), "after a blackout");
        expiry.note_log_time(at(10), 1000, true);
        assert_eq!(
            [900, 9000].map(|clock| date(&expiry, 12, clock)),
            [Some(1000), Some(1002)],
            "wrong clocks"
        );
        // A seal from before a stall may come after it.
        expiry.note_log_time(at(500), 1005, true);
        assert_eq!(date(&expiry, 500, 1490), Some(1490), "after a stall");
    }
}
