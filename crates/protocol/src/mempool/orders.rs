//! Which of the authority's orders a node helps into the log.
//!
//! An order does not say when it expires. Its change does, so a node carries an order only if it has staged that.

use tidewatch_proof::{Entry, Hash, Order};

/// The changes that are known not to have expired, by the rosters that they lead to.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Orders {
    /// Those that are staged.
    pub(crate) open: Vec<Hash>,
    /// All of them.
    pub(crate) unexpired: Vec<Hash>,
}

impl Orders {
    /// Whether an entry is an order that the node does not carry.
    pub(crate) fn bar(&self, entry: &Entry) -> bool {
        Order::of(entry).is_some_and(|order| !self.open.contains(&order.terms.roster))
    }
}
