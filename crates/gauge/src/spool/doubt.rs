//! **A gauge accounts for every record.** One that may hold a value is signed, is proved to be a repeat, is declared to be
//! of no interest, or is refused. A refused one may have had the flood, so a gap is signed for it, and doubt begins.
//!
//! In doubt, each row stands between two gaps, so it can raise an alert and can end none. The doubt is part of the spool's
//! state, and ends only at a row that was made after the refused one. A row's place shows nothing of that, since an export
//! may be sorted by the dates of two loggers' clocks. These rows show it:
//!
//! - one without a time, which is only taken live;
//! - one that is dated later by the same clock;
//! - one of a later input, or of a later message from a broker;
//! - in an input that goes on, one that has come at a logger's pace, after all before it had been read.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use super::dated::Verdict;
use super::last_word::LastWord;
use crate::decode::{Refusal, Row};
use crate::delivery::Rows;

/// The first number of refused records are always known if they come again, and the second while downloads keep having some.
const KNOWN: (usize, usize) = (32, 1024);
/// After so many readings of an input without a known one, the others give their room in the head back.
const IDLE_MAX: u8 = 16;
/// A logger's dates run no faster than so many times the gauge's clock. Those of an export run far faster.
const PACE_MAX: u64 = 4;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Doubt {
    /// By the kind that was refused. `None` stands for a record that may have had any.
    open: BTreeMap<Option<Kind>, Since>,
    /// Digests of the last refused records, oldest first.
    known: VecDeque<u32>,
    /// The newest date of the last message that had a new row.
    last_ms: u64,
    /// How many readings have ended since a known record came, or since the oldest were forgotten.
    idle: u8,
    /// How many of those digests, from the oldest on, may yet stand for a line of the file that is being read. Each stands for
    /// one, and none for a line that is added behind the file's new rows.
    unmatched: u16,
    last_word: LastWord,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Since {
    /// The refused value's date, if it is by the clock of the rows before it, and follows theirs.
    date_ms: Option<u64>,
    /// When it or a row behind it last came, by the gauge's clock.
    came_ms: u64,
    input: Input,
}

/// How far the input with the refusal has been read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Input {
    InPart,
    /// As far as it went. The rest of an export may follow, or the logger's next row.
    SoFar,
    Whole,
}

/// The message that is being stored.
pub(super) struct Scene {
    now_ms: u64,
    /// The latest date among its rows.
    newest_ms: u64,
    is_of_file: bool,
    /// Whether it has what stands behind its input's last newline, which each run reads again.
    ends_input: bool,
}

impl Scene {
    pub(super) fn of(rows: &Rows, now_ms: u64) -> Self {
        let newest_ms = rows.rows.iter().map(|row| row.sample.time_ms).max().unwrap_or(0);
        Self { now_ms, newest_ms, is_of_file: rows.are_of_file, ends_input: rows.ends_input }
    }
}

impl Doubt {
    pub(super) fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// Takes the beginning of a message.
    pub(super) fn enter(&mut self, rows: &Rows) {
        if rows.begins_file {
            self.unmatched = self.known.len() as u16;
            self.last_word.begin_file();
        }
    }

    /// Takes a row, before it is stored.
    pub(super) fn note_row(&mut self, row: &Row, verdict: &Verdict, scene: &Scene) {
        if scene.is_of_file {
            self.last_word.note_row(&row.sample, verdict);
        }
    }

    /// Takes the date of a counter's row that has come before.
    pub(super) fn note_old_total(&mut self, time_ms: u64, scene: &Scene) {
        if scene.is_of_file {
            self.last_word.note_date(time_ms);
        }
    }

    /// Takes a refused record and its date, behind rows that are dated up to `stored_ms`. It tells whether that needs a gap.
    pub(super) fn refuse(
        &mut self,
        refusal: Refusal,
        (date_ms, stored_ms): (Option<u64>, Option<u64>),
        scene: &Scene,
    ) -> bool {
        // Without a date, a stream's equal records may be new ones.
        if let Some(digest) = refusal.digest.filter(|_| date_ms.is_some() || scene.is_of_file) {
            let place = self.known.iter().position(|&it| it == digest);
            let unmatched = place.filter(|&at| at < self.unmatched.into());
            if let Some(at) = unmatched {
                self.known.remove(at);
                self.known.push_back(digest);
                self.unmatched -= 1;
            }
            if unmatched.is_some() || place.is_some() && (date_ms.is_some() || scene.ends_input) {
                if date_ms.is_none() {
                    self.last_word.note_line();
                }
                self.idle = 0;
                return false;
            }
            self.known.push_back(digest);
            self.keep_known(KNOWN.1);
        }
        self.begin(refusal.kind, date_ms.filter(|_| refusal.is_own && date_ms >= stored_ms), scene)
    }

    /// Takes the end of a message, and tells whether something that was passed over in it [may be new](super::last_word) and
    /// needs a gap.
    pub(super) fn may_lack_newest(&mut self, rows: &Rows, scene: &Scene) -> bool {
        scene.is_of_file && self.last_word.may_be_skipped(rows) && self.begin(None, None, scene)
    }

    fn keep_known(&mut self, count: usize) {
        let excess = self.known.len().saturating_sub(count);
        self.known.drain(..excess);
        self.unmatched = self.unmatched.saturating_sub(excess as u16);
    }

    /// Takes a row that may be another station's, whether it is signed or not.
    pub(super) fn suspect(&mut self, row: &Row, scene: &Scene) {
        row.sample.measurements.iter().for_each(|it| _ = self.begin(Some(it.kind), None, scene));
    }

    fn begin(&mut self, kind: Option<Kind>, date_ms: Option<u64>, &Scene { now_ms, .. }: &Scene) -> bool {
        let before = self.open.get(&kind).copied();
        let date_ms = date_ms.zip(before.map_or(date_ms, |it| it.date_ms)).map(|(one, other)| one.max(other));
        self.open.insert(kind, Since { date_ms, came_ms: now_ms, input: Input::InPart });
        // Each value since the last refusal has a gap behind it, so a sensor that has failed for good costs just one.
        before.is_none()
    }

    /// Takes a new row, and tells whether it must stand between gaps.
    pub(super) fn holds(&mut self, row: &Row, scene: &Scene) -> bool {
        let (time_ms, step_ms) = (row.sample.time_ms, scene.newest_ms.saturating_sub(self.last_ms));
        let mut is_held = false;
        self.open.retain(|kind, since| {
            if kind.is_some_and(|kind| row.sample.measurements.iter().all(|it| it.kind != kind)) {
                return true;
            }
            let waited_ms = scene.now_ms.saturating_sub(std::mem::replace(&mut since.came_ms, scene.now_ms));
            let is_later = !row.is_dated
                || since.date_ms.is_some_and(|date_ms| time_ms > date_ms)
                || match since.input {
                    Input::InPart => false,
                    Input::SoFar => (1..=waited_ms.saturating_mul(PACE_MAX)).contains(&step_ms),
                    Input::Whole => true,
                };
            is_held |= !is_later;
            !is_later
        });
        is_held
    }

    /// Takes the end of a message, which `has_new` rows or not.
    pub(super) fn pass(&mut self, rows: &Rows, scene: &Scene, has_new: bool) {
        if has_new {
            self.last_ms = scene.newest_ms;
        }
        let is_at_rest = rows.to_come == 0 && !(rows.rows.is_empty() && rows.losses.is_empty());
        if is_at_rest && has_new {
            self.unmatched = 0;
        }
        self.idle += u8::from(is_at_rest && self.known.len() > KNOWN.0);
        if self.idle >= IDLE_MAX {
            self.idle = 0;
            self.keep_known(KNOWN.0);
        }
        for since in self.open.values_mut() {
            since.input = match since.input {
                _ if rows.ends_input => Input::Whole,
                Input::InPart if is_at_rest => Input::SoFar,
                input => input,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decode::Sample;

    /// Whether each row is held that a stream brings behind a line that was refused at second 0. Each has the second at which
    /// it comes, and its date in seconds since the last good row.
    fn held(rows: &[(u64, u64)]) -> Vec<bool> {
        let mut doubt = Doubt::default();
        let mut take = |(came_s, date_s): (u64, u64)| {
            let sample = Sample { time_ms: 1_000 * date_s, measurements: vec!["level=1".parse().unwrap()] };
            let rows = Rows { rows: vec![Row::new(sample, true)], ..Rows::default() };
            let scene = Scene::of(&rows, 1_000 * came_s);
            if came_s == 0 && date_s == 0 {
                assert!(doubt.refuse(Refusal::of(None, false, &[b"12,"]), (None, None), &scene));
            }
            let is_held = doubt.holds(&rows.rows[0], &scene);
            doubt.pass(&rows, &scene, true);
            is_held
        };
        [(0, 0)].iter().chain(rows).copied().map(&mut take).skip(1).collect()
    }

    #[test]
    fn doubt_outlasts_an_export_through_a_slow_line_and_ends_at_the_loggers_own_pace() {
        assert_eq!(held(&[(900, 1_800), (901, 2_700)]), [false, false]);
        assert_eq!(held(&[(1, 900), (2, 1_800), (30, 2_700), (930, 3_600)]), [true, true, true, false]);
    }
}
