//! Checking an alert that someone else made, by deriving it again.
//!
//! An alert is not signed, and its receipts prove only the readings that it cites. They cannot show that no
//! other reading matters: two true receipts from different years would pass for two gauges that agree. So
//! in general it takes the rules and the log to vouch for an alert.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Entry, Roster, SensorId};

use crate::cap::{self, Received};
use crate::pages::Pages;
use crate::rules::{Alert, Earlier, Memory, Moment, Rules, Subject, Take};

/// The most characters of a line that an error quotes.
const QUOTED_MAX: usize = 200;

/// How an alert departs from what the rules give.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It names a rule that does not exist.
    #[error("there is no rule called {0:?}")]
    NoRule(String),
    /// The reading that it cites first tips nothing.
    #[error("its rule neither raises nor clears an alert at index {0}")]
    NotRaised(u64),
    /// It carries the wrong receipts.
    #[error("it should cite the readings at {0:?}")]
    Evidence(Vec<u64>),
    /// Its text differs.
    #[error("line {line} is {found:?}, where the rules give {derived:?}")]
    Text {
        /// The first line that differs, from 1.
        line: usize,
        /// What the alert has there.
        found: String,
        /// What it should have.
        derived: String,
    },
}

/// How far an alert's own receipts bear it out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Support {
    /// All of it follows from the one reading that it cites.
    Whole,
    /// Its wording is the rule's. Only the log can show whether the rule began or ceased to hold at that
    /// reading, and whether the description, the references and the choice of receipts are right.
    Wording,
}

/// Runs rules over a log, for the documents that a follower can truly have written.
#[derive(Default)]
pub struct Deriver {
    memory: Memory,
    earlier: Earlier,
    /// The time of each gauge's last reading.
    dated_ms: BTreeMap<SensorId, u64>,
    /// The rules that watch a gauge whose times have stood still or gone back.
    disordered: BTreeSet<usize>,
    /// Each subject's last alert.
    raised: BTreeMap<Subject, Moment>,
}

/// The documents of one index.
#[derive(Debug, Default)]
pub struct Derived {
    /// Those that the rules give, and then those of earlier followers that the rules bear out.
    pub alerts: Vec<Alert>,
    /// Those that earlier followers gave, where readings that are out of order leave open whether they were right.
    pub unproved: Vec<Alert>,
    /// Those that are true of this reading, though the rules gave them at another or had no need to. A follower whose
    /// memory is not what the log gives can write them, if times have been out of order.
    pub restated: Vec<Alert>,
    /// The reading's own figure under each rule of agreement, if it is above the threshold.
    votes: Vec<Alert>,
    /// Whose entry it is.
    sensor: Option<SensorId>,
}

impl Deriver {
    /// Takes the log's next entry.
    pub fn apply(&mut self, rules: &Rules, index: u64, entry: &Entry) -> Derived {
        let mut derived =
            Derived { alerts: rules.apply(&mut self.memory, index, entry, 0), ..Derived::default() };
        (derived.votes, derived.sensor) = (self.memory.votes(index), Some(entry.sensor()));
        derived.restated = self.restate(rules, index, entry, &derived.alerts);
        for (alert, is_borne_out) in self.earlier.apply(rules, &self.memory, index, entry) {
            if !derived.alerts.contains(&alert) && !derived.unproved.contains(&alert) {
                if is_borne_out { &mut derived.alerts } else { &mut derived.unproved }.push(alert);
            }
        }
        derived
    }

    fn restate(&mut self, rules: &Rules, index: u64, entry: &Entry, alerts: &[Alert]) -> Vec<Alert> {
        if let Some(it) = entry.reading()
            && self.dated_ms.insert(it.sensor, it.time_ms) >= Some(it.time_ms)
        {
            let watching = (0..).zip(&rules.rules).filter(|(_, rule)| rule.gauges.contains_key(&it.sensor));
            self.disordered.extend(watching.map(|(place, _)| place));
        }
        let raised = alerts.iter().filter(|it| it.clears.is_none());
        self.raised.extend(raised.map(|it| ((it.rule, it.gauge), it.at)));
        let mut restated = self.memory.restate(rules, index);
        restated.retain(|it| self.disordered.contains(&it.rule));
        for it in &mut restated {
            it.clears = it.clears.map(|own| *self.raised.get(&(it.rule, it.gauge)).unwrap_or(&own));
        }
        restated
    }
}

/// Compares an alert with all that the rules and its receipts determine. The receipts must be verified.
pub fn against_receipts(roster: &Roster, rules: &Rules, received: &Received) -> Result<Support, Mismatch> {
    let (place, tipping) = (place_of_rule(rules, received)?, received.tipping());
    let (rule, not_raised) = (&rules.rules[place], Mismatch::NotRaised(tipping.index));
    if rule.take == Take::Latest && rule.agree.is_none() && received.references.is_none() {
        // This is what a follower raises if it starts at that very reading.
        let alerts = rules.apply(&mut Memory::default(), tipping.index, &tipping.entry, 0);
        return against_derived(roster, rules, received, &alerts).map(|()| Support::Whole);
    }
    let Some(reading) = tipping.entry.reading() else { return Err(not_raised) };
    let is_measured = reading.measurements.iter().any(|measured| measured.kind == rule.kind);
    if !is_measured || !rule.gauges.contains_key(&reading.sensor) {
        return Err(not_raised);
    }
    let at = Moment { index: tipping.index, time_ms: reading.time_ms };
    compare(&received.xml, &received.reworded(roster, rules, rule, at)).map(|()| Support::Wording)
}

/// Compares every byte of an alert with those of its rule among `derived`, the alerts at its index.
pub fn against_derived(
    roster: &Roster,
    rules: &Rules,
    received: &Received,
    derived: &[Alert],
) -> Result<(), Mismatch> {
    let place = place_of_rule(rules, received)?;
    let against = |alert: &Alert| {
        if !received.receipts.iter().map(|receipt| &receipt.index).eq(&alert.evidence) {
            return Err(Mismatch::Evidence(alert.evidence.clone()));
        }
        compare(&received.xml, &cap::message(roster, rules, alert, &received.receipts).xml)
    };
    let verdicts = derived.iter().filter(|alert| alert.rule == place).map(against);
    verdicts.min_by_key(Result::is_err).unwrap_or(Err(Mismatch::NotRaised(received.tipping().index)))
}

/// The same for [`Derived::restated`], given what was derived at each index that the alert cites or names. An all-clear may
/// name any earlier alert but another gauge's, and an agreement may rest on any high reading of gauges that are still high.
pub fn against_restated(
    roster: &Roster,
    rules: &Rules,
    received: &Received,
    derived: &BTreeMap<u64, Derived>,
) -> Result<(), Mismatch> {
    let cited = Vec::from_iter(received.receipts.iter().map(|receipt| receipt.index));
    against_derived(roster, rules, received, &restated_as(rules, &cited, received.named(), derived))
}

/// The restated documents of the first index that is `cited`, had they cited the others and `named` that alert.
pub fn restated_as(
    rules: &Rules,
    cited: &[u64],
    named: Option<Moment>,
    derived: &BTreeMap<u64, Derived>,
) -> Vec<Alert> {
    let earlier = cited.iter().filter(|index| **index <= cited[0]).filter_map(|index| derived.get(index));
    let fit = |it: &Alert| match (it.clears, it.gauge) {
        (Some(_), gauge) => {
            let named = named.filter(|named| named.index < cited[0])?;
            let is_own = gauge.is_none() || gauge == derived.get(&named.index)?.sensor;
            is_own.then(|| Alert { clears: Some(named), ..it.clone() })
        }
        (None, None) => it.resting_on(rules, earlier.clone().flat_map(|derived| &derived.votes)),
        (None, Some(_)) => Some(it.clone()),
    };
    let own = cited.first().and_then(|index| derived.get(index));
    own.into_iter().flat_map(|derived| &derived.restated).filter_map(fit).collect()
}

/// Runs the rules over the log as a follower that starts at `from` does, and gives the alerts at each of
/// `indices`. Every entry is checked against a seal, so the nodes can withhold an answer but not change it.
pub async fn derive(
    reader: &Reader,
    rules: &Rules,
    from: u64,
    indices: impl IntoIterator<Item = u64>,
) -> Result<BTreeMap<u64, Derived>, ReadError> {
    let mut wanted: BTreeMap<_, _> = indices.into_iter().map(|index| (index, Derived::default())).collect();
    let end = wanted.last_key_value().map_or(0, |(last, _)| last + 1);
    let (mut deriver, mut next, mut pages) = (Deriver::default(), from, Pages::new(reader.clone()));
    while next < end {
        for entry in pages.read(next..end).await? {
            let alerts = deriver.apply(rules, next, &entry);
            wanted.entry(next).and_modify(|derived| *derived = alerts);
            next += 1;
        }
    }
    Ok(wanted)
}

fn place_of_rule(rules: &Rules, received: &Received) -> Result<usize, Mismatch> {
    let place = rules.rules.iter().position(|rule| rule.name == received.rule);
    place.ok_or_else(|| Mismatch::NoRule(quoted(&received.rule)))
}

/// The texts are compared, not their parsed forms, so nothing can hide where our parser does not look.
fn compare(found: &str, derived: &str) -> Result<(), Mismatch> {
    let (mut found, mut derived, mut line) = (found.trim().lines(), derived.trim().lines(), 1);
    loop {
        match (found.next(), derived.next()) {
            (None, None) => return Ok(()),
            (found, derived) if found == derived => line += 1,
            (found, derived) => {
                let [found, derived] = [found, derived].map(|text| quoted(text.unwrap_or_default()));
                return Err(Mismatch::Text { line, found, derived });
            }
        }
    }
}

fn quoted(text: &str) -> String {
    text.trim().chars().take(QUOTED_MAX).collect()
}
