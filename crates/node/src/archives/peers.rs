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
/// A fetch that has stood still this long is given up: soon if peers may well have dropped what follows, and otherwise only
/// after the node that holds it has had time to restart.
pub(crate) const STALL_SHORT: Duration = Duration::from_secs(5);
pub(crate) const STALL_LONG: Duration = Duration::from_secs(120);

/// What a node that is behind needs of the archives.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Need {
    /// The first index that neither it nor a correct peer has checked.
    pub(crate) unchecked: u64,
    /// Where its check begins. That is later if it has given up on getting the entries before from any node.
    pub(crate) from: u64,
    /// Whether no peer gives it the next entry.
    pub(crate) is_cut_off: bool,
}

/// The words of those that have answered.
pub(crate) struct Peers {
    words: Vec<Word>,
    silent: usize,
    liars: usize,
    quorum: usize,
}

/// Those that have left with the last change, and before it.
pub(crate) struct Leavers {
    newest: Peers,
    earlier: Peers,
}

impl Leavers {
    pub(crate) fn offer(&self, index: u64) -> bool {
        self.newest.offer(index) || self.earlier.offer(index)
    }

    /// As [`Peers::first_held`]. Those of the last change wait for their release, so only a further change gives them up.
    pub(crate) fn first_held(&self, index: u64, is_given_up: bool) -> u64 {
        self.newest.first_held(index, false).min(self.earlier.first_held(index, is_given_up))
    }
}

#[derive(Clone)]
struct Word {
    held: Range<u64>,
    checked: u64,
    first_mark: Option<u64>,
    is_serving: bool,
}

impl Peers {
    /// Asks all nodes but the one with this key.
    pub(crate) async fn ask(roster: &Roster, own: Option<[u8; 32]>) -> Self {
        Self::ask_these(roster, roster.nodes().iter(), own).await
    }

    /// The same for those that have left the roster, and may be running until they are released.
    pub(crate) async fn ask_leavers(roster: &Roster, own: Option<[u8; 32]>) -> Leavers {
        let leavers = roster.directory().peers().iter().filter(|it| it.seat.is_none());
        let (newest, earlier): (Vec<_>, Vec<_>) = leavers.partition(|it| it.last_seat.is_some());
        let [newest, earlier] =
            [newest, earlier].map(|it| Self::ask_these(roster, it.into_iter().map(|it| &it.record), own));
        let (newest, earlier) = tokio::join!(newest, earlier);
        Leavers { newest, earlier }
    }

    async fn ask_these(
        roster: &Roster,
        nodes: impl Iterator<Item = &NodeRecord>,
        own: Option<[u8; 32]>,
    ) -> Self {
        let nodes = Vec::from_iter(nodes.filter(|it| Some(it.keys.key) != own).cloned());
        let word = |RosterStatus { floor, log_size, checked, first_mark, serving, .. }| Word {
            held: floor..log_size,
            checked,
            first_mark,
            is_serving: serving,
        };
        let count = nodes.len();
        let words: Vec<_> = statuses(roster, nodes, path::ROSTER.into()).map(word).collect().await;
        let params = roster.params();
        Self { silent: count - words.len(), words, liars: params.faults(), quorum: params.quorum() }
    }

    /// Whether all that have answered may be liars.
    pub(crate) fn are_unknown(&self) -> bool {
        self.words.len() <= self.liars
    }

    /// The entries for which some correct node has seen enough archives serve them.
    pub(crate) fn checked(&self) -> u64 {
        let mut sizes = Vec::from_iter(self.words.iter().map(|it| it.checked));
        sizes.sort_unstable();
        sizes.into_iter().nth_back(self.liars).unwrap_or(0)
    }

    /// The entries that need no more check, since they have had one or are on no node.
    pub(crate) fn settled(&self) -> u64 {
        let lowest = self.words.iter().map(|it| it.held.start).min().filter(|_| self.silent == 0);
        self.checked().max(lowest.unwrap_or(0))
    }

    /// The first entry from `index` on that one of them may hold. A silent one may hold any, unless it `is_given_up`.
    pub(crate) fn first_held(&self, index: u64, is_given_up: bool) -> u64 {
        let floors = self.words.iter().filter(|it| it.held.end > index).map(|it| it.held.start);
        floors.chain((self.silent > 0 && !is_given_up).then_some(index)).min().unwrap_or(u64::MAX).max(index)
    }

    /// Whether the valley goes on without the node that asks.
    pub(crate) fn serve_as_quorum(&self) -> bool {
        self.words.iter().filter(|it| it.is_serving).count() >= self.quorum
    }

    /// Whether a copy of these entries would be left if any f nodes lied or were emptied.
    pub(crate) fn keep(&self, indices: &Range<u64>) -> bool {
        let holds = |it: &&Word| it.held.start <= indices.start && indices.end <= it.held.end;
        self.words.iter().filter(holds).count() > self.liars
    }

    /// Whether any says that it has this entry.
    pub(crate) fn offer(&self, index: u64) -> bool {
        self.words.iter().any(|it| it.held.contains(&index))
    }

    /// Whether those that have answered have only later entries than the first that a node with this log must check or fetch.
    pub(crate) fn lack(&self, held: &Range<u64>) -> bool {
        let next = held.end.max(self.checked());
        !self.offer(next) && self.next_floor(next).is_some()
    }

    fn next_floor(&self, index: u64) -> Option<u64> {
        self.words.iter().map(|it| it.held.start).filter(|&floor| floor > index).min()
    }

    /// For a node that holds these entries, whose fetch has `stalled` for so long, and whose peers have [`lacked`](Self::lack)
    /// entries for so long. Its log `is_old` if peers may have dropped what follows.
    pub(crate) fn need(&self, held: Range<u64>, [stalled, lacked]: [Duration; 2], is_old: bool) -> Need {
        let (own, unchecked) = (held.end, held.start.max(self.checked()));
        let next = own.max(unchecked);
        let is_on_no_node = self.lack(&held) && (self.silent == 0 || lacked >= STALL_LONG);
        let patience = if is_old && self.are_unknown() { STALL_SHORT } else { STALL_LONG };
        let gives_up = is_on_no_node || own == next && stalled >= patience;
        Need {
            unchecked,
            from: if gives_up { self.next_floor(next).unwrap_or(next) } else { unchecked },
            is_cut_off: gives_up || own < next && (!self.offer(own) || stalled >= STALL_SHORT),
        }
    }

    /// The index of the log's first mark, if a correct node has named it.
    pub(crate) fn first_mark(&self) -> Option<u64> {
        let named = || self.words.iter().filter_map(|it| it.first_mark);
        named().find(|&index| named().filter(|&other| other == index).count() > self.liars)
    }
}

/// Whether retired keys cannot have made a seal that verifies: it is of the newest roster, or is one that the roster holds.
pub(crate) fn is_present(roster: &Roster, seal: &Seal) -> bool {
    let epoch = epoch_of(seal.head.round);
    roster
        .transition(epoch)
        .map_or(epoch == roster.params().epoch, |it| it.closing.mark.seal.head == seal.head)
}

/// Whether any node proves that the log under such a seal begins with this tree.
pub(crate) async fn prove(roster: &Roster, tree: &Frontier) -> bool {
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
pub(crate) mod tests {
    use super::*;

    const END: u64 = 1 << 20;

    /// The three peers of a node among four, each with its floor and what it has checked.
    pub(crate) fn peers(words: &[(u64, u64)]) -> Peers {
        let word =
            |&(floor, checked)| Word { held: floor..END, checked, first_mark: Some(floor), is_serving: true };
        Peers { words: words.iter().map(word).collect(), silent: 3 - words.len(), liars: 1, quorum: 3 }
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

    #[test]
    fn a_silent_leaver_may_hold_anything_until_it_is_given_up() {
        let leavers = peers(&[(4096, 0), (8192, 0)]);
        assert_eq!([false, true].map(|it| leavers.first_held(512, it)), [512, 4096]);
        assert_eq!([5000, END].map(|it| leavers.first_held(it, true)), [5000, u64::MAX]);
    }

    #[test]
    fn no_silence_gives_up_a_node_that_has_left_with_the_last_change() {
        let leavers = Leavers { newest: peers(&[]), earlier: peers(&[(4096, 0); 3]) };
        assert_eq!(leavers.first_held(512, true), 512);
        assert_eq!(Leavers { newest: leavers.earlier, earlier: leavers.newest }.first_held(512, true), 4096);
    }

    #[test]
    fn an_unchecked_stretch_is_passed_over_only_if_no_node_has_it_or_its_holder_stays_away() {
        let (skipper, holder) = ((90_000, 5000), (5000, 5000));
        let from = |words: &[_], own, stalled| peers(words).need(0..own, [stalled; 2], true).from;
        for stalled in [Duration::ZERO, STALL_SHORT, STALL_LONG] {
            assert_eq!(from(&[skipper, skipper, holder], 0, stalled), 5000);
            assert_eq!(from(&[skipper; 3], 0, stalled), 90_000);
        }
        for own in [0, 6000] {
            assert_eq!(
                [STALL_SHORT, STALL_LONG].map(|it| from(&[skipper, skipper], own, it)),
                [5000, 90_000]
            );
        }
        // A check holds the log back, and so stops the count of a stall.
        assert_eq!(peers(&[skipper, skipper]).need(0..0, [Duration::ZERO, STALL_LONG], true).from, 90_000);
    }
}
