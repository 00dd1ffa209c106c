//! A Tidewatch node: a socket, a clock, a disk and an HTTP API around the protocol.
//!
//! The protocol has one thread to itself (`driver`), and HTTP has another (`http`). They meet in two
//! places only. Entries go to the protocol over the `bridge`; receipts and all else that clients learn
//! are read from the store's sealed log. So no client can be told more than a quorum has signed.
//! Three more threads wait for the disk (`syncer`): for the journal, for its next segment, and for the log.

mod adoption;
mod aside;
mod books;
mod bridge;
mod checkers;
mod clock;
mod condition;
mod config;
mod diary;
mod door;
mod driver;
mod error;
mod heap;
mod http;
pub mod install;
mod keys;
mod layout;
mod node;
mod paths;
mod place;
mod pressure;
mod proofs;
mod release;
mod stamps;
mod strangers;
mod syncer;
mod transport;

pub use bridge::Stop;
pub use clock::Clock;
pub use condition::Condition;
pub use config::{Config, HTTP_DEFAULT, Limits, Operators, Tls};
pub use diary::init_logging;
pub use door::within_share;
pub use driver::{Counts, wake_gap};
pub use error::{Error, Result};
pub use heap::{CountedHeap, return_large_blocks};
pub use http::guarded::Guard;
pub use http::{
    ArchiveStatus, Beginning, DiskCounts, NodeStatus, RetentionStatus, Waits, coap, light_answers,
    owe_all_checks, page, refusal_reason,
};
pub use layout::{Layout, free_addresses};
pub use node::{Node, Parts, allow_all_descriptors};
pub use place::Wrap;
pub use release::{PROTOCOL_COMMAND, Program, Release};
pub use tidewatch_protocol::epoch::Outdated;
pub use transport::{Transport, Udp};
