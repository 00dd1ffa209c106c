//! A Tidewatch node: a socket, a clock, a disk and an HTTP API around the protocol.
//!
//! The protocol has one thread to itself (`driver`), and clients have another (`serving`). They meet in two
//! places only. Entries go to the protocol over the `bridge`; receipts and all else that clients learn
//! are read from the store's sealed log. So no client can be told more than a quorum has signed.
//! Three more threads wait for the disk (`syncer`): for the journal, for its next segment, and for the log.

mod adoption;
mod archives;
mod aside;
mod bell;
mod books;
mod bridge;
mod checkers;
mod clock;
pub mod coap;
mod condition;
mod config;
mod counts;
mod diary;
mod door;
mod driver;
mod error;
mod failure;
mod floors;
mod heap;
mod host;
mod http;
pub mod install;
mod keys;
mod layout;
mod node;
mod panics;
mod paths;
mod place;
mod pressure;
mod proofs;
mod release;
mod retention;
mod river;
mod running;
mod service;
mod serving;
mod stamps;
mod strangers;
mod syncer;
mod transport;

pub use archives::{ArchiveStatus, Beginning, RetentionStatus};
pub use bridge::Stop;
pub use clock::Clock;
pub use condition::Condition;
pub use config::{Config, HTTP_DEFAULT, Limits, Operators, Tls};
pub use counts::Counts;
pub use diary::init_logging;
pub use door::within_share;
pub use driver::wake_gap;
pub use error::{Error, Result};
pub use floors::keep_floor;
pub use heap::{CountedHeap, return_large_blocks};
pub use host::Wrap;
pub use http::guarded::Guard;
pub use http::page;
pub use layout::{Layout, free_addresses};
pub use node::{Node, allow_all_descriptors};
pub use panics::abort_on_panic;
pub use release::{PROTOCOL_COMMAND, Program, Release};
pub use retention::owe_all_checks;
pub use running::Parts;
pub use service::intake::Waits;
pub use service::links::WeakPoints;
pub use service::run::refusal_reason;
pub use service::status::{DiskCounts, NodeStatus};
pub use service::updates::answers as light_answers;
pub use tidewatch_protocol::epoch::Outdated;
pub use transport::{Transport, Udp};
