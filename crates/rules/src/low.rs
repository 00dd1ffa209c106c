//! Whether a gauge has come down.
//!
//! It has *fallen* once its readings, taken at their word, have been down for window and hold since its flood. It is
//! *low* once readings in order show that with no hole, and whatever else has come would not change it even if that was
//! made when it was logged. For that, the window is longer by what its clock may have gained on log time.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crest::Crest;
use crate::gain::Gain;
use crate::high::High;
use crate::order::{Order, Row};
use crate::rule::Terms;
use crate::window::{Sample, Series};
use crate::{LAG_MS, Millionths, Rule, Take};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Low {
    /// The last new reading that had a date of its own.
    newest: Option<Row>,
    /// The delay of the last such reading of an earlier log time.
    earlier_delay_ms: Option<i64>,
    crest: Crest,
    /// How many steps running have been too long.
    long_steps: u8,
    fall: Spell,
    /// The log time since which it has had fallen.
    fell: Option<i64>,
    proof: Proof,
    overlap: Option<Overlap>,
    /// Copies of rain by log time, overlaps included, and whether the sum may be too high if they were extra rows after all.
    copies: Series,
    rests_on_copies: bool,
    gain: Gain,
}

/// The last copies, while they may yet turn out to be the mere overlap of two uploads.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Overlap {
    /// The proof as it would be without them.
    proof: Proof,
    /// The date of the newest reading before them, and how soon its upload or the one before was logged.
    after: i64,
    delay_ms: Option<i64>,
    /// The date of the last, and whether its run of copies has come as far as that reading with none left out.
    last: i64,
    is_joined: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Proof {
    spell: Spell,
    /// Readings that are dated before these may be older than one that is lost, or than one that was not down.
    whole_from: i64,
    down_from: i64,
    /// Copies and late readings, by log time.
    others: Series,
    is_low: bool,
}

/// The dates since which no reading is missing, and since which the figure of a whole window has been down.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Spell {
    whole: Option<i64>,
    down: Option<i64>,
}

impl Spell {
    /// Takes a reading, and returns whether the hold is served.
    fn take(&mut self, rule: &Rule, date: i64, is_down: bool, gain: &Gain) -> bool {
        let is_whole =
            date - *self.whole.get_or_insert(date) >= rule.window_ms + gain.awaited(rule.window_ms);
        self.down = self.down.or(Some(date)).filter(|_| is_down && is_whole);
        self.down.is_some_and(|since| date - since >= rule.hold_ms + gain.awaited(rule.hold_ms))
    }
}

impl Low {
    pub(crate) fn is_low(&self) -> bool {
        self.proof.is_low
    }

    pub(crate) fn has_fallen(&self) -> bool {
        self.fell.is_some()
    }

    /// Whether it is low only if an overlap has hidden no extra rain. That is enough for an all-clear, and opens no gate.
    pub(crate) fn rests_on_copies(&self) -> bool {
        self.rests_on_copies
    }

    /// Whether it reports less often than it should.
    pub(crate) fn is_slow(&self) -> bool {
        self.long_steps > 1
    }

    pub(crate) fn newest(&self) -> Option<Row> {
        self.newest
    }

    /// Takes word that readings of any time up to this one may be missing.
    pub(crate) fn hole(&mut self, until: i64) {
        (self.fall, self.fell) = Default::default();
        self.doubt_until(until);
    }

    /// Takes word that a reading of this date tells nothing, and so may be high.
    pub(crate) fn lose(&mut self, date: i64, logged: i64) {
        self.crest.raise(date, logged);
    }

    /// The date of its latest reading that is high, or may be.
    pub(crate) fn crest(&self) -> Option<i64> {
        self.crest.date()
    }

    /// Takes word that it must be down again, and not merely below the threshold, to be low.
    pub(crate) fn unsettle(&mut self) {
        (self.proof.is_low, self.overlap) = (false, None);
    }

    /// Takes a reading that does not count as new.
    pub(crate) fn take_copy(&mut self, terms: Terms<'_>, it: &Row, high: &High, order: &Order) {
        if let Some((newest, on_time_ms)) = self.newest.zip(terms.on_time_ms()) {
            let after = newest.date();
            let delay_ms = newest.delay_ms().into_iter().chain(self.earlier_delay_ms).min();
            let (date, is_next_to) = (it.date(), |other: i64| (other - it.date()).abs() <= on_time_ms);
            let earlier = self.overlap.take().filter(|it| it.after == after);
            let goes_on = |it: &Overlap| is_next_to(it.last) || order.are_neighbours(it.last, date);
            let (proof, is_joined) = match earlier {
                Some(earlier) if goes_on(&earlier) => (earlier.proof, earlier.is_joined),
                Some(earlier) if earlier.is_joined => (earlier.proof, false),
                _ => (self.proof.clone(), false),
            };
            let is_joined = is_joined || is_next_to(after);
            self.overlap = Some(Overlap { proof, after, delay_ms, last: date, is_joined });
            if terms.rule.take == Take::Sum {
                note_as_logged(&mut self.copies, terms, it);
            }
        }
        self.allow_for(terms, it, high);
    }

    /// Takes a new reading, which `high` has taken, and the end of any flood that it shows. Returns whether it shows the gauge
    /// low. The first behind a signed gap never does, since that is where a gauge puts a row that may be another station's.
    pub(crate) fn take(
        &mut self,
        terms: Terms<'_>,
        it: &Row,
        high_until: Option<i64>,
        follows_gap: bool,
        high: &High,
    ) -> bool {
        let (rule, date, before) = (terms.rule, it.date(), self.newest.unwrap_or(*it));
        let step = date - before.date();
        self.gain.take(terms, it);
        // A gauge makes one row in a period. If none is missing, by their dates or by log time, the copies were just that.
        let is_next = step > 0 && Some(step) <= terms.on_time_ms() && !it.is_copy && !before.is_copy;
        self.overlap.take_if(|overlap| !(is_next && overlap.is_joined));
        let has_caught_up = |overlap: &mut Overlap| {
            let most = terms.on_time_ms().unwrap_or(0).max(LAG_MS);
            it.delay_ms().zip(overlap.delay_ms).is_none_or(|(now, then)| now - then <= most)
        };
        if let Some(overlap) = self.overlap.take_if(has_caught_up) {
            self.proof = overlap.proof;
        }
        self.crest.take(terms, it);
        // What came in order from before the crest was a backlog, and has served no window and no hold.
        if self.crest.is_between(&before, it) {
            self.doubt_until(0);
        }
        if let Some(until) = high_until {
            self.crest.raise(until, it.logged);
        }
        let (is_high, is_after) = (high_until.is_some(), self.crest.is_before(terms, it));
        // A step back within a bucket changes no window, unless it takes the place of a row.
        let is_near = step == 0 || (-rule.bucket_ms()..0).contains(&step) && it.earlier.is_none();
        let shares_date = self.newest.is_some() && is_near;
        if !shares_date {
            self.follow(terms, it, &before);
        }
        let figure = high.as_they_came.window(terms, high.placed(it.sample)).figure();
        if it.is_late || if shares_date { !it.is_timely() } else { it.is_copy } {
            self.allow_for(terms, it, high);
        }
        // What looks like a correction may be a tip after all.
        if let Some(value) = it.earlier.filter(|_| step == 0 && rule.take == Take::Sum && !terms.is_tip(it)) {
            self.allow_for(terms, &Row { sample: Sample { value, ..it.sample }, ..*it }, high);
        }
        let is_down = !is_high && figure <= terms.limits.clear && is_after;
        let has_fallen =
            self.fall.take(rule, date, is_down, &Gain::default()) && self.fall.whole < Some(date);
        self.fell = self.fell.or(Some(it.logged).filter(|_| !shares_date)).filter(|_| has_fallen);
        let serve = |proof: &mut Proof| {
            let most = proof.most(terms, it.sample, it.logged, high, &self.gain).max(figure);
            proof.is_low &= !is_high && most <= terms.limits.above;
            let is_down = !is_high && most <= terms.limits.clear && date >= proof.down_from;
            !it.is_late && date >= proof.whole_from && proof.spell.take(rule, date, is_down, &self.gain)
        };
        let is_served = serve(&mut self.proof);
        if let Some(overlap) = &mut self.overlap {
            serve(&mut overlap.proof);
        }
        self.rests_on_copies = !self.copies.is_empty() && {
            let wary = Proof { others: self.copies.clone(), ..self.proof };
            wary.most(terms, it.sample, it.logged, high, &self.gain) > terms.limits.above
        };
        // One that stays wrong must not keep back the all-clear for ever. It is never fresh, so it opens no gate.
        let has_lasted = |since| it.logged - since > rule.window_ms + rule.hold_ms + terms.limit_ms();
        let is_low = !shares_date
            && !follows_gap
            && if it.is_in_order() { is_served && is_after } else { self.fell.is_some_and(has_lasted) };
        if is_low {
            self.proof.is_low = true;
            self.crest.end();
        }
        is_low
    }

    /// Takes the step to a reading with a date of its own.
    fn follow(&mut self, terms: Terms<'_>, it: &Row, before: &Row) {
        let step = it.date() - before.date();
        self.newest = Some(*it);
        if it.logged > before.logged {
            self.earlier_delay_ms = before.delay_ms();
        }
        self.long_steps = if step > terms.step_ms_max() { self.long_steps.saturating_add(1) } else { 0 };
        // A gauge that is always too slow to be low must still tell one flood from the next.
        if step < 0 || (it.is_late, it.is_ahead) != (before.is_late, before.is_ahead) || self.long_steps == 1
        {
            (self.fall, self.fell) = Default::default();
        }
        if step < 0 && before.is_ahead {
            self.doubt_until(before.logged + LAG_MS + 1);
        } else if it.is_late || self.long_steps > 0 {
            self.doubt_until(0);
        }
    }

    fn doubt_until(&mut self, date: i64) {
        self.unsettle();
        (self.proof.spell, self.proof.whole_from) = (Spell::default(), self.proof.whole_from.max(date));
    }

    /// Allows for a reading to have been made when it was logged.
    fn allow_for(&mut self, terms: Terms<'_>, it: &Row, high: &High) {
        let (rule, newest) = (terms.rule, self.newest.unwrap_or(*it).sample);
        if rule.take != Take::Latest {
            note_as_logged(&mut self.proof.others, terms, it);
        }
        let value = if rule.take == Take::Sum { it.sample.value.max(0) } else { it.sample.value };
        let top = if rule.take == Take::Latest { value } else { value.max(newest.value) };
        let most = self.proof.most(terms, Sample { value: top, ..newest }, it.logged, high, &self.gain);
        self.proof.is_low &= most <= terms.limits.above;
        if most > terms.limits.clear {
            (self.proof.spell.down, self.proof.down_from) = (None, it.logged + LAG_MS + 1);
        }
    }
}

/// Adds a reading to a series under its log time.
fn note_as_logged(series: &mut Series, terms: Terms<'_>, it: &Row) {
    let rule = terms.rule;
    let value = if rule.take == Take::Sum { it.sample.value.max(0) } else { it.sample.value };
    series.add(rule, Sample { at: it.logged, value, ..it.sample }, false);
    series.forget_before(it.logged - rule.window_ms - terms.limit_ms().min(8 * rule.window_ms));
}

impl Proof {
    /// The highest that the figure can be, with this reading for the newest.
    fn most(&self, terms: Terms<'_>, newest: Sample, logged: i64, high: &High, gain: &Gain) -> Millionths {
        let placed = high.placed(newest);
        let gain_ms = gain.within(terms.rule.window_ms);
        let window = high.as_they_came.widened(terms, placed, gain_ms);
        if gain_ms > 0 && high.as_they_came.falls_short_of(&window) {
            return Millionths(i64::MAX);
        }
        let (start, last) = (window.reaches(), Sample { at: i64::MAX, ..newest });
        let since = newest.at.min(logged) - (placed.at - start) - LAG_MS;
        let others = self.others.tail(terms, since, last);
        if others.is_empty() {
            return self.stretched(terms.rule, window.figure(), newest.at, gain_ms);
        }
        let (own, others) = (high.as_they_came.tail(terms, start, last).figure(), others.figure());
        let figure = if terms.rule.take == Take::Sum {
            Millionths(own.0.saturating_add(others.0))
        } else {
            own.max(others)
        };
        self.stretched(terms.rule, figure, newest.at, gain_ms)
    }

    /// If the readings cover the window and not yet its gain, the figure is taken to have grown as fast before them.
    fn stretched(&self, rule: &Rule, figure: Millionths, date: i64, gain_ms: i64) -> Millionths {
        let covered = date - self.spell.whole.unwrap_or(date);
        if !(rule.window_ms..rule.window_ms + gain_ms).contains(&covered) {
            return figure;
        }
        let lacking = rule.window_ms + gain_ms - covered;
        Millionths(figure.0.saturating_add(figure.0.max(0).saturating_mul(lacking) / covered))
    }
}
