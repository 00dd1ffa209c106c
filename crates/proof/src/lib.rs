//! All that a verifier of a Tidewatch log needs, and nothing that talks to a network.
//!
//! A sensor signs a [`Payload`] into an [`Entry`]. Entries are the leaves of a [`merkle`] tree. A
//! quorum of the [`Roster`]'s nodes signs the tree's [`Head`] into a [`Seal`], and a [`Receipt`] ties
//! one entry to one seal. Each round ends with a [`Mark`], which holds the [`LogTime`] and the root of every
//! [`SensorState`]. `docs/formats.md` gives every byte.

pub mod address;
mod bls;
mod differ;
mod entry;
mod epoch;
mod error;
pub mod hex_list;
mod history;
mod ids;
mod keys;
mod log_time;
mod mark;
mod measurement;
pub mod merkle;
mod nonce;
mod officer;
mod pack;
mod params;
mod record;
pub mod redact;
mod retention;
mod retired;
mod roster;
mod roster_file;
mod seal;
pub mod secret_file;
mod sha256;
mod signers;
mod sites;
mod snapshot;
mod state;
mod stated_kind;
mod tagger;
mod tip;
mod unsealed;
mod update;
mod valley;

pub use bls::VoteSignature;
pub use differ::Differ;
pub use entry::{Entry, Gap, Payload, Reading, Signable};
pub use epoch::{
    Authority, Change, ChangeText, Closing, Directory, Edition, Holder, HolderSecret, Order, Peer, Purpose,
    Staged, Staging, Successor, Terms, TextId, Transition,
};
pub use error::{Error, Result};
pub use history::{
    Crest, Dated, Evidence, Figure, Figures, History, Occasion, Point, Run, RunBuilder, SpanClock, Stretch,
    TimeSpan,
};
pub use ids::{Hash, NodeId, Round, SensorId};
pub use keys::{NodePublic, NodeSecret, NodeSignature, SensorPublic, SensorSecret};
pub use log_time::LogTime;
pub use mark::{Mark, TimeProof};
pub use measurement::{Kind, Measurement};
pub use nonce::{FreshProof, NonceStep, NonceTree};
pub use officer::{
    Act, Book, Correction, Corrections, Decision, Effect, Proposal, Sheet, Statement, Suspension,
};
pub use pack::Pack;
pub use params::{Params, epoch_of};
pub use record::{NodeRecord, SensorRecord, SensorStatus};
pub use retention::{ArchiveRecord, ArchiveSecret, Holding, Retention, SignedHolding};
pub use roster::Roster;
pub use roster_file::{RosterFile, Salt};
pub use seal::{Head, Receipt, Seal};
pub use signers::Signers;
pub use sites::Sites;
pub use snapshot::{Prefix, Snapshot};
pub use state::{LogState, SensorState, StateProof, StateTree};
pub use stated_kind::StatedKind;
pub use tagger::Tagger;
pub use tip::Tip;
pub use unsealed::Unsealed;
pub use update::{Cursor, Extract, Rows, States, Steps, Update};
pub use valley::Valley;
