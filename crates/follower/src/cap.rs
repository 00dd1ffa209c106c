//! Alerts in the Common Alerting Protocol 1.2, with the receipts behind them.
//!
//! All but the receipts' seals is derived from the log and the rules, the identifier and the time too.
//! So a receiver that hears one alert from several followers can tell that it is the same.

pub mod not_saved;

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Receipt, Roster, SensorId, TimeProof};
use tidewatch_rules::{
    Alert, Certainty, Limits, Moment, Rule, Rules, Severity, Status, Take, Urgency, VERSION, is_not_xml,
};

use crate::export::{TIME_MS_MAX, gauge_name, timestamp};
use crate::xml::{self, Element};

pub(crate) const NAMESPACE: &str = "urn:oasis:names:tc:emergency:cap:1.2";
/// The most gauges that a description names.
const NAMED_MAX: usize = 16;
/// The most circles in an area. More gauges get one box around them all.
const CIRCLES_MAX: usize = 64;
/// From this version of the rules on, a stored draft ends with its `updates`.
const UPDATES_SINCE: u32 = 7;
/// A reading is late if it was logged after one part in so many of its document's life.
const LATE_PARTS: u64 = 10;
/// What precedes the turn in an identifier.
const AGAIN: &str = ".again";
/// Stands for the index in a [`Draft::origin`] if the log alone does not give the document.
pub const INHERITED: u64 = u64::MAX;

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

/// What differs between the documents of one rule, but for their receipts. Bookmarks store it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Draft {
    /// The rule's name.
    pub rule: String,
    /// The gauge whose own document it is, or `None` under a rule of agreement.
    pub gauge: Option<SensorId>,
    /// The reading that tipped the rule.
    pub at: Moment,
    /// For an all-clear: those that raised the alerts which it ends.
    pub clears: Vec<Moment>,
    /// For a further flood: those that raised the alerts which still stand.
    pub updates: Vec<Moment>,
    /// The indices of the readings behind it.
    pub evidence: Vec<u64>,
    /// What was found, by the thresholds of that time.
    pub description: String,
    /// The version of the rules, and the index from which they give this document or else [`INHERITED`]. Release 0.1.0
    /// named neither.
    pub origin: Option<(u32, u64)>,
}

/// An alert as it arrived. Nothing in it has been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Received {
    /// What it says. Its gauge is left open.
    pub claim: Draft,
    /// Its receipts. If a forwarder has taken them out, that of the tipping reading is left, unless it is an old document.
    pub receipts: Vec<Receipt>,
    /// Whether a forwarder has.
    pub is_stripped: bool,
    /// When the tipping reading was logged. Documents of earlier releases may not say.
    pub logged: Option<TimeProof>,
    /// When it was sealed, if its life counts from that.
    pub sealing: Option<Sealing>,
    pub(crate) elements: Vec<Element>,
}

/// The first mark that dates a reading's round, and the mark before that. The first rounds after an outage carry a log time
/// from before it, so only these show when such a reading was saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealing(pub [Receipt; 2]);

/// What a document's identifier says.
pub struct Identifier<'a> {
    /// The rule's name.
    pub rule: &'a str,
    /// Whether it is that of an alert of silence.
    pub is_silence: bool,
    /// The reading that tipped the rule.
    pub tipped: Tipped,
}

/// How an identifier names a reading.
#[derive(Clone, Copy)]
pub enum Tipped {
    /// By its index and row.
    At(u64, u8),
    /// By its gauge, since it is not in the log.
    NotSaved(SensorId),
}

/// A document that no follower can have written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("this is not a follower's CAP alert: {0}")]
pub struct NotAnAlert(String);

/// The parameter `receipt`.
#[derive(Serialize, Deserialize)]
struct Tipping {
    #[serde(flatten)]
    receipt: Receipt,
    /// That of the mark which dates its reading.
    #[serde(skip_serializing_if = "Option::is_none")]
    mark: Option<Receipt>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sealing: Option<Sealing>,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    expires: Option<String>,
    headline: String,
    description: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    instruction: Option<&'a str>,
    parameter: Vec<Parameter>,
    #[serde(skip_serializing_if = "Option::is_none")]
    resource: Option<Resource>,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    polygon: Option<String>,
    circle: Vec<String>,
}

impl Draft {
    /// For an alert of this rule.
    pub fn new(roster: &Roster, rule: &Rule, mut alert: Alert) -> Self {
        // Several of its readings may be in one pack.
        let mut cited = BTreeSet::new();
        alert.evidence.retain(|index| cited.insert(*index));
        Self {
            description: describe(roster, rule, &alert),
            rule: rule.name.clone(),
            gauge: alert.gauge,
            at: alert.at,
            clears: alert.clears,
            updates: alert.updates,
            evidence: alert.evidence,
            origin: Some((VERSION, alert.from.unwrap_or(INHERITED))),
        }
    }

    /// The index from which the rules are said to give it.
    pub fn from(&self) -> Option<u64> {
        self.origin.map(|(_, from)| from).filter(|from| *from != INHERITED)
    }

    /// Whether an earlier version of the rules is said to give it, which this program does not have.
    pub fn is_of_earlier_rules(&self) -> bool {
        !self.is_since(VERSION)
    }

    fn is_since(&self, version: u32) -> bool {
        self.origin.is_some_and(|(own, _)| own >= version)
    }

    /// Its document, with the receipts of its evidence, and that of the `mark` which dates the tipping reading.
    ///
    /// # Panics
    /// If its rule is not among `rules`.
    pub fn message(
        &self,
        roster: &Roster,
        rules: &Rules,
        receipts: &[Receipt],
        mark: Option<&Receipt>,
    ) -> Message {
        self.message_sealed(roster, rules, receipts, (mark, None))
    }

    /// Whether its life would count from this time, were that when its reading was sealed.
    pub(crate) fn is_late_at(&self, rules: &Rules, mark: &Receipt, time_ms: u64) -> bool {
        let is_late = |rule| is_late(rule, life_begins_ms(rule, self.at, [logged_ms(mark), None]), time_ms);
        rules.rules.iter().find(|rule| rule.name == self.rule).is_some_and(is_late)
    }

    /// The same document with the proof of when that reading was sealed, if that lengthens its life.
    pub fn message_sealed(
        &self,
        roster: &Roster,
        rules: &Rules,
        receipts: &[Receipt],
        (mark, sealing): (Option<&Receipt>, Option<&Sealing>),
    ) -> Message {
        let counts = |it: &&Sealing| {
            mark.is_some_and(|mark| it.time_ms(mark).is_some_and(|ms| self.is_late_at(rules, mark, ms)))
        };
        let rule = rules.rules.iter().find(|rule| rule.name == self.rule).expect("the caller has its rule");
        let summary = format!("{}. {}", headline(rule, !self.clears.is_empty()), self.description);
        let xml = write(roster, rules, rule, self, receipts, (mark, sealing.filter(counts)));
        Message { identifier: identifier(roster, rule, self.at, self.clears.is_empty()), summary, xml }
    }
}

impl Sealing {
    /// When this mark's round was sealed, unless these are not the first to show it. Any later mark would give a longer life.
    pub(crate) fn time_ms(&self, mark: &Receipt) -> Option<u64> {
        let (Self([before, first]), round) = (self, mark.entry.mark()?.round);
        let (earlier, later) = (before.entry.mark()?, first.entry.mark()?);
        let is_first = later.previous == Some(before.index) && earlier.dated < round && round <= later.dated;
        later.time.unix_ms().filter(|_| is_first)
    }
}

impl BorshSerialize for Draft {
    fn serialize<W: Write>(&self, out: &mut W) -> io::Result<()> {
        let Self { rule, gauge, at, clears, updates, evidence, description, origin } = self;
        BorshSerialize::serialize(&(rule, gauge, at, clears, evidence, description, origin), out)?;
        if self.is_since(UPDATES_SINCE) { updates.serialize(out) } else { Ok(()) }
    }
}

impl BorshDeserialize for Draft {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let (rule, gauge, at, clears, evidence, description, origin) =
            BorshDeserialize::deserialize_reader(from)?;
        let mut draft = Self { rule, gauge, at, clears, updates: Vec::new(), evidence, description, origin };
        if draft.is_since(UPDATES_SINCE) {
            draft.updates = Vec::deserialize_reader(from)?;
        }
        Ok(draft)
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
        let tipping: Option<Tipping> = parameter("receipt").ok().map(serde_json::from_str).transpose()?;
        let receipts: Vec<Receipt> = match text("derefUri") {
            Some(encoded) => serde_json::from_slice(&STANDARD.decode(encoded)?)?,
            None => tipping.iter().map(|it| it.receipt.clone()).collect(),
        };
        let sealing = tipping.as_ref().and_then(|it| it.sealing.clone());
        let logged =
            tipping.and_then(|it| Some(TimeProof { receipt: it.receipt, mark: it.mark?, later: None }));
        let named = text("references").unwrap_or_default().split_whitespace().map(referred_to);
        let named: Vec<_> = named.collect::<Option<_>>().ok_or("its `references` are malformed")?;
        let (clears, updates) =
            if text("responseType").is_some() { (named, Vec::new()) } else { (Vec::new(), named) };
        let claim = Draft {
            rule: parameter("rule")?.into(),
            gauge: None,
            at: Moment {
                index: parameter("index")?.parse()?,
                row: text("identifier").and_then(place_in).map_or(0, |(_, row)| row),
                turn: text("identifier").map_or(0, |it| split_turn(it).1),
                time_ms: text("sent").and_then(millis).ok_or("its `sent` is no time")?,
            },
            clears,
            updates,
            evidence: receipts.iter().map(|receipt| receipt.index).collect(),
            description: text("description").unwrap_or_default().into(),
            origin: match parameter("rulesVersion") {
                Ok(version) => Some((version.parse()?, parameter("from").map_or(Ok(INHERITED), str::parse)?)),
                Err(_) => None,
            },
        };
        let is_stripped = text("derefUri").is_none();
        Ok(Self { claim, receipts, is_stripped, logged, sealing, elements })
    }
}

fn referred_to(reference: &str) -> Option<Moment> {
    let mut parts = reference.split(',').skip(1);
    let (identifier, turn) = split_turn(parts.next()?);
    let (index, row) = place_in(identifier)?;
    Some(Moment { index, row, turn, time_ms: millis(parts.next()?)? })
}

fn split_turn(identifier: &str) -> (&str, u8) {
    let parts = identifier.rsplit_once(AGAIN);
    parts.and_then(|(rest, turn)| Some((rest, turn.parse().ok()?))).unwrap_or((identifier, 0))
}

fn place_in(identifier: &str) -> Option<(u64, u8)> {
    let place = identifier.split('-').nth(2)?;
    let (index, row) = place.split_once('.').unwrap_or((place, "1"));
    Some((index.parse().ok()?, row.parse::<u8>().ok()?.checked_sub(1)?))
}

fn millis(cap_time: &str) -> Option<u64> {
    let time = humantime::parse_rfc3339(&cap_time.replace("-00:00", "Z")).ok()?;
    Some(time.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
}

fn write(
    roster: &Roster,
    rules: &Rules,
    rule: &Rule,
    draft: &Draft,
    receipts: &[Receipt],
    (mark, sealing): (Option<&Receipt>, Option<&Sealing>),
) -> String {
    let (at, network, cleared) = (draft.at, hex::encode(roster.params().network), !draft.clears.is_empty());
    let reference = |at: &Moment| {
        format!("{},{},{}", rules.sender, identifier(roster, rule, *at, true), cap_time(at.time_ms))
    };
    let named = Vec::from_iter(draft.clears.iter().chain(&draft.updates).map(reference));
    let references = (!named.is_empty()).then(|| named.join(" "));
    let mut parameters =
        vec![("network", network), ("index", at.index.to_string()), ("rule", rule.name.clone())];
    parameters.extend(draft.origin.map(|(version, _)| ("rulesVersion", version.to_string())));
    parameters.extend(draft.from().map(|from| ("from", from.to_string())));
    let times = mark.map_or([None; 2], |mark| [logged_ms(mark), sealing.and_then(|it| it.time_ms(mark))]);
    let tipping = |receipt: &Receipt| Tipping {
        receipt: receipt.clone(),
        mark: mark.cloned(),
        sealing: sealing.cloned(),
    };
    // CAP tells a forwarder to drop the resource's content, and to keep parameters.
    parameters.extend(receipts.first().map(|it| ("receipt", json(tipping(it)))));
    let expires = cap_time(life_begins_ms(rule, at, times).saturating_add(life_ms(rule, at.index, receipts)));
    let receipts = json(receipts);
    let info = Info {
        response_type: cleared.then_some("AllClear"),
        urgency: if cleared { Urgency::Past } else { rule.urgency },
        expires: Some(expires),
        headline: headline(rule, cleared),
        instruction: rule.instruction.as_deref().filter(|_| !cleared),
        parameter: parameters
            .into_iter()
            .map(|(name, value)| Parameter { value_name: name.into(), value })
            .collect(),
        resource: Some(Resource {
            resource_desc: "Tidewatch receipts".into(),
            mime_type: "application/json".into(),
            size: receipts.len(),
            deref_uri: STANDARD.encode(&receipts),
        }),
        ..Info::new(rule, &draft.description, Area::of(roster, rule, draft))
    };
    let (identifier, msg_type) =
        (identifier(roster, rule, at, !cleared), if references.is_some() { "Update" } else { "Alert" });
    Document { msg_type, references, ..Document::new(rules, &identifier, at.time_ms, info) }.to_xml()
}

impl<'a> Document<'a> {
    fn new(rules: &'a Rules, identifier: &'a str, time_ms: u64, info: Info<'a>) -> Self {
        let (sender, sent, status) = (&*rules.sender, cap_time(time_ms), rules.status);
        Self {
            namespace: NAMESPACE,
            identifier,
            sender,
            sent,
            status,
            msg_type: "Alert",
            scope: "Public",
            references: None,
            info,
        }
    }

    fn to_xml(&self) -> String {
        let mut xml = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
        let mut writer = quick_xml::se::Serializer::new(&mut xml);
        writer.indent(' ', 2);
        self.serialize(writer).expect("every field has a form in XML");
        // Names come from the roster, which may have been signed with any.
        xml.replace(is_not_xml, "\u{fffd}") + "\n"
    }
}

impl<'a> Info<'a> {
    /// The rule's wording of an alert.
    fn new(rule: &'a Rule, description: &'a str, area: Area) -> Self {
        Self {
            category: "Met",
            event: rule.event.as_deref().unwrap_or("Flood"),
            response_type: None,
            urgency: rule.urgency,
            severity: rule.severity,
            certainty: rule.certainty,
            expires: None,
            headline: headline(rule, false),
            description,
            instruction: rule.instruction.as_deref(),
            parameter: Vec::new(),
            resource: None,
            area,
        }
    }
}

/// A document's life counts from its reading's date, unless that was logged or sealed much later. The gauge's clock may be far
/// behind, or the valley may have been down.
fn life_begins_ms(rule: &Rule, at: Moment, times: [Option<u64>; 2]) -> u64 {
    times
        .into_iter()
        .flatten()
        .fold(at.time_ms, |since, ms| if is_late(rule, since, ms) { ms } else { since })
}

fn is_late(rule: &Rule, since_ms: u64, time_ms: u64) -> bool {
    time_ms.saturating_sub(since_ms) > rule.expires_after_ms as u64 / LATE_PARTS
}

pub(crate) fn logged_ms(mark: &Receipt) -> Option<u64> {
    mark.entry.mark()?.time.unix_ms()
}

/// An alert of silence bears the date of the last reading before it, and must outlast that silence.
fn life_ms(rule: &Rule, index: u64, receipts: &[Receipt]) -> u64 {
    let silent = receipts.first().filter(|_| rule.take == Take::Silence);
    let silence_ms = silent.map_or(0, |last| rule.silence_ms(last.entry.sensor(), index));
    rule.expires_after_ms.max(2 * silence_ms) as u64
}

impl Area {
    /// The rule's polygon, or else the places of the gauges that the document speaks for.
    fn of(roster: &Roster, rule: &Rule, draft: &Draft) -> Self {
        let area_desc = rule.area.clone().unwrap_or_else(|| roster.name().into());
        let gauges = draft.gauge.map_or(rule.gauges.range(..), |own| rule.gauges.range(own..=own));
        let records = gauges.filter_map(|(id, _)| roster.sensor_at(*id, draft.at.index));
        let mut places = Vec::from_iter(records.filter_map(|it| it.latitude.zip(it.longitude)));
        let corners = rule
            .polygon
            .clone()
            .or_else(|| (places.len() > CIRCLES_MAX).then(|| bounds(&places, rule.radius_km)));
        places.retain(|_| corners.is_none());
        let point = |(north, east): &(f64, f64)| format!("{north:.5},{east:.5}");
        let outline = |corners: Vec<_>| {
            let closing = corners.first().filter(|first| Some(*first) != corners.last());
            Vec::from_iter(corners.iter().chain(closing).map(point)).join(" ")
        };
        let circle = places.iter().map(|place| format!("{} {}", point(place), rule.radius_km)).collect();
        Self { area_desc, polygon: corners.map(outline), circle }
    }
}

/// The corners of a box around these places, with a margin. It has no cosine, so that all machines get the same.
fn bounds(places: &[(f64, f64)], margin_km: f64) -> Vec<(f64, f64)> {
    const KM_PER_DEGREE: f64 = 111.0;
    let span = |degrees: fn(&(f64, f64)) -> f64, limit: f64| {
        let (all, margin) = (|| places.iter().map(degrees), margin_km / KM_PER_DEGREE * limit / 90.0);
        (
            (all().fold(limit, f64::min) - margin).max(-limit),
            (all().fold(-limit, f64::max) + margin).min(limit),
        )
    };
    let ((south, north), (west, east)) = (span(|it| it.0, 90.0), span(|it| it.1, 180.0));
    vec![(south, west), (south, east), (north, east), (north, west)]
}

fn json(receipts: impl Serialize) -> String {
    serde_json::to_string(&receipts).expect("a receipt has a form in JSON")
}

/// One reading can both end a silence and be the last before the next, so such an alert has a suffix. So has one that an edit
/// raises at a reading which has had a document, since receivers drop repeats.
pub(crate) fn identifier(roster: &Roster, rule: &Rule, at: Moment, is_alert: bool) -> String {
    let index =
        if at.row == 0 { at.index.to_string() } else { format!("{}.{:02}", at.index, u16::from(at.row) + 1) };
    let suffix = match at.turn {
        0 if is_alert && rule.take == Take::Silence => ".silent".into(),
        0 => String::new(),
        turn => format!("{AGAIN}{turn}"),
    };
    let (network, restore) = (hex::encode(&roster.params().network[..4]), restore_before(roster, at.index));
    format!("tidewatch-{network}-{index}-{}{restore}{suffix}", rule.name)
}

/// A restore gives out the indices of lost entries again, so the identifiers after it name it.
fn restore_before(roster: &Roster, index: u64) -> String {
    match roster.restored_before(index) {
        0 => String::new(),
        date => format!(".restored{date}"),
    }
}

impl<'a> Identifier<'a> {
    /// Reads one of this valley, and not of a log that it has lost.
    pub fn parse(roster: &Roster, text: &'a str) -> Option<Self> {
        let own = text.strip_prefix(&format!("tidewatch-{}-", hex::encode(&roster.params().network[..4])))?;
        let (place, rule) = split_turn(own).0.split_once('-')?;
        let tipped = match place.strip_prefix("notsaved.").and_then(|it| it.split_once('.')) {
            Some((gauge, number)) => {
                number.parse::<u64>().and(gauge.parse()).ok().map(SensorId).map(Tipped::NotSaved)
            }
            None => place_in(text).map(|(index, row)| Tipped::At(index, row)),
        };
        let silent = rule.strip_suffix(".silent");
        let rule = match (tipped?, silent.unwrap_or(rule)) {
            (Tipped::At(index, _), rule) => rule.strip_suffix(&restore_before(roster, index))?,
            (Tipped::NotSaved(_), rule) => rule,
        };
        Some(Self { rule, is_silence: silent.is_some(), tipped: tipped? })
    }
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
        Take::Latest | Take::Silence => format!("The {}", rule.kind),
        Take::Rise => format!("The rise in {} over {window}", rule.kind),
        Take::Sum => format!("The {} over {window}", rule.kind),
    };
    let is_silence = rule.take == Take::Silence;
    let test = |limits: Limits| {
        let [above, clear] = [limits.above, limits.clear].map(|it| rule.signed(it));
        match (alert.is_all_clear(), rule.is_below()) {
            (false, _) if is_silence => format!("missing for over {above} periods"),
            (true, _) if is_silence => "reported again".into(),
            (false, false) => format!("above {above}{unit}"),
            (false, true) => format!("below {above}{unit}"),
            (true, false) => format!("back to {clear}{unit} or less"),
            (true, true) => format!("back to {clear}{unit} or more"),
        }
    };
    let named = |(sensor, figure): &(SensorId, _)| {
        let record = roster.sensor_at(*sensor, alert.at.index);
        let name = record.as_ref().map_or(gauge_name(roster, *sensor), |it| &it.name);
        let own =
            if rule.shared_limits().is_none() { test(rule.limits(*sensor)) + " at " } else { String::new() };
        if is_silence { name.into() } else { format!("{own}{name} ({}{unit})", rule.signed(*figure)) }
    };
    let mut gauges = Vec::from_iter(alert.gauges.iter().take(NAMED_MAX).map(named));
    if alert.gauges.len() > NAMED_MAX {
        gauges.push(format!("{} more", alert.gauges.len() - NAMED_MAX));
    }
    let tally = rule.agree.filter(|_| alert.is_all_clear());
    let tally = tally.map(|agree| format!(" Fewer than {agree} gauges now agree.")).unwrap_or_default();
    let shared = rule.shared_limits().map(|it| test(it) + " at ").unwrap_or_default();
    format!("{subject} is {shared}{}.{tally}", gauges.join(", "))
}

/// CAP wants whole seconds, and writes UTC as `-00:00`.
fn cap_time(time_ms: u64) -> String {
    format!("{}-00:00", timestamp(time_ms.min(TIME_MS_MAX)).split('.').next().unwrap_or_default())
}
