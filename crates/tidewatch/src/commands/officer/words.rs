//! Statements for people, and as JSON. An officer's words are always quoted, so none can pass for a line of ours.

use std::time::Duration;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Value, json};
use tidewatch_follower::export::timestamp;
use tidewatch_proof::{
    Act, Book, Correction, Decision, Effect, LogTime, Proposal, Roster, SensorId, Statement,
};

/// One line: where and when it was logged, who said what, and whether that came to nothing.
pub(in crate::commands) fn line(roster: &Roster, act: &Act) -> String {
    let void = if let Effect::Void(why) = act.effect { format!("  NO EFFECT: {why}") } else { String::new() };
    format!("{:>8}  {}  {}{void}", act.index, time(act.logged), sentence(roster, act))
}

/// Who says what.
pub(in crate::commands) fn sentence(roster: &Roster, act: &Act) -> String {
    let what = match (&act.statement, &act.effect) {
        (_, Effect::Enacts(it)) => {
            format!(
                "approves {}, where {} {}",
                it.index,
                plain(name(roster, it.officer)),
                says(roster, &it.statement)
            )
        }
        (_, Effect::Withdraws(index)) => format!("withdraws {index}"),
        (Some(said @ Statement::Suspension { seconds, .. }), Effect::Holds) => {
            let until_ms = act.logged.unix_ms().unwrap_or(0) + 1_000 * u64::from(*seconds);
            format!("{}  (until {})", says(roster, said), date(until_ms))
        }
        (Some(statement), _) => says(roster, statement),
        (None, _) => "says something".into(),
    };
    format!("{} {what}", plain(name(roster, act.officer)))
}

pub(in crate::commands) fn json(roster: &Roster, act: &Act) -> Value {
    let mut object = said_json(roster, act);
    object["logged"] = json!(act.logged.unix_ms().map(timestamp));
    object["effect"] = json!(match &act.effect {
        Effect::Holds => "holds",
        Effect::Waits => "proposed",
        Effect::Enacts(_) => "enacts",
        Effect::Withdraws(_) => "withdraws",
        Effect::Void(_) => "none",
    });
    match &act.effect {
        Effect::Enacts(proposal) => object["enacts"] = json!(proposal.index),
        Effect::Withdraws(index) => object["withdraws"] = json!(index),
        Effect::Void(why) => object["why"] = json!(why),
        _ => {}
    }
    object
}

/// The same without what only the rest of the log can show.
pub(in crate::commands) fn said_json(
    roster: &Roster,
    Act { index, officer, time_ms, statement, .. }: &Act,
) -> Value {
    json!({ "index": index, "sensor": officer, "officer": name(roster, *officer), "time": timestamp(*time_ms), "statement": statement })
}

/// Which rules are in force, and on whose word.
pub(in crate::commands) fn version(roster: &Roster, book: &Book) -> String {
    book.rules().map_or("none in the log".into(), |(_, it)| {
        format!("version {}, {}", book.version(), decision(roster, it))
    })
}

pub(in crate::commands) fn version_json(roster: &Roster, book: &Book) -> Value {
    let object = |(text, Decision { index, logged, officers }): &(String, Decision)| {
        let (logged, officers) = (logged.unix_ms().map(timestamp), officers.map(|id| name(roster, id)));
        json!({ "version": book.version(), "index": index, "logged": logged, "officers": officers, "text": text })
    };
    json!(book.rules().map(object))
}

pub(in crate::commands) fn decision(
    roster: &Roster,
    Decision { index, logged, officers }: &Decision,
) -> String {
    let [first, second] = officers.map(|id| plain(name(roster, id)));
    format!("signed by {first} and {second}, since index {index} at {}", time(*logged))
}

pub(in crate::commands) fn correction(roster: &Roster, it: &Correction) -> String {
    let (gauge, kind) = (plain(name(roster, it.gauge)), it.kind);
    let span = format!("the {kind} of {gauge} from {} to {}", date(it.since_ms), date(it.until_ms));
    let unit = kind.unit().map(|unit| format!(" {unit}")).unwrap_or_default();
    it.offset
        .as_ref()
        .map_or(format!("reject {span}"), |offset| format!("add {}{unit} to {span}", plain(offset)))
}

/// All that a second officer would sign. Rules are shown as their difference from those in force.
pub(super) fn proposal(roster: &Roster, book: &Book, it: &Proposal) -> String {
    let head = format!("{} {}", plain(name(roster, it.officer)), says(roster, &it.statement));
    let Statement::Rules { text, .. } = &it.statement else { return head };
    let old = book.rules().map_or("", |(text, _)| text);
    let [old, new] = [old, text].map(|it| String::from_iter(it.lines().map(|line| plain(line) + "\n")));
    // With every line as context, each change is seen under its rule's name.
    let difference = similar::TextDiff::from_lines(&old, &new);
    let lines = difference.iter_all_changes().map(|change| format!("{} {}", change.tag(), change.value()));
    let count = difference.iter_all_changes().filter(|it| it.tag() != similar::ChangeTag::Equal).count();
    format!("{head}\n{}Lines marked - go, and those marked + come: {count} in all.", String::from_iter(lines))
}

pub(in crate::commands) fn name(roster: &Roster, id: SensorId) -> &str {
    roster.sensor(id).map_or("nobody of the roster", |it| &it.name)
}

/// With every character written out that a terminal would act on, or hide.
pub(super) fn plain(text: &str) -> String {
    const SHOWN: [char; 4] = ['"', '\'', '\\', '\t'];
    let escape = |part: &str| {
        let body = part.strip_suffix(SHOWN).unwrap_or(part);
        format!("{}{}", body.escape_debug(), &part[body.len()..])
    };
    text.split_inclusive(SHOWN).map(escape).collect()
}

fn says(roster: &Roster, statement: &Statement) -> String {
    let gauge = |id: &SensorId| plain(name(roster, *id));
    let (what, words) = match statement {
        Statement::Rules { reason, .. } => ("proposes new rules".into(), reason),
        Statement::Correction { correction: it, reason } => {
            (format!("proposes to {}", correction(roster, it)), reason)
        }
        Statement::Approval { proposal } => {
            return format!("approves the proposal {}", hex::encode(&proposal[..8]));
        }
        Statement::Withdrawal { proposal } => {
            return format!("withdraws the proposal {}", hex::encode(&proposal[..8]));
        }
        Statement::Suspension { gauge: id, seconds, reason } => {
            let time = humantime::format_duration(Duration::from_secs((*seconds).into()));
            (format!("suspends {} for {time}", gauge(id)), reason)
        }
        Statement::Resumption { gauge: id, reason } => (format!("resumes {}", gauge(id)), reason),
        Statement::Acknowledgement { alert, note } => (format!("acknowledges {alert:?}"), note),
        Statement::Movement { gate, position, alert, note } => {
            let cause = alert.as_ref().map(|it| format!(" for {it:?}")).unwrap_or_default();
            (format!("has moved the gate {gate:?} to {position:?}{cause}"), note)
        }
        Statement::Note { text } => ("notes".into(), text),
    };
    if words.is_empty() { what } else { format!("{what}: {words:?}") }
}

pub(in crate::commands) fn time(logged: LogTime) -> String {
    logged.unix_ms().map_or("no log time".into(), date)
}

fn date(ms: u64) -> String {
    local(&TimeZone::system(), ms)
}

pub(in crate::commands) fn local(zone: &TimeZone, ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or_else(
        || timestamp(ms),
        |time| format!("{:.0}", time.display_with_offset(zone.to_offset(time))),
    )
}
