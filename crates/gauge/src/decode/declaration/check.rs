//! Lists a declaration's fields, and refuses keys that do not fit together.

use rust_decimal::Decimal;
use tidewatch_proof::{Kind, Reading};

use super::parts::Choice;
use super::{Condition, Format, Mark, Terms, Test};
use crate::decode::field::{FIELDS_MAX, Field, Role, Selector};
use crate::decode::texts::{Names, Only};
use crate::decode::time::TimeFormat;
use crate::decode::unit::Unit;
use crate::decode::value::{Resets, ValueRule};

/// It bounds the decoder's state.
const COUNTERS_MAX: usize = 4;
pub(super) const COLUMNS_AND_FROM: &str =
    "the columns and `from` both say where the values are: leave one out";

/// The key at fault, and what to do about it.
type Fault = (String, String);

fn ensure(holds: bool, key: impl ToString, why: impl Into<String>) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err((key.to_string(), why.into())) }
}

pub(super) fn complete(
    terms: &mut Terms,
    Choice { only, unless, series, frame }: &Choice,
) -> Result<(), Fault> {
    for (&kind, rule) in &terms.values {
        check_value(kind, rule)?;
    }
    let is_placed = |rule: &ValueRule| {
        rule.from.is_some() || rule.topic.is_some() || !rule.only.is_empty() || !rule.unless.is_empty()
    };
    let has_fields = terms.values.values().any(is_placed)
        || !(only.is_empty() && unless.is_empty() && series.0.is_empty() && frame.0.is_empty())
        || !(terms.time.from.0.is_empty() && terms.time.zone_from.is_none())
        || matches!(terms.format, Some(Format::Toa5 | Format::Sdi12 | Format::Labelled));
    if has_fields {
        let why = "no value is declared: add one, as in level = { from = \"Stage\" }";
        ensure(!terms.values.is_empty(), "format", why)?;
        ensure(terms.columns.is_none(), "columns", COLUMNS_AND_FROM)?;
        terms.format.get_or_insert(Format::Csv);
        list_values(terms)?;
        list_time(terms)?;
        list_conditions(terms, None, [only, unless])?;
        for (key, test, fields) in [("series", Test::Series, series), ("frame", Test::Frame, frame)] {
            for from in fields.0.iter().cloned() {
                add_condition(terms, key, from, Condition { kind: None, test, names: Names::default() })?;
            }
        }
    }
    let is = |format| terms.format == Some(format);
    let is_table = terms.format.is_none() || is(Format::Csv) || is(Format::Toa5);
    ensure(terms.rows.is_none() || is(Format::Json), "rows", "`rows` needs format = \"json\"")?;
    ensure(terms.address.is_none() || is(Format::Sdi12), "address", "`address` needs format = \"sdi12\"")?;
    let why = "`measurement` is 0 to 9, and needs format = \"sdi12\"";
    ensure(terms.measurement == 0 || is(Format::Sdi12) && terms.measurement <= 9, "measurement", why)?;
    ensure(terms.separator.is_none() || is_table, "separator", "`separator` needs format = \"csv\"")?;
    ensure(terms.section.is_none() || is_table, "section", "`section` needs format = \"csv\"")?;
    let is_grouping = |sign| match terms.decimal {
        Some(Mark::Point) => ", '".contains(sign),
        Some(Mark::Comma) => ". '".contains(sign),
        None => false,
    };
    let why = "`thousands` needs `decimal`, and is the other mark, a blank or an apostrophe";
    ensure(terms.thousands.is_none_or(is_grouping), "thousands", why)?;
    ensure(
        terms.time.range.is_none_or(|[first, last]| first <= last),
        "time",
        "write the earlier day first",
    )?;
    let is_daily = |rule: &ValueRule| matches!(rule.resets, Resets::Daily(_));
    let why = "the time in `resets` is on the logger's clock: declare its zone as `time.zone`";
    ensure(terms.time.zone.is_some() || !terms.values.values().any(is_daily), Kind::RAIN, why)?;
    let counters = terms.values.values().filter(|rule| rule.counter).count();
    ensure(counters <= COUNTERS_MAX, "", format!("a gauge has {COUNTERS_MAX} counters at most"))?;
    ensure(terms.values.len() <= Reading::MEASUREMENTS_MAX, "", "a reading holds 16 values at most")?;
    ensure(terms.fields.len() <= FIELDS_MAX, "", format!("a row is read for {FIELDS_MAX} fields at most"))
}

fn check_value(kind: Kind, rule: &ValueRule) -> Result<(), Fault> {
    if let Some(unit) = rule.unit.filter(|unit| !unit.measures(kind)) {
        let units = Unit::list(|unit| unit.measures(kind));
        let others = if units.is_empty() { units } else { format!(", or use {units}") };
        return ensure(
            false,
            kind,
            format!("{kind} cannot be in {}: give a `scale` instead{others}", unit.name()),
        );
    }
    ensure(rule.range.is_none_or(|[low, high]| low <= high), kind, "write the range's lower end first")?;
    ensure(
        rule.scale.is_none_or(|scale| !scale.0.is_zero()),
        kind,
        "a scale of 0 leaves nothing of a value",
    )?;
    let why = "`wraps_at` and `resets` need `counter = true`";
    ensure(rule.counter || rule.wraps_at.is_none() && !rule.may_reset(), kind, why)?;
    let why = "a step back cannot be both a wrap and a reset: leave out `wraps_at` or `resets`";
    ensure(rule.wraps_at.is_none() || !rule.may_reset(), kind, why)?;
    let why = "`wraps_at` is the first total that the counter cannot show, such as 128";
    ensure(rule.wraps_at.is_none_or(|size| size.0 > Decimal::ZERO), kind, why)?;
    let why = "only rain has a `period` here: the roster states those of other kinds";
    ensure(kind == Kind::RAIN || rule.period.is_none(), kind, why)?;
    ensure(!rule.counter || rule.offset.is_none(), kind, "a counter's steps have no offset: leave it out")?;
    let why = "its topic is malformed: `+` stands for a whole part, and `#` for all the last ones";
    ensure(rule.topic.as_deref().is_none_or(tidewatch_mqtt::is_filter), kind, why)
}

fn list_time(terms: &mut Terms) -> Result<(), Fault> {
    let time = terms.time.clone();
    let mut from = time.from.0;
    if time.format == TimeFormat::Arrival || matches!(terms.format, Some(Format::Senml | Format::Sdi12)) {
        let why = "this format takes no time from a field: leave out `from`";
        return ensure(from.is_empty() && time.zone_from.is_none(), "time", why);
    }
    if terms.format == Some(Format::Toa5) {
        let why = "TOA5 has local times: add the logger's zone, as in time = { zone = \"-05:00\" }";
        ensure(time.zone.is_some(), "format", why)?;
        if from.is_empty() {
            from.push(Selector::Name("TIMESTAMP".into()));
        }
    }
    // A file's rows would all be dated within a second if its time were merely forgotten.
    let is_live =
        terms.format == Some(Format::Labelled) || terms.values.values().all(|rule| rule.topic.is_some());
    let why = "say where the time is, as in time = { from = \"Date\" }, or that rows have none, with \
               time = { format = \"arrival\" }";
    ensure(is_live || !from.is_empty(), "time", why)?;
    for from in from {
        add(terms, "time", Role::Time, from)?;
    }
    time.zone_from.map_or(Ok(()), |from| add(terms, "time", Role::Zone, from))
}

fn list_values(terms: &mut Terms) -> Result<(), Fault> {
    for (kind, rule) in terms.values.clone() {
        let is_whole_message = rule.topic.is_some() && terms.format == Some(Format::Csv);
        let default = if is_whole_message { Selector::Place(0) } else { Selector::Name(kind.to_string()) };
        add(terms, kind, Role::Value(kind), rule.from.unwrap_or(default))?;
        list_conditions(terms, Some(kind), [&rule.only, &rule.unless])?;
    }
    Ok(())
}

fn list_conditions(terms: &mut Terms, kind: Option<Kind>, [only, unless]: [&Only; 2]) -> Result<(), Fault> {
    for (key, test, fields) in [("only", Test::Only, only), ("unless", Test::Unless, unless)] {
        let key = kind.map_or(key.into(), |kind| kind.to_string());
        for (field, names) in fields {
            let from = Selector::from_key(field).map_err(|why| (key.clone(), why))?;
            add_condition(terms, &key, from, Condition { kind, test, names: names.clone() })?;
        }
    }
    Ok(())
}

fn add_condition(terms: &mut Terms, key: &str, from: Selector, condition: Condition) -> Result<(), Fault> {
    let why = "`only`, `unless`, `series` and `frame` are not for this format: choose a SenML series with \
               `from`, and a sensor with `address`";
    ensure(!matches!(terms.format, Some(Format::Senml | Format::Sdi12)), key, why)?;
    add(terms, key, Role::Condition(terms.conditions.len() as u8), from)?;
    terms.conditions.push(condition);
    Ok(())
}

fn add(terms: &mut Terms, key: impl ToString, role: Role, from: Selector) -> Result<(), Fault> {
    let why = match (&from, terms.format) {
        (Selector::Path(..), format) if format != Some(Format::Json) => "a JSON path needs format = \"json\"",
        (Selector::Name(_), Some(Format::Sdi12)) => {
            "SDI-12 values have no names: give a place, as in from = 1"
        }
        (Selector::Place(_), Some(Format::Senml | Format::Labelled)) => {
            "this format has no places: give a name"
        }
        _ => {
            terms.fields.push(Field { role, from });
            return Ok(());
        }
    };
    ensure(false, key, why)
}
