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

/// A trial's switch, drawn from the process id for the bits in `TW_VARY`, and on for those in `TW_ON`.
pub fn trial(bit: u32) -> bool {
    static BITS: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
        let mixed = std::process::id().wrapping_mul(2_654_435_761);
        ((mixed ^ mixed >> 15).wrapping_mul(2_246_822_519) >> 20) & knob(c"TW_VARY", 0) | knob(c"TW_ON", 0)
    });
    *BITS >> bit & 1 == 1
}

/// A trial's number.
#[allow(unsafe_code)]
pub fn knob(name: &std::ffi::CStr, usual: u32) -> u32 {
    unsafe extern "C" {
        fn getenv(name: *const i8) -> *const i8;
        fn atoi(text: *const i8) -> u32;
    }
    unsafe { Some(getenv(name.as_ptr())).filter(|it| !it.is_null()).map_or(usual, |it| atoi(it)) }
}

/// The same, read once.
#[macro_export]
macro_rules! knob {
    ($name:literal, $usual:literal) => {{
        static IT: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| $crate::knob($name, $usual));
        *IT
    }};
}
