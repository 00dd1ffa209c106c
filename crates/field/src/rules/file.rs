//! A rules file, and what makes one sound.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_proof::{Hash, Kind, Roster, SensorId};

use super::Millionths;

const NAME_BYTES_MAX: usize = 64;
const THRESHOLD_MAX: f64 = 1e9;
/// At 20,000 readings a second, stolen keys then get ten alerts and all-clears a second out of a rule.
const FORGET_AFTER_DEFAULT: NonZeroU32 = NonZeroU32::new(4_096).unwrap();
const WINDOW_MAX: Duration = Duration::from_secs(366 * 86_400);

/// The checked contents of a rules file.
#[derive(Debug, Clone, PartialEq)]
pub struct Rules {
    /// Who issues the alerts, such as `floods@valley.example`.
    pub sender: String,
    /// Whether the alerts are to be acted on.
    pub status: Status,
    /// The rules, in the file's order.
    pub rules: Vec<Rule>,
}

/// One condition, and the words to raise it with.
#[derive(Debug, Clone, PartialEq)]
pub struct Rule {
    /// Letters, digits, `-` and `_`. It is part of each alert's identifier and topic.
    pub name: String,
    /// The gauges watched, or `None` for all.
    pub gauges: Option<BTreeSet<SensorId>>,
    /// How many must be above the threshold together, or `None` for an alert from each alone.
    pub agree: Option<usize>,
    /// The measurement watched.
    pub kind: Kind,
    /// What is made of it.
    pub take: Take,
    /// Over how long; 0 for [`Take::Latest`].
    pub window_ms: u64,
    /// A gauge counts once its figure is above this,
    pub above: Millionths,
    /// and until it is back at or below this.
    pub clear: Millionths,
    /// After how many of a gauge's readings the damping forgets one of its clearings. At least 1.
    pub forget_after: u32,
    /// The kind of event, such as `Flood`.
    pub event: String,
    /// One line for the public.
    pub headline: Option<String>,
    /// What to do.
    pub instruction: Option<String>,
    /// The place concerned.
    pub area: Option<String>,
    /// How soon to act.
    pub urgency: Urgency,
    /// How bad it is.
    pub severity: Severity,
    /// How sure it is.
    pub certainty: Certainty,
}

/// What a rule makes of a gauge's values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Take {
    /// The newest value.
    #[default]
    Latest,
    /// The newest value less the lowest in the window.
    Rise,
    /// The sum of the values in the window.
    Sum,
}

macro_rules! cap_codes {
    ($(#[$doc:meta])* $name:ident: $default:ident $(, $other:ident)*) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub enum $name {
            /// As CAP 1.2 defines it. The default.
            #[default]
            $default,
            $(#[doc = "As CAP 1.2 defines it."] $other),*
        }
    };
}

cap_codes! {
    /// Whether an alert is to be acted on.
    Status: Test, Actual, Exercise, Draft
}

cap_codes! {
    /// How soon to act.
    Urgency: Immediate, Expected, Future, Past, Unknown
}

cap_codes! {
    /// How bad an event is.
    Severity: Unknown, Extreme, Severe, Moderate, Minor
}

cap_codes! {
    /// How sure an event is.
    Certainty: Observed, Likely, Possible, Unlikely, Unknown
}

/// What is wrong with a rules file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RulesError(String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenFile {
    sender: String,
    #[serde(default)]
    status: Status,
    rule: Vec<WrittenRule>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenRule {
    name: String,
    gauges: Option<Vec<String>>,
    agree: Option<usize>,
    kind: String,
    #[serde(default)]
    take: Take,
    window: Option<String>,
    above: f64,
    clear: Option<f64>,
    forget_after: Option<NonZeroU32>,
    event: Option<String>,
    headline: Option<String>,
    instruction: Option<String>,
    area: Option<String>,
    #[serde(default)]
    urgency: Urgency,
    #[serde(default)]
    severity: Severity,
    #[serde(default)]
    certainty: Certainty,
}

impl Rules {
    /// Reads a rules file, and checks it against the roster.
    pub fn from_toml(text: &str, roster: &Roster) -> Result<Self, RulesError> {
        let file: WrittenFile = tidewatch_proof::redact::from_toml(text).map_err(RulesError)?;
        if file.sender.is_empty()
            || file.sender.contains(|c: char| !c.is_ascii_graphic() || ",<&".contains(c))
        {
            return Err(RulesError("`sender` must be an identifier with no space, comma, < or &".into()));
        }
        let mut rules: Vec<Rule> = Vec::new();
        for written in file.rule {
            let name = written.name.clone();
            let taken = rules.iter().any(|rule| rule.name == name);
            let rule = if taken { Err("another rule has this name".into()) } else { written.check(roster) };
            rules.push(rule.map_err(|why| RulesError(format!("rule `{name}`: {why}")))?);
        }
        Ok(Self { sender: file.sender, status: file.status, rules })
    }

    /// A digest of all that decides when alerts are raised. Their wording is left out.
    pub(crate) fn fingerprint(&self) -> Hash {
        let conditions = self.rules.iter().map(|rule| {
            let test =
                (rule.kind, rule.take as u8, rule.window_ms, rule.above, rule.clear, rule.forget_after);
            (&rule.name, &rule.gauges, rule.agree, test)
        });
        let bytes = borsh::to_vec(&conditions.collect::<Vec<_>>()).expect("writing to memory cannot fail");
        blake3::hash(&bytes).into()
    }
}

impl Rule {
    pub(crate) fn watches(&self, sensor: SensorId) -> bool {
        self.gauges.as_ref().is_none_or(|gauges| gauges.contains(&sensor))
    }
}

impl WrittenRule {
    fn check(self, roster: &Roster) -> Result<Rule, String> {
        let plain = self.name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
        if !plain || !(1..=NAME_BYTES_MAX).contains(&self.name.len()) {
            return Err(format!("a name is 1 to {NAME_BYTES_MAX} letters, digits, - and _"));
        }
        let gauges = self.gauges.as_deref().map(|names| find_gauges(names, roster)).transpose()?;
        let watched = gauges.as_ref().map_or(roster.sensors().len(), BTreeSet::len);
        if !(1..=watched).contains(&self.agree.unwrap_or(1)) {
            return Err(format!("it watches {watched} gauges, so {} cannot agree", self.agree.unwrap_or(1)));
        }
        let (above, clear) = (threshold(self.above)?, threshold(self.clear.unwrap_or(self.above))?);
        if clear > above {
            return Err("`clear` must not be higher than `above`".into());
        }
        Ok(Rule {
            window_ms: self.window_ms()?,
            kind: self.kind.parse::<Kind>().map_err(|error| error.to_string())?,
            name: self.name,
            gauges,
            agree: self.agree,
            take: self.take,
            above,
            clear,
            forget_after: self.forget_after.unwrap_or(FORGET_AFTER_DEFAULT).get(),
            event: self.event.unwrap_or_else(|| "Flood".into()),
            headline: self.headline,
            instruction: self.instruction,
            area: self.area,
            urgency: self.urgency,
            severity: self.severity,
            certainty: self.certainty,
        })
    }

    fn window_ms(&self) -> Result<u64, String> {
        match (self.take, &self.window) {
            (Take::Latest, None) => Ok(0),
            (Take::Latest, Some(_)) => Err("a `window` needs `take = \"rise\"` or `take = \"sum\"`".into()),
            (_, window) => {
                let window = window.as_deref().and_then(|text| humantime::parse_duration(text).ok());
                let window = window.filter(|window| (Duration::from_secs(1)..=WINDOW_MAX).contains(window));
                Ok(window.ok_or("it needs a `window` from a second to a year, such as \"15m\"")?.as_millis()
                    as u64)
            }
        }
    }
}

fn find_gauges(names: &[String], roster: &Roster) -> Result<BTreeSet<SensorId>, String> {
    let mut gauges = BTreeSet::new();
    for name in names {
        let mut named = (0..).map(SensorId).zip(roster.sensors()).filter(|(_, sensor)| sensor.name == *name);
        let (Some((sensor, _)), None) = (named.next(), named.next()) else {
            return Err(format!("the roster does not have exactly one gauge called `{name}`"));
        };
        if !gauges.insert(sensor) {
            return Err(format!("`{name}` is listed twice"));
        }
    }
    Ok(gauges)
}

fn threshold(value: f64) -> Result<Millionths, String> {
    let fits = value.abs() <= THRESHOLD_MAX;
    fits.then(|| Millionths((value * 1e6).round() as i64)).ok_or_else(|| format!("{value} is out of range"))
}
