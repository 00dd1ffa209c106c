//! Alerts in the Common Alerting Protocol 1.2, with the receipts behind them.
//!
//! All but the receipts' seals is derived from the log and the rules, the identifier and the time too.
//! So a receiver that hears one alert from several followers can tell that it is the same.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Receipt, Roster};

use crate::export::{TIME_MS_MAX, gauge_name, timestamp};
use crate::rules::{Alert, Certainty, Moment, Rule, Rules, Severity, Status, Take, Urgency};

const NAMESPACE: &str = "urn:oasis:names:tc:emergency:cap:1.2";
/// The most gauges that a description names.
const NAMED_MAX: usize = 16;

/// An alert, ready to send.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Message {
    /// Its CAP identifier, which is also a safe name for a file.
    pub identifier: String,
    /// One line for people.
    pub summary: String,
    /// The CAP document.
    pub xml: String,
}

/// An alert as it arrived. Nothing in it has been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Received {
    /// The whole document.
    pub xml: String,
    /// The name of the rule that it says raised it.
    pub rule: String,
    /// For an all-clear: the alert that it says it clears.
    pub references: Option<String>,
    /// Its receipts: at least one.
    pub receipts: Vec<Receipt>,
    description: String,
}

/// A document that is not an alert with receipts.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("this is not a CAP alert with receipts: {0}")]
pub struct NoReceipts(String);

/// What differs between the documents of one rule.
struct Particulars<'a> {
    at: Moment,
    references: Option<String>,
    description: String,
    receipts: &'a [Receipt],
}

// CAP fixes the order of elements, and these fields are in that order.
#[derive(Serialize)]
#[serde(rename = "alert", rename_all = "camelCase")]
struct Document<'a> {
    #[serde(rename = "@xmlns")]
    namespace: &'a str,
    identifier: &'a str,
    sender: &'a str,
    sent: String,
    status: Status,
    msg_type: &'a str,
    scope: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    references: Option<String>,
    info: Info<'a>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Info<'a> {
    category: &'a str,
    event: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    response_type: Option<&'a str>,
    urgency: Urgency,
    severity: Severity,
    certainty: Certainty,
    headline: String,
    description: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    instruction: Option<&'a str>,
    parameter: [Parameter; 3],
    resource: Resource,
    area: Area,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Parameter {
    value_name: String,
    value: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Resource {
    resource_desc: String,
    mime_type: String,
    size: usize,
    deref_uri: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Area {
    area_desc: String,
}

/// Writes an alert that `rules` raised, with the receipts of its evidence.
pub fn message(roster: &Roster, rules: &Rules, alert: &Alert, receipts: &[Receipt]) -> Message {
    let rule = &rules.rules[alert.rule];
    let description = describe(roster, rule, alert);
    let reference =
        |at: Moment| format!("{},{},{}", rules.sender, identifier(roster, rule, at.index), cap_time(at));
    let summary = format!("{}. {description}", headline(rule, alert.clears.is_some()));
    let particulars =
        Particulars { at: alert.at, references: alert.clears.map(reference), description, receipts };
    let xml = write(roster, rules, rule, particulars);
    Message { identifier: identifier(roster, rule, alert.at.index), summary, xml }
}

impl Received {
    /// Reads an alert that [`message`] could have written.
    pub fn parse(xml: &str) -> Result<Self, NoReceipts> {
        #[derive(Deserialize)]
        struct Alert {
            references: Option<String>,
            info: Body,
        }
        #[derive(Deserialize)]
        struct Body {
            description: String,
            parameter: Vec<Parameter>,
            resource: Resource,
        }
        let no = |error: &dyn std::error::Error| NoReceipts(error.to_string());
        let Alert { references, info } = quick_xml::de::from_str(xml).map_err(|error| no(&error))?;
        let json = STANDARD.decode(info.resource.deref_uri.trim()).map_err(|error| no(&error))?;
        let receipts: Vec<Receipt> = serde_json::from_slice(&json).map_err(|error| no(&error))?;
        let rule = info.parameter.into_iter().find(|parameter| parameter.value_name == "rule");
        let rule = rule.ok_or_else(|| NoReceipts("it names no rule".into()))?.value;
        if receipts.is_empty() {
            return Err(NoReceipts("it has none".into()));
        }
        Ok(Self { xml: xml.into(), rule, references, receipts, description: info.description })
    }

    /// The document that `rule` gives at `at`, if what this one says of earlier readings is taken on trust.
    pub(crate) fn reworded(&self, roster: &Roster, rules: &Rules, rule: &Rule, at: Moment) -> String {
        let (references, description) = (self.references.clone(), self.description.clone());
        write(roster, rules, rule, Particulars { at, references, description, receipts: &self.receipts })
    }

    /// For an all-clear: the reading that is said to have raised its alert, with its time in whole seconds.
    pub fn named(&self) -> Option<Moment> {
        let mut parts = self.references.as_ref()?.rsplit(',');
        let time = humantime::parse_rfc3339(&parts.next()?.replace("-00:00", "Z")).ok()?;
        let time_ms = time.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64;
        Some(Moment { index: parts.next()?.split('-').nth(2)?.parse().ok()?, time_ms })
    }

    /// The receipt of the reading that is said to have tipped the rule.
    pub fn tipping(&self) -> &Receipt {
        &self.receipts[0]
    }
}

fn write(roster: &Roster, rules: &Rules, rule: &Rule, particulars: Particulars) -> String {
    let Particulars { at, references, description, receipts } = particulars;
    let (network, cleared) = (hex::encode(roster.params().network), references.is_some());
    let receipts = serde_json::to_vec(receipts).expect("a receipt has a form in JSON");
    let parameters = [("network", network), ("index", at.index.to_string()), ("rule", rule.name.clone())];
    let info = Info {
        category: "Met",
        event: rule.event.as_deref().unwrap_or("Flood"),
        response_type: cleared.then_some("AllClear"),
        urgency: if cleared { Urgency::Past } else { rule.urgency },
        severity: rule.severity,
        certainty: rule.certainty,
        headline: headline(rule, cleared),
        description: &description,
        instruction: rule.instruction.as_deref().filter(|_| !cleared),
        parameter: parameters.map(|(name, value)| Parameter { value_name: name.into(), value }),
        resource: Resource {
            resource_desc: "Tidewatch receipts".into(),
            mime_type: "application/json".into(),
            size: receipts.len(),
            deref_uri: STANDARD.encode(&receipts),
        },
        area: Area { area_desc: rule.area.clone().unwrap_or_else(|| roster.name().into()) },
    };
    let document = Document {
        namespace: NAMESPACE,
        identifier: &identifier(roster, rule, at.index),
        sender: &rules.sender,
        sent: cap_time(at),
        status: rules.status,
        msg_type: if cleared { "Update" } else { "Alert" },
        scope: "Public",
        references,
        info,
    };
    let mut xml = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    let mut writer = quick_xml::se::Serializer::new(&mut xml);
    writer.indent(' ', 2);
    document.serialize(writer).expect("every field has a form in XML");
    xml + "\n"
}

pub(crate) fn identifier(roster: &Roster, rule: &Rule, index: u64) -> String {
    format!("tidewatch-{}-{index}-{}", hex::encode(&roster.params().network[..4]), rule.name)
}

fn headline(rule: &Rule, cleared: bool) -> String {
    let headline = rule.headline.as_deref().unwrap_or(&rule.name);
    if cleared { format!("All clear: {headline}") } else { headline.into() }
}

/// As in `The level is above 2.5 m at gauge-3 (2.61 m), gauge-4 (2.7 m).`
fn describe(roster: &Roster, rule: &Rule, alert: &Alert) -> String {
    let unit = rule.kind.unit().map(|unit| format!(" {unit}")).unwrap_or_default();
    let window = humantime::format_duration(std::time::Duration::from_millis(rule.window_ms));
    let subject = match rule.take {
        Take::Latest => format!("The {}", rule.kind),
        Take::Rise => format!("The rise in {} over {window}", rule.kind),
        Take::Sum => format!("The {} over {window}", rule.kind),
    };
    let test = match alert.clears {
        None => format!("above {}{unit}", rule.above),
        Some(_) => format!("back to {}{unit} or less", rule.clear()),
    };
    let named = alert.gauges.iter().take(NAMED_MAX);
    let mut gauges: Vec<_> =
        named.map(|(sensor, figure)| format!("{} ({figure}{unit})", gauge_name(roster, *sensor))).collect();
    if alert.gauges.len() > NAMED_MAX {
        gauges.push(format!("{} more", alert.gauges.len() - NAMED_MAX));
    }
    let tally = rule.agree.filter(|_| alert.clears.is_some());
    let tally = tally.map(|agree| format!(" Fewer than {agree} gauges now agree.")).unwrap_or_default();
    format!("{subject} is {test} at {}.{tally}", gauges.join(", "))
}

/// CAP wants whole seconds, and writes UTC as `-00:00`.
fn cap_time(at: Moment) -> String {
    format!("{}-00:00", timestamp(at.time_ms.min(TIME_MS_MAX)).split('.').next().unwrap_or_default())
}
