//! Alerts in the Common Alerting Protocol 1.2, with the receipts behind them.
//!
//! All but the receipts' seals is derived from the log and the rules, the identifier and the time too.
//! So a receiver that hears one alert from several followers can tell that it is the same.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tidewatch_proof::{Receipt, Roster, SensorId};
use tidewatch_rules::{Alert, Certainty, Rule, Rules, Severity, Status, Take, Urgency, VERSION};

use crate::export::{TIME_MS_MAX, gauge_name, timestamp};
use crate::xml::{self, Element};

pub(crate) const NAMESPACE: &str = "urn:oasis:names:tc:emergency:cap:1.2";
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

/// A reading's index and date.
pub type At = (u64, u64);

/// What differs between the documents of one rule, but for their receipts. Bookmarks store it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    /// The rule's name.
    pub rule: String,
    /// The gauge whose own document it is, or `None` under a rule of agreement.
    pub gauge: Option<SensorId>,
    /// The reading that tipped the rule.
    pub at: At,
    /// For an all-clear: those that raised the alerts which it ends.
    pub clears: Vec<At>,
    /// The indices of the readings behind it.
    pub evidence: Vec<u64>,
    /// What was found, by the thresholds of that time.
    pub description: String,
    /// The version of the rules, and the index from which they give this document, if the log alone does.
    pub origin: Option<(u32, u64)>,
}

/// An alert as it arrived. Nothing in it has been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Received {
    /// What it says. Its gauge is left open.
    pub claim: Draft,
    /// Its receipts, or none if a forwarder has taken them out.
    pub receipts: Vec<Receipt>,
    pub(crate) elements: Vec<Element>,
}

/// A document that no follower can have written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("this is not a follower's CAP alert: {0}")]
pub struct NotAnAlert(String);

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
    parameter: Vec<Parameter>,
    resource: Resource,
    area: Area,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Parameter {
    value_name: String,
    value: String,
}

#[derive(Serialize)]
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

impl Draft {
    /// For an alert of this rule.
    pub fn new(roster: &Roster, rule: &Rule, alert: Alert) -> Self {
        Self {
            description: describe(roster, rule, &alert),
            rule: rule.name.clone(),
            gauge: alert.gauge,
            at: (alert.at.index, alert.at.time_ms),
            clears: alert.clears.iter().map(|at| (at.index, at.time_ms)).collect(),
            evidence: alert.evidence,
            origin: alert.from.map(|from| (VERSION, from)),
        }
    }

    /// Its document, with the receipts of its evidence.
    ///
    /// # Panics
    /// If its rule is not among `rules`.
    pub fn message(&self, roster: &Roster, rules: &Rules, receipts: &[Receipt]) -> Message {
        let rule = rules.rules.iter().find(|rule| rule.name == self.rule).expect("the caller has its rule");
        let summary = format!("{}. {}", headline(rule, !self.clears.is_empty()), self.description);
        let xml = write(roster, rules, rule, self, receipts);
        Message { identifier: identifier(roster, &self.rule, self.at.0), summary, xml }
    }
}

impl Received {
    /// Reads a follower's document, in any layout.
    pub fn parse(xml: &str) -> Result<Self, NotAnAlert> {
        Self::read(xml).map_err(|error| NotAnAlert(error.to_string()))
    }

    fn read(xml: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let mut elements = xml::elements(xml, NAMESPACE)?;
        for wrapped in elements.iter_mut().filter(|it| it.name == "derefUri") {
            wrapped.text.retain(|c| !c.is_ascii_whitespace());
        }
        let text = |name| elements.iter().find(|it| it.name == name).map(|it| &*it.text);
        let parameter = |name| {
            let pair = elements.windows(2).find(|pair| pair[0].name == "valueName" && pair[0].text == name);
            pair.map(|pair| &*pair[1].text).ok_or_else(|| format!("it has no parameter `{name}`"))
        };
        let receipts: Vec<Receipt> = match text("derefUri") {
            Some(encoded) => serde_json::from_slice(&STANDARD.decode(encoded)?)?,
            None => Vec::new(),
        };
        let clears = text("references").unwrap_or_default().split_whitespace().map(referred_to);
        let claim = Draft {
            rule: parameter("rule")?.into(),
            gauge: None,
            at: (parameter("index")?.parse()?, text("sent").and_then(millis).ok_or("its `sent` is no time")?),
            clears: clears.collect::<Option<_>>().ok_or("its `references` are malformed")?,
            evidence: receipts.iter().map(|receipt| receipt.index).collect(),
            description: text("description").unwrap_or_default().into(),
            origin: match parameter("rulesVersion") {
                Ok(version) => Some((version.parse()?, parameter("from")?.parse()?)),
                Err(_) => None,
            },
        };
        Ok(Self { claim, receipts, elements })
    }
}

fn referred_to(reference: &str) -> Option<At> {
    let mut parts = reference.split(',').skip(1);
    Some((parts.next()?.split('-').nth(2)?.parse().ok()?, millis(parts.next()?)?))
}

fn millis(cap_time: &str) -> Option<u64> {
    let time = humantime::parse_rfc3339(&cap_time.replace("-00:00", "Z")).ok()?;
    Some(time.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
}

fn write(roster: &Roster, rules: &Rules, rule: &Rule, draft: &Draft, receipts: &[Receipt]) -> String {
    let (at, network, cleared) = (draft.at, hex::encode(roster.params().network), !draft.clears.is_empty());
    let reference =
        |at: &At| format!("{},{},{}", rules.sender, identifier(roster, &rule.name, at.0), cap_time(*at));
    let references = cleared.then(|| Vec::from_iter(draft.clears.iter().map(reference)).join(" "));
    let receipts = serde_json::to_vec(receipts).expect("a receipt has a form in JSON");
    let mut parameters = vec![("network", network), ("index", at.0.to_string()), ("rule", rule.name.clone())];
    if let Some((version, from)) = draft.origin {
        parameters.extend([("rulesVersion", version.to_string()), ("from", from.to_string())]);
    }
    let info = Info {
        category: "Met",
        event: rule.event.as_deref().unwrap_or("Flood"),
        response_type: cleared.then_some("AllClear"),
        urgency: if cleared { Urgency::Past } else { rule.urgency },
        severity: rule.severity,
        certainty: rule.certainty,
        headline: headline(rule, cleared),
        description: &draft.description,
        instruction: rule.instruction.as_deref().filter(|_| !cleared),
        parameter: parameters
            .into_iter()
            .map(|(name, value)| Parameter { value_name: name.into(), value })
            .collect(),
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
        identifier: &identifier(roster, &rule.name, at.0),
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

pub(crate) fn identifier(roster: &Roster, rule: &str, index: u64) -> String {
    format!("tidewatch-{}-{index}-{rule}", hex::encode(&roster.params().network[..4]))
}

fn headline(rule: &Rule, cleared: bool) -> String {
    let headline = rule.headline.as_deref().unwrap_or(&rule.name);
    if cleared { format!("All clear: {headline}") } else { headline.into() }
}

/// As in `The level is above 2.5 m at gauge-3 (2.61 m), gauge-4 (2.7 m).`
fn describe(roster: &Roster, rule: &Rule, alert: &Alert) -> String {
    let unit = rule.kind.unit().map(|unit| format!(" {unit}")).unwrap_or_default();
    let window = humantime::format_duration(std::time::Duration::from_millis(rule.window_ms as u64));
    let subject = match rule.take {
        Take::Latest => format!("The {}", rule.kind),
        Take::Rise => format!("The rise in {} over {window}", rule.kind),
        Take::Sum => format!("The {} over {window}", rule.kind),
    };
    let test = match alert.is_all_clear() {
        false => format!("above {}{unit}", rule.above),
        true => format!("back to {}{unit} or less", rule.clear()),
    };
    let named = alert.gauges.iter().take(NAMED_MAX);
    let mut gauges: Vec<_> =
        named.map(|(sensor, figure)| format!("{} ({figure}{unit})", gauge_name(roster, *sensor))).collect();
    if alert.gauges.len() > NAMED_MAX {
        gauges.push(format!("{} more", alert.gauges.len() - NAMED_MAX));
    }
    let tally = rule.agree.filter(|_| alert.is_all_clear());
    let tally = tally.map(|agree| format!(" Fewer than {agree} gauges now agree.")).unwrap_or_default();
    format!("{subject} is {test} at {}.{tally}", gauges.join(", "))
}

/// CAP wants whole seconds, and writes UTC as `-00:00`.
fn cap_time((_, time_ms): At) -> String {
    format!("{}-00:00", timestamp(time_ms.min(TIME_MS_MAX)).split('.').next().unwrap_or_default())
}
