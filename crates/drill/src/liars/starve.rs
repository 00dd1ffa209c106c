//! `starve`: gets a large vertex certified on time, while nearly f correct nodes have none of it.
//!
//! The author pads its vertex to the limit, and its fellows relay it to just enough correct nodes to make a
//! quorum with the liars. So nobody has ground to complain. The liars then withhold their votes for the seal,
//! which therefore needs every starved node, and they use up the budgets for the repair that those nodes need.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_proof::{Entry, NodeId, Round, Signers, VoteSignature};
use tidewatch_protocol::Refusal;
use tidewatch_protocol::coding::Shard;
use tidewatch_protocol::message::{Hop, Message, Want};
use tidewatch_protocol::vertex::{Body, SignedHeader, Vertex, body_bytes_max};
use tidewatch_protocol::vote::{Digest, Slot, Stage, Statement, Sum};

use super::{Draft, Kit, Trick};

/// The correct nodes that get the vertex beyond those that a quorum needs, to make up for loss.
const SPARE_PERCENT: usize = 4;

/// The share of its shards that a padded vertex is coded to do with.
const SHARD_YIELD: f64 = 0.72;

/// The true evidence that is kept, so that the padding is still within a vertex's limit.
const EVIDENCE_KEPT_MAX: usize = 11;

/// The bytes of one choice in the padding, and of all the rest of it at most.
const CHOICE_BYTES: usize = 34;
const PADDING_OVERHEAD_BYTES: usize = 700;

/// A relay asks every correct node for so many shards, of the vertex so many rounds back.
const DRAIN_SHARDS: u16 = 4;
const DRAIN_ROUNDS_BACK: Round = 3;

/// The relayed shards, and the padded vertices, that are remembered.
const REMEMBERED_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Starve {
    /// The digest of each padded vertex, by the round and digest of the engine's original.
    padded: BTreeMap<(Round, Digest), Digest>,
    relayed: BTreeSet<(Slot, u16)>,
    /// The nodes that get the liars' vertices. It is filled at the first need.
    audience: BTreeSet<NodeId>,
    /// The last round in which it has asked for repairs that it does not need.
    drained: Round,
}

impl Trick for Starve {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        match message {
            Message::Shard(Hop::Feed, signed, shard) if kit.band.is_liar(from) => {
                self.relay(kit, signed, shard);
                self.drain(kit, signed.header.slot);
                false
            }
            Message::Plea(_) => false,
            _ => true,
        }
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        let is_fellow = kit.band.is_liar(to);
        match message {
            Message::Header(_) => {}
            Message::Vote(Statement::Seal(_), _) => kit.lied(),
            Message::Sum(ref sum) | Message::Draft(ref sum) | Message::Certificate(ref sum)
                if !is_fellow && matches!(sum.statement, Statement::Seal(_)) => {}
            Message::Fragment(_) if !is_fellow => {}
            Message::Shard(_, ref signed, _)
                if kit.band.is_liar(author(kit, signed)) && !self.audience(kit).contains(&to) => {}
            Message::Vote(Statement::Slots { stage: Stage::Echo, round, mut choices }, _) => {
                for digest in choices.iter_mut().filter_map(|(_, choice)| choice.as_mut()) {
                    *digest = self.padded.get(&(round, *digest)).copied().unwrap_or(*digest);
                }
                let vote = kit.vote(Statement::Slots { stage: Stage::Echo, round, choices });
                kit.send(to, &vote);
            }
            _ => kit.send(to, &message),
        }
    }

    /// It sends sensors elsewhere at once, so that their waits are the log's and not its own.
    fn answer(&mut self, _kit: &mut Kit, _entry: &Entry) -> Option<Result<(), Refusal>> {
        Some(Err(Refusal::NotReady))
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let header = draft.header();
        let place = (header.slot, header.term);
        let (vertex, coded) = Vertex::build(place, pad(kit, &draft), SHARD_YIELD, &kit.charter, &*kit.keys);
        self.padded.insert((header.slot.round, header.digest()), vertex.header().digest());
        if self.padded.len() > REMEMBERED_MAX {
            self.padded.pop_first();
        }
        let fellows = Vec::from_iter(kit.band.liars().filter(|&liar| liar != kit.me));
        let first = header.slot.round as usize * 5 + usize::from(header.slot.lane) * 7;
        let shards = (0..vertex.header().shape.total).filter_map(|index| coded.shard(index));
        // Each goes twice, since a shard that misses its relay is lost to everyone.
        for shard in shards.clone().chain(shards) {
            match fellows.get((first + usize::from(shard.index)) % fellows.len().max(1)) {
                Some(&relay) => kit.send(relay, &Message::Shard(Hop::Feed, vertex.signed.clone(), shard)),
                None => self.relay(kit, &vertex.signed, &shard),
            }
        }
        kit.lied();
        true
    }
}

impl Starve {
    /// The liars, and correct nodes from all along the valley.
    fn audience(&mut self, kit: &Kit) -> &BTreeSet<NodeId> {
        if self.audience.is_empty() {
            self.audience.extend(kit.band.liars());
            let (correct, spare) = (kit.band.correct(), kit.charter.nodes * SPARE_PERCENT / 100);
            let count = kit.charter.quorum().saturating_sub(self.audience.len()) + spare;
            self.audience.extend((0..count).map(|place| correct[place * correct.len() / count]));
        }
        &self.audience
    }

    /// Hands a shard to the audience as a repair, which nobody passes on.
    fn relay(&mut self, kit: &mut Kit, signed: &SignedHeader, shard: &Shard) {
        if self.relayed.insert((signed.header.slot, shard.index)) {
            let (copy, author) =
                (Message::Shard(Hop::Repair, signed.clone(), shard.clone()), author(kit, signed));
            self.audience(kit).iter().filter(|&&to| to != author).for_each(|&to| kit.send(to, &copy));
        }
        if self.relayed.len() > REMEMBERED_MAX {
            self.relayed.pop_first();
        }
    }

    /// Once a round, asks every correct node for shards of a vertex that the starved nodes are asking for too.
    fn drain(&mut self, kit: &mut Kit, slot: Slot) {
        if std::mem::replace(&mut self.drained, slot.round) < slot.round {
            let slot = Slot { round: slot.round.saturating_sub(DRAIN_ROUNDS_BACK), ..slot };
            let want = Message::Want(Want { slot, digest: None, count: DRAIN_SHARDS, held: Vec::new() });
            kit.band.clone().correct().iter().for_each(|&to| kit.send(to, &want));
        }
    }
}

fn author(kit: &Kit, signed: &SignedHeader) -> NodeId {
    kit.schedule.author(signed.header.slot, signed.header.term)
}

/// Fills a body with false evidence. No check looks at its length, so it needs no entries and no sensor's key.
fn pad(kit: &Kit, draft: &Draft) -> Body {
    let mut body = draft.body().clone();
    let used = draft.header().shape.bytes as usize + PADDING_OVERHEAD_BYTES;
    let choices = vec![(0, Some([7; 32])); body_bytes_max(&kit.charter).saturating_sub(used) / CHOICE_BYTES];
    body.evidence.truncate(EVIDENCE_KEPT_MAX);
    body.evidence.push(Sum {
        statement: Statement::Slots { stage: Stage::Echo, round: 1, choices },
        signers: Signers::new(kit.charter.nodes),
        signature: VoteSignature([0; 48]),
    });
    body
}
