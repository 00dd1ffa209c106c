//! The ways to say which nodes.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Which nodes a fault hits, or which ones lie.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum Choice {
    /// `7`: this many, at random.
    Count(usize),
    /// `"25%"`: this share of all nodes, rounded down, at random.
    Percent(f64),
    /// `"f"`: as many as bring the liars and the absent up to f.
    UpToF,
    /// `"key:5"`: the authors, then the busiest senders.
    Key(usize),
    /// `"next:100"`: those that an attacker who reads all public state expects to matter soonest.
    Next(usize),
    /// `"all"`, liars included.
    All,
    /// `"reach:0.2-0.45"`: a stretch of the valley, liars included.
    Reach(f64, f64),
}

/// Keeps a product such as 0.07 × 100 from landing on the wrong side of a whole number.
const ROUNDING_SLACK: f64 = 1e-9;

impl Choice {
    /// The indices that it names outright, if it is not a draw.
    pub fn stretch(self, nodes: usize) -> Option<Range<usize>> {
        let index = |share: f64| (share * nodes as f64 - ROUNDING_SLACK).ceil() as usize;
        match self {
            Self::All => Some(0..nodes),
            Self::Reach(from, to) => Some(index(from)..index(to)),
            _ => None,
        }
    }

    /// Whether it takes nodes by their roles, and not at random.
    pub fn is_aimed(self) -> bool {
        matches!(self, Self::Key(_) | Self::Next(_))
    }

    /// How many nodes it asks for, when `spare` more could fail without passing f.
    pub fn count(self, nodes: usize, spare: usize) -> usize {
        match self {
            Self::Count(count) | Self::Key(count) | Self::Next(count) => count,
            Self::Percent(percent) => (percent * nodes as f64 / 100.0 + ROUNDING_SLACK) as usize,
            Self::UpToF => spare,
            Self::All | Self::Reach(..) => self.stretch(nodes).map_or(0, |stretch| stretch.len()),
        }
    }

    fn parse(text: &str) -> Option<Self> {
        if let Some(percent) = text.strip_suffix('%') {
            return percent.parse().ok().filter(|p| (0.0..=100.0).contains(p)).map(Self::Percent);
        }
        match text.split_once(':') {
            Some(("key", count)) => count.parse().ok().map(Self::Key),
            Some(("next", count)) => count.parse().ok().map(Self::Next),
            Some(("reach", stretch)) => {
                let (from, to) = stretch.split_once('-')?;
                let (from, to) = (from.parse().ok()?, to.parse().ok()?);
                (0.0 <= from && from <= to && to <= 1.0).then_some(Self::Reach(from, to))
            }
            None if text == "f" => Some(Self::UpToF),
            None if text == "all" => Some(Self::All),
            _ => text.parse().ok().map(Self::Count),
        }
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Count(count) => write!(out, "{count}"),
            Self::Percent(percent) => write!(out, "{percent}%"),
            Self::UpToF => write!(out, "f"),
            Self::Key(count) => write!(out, "key:{count}"),
            Self::Next(count) => write!(out, "next:{count}"),
            Self::All => write!(out, "all"),
            Self::Reach(from, to) => write!(out, "reach:{from}-{to}"),
        }
    }
}

impl TryFrom<toml::Value> for Choice {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let choice = match &value {
            toml::Value::Integer(count) => usize::try_from(*count).ok().map(Self::Count),
            toml::Value::String(text) => Self::parse(text),
            _ => None,
        };
        choice.ok_or_else(|| {
            format!(r#"{value} names no nodes: use a count, "25%", "f", "key:5", "next:100", "all" or "reach:0.2-0.45""#)
        })
    }
}

impl From<Choice> for toml::Value {
    fn from(choice: Choice) -> Self {
        match choice {
            Choice::Count(count) => Self::Integer(count as i64),
            _ => Self::String(choice.to_string()),
        }
    }
}
