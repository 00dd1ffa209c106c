//! One rule as its file states it, and what makes it sound.

mod enrolled;
mod futile;
mod terms;
mod threshold;

use std::collections::BTreeMap;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use tidewatch_proof::{Kind, LogTime, Measurement, Reading, Roster, SensorId};

use self::enrolled::Enrolled;
pub(crate) use self::enrolled::NEWEST;
pub(crate) use self::terms::{PATIENCE_MS, Terms};
pub use self::threshold::Limits;
use self::threshold::Threshold;
use crate::{Certainty, SLACK_MS, Severity, Urgency};

const NAME_BYTES_MAX: usize = 64;
const SECONDS_MAX: u64 = 366 * 86_400;

/// One condition, and the words to raise it with.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// Letters, digits, `-` and `_`. It is part of each alert's identifier and topic.
    pub name: String,
    /// The gauges watched, with their names.
    #[serde(default, deserialize_with = "gauges")]
    pub gauges: BTreeMap<SensorId, String>,
    #[serde(skip)]
    pub(crate) enrolled: Enrolled,
    /// How many must be above the threshold together, or `None` for an alert from each alone.
    pub agree: Option<usize>,
    /// The measurement watched.
    #[serde(deserialize_with = "kind")]
    pub kind: Kind,
    /// The least and the greatest value that a working gauge gives, if the kind's own limits do not fit.
    valid: Option<(f64, f64)>,
    /// What is made of it.
    #[serde(default)]
    pub take: Take,
    /// Over how long; 0 for [`Take::Latest`].
    #[serde(rename = "window", default, deserialize_with = "millis")]
    pub window_ms: i64,
    pub(crate) above: Option<Threshold>,
    pub(crate) below: Option<Threshold>,
    pub(crate) clear: Option<Threshold>,
    /// For how long the figure must stay at the clearing level or below, before the gauge is low.
    #[serde(rename = "hold", default, deserialize_with = "millis")]
    pub hold_ms: i64,
    /// The longest time that may pass after a reading before the next one counts as missing.
    #[serde(rename = "silent_after", default, deserialize_with = "some_millis")]
    pub silent_after_ms: Option<i64>,
    /// The kind of event, if it is not a flood.
    pub event: Option<String>,
    /// One line for the public.
    pub headline: Option<String>,
    /// What to do.
    pub instruction: Option<String>,
    /// The place concerned.
    pub area: Option<String>,
    /// Its outline, as latitudes and longitudes. Without one, it is a circle around each gauge that has a place.
    pub polygon: Option<Vec<(f64, f64)>>,
    /// The radius of those circles.
    #[serde(default = "default_radius")]
    pub radius_km: f64,
    /// How long after its date a document expires.
    #[serde(rename = "expires_after", default = "three_days", deserialize_with = "millis")]
    pub expires_after_ms: i64,
    /// How soon to act.
    #[serde(default)]
    pub urgency: Urgency,
    /// How bad it is.
    #[serde(default)]
    pub severity: Severity,
    /// How sure it is.
    #[serde(default)]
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
    /// How many of its periods have passed, by log time, since its last valid value.
    Silence,
}

impl Rule {
    /// How far back in log time its answer depends on readings, given which gauges were high or low.
    pub fn reach_ms(&self) -> i64 {
        let limit_ms = self.silent_after_ms.unwrap_or(PATIENCE_MS.max(self.enrolled.limit_ms_max));
        self.window_ms + self.hold_ms + 2 * limit_ms + self.enrolled.silence_ms_max
    }

    /// All that decides when it holds, as text to compare. Its name and wording are left out.
    pub fn condition(&self) -> String {
        let gauges = Vec::from_iter(self.gauges.keys().map(|id| id.0).filter(|_| !self.enrolled.is_all));
        let shared = self.shared_limits().map(|it| vec![it]);
        let limits = shared.unwrap_or_else(|| self.gauges.keys().map(|id| self.limits(*id)).collect());
        let test = Vec::from_iter(limits.iter().map(|it| (it.above.0, it.clear.0)));
        let times = (self.window_ms, self.hold_ms, self.silent_after_ms.unwrap_or(0));
        format!("{:?}", (gauges, self.agree, self.measure(), self.valid, test, times))
    }

    /// The value in a reading that it watches. An import of old records has none.
    pub fn measured<'a>(&self, reading: &'a Reading) -> Option<&'a Measurement> {
        reading.measurements.iter().find(|it| it.kind == self.kind).filter(|_| !reading.is_import())
    }

    /// Whether a reading is neither invalid nor dated after its log time.
    pub fn is_credible(&self, reading: &Reading, logged: LogTime) -> bool {
        self.measured(reading).is_none_or(|it| self.is_valid(it))
            && logged.unix_ms().is_none_or(|ms| reading.time_ms <= ms + SLACK_MS as u64)
    }

    /// Whether this can be a measurement. Any other value counts as a reading that was lost.
    pub(crate) fn is_valid(&self, measured: &Measurement) -> bool {
        match self.valid {
            Some((least, most)) => (least..=most).contains(&measured.to_f64()),
            None => measured.is_plausible(),
        }
    }

    pub(crate) fn check(&mut self, roster: &Roster) -> Result<(), String> {
        self.enrolled.is_all = self.gauges.is_empty();
        self.follow(roster);
        // Signatures cover a gauge's id and not its name. So a rule gives both, and a roster that differs is refused.
        // An earlier name will do, since the authority has signed each change from it.
        let is_misnamed =
            |(id, name): &(&SensorId, &String)| roster.sensor_records(**id).all(|(_, it)| it.name != **name);
        let is_plain = self.name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
        let (watched, agree) = (self.gauges.len(), self.agree.unwrap_or(1));
        let wording = [&self.event, &self.headline, &self.instruction, &self.area];
        let is_place = |place: &(f64, f64)| matches!(place, (-90.0..=90.0, -180.0..=180.0));
        let sides = |corners: &[_]| {
            corners.iter().zip(corners.iter().cycle().skip(1)).filter(|(a, b)| a != b).count()
        };
        Err(if !is_plain || !(1..=NAME_BYTES_MAX).contains(&self.name.len()) {
            format!("a name is 1 to {NAME_BYTES_MAX} letters, digits, - and _")
        } else if let Some((id, name)) = self.gauges.iter().find(is_misnamed) {
            format!("gauge {id} is not called `{name}` in this roster: find out which file is right")
        } else if let Some(id) =
            self.gauges.keys().find(|id| roster.sensor(**id).is_some_and(|it| it.officer))
        {
            format!("sensor {id} is an officer, and no gauge")
        } else if !(1..=watched).contains(&agree) {
            format!("it watches {watched} gauges, so {agree} cannot agree")
        } else if self.valid.is_some_and(|(least, most)| (least..most).is_empty()) {
            "`valid` is the least value and then the greatest, as in [-1, 12]".into()
        } else if wording.into_iter().flatten().any(|text| text.contains(is_not_xml)) {
            "its wording has a control character, which an alert document cannot hold".into()
        } else if let Err(why) = self.check_thresholds() {
            why.into()
        } else if self
            .polygon
            .as_ref()
            .is_some_and(|corners| sides(corners) < 3 || !corners.iter().all(is_place))
        {
            "a `polygon` is three corners or more, each a latitude and then a longitude".into()
        } else if !(0.0..=1_000.0).contains(&self.radius_km) {
            "`radius_km` is from 0 to 1000".into()
        } else if matches!(self.take, Take::Rise | Take::Sum) == (self.window_ms == 0) {
            "a rise or a sum needs a `window`, and a `window` needs one of those as its `take`".into()
        } else {
            return Ok(());
        })
    }
}

/// Whether XML has no way to write this character, not even as an escape.
pub fn is_not_xml(c: char) -> bool {
    matches!(c, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}')
}

fn default_radius() -> f64 {
    2.0
}

/// A document is not renewed, so it should outlast most floods.
fn three_days() -> i64 {
    3 * 86_400_000
}

fn millis<'a, D: Deserializer<'a>>(written: D) -> Result<i64, D::Error> {
    let time = crate::duration::parse(&String::deserialize(written)?);
    let form = "a time is from a second to a year, such as 15m";
    let time = time.map_err(|why| Error::custom(format!("{form}: {why}")))?;
    (1..=SECONDS_MAX)
        .contains(&time.as_secs())
        .then_some(time.as_millis() as i64)
        .ok_or_else(|| Error::custom(form))
}

fn some_millis<'a, D: Deserializer<'a>>(written: D) -> Result<Option<i64>, D::Error> {
    millis(written).map(Some)
}

fn kind<'a, D: Deserializer<'a>>(written: D) -> Result<Kind, D::Error> {
    String::deserialize(written)?.parse().map_err(Error::custom)
}

fn gauges<'a, D: Deserializer<'a>>(written: D) -> Result<BTreeMap<SensorId, String>, D::Error> {
    let form = "give each gauge once, with its id, as in { weir = 7 }: see tidewatch roster check --gauges";
    let written = BTreeMap::<String, SensorId>::deserialize(written).unwrap_or_default();
    let gauges: BTreeMap<_, _> = written.iter().map(|(name, id)| (*id, name.clone())).collect();
    (gauges.len() == written.len().max(1)).then_some(gauges).ok_or_else(|| Error::custom(form))
}
