//! A node's part: offering its nonces until a path proves them, and noticing when no author gives one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewatch_proof::{FreshProof, Hash, NodeId, NonceTree, Receipt, Round};

use crate::context::Context;
use crate::safety::ledger::Room;
use crate::tuning::*;
use crate::wire::message::{Message, Path};
use crate::{Log, Proved, Time};

#[derive(Default)]
pub(crate) struct Asker {
    /// The nonces that wait, oldest first, with the moments at which they are given up.
    waiting: VecDeque<(Hash, Time)>,
    has_new: bool,
    /// Oldest first. Each holds all that waited when it was made, so a proof of one makes the earlier ones needless.
    offers: VecDeque<Offer>,
    offered_at: Option<Time>,
    /// The author that gave the last true path, and how many further ones have been asked since.
    helper: Option<NodeId>,
    misses: usize,
    /// How often to ask again for the rounds that are logged, and when next.
    retries: u32,
    retry_at: Time,
    /// The log's round at the last step.
    applied: Round,
    proved: Option<Arc<Proved>>,
    /// Whether the last proof has used up the request for a path.
    must_ask: bool,
    /// The newest round for which a plea has been made or heard.
    pleaded: Round,
}

struct Offer {
    tree: NonceTree,
    /// The node's round when it was first made. Later rounds could have carried it.
    entered: Round,
    /// When it was first made, and the last round that began before it can have reached the authors.
    made_at: Time,
    missed: Round,
    /// When the first later round was logged, and the weight of all.
    passed_over: Option<(Time, u32)>,
    /// What authors have sent. A path may come before the log has its mark.
    paths: BTreeMap<NodeId, Path>,
}

/// Where the node stands.
pub(crate) struct Standing<'a> {
    /// The lanes' present authors.
    pub(crate) authors: &'a [NodeId],
    pub(crate) entered: Round,
    pub(crate) applied: Round,
}

/// What a step asks of the node.
#[derive(Default)]
pub(crate) struct Asking {
    /// Messages for authors, of which the node may be one.
    pub(crate) letters: Vec<(NodeId, Message)>,
    pub(crate) needs_round: bool,
}

impl Asker {
    pub(crate) fn add(&mut self, nonce: Hash, now: Time) {
        if let Some((_, until)) = self.waiting.iter_mut().find(|(held, _)| *held == nonce) {
            *until = now + NONCE_LIFE;
            return;
        }
        if self.waiting.len() == NONCES_MAX {
            self.waiting.pop_front();
        }
        self.waiting.push_back((nonce, now + NONCE_LIFE));
        self.has_new = true;
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The newest proof.
    pub(crate) fn proved(&self) -> Option<Arc<Proved>> {
        self.proved.clone()
    }

    /// Takes a path from an author.
    pub(crate) fn on_path(&mut self, from: NodeId, path: Path) {
        let offer = self.offers.iter_mut().rfind(|offer| offer.tree.root() == path.root);
        if let Some(offer) = offer.filter(|_| path.steps.len() <= PATH_STEPS_MAX) {
            // The first is likeliest to be in the log of a node that is a little behind.
            offer.paths.entry(from).or_insert(path);
        }
    }

    /// Checks the paths whose marks the log has, those of the newest offer first.
    pub(crate) fn check(&mut self, log: &mut dyn Log) {
        let size = log.seal().map_or(0, |seal| seal.head.size);
        for place in (0..self.offers.len()).rev() {
            let mut due = self.offers[place].paths.extract_if(.., |_, path| path.mark < size);
            let found = due.find_map(|(from, path)| Some((from, prove(path, log)?)));
            drop(due);
            let Some((from, proof)) = found else { continue };
            let Offer { tree, .. } = self.offers.drain(..=place).next_back().expect("it was just found");
            self.waiting.retain(|(nonce, _)| !tree.leaves().contains(nonce));
            self.proved = Some(Arc::new(Proved { tree, proof }));
            self.helper = Some(from);
            (self.misses, self.retries) = (0, 0);
            self.must_ask = true;
            self.forgive();
            return;
        }
    }

    /// Gives up the nonces that nobody waits for.
    pub(crate) fn expire(&mut self, now: Time) {
        self.waiting.retain(|&(_, until)| now < until);
        if self.waiting.is_empty() {
            self.offers.clear();
        }
    }

    /// Makes the offers and the requests for paths that are due.
    pub(crate) fn step(&mut self, cx: &mut Context, standing: &Standing) -> Asking {
        let (&Standing { authors, entered, applied }, mut asking) = (standing, Asking::default());
        if self.is_idle() || authors.is_empty() {
            return asking;
        }
        let pause = if self.has_new { nonce_pause(&cx.params) } else { NONCE_REPEAT };
        let is_offer_due = self.offered_at.is_none_or(|at| cx.is_due(at + pause));
        if is_offer_due {
            // A round that is under way may be carrying the offer that is repeated.
            asking.needs_round = self.has_new || entered <= applied;
            self.renew_offer(entered, cx.now);
            self.offered_at = Some(cx.now);
            cx.after(NONCE_REPEAT);
        }
        let on_their_way =
            self.offers.iter_mut().rev().take_while(|it| cx.now < it.made_at + cx.timers.retry());
        on_their_way.for_each(|offer| offer.missed = entered);
        let (Some(oldest), Some(newest)) = (self.offers.front(), self.offers.back()) else { return asking };
        if is_offer_due {
            asking
                .letters
                .extend(authors.iter().map(|&author| (author, Message::Nonces(newest.tree.root()))));
        }

        if std::mem::replace(&mut self.applied, applied) != applied && applied > oldest.entered {
            if self.retries == 0 {
                self.retry_at = cx.now + cx.timers.shard_wait();
            }
            self.retries = 2 * PATH_RETRIES;
        }
        let proved_in = self.proved.as_ref().map_or(0, |proved| proved.round());
        let want = Message::WantPath(oldest.entered.max(proved_in + 1));
        let helper = authors.iter().position(|&it| Some(it) == self.helper).unwrap_or(cx.me.index());
        let mut ask = |place: usize| asking.letters.push((authors[place % authors.len()], want.clone()));
        let is_retry_due = self.retries > 0 && cx.is_due(self.retry_at);
        if std::mem::take(&mut self.must_ask) || is_offer_due || is_retry_due {
            ask(helper);
        }
        if is_retry_due {
            // One further author at first, and then all.
            let others = if self.misses == 0 { 1..2 } else { 1..authors.len() };
            others.for_each(|place| ask(helper + place));
            self.misses += 1;
            self.retries -= 1;
            self.retry_at = cx.after(cx.timers.retry());
        }
        asking
    }

    fn renew_offer(&mut self, entered: Round, now: Time) {
        if !std::mem::take(&mut self.has_new) {
            return;
        }
        if self.offers.len() == NONCES_MAX {
            self.offers.pop_front();
        }
        let tree = NonceTree::new(self.waiting.iter().map(|&(nonce, _)| nonce).collect());
        self.offers.extend(tree.map(|tree| Offer {
            tree,
            entered,
            made_at: now,
            missed: entered,
            passed_over: None,
            paths: BTreeMap::new(),
        }));
    }

    /// Weighs a logged round against the offers that it could have carried. In a crowded one, paths may wait for the link.
    pub(crate) fn weigh(&mut self, round: Round, room: Room, now: Time) {
        let weight = match room {
            Room::NoVertex => return,
            Room::Crowded => 1,
            Room::Busy | Room::Plenty => CROWDED_DISCOUNT,
        };
        for offer in self.offers.iter_mut().take_while(|offer| offer.missed < round) {
            offer.passed_over.get_or_insert((now, 0)).1 += weight;
        }
    }

    /// Gives the authors a fresh hearing: one of them is new or has given a path, or this node's own link may be at fault.
    pub(crate) fn forgive(&mut self) {
        self.offers.iter_mut().for_each(|offer| offer.passed_over = None);
    }

    /// Has what waits offered again at once: a lane has a new author, or a round is about to try the authors.
    pub(crate) fn offer_again(&mut self) {
        self.offered_at = None;
    }

    /// Whether every author has left an offer out, or kept its path back. If the valley has been at rest since some
    /// moment, one round shows that, since the next is long in coming.
    pub(crate) fn is_wronged(&self, cx: &mut Context, resting_since: Option<Time>) -> bool {
        let Some((since, weight)) = self.offers.front().and_then(|offer| offer.passed_over) else {
            return false;
        };
        let (rounds, retry) = (weight / CROWDED_DISCOUNT, cx.timers.retry());
        rounds > 0 && resting_since.is_some_and(|at| cx.is_due(at.max(since) + retry * PATH_RETRIES))
            || rounds >= DROPPED_ROUNDS && cx.is_due(since + cx.timers.inclusion_timeout())
    }

    /// Whether to plead a round in which this node was wronged. One that follows a pleaded round costs an author its lane,
    /// so for that the same offer must have been passed over in both.
    pub(crate) fn may_plead(&self, round: Round) -> bool {
        let passed_over = self.offers.front().and_then(|offer| offer.passed_over);
        round > self.pleaded + 1 || passed_over.is_some_and(|(_, weight)| weight > CROWDED_DISCOUNT)
    }

    /// Notes a plea for a round, and returns whether it is the first.
    pub(crate) fn plead(&mut self, round: Round) -> bool {
        let is_first = round > self.pleaded;
        self.pleaded = self.pleaded.max(round);
        is_first
    }
}

/// The proof for a path's root, if the log bears the path out. A mark that is no longer in memory is too old to be of use.
fn prove(Path { root, mark: index, steps }: Path, log: &mut dyn Log) -> Option<FreshProof> {
    let (seal, range) = (log.seal()?.clone(), index..index + 1);
    let size = seal.head.size;
    let (mut entries, path) = log.is_at_hand(range.clone(), size).then(|| log.piece(range, size))??;
    let proof = FreshProof { steps, mark: Receipt { entry: entries.pop()?, index, path, seal } };
    proof.verify_paths(&root).is_ok().then_some(proof)
}
