//! A counter's rows: which are repeats, which have a step to sign, and where rain may be missing between them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use rust_decimal::Decimal;
use rust_decimal::prelude::ToPrimitive;
use tidewatch_proof::{Kind, Measurement};

use super::counter::{Counter, Doubt};
use super::declaration::STORM_MM;
use super::value::Resets;
use super::value::failure_code;
use super::{BadInput, Missing, Pass, SetAside};

const HOUR_MS: u64 = 3_600_000;
/// A station may reset its total so long after it should.
const LATE_RESET_MS: u64 = 60_000;

/// What a row says of a counter.
#[derive(Clone, Copy)]
pub(super) struct Total {
    pub(super) kind: Kind,
    pub(super) value: Decimal,
    /// The same as it came, if that is a usual code for no value.
    pub(super) code: Option<Measurement>,
    pub(super) time_ms: Option<u64>,
}

/// Bounds the totals that a counter has had, so that a new one under an old date does not pass for a repeat.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct History {
    /// Since this row the counter has not fallen, so no total was above its last.
    rising_since_ms: u64,
    /// No total before that was higher.
    peak: Decimal,
}

impl Pass<'_> {
    /// The step to a counter's new total. `None` if that is its first, or a repeat.
    pub(super) fn count(&mut self, total: Total) -> Result<Option<Measurement>, String> {
        let Total { kind, value, code, time_ms } = total;
        let (rule, at_ms) = (self.declaration.rule(kind), time_ms.unwrap_or(self.record.now_ms));
        let (counters, added) = (&mut self.state.counters, &mut self.state.added);
        let worth = rule.converted(kind, Decimal::ONE).and_then(|it| it.to_f32()).unwrap_or(1.0);
        let ratio = added.counted_in.insert(kind, worth).unwrap_or(worth) / worth;
        let Some(mut counter) = counters.get(&kind).filter(|it| !it.is_converted(value, ratio)).cloned()
        else {
            counters.remove(&kind);
            added.doubts.remove(&kind);
            if let Some(code) = code {
                return Err(failure_code(code));
            }
            counters.insert(kind, Counter::new(value, at_ms));
            added.histories.insert(kind, History { rising_since_ms: at_ms, peak: value });
            self.state.note_first(total);
            self.decoded.lose(kind, time_ms, Missing::Rain);
            return Ok(None);
        };
        let (last_ms, last) = counter.last_row();
        let falls_by_design = rule.wraps_at.is_some() || matches!(rule.resets, Resets::Daily(_));
        // A message from just before a fall may be sent again, under a new time. If it is true, the next has its rain.
        let is_echo = falls_by_design
            && kind == Kind::RAIN
            && added.rain_pause.is_some_and(|[(_, before), newest]| {
                newest == (last_ms, last) && last < before && value == before
            });
        let was_raining = kind == Kind::RAIN
            && added
                .rain_pause
                .is_some_and(|[(_, before), newest]| newest == (last_ms, last) && last > before);
        // The state of an earlier release does not say what its counters have been.
        added.histories.entry(kind).or_insert(History { rising_since_ms: last_ms, peak: Decimal::MAX });
        match time_ms {
            Some(time_ms) if !self.is_next(&mut counter, total, time_ms)? => return Ok(None),
            Some(_) => {}
            None => counter.note_arrival(at_ms),
        }
        let is_reset =
            value < last && self.is_reset_due(kind, last_ms.saturating_sub(LATE_RESET_MS)..at_ms + 1);
        self.state.note_pause(kind, last_ms..at_ms, self.record.now_ms);
        let added = &mut self.state.added;
        let step = match code.filter(|_| !counter.is_just_below(value)) {
            Some(code) => Err(failure_code(code)),
            None if is_echo => {
                Err(format!("its total is {value} again, as before it fell, so it may be an old message"))
            }
            None => {
                if is_reset {
                    counter.reset();
                    added.doubts.remove(&kind);
                }
                let step = counter.step(added.doubts.entry(kind).or_default(), (kind, rule), value);
                added.doubts.retain(|_, doubt| *doubt != Doubt::default());
                if let Some(history) = added.histories.get_mut(&kind).filter(|_| value < last) {
                    *history = History { rising_since_ms: at_ms, peak: history.peak.max(last) };
                }
                let may_be_short = step.as_ref().map_or(true, |step| step.may_be_short);
                let is_reset_in_rain =
                    was_raining && value < last && self.is_reset_due(kind, last_ms..at_ms + 1);
                if may_be_short || is_reset_in_rain || self.may_hide_reset(total, (last_ms, last), at_ms) {
                    self.decoded.lose(kind, time_ms, Missing::Rain);
                }
                step.map(|step| Some(step.measurement))
            }
        };
        self.state.counters.insert(kind, counter);
        step
    }

    /// Whether a dated row is yet to be counted. One that is neither that nor a repeat is refused.
    fn is_next(&mut self, counter: &mut Counter, total: Total, time_ms: u64) -> Result<bool, String> {
        let (Total { kind, value, code, .. }, added) = (total, &mut self.state.added);
        let (last_ms, last) = counter.last_row();
        let pause = if kind == Kind::RAIN { &mut added.rain_pause } else { &mut None };
        let history = added.histories[&kind];
        let before = added.old_total.take_if(|_| kind == Kind::RAIN);
        let highest = if time_ms < history.rising_since_ms { history.peak.max(last) } else { last };
        let is_next = counter.advances_to((time_ms, value), pause, (self.record.now_ms, value > highest));
        match is_next {
            Ok(true) => Ok(true),
            _ if value > highest && code.is_none() && (is_next.is_ok() || history.peak <= last) => {
                self.decoded.lose(kind, Some(last_ms), Missing::Rain);
                Err(format!(
                    "its total is above the counter's last, {last}, though its date is no later: set the logger's \
                     clock right, and give a counter's rows oldest first"
                ))
            }
            Ok(false) => {
                let mut known = pause.iter().flatten().copied().chain([(last_ms, last)]);
                if let Some((_, other)) =
                    known.rfind(|it| it.0 == time_ms).filter(|it| it.1 != value && code.is_none())
                {
                    let why = format!(
                        "its total is {value}, and another row of the same time had {other}: unless it is a correction, \
                         set the logger's clock right, or choose one series with `only`"
                    );
                    self.decoded
                        .set_aside
                        .push(SetAside { why: BadInput::Value(kind, why), kept: String::new() });
                }
                if let Some([before, newest]) = pause.filter(|_| code.is_none())
                    && time_ms == newest.0
                    && value < newest.1
                    && !value.is_zero()
                {
                    added.doubts.entry(kind).or_default().note_correction(value);
                    // So far down, it may as well follow a reset.
                    if value < before.1 {
                        self.decoded.lose(kind, Some(time_ms), Missing::Value);
                    }
                }
                let what = if kind == Kind::RAIN && code.is_none() && counter.is_amid(time_ms) {
                    added.old_total = Some((time_ms, value));
                    let before = before.filter(|it| it.0 < time_ms && it.1 <= value);
                    let rule = self.declaration.rule(kind);
                    Missing::Old(before.and_then(|it| Some((it.0, rule.convert(kind, value - it.1).ok()?))))
                } else {
                    Missing::Repeat
                };
                self.decoded.lose(kind, Some(time_ms), what);
                Ok(false)
            }
            Err(why) => {
                if pause.is_some_and(|[(since_ms, _), _]| since_ms < time_ms) {
                    self.decoded.lose(kind, Some(last_ms), Missing::Rain);
                }
                Err(why)
            }
        }
    }

    /// Whether a reset at its appointed time may have taken rain with it, since the last row.
    ///
    /// From 3 mm to 14 mm is a step of 11, or of 14 and more. From 3 mm to 2 mm lacks what fell just before the reset.
    /// That is unknown on a dry night too, but a gap at every reset would leave a gate in doubt every day.
    fn may_hide_reset(&self, total: Total, (last_ms, last): (u64, Decimal), at_ms: u64) -> bool {
        let (Total { kind, value, .. }, rule) = (total, self.declaration.rule(total.kind));
        let could_be_new = rule.converted(kind, value).is_some_and(|mm| mm <= STORM_MM.into());
        let has_risen = value > last && !last.is_zero();
        let since_ms =
            if value >= last && !last.is_zero() { last_ms.saturating_sub(LATE_RESET_MS) } else { last_ms };
        match &rule.resets {
            Resets::Never => false,
            // Rain may have fallen between the last row and the restart.
            Resets::AtRestart => value < last,
            Resets::Unstated => has_risen && could_be_new && (since_ms / HOUR_MS + 1) * HOUR_MS < at_ms,
            // With no period to show a hole, an hour of silence before the reset is one.
            Resets::Daily(_) if value.is_zero() => {
                self.declaration.rain().period_ms.is_none()
                    && self.is_reset_due(kind, last_ms + HOUR_MS..at_ms + 1)
            }
            // The same total well after the reset is new rain, unless the reset has failed.
            Resets::Daily(_) if value == last => {
                self.is_reset_due(kind, since_ms..at_ms.saturating_sub(LATE_RESET_MS))
            }
            Resets::Daily(_) => self.is_reset_due(kind, since_ms..at_ms),
        }
    }

    /// Whether a declared time of reset lies strictly between these two.
    fn is_reset_due(&self, kind: Kind, Range { start, end }: Range<u64>) -> bool {
        let Resets::Daily(times) = &self.declaration.rule(kind).resets else { return false };
        let zone = self.declaration.time.zone.as_ref().map_or(TimeZone::UTC, |zone| zone.0.clone());
        let since = Timestamp::from_millisecond(start as i64).unwrap_or_default();
        let today = zone.to_datetime(since).date();
        let days = [today, today.tomorrow().unwrap_or(today)];
        let resets = days.iter().flat_map(|day| times.iter().map(|&time| day.to_datetime(time)));
        resets
            .filter_map(|reset| zone.to_timestamp(reset).ok())
            .any(|reset| reset > since && reset.as_millisecond() < end as i64)
    }
}
