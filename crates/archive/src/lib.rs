//! The log's history as immutable segments, in a folder or in S3. `docs/formats.md` gives every byte.
//!
//! An [`Archive`] is a set of objects, each of which is written once and proves itself under a roster. A [`Copier`]
//! adds to it from a [`Source`], and reads back all that it writes. It keeps nothing elsewhere, so it can be killed at
//! any moment, and two can work on one archive. A [`Server`] answers the nodes that leave their history to it.

mod archive;
mod columns;
mod copier;
mod error;
mod first_mark;
mod first_roster;
mod history;
mod lost;
mod made_up;
mod mend;
mod objects;
mod pace;
mod s3;
mod segment;
mod server;
mod source;
mod unmarked;
mod upkeep;
mod witness;

pub use archive::{Archive, SEGMENT_ENTRIES};
pub use copier::Copier;
pub use error::{Error, Result};
pub use made_up::MadeUpLog;
pub use objects::Place;
pub use segment::{Header, Segment};
pub use server::Server;
pub use source::Source;
