//! A counter's first total in an imported file has no step, unless another file ends just before it. Files may be imported in
//! any order, so both ends of each are kept, and the step between two is signed when the second has been read.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use super::counter::{AHEAD_MS_MAX, First};
use super::state::State;
use super::totals::Total;
use super::{Decoder, Record, Row, Sample, digest};
use crate::encode;

/// The one that was imported longest ago is forgotten first. Each takes about 200 bytes.
const STRETCHES_MAX: usize = 64;
/// A counter's first silence of over this is taken for a clock that was unset until then, and is left to imports.
const CLOCK_LEAP_MS: u64 = 366 * 86_400_000;

/// What one file has had of one counter.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stretch {
    kind: Kind,
    first: First,
    last_ms: u64,
    /// A decoder's state at its end, with nothing but the counters.
    end: Vec<u8>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stretches(Vec<Stretch>);

impl State {
    pub(super) fn note_first(&mut self, Total { kind, value: total, time_ms, .. }: Total) {
        if kind == Kind::RAIN {
            self.added.clock_leap_ms = (0, 0);
        }
        if let Some(time_ms) = time_ms {
            let (instrument, names) = (self.instrument(kind), self.added.counted_by.clone());
            let first = First { time_ms, total, instrument, names, pause_ms: 0 };
            self.added.first_totals.entry(kind).or_insert(first);
        }
    }

    /// Takes the times of a counter's last total and of its next.
    pub(super) fn note_pause(&mut self, kind: Kind, Range { start, end }: Range<u64>, now_ms: u64) {
        let (added, pause_ms) = (&mut self.added, end.saturating_sub(start));
        added.first_totals.entry(kind).and_modify(|it| it.pause_ms = it.pause_ms.max(pause_ms));
        let is_leap = pause_ms > CLOCK_LEAP_MS && end <= now_ms.saturating_add(AHEAD_MS_MAX);
        if kind == Kind::RAIN && is_leap && added.clock_leap_ms == (0, 0) {
            added.clock_leap_ms = (start, end);
        }
    }

    /// A hash of the place that the counter's totals come from, and of what one step is worth.
    fn instrument(&self, kind: Kind) -> u64 {
        digest(&[&encode(&(self.added.counted_from, self.added.counted_in.get(&kind)))])
    }
}

impl Stretches {
    /// Adds those of the file that this decoder has read, and gives the steps that join them to the others.
    pub(crate) fn join(&mut self, decoder: &Decoder, now_ms: u64) -> Vec<Row> {
        let (mut end, mut steps) = (Decoder::new(decoder.declaration.clone(), &[]).state, Vec::new());
        end.take_counters(decoder.state.clone());
        for (&kind, first) in &decoder.state.added.first_totals {
            let Some(last_ms) = end.counters.get(&kind).map(|it| it.last_ms()) else { continue };
            self.0.retain(|it| it.kind != kind || it.first.time_ms < first.time_ms || last_ms < it.last_ms);
            self.0.push(Stretch { kind, first: first.clone(), last_ms, end: end.save() });
            let (all, own) = (self.0.iter().filter(|it| it.kind == kind), &self.0[self.0.len() - 1]);
            for later in all.clone() {
                let earlier = all
                    .clone()
                    .filter(|it| it.first.time_ms < later.first.time_ms)
                    .max_by_key(|it| it.last_ms);
                let is_new = |it: &&Stretch| std::ptr::eq(*it, own) || std::ptr::eq(later, own);
                steps.extend(earlier.filter(is_new).and_then(|it| it.step_to(later, decoder, now_ms)));
            }
        }
        self.0.drain(..self.0.len().saturating_sub(STRETCHES_MAX));
        steps
    }
}

impl Stretch {
    /// `None` if they overlap, are of two instruments, or may have a file between them.
    fn step_to(&self, later: &Self, decoder: &Decoder, now_ms: u64) -> Option<Row> {
        let (kind, &First { time_ms, total, instrument, ref names, pause_ms }) = (self.kind, &later.first);
        let state = State::load(&self.end, Decoder::fingerprint_of(&self.end)?);
        let pause_ms =
            pause_ms.max(self.first.pause_ms).max(decoder.declaration.rain().period_ms.unwrap_or(0));
        let is_next =
            (1..=pause_ms.saturating_add(pause_ms / 2)).contains(&time_ms.saturating_sub(self.last_ms));
        let is_renamed =
            names.iter().any(|own| state.added.counted_by.iter().any(|it| it.0 == own.0 && it != own));
        if !is_next || is_renamed || state.instrument(kind) != instrument {
            return None;
        }
        let total = Total { kind, value: total, code: None, time_ms: Some(time_ms) };
        let step =
            Decoder { state, ..decoder.clone() }.pass(Record::line(&[], now_ms)).count(total).ok()??;
        Some(Row::new(Sample { time_ms, measurements: vec![step] }, true))
    }
}
