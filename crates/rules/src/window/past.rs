//! The buckets that only a late reading needs, packed to a fifth of their size.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Bucket, Sample, Series};
use crate::packed::{get, put};

/// So many buckets are packed together.
const BATCH: usize = 8;

/// The beginning of a series, oldest first.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Past(Arc<VecDeque<Box<[u8]>>>);

impl Past {
    /// Gives a series all its buckets back, unless a reading of this date would be its newest.
    pub(crate) fn unpack_for(&mut self, date: i64, series: &mut Series) {
        if self.0.is_empty() || series.is_newest(date) {
            return;
        }
        let mut all = VecDeque::with_capacity(BATCH * self.0.len() + series.0.len());
        for mut bytes in std::mem::take(&mut self.0).iter().map(|it| &it[..]) {
            let mut last = Sample::default();
            all.extend((0..BATCH).map(|_| Bucket::unpack(&mut bytes, &mut last)));
        }
        all.extend(series.0.iter().cloned());
        series.0 = Arc::new(all);
    }

    /// Takes old buckets from a series whose newest reading has this date. It leaves it `counts.start` at least, and the two
    /// together keep about `counts.end`.
    pub(crate) fn pack_behind(&mut self, date: i64, series: &mut Series, counts: Range<usize>) {
        if series.0.len() < counts.start + BATCH || !series.is_newest(date) {
            return;
        }
        let (batches, buckets) = (Arc::make_mut(&mut self.0), Arc::make_mut(&mut series.0));
        while buckets.len() >= counts.start + BATCH {
            let (mut bytes, mut last) = (Vec::new(), Sample::default());
            buckets.drain(..BATCH).for_each(|it| it.pack(&mut bytes, &mut last));
            batches.push_back(bytes.as_slice().into());
        }
        buckets.shrink_to(counts.start + BATCH);
        batches.drain(..batches.len().saturating_sub((counts.end - counts.start).div_ceil(BATCH)));
    }
}

impl Series {
    fn is_newest(&self, date: i64) -> bool {
        self.0.back().is_none_or(|it| it.last.at <= date)
    }
}

impl Bucket {
    /// Each sample is written as its difference from the one `before`.
    fn pack(self, bytes: &mut Vec<u8>, before: &mut Sample) {
        let Self { first, last, least, most, sum, tips, copied, follows_gap, was_high } = self;
        for it in [first, least, most, last] {
            put(bytes, it.value.wrapping_sub(before.value));
            put(bytes, it.index.wrapping_sub(before.index).cast_signed());
            put(bytes, it.at.wrapping_sub(before.at));
            *before = it;
        }
        let flags = i64::from(tips) << 2 | i64::from(follows_gap) << 1 | i64::from(was_high);
        [sum, copied, flags].into_iter().for_each(|it| put(bytes, it));
    }

    fn unpack(bytes: &mut &[u8], before: &mut Sample) -> Self {
        let [first, least, most, last] = [(); 4].map(|()| {
            before.value = before.value.wrapping_add(get(bytes));
            before.index = before.index.wrapping_add_signed(get(bytes));
            before.at = before.at.wrapping_add(get(bytes));
            *before
        });
        let [sum, copied, flags] = [(); 3].map(|()| get(bytes));
        let (tips, follows_gap, was_high) = ((flags >> 2) as u8, flags & 2 != 0, flags & 1 != 0);
        Self { first, last, least, most, sum, tips, copied, follows_gap, was_high }
    }
}

#[test]
fn a_series_comes_back_as_it_was() {
    use rand::prelude::*;
    let rng = &mut StdRng::seed_from_u64(0);
    for count in 1..100 {
        let bucket = |nth: i64| {
            let mut number =
                || [0, 3_000, rng.random_range(-999..999), i64::MIN, rng.random()][rng.random_range(0..5)];
            let [first, last, least, most] = [(); 4].map(|()| Sample {
                value: number(),
                index: number().cast_unsigned(),
                at: 1_000 * nth + number() % 9,
            });
            let (sum, copied, (tips, follows_gap, was_high)) = (number(), number(), rng.random());
            Bucket { first, last, least, most, sum, tips, copied, follows_gap, was_high }
        };
        let whole = Series(Arc::new((0..count).map(bucket).collect()));
        let (mut series, mut past) = (whole.clone(), Past::default());
        past.pack_behind(i64::MAX, &mut series, 10..100);
        assert!(series.0.len() < 10 + BATCH);
        past.unpack_for(-1_000, &mut series);
        assert_eq!(format!("{series:?}"), format!("{whole:?}"));
    }
}
