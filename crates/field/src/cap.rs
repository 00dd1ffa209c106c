//! Alerts in the Common Alerting Protocol 1.2, with the receipts behind them.
//!
//! All but the receipts' seals is derived from the log and the rules, the identifier and the time too.
//! So a receiver that hears one alert from several followers can tell that it is the same.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Receipt, Roster};

use crate::export::{gauge_name, timestamp};
use crate::rules::{
    Alert, Certainty, Moment, Rule, Rules, Severity, Status, Take, Urgency, readings_to_clear,
};

const NAMESPACE: &str = "urn:oasis:names:tc:emergency:cap:1.2";
const RECEIPTS: &str = "Tidewatch receipts";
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

/// A document that is not an alert with receipts.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("this is not a CAP alert with receipts: {0}")]
pub struct NoReceipts(String);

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

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Parameter {
    value_name: &'static str,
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
    let network = hex::encode(roster.charter().network);
    let identify = |at: Moment| format!("tidewatch-{}-{}-{}", &network[..8], at.index, rule.name);
    let (identifier, description) = (identify(alert.at), describe(roster, rule, alert));
    let cleared = alert.clears.is_some();
    let headline = rule.headline.as_deref().unwrap_or(&rule.name);
    let headline = if cleared { format!("All clear: {headline}") } else { headline.into() };
    let mut summary = format!("{headline}. {description}");
    if let (None, readings @ 2..) = (alert.clears, readings_to_clear(alert.recent_clears)) {
        summary += &format!(" A gauge is flapping, and must stay down for {readings} readings to clear.");
    }
    let receipts = serde_json::to_vec(receipts).expect("a receipt has a form in JSON");
    let parameters =
        [("network", network.clone()), ("index", alert.at.index.to_string()), ("rule", rule.name.clone())];
    let info = Info {
        category: "Met",
        event: &rule.event,
        response_type: cleared.then_some("AllClear"),
        urgency: if cleared { Urgency::Past } else { rule.urgency },
        severity: rule.severity,
        certainty: rule.certainty,
        headline,
        description: &description,
        instruction: rule.instruction.as_deref().filter(|_| !cleared),
        parameter: parameters.map(|(value_name, value)| Parameter { value_name, value }),
        resource: Resource {
            resource_desc: RECEIPTS.into(),
            mime_type: "application/json".into(),
            size: receipts.len(),
            deref_uri: STANDARD.encode(&receipts),
        },
        area: Area { area_desc: rule.area.clone().unwrap_or_else(|| roster.name().into()) },
    };
    let document = Document {
        namespace: NAMESPACE,
        identifier: &identifier,
        sender: &rules.sender,
        sent: cap_time(alert.at),
        status: rules.status,
        msg_type: if cleared { "Update" } else { "Alert" },
        scope: "Public",
        references: alert.clears.map(|at| format!("{},{},{}", rules.sender, identify(at), cap_time(at))),
        info,
    };
    let mut xml = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    let mut writer = quick_xml::se::Serializer::new(&mut xml);
    writer.indent(' ', 2);
    document.serialize(writer).expect("every field has a form in XML");
    Message { identifier, summary, xml: xml + "\n" }
}

/// The receipts inside an alert. They are not checked.
pub fn receipts(xml: &str) -> Result<Vec<Receipt>, NoReceipts> {
    #[derive(Deserialize)]
    struct Alert {
        info: Carrier,
    }
    #[derive(Deserialize)]
    struct Carrier {
        resource: Resource,
    }
    let no = |error: &dyn std::error::Error| NoReceipts(error.to_string());
    let alert: Alert = quick_xml::de::from_str(xml).map_err(|error| no(&error))?;
    let json = STANDARD.decode(alert.info.resource.deref_uri.trim()).map_err(|error| no(&error))?;
    serde_json::from_slice(&json).map_err(|error| no(&error))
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
        Some(_) => format!("back to {}{unit} or less", rule.clear),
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
    format!("{}-00:00", timestamp(at.time_ms).split('.').next().unwrap_or_default())
}
