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
//! and how fast. `tuning` holds every timer and limit. The public modules are the wire format and the rules that tools
//! need in order to speak it.

macro_rules! x { ($n:literal) => { x!($n, 0.0) > 0.0 }; ($n:literal, $d:expr) => {{ static V: std::sync::OnceLock<f64> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())) }} } macro_rules! t { ($cx:expr, $($a:tt)*) => { if x!("TR") { let t = if x!("WALL") { std::time::UNIX_EPOCH.elapsed().unwrap() } else { $cx.now }; let s = format!("@ {} {} {}\n", t.as_millis(), $cx.me.0, format!($($a)*)); crate::trace(&s); } } } fn trace(s: &str) { use std::io::Write; static F: std::sync::OnceLock<std::fs::File> = std::sync::OnceLock::new(); let mut f = F.get_or_init(|| std::fs::OpenOptions::new().create(true).append(true).open(std::env::var("TRF").unwrap()).unwrap()); f.write_all(s.as_bytes()).unwrap(); } fn sh(s: &wire::vote::Statement) -> String { use wire::vote::Statement::*; match s { Slots { stage, round, choices } => format!("{stage:?} r{round} {}", choices.iter().map(|(l, c)| format!("{l}:{}", c.map_or("--".into(), |d| format!("{:02x}", d[0])))).collect::<Vec<_>>().join(" ")), Seal(h) => format!("Seal r{} {}", h.round, h.size), o => format!("{o:?}") } } //TR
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
pub use peers::schedule;
pub use safety::order;
pub use storage::*;
pub use tuning::is_worth_a_checkpoint;
pub use wire::{PAYLOAD_BYTES_MAX, Rejected, coding, envelope, link, message, vertex, vote};
