//! What an officer can say, and its limits.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Correction, Error, Hash, Result, SensorId};

/// What one officer says. Every text is the officer's own, and may hold any character.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "act", rename_all = "snake_case", deny_unknown_fields)]
pub enum Statement {
    /// Proposes the next version of the rules.
    Rules {
        /// A whole rules file.
        text: String,
        /// Why.
        reason: String,
    },
    /// Proposes to correct some of a gauge's values.
    Correction {
        /// Which, and how.
        correction: Correction,
        /// Why.
        reason: String,
    },
    /// Puts another officer's proposal in force.
    Approval {
        /// Its digest. An index would not do, since a restore gives indices out again.
        #[serde(with = "hex")]
        proposal: Hash,
    },
    /// Ends an officer's own proposal, which one stolen key could otherwise put in force.
    Withdrawal {
        /// Its digest.
        #[serde(with = "hex")]
        proposal: Hash,
    },
    /// Has the rules take a gauge for one in doubt, from now on. It replaces any earlier suspension of that gauge.
    Suspension {
        /// Which.
        gauge: SensorId,
        /// For how long, by log time.
        seconds: u32,
        /// Why.
        reason: String,
    },
    /// Ends a suspension early.
    Resumption {
        /// Whose.
        gauge: SensorId,
        /// Why.
        reason: String,
    },
    /// Says that the officer has seen an alert. It changes no rule's answer.
    Acknowledgement {
        /// A document's identifier, or a rule's name.
        alert: String,
        /// Anything further.
        note: String,
    },
    /// Says that a gate has been moved.
    Movement {
        /// What people call it.
        gate: String,
        /// Where to, such as `closed` or `40%`.
        position: String,
        /// The identifier or the rule of the alert that it answers, if any.
        alert: Option<String>,
        /// Anything further.
        note: String,
    },
    /// Anything else that the log should hold.
    Note {
        /// The words.
        text: String,
    },
}

impl Statement {
    /// The length of the longest, as JSON.
    pub const BYTES_MAX: usize = 64 << 10;
    /// The longest suspension, which is 31 days.
    pub const SUSPENSION_SECONDS_MAX: u32 = 31 * 86_400;

    /// What is signed, unless it breaks a limit.
    pub fn to_bytes(&self) -> Result<Vec<u8>> {
        self.check().map_err(Error::Statement)?;
        let bytes = serde_json::to_vec(self).expect("every field has a form in JSON");
        (bytes.len() <= Self::BYTES_MAX).then_some(bytes).ok_or(Error::Statement("it is over 64 KiB"))
    }

    /// The gauge that it is about.
    pub fn gauge(&self) -> Option<SensorId> {
        match self {
            Self::Correction { correction, .. } => Some(correction.gauge),
            Self::Suspension { gauge, .. } | Self::Resumption { gauge, .. } => Some(*gauge),
            _ => None,
        }
    }

    pub(super) fn check(&self) -> Result<(), &'static str> {
        let said = |text: &str, why| (!text.trim().is_empty()).then_some(()).ok_or(why);
        let reasoned = |reason| said(reason, "it needs a reason");
        match self {
            Self::Rules { reason, .. } | Self::Resumption { reason, .. } => reasoned(reason),
            Self::Correction { correction, reason } => correction.check().and(reasoned(reason)),
            Self::Suspension { seconds: 1..=Self::SUSPENSION_SECONDS_MAX, reason, .. } => reasoned(reason),
            Self::Suspension { .. } => Err("a suspension lasts from a second to 31 days"),
            Self::Approval { .. } | Self::Withdrawal { .. } => Ok(()),
            Self::Acknowledgement { alert, .. } => said(alert, "it names no alert"),
            Self::Movement { gate, position, .. } => {
                said(gate, "it names no gate").and(said(position, "it names no position"))
            }
            Self::Note { text } => said(text, "it is empty"),
        }
    }
}
