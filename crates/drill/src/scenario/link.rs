//! The radio link of a gauge.

use serde::{Deserialize, Serialize};

/// What every datagram between a gauge and any node meets, each way apart.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    /// The one-way delay.
    pub delay_ms: Delay,
    /// The most that chance adds to it.
    pub jitter_ms: f64,
    /// The share of datagrams lost.
    pub loss: f64,
    /// The mean length of a run of losses.
    pub loss_burst: f64,
    /// How long a gauge lets a reading go before it asks for a receipt.
    pub receipt_interval_ms: u64,
    /// The most further nodes that a gauge with an interval hands each reading to.
    pub copies: Option<u8>,
}

/// One delay, or the ends of a range from which each datagram draws its own.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a delay, or the least and the most")]
pub enum Delay {
    /// The same for all.
    Fixed(f64),
    /// The least and the most.
    Between([f64; 2]),
}

impl Default for Link {
    fn default() -> Self {
        Self {
            delay_ms: Delay::Fixed(0.0),
            jitter_ms: 0.0,
            loss: 0.0,
            loss_burst: 1.0,
            receipt_interval_ms: 0,
            copies: None,
        }
    }
}

impl Link {
    /// The least and the most delay, without jitter.
    pub fn delays_ms(&self) -> [f64; 2] {
        match self.delay_ms {
            Delay::Fixed(delay) => [delay; 2],
            Delay::Between(ends) => ends,
        }
    }
}
