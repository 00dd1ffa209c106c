//! The authors that were dismissed, and whether they had earned it.

use serde::{Deserialize, Serialize};
use tidewatch_proof::NodeId;

use crate::record::{Millis, Record, millis};
use crate::scenario::Scenario;
use crate::trace::Trace;

/// A node that has returned counts as away for so much longer, while it catches up.
const RETURN_MS: Millis = 3000;

/// The end of one term.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Dismissal {
    /// When a node was first seen in a later term.
    pub at_ms: Millis,
    /// The lane.
    pub lane: u8,
    /// Its author, if one was seen.
    pub node: Option<u16>,
    /// What that was.
    pub was: Dismissed,
}

/// What a dismissed author was.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dismissed {
    /// Correct and up, or a liar that had yet to begin.
    Correct,
    /// Down, paused or cut off, or only just back.
    Away,
    /// A liar at work.
    Lying,
    /// No node was seen to know an author for the term.
    Unknown,
}

pub(super) fn list(trace: &Trace, scenario: &Scenario, records: &[Record]) -> Vec<Dismissal> {
    let judge = |node: NodeId, at: Millis| {
        let mut absences = records.iter().filter_map(|it| it.nodes.get(&node)).flat_map(|it| &it.absences);
        match trace.liars.get(&node) {
            Some(&from) if from as Millis <= at => Dismissed::Lying,
            _ if absences.any(|it| it.from <= at && at < it.until.saturating_add(RETURN_MS)) => {
                Dismissed::Away
            }
            _ => Dismissed::Correct,
        }
    };
    let mut all = Vec::new();
    for ((&(epoch, lane, term), office), (&next, later)) in
        trace.offices.iter().zip(trace.offices.iter().skip(1))
    {
        let Ok(at_ms) = Millis::try_from(later.since) else { continue };
        if (next.0, next.1) == (epoch, lane) && at_ms < millis(scenario.duration()) {
            let node = office.author.map(|(_, node)| node);
            let was = node.map_or(Dismissed::Unknown, |node| judge(node, at_ms));
            all.push(Dismissal { at_ms, lane, node: node.map(|it| it.0), was });
            all.extend((term + 1..next.2).map(|_| Dismissal {
                at_ms,
                lane,
                node: None,
                was: Dismissed::Unknown,
            }));
        }
    }
    all.sort_by_key(|it| it.at_ms);
    all
}
