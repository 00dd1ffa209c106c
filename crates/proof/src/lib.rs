//! All that a verifier of a Tidewatch log needs, and nothing that talks to a network.
//!
//! A sensor signs a [`Payload`] into an [`Entry`]. Entries are the leaves of a [`merkle`] tree. A
//! quorum of the [`Roster`]'s nodes signs the tree's [`Head`] into a [`Seal`], and a [`Receipt`] ties
//! one entry to one seal. `docs/formats.md` gives every byte.

pub mod address;
mod bls;
mod entry;
mod error;
pub mod hex_list;
mod ids;
mod keys;
mod measurement;
pub mod merkle;
mod params;
pub mod redact;
mod roster;
mod roster_file;
mod seal;
pub mod secret_file;
mod signers;
mod tagger;
mod valley;

pub use bls::VoteSignature;
pub use entry::{Entry, Gap, Payload, Reading};
pub use error::{Error, Result};
pub use ids::{Hash, NodeId, Round, SensorId};
pub use keys::{NodePublic, NodeSecret, NodeSignature, SensorPublic, SensorSecret};
pub use measurement::{Kind, Measurement};
pub use params::Params;
pub use roster::Roster;
pub use roster_file::{NodeRecord, RosterFile, SensorRecord};
pub use seal::{Head, Receipt, Seal};
pub use signers::Signers;
pub use tagger::Tagger;
pub use valley::Valley;
