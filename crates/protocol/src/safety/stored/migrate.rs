//! The two kinds of record that `d59622b` and `21dd1e9` wrote otherwise. Their votes and other certificates still hold.

use borsh::BorshDeserialize;
use tidewatch_proof::{Entry, Hash, NodeId, NodeSignature};

use super::{StoredHead, StoredVotes};
use crate::safety::wal::Record;
use crate::wire::coding::Shape;
use crate::wire::vertex::{Body, Edges, Header, SignedHeader, Vertex};
use crate::wire::vote::{Slot, Term};

const HEADER_BYTES: usize = 73;

#[derive(BorshDeserialize)]
struct OldHeader {
    round: u64,
    lane: u8,
    _term: u32,
    body: Hash,
    bytes: u32,
    needed: u16,
    total: u16,
    shards: [u8; 20],
}

#[derive(BorshDeserialize)]
#[expect(dead_code, reason = "it is read only to find where it ends")]
enum OldStatement {
    Slots(bool, u64, Vec<(u8, Option<Hash>)>),
    Seal(StoredHead),
    Dismiss(u8, u32),
}

type OldCertificate = (OldStatement, StoredVotes);

pub(super) fn record(bytes: &[u8]) -> Option<Record> {
    match bytes.split_first()? {
        (1, bytes) => vertex(bytes),
        // A dismissal named no round. Every node drops them all, and so begins again with the first authors.
        (2, bytes) => borsh::from_slice::<OldCertificate>(bytes).ok().map(|_| Record::Void),
        _ => None,
    }
}

fn vertex(record: &[u8]) -> Option<Record> {
    let (header, rest) = record.split_at_checked(HEADER_BYTES)?;
    let (&signature, mut rest) = rest.split_first_chunk()?;
    let digest = blake3::derive_key("tidewatch vertex digest", header);
    let OldHeader { round, lane, body: hash, bytes, needed, total, shards, .. } =
        borsh::from_slice(header).ok()?;
    if blake3::hash(rest) != hash {
        return None;
    }
    let (base, links) = BorshDeserialize::deserialize(&mut rest).ok()?;
    // `d59622b` had certificates before the entries.
    let after_evidence = |_| borsh::from_slice::<(Vec<OldCertificate>, _)>(rest).map(|(_, entries)| entries);
    let entries: Vec<Entry> = borsh::from_slice(rest).or_else(after_evidence).ok()?;
    let body = Body { extras: None, ..Body::new(Edges { base, links }, entries, false) };
    let header = Header {
        slot: Slot { round, lane },
        // No lane is ever in this term, so the vertex gets no new echo, and puts nobody in office.
        term: Term::MAX,
        author: NodeId(0),
        body: hash,
        entry_bytes: body.entry_bytes() as u32,
        shape: Shape { bytes, needed, total },
        shards,
    };
    let signed = SignedHeader { header, signature: NodeSignature(signature) };
    Some(Record::Inherited(digest, Vertex { signed, body }))
}
