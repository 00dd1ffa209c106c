//! Every timer and limit, with its reason. Only the sizes that a format fixes stay with that format, in `wire` and `storage`.
//!
//! No promise about the log rests on any value here: a bad one costs time, memory or traffic. All nodes of a valley must
//! agree on those that decide whether a vertex or a ticket is valid, or who is in which group.

mod aggregation;
mod authors;
mod broadcast;
mod clock;
mod disk;
mod epochs;
mod fetch;
mod freshness;
mod health;
mod mempool;
mod mesh;
mod peers;
mod probes;
mod rounds;
mod sites;
mod starting;
mod timeouts;
mod vertices;

pub(crate) use self::aggregation::*;
pub(crate) use self::authors::*;
pub(crate) use self::broadcast::*;
pub(crate) use self::clock::*;
pub use self::disk::*;
pub(crate) use self::epochs::*;
pub(crate) use self::fetch::*;
pub(crate) use self::freshness::*;
pub(crate) use self::health::*;
pub(crate) use self::mempool::*;
pub(crate) use self::mesh::*;
pub(crate) use self::peers::*;
pub(crate) use self::probes::*;
pub(crate) use self::rounds::*;
pub(crate) use self::sites::*;
pub(crate) use self::starting::*;
pub(crate) use self::timeouts::*;
pub use self::vertices::*;
