//! The Tidewatch protocol as a pure state machine: no clock, socket, disk or thread of its own.

mod engine;
mod keys;
pub mod link;
mod storage;

pub use engine::*;
pub use keys::*;
pub use storage::*;
