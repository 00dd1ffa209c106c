//! How bad the links are.

use serde::{Deserialize, Serialize};

/// The state of a link, in one direction, and the shape of the network that it lies in.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Weather {
    /// The one-way delay between neighbours, and between the valley's two ends.
    pub delay_ms: [f64; 2],
    /// The most that chance adds to the delay.
    pub jitter_ms: f64,
    /// The share of datagrams lost.
    pub loss: f64,
    /// The mean length of a run of losses.
    pub loss_burst: f64,
    /// The share that arrive twice.
    pub duplicate: f64,
    /// The share that arrive with a bit flipped.
    pub corrupt: f64,
    /// The sender's rate, or 0 for no cap.
    pub uplink_mbit: f64,
    /// The receiver's rate, or 0 for no cap. It is the same as its uplink's if left out.
    pub downlink_mbit: Option<f64>,
    /// The longest that a datagram waits for the receiver's link. One that would wait longer is dropped.
    pub downlink_queue_ms: f64,
    /// The valley is so many equal stretches in a line, each joined to the next by one backhaul. No event changes that.
    pub sites: usize,
    /// A backhaul's rate in each direction, or 0 for no cap.
    pub backhaul_mbit: f64,
    /// The longest that a datagram waits for a backhaul.
    pub backhaul_queue_ms: f64,
    /// How many nodes on either side a node's datagrams reach, if not all.
    pub neighbours: Option<u16>,
}

impl Default for Weather {
    fn default() -> Self {
        Self {
            delay_ms: [5.0, 25.0],
            jitter_ms: 5.0,
            loss: 0.0,
            loss_burst: 1.0,
            duplicate: 0.0,
            corrupt: 0.0,
            uplink_mbit: 0.0,
            downlink_mbit: None,
            downlink_queue_ms: 250.0,
            sites: 1,
            backhaul_mbit: 0.0,
            backhaul_queue_ms: 250.0,
            neighbours: None,
        }
    }
}

/// The keys of [`Weather`] that an event replaces.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is described in `Weather`")]
pub struct WeatherChange {
    pub delay_ms: Option<[f64; 2]>,
    pub jitter_ms: Option<f64>,
    pub loss: Option<f64>,
    pub loss_burst: Option<f64>,
    pub duplicate: Option<f64>,
    pub corrupt: Option<f64>,
    pub uplink_mbit: Option<f64>,
    pub downlink_mbit: Option<f64>,
    pub downlink_queue_ms: Option<f64>,
    pub backhaul_mbit: Option<f64>,
    pub backhaul_queue_ms: Option<f64>,
    pub neighbours: Option<u16>,
}

impl WeatherChange {
    /// The usual weather, with these keys replaced.
    pub fn applied_to(&self, usual: &Weather) -> Weather {
        Weather {
            delay_ms: self.delay_ms.unwrap_or(usual.delay_ms),
            jitter_ms: self.jitter_ms.unwrap_or(usual.jitter_ms),
            loss: self.loss.unwrap_or(usual.loss),
            loss_burst: self.loss_burst.unwrap_or(usual.loss_burst),
            duplicate: self.duplicate.unwrap_or(usual.duplicate),
            corrupt: self.corrupt.unwrap_or(usual.corrupt),
            uplink_mbit: self.uplink_mbit.unwrap_or(usual.uplink_mbit),
            downlink_mbit: self.downlink_mbit.or(usual.downlink_mbit),
            downlink_queue_ms: self.downlink_queue_ms.unwrap_or(usual.downlink_queue_ms),
            sites: usual.sites,
            backhaul_mbit: self.backhaul_mbit.unwrap_or(usual.backhaul_mbit),
            backhaul_queue_ms: self.backhaul_queue_ms.unwrap_or(usual.backhaul_queue_ms),
            neighbours: self.neighbours.or(usual.neighbours),
        }
    }

    /// Both changes at once. Where both give a key, the worse value holds.
    pub fn worse(&self, other: &Self) -> Self {
        let tighter_cap = |a: f64, b: f64| if a == 0.0 || b == 0.0 { a.max(b) } else { a.min(b) };
        Self {
            delay_ms: merge(self.delay_ms, other.delay_ms, |a, b| [a[0].max(b[0]), a[1].max(b[1])]),
            jitter_ms: merge(self.jitter_ms, other.jitter_ms, f64::max),
            loss: merge(self.loss, other.loss, f64::max),
            loss_burst: merge(self.loss_burst, other.loss_burst, f64::max),
            duplicate: merge(self.duplicate, other.duplicate, f64::max),
            corrupt: merge(self.corrupt, other.corrupt, f64::max),
            uplink_mbit: merge(self.uplink_mbit, other.uplink_mbit, tighter_cap),
            downlink_mbit: merge(self.downlink_mbit, other.downlink_mbit, tighter_cap),
            downlink_queue_ms: merge(self.downlink_queue_ms, other.downlink_queue_ms, f64::max),
            backhaul_mbit: merge(self.backhaul_mbit, other.backhaul_mbit, tighter_cap),
            backhaul_queue_ms: merge(self.backhaul_queue_ms, other.backhaul_queue_ms, f64::max),
            neighbours: merge(self.neighbours, other.neighbours, u16::min),
        }
    }
}

fn merge<T>(a: Option<T>, b: Option<T>, worse: impl FnMut(T, T) -> T) -> Option<T> {
    a.into_iter().chain(b).reduce(worse)
}
