//! What an aggregator can tell from votes that have made no certificate: that none is going to come.
//!
//! No signature is checked here, as links are authenticated and a poll only ever leads to a vote for
//! nil, which a timer would allow anyway.

use std::collections::BTreeMap;

use tidewatch_proof::{Charter, NodeId, Signers};

use crate::vote::Choice;

/// The first vote that each node has sent here, in one stage of one slot.
pub(crate) struct Poll {
    voters: Signers,
    camps: BTreeMap<Choice, usize>,
}

impl Poll {
    pub(crate) fn new(charter: &Charter) -> Self {
        Self { voters: Signers::new(charter.nodes), camps: BTreeMap::new() }
    }

    pub(crate) fn add(&mut self, voter: NodeId, choice: Choice) {
        if !self.voters.contains(voter) {
            self.voters.insert(voter);
            *self.camps.entry(choice).or_default() += 1;
        }
    }

    /// Whether so many have voted nil that the rest are no quorum. They are more than f, so one is correct.
    pub(crate) fn is_lost(&self, charter: &Charter) -> bool {
        self.camps.get(&None).is_some_and(|&nils| charter.nodes - nils < charter.quorum())
    }

    /// Whether a quorum has voted, but not alike. Only the rest could mend that, and they may be dead.
    pub(crate) fn is_split(&self, charter: &Charter) -> bool {
        self.voters.count() >= charter.quorum() && self.camps.values().all(|&votes| votes < charter.quorum())
    }
}
