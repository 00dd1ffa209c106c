//! The journal's records as they are stored, so that no change to the wire's types alters the disk unasked.
//!
//! A record's first byte is its kind and its version at once. Never change what one means: give a new layout a new
//! variant, and move the old to [`migrate`]. A vertex's body is kept as its author encoded it, since its header holds
//! the hash of those bytes. The tests pin them with all the rest.

mod migrate;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Hash, Head, NodeId, NodeSignature, Seal, Signers, VoteSignature};

use super::wal::{Memory, Record};
use crate::election::Ticket;
use crate::wire::coding::Shape;
use crate::wire::encode;
use crate::wire::vertex::{Body, Header, SignedHeader, Vertex};
use crate::wire::vote::{Aggregate, Slot, Stage, Statement, Tick};

const VERTEX: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Stored<'a> {
    Vote {
        is_ready: bool,
        round: u64,
        lane: u8,
        choice: Option<Hash>,
    } = 0,
    Vertex(StoredHeader, Cow<'a, Body>) = VERTEX,
    Certificate(StoredStatement, StoredVotes) = 2,
    /// The fence, unless the journal is lost.
    Memory(Option<u64>) = 3,
    Kept {
        round: u64,
        lanes: u16,
    } = 4,
    Head(StoredHead) = 5,
    Ticket {
        lane: u8,
        term: u32,
        holder: u16,
        signature: [u8; 48],
    } = 6,
    Fork([(StoredHead, StoredVotes); 2]) = 7,
}

#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum StoredStatement {
    Slots { is_ready: bool, round: u64, choices: Vec<(u8, Option<Hash>)> } = 0,
    Seal(StoredHead) = 1,
    Timeout { lane: u8, term: u32, round: u64 } = 2,
    Tick { round: u64, seconds: u64 } = 3,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredHeader {
    round: u64,
    lane: u8,
    term: u32,
    author: u16,
    body: Hash,
    entry_bytes: u32,
    bytes: u32,
    needed: u16,
    total: u16,
    shards: [u8; 20],
    signature: [u8; 64],
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredHead {
    round: u64,
    size: u64,
    root: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredVotes(Signers, [u8; 48]);

impl Record {
    pub(crate) fn encode(&self) -> Vec<u8> {
        encode(&Stored::from(self))
    }

    /// The encoding of a [`Record::Vertex`], which ends with that of its body.
    pub(crate) fn encode_vertex(vertex: &Vertex, body: Option<&[u8]>) -> Vec<u8> {
        let body = body.map_or_else(|| Cow::Owned(encode(&vertex.body)), Cow::Borrowed);
        debug_assert!(*body == encode(&vertex.body), "a body has only one encoding");
        [&encode(&(VERTEX, StoredHeader::from(&vertex.signed))), &*body].concat()
    }

    /// The journal has checked these bytes against damage, so if they make no record, a later version wrote them.
    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        let advice = "the journal was written by another version of Tidewatch, and this one cannot read it. Keep \
                      the data folder as it is, since it may hold the only copy of saved readings. Start that \
                      version again, and see \"Upgrades and changes\" in docs/operating.md";
        let record = borsh::from_slice::<Stored>(bytes).ok().map(Self::from);
        record
            .or_else(|| migrate::record(bytes))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, advice))
    }
}

impl<'a> From<&'a Record> for Stored<'a> {
    fn from(record: &'a Record) -> Self {
        match record {
            &Record::Vote(stage, Slot { round, lane }, choice) => {
                Self::Vote { is_ready: stage == Stage::Ready, round, lane, choice }
            }
            Record::Vertex(Vertex { signed, body }) => Self::Vertex(signed.into(), Cow::Borrowed(body)),
            Record::Certificate(Aggregate { statement, signers, signature }) => {
                Self::Certificate(statement.clone().into(), StoredVotes(signers.clone(), signature.0))
            }
            Record::Memory(Memory::Lost) => Self::Memory(None),
            &Record::Memory(Memory::Above(round)) => Self::Memory(Some(round)),
            &Record::Kept(round, lanes) => Self::Kept { round, lanes },
            &Record::Head(head) => Self::Head(head.into()),
            &Record::Ticket(Ticket { lane, term, holder, signature }) => {
                Self::Ticket { lane, term, holder: holder.0, signature: signature.0 }
            }
            Record::Fork(own, rival) => Self::Fork(
                [own, rival]
                    .map(|seal| (seal.head.into(), StoredVotes(seal.signers.clone(), seal.signature.0))),
            ),
            Record::Inherited(..) | Record::Void => unreachable!("what was migrated is never written again"),
        }
    }
}

impl From<Stored<'_>> for Record {
    fn from(stored: Stored) -> Self {
        let seal = |(head, StoredVotes(signers, signature)): (StoredHead, _)| Seal {
            head: head.into(),
            signers,
            signature: VoteSignature(signature),
        };
        match stored {
            Stored::Vote { is_ready, round, lane, choice } => {
                Self::Vote(stage(is_ready), Slot { round, lane }, choice)
            }
            Stored::Vertex(header, body) => {
                Self::Vertex(Vertex { signed: header.into(), body: body.into_owned() })
            }
            Stored::Certificate(statement, StoredVotes(signers, signature)) => Self::Certificate(Aggregate {
                statement: statement.into(),
                signers,
                signature: VoteSignature(signature),
            }),
            Stored::Memory(fence) => Self::Memory(fence.map_or(Memory::Lost, Memory::Above)),
            Stored::Kept { round, lanes } => Self::Kept(round, lanes),
            Stored::Head(head) => Self::Head(head.into()),
            Stored::Ticket { lane, term, holder, signature } => Self::Ticket(Ticket {
                lane,
                term,
                holder: NodeId(holder),
                signature: VoteSignature(signature),
            }),
            Stored::Fork([own, rival]) => Self::Fork(seal(own), seal(rival)),
        }
    }
}

impl From<Statement> for StoredStatement {
    fn from(statement: Statement) -> Self {
        match statement {
            Statement::Slots { stage, round, choices } => {
                Self::Slots { is_ready: stage == Stage::Ready, round, choices }
            }
            Statement::Tick(Tick { round, seconds }) => Self::Tick { round, seconds },
            Statement::Seal(head) => Self::Seal(head.into()),
            Statement::Timeout { lane, term, round } => Self::Timeout { lane, term, round },
        }
    }
}

impl From<StoredStatement> for Statement {
    fn from(stored: StoredStatement) -> Self {
        match stored {
            StoredStatement::Slots { is_ready, round, choices } => {
                Self::Slots { stage: stage(is_ready), round, choices }
            }
            StoredStatement::Tick { round, seconds } => Self::Tick(Tick { round, seconds }),
            StoredStatement::Seal(head) => Self::Seal(head.into()),
            StoredStatement::Timeout { lane, term, round } => Self::Timeout { lane, term, round },
        }
    }
}

impl From<&SignedHeader> for StoredHeader {
    fn from(SignedHeader { header, signature }: &SignedHeader) -> Self {
        let &Header { slot: Slot { round, lane }, term, author, body, entry_bytes, shape, shards } = header;
        let (Shape { bytes, needed, total }, author, signature) = (shape, author.0, signature.0);
        Self { round, lane, term, author, body, entry_bytes, bytes, needed, total, shards, signature }
    }
}

impl From<StoredHeader> for SignedHeader {
    fn from(stored: StoredHeader) -> Self {
        let StoredHeader { round, lane, term, body, entry_bytes, bytes, needed, total, shards, .. } = stored;
        let (slot, shape) = (Slot { round, lane }, Shape { bytes, needed, total });
        let header = Header { slot, term, author: NodeId(stored.author), body, entry_bytes, shape, shards };
        Self { header, signature: NodeSignature(stored.signature) }
    }
}

impl From<Head> for StoredHead {
    fn from(Head { round, size, root }: Head) -> Self {
        Self { round, size, root }
    }
}

impl From<StoredHead> for Head {
    fn from(StoredHead { round, size, root }: StoredHead) -> Self {
        Self { round, size, root }
    }
}

fn stage(is_ready: bool) -> Stage {
    if is_ready { Stage::Ready } else { Stage::Echo }
}
