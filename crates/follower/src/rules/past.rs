//! What a gauge has said before, as far as that fits in the bookmark. [The archive](super::archive) has the rest, and
//! starts from this if it is lost. The third rules had no archive, and told a copy from a new reading by this alone.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{DAY_MS, Millionths, Rule};

/// The newest readings, which are remembered one by one.
const RECENT_MAX: usize = 40;
/// Of earlier readings only the stretches of time remain. Past this many, the oldest are joined or the furthest dropped.
const SPANS_MAX: usize = 8;
/// Past this many, the oldest flood is dropped.
const FLOODS_MAX: usize = 16;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Past {
    /// Oldest first.
    recent: VecDeque<Print>,
    /// Each from its first time to its last, with no silence between.
    spans: Vec<(u64, u64)>,
    /// Oldest first.
    floods: VecDeque<Flood>,
    /// If the last reading was a copy, the place in `recent` of the one that it repeats.
    copied: Option<u8>,
}

/// A reading's time, and a hash of its value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Print(pub(super) u64, pub(super) u16);

/// Whether a reading has been in the log before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Novelty {
    /// It has not.
    New,
    /// One with its time and its value has. It is in turn if the last reading was a copy of the one before that.
    Copy { is_in_turn: bool },
    /// It is dated among forgotten readings. For the third rules: within a day of their end, or well after the newest.
    Unsure,
    /// For the third rules: it is dated further back among them, and was believed.
    Distant,
}

/// The time for which a figure was above the threshold.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Flood {
    first: Print,
    last_ms: u64,
    peak: Millionths,
}

impl Print {
    pub(super) fn of(time_ms: u64, Millionths(value): Millionths) -> Self {
        Self(time_ms, (value.cast_unsigned().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16)
    }
}

impl Novelty {
    pub(super) fn is_copy(self) -> bool {
        matches!(self, Self::Copy { .. })
    }

    /// Whether it is taken for a copy, wherever that is the safe side.
    pub(super) fn is_doubted(self) -> bool {
        self.is_copy() || self == Self::Unsure
    }
}

impl Flood {
    /// Whether a history of this flood could give that figure.
    pub(super) fn explains(&self, time_ms: u64, figure: Millionths) -> bool {
        (self.first.0..=self.last_ms).contains(&time_ms) && figure <= self.peak
    }
}

impl Past {
    /// For a gauge of which it is known only that its readings are dated up to here.
    pub(super) fn until(newest_ms: u64) -> Self {
        Self { spans: vec![(0, newest_ms)], ..Self::default() }
    }

    /// Takes a reading that the archive has judged.
    pub(super) fn note(&mut self, rule: &Rule, print: Print, novelty: Novelty) {
        self.copied = novelty.is_copy().then_some(0);
        if novelty == Novelty::New {
            self.remember(rule, print);
        }
    }

    /// Judges a reading as the third rules did. `trusted_ms` is the time of the last that was no copy.
    pub(super) fn guess(&mut self, rule: &Rule, print: Print, trusted_ms: u64) -> Novelty {
        let last_copied = self.copied.take();
        if let Some((place, _)) = (0..).zip(&self.recent).find(|(_, recent)| **recent == print) {
            self.copied = Some(place);
            return Novelty::Copy { is_in_turn: last_copied.is_some_and(|last| last + 1 == place) };
        }
        let spans = self.spans.iter().filter(|(first, last)| (*first..=*last).contains(&print.0));
        // From new readings, a clock that was set back does not leap ahead to times that it gave long ago.
        let is_leap = self.ends_at(trusted_ms) && print.0.saturating_sub(trusted_ms) > rule.silent_after_ms;
        match spans.map(|(_, last)| last - print.0).min() {
            Some(back_ms) if is_leap || back_ms <= DAY_MS + rule.window_ms + rule.hold_ms => {
                return Novelty::Unsure;
            }
            Some(_) => return Novelty::Distant,
            None => self.remember(rule, print),
        }
        Novelty::New
    }

    pub(super) fn recent(&self) -> impl Iterator<Item = Print> {
        self.recent.iter().copied()
    }

    pub(super) fn spans(&self) -> impl Iterator<Item = (u64, u64)> {
        self.spans.iter().copied()
    }

    /// Notes a figure above the threshold.
    pub(super) fn note_flood(&mut self, print: Print, figure: Millionths, is_another: bool) {
        match self.floods.back_mut().filter(|_| !is_another) {
            Some(flood) => {
                flood.last_ms = flood.last_ms.max(print.0);
                flood.peak.0 = flood.peak.0.max(figure.0);
            }
            None => self.floods.push_back(Flood { first: print, last_ms: print.0, peak: figure }),
        }
        self.floods.drain(..self.floods.len().saturating_sub(FLOODS_MAX));
    }

    /// The flood that began with this very reading, or else the one into which a jump back has led.
    pub(super) fn flood_at(&self, print: Print, has_jumped: bool) -> Option<Flood> {
        let is_within = |flood: &Flood| has_jumped && flood.explains(print.0, flood.peak);
        self.floods.iter().rev().copied().find(|flood| flood.first == print || is_within(flood))
    }

    /// Whether the last reading that was new has this time.
    pub(super) fn ends_at(&self, time_ms: u64) -> bool {
        self.recent.back().is_some_and(|newest| newest.0 == time_ms)
    }

    /// Whether the last reading had the time and the value of one that is remembered.
    pub(super) fn has_just_copied(&self) -> bool {
        self.copied.is_some()
    }

    pub(super) fn is_newest(&self, print: Print) -> bool {
        self.recent.back() == Some(&print)
    }

    /// Whether the gauge has lately given several readings within one timestamp.
    pub(super) fn has_shared_times(&self) -> bool {
        self.recent.iter().zip(self.recent.iter().skip(1)).any(|(one, next)| one.0 == next.0)
    }

    /// The times after which the gauge may have fallen silent, or gone back to earlier ones.
    pub(super) fn silences(&self, rule: &Rule) -> impl Iterator<Item = u64> {
        let pairs = self.recent.iter().zip(self.recent.iter().skip(1));
        let recent = pairs.filter(|(one, next)| next.0 < one.0 || next.0 - one.0 > rule.silent_after_ms);
        recent.map(|(one, _)| one.0).chain(self.spans.iter().map(|(_, last)| *last))
    }

    pub(super) fn was_above_at(&self, time_ms: u64) -> bool {
        self.floods.back().is_some_and(|flood| flood.last_ms == time_ms)
    }

    fn remember(&mut self, rule: &Rule, print: Print) {
        self.recent.push_back(print);
        if self.recent.len() > RECENT_MAX {
            self.forget_oldest(rule, print.0);
        }
    }

    fn forget_oldest(&mut self, rule: &Rule, present_ms: u64) {
        let Some(Print(time_ms, _)) = self.recent.pop_front() else { return };
        let leads_to = |(first, last): &mut (u64, u64)| {
            (*first..=last.saturating_add(rule.silent_after_ms)).contains(&time_ms)
        };
        let join = |(first, last): (u64, u64), (from, to): (u64, u64)| (first.min(from), last.max(to));
        let span = self.spans.extract_if(.., leads_to).fold((time_ms, time_ms), join);
        self.spans.push(span);
        if self.spans.len() > SPANS_MAX {
            // What is before the present is joined up, so that an old reading is not taken for a new one.
            self.spans.sort_unstable();
            if self.spans[1].1 < present_ms {
                let oldest = self.spans.remove(0);
                self.spans[0] = join(oldest, self.spans[0]);
            } else {
                self.spans.pop();
            }
        }
    }
}
