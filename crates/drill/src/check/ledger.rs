//! The one log that all evidence must fit.
//!
//! The first entry that a correct node serves at an index is taken as the truth there, and is
//! audited. Every other entry, seal and receipt must then agree with it, in whatever order they
//! come: what lies beyond the known log waits until the log reaches it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap};

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Hash, Head, LogState, NodeId, Order, Payload, Round, SensorId, epoch_of};

use super::Verifier;
use crate::record::{Promise, Violations};

#[derive(Default)]
pub(super) struct Ledger {
    pub(super) entries: Vec<Entry>,
    last_numbers: HashMap<SensorId, u64>,
    state: LogState,
    /// The first entry seen for each sensor and last number, in any log or receipt.
    numbered: HashMap<SensorId, BTreeMap<u64, Entry>>,
    /// The root of every size that was sealed.
    roots: BTreeMap<u64, Hash>,
    rounds: BTreeMap<Round, Head>,
    /// Entries that receipts place beyond the known log.
    promised: BTreeMap<u64, Entry>,
    /// The first index of each epoch after the first, by the nodes' word.
    openings: Vec<u64>,
    pub(super) violations: Violations,
}

impl Ledger {
    /// The entries that correct nodes have served so far.
    pub(super) fn size(&self) -> u64 {
        self.entries.len() as u64
    }

    /// The size of the largest seal seen.
    pub(super) fn sealed_size(&self) -> u64 {
        self.roots.last_key_value().map_or(0, |(size, _)| *size)
    }

    /// Notes where the next epoch is said to begin.
    pub(super) fn opened(&mut self, first_index: u64) {
        self.openings.push(first_index);
    }

    /// Notes a head that a quorum signed.
    pub(super) fn sealed(&mut self, head: Head) {
        if *self.rounds.entry(head.round).or_insert(head) != head {
            self.violations.add(Promise::OneOrder, format!("round {} has two seals", head.round));
        }
        if *self.roots.entry(head.size).or_insert(head.root) != head.root {
            self.violations.add(Promise::OneOrder, format!("two logs of {} entries are sealed", head.size));
        }
    }

    /// Notes that a receipt places `entry` at `index`.
    pub(super) fn saved(&mut self, index: u64, entry: &Entry) {
        self.note_number(entry);
        let known = match self.entries.get(index as usize) {
            Some(served) => served,
            None => self.promised.entry(index).or_insert_with(|| entry.clone()),
        };
        if known != entry {
            let what = format!("{} was saved at index {index}, where {} is", name(entry), name(known));
            self.violations.add(Promise::Durable, what.clone());
            self.violations.add(Promise::OneOrder, what);
        }
    }

    /// Notes entries that a correct node served. Those past a hole cannot be placed yet, and are
    /// only held to the promises that need no place.
    pub(super) fn served(&mut self, node: NodeId, start: u64, entries: &[Entry], verifier: &dyn Verifier) {
        let known = self.entries.get(start as usize..).unwrap_or_default();
        let agreed = known.iter().zip(entries).take_while(|(known, served)| known == served).count();
        let (index, fresh) = (start + agreed as u64, &entries[agreed..]);
        let Some(first) = fresh.first() else { return };
        if let Some(known) = known.get(agreed) {
            let (first, known) = (name(first), name(known));
            let what = format!("node {node} serves {first} at index {index}, where another served {known}");
            self.violations.add(Promise::OneOrder, what);
        }
        let signed = Vec::from_iter(fresh.iter().filter(|entry| !entry.is_mark()).cloned());
        if !verifier.entries(&signed) {
            let forged = signed.iter().find(|entry| !verifier.entries(std::slice::from_ref(entry)));
            let what = format!("node {node} serves {} without its signature", name(forged.unwrap_or(first)));
            self.violations.add(Promise::NoForgery, what);
        }
        let extends = index == self.size();
        for entry in fresh {
            self.note_number(entry);
            if extends {
                self.append(entry);
            }
        }
    }

    /// Where the log that was served holds each of these payloads, if it does.
    pub(super) fn indices_of<'a>(&self, wanted: impl Iterator<Item = &'a Entry>) -> Vec<Option<u64>> {
        let indices = LazyCell::new(|| {
            HashMap::<_, _>::from_iter(self.entries.iter().map(Entry::payload_bytes).zip(0..))
        });
        wanted.map(|entry| indices.get(entry.payload_bytes()).copied()).collect()
    }

    /// Holds every seal and receipt against the log as it was served in the end.
    pub(super) fn close(mut self) -> Violations {
        let size = self.size();
        if size > self.sealed_size() {
            let what = format!("{size} entries were served, but only {} sealed", self.sealed_size());
            self.violations.add(Promise::Certified, what);
        }
        if let Some((index, entry)) = self.promised.first_key_value() {
            let what = format!("{} was saved at index {index}, but the log ends at {size}", name(entry));
            self.violations.add(Promise::Durable, what);
        } else if self.sealed_size() > size {
            let what = format!("{} entries were sealed, but only {size} served", self.sealed_size());
            self.violations.add(Promise::Durable, what);
        }
        let mut prefix = Frontier::default();
        let unmarked = self.entries.iter().take_while(|entry| !entry.is_mark()).count() as u64;
        for (&size, root) in self.roots.range(..=size) {
            for entry in &self.entries[prefix.size() as usize..size as usize] {
                prefix.push(entry.leaf());
            }
            if size > unmarked && !self.entries[size as usize - 1].is_mark() {
                self.violations
                    .add(Promise::Certified, format!("the seal of {size} entries ends in no mark"));
            }
            if prefix.root() != *root {
                self.violations
                    .add(Promise::OneOrder, format!("the seal of {size} entries is of another log"));
            }
        }
        if !self.rounds.values().is_sorted_by_key(|head| head.size) {
            self.violations.add(Promise::Durable, "a later seal covers less than an earlier one".into());
        }
        self.check_epochs();
        self.violations
    }

    /// Each order must be followed by a closing mark, where the next epoch and its rounds begin, and by nothing else.
    fn check_epochs(&mut self) {
        let mut closings = Vec::new();
        for (index, pair) in (1..).zip(self.entries.windows(2)) {
            let (order, mark) = (Order::of(&pair[0]), pair[1].mark());
            let is_misplaced =
                mark.as_ref().is_some_and(|mark| epoch_of(mark.round) as usize != closings.len() + 1);
            let closed_for = mark.filter(|mark| mark.is_closing).map(|mark| mark.roster);
            if is_misplaced || closed_for != order.map(|order| order.terms.roster) {
                self.violations
                    .add(Promise::OneOrder, format!("the entry at index {index} does not fit its epoch"));
            }
            closings.extend(closed_for.map(|_| index + 1));
        }
        if closings != self.openings {
            let what =
                format!("epochs begin at {closings:?} in the log, and at {:?} for the nodes", self.openings);
            self.violations.add(Promise::OneOrder, what);
        }
    }

    fn append(&mut self, entry: &Entry) {
        let index = self.size();
        let last = self.last_numbers.entry(entry.sensor()).or_insert(0);
        // The rule is written out again here, so that a mistake in the nodes' own would show.
        let follows = match entry.payloads().next() {
            Some(Payload::Reading(reading)) => reading.number == *last + 1,
            None if entry.is_mark() => entry.number() >= *last,
            None => entry.number() == *last + 1,
            Some(Payload::Gap(gap)) => (gap.from..=gap.to).contains(&(*last + 1)),
        };
        if !follows {
            let what = format!("{} is logged after number {last}, at index {index}", name(entry));
            self.violations.add(Promise::SensorOrder, what);
        }
        *last = entry.number();
        if let Err(why) = self.state.check(index, entry) {
            self.violations.add(Promise::NoForgery, format!("the mark at index {index} is false: {why}"));
        }
        self.entries.push(entry.clone());
        if let Some(promised) = self.promised.remove(&index) {
            self.saved(index, &promised);
        }
    }

    fn note_number(&mut self, entry: &Entry) {
        if entry.is_mark() {
            return;
        }
        let numbered = self.numbered.entry(entry.sensor()).or_default();
        numbered.entry(entry.number()).or_insert_with(|| entry.clone());
        // A gap is sure to have taken only its last number, and a pack has taken all of its own.
        let later = numbered.range(entry.key_number()..).map(|(_, other)| other);
        let mut sharing = later.take_while(|other| other.key_number() <= entry.number());
        if sharing.any(|other| other.payload_bytes() != entry.payload_bytes()) {
            self.violations.add(Promise::OnePayload, format!("{} has two payloads", name(entry)));
        }
    }
}

/// An entry as a violation names it.
pub(super) fn name(entry: &Entry) -> String {
    match entry.is_mark() {
        true => format!("the mark of round {}", entry.number()),
        false => format!("sensor {}'s number {}", entry.sensor(), entry.number()),
    }
}
