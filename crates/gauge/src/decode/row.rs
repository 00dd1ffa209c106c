//! From the cells that a format has found to a row: which series it belongs to, its time, and each value.

use std::borrow::Cow;

use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Kind, Measurement, Reading};

use super::declaration::{Format, NO_PERIOD, Test};
use super::field::ONE_OF_A_KIND;
use super::field::Role;
use super::name::{Name, SERIES};
use super::number::{is_nan, not_a_number, number, ungrouped, with_point};
use super::sent_again::{OUT_OF_TURN, Sending, with_session};
use super::station::Signs;
use super::time::offset_in;
use super::totals::Total;
use super::unit::Unit;
use super::value::{failure_code, with_unit};
use super::{BadInput, Decoded, Missing, Pass, Refusal, Row, Sample, SetAside, digest};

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

impl Origin<'_> {
    fn text(&self) -> Cow<'_, str> {
        match self {
            Self::Replayable(line) => (*line).into(),
            Self::Other(row) => row.to_string().into(),
            Self::Made(row) => (&**row).into(),
        }
    }
}

/// Why a value is set aside.
enum Fault {
    /// It may be another instrument's, whose dates say nothing of this one's.
    Instrument(String),
    Number(String),
    /// It is a counter's total that gives no step. The counter has noted what rain that loses.
    Step(String),
}

/// This gauge's values in a row, and the row's own time.
pub(super) struct Dated<'a> {
    pub(super) time_ms: Option<u64>,
    pub(super) values: Vec<Cell<'a>>,
    pub(super) origin: Origin<'a>,
    /// What names its station.
    pub(super) names: Vec<Name>,
    pub(super) frame: Option<String>,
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
        let mut names = self.take_names();
        let has_rain = values.iter().any(|cell| cell.role == Role::Value(Kind::RAIN));
        let found = self.frame.take();
        let had_values = !values.is_empty();
        let is_wanted = self.is_wanted(None, &others);
        let (mut values, passed): (Vec<_>, Vec<_>) =
            values.into_iter().partition(|cell| is_wanted && self.is_wanted(cell.role.kind(), &others));
        self.note_matches(&values, &passed);
        if !is_wanted || had_values && values.is_empty() {
            return None;
        }
        let series = self.text_for(Test::Series, &others).filter(|_| had_values).map_or(Ok(()), |name| {
            names.extend(Name::new(SERIES, &name).map(|name| Name { is_sure: false, ..name }));
            self.check_series(&name)
        });
        match series.and_then(|()| self.time_ms(&others).map_err(BadInput::Time)) {
            Ok(time_ms) => {
                self.has_dated |= time_ms.is_some();
                self.state.note_date(time_ms);
                values.shrink_to_fit();
                let declared =
                    self.text_for(Test::Frame, &others).map(|it| with_session(it, found.as_deref()));
                let frame = declared.or(found.filter(|_| has_rain && self.has_amounts()));
                Some(Dated { time_ms, values, origin, names, frame })
            }
            Err(why) => {
                self.set_aside(vec![why], origin);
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
                let cell = cells.iter().find(|cell| cell.role == Role::Condition(nth));
                condition.admits(cell.map_or("", |cell| &cell.text))
            })
    }

    pub(super) fn is_on_topic(&self, kind: Kind) -> bool {
        let filter = self.declaration.rule(kind).topic.as_ref();
        filter.is_none_or(|filter| {
            self.record.topic.is_some_and(|topic| tidewatch_mqtt::matches(topic, filter))
        })
    }

    fn time_ms(&self, cells: &[Cell<'_>]) -> Result<Option<u64>, String> {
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
        let time_ms = self.declaration.time.read(written, self.record.now_ms)?;
        self.check_date(time_ms, written.0).map(Some)
    }

    /// Refuses a date that is out of range. The gauge's clock may be far behind, which the rows so far then show.
    pub(super) fn check_date(&self, time_ms: i64, text: &str) -> Result<u64, String> {
        if self.declaration.polled.is_some() {
            return Ok(time_ms.max(0) as u64);
        }
        self.declaration.time.check_range(time_ms, text, self.record.now_ms, self.state.last_date_ms())
    }

    /// Makes a row of the values that are good, and sets each of the others aside.
    pub(super) fn measure(&mut self, row: &Dated<'_>, undated_ms: u64) {
        self.state.added.preamble.note_row();
        let sending = row.frame.as_deref().map_or(Sending::Unknown(None), |frame| {
            let values = Vec::from_iter(row.values.iter().map(|cell| (cell.role.kind(), &*cell.text)));
            self.sending(frame, &values, row.time_ms)
        });
        if matches!(sending, Sending::Again) {
            return;
        }
        let first = row.values.iter().find(|cell| !cell.text.is_empty()).and_then(|cell| cell.role.kind());
        let signs = first.map_or(Signs::Own, |kind| self.signs(kind, &row.names, row.time_ms));
        let signs = match (signs, &sending) {
            (Signs::Own, Sending::OutOfTurn) => Signs::Field(OUT_OF_TURN.into()),
            (signs, _) => signs,
        };
        let (mut measurements, mut faults, mut is_explained) = (Vec::new(), Vec::new(), false);
        for cell in &row.values {
            let Some(kind) = cell.role.kind() else { continue };
            let is_alone = row.values.iter().filter(|it| it.role == cell.role).nth(1).is_none();
            let measurement = match is_alone {
                true => self.measurement(kind, cell, row, &signs),
                false => Err(Fault::Instrument(ONE_OF_A_KIND.into())),
            };
            match measurement {
                Ok(Some(measurement)) => measurements.push(measurement),
                Ok(None) => is_explained |= self.declaration.expects_no_value(kind),
                Err(fault) => {
                    self.decoded.lose(kind, row.time_ms, Missing::Value);
                    if !matches!(fault, Fault::Step(_)) {
                        let parts = [&row.time_ms.unwrap_or(0).to_le_bytes(), cell.text.as_bytes()];
                        let refusal = Refusal::of(Some(kind), matches!(fault, Fault::Number(_)), &parts);
                        self.decoded.doubt(row.time_ms, refusal);
                    }
                    let (Fault::Instrument(why) | Fault::Number(why) | Fault::Step(why)) = fault;
                    faults.push(BadInput::Value(kind, why));
                }
            }
        }
        let count = measurements.len();
        if count > Reading::MEASUREMENTS_MAX || count == 0 && faults.is_empty() && !is_explained {
            faults.push(BadInput::Count(count));
            measurements.clear();
        }
        let doubt = if let Signs::Field(why) | Signs::Word(why) = signs { Some(why) } else { None };
        // Another station's frame must not pass for the first of this one's.
        let is_new_frame =
            doubt.is_none() && (faults.is_empty() || !measurements.is_empty()) && self.note_sending(sending);
        if measurements.is_empty() {
            // No other kind explains why it is null.
            for kind in row.values.iter().filter(|it| it.is_null).filter_map(|it| it.role.kind()) {
                self.decoded.lose(kind, row.time_ms, Missing::Value);
            }
            return self.set_aside(faults, row.origin.clone());
        }
        let sample = Sample { time_ms: row.time_ms.unwrap_or(undated_ms), measurements };
        self.decoded.rows.push(Row { sample, is_dated: row.time_ms.is_some(), is_new_frame, doubt });
        match row.origin.clone() {
            // To give the row again would double the values that are signed now.
            Origin::Replayable(line) => self.set_aside(faults, Origin::Other(&line)),
            other => self.set_aside(faults, other),
        }
    }

    /// `None` if the cell says that there is no value, or is a counter that gives no step.
    fn measurement(
        &mut self,
        kind: Kind,
        cell: &Cell<'_>,
        row: &Dated<'_>,
        signs: &Signs,
    ) -> Result<Option<Measurement>, Fault> {
        let (rule, time_ms) = (self.declaration.rule(kind), row.time_ms);
        let (text, unit) =
            with_unit(&cell.text, kind).map_or((&*cell.text, None), |(text, unit)| (text, Some(unit)));
        let text = self.declaration.thousands.map_or(text.into(), |sign| ungrouped(text, sign));
        let text = with_point(&text, cell.has_decimal_comma);
        if is_nan(&text) || self.declaration.is_missing(kind, &text) {
            self.decoded.lose(kind, time_ms, Missing::Value);
            return Ok(None);
        }
        // Kinds that are measured at different times leave each other's cells empty.
        if text.is_empty() {
            return Ok(None);
        }
        if kind == Kind::RAIN && self.declaration.lacks_period(time_ms.is_some()) {
            return Err(Fault::Number(NO_PERIOD.into()));
        }
        self.check_units(kind, cell, unit, row).map_err(Fault::Instrument)?;
        let no_number = || Fault::Number(not_a_number(&cell.text));
        let raw = Measurement::from_decimal(kind, &text).map_err(|_| no_number())?;
        self.check_station(kind, &row.names, signs).map_err(Fault::Instrument)?;
        let is_genuine = |text: &str| self.declaration.is_genuine(kind, text);
        // A value that truly passes through the end of a type is of a wider one.
        let is_at_end = rule.end_of_type(kind, &text).is_some_and(|end| !is_genuine(&end.to_string()));
        let is_code = (raw.is_failure_code() || is_at_end) && !is_genuine(&text);
        // A counter passes through every number, and is judged by its last.
        if is_code && !(rule.counter && raw.value > 0) {
            return Err(Fault::Number(failure_code(raw)));
        }
        if rule.keeps_digits(kind) {
            return rule.check_range(raw).map(Some).map_err(Fault::Number);
        }
        let value = number(&text).ok_or_else(no_number)?;
        if !rule.counter {
            return rule.convert(kind, value).map(Some).map_err(Fault::Number);
        }
        if raw.value < 0 || rule.wraps_at.is_some_and(|size| value >= size.0) {
            return Err(Fault::Number(format!("the counter cannot stand at {}", quoted(&cell.text))));
        }
        // A total that was summed in binary may be 0.30000000000000004, and then 0.3.
        self.mind_names(kind, &row.names, time_ms);
        // A poll is new whatever the gauge's own clock says of it.
        let time_ms = time_ms.filter(|_| self.declaration.polled.is_none());
        let total = Total { kind, value: value.round_dp(9), code: is_code.then_some(raw), time_ms };
        self.count(total).map_err(Fault::Step)
    }

    /// Refuses a value for which the input names another unit. `unit` is the one behind its number.
    fn check_units(
        &mut self,
        kind: Kind,
        cell: &Cell<'_>,
        unit: Option<&str>,
        row: &Dated<'_>,
    ) -> Result<(), String> {
        let rule = self.declaration.rule(kind);
        let stated = [cell.unit, unit, cell.unit_field].into_iter().flatten();
        let has_known = rule.unit.is_some() && stated.clone().any(|unit| Unit::leading(unit, kind).is_some());
        let declared = rule.unit.map_or(0, |unit| digest(&[unit.name().as_bytes()]) as u16);
        let had_known = &mut self.state.added.had_known_unit;
        for unit in stated {
            let is_lent = self.declaration.format == Some(Format::Json) && cell.unit_field == Some(unit);
            let cure =
                if is_lent { ", or list a field that speaks of something else in `remarks`" } else { "" };
            rule.check_unit(kind, unit, !has_known && had_known.get(&(kind, 0)) == Some(&declared))
                .map_err(|why| why + cure)?;
        }
        // A scale with no unit is for whichever the input named first.
        let own = [cell.unit, unit].into_iter().flatten().find_map(|it| Some((it, Unit::leading(it, kind)?)));
        if let (None, Some(scale), Some((text, (factor, unit)))) = (rule.unit, rule.scale, own) {
            let [scale, unit] = [scale.0.to_string(), format!("{factor} {}", unit.name())]
                .map(|it| digest(&[it.as_bytes()]) as u16);
            if had_known.insert((kind, 1), scale) != Some(scale) {
                had_known.insert((kind, 2), unit);
            } else if had_known.get(&(kind, 2)) != Some(&unit) {
                return Err(format!(
                    "the input has it in {}, and had another unit before: declare its `unit`, or a new `scale`",
                    quoted(text)
                ));
            }
        }
        had_known.extend(has_known.then_some(((kind, 0), declared)));
        let added = &self.state.added;
        let has_own = [cell.unit, unit].into_iter().flatten().any(|it| Unit::leading(it, kind).is_some());
        if !has_own && cell.unit_field.is_none_or(|_| rule.unit.is_none() && added.titles.are_vague()) {
            added.preamble.check_unit(
                self.declaration,
                kind,
                row.values.iter().filter_map(|it| it.role.kind()),
            )?;
        }
        Ok(())
    }

    /// A message on a topic of rain is lost rain if all of it is set aside, whatever it says.
    pub(super) fn end(mut self) -> Decoded {
        let kind = self.record.topic.and_then(|topic| Role::named(topic.rsplit('/').next()?).ok()?.kind());
        let is_ours = |it: &SetAside| !matches!(it.why, BadInput::OtherTopic);
        let is_uncounted = self.decoded.losses.iter().all(|it| matches!(it.what, Missing::Refused(_)));
        if let Some(kind) = kind.filter(|_| self.decoded.rows.is_empty() && is_uncounted)
            && self.decoded.set_aside.iter().any(is_ours)
        {
            self.decoded.lose(kind, None, Missing::Value);
        }
        self.decoded
    }

    /// Names each fault, and keeps the row once.
    pub(super) fn set_aside(&mut self, faults: Vec<BadInput>, origin: Origin<'_>) {
        if faults.is_empty() {
            return;
        }
        let (now_ms, text) = (self.record.now_ms, origin.text());
        for (nth, why) in faults.into_iter().enumerate() {
            let it = match origin {
                _ if nth > 0 => SetAside { why, kept: String::new() },
                Origin::Replayable(line) => SetAside::replayable(why, line, now_ms),
                Origin::Other(_) | Origin::Made(_) => SetAside::whole(why, text.as_bytes(), now_ms),
            };
            self.decoded.refuse(it, text.as_bytes());
        }
    }
}
