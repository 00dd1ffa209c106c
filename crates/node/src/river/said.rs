//! An officer's statement, as the page shows it.

use serde::Serialize;
use tidewatch_follower::cap::{Identifier, Tipped};
use tidewatch_proof::{Act, Effect, Entry, Roster, SensorId, Statement};
use tidewatch_store::Reader;

/// Longer texts are cut. `tidewatch officer log` has them whole.
const CHARACTERS_MAX: usize = 500;

#[derive(Serialize)]
pub(crate) struct Said {
    pub(crate) index: u64,
    /// Its log time, or else its own date.
    pub(crate) time_ms: u64,
    pub(crate) officer: SensorId,
    /// What was done, and the officer's own words on it.
    pub(crate) what: String,
    pub(crate) words: String,
    /// The gauge that it is about, or that has tipped its alert.
    pub(crate) gauge: Option<SensorId>,
    pub(crate) alert: Option<Named>,
    pub(crate) is_acknowledgement: bool,
}

/// The alert that a statement answers.
#[derive(Serialize)]
pub(crate) struct Named {
    pub(crate) rule: String,
    /// The index in its identifier, unless only the rule was named.
    pub(crate) reading: Option<u64>,
}

impl Said {
    pub(crate) fn of(act: &Act, roster: &Roster, log: &Reader) -> Self {
        let (mut what, words, alert) = parts(act);
        if let Effect::Void(why) = act.effect {
            what = format!("{what}, with no effect, since {why}");
        }
        let alert =
            alert.filter(|_| act.effect == Effect::Holds).map(|name| match Identifier::parse(roster, name) {
                Some(Identifier { rule, tipped: Tipped::At(index, _), .. }) => {
                    Named { rule: cut(rule), reading: Some(index) }
                }
                _ => Named { rule: cut(name), reading: None },
            });
        let tipping = || {
            let index = alert.as_ref()?.reading.filter(|index| *index < act.index)?;
            log.range(index..index + 1).ok()?.entries.pop().filter(Entry::has_readings).map(|it| it.sensor())
        };
        let is_gauge = |id: &SensorId| roster.sensor(*id).is_some_and(|it| !it.officer);
        let about =
            if let Effect::Enacts(it) = &act.effect { Some(&it.statement) } else { act.statement.as_ref() };
        Self {
            index: act.index,
            time_ms: act.logged.unix_ms().unwrap_or(act.time_ms),
            officer: act.officer,
            what,
            words: cut(words),
            gauge: about.and_then(Statement::gauge).or_else(tipping).filter(is_gauge),
            is_acknowledgement: matches!(act.statement, Some(Statement::Acknowledgement { .. })),
            alert,
        }
    }
}

/// What was done, in whose words, and for which alert.
fn parts(act: &Act) -> (String, &str, Option<&String>) {
    let proposed = |it: &Statement| if it.gauge().is_some() { "a correction" } else { "new rules" };
    let Some(statement) = &act.statement else { return ("said something".into(), "", None) };
    match statement {
        Statement::Rules { reason, .. } | Statement::Correction { reason, .. } => {
            (format!("proposed {}", proposed(statement)), reason, None)
        }
        Statement::Approval { .. } => match &act.effect {
            Effect::Enacts(it) => (format!("approved {}", proposed(&it.statement)), "", None),
            _ => ("approved a proposal".into(), "", None),
        },
        Statement::Withdrawal { .. } => ("withdrew a proposal".into(), "", None),
        Statement::Suspension { seconds, reason, .. } => {
            (format!("suspended a gauge for {}", span(u64::from(*seconds))), reason, None)
        }
        Statement::Resumption { reason, .. } => ("resumed a gauge".into(), reason, None),
        Statement::Acknowledgement { alert, note } => ("acknowledged".into(), note, Some(alert)),
        Statement::Movement { gate, position, alert, note } => {
            (format!("moved the gate {:?} to {:?}", cut(gate), cut(position)), note, alert.as_ref())
        }
        Statement::Note { text } => ("noted".into(), text, None),
    }
}

fn cut(text: &str) -> String {
    text.char_indices().nth(CHARACTERS_MAX).map_or(text.into(), |(end, _)| format!("{}…", &text[..end]))
}

/// In the largest unit that it is a whole number of.
pub(crate) fn span(seconds: u64) -> String {
    match seconds {
        _ if seconds.is_multiple_of(3_600) => format!("{} h", seconds / 3_600),
        _ if seconds.is_multiple_of(60) => format!("{} min", seconds / 60),
        _ => format!("{seconds} s"),
    }
}
