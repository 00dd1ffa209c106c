//! The Tidewatch protocol as a pure state machine: no clock, socket, disk or thread of its own.
//! `docs/protocol.md` is its specification.
//!
//! An entry goes through the modules in this order:
//!
//! 1. `pool`, `courier`: it waits at the node that took it, and is offered to a lane's author.
//! 2. `author`, [`vertex`]: it is batched into a vertex.
//! 3. [`coding`], `spread`, `batch`: the vertex reaches everyone as coded shards, and is checked.
//! 4. `voter`, `ballot`, `safety`: everyone echoes and readies it, or gives it up.
//! 5. `aggregation`: the votes become certificates.
//! 6. `dag`, [`order`]: each node decides alone which vertices are kept.
//! 7. `ledger`: their entries are put in order, sealed by a last vote, and appended to the log.
//!
//! `pace`, `timers` and `blame` keep that moving, and `fetch` and `rejoin` bring a node back to it. `peers` and
//! `outbox` decide what is sent to whom, and how fast.
//! The public modules are the wire format, for tools that speak it.

mod aggregation;
mod assembly;
mod author;
mod ballot;
mod batch;
mod blame;
pub mod coding;
mod context;
mod courier;
mod dag;
pub mod election;
mod engine;
mod erasure;
mod fetch;
mod keys;
mod lag;
mod ledger;
pub mod link;
mod machine;
pub mod message;
pub mod order;
mod outbox;
mod pace;
mod peers;
mod pool;
mod rejoin;
mod run;
mod safety;
pub mod schedule;
mod spread;
mod storage;
mod timers;
mod turnout;
pub mod vertex;
pub mod vote;
mod voter;
mod wal;

pub use engine::*;
pub use keys::*;
pub use machine::Machine;
pub use storage::*;
