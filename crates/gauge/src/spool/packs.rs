//! Which numbers are signed together. That is committed with the numbers, so a restart signs the very same packs.
//!
//! The readings of a pack may later be signed alone, since either way each number stands for the same reading. Nothing
//! goes the other way.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Pack, Reading, SensorId};

use super::mirror::Mirror;
use super::state::State;
use crate::decode::Sample;

/// About the most rows that one commit packs.
const BATCH_ROWS: usize = 8_192;
/// The most entries that it makes of them. Each takes a byte of the head.
const BATCH_ENTRIES_MAX: usize = 256;

/// For each batch's first number, how many numbers each of its entries has.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Packs(BTreeMap<u64, Vec<u8>>);

impl Packs {
    /// How many numbers are signed together from this one on.
    pub(super) fn count_at(&self, number: u64) -> u64 {
        self.find(number).map_or(1, |(batch, place)| self.0[&batch][place].into())
    }

    /// Has the numbers of the pack that begins with this one signed alone.
    pub(super) fn undo(&mut self, number: u64) {
        if let Some((batch, place)) = self.find(number) {
            let counts = self.0.entry(batch).or_default();
            counts.splice(place..=place, vec![1; counts[place].into()]);
        }
    }

    fn find(&self, number: u64) -> Option<(u64, usize)> {
        let (&batch, counts) = self.0.range(..=number).next_back()?;
        let firsts =
            counts.iter().scan(batch, |next, &count| Some(std::mem::replace(next, *next + u64::from(count))));
        Some((batch, firsts.take_while(|&first| first <= number).position(|first| first == number)?))
    }
}

impl State {
    /// Gives the next rows their numbers, and divides them into packs. Rows that cannot be read are in none.
    pub(super) fn pack(&mut self, mirror: &Mirror) {
        let Some(last) = self.hot.queue.last else { return };
        let (mut rows, mut readings) = (self.hot.queue.unnumbered.clone(), Vec::new());
        while !rows.is_empty() && readings.len() < BATCH_ROWS {
            let mut page = self.rows_from(mirror, rows.start).unwrap_or_default().into_iter();
            for _ in rows.start..self.page_end(rows.start) {
                let lost = Sample { time_ms: 0, measurements: Vec::new() };
                let sample = page.next().map_or(lost, |row| row.0.sample);
                readings.push(self.reading(last + 1 + readings.len() as u64, sample));
            }
            rows.start = self.page_end(rows.start);
        }
        let (mut counts, mut taken) = (Vec::new(), 0);
        while taken < readings.len() && counts.len() < BATCH_ENTRIES_MAX {
            // A first step must wait for the rows before it.
            let steps = self
                .hot
                .first_steps
                .iter()
                .filter_map(|row| row.checked_sub(self.hot.queue.unnumbered.start));
            let end = steps.map(|at| at as usize).filter(|&at| at > taken).fold(readings.len(), usize::min);
            let count = Pack::of_first(&readings[taken..end]).map_or(1, |pack| pack.count());
            counts.push(count as u8);
            taken += count;
        }
        if counts.len() < taken {
            self.hot.packs.0.insert(last + 1, counts);
        }
        // All of a lost page goes into one gap.
        taken += readings[taken..].iter().take_while(|it| it.measurements.is_empty()).count();
        self.hot.queue.number(self.hot.queue.numbered_count() + taken as u64);
    }

    /// Lets go of the batches that no longer wait.
    pub(super) fn forget_packs(&mut self) {
        let lowest = self.hot.queue.lowest().unwrap_or(u64::MAX);
        let length = |counts: &[u8]| counts.iter().copied().map(u64::from).sum::<u64>();
        self.hot.packs.0.retain(|first, counts| first + length(counts) > lowest);
    }

    pub(super) fn reading(&self, number: u64, Sample { time_ms, measurements }: Sample) -> Reading {
        Reading { sensor: SensorId(self.hot.sensor), number, time_ms, measurements }
    }
}
