//! Readings that a logger held back, and rain that may be fresh though it looks like part of a history.

use borsh::{BorshDeserialize, BorshSerialize};

use super::past::Print;
use super::window::{Figure, Window, bucket_ms};
use super::{Millionths, Moment, Rule, Take};

/// New readings that come newest first.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Backward {
    /// Its time runs backward, so each has its own place in it.
    window: Window,
    /// The time that they went back from.
    pub(super) from_ms: u64,
    /// Whether they have stepped back twice. One step may be that of a clock, but no clock is set back at each reading.
    pub(super) is_sure: bool,
}

/// Copies of rain at the two ends of a history. A fresh reading that looks alike would be next to the history too, and
/// a track would let it age with that. The window's largest counts against `clear` until new readings have aged it.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Lookalikes {
    /// Each is larger than those after it, and has the time of the first new reading that followed it.
    dated: Vec<(u64, i64)>,
    /// The largest that no new reading has followed.
    undated: i64,
    /// The first reading of the last history. A logger that begins there each time would otherwise never be `clear`.
    began: Option<Print>,
}

impl Backward {
    pub(super) fn new(rule: &Rule, (at, value): (Moment, Millionths)) -> Self {
        let mut new = Self { window: Window::default(), from_ms: at.time_ms, is_sure: false };
        new.add(rule, at, value);
        new
    }

    /// Takes a reading that is dated no later than the others, and gives the figure of the window that *begins* with it.
    pub(super) fn add(&mut self, rule: &Rule, at: Moment, Millionths(value): Millionths) -> Figure {
        let value = if rule.take == Take::Rise { value.saturating_neg() } else { value };
        self.window.add(rule, Moment { time_ms: u64::MAX - at.time_ms, ..at }, Millionths(value))
    }

    /// The highest rise out of the silence before them, if the oldest is too old for the window that they went back from.
    /// That rests on the line to the oldest, and so is known only once no older one can follow.
    pub(super) fn rise_out_of_silence(&self, rule: &Rule, left: &Window) -> Option<Figure> {
        let forward = |(at, Millionths(value)): (Moment, Millionths)| {
            (Moment { time_ms: u64::MAX - at.time_ms, ..at }, Millionths(value.saturating_neg()))
        };
        let ((before, level), (oldest, _)) = (left.before()?, forward(self.window.newest()?));
        (before.time_ms < oldest.time_ms && self.from_ms - oldest.time_ms > rule.window_ms).then_some(())?;
        let mut window = Window::default();
        window.add(rule, before, level);
        let figures = self.window.newest_first().map(forward).map(|(at, level)| window.add(rule, at, level));
        figures.reduce(|most, figure| most.or_higher(Some(figure)))
    }
}

impl Lookalikes {
    /// Takes a copy that begins a history, or that has the time of the last new reading.
    pub(super) fn note(&mut self, print: Print, Millionths(rain): Millionths, is_at_end: bool) {
        if is_at_end || self.began.replace(print) != Some(print) {
            self.undated = self.undated.max(rain);
        }
    }

    /// Takes the time of a new reading, and returns the most rain that its window may lack.
    pub(super) fn age(&mut self, rule: &Rule, time_ms: u64) -> i64 {
        let (rain, tick_ms) = (std::mem::take(&mut self.undated), bucket_ms(rule));
        let date_ms = (time_ms / tick_ms).saturating_add(1).saturating_mul(tick_ms);
        self.dated
            .retain(|(dated_ms, more)| *more > rain && time_ms.saturating_sub(*dated_ms) < rule.window_ms);
        self.dated.extend((rain > 0).then_some((date_ms, rain)));
        // The clock may have been set back.
        self.dated.iter_mut().for_each(|(dated_ms, _)| *dated_ms = date_ms.min(*dated_ms));
        self.dated.dedup_by_key(|(dated_ms, _)| *dated_ms);
        self.dated.first().map_or(0, |(_, rain)| *rain)
    }
}
