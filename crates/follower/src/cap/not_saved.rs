//! The documents of alerts whose readings are not saved. They have gauges' signatures in place of receipts.
//!
//! No all-clear ever names one. So each expires soon, and is followed by another while the gauge stays high.

use tidewatch_proof::{Reading, Roster, Unsealed};
use tidewatch_rules::{Alert, EVIDENCE_MAX, Millionths, Moment, Rule, Rules};

use super::{
    Area, Document, Draft, Info, Message, NAMESPACE, NotAnAlert, Parameter, cap_time, headline, json,
};
use crate::xml;

const LIFE_MS_MAX: u64 = 3_600_000;
const PARAMETER: &str = "notSaved";

/// A reading that shows its gauge high.
pub(crate) struct Showing<'a> {
    pub(crate) signed: &'a Unsealed,
    pub(crate) reading: &'a Reading,
    pub(crate) figure: Millionths,
    /// Its date, with any known error of its gauge's clock taken out.
    pub(crate) made_ms: u64,
}

/// The readings that a document carries, unchecked, if it says that they are not saved.
pub fn readings_in(xml: &str) -> Result<Option<Vec<Unsealed>>, NotAnAlert> {
    let elements = xml::elements(xml, NAMESPACE).map_err(|why| NotAnAlert(why.to_string()))?;
    let pair = elements.windows(2).find(|pair| pair[0].name == "valueName" && pair[0].text == PARAMETER);
    pair.map(|pair| serde_json::from_str(&pair[1].text))
        .transpose()
        .map_err(|why| NotAnAlert(why.to_string()))
}

pub(crate) fn life_ms(rule: &Rule) -> u64 {
    LIFE_MS_MAX.min(rule.expires_after_ms as u64)
}

pub(crate) fn message(roster: &Roster, rules: &Rules, rule: &Rule, mut shown: Vec<Showing>) -> Message {
    shown.sort_by_key(|it| std::cmp::Reverse(it.made_ms));
    let (&Reading { sensor, number, .. }, time_ms, network) =
        (shown[0].reading, shown[0].made_ms, hex::encode(roster.params().network));
    let alert = Alert {
        gauge: rule.agree.is_none().then_some(sensor),
        at: Moment { index: u64::MAX - 1, row: 0, turn: 0, time_ms },
        clears: Vec::new(),
        updates: Vec::new(),
        gauges: shown.iter().map(|it| (it.reading.sensor, it.figure)).collect(),
        evidence: Vec::new(),
        from: None,
    };
    let (draft, headline) =
        (Draft::new(roster, rule, alert), format!("{} (not saved)", headline(rule, false)));
    let identifier = format!("tidewatch-{}-notsaved.{sensor}.{number}-{}", &network[..8], rule.name);
    let description = format!(
        "{} The gauges have signed these readings, but the log has not saved them.",
        draft.description
    );
    let signed = json(Vec::from_iter(shown.iter().take(EVIDENCE_MAX).map(|it| it.signed)));
    let parameters = [("network", network), ("rule", rule.name.clone()), (PARAMETER, signed)];
    let info = Info {
        expires: Some(cap_time(time_ms + life_ms(rule))),
        headline: headline.clone(),
        parameter: parameters.map(|(name, value)| Parameter { value_name: name.into(), value }).into(),
        ..Info::new(rule, &description, Area::of(roster, rule, &draft))
    };
    let xml = Document::new(rules, &identifier, time_ms, info).to_xml();
    Message { identifier, summary: format!("{headline}. {description}"), xml }
}
