//! From the cells that a format has found to a row: which series it belongs to, its time, and each value.

use std::borrow::Cow;

use rust_decimal::Decimal;
use rust_decimal::prelude::ToPrimitive;
use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Kind, Measurement, Reading};

use super::counter::{Counter, Doubt, note_passed};
use super::declaration::Role;
use super::state::LAST_IN_RANGE_MAX;
use super::time::offset_in;
use super::unit::Unit;
use super::value::{NEAR_999, check_leap, not_a_number, number, ungrouped, with_point, with_unit};
use super::{BadInput, Decoded, Missing, Pass, Row, Sample, SetAside, digest};

/// One field of a row.
pub(super) struct Cell<'a> {
    pub(super) role: Role,
    pub(super) text: Cow<'a, str>,
    /// The unit that the input states for it, or the zone for a time.
    pub(super) unit: Option<&'a str>,
    /// The one that another field gives it.
    pub(super) unit_field: Option<&'static str>,
    pub(super) has_decimal_comma: bool,
    pub(super) is_null: bool,
}

impl<'a> Cell<'a> {
    pub(super) fn new(role: Role, text: impl Into<Cow<'a, str>>) -> Self {
        Self {
            role,
            text: text.into(),
            unit: None,
            unit_field: None,
            has_decimal_comma: false,
            is_null: false,
        }
    }
}

/// How a row is kept if something in it is set aside.
#[derive(Clone)]
pub(super) enum Origin<'a> {
    /// CSV in the gauge's own form, which can be given to it again.
    Replayable(&'a str),
    Other(&'a dyn std::fmt::Display),
    /// The same, for a row that has no text of its own.
    Made(Box<str>),
}

/// This gauge's values in a row, and the row's own time.
pub(super) struct Dated<'a> {
    pub(super) time_ms: Option<u64>,
    pub(super) values: Vec<Cell<'a>>,
    pub(super) origin: Origin<'a>,
}

impl Pass<'_> {
    pub(super) fn take_row(&mut self, cells: Vec<Cell<'_>>, origin: Origin<'_>) {
        if let Some(row) = self.date(cells, origin) {
            self.measure(&row, self.record.now_ms);
        }
    }

    /// `None` if the row is of another series, or is set aside for its time.
    pub(super) fn date<'a>(&mut self, cells: Vec<Cell<'a>>, origin: Origin<'a>) -> Option<Dated<'a>> {
        let (values, others): (Vec<_>, Vec<_>) =
            cells.into_iter().partition(|cell| cell.role.kind().is_some());
        let had_values = !values.is_empty();
        let is_wanted = self.is_wanted(None, &others);
        let (mut values, passed): (Vec<_>, Vec<_>) =
            values.into_iter().partition(|cell| is_wanted && self.is_wanted(cell.role.kind(), &others));
        self.note_matches(&values, &passed);
        if !is_wanted || had_values && values.is_empty() {
            return None;
        }
        let kinds =
            values.iter().filter_map(|cell| cell.role.kind()).fold(0, |bits, kind| bits | 1 << (kind.0 % 64));
        match self.time_ms(&others, kinds) {
            Ok(time_ms) => {
                self.has_dated |= time_ms.is_some();
                values.shrink_to_fit();
                Some(Dated { time_ms, values, origin })
            }
            Err(why) => {
                self.set_aside(vec![BadInput::Time(why)], origin);
                None
            }
        }
    }

    /// Whether the row meets the conditions for a kind, or with `None` those for all kinds.
    pub(super) fn is_wanted(&self, kind: Option<Kind>, cells: &[Cell<'_>]) -> bool {
        let mut conditions =
            (0..).zip(&self.declaration.conditions).filter(|(_, condition)| condition.kind == kind);
        kind.is_none_or(|kind| self.is_on_topic(kind))
            && conditions.all(|(nth, condition)| {
                cells.iter().any(|cell| cell.role == Role::Condition(nth) && condition.names.has(&cell.text))
            })
    }

    pub(super) fn is_on_topic(&self, kind: Kind) -> bool {
        let filter = self.declaration.rule(kind).topic.as_ref();
        filter.is_none_or(|filter| {
            self.record.topic.is_some_and(|topic| tidewatch_mqtt::matches(topic, filter))
        })
    }

    fn time_ms(&mut self, cells: &[Cell<'_>], kinds: u64) -> Result<Option<u64>, String> {
        let texts = |role| cells.iter().filter(move |cell| cell.role == role).map(|cell| &*cell.text);
        let declared = self.declaration.fields.iter().filter(|field| field.role == Role::Time).count();
        if declared == 0 && texts(Role::Time).next().is_none() {
            return Ok(None);
        }
        let parts = Vec::from_iter(texts(Role::Time).filter(|text| !text.is_empty()));
        // Of two columns named `time`, the last holds: a skipped row is kept behind the time at which it came.
        let first = parts.len().checked_sub(declared.max(1)).ok_or("its time is missing")?;
        let header =
            cells.iter().filter(|cell| cell.role == Role::Time).find_map(|cell| offset_in(cell.unit?));
        let written = (&*parts[first..].join(" "), texts(Role::Zone).next(), header);
        self.times += 1;
        let before = self.state.trend.clone();
        let time_ms =
            self.declaration.time.read(written, kinds, &mut self.state.trend, self.record.now_ms)?;
        if self.record.topic.is_some() && !self.has_dated {
            self.state.added.messages_overlap = before.has_passed(time_ms as i64, kinds);
        }
        Ok(Some(time_ms))
    }

    /// Makes a row of the values that are good, and sets each of the others aside.
    pub(super) fn measure(&mut self, row: &Dated<'_>, undated_ms: u64) {
        let (mut measurements, mut faults, mut is_explained) = (Vec::new(), Vec::new(), false);
        for (at, cell) in row.values.iter().enumerate() {
            let Some(kind) = cell.role.kind() else { continue };
            // Readers know the values of one kind only by their order.
            let nth = row.values[..at].iter().filter(|it| it.role == cell.role).count();
            let would_move = nth > measurements.iter().filter(|it: &&Measurement| it.kind == kind).count();
            match self.measurement((kind, nth as u8), cell, row.time_ms) {
                Ok(Some(_)) if would_move => {
                    self.decoded.lose(kind, row.time_ms, Missing::Value);
                    let why = format!("it would pass for the {kind} before it, which is missing");
                    faults.push(BadInput::Value(kind, why));
                }
                Ok(Some(measurement)) => measurements.push(measurement),
                Ok(None) => is_explained |= self.declaration.expects_no_value(kind),
                Err(why) => {
                    self.decoded.lose(kind, row.time_ms, Missing::Value);
                    faults.push(BadInput::Value(kind, why));
                }
            }
        }
        let count = measurements.len();
        if count > Reading::MEASUREMENTS_MAX || count == 0 && faults.is_empty() && !is_explained {
            faults.push(BadInput::Count(count));
            measurements.clear();
        }
        if measurements.is_empty() {
            // No other kind explains why it is null.
            for kind in row.values.iter().filter(|it| it.is_null).filter_map(|it| it.role.kind()) {
                self.decoded.lose(kind, row.time_ms, Missing::Value);
            }
            return self.set_aside(faults, row.origin.clone());
        }
        let sample = Sample { time_ms: row.time_ms.unwrap_or(undated_ms), measurements };
        self.decoded
            .rows
            .push(Row { sample, is_dated: row.time_ms.is_some() && !self.declaration.keep_repeats });
        match row.origin.clone() {
            // To give the row again would double the values that are signed now.
            Origin::Replayable(line) => self.set_aside(faults, Origin::Other(&line)),
            other => self.set_aside(faults, other),
        }
    }

    /// `None` if the cell says that there is no value, or is a counter that gives no step.
    fn measurement(
        &mut self,
        (kind, nth): (Kind, u8),
        cell: &Cell<'_>,
        time_ms: Option<u64>,
    ) -> Result<Option<Measurement>, String> {
        let rule = self.declaration.rule(kind);
        let (text, unit) =
            with_unit(&cell.text, kind).map_or((&*cell.text, None), |(text, unit)| (text, Some(unit)));
        let text = self.declaration.thousands.map_or(text.into(), |sign| ungrouped(text, sign));
        let text = with_point(&text, cell.has_decimal_comma);
        // Loggers write NAN for an instrument that did not answer.
        if text.eq_ignore_ascii_case("nan") || self.declaration.is_missing(kind, &text) {
            self.decoded.lose(kind, time_ms, Missing::Value);
            return Ok(None);
        }
        // Kinds that are measured at different times leave each other's cells empty.
        if text.is_empty() {
            return Ok(None);
        }
        let stated = [cell.unit, unit, cell.unit_field].into_iter().flatten();
        let has_known = rule.unit.is_some() && stated.clone().any(|unit| Unit::leading(unit, kind).is_some());
        let declared = rule.unit.map_or(0, |unit| digest(&[unit.name().as_bytes()]) as u16);
        let had_known = &mut self.state.added.had_known_unit;
        for unit in stated {
            rule.check_unit(kind, unit, !has_known && had_known.get(&(kind, nth)) == Some(&declared))?;
        }
        had_known.extend(has_known.then_some(((kind, nth), declared)));
        let raw = Measurement::from_decimal(kind, &text).map_err(|_| not_a_number(&cell.text))?;
        rule.check_code(raw, self.state.added.near_999.get(&(kind, nth)).copied())?;
        if rule.keeps_digits(kind) {
            return rule.check_range(raw).map(Some);
        }
        let value = number(&text).ok_or_else(|| not_a_number(&cell.text))?;
        if !rule.counter {
            self.state.added.near_999.insert((kind, nth), NEAR_999.contains(&raw.to_f64()));
            let measurement = rule.convert(kind, value)?;
            // One row's rain says nothing about the next one's. A kind without a name has no positive codes.
            if rule.range.is_some() && kind != Kind::RAIN && kind.name().is_some() {
                let last = &mut self.state.added.last_in_range;
                check_leap(raw, last.get(&(kind, nth)).copied())?;
                if last.len() < LAST_IN_RANGE_MAX || last.contains_key(&(kind, nth)) {
                    last.insert((kind, nth), raw.to_f64() as f32);
                }
            }
            return Ok(Some(measurement));
        }
        if raw.value < 0 || rule.wraps_at.is_some_and(|size| value >= size.0) {
            return Err(format!("the counter cannot stand at {}", quoted(&cell.text)));
        }
        // A total that was summed in binary may be 0.30000000000000004, and then 0.3.
        self.count(raw, value.round_dp(9), time_ms)
    }

    /// The step to a counter's new total, which came as `raw`.
    fn count(
        &mut self,
        raw: Measurement,
        total: Decimal,
        time_ms: Option<u64>,
    ) -> Result<Option<Measurement>, String> {
        let (kind, now_ms) = (raw.kind, self.record.now_ms);
        let code = || Err(format!("{total} is a usual code for no value: declare it as `missing`"));
        let rule = self.declaration.rule(kind);
        let worth = rule.converted(kind, Decimal::ONE).and_then(|it| it.to_f32()).unwrap_or(1.0);
        let ratio = self.state.added.counted_in.insert(kind, worth).unwrap_or(worth) / worth;
        if self.state.counters.get(&kind).is_some_and(|counter| counter.is_converted(total, ratio)) {
            self.state.counters.remove(&kind);
            self.state.added.doubts.remove(&kind);
        }
        let Some(counter) = self.state.counters.get_mut(&kind) else {
            if raw.is_failure_code() {
                return code();
            }
            self.state.counters.insert(kind, Counter::new(total, time_ms.unwrap_or(now_ms)));
            self.decoded.lose(kind, time_ms, Missing::Rain);
            return Ok(None);
        };
        if let Some(time_ms) = time_ms {
            let pause = if kind == Kind::RAIN { &mut self.state.added.rain_pause } else { &mut None };
            match counter.advances_to((time_ms, total), pause, now_ms) {
                Ok(true) => {
                    let passed = self.state.added.passed_total.take_if(|_| kind == Kind::RAIN);
                    if passed.is_some_and(|passed| total < passed) {
                        self.decoded.lose(kind, Some(time_ms), Missing::Value);
                    }
                }
                Ok(false) => {
                    if let Some(pause) = pause.filter(|_| !raw.is_failure_code()) {
                        note_passed(&mut self.state.added.passed_total, pause, (time_ms, total));
                        if time_ms == pause[1].0 && total < pause[1].1 && !total.is_zero() {
                            self.state.added.doubts.entry(kind).or_default().note_correction(total);
                            // So far down, it may as well follow a reset.
                            if total < pause[0].1 {
                                self.decoded.lose(kind, Some(time_ms), Missing::Value);
                            }
                        }
                    }
                    self.decoded.lose(kind, Some(time_ms), Missing::Repeat);
                    return Ok(None);
                }
                Err(why) => {
                    if pause.is_some_and(|[(since_ms, _), _]| since_ms < time_ms) {
                        self.decoded.lose(kind, Some(counter.last_row().0), Missing::Rain);
                    }
                    return Err(why);
                }
            }
        }
        if raw.is_failure_code() && !counter.is_just_below(total) {
            return code();
        }
        let doubts = &mut self.state.added.doubts;
        let step = counter.step(doubts.entry(kind).or_default(), (kind, rule), total);
        doubts.retain(|_, doubt| *doubt != Doubt::default());
        if step.as_ref().map_or(true, |step| step.may_be_short) {
            self.decoded.lose(kind, time_ms, Missing::Rain);
        }
        Ok(Some(step?.measurement))
    }

    /// A message on a topic of rain is lost rain if all of it is set aside, whatever it says.
    pub(super) fn end(mut self) -> Decoded {
        let kind = self.record.topic.and_then(|topic| Role::named(topic.rsplit('/').next()?).ok()?.kind());
        let is_ours = |it: &SetAside| !matches!(it.why, BadInput::OtherTopic);
        if let Some(kind) = kind.filter(|_| self.decoded.rows.is_empty() && self.decoded.losses.is_empty())
            && self.decoded.set_aside.iter().any(is_ours)
        {
            self.decoded.lose(kind, None, Missing::Value);
        }
        self.decoded
    }

    /// Names each fault, and keeps the row once.
    pub(super) fn set_aside(&mut self, faults: Vec<BadInput>, origin: Origin<'_>) {
        let now_ms = self.record.now_ms;
        let set_aside = faults.into_iter().enumerate().map(|(nth, why)| match &origin {
            _ if nth > 0 => SetAside { why, kept: String::new() },
            Origin::Replayable(line) => SetAside::replayable(why, line, now_ms),
            Origin::Other(row) => SetAside::whole(why, row.to_string().as_bytes(), now_ms),
            Origin::Made(row) => SetAside::whole(why, row.as_bytes(), now_ms),
        });
        set_aside.for_each(|it| self.decoded.refuse(it));
    }
}
