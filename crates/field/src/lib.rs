//! What runs at the edges of a valley, off the protocol's path: gauges, followers, alerts and exports.

mod broker;
pub mod cap;
mod durable;
pub mod export;
pub mod follow;
pub mod gauge;
pub mod pages;
pub mod recheck;
pub mod rules;
pub mod state;

pub use broker::Broker;
