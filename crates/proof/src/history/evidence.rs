//! The proof of all that some sensors reported in a span.
//!
//! A sensor's entries between two marks lead from its state at the one to its state at the other, so none can be left out,
//! moved, changed or given another log time. The marks' times then show that the stretch takes in the whole span.

use serde::{Deserialize, Serialize};

use super::{Dated, TimeSpan};
use crate::{
    Error, LogTime, Receipt, Result, Roster, Seal, SensorId, SensorState, StateProof, TimeProof, Transition,
    epoch_of,
};

/// What some sensors reported in a span, which can be checked offline from the roster alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The span.
    pub span: TimeSpan,
    /// The receipt of a mark. Nothing is claimed of what was logged after it.
    pub as_of: Receipt,
    /// Each sensor's part.
    pub histories: Vec<History>,
    /// The changes of the roster from the first on, so that any roster which the valley has had will do.
    pub changes: Vec<Transition>,
}

/// One sensor's part of some [`Evidence`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The sensor.
    pub sensor: SensorId,
    /// In the log's order. There is one, unless the log's time has been set back.
    pub stretches: Vec<Stretch>,
    /// For some of the entries, by rising index. Each shows when its entry and all before it were in the log.
    pub times: Vec<TimeProof>,
}

/// All of a sensor's entries between two marks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// Its state at the first, or nothing if the stretch begins with the log.
    pub start: Option<StateProof>,
    /// The receipt of a later mark that dates the round of `start`.
    pub dating: Option<Receipt>,
    /// The entries.
    pub entries: Vec<Dated>,
    /// How many of them are older than the log's first mark, and so in no chain.
    pub unmarked: usize,
    /// The receipts of those among the unmarked that are in the span.
    pub receipts: Vec<Receipt>,
    /// Its state at the second mark.
    pub end: StateProof,
}

impl Evidence {
    /// Checks every seal, path, signature and chain, and that nothing of the span is left out. Returns the roster
    /// after its changes. A seal that [rests on retired keys](Seal::rests_on_retired_keys) is left for the caller to confirm.
    pub fn verify(&self, roster: &Roster) -> Result<Roster> {
        let mut later = self.changes.iter().skip(roster.transitions().count());
        let roster = later.try_fold(roster.clone(), |roster, change| roster.follow(change))?;
        let mut checked = Vec::<&Seal>::new();
        for receipt @ Receipt { seal, .. } in self.receipts() {
            if !checked.contains(&seal) {
                seal.verify(&roster)?;
                checked.push(seal);
            }
            receipt.verify_mark(&roster)?;
        }
        // A forged state at a stretch's start could hide entries from any later time.
        for stretch in self.histories.iter().flat_map(|history| &history.stretches) {
            let is_mixed = |it: &Receipt| {
                [&self.as_of, &stretch.end.mark]
                    .iter()
                    .any(|end| it.seal.is_outdated_beside(&end.seal, &roster))
            };
            (!stretch.marks().any(is_mixed)).then_some(()).ok_or(Error::WrongMark)?;
        }
        self.as_of.verify_path()?;
        for history in &self.histories {
            history.stretches.iter().try_for_each(|it| it.check(history.sensor, &self.span, &roster))?;
            history.times.iter().try_for_each(|proof| proof.verify_paths().map(drop))?;
            history.check_reach(&self.span, &self.as_of)?;
        }
        (!self.histories.is_empty()).then_some(roster).ok_or(Error::ShortOfSpan)
    }

    /// The officers' entries up to `as_of`, in the log's order, if it holds every one of them. The roster must have its changes.
    pub fn statements(&self, roster: &Roster) -> Option<Vec<&Dated>> {
        let (end, mut all) = (self.as_of.index, Vec::new());
        // A roster that lacks a change would not know of an officer who was enrolled by it.
        self.as_of.entry.mark().filter(|mark| epoch_of(mark.round) <= roster.params().epoch)?;
        for officer in roster.officers().filter(|id| roster.sensor_at(*id, end).is_some()) {
            let history = self.histories.iter().find(|it| it.sensor == officer)?;
            let whole = history.stretches.iter().find(|it| it.start.is_none() && it.end.mark.index >= end)?;
            all.extend(whole.entries.iter().filter(|it| it.index < end));
        }
        all.sort_by_key(|it| it.index);
        Some(all)
    }

    /// The time before which a history's entry at this index was sealed, or [`LogTime::NONE`]. All share the first one's proofs.
    pub fn sealed_before(&self, history: &History, index: u64) -> LogTime {
        let bounds = self
            .histories
            .iter()
            .take(1)
            .chain([history])
            .map(|it| TimeProof::first_to_bound(&it.times, index));
        bounds.filter(|it| *it != LogTime::NONE).min().unwrap_or_default()
    }

    /// All the receipts that it rests on.
    pub fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.histories.iter().flat_map(History::receipts).chain([&self.as_of])
    }
}

impl History {
    /// The entries of all its stretches, of which some lie outside the span.
    pub fn entries(&self) -> impl Iterator<Item = &Dated> {
        self.stretches.iter().flat_map(|stretch| &stretch.entries)
    }

    /// Those that hold something of a span.
    pub fn entries_in(&self, span: &TimeSpan) -> impl Iterator<Item = &Dated> {
        self.entries().filter(|it| span.payloads(it).next().is_some() && !span.rules_out(it, &self.times))
    }

    /// Whether it reaches back before the log's first mark, where a sensor that signed one number twice could have a reading hidden.
    pub fn rests_on_numbers(&self) -> bool {
        self.stretches.iter().any(|stretch| stretch.unmarked > 0)
    }

    /// Checks that the stretches are in order, and take in the span in every era up to a mark.
    pub fn check_reach(&self, span: &TimeSpan, as_of: &Receipt) -> Result<()> {
        let covers = |stretch: &Stretch, era| {
            let is_early = |start: &StateProof| {
                let dating = stretch.dating.as_ref().and_then(|receipt| receipt.entry.mark());
                dating
                    .is_some_and(|it| it.dated >= start.mark.entry.number() && it.time <= span.start_in(era))
            };
            stretch.start.as_ref().is_none_or(is_early)
                && (stretch.end.mark.index >= as_of.index || stretch.end.time() > span.end_in(era))
        };
        let mut eras = 0..=as_of.entry.mark().ok_or(Error::WrongMark)?.time.era();
        let is_whole =
            self.stretches.iter().flat_map(|it| [it.indices().start, it.indices().end]).is_sorted()
                && self.times.is_sorted_by_key(|proof| proof.receipt.index)
                && eras.all(|era| self.stretches.iter().any(|stretch| covers(stretch, era)));
        is_whole.then_some(()).ok_or(Error::ShortOfSpan)
    }

    /// All the receipts that it rests on.
    pub fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        let of_stretches = self.stretches.iter().flat_map(|it| it.marks().chain(&it.receipts));
        of_stretches.chain(self.times.iter().flat_map(TimeProof::receipts))
    }
}

impl Stretch {
    /// One whose entries are yet to be read.
    pub fn between(start: Option<StateProof>, end: StateProof) -> Self {
        Self { start, dating: None, entries: Vec::new(), unmarked: 0, receipts: Vec::new(), end }
    }

    /// Whether the sensor has entries before these stretches, or between them.
    pub fn skip_entries(stretches: &[Self]) -> bool {
        let reached = [0].into_iter().chain(stretches.iter().map(|it| it.end.state.last));
        reached.zip(stretches).any(|(last, next)| next.first_state().last > last)
    }

    /// The indices that it covers.
    pub fn indices(&self) -> std::ops::Range<u64> {
        self.start.as_ref().map_or(0, |start| start.mark.index)..self.end.mark.index
    }

    /// How many of the sensor's numbers it covers. It has no more entries than that.
    pub fn numbers(&self) -> u64 {
        self.end.state.last.saturating_sub(self.first_state().last)
    }

    /// The sensor's state where it begins.
    pub fn first_state(&self) -> SensorState {
        self.start.as_ref().map(|start| start.state).unwrap_or_default()
    }

    /// The state after what is given as its next entry.
    pub fn state_after(&self, state: SensorState, dated: &Dated, is_unmarked: bool) -> Result<SensorState> {
        let Dated { time, entry, .. } = dated;
        if entry.sensor() != self.end.sensor || !entry.follows(state.last) {
            Err(Error::BrokenChain)
        } else if !is_unmarked {
            state.after_all(self.end.sensor, self.indices(), std::slice::from_ref(dated))
        } else if self.start.is_none() && *time == LogTime::NONE {
            Ok(SensorState { last: entry.number(), ..state })
        } else {
            Err(Error::BrokenChain)
        }
    }

    fn marks(&self) -> impl Iterator<Item = &Receipt> {
        self.start.iter().chain([&self.end]).map(|state| &state.mark).chain(&self.dating)
    }

    /// The entries that need receipts.
    pub fn unmarked_in(&self, span: &TimeSpan) -> impl Iterator<Item = &Dated> {
        self.entries.iter().take(self.unmarked).filter(|dated| span.payloads(dated).next().is_some())
    }

    /// Checks all but its seals.
    pub fn check(&self, sensor: SensorId, span: &TimeSpan, roster: &Roster) -> Result<()> {
        for proof in self.start.iter().chain([&self.end]) {
            proof.verify_past_paths()?;
            (proof.sensor == sensor).then_some(()).ok_or(Error::WrongState)?;
        }
        self.dating.iter().chain(&self.receipts).try_for_each(Receipt::verify_path)?;
        let mut all = self.entries.iter().enumerate();
        let state = all.try_fold(self.first_state(), |state, (place, it)| {
            self.state_after(state, it, place < self.unmarked)
        })?;
        let receipts = self.receipts.iter().map(|it| (it.index, &it.entry));
        let is_whole = self.unmarked <= self.entries.len()
            && state == self.end.state
            && self.unmarked_in(span).map(|it| (it.index, &it.entry)).eq(receipts);
        is_whole.then_some(()).ok_or(Error::BrokenChain)?;
        let is_signed = |run: &[Dated]| roster.check_at(run.iter().map(|it| (it.index, &it.entry)));
        self.entries.chunks(1024).all(is_signed).then_some(()).ok_or(Error::ForgedEntry)
    }
}
