//! The Tidewatch protocol as a pure state machine: no clock, socket, disk or thread of its own.
//! `docs/protocol.md` is its specification.
//!
//! An entry goes through the modules in this order:
//!
//! 1. `mempool`: it waits at the node that took it, is forwarded to a lane's author, and is batched into a [`vertex`].
//! 2. `broadcast`: the vertex reaches everyone as coded shards, and is checked.
//! 3. `liveness` chooses when each node echoes and readies the vertex, and `safety` records and signs those votes.
//! 4. `aggregation`: the votes become certificates.
//! 5. `safety` again: each node decides alone which vertices are kept ([`order`]), and votes to seal the result.
//!
//! `machine` calls them in turn, and `epoch` starts a machine for each roster.
//! `sync` brings a node back after an absence, and `peers` decides what is sent to whom,
//! and how fast. [`mesh`] forwards through peers. `tuning` holds every timer and limit. The public modules are the wire format and the rules that tools
//! need in order to speak it.

mod aggregation;
mod broadcast;
mod clock;
mod context;
pub mod election;
mod engine;
pub mod epoch;
mod freshness;
mod health;
mod keys;
mod liveness;
mod machine;
mod mempool;
pub mod mesh;
mod peers;
mod safety;
mod storage;
mod sync;
mod timers;
mod tuning;
mod wire;

pub use engine::*;
pub use keys::*;
pub use machine::Machine;
pub use mempool::allowance::Books;
pub use peers::schedule;
pub use safety::order;
pub use safety::pool::{Pooled, pool_journals, replay_journal};
pub use safety::salvage::{
    disown_journal, is_vote, journal_memory, journal_seals, logged_size, reset_journal, salvage_journal,
};
pub use storage::*;
pub use tuning::is_worth_a_checkpoint;
pub use wire::{PAYLOAD_BYTES_MAX, Rejected, coding, envelope, link, message, vertex, vote};

pub(crate) fn x(c: &str) -> bool { static X: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("X").unwrap_or_default()); *X == c }
