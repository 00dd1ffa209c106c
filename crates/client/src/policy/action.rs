//! What a submitter asks of its host, and what it tells its user.

use std::time::Duration;

use tidewatch_proof::{Entry, NodeId, Receipt};

use crate::api::Reason;

/// Names a request, among those of one submitter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Entries to hand to a node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    /// What its answers must be reported under.
    pub id: RequestId,
    /// The node.
    pub to: NodeId,
    /// The entries, in the sensor's order.
    pub entries: Vec<Entry>,
    /// How long the node should wait for their seal.
    pub wait: Duration,
    /// If they are copies of what another node has: how long the first has been next in line there.
    pub age: Option<Duration>,
}

impl Request {
    /// A request outside any submitter, for entries that are no copies.
    pub fn new(to: NodeId, entries: Vec<Entry>, wait: Duration) -> Self {
        Self { id: RequestId(0), to, entries, wait, age: None }
    }
}

/// What a submitter wants done.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Send this, and report each answer and the end.
    Send(Request),
    /// No more answers to this request are wanted.
    Cancel(RequestId),
    /// An entry's fate is known for good.
    Settled {
        /// The entry as it was pushed.
        entry: Entry,
        /// Its verified receipt, or why it will never have one.
        result: Result<Receipt, Refused>,
    },
}

/// Why an entry has no receipt. None of these rests on a node's word.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The log holds another payload for the number, or a gap over it, as this receipt proves. A gap may also overlap
    /// a reading that was saved before it, so pass this to [`Reader::confirm`](crate::Reader::confirm) before acting on it.
    #[error("the log holds something else for this number, at index {}", .0.index)]
    NumberTaken(Box<Receipt>),
    /// The client's own check of the signature failed.
    #[error(
        "the entry is not signed with the key that the roster has for its sensor, or that key is revoked"
    )]
    Invalid,
    /// The client did not take it.
    #[error(transparent)]
    Full(#[from] Full),
    /// The client stopped first. The entry may still be saved.
    #[error("the client stopped before it had a receipt")]
    Stopped,
}

/// The submitter holds [`UNSAVED_MAX`](super::UNSAVED_MAX) entries already.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("too many entries are waiting for their receipts")]
pub struct Full;

/// The last thing that held the sensor up, for people.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// The connection was refused or broke.
    #[error("node {0} cannot be reached")]
    Unreachable(NodeId),
    /// The node says that it is in another network.
    #[error("node {0} holds another roster: compare what `tidewatch roster check` prints there and here")]
    OtherRoster(NodeId),
    /// The node was reached, and TLS failed.
    #[error("node {0}: {1}")]
    Tls(NodeId, crate::TlsFault),
    /// Requests get no answer.
    #[error("node {0} does not answer")]
    Silent(NodeId),
    /// The node took the entries, and no receipt has come.
    #[error("node {0} has taken the entries, but the receipt is overdue")]
    Overdue(NodeId),
    /// The node refused for now.
    #[error("node {0} says that {1}")]
    Deferred(NodeId, Reason),
    /// The node said something that is provably false.
    #[error("node {0} gave an answer that does not verify")]
    Lied(NodeId),
}
