//! A model checker for the safety of the real node: three correct nodes and a liar.
//!
//! A correct [`node`] is a real [`Machine`](super::Machine) whose timers are replaced by free choices. It may cast
//! any vote that `Safety` permits, learn any certificate that exists, crash, or lose its disk, in any order. The
//! liar needs no state: it signs every statement and writes every vertex. So a certificate exists as soon as enough
//! correct nodes have signed its statement.
//!
//! [`search`] tries every execution within small bounds, and [`walk`] tries random ones within larger bounds.
//! Both hold them to the [`facts`].
//! In every state:
//!
//! - no slot is certified twice, certified and empty, or committed and passed, and no round has two seals;
//! - no two nodes decide a slot or a head differently, and a seal keeps a passed slot only if an anchor exists;
//! - once a head closes its epoch, every later head has the same root;
//! - no correct node signs two conflicting votes in all its lives, or readies a vertex that is not certified;
//! - a node that has lost its disk signs nothing in or below the highest round in which it signed before;
//! - a node that calls itself sound never answers a hello with a height below a round in which it has signed.
//!
//! The liar stays while disks are lost, so these hold with more faults than the promises allow. `docs/testing.md` says
//! what the model leaves out.

mod disk;
mod facts;
mod node;
mod search;
mod walk;

use tidewatch_proof::{
    Entry, Gap, NodeId, NodeSignature, Order, Params, Payload, Round, SensorId, Signers, Terms, TextId,
    VoteSignature,
};

pub(crate) use self::disk::Disk;
use crate::Keys;
use crate::safety::order::Edges;
use crate::wire::coding::Shape;
use crate::wire::encode;
use crate::wire::vertex::{Body, Header, SignedHeader, Vertex};
use crate::wire::vote::{Aggregate, Slot, Stage, Statement};

/// The correct nodes are 0, 1 and 2.
const CORRECT: usize = 3;
const LIAR: NodeId = NodeId(3);

/// A valley of four, with a sensor for each slot. Its pace is so slow that a node prunes three rounds behind its seal.
fn params(lanes: u8, rounds: Round) -> Params {
    let sensors = usize::from(lanes) * rounds as usize;
    Params {
        network: [0; 32],
        epoch: 1,
        seated_in: 0,
        restored_at: 0,
        protocol: Params::PROTOCOL,
        nodes: CORRECT + 1,
        sensors,
        lanes,
        pace_ms: 500,
        allowance: 0,
    }
}

/// A node of such a valley with one lane, just started.
pub(super) fn new_machine() -> super::Machine {
    node::Node::new(params(1, 1), NodeId(0)).machine
}

/// Has a machine echo nil or a vertex in its epoch's first slot, if `Safety` permits that. Returns whether it has signed.
pub(crate) fn try_to_echo(machine: &mut super::Machine, disk: &Disk, is_for_vertex: bool) -> bool {
    let base = machine.cx.params.base();
    let slot = Slot { round: base + 1, lane: 0 };
    let vertex = vertex(&machine.cx.params, slot, Edges { base, links: None }, 0);
    let choice = is_for_vertex.then(|| vertex.header().digest());
    if is_for_vertex && machine.dag.vertices(slot).next().is_none() {
        machine.keep(vertex);
    }
    let super::Machine { cx, dag, safety, storage, .. } = machine;
    if safety.permits(dag, Stage::Echo, slot, choice) {
        safety.cast(dag, &mut cx.wal, Stage::Echo, slot, choice);
    }
    let is_cast = safety.vote(Stage::Echo, slot) == Some(choice);
    let statement = Statement::Slots { stage: Stage::Echo, round: slot.round, choices: vec![(0, choice)] };
    // One sync may be under way already, and the vote needs the next.
    is_cast
        && (0..3).any(|_| {
            let has_signed = safety.sign(&cx.params, &*cx.keys, &mut cx.wal, &statement).is_some();
            cx.wal.sync(&mut **storage).unwrap();
            disk.end_sync();
            cx.wal.poll(&mut **storage).unwrap();
            has_signed
        })
}

/// The sensor that only this slot carries, so that a log shows which slots it has kept.
fn sensor(params: &Params, slot: Slot) -> SensorId {
    SensorId((slot.round as u32 - 1) * u32::from(params.lanes) + u32::from(slot.lane))
}

/// A vertex with one entry. Vertices that differ in `variant` give different logs.
fn vertex(params: &Params, slot: Slot, edges: Edges, variant: u64) -> Vertex {
    vertex_with(params, slot, edges, variant, None)
}

/// An order to end the epoch. Orders that differ in `variant` lead to different rosters.
fn order(variant: u8) -> Entry {
    let terms = Terms { epoch: 1, roster: [variant; 32], text: TextId { root: [0; 32], bytes: 1 } };
    Order { terms, holders: 1, signature: VoteSignature([0; 48]) }.to_entry()
}

fn vertex_with(params: &Params, slot: Slot, edges: Edges, variant: u64, order: Option<Entry>) -> Vertex {
    let gap = Gap { sensor: sensor(params, slot), from: 1, to: 1 + variant };
    let body =
        Body::new(edges, Entry::new(&Payload::Gap(gap), [0; 64]).into_iter().chain(order).collect(), false);
    let bytes = encode(&body);
    let header = Header {
        slot,
        term: 0,
        author: crate::peers::schedule::first_authors(params)[usize::from(slot.lane)],
        body: blake3::hash(&bytes).into(),
        entry_bytes: body.entry_bytes() as u32,
        shape: Shape::choose(bytes.len(), 1.0),
        shards: Default::default(),
    };
    Vertex { signed: SignedHeader { header, signature: NodeSignature([0; 64]) }, body }
}

/// The votes of some correct nodes, with the liar's added.
fn with_liar(statement: Statement, correct: impl Iterator<Item = NodeId>) -> Aggregate {
    let signers = Signers::of(CORRECT + 1, correct.chain([LIAR]));
    Aggregate { statement, signers, signature: VoteSignature([0; 48]) }
}

/// Signatures are taken on trust, since the checker itself keeps track of who has signed what.
pub(crate) struct TrustingKeys;

impl Keys for TrustingKeys {
    fn sign_vote(&self, _: &[u8]) -> VoteSignature {
        VoteSignature([0; 48])
    }

    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature> {
        parts.first().copied()
    }

    fn check_votes(&self, _: &Signers, _: &[u8], _: &VoteSignature) -> bool {
        true
    }

    fn sign_header(&self, _: &[u8]) -> NodeSignature {
        NodeSignature([0; 64])
    }

    fn check_header(&self, _: NodeId, _: &[u8], _: &NodeSignature) -> bool {
        true
    }

    fn check_entries(&self, _: &[Entry]) -> bool {
        true
    }
}
