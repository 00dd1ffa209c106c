//! Watches for correct nodes that order the log differently. A seal keeps such a quarrel from readers,
//! so it would show nowhere else.

use std::collections::BTreeMap;

use tidewatch_proof::{Charter, Head, Round};

use crate::check::Checker;

pub(super) struct Heads {
    ordered: BTreeMap<Round, Head>,
    votes: BTreeMap<Head, usize>,
    /// The correct votes that f liars could make a seal of.
    sealable: usize,
}

impl Heads {
    pub(super) fn new(charter: &Charter) -> Self {
        Self {
            ordered: BTreeMap::new(),
            votes: BTreeMap::new(),
            sealable: charter.quorum() - charter.faults(),
        }
    }

    /// A head that a correct node has decided must be everyone's.
    pub(super) fn ordered(&mut self, head: Head, checker: &mut Checker) {
        if *self.ordered.entry(head.round).or_insert(head) != head {
            checker.failure(format!("correct nodes vote for two logs in round {}", head.round));
        }
    }

    /// A few votes may be wrong guesses. Enough to seal it with the liars' help bind like a decision.
    pub(super) fn voted(&mut self, head: Head, checker: &mut Checker) {
        let votes = self.votes.entry(head).or_default();
        *votes += 1;
        if *votes == self.sealable {
            self.ordered(head, checker);
        }
    }
}
