//! Which of the authority's orders a node helps into the log.
//!
//! An order does not say when it expires. Its change does, so a node carries an order only if it has staged that.

use tidewatch_proof::{Entry, Hash, Order};

/// The staged changes, by the rosters that they lead to.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Orders {
    pub(crate) open: Vec<Hash>,
    pub(crate) expired: Vec<Hash>,
}

impl Orders {
    /// Whether an entry is an order that the node does not carry.
    pub(crate) fn bar(&self, entry: &Entry) -> bool {
        Order::of(entry).is_some_and(|order| !self.open.contains(&order.terms.roster))
    }

    pub(crate) fn has_expired(&self, entry: &Entry) -> bool {
        !self.expired.is_empty()
            && Order::of(entry).is_some_and(|order| self.expired.contains(&order.terms.roster))
    }
}
