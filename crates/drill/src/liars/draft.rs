//! A liar's own vertex, which it may rewrite, and hand out when and to whom it likes.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::Time;
use tidewatch_protocol::coding::{self, Coded};
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vertex::{Body, Header, Seat, Vertex};
use tidewatch_protocol::vote::Slot;

use super::Kit;

/// Up to this size a liar sends its shards to everyone itself, which times them best.
const DIRECT_NODES_MAX: usize = 8;

/// One shard would do, but for loss.
const COMPLETING_SHARDS: usize = 8;

pub(super) struct Draft {
    vertex: Vertex,
    coded: Coded,
}

impl Draft {
    /// The vertex of a slot, if the messages hold enough of its shards.
    pub(super) fn rebuild<'a>(slot: Slot, messages: impl Iterator<Item = &'a Message>) -> Option<Self> {
        let (mut first, mut shards) = (None, BTreeMap::new());
        for message in messages {
            if let Message::Shard(_, signed, shard) = message
                && signed.header.slot == slot
                && *first.get_or_insert(signed) == signed
            {
                shards.insert(shard.index, shard);
            }
        }
        let signed = first?.clone();
        let bytes = coding::decode(signed.header.shape, shards.into_values())?;
        let coded = Coded::encode(signed.header.shape, &bytes);
        Some(Self { vertex: Vertex { signed, body: borsh::from_slice(&bytes).ok()? }, coded })
    }

    /// Signs any body for any slot.
    pub(super) fn sign(kit: &Kit, seat: Seat, body: Body) -> Self {
        let (vertex, coded) = Vertex::build(seat, body, kit.status.shard_yield, &kit.params, &*kit.keys);
        Self { vertex, coded }
    }

    /// Another vertex for the same slot.
    pub(super) fn rewrite(&self, kit: &Kit, change: impl FnOnce(&mut Body)) -> Self {
        let mut body = self.vertex.body.clone();
        change(&mut body);
        Self::sign(kit, self.header().seat(), body)
    }

    /// A valid rival. It lacks the last entry, or if there is none, differs in its parity.
    pub(super) fn rival(&self, kit: &Kit) -> Self {
        if !self.entries().is_empty() {
            return self.rewrite(kit, |body| _ = body.entries.pop());
        }
        let (header, body) = (self.header(), self.vertex.body.clone());
        let shard_yield = if header.shape.total > 2 { 1.0 } else { 0.5 };
        let (vertex, coded) = Vertex::build(header.seat(), body, shard_yield, &kit.params, &*kit.keys);
        Self { vertex, coded }
    }

    pub(super) fn header(&self) -> &Header {
        self.vertex.header()
    }

    pub(super) fn body(&self) -> &Body {
        &self.vertex.body
    }

    pub(super) fn entries(&self) -> &[Entry] {
        &self.vertex.body.entries
    }

    pub(super) fn all_shards(&self) -> Range<u16> {
        0..self.header().shape.total
    }

    /// Starts some shards on their usual routes, so that correct nodes carry them to everyone.
    pub(super) fn spread(&self, kit: &mut Kit, at: Time, shards: Range<u16>) {
        let slot = self.header().slot;
        let layout = kit.schedule.layout(slot.round);
        for index in shards {
            let is_relay = |node| node != kit.me && kit.status.live.binary_search(&node).is_ok();
            let groups = layout.first_groups(&mut kit.rng);
            let relays = Vec::from_iter(groups.iter().map(|group| group.relay(slot, index, is_relay)));
            match kit.params.nodes <= DIRECT_NODES_MAX {
                true => {
                    self.post(kit, at, Hop::Push, index, &Vec::from_iter(layout.group_of(kit.me).members()))
                }
                false => self.post(kit, at, Hop::FirstRelay, index, &relays),
            }
        }
    }

    /// Sends every shard straight to these nodes, as a repair. They pass on only those that they are relays for.
    pub(super) fn confide(&self, kit: &mut Kit, audience: &[NodeId]) {
        self.all_shards().for_each(|index| self.post(kit, kit.now, Hop::Repair, index, audience));
    }

    /// Sends these nodes a few shards beyond one too few, in the same way. Others can have them only by asking.
    pub(super) fn complete(&self, kit: &mut Kit, audience: &[NodeId]) {
        let shape = self.header().shape;
        for index in (shape.needed - 1..shape.total).cycle().take(COMPLETING_SHARDS) {
            self.post(kit, kit.now, Hop::Repair, index, audience);
        }
    }

    /// Shows every correct node the header, which makes it wait its longest, and spreads one shard too few.
    pub(super) fn tease(&self, kit: &mut Kit) {
        let (band, header) = (kit.band.clone(), Message::Header(self.vertex.signed.clone()));
        for &to in band.correct().iter().chain(band.correct()) {
            kit.send(to, &header);
        }
        self.spread(kit, kit.now, 0..self.header().shape.needed - 1);
    }

    fn post(&self, kit: &mut Kit, at: Time, hop: Hop, index: u16, audience: &[NodeId]) {
        if let Some(shard) = self.coded.shard(index) {
            let message = Message::Shard(hop, self.vertex.signed.clone(), shard);
            audience.iter().for_each(|&to| kit.send_at(at, to, &message));
        }
    }
}
