//! A roster's statement that a gauge measures some kind, and how often.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::redact::quoted;
use crate::{Error, Kind, Result};

/// One of a gauge's kinds, written as `level`, or with a period of its own as `battery:3600`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StatedKind {
    /// What is measured.
    pub kind: Kind,
    /// How far apart its values are expected, if that is not the gauge's period.
    pub period_s: Option<NonZeroU32>,
}

impl fmt::Display for StatedKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.period_s {
            Some(seconds) => write!(f, "{}:{seconds}", self.kind),
            None => write!(f, "{}", self.kind),
        }
    }
}

impl FromStr for StatedKind {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let Some((kind, seconds)) = text.split_once(':') else {
            return Ok(Self { kind: text.trim().parse()?, period_s: None });
        };
        let seconds = seconds.trim().parse().map_err(|_| {
            Error::Measurement(format!(
                "{} should give a period in whole seconds, as in rain:900",
                quoted(text)
            ))
        })?;
        Ok(Self { kind: kind.trim().parse()?, period_s: Some(seconds) })
    }
}

impl TryFrom<String> for StatedKind {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<StatedKind> for String {
    fn from(stated: StatedKind) -> Self {
        stated.to_string()
    }
}
