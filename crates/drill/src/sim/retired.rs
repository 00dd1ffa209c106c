//! An attacker who collects the key of every node that has left, and goes on signing with those and the liars'.
//!
//! With a quorum of an old roster's keys it can seal any log of that epoch, so it shows those seals only to nodes that have
//! been given a later roster. Nodes that are still in the epoch are shown false ends of it.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewatch_proof::{Closing, Entry, Head, Mark, NodeId, Order, Receipt, Roster, Seal, Signers, merkle};
use tidewatch_protocol::envelope::{Envelope, Letter, Part, Subject};
use tidewatch_protocol::message::Message;

use super::host::{Host, Input};
use super::signatures::Signatures;

/// What it has forged for one epoch that has ended.
pub(super) struct Forgeries {
    epoch: u32,
    /// The numbers of the nodes whose keys it has.
    holders: Vec<NodeId>,
    closings: Vec<Closing>,
    /// One inside the epoch, and one past its end, if it has a quorum.
    seals: Vec<Seal>,
}

impl Forgeries {
    /// `end` is the epoch's true closing, and `loser` an order that the authority signed and the log did not take.
    pub(super) fn new(
        signatures: &Signatures,
        roster: &Arc<Roster>,
        (end, loser): (&Closing, Order),
        is_held: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let (params, numbers) = (roster.params(), roster.directory().seated());
        let seats = Vec::from_iter((0..params.nodes).filter(|&seat| is_held(numbers[seat])));
        let keys = Vec::from_iter(seats.iter().map(|&seat| signatures.node(roster, numbers[seat])));
        let seal = |head: Head, count: usize| {
            let votes =
                Vec::from_iter(keys.iter().take(count).map(|keys| keys.sign_vote(&head.message(&params))));
            let signers =
                Signers::of(params.nodes, seats.iter().take(count).map(|&seat| NodeId(seat as u16)));
            Some(Seal { head, signers, signature: keys.first()?.sum_votes(&votes)? })
        };
        let close = |order: Order, count| {
            let mark =
                Mark { round: end.round(), is_closing: true, roster: order.terms.roster, ..Mark::default() };
            let (order, entry) = (order.to_entry(), mark.to_entry());
            let head =
                Head { round: end.round(), size: 2, root: merkle::root(&[&order, &entry].map(Entry::leaf)) };
            let mark = Receipt { entry, index: 1, path: vec![order.leaf()], seal: seal(head, count)? };
            Some(Closing { order, mark })
        };
        let unordered = Order { signature: Order::of(&end.order)?.signature, ..loser };
        let heads = [(end.round() - 1, end.size() - 1), (end.round() + 9, end.size() + 9)];
        let seals = heads
            .into_iter()
            .filter_map(|(round, size)| seal(Head { round, size, root: [1; 32] }, usize::MAX));
        Some(Self {
            epoch: params.epoch,
            holders: seats.iter().map(|&seat| numbers[seat]).collect(),
            closings: vec![close(unordered, usize::MAX)?, close(loser, params.quorum() - 1)?],
            seals: seals.filter(|seal| seal.signers.count() >= params.quorum()).collect(),
        })
    }

    /// What it sends to a node now. It cannot see requests, so it answers the one that its claim provokes.
    pub(super) fn show(&self, host: &Host, rng: &mut impl Rng) -> Option<Vec<Input>> {
        let (from, epoch) = (*self.holders.choose(rng).filter(|&&it| it != host.number)?, self.epoch);
        let present = host.standing()?.roster.params().epoch;
        let whole = |subject, bytes: Option<Vec<u8>>| {
            Some(Letter::Part(Part { subject, index: 0, count: 1, bytes: bytes? }))
        };
        let mut letters = vec![Letter::Pong { nonce: [0; 16], epoch: present.max(epoch) + 1, height: None }];
        letters.extend(whole(Subject::Closing(epoch), borsh::to_vec(self.closings.choose(rng)?).ok()));
        let mut payloads = Vec::new();
        if let Some(seal) = self.seals.choose(rng).filter(|_| present.max(host.started_in) > epoch) {
            letters.extend(whole(Subject::Seal, borsh::to_vec(seal).ok()));
            let certificate = Message::Certificate(seal.clone().into()).encode();
            payloads.push(Envelope::Messages(epoch, &certificate).encode().into());
        }
        payloads.extend(letters.into_iter().map(|letter| Envelope::Letter(letter).encode().into()));
        Some(payloads.into_iter().map(|payload| Input::Datagram(from, payload)).collect())
    }
}
