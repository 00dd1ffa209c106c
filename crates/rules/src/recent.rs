//! The dates and values of a gauge's last readings, by which copies and corrections are known.
//!
//! A steady gauge takes a byte for a reading or less, so each gauge has the same memory however many a rule watches.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::packed::{ROUND, get, put};

const READINGS: usize = 1 << 13;
/// Readings are forgotten a page at a time. A page is full at either of these.
const PAGE_READINGS: u16 = 512;
const PAGE_BYTES: usize = 240;

/// A reading's first byte says by how much its value has changed, and its last bit whether its step has. It can also say that
/// the change follows, or stand for a run of readings in which neither changes.
const CHANGE_MAX: i64 = 31;
const FOLLOWS: u8 = 126;
const RUN: u8 = 128;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recent {
    full: Arc<VecDeque<Page>>,
    open: Page,
    /// Where the open page has come to, and whether its last byte is a run.
    last: Cursor,
    is_in_run: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Page {
    earliest: i64,
    latest: i64,
    count: u16,
    bytes: Vec<u8>,
}

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    date: i64,
    step: i64,
    value: i64,
}

impl Recent {
    pub(crate) fn last_date(&self) -> Option<i64> {
        (self.open.count > 0).then_some(self.last.date)
    }

    /// In the log's order.
    pub(crate) fn dates(&self) -> impl Iterator<Item = i64> {
        self.full.iter().chain([&self.open]).flat_map(Page::readings).map(|it| it.date)
    }

    /// The values under this date, in the log's order.
    pub(crate) fn values_at(&self, date: i64) -> impl Iterator<Item = i64> {
        let pages =
            self.full.iter().chain([&self.open]).filter(move |it| (it.earliest..=it.latest).contains(&date));
        pages.flat_map(Page::readings).filter(move |it| it.date == date).map(|it| it.value)
    }

    /// Takes a reading, and keeps about so many bytes. Returns the latest date that it forgets for that.
    pub(crate) fn push(&mut self, date: i64, value: i64, bytes_max: usize) -> Option<i64> {
        let is_full = self.open.count >= PAGE_READINGS || self.open.bytes.len() >= PAGE_BYTES;
        let forgotten = if is_full { self.turn_page(bytes_max) } else { None };
        let (page, step) = (&mut self.open, date.wrapping_sub(self.last.date));
        let (lag, change) = (step.wrapping_sub(self.last.step), value.wrapping_sub(self.last.value));
        let is_same = lag == 0 && change == 0;
        match page.bytes.last_mut() {
            Some(run) if is_same && self.is_in_run && *run < u8::MAX => *run += 1,
            _ if is_same => page.bytes.push(RUN),
            _ => {
                let is_small = change % ROUND == 0 && (change / ROUND).abs() <= CHANGE_MAX;
                let code = if is_small { 2 * (change / ROUND + CHANGE_MAX) as u8 } else { FOLLOWS };
                page.bytes.push(code | u8::from(lag != 0));
                let rest = [(lag != 0).then_some(lag), (!is_small).then_some(change)];
                rest.into_iter().flatten().for_each(|it| put(&mut page.bytes, it));
            }
        }
        page.earliest = if page.count == 0 { date } else { page.earliest.min(date) };
        (page.latest, page.count) = (page.latest.max(date), page.count + 1);
        (self.last, self.is_in_run) = (Cursor { date, step, value }, is_same);
        forgotten
    }

    fn turn_page(&mut self, bytes_max: usize) -> Option<i64> {
        let (full, mut forgotten) = (Arc::make_mut(&mut self.full), None);
        self.open.bytes.shrink_to_fit();
        full.reserve_exact(1);
        full.push_back(std::mem::take(&mut self.open));
        (self.last, self.is_in_run) = Default::default();
        while full.iter().skip(1).map(|it| usize::from(it.count)).sum::<usize>() >= READINGS
            || full.iter().map(|it| it.bytes.len()).sum::<usize>() > bytes_max
        {
            forgotten = forgotten.max(full.pop_front().map(|it| it.latest));
        }
        forgotten
    }
}

impl Page {
    fn readings(&self) -> impl Iterator<Item = Cursor> {
        let (mut bytes, mut at, mut repeats) = (&self.bytes[..], Cursor::default(), 0);
        std::iter::from_fn(move || {
            let code = if repeats > 0 { RUN + repeats - 1 } else { *bytes.split_off_first()? };
            repeats = code.saturating_sub(RUN);
            if code < RUN {
                at.step = at.step.wrapping_add(if code % 2 == 1 { get(&mut bytes) } else { 0 });
                let change = if code >= FOLLOWS {
                    get(&mut bytes)
                } else {
                    (i64::from(code / 2) - CHANGE_MAX) * ROUND
                };
                at.value = at.value.wrapping_add(change);
            }
            at.date = at.date.wrapping_add(at.step);
            Some(at)
        })
    }
}

#[test]
fn it_gives_back_just_what_it_has_not_said_to_be_forgotten() {
    use rand::prelude::*;
    for seed in 0..40 {
        let (rng, mut recent, mut all) = (&mut StdRng::seed_from_u64(seed), Recent::default(), Vec::new());
        let (mut date, mut value, mut forgotten) = (0i64, 0i64, None);
        for _ in 0..12_000 {
            date += 2_000;
            if rng.random_bool([0.001, 0.1, 1.0][seed as usize % 3]) {
                date = (date + [0, 0, 7, -2_000, -60_000, 1 << 40][rng.random_range(0..6)]).max(0);
                value = [value.wrapping_add(rng.random_range(-40..40) * ROUND), 1, i64::MIN, i64::MAX]
                    [rng.random_range(0..4)];
            }
            forgotten = forgotten.max(recent.push(date, value, [2_048, usize::MAX][seed as usize % 2]));
            all.push((date, value));
        }
        assert!(forgotten.is_some());
        for &(date, _) in all.iter().rev().step_by(23).filter(|it| Some(it.0) > forgotten) {
            assert!(
                recent.values_at(date).eq(all.iter().filter(|it| it.0 == date).map(|it| it.1)),
                "seed {seed}"
            );
        }
        let mut newest = all.iter().rev().take(if seed % 2 == 1 { READINGS } else { 64 }).step_by(13);
        assert!(newest.all(|(date, value)| recent.values_at(*date).any(|it| it == *value)), "seed {seed}");
    }
}
