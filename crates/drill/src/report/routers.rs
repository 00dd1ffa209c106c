//! What the drill's routers added to the scenario's delays and losses.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::waits::tenths;
use crate::record::{Lateness, Routing};

/// The faults of all machines' routers under load.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Routers {
    /// The datagrams and tallies that they were too slow to read.
    pub lost: u64,
    /// What they added to the delays of the datagrams that they passed on.
    pub delay: Late,
    /// How stale their news of each other's use of the links was when they read it.
    pub tallies: Late,
}

/// How late some things were.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Late {
    /// All of them, late or not.
    pub count: u64,
    /// The mean over all.
    pub mean_ms: f64,
    /// Those that were late by over 10 ms, in percent.
    pub percent_over_10_ms: f64,
    /// The worst.
    pub max_ms: f64,
}

impl Routers {
    /// `None` if no datagram had to pass a router.
    pub(super) fn measure(all: impl Iterator<Item = Routing>) -> Option<Self> {
        let sum = all.reduce(|a, b| Routing {
            datagrams: a.datagrams.with(b.datagrams),
            tallies: a.tallies.with(b.tallies),
            lost: a.lost + b.lost,
        });
        let Routing { datagrams, tallies, lost } = sum.filter(|sum| *sum != Routing::default())?;
        Some(Self { lost, delay: datagrams.into(), tallies: tallies.into() })
    }
}

impl From<Lateness> for Late {
    fn from(Lateness { count, over_10_ms, total_us, most_us }: Lateness) -> Self {
        let mean = |sum: u64| sum as f64 / count.max(1) as f64;
        Self {
            count,
            mean_ms: tenths(mean(total_us) / 1e3),
            percent_over_10_ms: tenths(100.0 * mean(over_10_ms)),
            max_ms: tenths(most_us as f64 / 1e3),
        }
    }
}

impl fmt::Display for Routers {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "lost {}, and delayed {} datagrams by {}", self.lost, self.delay.count, self.delay)?;
        if self.tallies.count > 0 {
            write!(out, "; {} tallies were late by {}", self.tallies.count, self.tallies)?;
        }
        Ok(())
    }
}

impl fmt::Display for Late {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} ms ({}% over 10 ms, worst {})", self.mean_ms, self.percent_over_10_ms, self.max_ms)
    }
}
