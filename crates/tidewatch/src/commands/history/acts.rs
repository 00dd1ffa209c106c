//! What officers said in a span of evidence, and under which rules.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidewatch_proof::{Act, Book, Evidence, Roster, TimeSpan};

use crate::commands::officer::words;

/// The books as the span begins and as the evidence ends, and the statements in between.
pub(super) struct Acts {
    first: Book,
    pub(super) last: Book,
    acts: Vec<Act>,
    /// The suspensions from before the span that reach into it.
    suspended: Vec<Act>,
}

impl Acts {
    /// There are none unless it holds all that any officer has said, since one that is left out could change any effect.
    pub(super) fn of(evidence: &Evidence, roster: &Roster) -> Option<Self> {
        roster.officers().next()?;
        let (entries, TimeSpan { since_ms, until_ms, .. }) = (evidence.statements(roster)?, evidence.span);
        let before = entries.iter().take_while(|it| it.time.unix_ms() < Some(since_ms));
        let (first, _) = Book::of(roster, before.copied());
        let (last, mut acts) = Book::of(roster, entries);
        let newest = BTreeMap::from_iter(first.suspensions(0).map(|it| (it.gauge, it)));
        let lasts = |act: &&Act| {
            newest.values().any(|it| it.index == act.index && it.until.unix_ms() > Some(since_ms))
        };
        let suspended = acts.iter().filter(lasts).cloned().collect();
        acts.retain(|it| {
            (since_ms..=until_ms.unwrap_or(u64::MAX)).contains(&it.logged.unix_ms().unwrap_or(it.time_ms))
        });
        Some(Self { first, last, acts, suspended })
    }

    pub(super) fn text(&self, roster: &Roster) -> String {
        let mut lines = vec![format!("Rules as the span begins: {}", words::version(roster, &self.first))];
        lines.extend(
            self.suspended.iter().map(|act| format!("Still in force then:{}", words::line(roster, act))),
        );
        lines.push(format!(
            "Statements that were logged in the span, with none left out: {}",
            self.acts.len()
        ));
        lines.extend(self.acts.iter().map(|act| words::line(roster, act)));
        lines.join("\n")
    }

    pub(super) fn json(&self, roster: &Roster) -> Value {
        let statement = |act: &Act| {
            let mut object = words::json(roster, act);
            if let Some(text) = act.rules() {
                object["rules"] = text.into();
            }
            object
        };
        json!({
            "rules": words::version_json(roster, &self.first),
            "suspended": Vec::from_iter(self.suspended.iter().map(statement)),
            "statements": Vec::from_iter(self.acts.iter().map(statement)),
        })
    }
}
