//! One gauge's figure, when its times may jump back.
//!
//! After a jump back, either history is being sent again and the gauge's present is still where it was, or its clock
//! was wrong and the readings are fresh. The log cannot show which, so both are followed. The *track* that was left
//! waits unchanged. A copy of it is moved back in time, and takes the readings as fresh. When the gauge passes the
//! time that it left, the two become one, which has the worse of each thing that they know. So a gauge is low only if
//! it is low whichever of its jumps were of which kind.

use std::mem::{replace, take};

use borsh::{BorshDeserialize, BorshSerialize};

use super::archive::{Seen, Tally};
use super::backlog::{Backward, Lookalikes};
use super::ceiling::Ceiling;
use super::past::{Flood, Novelty, Past, Print};
use super::window::{Figure, Window, bucket_ms};
use super::{Millionths, Moment, Rule, Take};

/// The most tracks that wait. Past it, the least useful is dropped, and that counts as a gap.
const LEFT_MAX: usize = 4;
/// The most windows that are kept beside a track's own.
const RIVALS_MAX: usize = 2;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Tracks {
    /// The one that took the last reading.
    pub(super) present: Track,
    /// Those that wait, the latest in time first.
    pub(super) left: Vec<Track>,
    pub(super) past: Past,
    /// The time of the last reading that was not taken for a copy.
    trusted_ms: u64,
    /// The window as it was before a silence emptied it, until a reading in order shows that no wild timestamp made that.
    before_silence: Option<Box<Window>>,
    pub(super) tally: Tally,
    /// While new readings come newest first.
    backward: Option<Box<Backward>>,
    lookalikes: Option<Box<Lookalikes>>,
    /// Whether it follows the fourth rules, which missed some rises that only late levels show. Only `verify` needs them.
    #[borsh(skip)]
    pub(super) is_fourth: bool,
}

/// What the third format of the bookmark has of [`Tracks`].
#[derive(BorshDeserialize)]
pub(super) struct ThirdTracks(Track, Vec<Track>, Past, u64, Option<Box<Window>>);

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Track {
    /// The readings that an alert may rest on.
    pub(super) window: Window,
    /// For a window's length after a jump or a join.
    pub(super) doubt: Option<Box<Doubt>>,
    /// The time since which no reading is missing.
    pub(super) unbroken_since: Option<u64>,
    /// Since when its figure has been at or below the clearing level.
    pub(super) down_since: Option<u64>,
    /// Whether it has come down, and has missed no reading since.
    pub(super) is_low: bool,
    /// Whether its last reading may be a copy.
    pub(super) is_doubted: bool,
    /// Whether it has taken nothing but copies since it was split off.
    is_all_copies: bool,
    /// Whether it has taken a new reading that was not just a little late. Its clock is then taken to be another.
    has_own_clock: bool,
    /// The flood that it seems to be sending again.
    replayed: Option<Flood>,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Doubt {
    pub(super) since_ms: u64,
    pub(super) ceiling: Ceiling,
    /// The windows of tracks that have joined this one. Each may be the true one, and so can raise an alert.
    pub(super) rivals: Vec<Window>,
}

/// What a reading shows.
pub(super) struct Verdict {
    pub(super) figure: Figure,
    /// The highest figure that rests on no history.
    pub(super) sure: Millionths,
    /// Whether the figure is above the threshold, and is not that of a flood which is being sent again.
    pub(super) is_above: bool,
    /// Whether it has been at the clearing level or below for the hold.
    pub(super) is_held: bool,
    /// Whether the reading may be an old one, and so cannot bring the gauge down.
    pub(super) is_old: bool,
    /// Whether it may even be a copy.
    pub(super) is_doubted: bool,
    /// Whether the gauge is low, even if this is history from over a day ago.
    pub(super) is_surely_low: bool,
    /// Whether it repeats a reading of the very moment at which the figure was last above the threshold.
    pub(super) may_precede_flood: bool,
}

impl ThirdTracks {
    pub(super) fn upgrade(self) -> Tracks {
        let Self(present, left, past, trusted_ms, before_silence) = self;
        Tracks { present, left, past, trusted_ms, before_silence, ..Tracks::default() }
    }
}

impl Tracks {
    /// For a gauge whose earlier readings are not known. Times after `heard_ms` may be wild, and cover nothing.
    pub(super) fn new(present: Track, left: Vec<Track>, heard_ms: u64) -> Self {
        let past = Past::until(left.first().unwrap_or(&present).newest_ms().min(heard_ms));
        Self { trusted_ms: present.newest_ms(), present, left, past, ..Self::default() }
    }

    /// Notes that readings are missing, whichever track is the true one.
    pub(super) fn break_off(&mut self) {
        self.left.iter_mut().chain([&mut self.present]).for_each(Track::break_off);
    }

    /// Takes a reading. With no `seen`, it does so as the third rules did, which only `verify` needs.
    pub(super) fn push(
        &mut self,
        rule: &Rule,
        mut seen: Option<&mut Seen>,
        at: Moment,
        value: Millionths,
    ) -> Verdict {
        let (print, newest_ms) = (Print::of(at.time_ms, value), self.present.newest_ms());
        let noted = self.judge(rule, seen.as_deref_mut(), print);
        // A gauge can give many readings within one timestamp, and they can be alike.
        let novelty = if at.time_ms == newest_ms && !self.present.is_doubted { Novelty::New } else { noted };
        let (is_new, is_doubted) = (novelty == Novelty::New, novelty.is_doubted());
        let is_out_of_order = is_new && self.trusted_ms.saturating_sub(at.time_ms) > bucket_ms(rule);
        // But a level that repeats an earlier one of its timestamp need not be the last of them.
        let is_superseded =
            is_new && noted.is_copy() && !self.past.is_newest(print) && rule.take != Take::Sum;
        // What is dated among forgotten readings may be fresh, and no track can keep a history from ageing it.
        let is_lost = is_new && self.passes_lost_readings(rule, seen.as_deref(), at.time_ms)
            || novelty == Novelty::Unsure && seen.is_some();
        let ended = self.end_backlog(rule, at).filter(|_| is_new);
        let (backward, unseen_rain) = if seen.is_some() {
            (self.go_backward(rule, at, value, is_new), self.weigh_lookalikes(rule, print, value, novelty))
        } else {
            (None, 0)
        };
        // Readings that come newest first are not taken to follow one another.
        let carried = self.carry_rain(rule, at.time_ms, value, is_new && seen.is_some());
        self.change_track(
            rule,
            at.time_ms,
            novelty,
            backward.as_ref().map(|_| Window::default()).or(carried),
        );
        self.doubt_shared_time(rule, at.time_ms, novelty, is_superseded);
        let track = &mut self.present;
        track.is_all_copies &= novelty.is_copy();
        track.replayed = self.past.flood_at(print, at.time_ms < newest_ms).or(track.replayed);
        let mut figure = track.add(rule, at, value).or_higher(backward).or_higher(ended);

        // A reading that is a little late belongs in each window that was left, since any may be the true one.
        let is_near = |left: &Track| left.is_just_after(rule, at.time_ms);
        let is_late = self.left.iter().any(is_near);
        let is_old = is_doubted || is_superseded || is_late;
        track.has_own_clock |= is_out_of_order && !is_late;
        // Readings that come newest first belong in the window that they went back from, however late they are.
        let from_ms = self.backward.as_ref().filter(|it| it.is_sure).map(|it| it.from_ms);
        let belongs = |it: &Track| {
            is_near(it) && !novelty.is_copy() && !track.has_own_clock || Some(it.newest_ms()) == from_ms
        };
        for left in self.left.iter_mut().filter(|it| belongs(it)) {
            // At the window's start the level was on its way to this reading, and not to a later one.
            let is_in_place = rule.take == Take::Rise && Some(left.newest_ms()) == from_ms;
            let risen = is_in_place.then(|| left.window.risen_after(rule, at));
            let late = left.window.add_late(rule, at, value, is_new);
            let retest = |risen: Vec<_>| left.window.retest(rule, at, value, &risen, !self.is_fourth);
            figure = figure.or_higher(late.map(|it| risen.map_or(it, retest)));
        }
        let sure = if track.doubt.is_none() { figure.most } else { figure.least };
        figure.most.0 = figure.most.0.max(figure.least.0.saturating_add(unseen_rain));
        let is_replayed = track.replayed.is_some_and(|flood| flood.explains(at.time_ms, figure.least));
        let is_unexplained = novelty == Novelty::Unsure && figure.most > rule.above && !is_replayed;
        // A new reading out of order shows that times are wrong, its own perhaps, or that readings were missing.
        // A flood at a time that had none is new too. And readings that no track holds are as good as missing.
        if is_out_of_order || is_unexplained || is_lost {
            self.break_off();
            self.present.unbroken_since = (rule.window_ms + rule.hold_ms == 0).then_some(at.time_ms);
        }
        let track = &mut self.present;
        let is_held = track.weigh(rule, figure.most, !is_superseded);
        track.is_low |= is_held && !is_old;

        Verdict {
            is_above: figure.least > rule.above && (is_new || !novelty.is_copy() && !is_replayed),
            is_surely_low: track.is_low && (is_new || self.left.iter().all(|left| left.is_low)),
            may_precede_flood: noted != Novelty::New && self.past.was_above_at(at.time_ms),
            figure,
            sure,
            is_held,
            is_old,
            is_doubted,
        }
    }

    fn judge(&mut self, rule: &Rule, seen: Option<&mut Seen>, print: Print) -> Novelty {
        let Some(seen) = seen else { return self.past.guess(rule, print, self.trusted_ms) };
        let novelty = seen.note(rule, &mut self.tally, &self.past, print);
        self.past.note(rule, print, novelty);
        novelty
    }

    /// If new rain goes back by no more than the window, the rain before the jump counts with it. What is left in a
    /// window that is moved back fell within one window's length, whether the rain was held back or the clock set back.
    fn carry_rain(&self, rule: &Rule, time_ms: u64, rain: Millionths, is_new: bool) -> Option<Window> {
        let back_ms = self.present.newest_ms().saturating_sub(time_ms);
        (is_new && rule.take == Take::Sum && rule.silent_after_ms < back_ms && back_ms <= rule.window_ms)
            .then(|| self.present.window.pressed_back(rule, time_ms, rain))
    }

    /// From the second short step back in a row, gives the figure of those readings in their own order.
    fn go_backward(&mut self, rule: &Rule, at: Moment, value: Millionths, is_new: bool) -> Option<Figure> {
        let (kept, last) = (self.backward.take(), self.present.window.newest()?);
        let back_ms = last.0.time_ms.checked_sub(at.time_ms)?;
        let is_step = back_ms <= rule.silent_after_ms.max(rule.window_ms) && (back_ms > 0 || kept.is_some());
        (is_step && is_new && !self.present.is_doubted && rule.take != Take::Latest).then_some(())?;
        let is_second = kept.is_some() && back_ms > 0;
        let backward = self.backward.insert(kept.unwrap_or_else(|| Box::new(Backward::new(rule, last))));
        backward.is_sure |= is_second;
        Some(backward.add(rule, at, value)).filter(|_| backward.is_sure)
    }

    /// If this reading is later than all of a backlog that came newest first, the rise that its oldest levels show.
    /// That may be hours old, and so is no vote: it would agree with a rise of any other time.
    fn end_backlog(&self, rule: &Rule, at: Moment) -> Option<Figure> {
        let backward = self.backward.as_ref().filter(|it| it.is_sure && it.from_ms < at.time_ms)?;
        (rule.take == Take::Rise && rule.agree.unwrap_or(1) == 1 && !self.is_fourth).then_some(())?;
        let left = self.left.iter().find(|it| it.newest_ms() == backward.from_ms)?;
        let mut figure =
            backward.rise_out_of_silence(rule, &left.window).filter(|it| it.least > rule.above)?;
        figure.evidence.insert(0, at.index);
        Some(figure)
    }

    /// For a new reading: the most rain that was taken for a copy, and may have fallen within its window.
    fn weigh_lookalikes(&mut self, rule: &Rule, print: Print, rain: Millionths, novelty: Novelty) -> i64 {
        let is_at_end = print.0 == self.trusted_ms;
        if rule.take == Take::Sum && novelty.is_copy() && (is_at_end || !self.present.is_doubted) {
            self.lookalikes.get_or_insert_default().note(print, rain, is_at_end);
        }
        self.lookalikes.as_mut().filter(|_| novelty == Novelty::New).map_or(0, |it| it.age(rule, print.0))
    }

    /// Allows for a reading that shares its timestamp not to be what it seems.
    fn doubt_shared_time(&mut self, rule: &Rule, time_ms: u64, novelty: Novelty, is_superseded: bool) {
        if is_superseded {
            // It bears on a rise until the window's start has passed the next reading.
            let next_by_ms = time_ms.saturating_add(rule.silent_after_ms);
            self.present.doubt_with(rule, Ceiling::default(), next_by_ms);
        } else if let Novelty::Copy { is_in_turn } = novelty
            && (!is_in_turn || self.past.has_shared_times())
        {
            // If it has the time of a track that waits, it may be that track's next reading, which looks alike.
            for left in self.left.iter().filter(|left| left.newest_ms() == time_ms) {
                self.present.doubt_with(rule, left.ceiling(rule), time_ms);
            }
        }
    }

    /// Whether a reading goes past the start of a silence, and joins no track that has the readings from before that.
    /// A wild timestamp may have made the silence, and then they belong in its window.
    fn passes_lost_readings(&self, rule: &Rule, seen: Option<&Seen>, time_ms: u64) -> bool {
        let joined_ms = self.left.iter().map(Track::newest_ms).filter(|it| *it <= time_ms).max();
        let known_ms = joined_ms.unwrap_or(0).max(self.trusted_ms);
        let archived = seen.into_iter().filter_map(|seen| seen.silence_before(rule, time_ms));
        let mut silences = self.past.silences(rule).chain(self.tally.ends()).chain(archived);
        !self.left.is_empty() && silences.any(|it| known_ms < it && it <= time_ms)
    }

    /// Makes present the track that a reading of this time belongs to. If it jumps back, `window` can be given for it.
    fn change_track(&mut self, rule: &Rule, time_ms: u64, novelty: Novelty, window: Option<Window>) {
        let (is_new, is_doubted, last_ms) = (novelty == Novelty::New, novelty.is_doubted(), self.trusted_ms);
        if novelty == (Novelty::Copy { is_in_turn: false }) && self.present.is_all_copies {
            // A history may begin here, and what came before may have been fresh. So that must not age with it.
            let waiting = self.left.iter_mut().filter(|left| !left.is_doubted && left.newest_ms() == last_ms);
            waiting.for_each(|left| left.allow_for(rule, &self.present));
        }
        // After a clock was set back, a copy can be dated ahead of the gauge's present. But a track that goes on
        // from distant readings to those of the last day is still the same.
        let goes_on = time_ms.saturating_sub(self.trusted_ms) <= rule.silent_after_ms
            && !self.past.ends_at(self.trusted_ms)
            && !self.left.is_empty();
        if time_ms < self.present.newest_ms() || is_doubted && !self.present.is_doubted && !goes_on {
            self.split(rule, time_ms, is_new);
            if let Some(window) = window {
                self.present.window = window;
            }
        }
        // So what may be a copy never moves on a track that was sure of its readings.
        let is_reached = |left: &mut Track| {
            if is_doubted {
                left.is_doubted && left.newest_ms() < time_ms
            } else {
                left.newest_ms() <= time_ms
            }
        };
        for left in Vec::from_iter(self.left.extract_if(.., is_reached)).into_iter().rev() {
            let side = replace(&mut self.present, left);
            self.present.join(rule, side, time_ms);
        }
        self.present.is_doubted = is_doubted;
        self.trusted_ms = if is_doubted { last_ms } else { time_ms };
        if is_new && rule.take != Take::Latest {
            self.bridge_silence(rule, last_ms, time_ms);
        }
        // The readings that it jumps back from may have been copies too, and then nothing is known of its window.
        if novelty == Novelty::Distant
            && last_ms.saturating_sub(time_ms) > rule.silent_after_ms.max(rule.window_ms)
        {
            self.present.break_off();
        }
    }

    /// If a new reading goes back to where a silence began, its figure is also taken with the window of that time.
    fn bridge_silence(&mut self, rule: &Rule, last_ms: u64, time_ms: u64) {
        let kept = self.before_silence.take();
        if time_ms.saturating_sub(last_ms) > rule.silent_after_ms.max(rule.window_ms) {
            self.before_silence =
                (self.present.window.len() > 0).then(|| Box::new(self.present.window.clone()));
        } else if let Some(window) = kept.filter(|it| (it.newest_ms()..last_ms).contains(&time_ms)) {
            let doubt = self.present.doubt_with(rule, Ceiling::default(), time_ms);
            doubt.rivals.insert(0, *window);
            doubt.rivals.truncate(RIVALS_MAX);
        }
    }

    /// Leaves the present track to wait, and goes on with one like it that ends no later than `time_ms`.
    fn split(&mut self, rule: &Rule, time_ms: u64, is_new: bool) {
        let mut left = take(&mut self.present);
        let (from_ms, to_ms) = (left.newest_ms(), left.newest_ms().min(time_ms));
        let moved = |time_ms: u64| moved(time_ms, from_ms, to_ms);
        let mut ceiling = left.ceiling(rule);
        ceiling.shift(moved);
        // An alert rests on readings from both sides of a jump only if it is short, and the later are no copies.
        let goes_on = time_ms >= from_ms || is_new && from_ms - to_ms <= rule.silent_after_ms;
        self.present = Track {
            window: if goes_on { left.window.moved_back(rule, to_ms) } else { Window::default() },
            doubt: Some(Box::new(Doubt { since_ms: time_ms, ceiling, rivals: Vec::new() })),
            unbroken_since: left.unbroken_since.map(moved),
            down_since: left.down_since.map(moved),
            is_low: left.is_low,
            is_all_copies: true,
            ..Track::default()
        };
        left.replayed = None;
        self.left.insert(self.left.partition_point(|other| other.newest_ms() >= from_ms), left);
        if self.left.len() > LEFT_MAX {
            // Readings that come newest first each leave a track, and the one that they all went back from has them too.
            let worth = |place: &usize| {
                let (track, later) = (&self.left[*place], &self.left[..*place]);
                let is_late =
                    later.iter().any(|it| !it.is_doubted && it.is_just_after(rule, track.newest_ms()));
                (!track.is_doubted, !is_late, track.window.len())
            };
            self.left.remove((0..self.left.len()).min_by_key(worth).unwrap_or(0));
            self.break_off();
        }
    }
}

impl Track {
    pub(super) fn new(window: Window, down_since: Option<u64>, is_low: bool) -> Self {
        // Earlier rules ended a hold only at the reading after a gap.
        let down_since = down_since.filter(|_| window.unbroken_since.is_some());
        Self { unbroken_since: window.unbroken_since, window, down_since, is_low, ..Self::default() }
    }

    pub(super) fn newest_ms(&self) -> u64 {
        self.window.newest_ms()
    }

    /// Whether a reading of this time is only a little late for it.
    fn is_just_after(&self, rule: &Rule, time_ms: u64) -> bool {
        self.newest_ms().checked_sub(time_ms).is_some_and(|late_ms| late_ms <= rule.silent_after_ms)
    }

    pub(super) fn break_off(&mut self) {
        (self.unbroken_since, self.down_since, self.is_low) = (None, None, false);
        self.window.unbroken_since = None;
    }

    /// Takes a reading that is dated no earlier than its newest.
    fn add(&mut self, rule: &Rule, at: Moment, value: Millionths) -> Figure {
        let is_first = self.window.len() == 0;
        if !is_first && at.time_ms - self.newest_ms() > rule.silent_after_ms {
            self.break_off();
        }
        // A reading that is no later than the newest may be from before a gap, and so cannot end one.
        let is_later = is_first || at.time_ms > self.newest_ms();
        self.unbroken_since = self.unbroken_since.or(is_later.then_some(at.time_ms));
        // With no reading before it, all of a copy's rain would be taken to have fallen at once.
        let is_left_out = is_first && self.is_all_copies && rule.take == Take::Sum;
        let mut figure = self.window.add(rule, at, if is_left_out { Millionths(0) } else { value });
        if let Some(doubt) = &mut self.doubt {
            for rival in &mut doubt.rivals {
                figure = figure.or_higher(Some(rival.add(rule, at, value)));
            }
            let most = doubt.ceiling.add(rule, at.time_ms, value);
            if at.time_ms.saturating_sub(doubt.since_ms) < rule.window_ms {
                figure.most.0 = figure.most.0.max(most.0);
            } else {
                self.doubt = None;
            }
        }
        figure
    }

    /// Takes the highest that the newest figure can be. Returns whether it has been down for the hold.
    fn weigh(&mut self, rule: &Rule, most: Millionths, may_begin_hold: bool) -> bool {
        let has_lasted = |since: Option<u64>, ms| since.is_some_and(|it| self.window.newest_ms() - it >= ms);
        // If readings of the window are missing, the true figure may be higher.
        let is_down = has_lasted(self.unbroken_since, rule.window_ms) && most <= rule.clear();
        self.down_since =
            self.down_since.or(may_begin_hold.then_some(self.window.newest_ms())).filter(|_| is_down);
        self.is_low &= most <= rule.above;
        has_lasted(self.down_since, rule.hold_ms)
    }

    /// Takes in the track that went back from this one, now that a reading is dated after both.
    fn join(&mut self, rule: &Rule, mut side: Self, next_ms: u64) {
        // A track that has only just been split off has no reading yet.
        let from_ms = if side.window.len() == 0 { next_ms } else { side.newest_ms() };
        let to_ms = self.newest_ms().max(from_ms);
        if next_ms - from_ms > rule.silent_after_ms {
            side.break_off();
        }
        let moved = |time_ms: u64| moved(time_ms, from_ms, to_ms);
        let later = |ours: Option<u64>, theirs: Option<u64>| Some(ours?.max(moved(theirs?)));
        self.unbroken_since = later(self.unbroken_since, side.unbroken_since);
        self.down_since = later(self.down_since, side.down_since);
        self.is_low &= side.is_low;

        let (mut ceiling, mut theirs) = (self.ceiling(rule), side.ceiling(rule));
        theirs.shift(moved);
        ceiling.join(rule, theirs, next_ms - to_ms);
        let since_ms =
            self.doubt.as_ref().map_or(0, |doubt| doubt.since_ms).max(next_ms).max(to_ms.saturating_add(1));
        let own = (!side.is_all_copies).then_some(side.window);
        self.is_all_copies &= side.is_all_copies;
        let earlier = [side.doubt, self.doubt.take()].into_iter().flatten().flat_map(|doubt| doubt.rivals);
        let rivals = own.into_iter().chain(earlier).take(RIVALS_MAX).collect();
        self.doubt = Some(Box::new(Doubt { since_ms, ceiling, rivals }));
    }

    /// Allows for the readings of `side` to have been made at its own newest time.
    fn allow_for(&mut self, rule: &Rule, side: &Self) {
        let (from_ms, to_ms, mut theirs) = (side.newest_ms(), self.newest_ms(), side.ceiling(rule));
        theirs.shift(|time_ms| moved(time_ms, from_ms, to_ms));
        self.doubt_with(rule, theirs, to_ms);
        self.down_since = self.down_since.filter(|_| side.down_since.is_some());
        self.is_low &= side.is_low;
    }

    /// Allows for the figure of `other` too, until a window has passed since `since_ms`.
    fn doubt_with(&mut self, rule: &Rule, mut other: Ceiling, since_ms: u64) -> &mut Doubt {
        other.join(rule, self.ceiling(rule), 0);
        let doubt = self.doubt.get_or_insert_default();
        (doubt.ceiling, doubt.since_ms) = (other, doubt.since_ms.max(since_ms));
        doubt
    }

    fn ceiling(&self, rule: &Rule) -> Ceiling {
        let mut ceiling = self.window.ceiling(rule);
        if let Some(doubt) = &self.doubt {
            ceiling.join(rule, doubt.ceiling.clone(), 0);
        }
        ceiling
    }
}

/// The time that is as long before `to_ms` as this one is before `from_ms`.
fn moved(time_ms: u64, from_ms: u64, to_ms: u64) -> u64 {
    to_ms.saturating_sub(from_ms.saturating_sub(time_ms))
}

#[test]
fn a_hold_does_not_run_through_a_gap_at_which_an_earlier_bookmark_ends() {
    assert_eq!(Track::new(Window::default(), Some(5), false).down_since, None);
}
