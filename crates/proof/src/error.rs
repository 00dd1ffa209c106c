//! Why something was not believed.

/// The result of parsing or verifying.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What is wrong with an entry, a roster, a seal or a receipt.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not an entry, or its fields break a limit.
    #[error("malformed entry: {0}")]
    Entry(&'static str),
    /// The text is not a measurement.
    #[error("bad measurement: {0}")]
    Measurement(String),
    /// An officer's statement breaks a limit.
    #[error("bad statement: {0}")]
    Statement(&'static str),
    /// The roster cannot be read, or is not safe to use.
    #[error("unsound roster: {0}")]
    Roster(String),
    /// The seal's bitmap was not made for a roster of this size.
    #[error("the seal's list of signers does not fit this roster")]
    ForeignSigners,
    /// Too few nodes signed the seal.
    #[error("the seal has {signers} signers and needs {quorum}")]
    NoQuorum {
        /// How many it names.
        signers: usize,
        /// How many it needs.
        quorum: usize,
    },
    /// The seal's signature is false, or was made in another network.
    #[error("the seal was not signed by the nodes that it names, or was made under another roster")]
    ForgedSeal,
    /// The Merkle path does not lead from the entry to the seal's root.
    #[error("the sealed log does not hold this entry at this index")]
    NotIncluded,
    /// The entry's signature is false, or its sensor is unknown.
    #[error(
        "the entry was not signed by a sensor of this roster: it is forged, or was made under another roster"
    )]
    ForgedEntry,
    /// An entry is not the mark that its place in a proof, or in the log, calls for.
    #[error("the mark does not belong at this place in the log")]
    WrongMark,
    /// A state does not lead to the root that a mark holds.
    #[error("the sensors' states do not match the root in the mark")]
    WrongState,
    /// A sensor's entries do not lead from one of its states to the other.
    #[error("the gauge's entries do not lead to its sealed state: one is left out, moved or changed")]
    BrokenChain,
    /// The stretches of a history begin too late, end too early, or are out of order.
    #[error("the entries do not cover the whole span, so some of it may be left out")]
    ShortOfSpan,
    /// A nonce's steps do not lead to the root that a mark holds.
    #[error("the mark does not hold this nonce, so the seal may be old")]
    NotFresh,
    /// The text is not a change, or cannot be applied to this roster.
    #[error("unsound change: {0}")]
    Change(String),
    /// The roster names nobody who could change it.
    #[error(
        "this roster has no authority, so nobody can change it: see \"A valley that has no authority\" in docs/rosters.md"
    )]
    NoAuthority,
    /// A change or an order was made for another edition of the roster.
    #[error("it was made for roster {named}, and this is roster {present}")]
    OtherEpoch {
        /// The epoch that it would end.
        named: u32,
        /// The roster's.
        present: u32,
    },
    /// Too few holders signed an order.
    #[error("it has {signers} of the {threshold} signatures that it needs")]
    Undersigned {
        /// How many it names.
        signers: usize,
        /// How many it needs.
        threshold: usize,
    },
    /// An order's signature is false, or it names another change.
    #[error("the order was not signed by this roster's authority, or not for this change")]
    ForgedOrder,
    /// A seal is from an epoch that has ended, and is not of the log with which it ended.
    #[error(
        "the seal contradicts the end of epoch {0}, so it is of a log that was lost before a restore, or was forged with that epoch's keys"
    )]
    PastClosing(u32),
    /// A proof does not hold under this roster, and says that it was made under a later one.
    #[error(
        "it names roster {0}, which is later than this one: run `tidewatch roster update`, and try again"
    )]
    LaterEpoch(u32),
}
