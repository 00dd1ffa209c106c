//! A row's time: its format, its zone, the hour that comes twice, and its range.

mod pattern;

use std::collections::BTreeMap;

use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use tidewatch_proof::redact::quoted;

use self::pattern::{by_patterns, reads_its_own_times};
use super::field::{Selector, Selectors};
use super::texts::Texts;

const DAY_MS: i64 = 86_400_000;
/// 1990. Clocks that were never set begin in 1970 or 1980.
const EARLIEST_MS: i64 = 7_305 * DAY_MS;
/// How far a row may be ahead of the last row, or of the gauge's clock, which stands still while some boards are off.
const AHEAD_MS_MAX: i64 = 366 * DAY_MS;
/// A gauge whose own clock is before 2026 does not know the date, and takes rows up to 2050.
const CLOCK_SET_MS: i64 = 20_454 * DAY_MS;
const LATEST_WITHOUT_CLOCK_MS: i64 = 29_220 * DAY_MS;

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a table, as in { from = \"Date\", zone = \"UTC\" }")]
pub(super) struct TimeRule {
    pub(super) from: Selectors,
    pub(super) format: TimeFormat,
    pub(super) zone: Option<Zone>,
    pub(super) zone_from: Option<Selector>,
    pub(super) zones: BTreeMap<String, Zone>,
    pub(super) range: Option<[Day; 2]>,
}

#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "Texts")]
pub(super) enum TimeFormat {
    /// Seconds since 1970, or ISO 8601.
    #[default]
    Standard,
    /// The rows have no time, and get that of the gauge's clock.
    Arrival,
    /// Units of so many milliseconds since 1970.
    Unix(f64),
    /// Units of so many milliseconds since this day began on the logger's clock.
    Since(Date, f64),
    /// Those that fit must agree.
    Patterns(Vec<String>),
}

impl TryFrom<Texts> for TimeFormat {
    type Error = String;

    fn try_from(Texts(texts): Texts) -> Result<Self, String> {
        let formats = texts.iter().cloned().map(Self::try_from).collect::<Result<Vec<_>, _>>()?;
        match &formats[..] {
            [only] => Ok(only.clone()),
            [_, ..] if formats.iter().all(|it| matches!(it, Self::Patterns(_))) => Ok(Self::Patterns(texts)),
            _ => Err("a list of formats has patterns only, such as \"%d/%m/%Y %H:%M\"".into()),
        }
    }
}

impl TryFrom<String> for TimeFormat {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Ok(match text.as_str() {
            "iso8601" | "rfc3339" => Self::Standard,
            "arrival" => Self::Arrival,
            "unix" => Self::Unix(1e3),
            "unix_ms" => Self::Unix(1.0),
            "unix_us" => Self::Unix(1e-3),
            "unix_ns" => Self::Unix(1e-6),
            "spreadsheet" => Self::Since(date(1899, 12, 30), DAY_MS as f64),
            count if let Some(format) = counted(count) => format,
            pattern if reads_its_own_times(pattern) => Self::Patterns(vec![text]),
            other => {
                return Err(format!(
                    "{} does not spell a whole time: use a pattern such as \"%d/%m/%Y %H:%M:%S\", or iso8601, unix, \
                     unix_ms, unix_us, unix_ns, spreadsheet, arrival, or a count such as \"seconds since 1990-01-01\"",
                    quoted(other)
                ));
            }
        })
    }
}

/// As in `seconds since 1990-01-01`.
fn counted(text: &str) -> Option<TimeFormat> {
    let (unit, origin) = text.split_once(" since ")?;
    let units = [
        ("milliseconds", 1.0),
        ("seconds", 1e3),
        ("minutes", 6e4),
        ("hours", 3.6e6),
        ("days", DAY_MS as f64),
    ];
    Some(TimeFormat::Since(
        Date::strptime("%F", origin).ok()?,
        units.iter().find(|(name, _)| *name == unit)?.1,
    ))
}

/// The time on the logger's clock, and that clock's zone if the text gives it.
type Written = (DateTime, Option<TimeZone>);

/// The offset that a text names, as `Time (UTC)` and `Date Time, GMT-05:00` do.
pub(super) fn offset_in(text: &str) -> Option<Offset> {
    let (_, rest) = text.split_once("UTC").or_else(|| text.split_once("GMT"))?;
    // `GMT/BST` is a zone with summer time.
    if rest.starts_with(|next: char| next == '/' || next.is_alphabetic()) || text.contains("BST") {
        return None;
    }
    let rest = rest.trim_start().replace('\u{2212}', "-");
    let Some(digits) = rest.strip_prefix(['+', '-']) else { return Some(Offset::UTC) };
    let digits = digits.trim_start().split(|it: char| !it.is_ascii_digit() && !":.".contains(it)).next()?;
    let count = digits.replace(':', "").parse::<i16>().ok().map(i32::from)?;
    let minutes = if digits.len() > 2 { count / 100 * 60 + count % 100 } else { count * 60 };
    Offset::from_seconds(minutes * if rest.starts_with('-') { -60 } else { 60 }).ok()
}

/// A name from the time zone database, or an offset from UTC.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Zone(pub(super) TimeZone);

impl TryFrom<String> for Zone {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = text.strip_prefix("UTC").or(text.strip_prefix("GMT")).unwrap_or(&text);
        if matches!(name, "" | "Z") && !text.is_empty() {
            return Ok(Self(TimeZone::UTC));
        }
        // An abbreviation is never looked up: the database's `CET` has summer time, and `IST` is three zones.
        let is_plain = name.starts_with(['+', '-']) || name.contains('/');
        DateTimeParser::new().parse_time_zone(name).ok().filter(|_| is_plain).map(Self).ok_or_else(|| {
            let fix = "use an offset such as \"-05:00\", or a name in this machine's tzdata such as \"Europe/London\"";
            format!("{} is not a time zone: {fix}", quoted(&text))
        })
    }
}

/// The start of a day in UTC, in milliseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(super) struct Day(i64);

impl TryFrom<toml::Value> for Day {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        let text = value.as_datetime().map(ToString::to_string).or(value.as_str().map(String::from));
        let day =
            text.and_then(|text| text.parse::<Date>().ok()).map(|day| instant_ms(day.into(), Offset::UTC));
        day.filter(|&ms| ms >= 0).map(Self).ok_or("write a day since 1970, as in \"1985-01-31\"")
    }
}

impl TimeRule {
    /// Reads a row's time. `zone` is the cell that names its zone, and `header` the offset that stands over its column.
    pub(super) fn read(
        &self,
        (text, zone, header): (&str, Option<&str>, Option<Offset>),
        now_ms: u64,
    ) -> Result<i64, String> {
        let (local, own_zone) = self.parse(text).ok_or_else(|| match &self.format {
            TimeFormat::Patterns(all) if by_patterns(all, text).len() > 1 => {
                format!("{} is more than one time by the patterns of `time.format`", quoted(text))
            }
            TimeFormat::Patterns(all) => {
                format!("{} is not a time of the form {}", quoted(text), all.join(" or "))
            }
            TimeFormat::Standard => format!(
                "{} is not a time: use seconds since 1970 or RFC 3339, or declare `time.format`",
                quoted(text)
            ),
            _ => format!("{} is not a time in the declared format", quoted(text)),
        })?;
        if self.is_rounded(text) {
            return Err(format!(
                "{} has lost digits, as in a spreadsheet: save the time in full",
                quoted(text)
            ));
        }
        if self.may_be_span(text) {
            let fix = "if it is an offset, declare it as `time.zone`, or read it with %:z in `time.format`";
            return Err(format!("{} may be a span of hours: {fix}", quoted(text)));
        }
        let header = header.filter(|_| own_zone.is_none());
        let zone = own_zone.map_or_else(|| self.zone_named(zone, text).map(|zone| zone.0), Ok)?;
        let time_ms = match zone.to_ambiguous_timestamp(local).offset() {
            AmbiguousOffset::Unambiguous { offset } => instant_ms(local, offset),
            AmbiguousOffset::Gap { .. } => {
                let fix = "if the logger keeps one offset all year, declare that as `time.zone`";
                return Err(format!("{} is in the hour that the zone's clocks skip: {fix}", quoted(text)));
            }
            AmbiguousOffset::Fold { before, after } => {
                let [first, second] = [before, after].map(|offset| instant_ms(local, offset));
                // Only while the second is still to come is it certain that this is the first.
                let fold_ms = second - first;
                if !(first - fold_ms..first + fold_ms / 2).contains(&(now_ms as i64)) {
                    let fix = "have the logger write its offset, or keep one all year";
                    return Err(format!("{} comes twice as the clocks go back: {fix}", quoted(text)));
                }
                first
            }
        };
        if let Some(offset) = header.filter(|offset| instant_ms(local, *offset) != time_ms) {
            return Err(format!("the header has its times in UTC{offset}: declare that as `time.zone`"));
        }
        Ok(time_ms)
    }

    pub(super) fn can_read(&self, text: &str) -> bool {
        self.parse(text).is_some()
    }

    /// The fewest digits that a time has, as in `3 Nov 26 8:00` or `3/1/26`.
    pub(super) fn digits_min(&self) -> usize {
        if matches!(self.format, TimeFormat::Since(..)) { 1 } else { 4 }
    }

    /// Whether it is a count such as `1.79369E+12`, whose last digit stands for more than one unit and one second.
    fn is_rounded(&self, text: &str) -> bool {
        let unit_ms = match self.format {
            TimeFormat::Standard => 1e3,
            TimeFormat::Unix(unit_ms) | TimeFormat::Since(_, unit_ms) => unit_ms,
            TimeFormat::Arrival | TimeFormat::Patterns(_) => return false,
        };
        // Programs that write a small `e` leave out only zeros.
        let Some((digits, exponent)) = text.split_once("E+") else { return false };
        let decimals = digits.split_once(['.', ',']).map_or(0, |(_, decimals)| decimals.len());
        exponent.parse::<f64>().is_ok_and(|it| 10f64.powf(it - decimals as f64) * unit_ms.min(1e3) > 1.5e3)
    }

    /// `last_ms` is the date of the last row that was in range.
    pub(super) fn check_range(
        &self,
        time_ms: i64,
        text: &str,
        now_ms: u64,
        last_ms: u64,
    ) -> Result<u64, String> {
        let range = match self.range {
            Some([first, last]) => first.0..last.0 + DAY_MS,
            None if (now_ms as i64) < CLOCK_SET_MS => EARLIEST_MS..LATEST_WITHOUT_CLOCK_MS,
            None => EARLIEST_MS..(now_ms.max(last_ms) as i64).saturating_add(AHEAD_MS_MAX),
        };
        if range.contains(&time_ms) {
            return Ok(time_ms as u64);
        }
        let read = Timestamp::from_millisecond(time_ms).map_or("no date".into(), |time| format!("{time:.0}"));
        Err(format!(
            "{} is not a time in range, as it reads as {read}: declare `time.format` or `time.range`, or set this machine's clock",
            quoted(text)
        ))
    }

    /// `2026-11-03 08:00-09:00` is an hour's row anywhere but in Alaska.
    fn may_be_span(&self, text: &str) -> bool {
        let hours = text.split_once(' ').and_then(|(_, hours)| hours.split_once('-'));
        let is_span = |(start, end): (&str, &str)| {
            start.trim_end().len() == end.len() && end.len() >= 5 && (end > start || end.starts_with("00:00"))
        };
        let is_declared = || {
            let (local, own) = by_iso_8601(text)?;
            Some(self.zone.as_ref()?.0.to_datetime(own?.to_timestamp(local).ok()?) == local)
        };
        self.format == TimeFormat::Standard && hours.is_some_and(is_span) && is_declared() != Some(true)
    }

    fn parse(&self, text: &str) -> Option<Written> {
        let since = |origin: Date, unit_ms: f64| {
            let count = text.replace(',', ".").parse::<f64>().ok().filter(|count| count.is_finite())?;
            DateTime::from(origin)
                .checked_add(SignedDuration::from_millis((count * unit_ms).round() as i64))
                .ok()
        };
        let unix = |unit_ms| Some((since(date(1970, 1, 1), unit_ms)?, Some(TimeZone::UTC)));
        match &self.format {
            TimeFormat::Arrival => None,
            TimeFormat::Standard if text.parse::<f64>().is_ok() => unix(1e3),
            TimeFormat::Standard => match text.parse::<Timestamp>() {
                Ok(time) => Some((Offset::UTC.to_datetime(time), Some(TimeZone::UTC))),
                // What was measured over an interval is known at its end.
                Err(_) => match text.split_once('/').filter(|(start, _)| by_iso_8601(start).is_some()) {
                    Some((_, end)) => or_end_of_day(end, by_iso_8601).filter(|(_, zone)| zone.is_some()),
                    None => or_end_of_day(text, by_iso_8601),
                },
            },
            TimeFormat::Unix(unit_ms) => unix(*unit_ms),
            // A fraction of a day is written with too few digits for anything finer than seconds.
            TimeFormat::Since(origin, unit_ms) if *unit_ms > 1e3 => {
                Some((since(*origin, *unit_ms)?.round(jiff::Unit::Second).ok()?, None))
            }
            TimeFormat::Since(origin, unit_ms) => Some((since(*origin, *unit_ms)?, None)),
            TimeFormat::Patterns(all) => match &by_patterns(all, text)[..] {
                [time] => Some(time.clone()),
                _ => None,
            },
        }
    }

    fn zone_named(&self, cell: Option<&str>, time: &str) -> Result<Zone, String> {
        let Some(cell) = cell else {
            return self.zone.clone().ok_or_else(|| {
                format!("{} is not a time with an offset: declare `time.zone`", quoted(time))
            });
        };
        let zone = self.zones.get(cell).cloned().or_else(|| Zone::try_from(cell.to_owned()).ok());
        zone.ok_or_else(|| format!("the zone {} is unknown: give its offset in `time.zones`", quoted(cell)))
    }
}

fn instant_ms(local: DateTime, offset: Offset) -> i64 {
    local.duration_since(date(1970, 1, 1).into()).as_millis() as i64 - i64::from(offset.seconds()) * 1000
}

fn by_iso_8601(text: &str) -> Option<Written> {
    // Databases write a blank before the offset.
    let text = text.replace(" UTC", "Z").replace(" +", "+").replace(" -", "-");
    let pieces = DateTimeParser::new().parse_pieces(&text).ok()?;
    let zone = match pieces.to_numeric_offset() {
        Some(offset) => Some(TimeZone::fixed(offset)),
        None => pieces.to_time_zone().ok()?,
    };
    Some((pieces.date().to_datetime(pieces.time()?), zone))
}

/// Also reads 24:00, which the library refuses. The hour is that `24` which gives 23:00 when it is written as `23`.
fn or_end_of_day<T>(text: &str, parse: impl Fn(&str) -> Option<(DateTime, T)>) -> Option<(DateTime, T)> {
    parse(text).or_else(|| {
        // No more can stand before the hour than in the year, the day, and across their ends.
        text.match_indices("24").take(4).find_map(|(at, _)| {
            let (time, offset) = parse(&format!("{}23{}", &text[..at], &text[at + 2..]))?;
            (time.time() == Time::constant(23, 0, 0, 0))
                .then_some((time.date().tomorrow().ok()?.into(), offset))
        })
    })
}
