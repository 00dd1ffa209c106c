//! A reading's wait, split by cause. Only the simulator sees enough to tell.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::record::Millis;

/// What a reading can be waiting for, in the order in which it meets them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its gauge has not reached a correct node yet.
    Submit,
    /// The next round is not due yet.
    Pace,
    /// Rounds go by without it, though they lose no slot.
    Offers,
    /// The last of the round's authors has not written yet.
    Author,
    /// The round's vertices are on their way to the voters, who check and sync them.
    Spread,
    /// The echoes are being aggregated, and their certificate is on its way.
    Echo,
    /// An author has failed, and is being dismissed or its slot given up.
    Dismissal,
    /// Nodes that the seal needs are still fetching a certified vertex.
    Repair,
    /// A slot is in doubt until a later round decides it.
    Anchor,
    /// The votes for the seal are being synced and aggregated, and the seal is on its way.
    Seal,
    /// The median node has the seal, but the gauge has no receipt yet.
    Receipt,
}

/// The mean milliseconds that some readings spent on each cause. The causes add up to the wait.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    /// For the readings around the median wait.
    pub median: BTreeMap<Cause, Millis>,
    /// For those around the 99th percentile.
    pub tail: BTreeMap<Cause, Millis>,
}

impl Cause {
    /// Every cause, in order.
    pub const ALL: [Self; 11] = [
        Self::Submit,
        Self::Pace,
        Self::Offers,
        Self::Author,
        Self::Spread,
        Self::Echo,
        Self::Dismissal,
        Self::Repair,
        Self::Anchor,
        Self::Seal,
        Self::Receipt,
    ];
}

impl Display for Breakdown {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let names = Cause::ALL.map(|cause| format!("{cause:?}").to_lowercase());
        write!(out, "  waits, ms    all  {}", names.join("  "))?;
        for (band, waits) in [("median", &self.median), ("tail", &self.tail)] {
            write!(out, "\n    {band:<7}{:>7}", waits.values().sum::<Millis>())?;
            for (cause, name) in Cause::ALL.iter().zip(&names) {
                write!(out, "{:>1$}", waits.get(cause).unwrap_or(&0), name.len() + 2)?;
            }
        }
        Ok(())
    }
}
