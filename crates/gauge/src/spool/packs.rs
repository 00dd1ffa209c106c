//! Which numbers are signed together. That is committed with the numbers, so a restart signs the very same packs.
//!
//! The readings of a pack may later be signed alone, since either way each number stands for the same reading. Nothing
//! goes the other way.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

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

    pub(super) fn add_batch(&mut self, first: u64, counts: Vec<u8>) {
        self.0.insert(first, counts);
    }

    /// Lets go of the batches that end before the `lowest` number that waits.
    pub(super) fn forget_below(&mut self, lowest: u64) {
        let length = |counts: &[u8]| counts.iter().copied().map(u64::from).sum::<u64>();
        self.0.retain(|first, counts| first + length(counts) > lowest);
    }

    fn find(&self, number: u64) -> Option<(u64, usize)> {
        let (&batch, counts) = self.0.range(..=number).next_back()?;
        let firsts =
            counts.iter().scan(batch, |next, &count| Some(std::mem::replace(next, *next + u64::from(count))));
        Some((batch, firsts.take_while(|&first| first <= number).position(|first| first == number)?))
    }
}
