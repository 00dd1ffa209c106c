//! Where the restored log ends, and the closing that follows it there.
//!
//! It may end in the middle of a round. That round's first entries are kept like any others, so the closing's mark dates them.

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{
    Closing, Entry, Head, LogState, Mark, NodeId, NodeSecret, Order, Receipt, Roster, Round, Seal, Signers,
    Snapshot, Transition,
};

/// All that a node needs in order to vote, whatever its own folder lacks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct End {
    /// What has led to the roster whose epoch ends.
    pub(crate) changes: Vec<Transition>,
    /// The state at the last mark that an archive or a node's log holds, or at the beginning.
    pub(crate) start: Snapshot,
    /// The entries up to that mark, as far as an offer has them and a voter may lack them.
    pub(crate) recent: Vec<Entry>,
    /// All that follows that mark.
    pub(crate) tail: Vec<Entry>,
    /// The index of the log's first mark, if an archive has shown that mark.
    pub(crate) first_mark: Option<u64>,
    /// The restore's date, unless it must lie ahead to outdo an earlier one.
    pub(crate) clock: Option<u32>,
}

/// The tree at a snapshot's end.
pub(crate) fn tree_of(snapshot: &Snapshot) -> Frontier {
    grown(&snapshot.before, &snapshot.entries)
}

pub(crate) fn grown(tree: &Frontier, entries: &[Entry]) -> Frontier {
    let mut tree = tree.clone();
    entries.iter().for_each(|entry| tree.push(entry.leaf()));
    tree
}

impl End {
    /// The log that is restored.
    pub(crate) fn tree(&self) -> Frontier {
        grown(&tree_of(&self.start), &self.tail)
    }

    /// The state after it, and its last mark.
    pub(crate) fn state(&self) -> anyhow::Result<(LogState, Mark)> {
        let start = tree_of(&self.start);
        let state = self.start.state_after(&start)?.after(start.size(), &self.tail);
        let (_, mark) = state.mark.clone().context(
            "no disk or archive that was given has a whole round. Give those that have. If the valley never saved \
             anything, assemble a new roster",
        )?;
        Ok((state, mark))
    }

    /// The end of the epoch in this round, under one node's vote. Every node works out the same.
    pub(crate) fn closing(
        &self,
        roster: &Roster,
        (round, order): (Round, &Order),
        node: NodeId,
        secret: &NodeSecret,
    ) -> anyhow::Result<Closing> {
        let (params, (mut state, Mark { time, dated, .. })) = (roster.params(), self.state()?);
        let mark =
            Mark { round, time, dated, is_closing: true, roster: order.terms.roster, ..Mark::default() };
        let (mut tree, order) = (self.tree(), order.to_entry());
        let mut entries = std::mem::take(&mut state.undated);
        let start = tree.size() - entries.len() as u64;
        entries.push(order.clone());
        state.end_round(start, &mut entries, mark, &params.network);
        let entry = entries.pop().expect("a round ends with its mark");
        tree.push(order.leaf());
        let index = tree.size();
        let path = merkle::inclusion_path(index, index + 1, |range| tree.peak(&range))
            .expect("it is the earlier tree's peaks");
        tree.push(entry.leaf());
        let head = Head { round, size: tree.size(), root: tree.root() };
        let seal = Seal {
            head,
            signers: Signers::of(params.nodes, [node]),
            signature: secret.sign_vote(&head.message(&params)),
        };
        Ok(Closing { order, mark: Receipt { entry, index, path, seal } })
    }
}
