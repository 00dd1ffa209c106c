//! One node's vote for a restore's closing.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_archive::Place;
use tidewatch_node::Node;
use tidewatch_proof::{ChangeText, Entry, Head, NodeId, Order, Purpose, Roster, Transition};
use tidewatch_protocol::{Log, reset_journal};
use tidewatch_store::Store;

use crate::changes::after;
use crate::date::check_date;
use crate::end::{End, grown};
use crate::folder::{self, Note, Vote};
use crate::{Notice, fill, survivors};

/// A stopped node, and the restore that it is asked to vote for.
pub struct Voter {
    /// The roster whose epoch ends.
    pub roster: Arc<Roster>,
    /// The node's place in that.
    pub id: NodeId,
    /// The log that is restored.
    pub head: Head,
    node: Node,
    text: ChangeText,
    end: End,
}

impl Voter {
    /// Takes what [`Plan::change`](crate::Plan::change) gave.
    pub fn new(node: Node, text: ChangeText, end: &[u8]) -> anyhow::Result<Self> {
        let (end, head) = borsh::from_slice::<End>(end)
            .ok()
            .zip(text.heads().last())
            .context("the change is not one that this release's `tidewatch restore propose` wrote")?;
        let roster = Arc::new(after(&node.roster, &end.changes).context("the change")?);
        ensure!(
            roster.follows_from(&node.roster),
            "the change is for another roster than {}. If it has been applied, just start the node. Otherwise give this \
             node's roster to `tidewatch restore propose`, or that command's roster to this node",
            node.config.roster.display()
        );
        let id = roster
            .find_node(&node.secret.public())
            .context("the roster does not have this node, which joins as any newcomer does")?;
        Ok(Self { roster, id, head, node, text, end })
    }

    /// Fills the node's log from the archives, and votes under the authority's order. It fails if a running node has more,
    /// unless its id is among the `ignored`.
    pub async fn vote(
        self,
        order: &Order,
        (archive, also): (Option<&Place>, Option<&Place>),
        ignored: &[u16],
        tell: &dyn Fn(Notice),
    ) -> anyhow::Result<Transition> {
        let Self { roster, id, head, node, text, end } = self;
        order.verify(&roster, Purpose::Enact)?;
        end.clock.map_or(Ok(()), check_date)?;
        let tree = end.tree();
        ensure!((tree.size(), tree.root()) == (head.size, head.root), "the change's `end` is damaged");
        let closing = end.closing(&roster, (head.round, order), id, &node.secret)?;
        let transition = Transition { text, closing };

        let (disk, note) = Note::lock(&node)?;
        let Note { nonce, vote } = note.unwrap_or_default();
        let is_offered = transition.text.nonces().any(|it| Some(it) == nonce);
        let earlier = vote.map(|it| it.transition).filter(|it| it.text == transition.text);
        ensure!(
            earlier.as_ref().is_none_or(|it| *it == transition),
            "this node has voted for a copy of the change that other holders have signed. Give it that copy, and the other \
             nodes too. If no copy can get a quorum, delete the change, and begin again with `tidewatch restore offer`"
        );
        ensure!(
            is_offered || earlier.is_some(),
            "the change was not made from this node's present offer, so it may be one of an earlier try, and lack what \
             {} holds. If a quorum of others can vote, do without this node. Otherwise delete the change, and begin \
             again with `tidewatch restore offer`",
            node.config.data.display()
        );
        survivors::check(&roster, head.size, ignored).await?;
        let (mut store, _) = folder::open(&node, disk)?;
        if let Some(place) = archive {
            fill::from_archive((&mut store, &node.config.data), (place, also), &roster, &end, tell).await?;
        }
        let last = [transition.closing.order.clone(), transition.closing.mark.entry.clone()];
        let rest = [rest_of_log(&store, &end, &node)?, last.into()].concat();

        // The node must never vote in the old epoch again, whatever becomes of the restore.
        reset_journal(&mut store, None)?;
        tidewatch_node::install::declare_first_boot(&node, store)?;
        let vote = Some(Vote { transition: transition.clone(), rest: Some(rest) });
        Note { nonce: nonce.filter(|_| !is_offered), vote }.write(&node)?;
        Ok(transition)
    }
}

/// What leads from a node's log to the restored one. A node that lacks any of it must not vote, or the seal could outlive its log.
fn rest_of_log(store: &Store, end: &End, node: &Node) -> anyhow::Result<Vec<Entry>> {
    let (own, restored, data) = (store.frontier(), end.tree(), node.config.data.display());
    let carried = end.recent.iter().chain(&end.tail);
    let first = restored.size().saturating_sub(carried.clone().count() as u64);
    let known = own.size().checked_sub(first).with_context(|| {
        format!(
            "{data} lacks the entries from index {} to {first}, and a node votes only for a log that it holds. Run this again, \
             and name an archive that has them. To get them from a disk that is left, first run `tidewatch archive copy --once \
             --from-node CONFIG ARCHIVE` for its node. Or do without this node, if a quorum of others can vote",
            own.size()
        )
    })?;
    let rest = Vec::from_iter(carried.skip(known as usize).cloned());
    ensure!(
        grown(own, &rest) == restored,
        "FORK: {data} holds another log than the one that is restored. Move it away, and let the node fetch the log once the \
         others have been restored"
    );
    Ok(rest)
}
