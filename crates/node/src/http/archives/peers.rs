//! What a node's peers say that they hold of the log, and what they prove of a snapshot.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures_util::{Stream, StreamExt, future, stream};
use rand::seq::SliceRandom;
use tidewatch_client::Http;
use tidewatch_client::api::{RosterStatus, path};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{NodeId, NodeRecord, Prefix, Roster, Seal, epoch_of};
use tokio::time::timeout;

const ASKED_AT_ONCE: usize = 32;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);
const ANSWER_BYTES_MAX: usize = 32 << 10;

/// The words of those that have answered.
pub(super) struct Peers {
    words: Vec<Word>,
    silent: usize,
    liars: usize,
}

#[derive(Clone)]
struct Word {
    held: Range<u64>,
    checked: u64,
    first_mark: Option<u64>,
}

impl Peers {
    /// Asks all nodes but the one with this key.
    pub(super) async fn ask(roster: &Roster, own: Option<[u8; 32]>) -> Self {
        let nodes = Vec::from_iter(roster.nodes().iter().filter(|it| Some(it.keys.key) != own).cloned());
        let word = |RosterStatus { floor, log_size, checked, first_mark, .. }| Word {
            held: floor..log_size,
            checked,
            first_mark,
        };
        let count = nodes.len();
        let words: Vec<_> = statuses(roster, nodes, path::ROSTER.into()).map(word).collect().await;
        Self { silent: count - words.len(), words, liars: roster.params().faults() }
    }

    /// Whether all that have answered may be liars.
    pub(super) fn are_unknown(&self) -> bool {
        self.words.len() <= self.liars
    }

    /// The entries for which some correct node has seen enough archives serve them.
    pub(super) fn checked(&self) -> u64 {
        let mut sizes = Vec::from_iter(self.words.iter().map(|it| it.checked));
        sizes.sort_unstable();
        sizes.into_iter().nth_back(self.liars).unwrap_or(0)
    }

    /// The entries that need no more check, since they have had one or are on no node.
    pub(super) fn settled(&self) -> u64 {
        let lowest = self.words.iter().map(|it| it.held.start).min().filter(|_| self.silent == 0);
        self.checked().max(lowest.unwrap_or(0))
    }

    /// Whether a copy of these entries would be left if any f nodes lied or were emptied.
    pub(super) fn keep(&self, indices: &Range<u64>) -> bool {
        let holds = |it: &&Word| it.held.start <= indices.start && indices.end <= it.held.end;
        self.words.iter().filter(holds).count() > self.liars
    }

    /// Whether any says that it has this entry.
    pub(super) fn offer(&self, index: u64) -> bool {
        self.words.iter().any(|it| it.held.contains(&index))
    }

    /// Whether all have answered, none has this entry, and some have later ones.
    pub(super) fn have_passed(&self, index: u64) -> bool {
        self.silent == 0 && !self.offer(index) && self.next_floor(index).is_some()
    }

    /// The first index past this one at which a peer's log begins.
    pub(super) fn next_floor(&self, index: u64) -> Option<u64> {
        self.words.iter().map(|it| it.held.start).filter(|&floor| floor > index).min()
    }

    /// The index of the log's first mark, if a correct node has named it.
    pub(super) fn first_mark(&self) -> Option<u64> {
        let named = || self.words.iter().filter_map(|it| it.first_mark);
        named().find(|&index| named().filter(|&other| other == index).count() > self.liars)
    }
}

/// Whether retired keys cannot have made a seal that verifies: it is of the newest roster, or is one that the roster holds.
pub(super) fn is_present(roster: &Roster, seal: &Seal) -> bool {
    let epoch = epoch_of(seal.head.round);
    roster
        .transition(epoch)
        .map_or(epoch == roster.params().epoch, |it| it.closing.mark.seal.head == seal.head)
}

/// Whether any node proves that the log under such a seal begins with this tree.
pub(super) async fn prove(roster: &Roster, tree: &Frontier) -> bool {
    let question = format!("{}?prefix={}", path::ROSTER, tree.size());
    let proves = |status: RosterStatus| {
        future::ready(status.prefix.is_some_and(|it| {
            is_present(roster, &it.seal)
                && Prefix { tree: tree.clone(), proof: it.proof, seal: it.seal }.verify(roster).is_ok()
        }))
    };
    pin!(statuses(roster, roster.nodes().to_vec(), question)).any(proves).await
}

fn statuses(
    roster: &Roster,
    mut nodes: Vec<NodeRecord>,
    question: String,
) -> impl Stream<Item = RosterStatus> {
    let network = roster.params().network;
    nodes.shuffle(&mut rand::rng());
    let ask = move |node| {
        let (http, question) = (Http::of([&node]).in_network(network), question.clone());
        async move {
            let answer = timeout(ANSWER_TIME_MAX, http.get_at_most(NodeId(0), &question, ANSWER_BYTES_MAX));
            let status = serde_json::from_slice(&answer.await.ok()?.ok()?).ok();
            // Two addresses may lead to one node.
            status.filter(|it: &RosterStatus| it.key == node.keys.key)
        }
    };
    stream::iter(nodes).map(ask).buffer_unordered(ASKED_AT_ONCE).filter_map(future::ready)
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: u64 = 1 << 20;

    /// The three peers of a node among four, each with its floor and what it has checked.
    fn peers(words: &[(u64, u64)]) -> Peers {
        let word = |&(floor, checked)| Word { held: floor..END, checked, first_mark: Some(floor) };
        Peers { words: words.iter().map(word).collect(), silent: 3 - words.len(), liars: 1 }
    }

    #[test]
    fn a_liar_can_neither_spare_a_node_its_check_nor_prolong_it() {
        let (liar, floor) = ((u64::MAX, u64::MAX), (4096, 4096));
        assert_eq!(peers(&[(0, 0), liar]).settled(), 0);
        assert_eq!(peers(&[liar, floor, (512, 512)]).settled(), 4096);
        assert_eq!(peers(&[(0, 0), floor, floor]).settled(), 4096);
        assert_eq!(peers(&[liar, floor]).first_mark(), None);
        assert_eq!(peers(&[liar, floor, floor]).first_mark(), Some(4096));
    }

    #[test]
    fn history_that_peers_have_only_skipped_is_neither_checked_nor_kept() {
        let (skipper, holder) = ((4096, 0), (0, 0));
        let last_copy = peers(&[skipper, skipper, holder]);
        assert_eq!((last_copy.settled(), last_copy.keep(&(0..4096))), (0, false));
        assert!(peers(&[skipper, holder, holder]).keep(&(0..4096)));
        assert_eq!([2, 3].map(|count| peers(&vec![skipper; count]).settled()), [0, 4096]);
    }
}
