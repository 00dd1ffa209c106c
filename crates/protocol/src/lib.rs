//! The Tidewatch protocol as a pure state machine: no clock, socket, disk or thread of its own.
//! `docs/protocol.md` is its specification.
//!
//! THROW-AWAY PROTOTYPE of ordering by lots. [`lots`] has the types, `machine::round` the rules, `courier` the
//! offers, [`knobs`] the switches, and [`plot`] with `machine::liar` the adversary.
#![allow(dead_code, missing_docs, unreachable_pub)]

mod aggregation;
mod assembly;
mod batch;
pub mod coding;
mod context;
mod courier;
mod dag;
mod engine;
mod erasure;
mod fetch;
mod keys;
pub mod knobs;
mod lag;
mod ledger;
pub mod link;
pub mod lots;
mod machine;
pub mod message;
mod outbox;
mod peers;
pub mod plot;
mod pool;
mod run;
pub mod schedule;
mod spread;
mod storage;
mod timers;
pub mod vertex;
pub mod vote;
mod wal;

pub use engine::*;
pub use keys::*;
pub use machine::Machine;
pub use storage::*;
