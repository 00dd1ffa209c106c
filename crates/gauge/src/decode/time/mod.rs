//! A row's time: its format, its zone, the hour that comes twice, and its range.

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use tidewatch_proof::redact::quoted;

use super::declaration::{Texts, TimeRule};

const DAY_MS: i64 = 86_400_000;
/// 1990. Clocks that were never set begin in 1970 or 1980.
const EARLIEST_MS: i64 = 7_305 * DAY_MS;
/// How far a row may be ahead of the gauge's clock, which stands still while some boards are off.
const AHEAD_MS_MAX: i64 = 366 * DAY_MS;
/// A gauge whose own clock is before 2020 does not know the date, and takes rows up to 2050.
const CLOCK_SET_MS: i64 = 18_262 * DAY_MS;
const LATEST_WITHOUT_CLOCK_MS: i64 = 29_220 * DAY_MS;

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

/// This finds a pattern that lacks the year, has `%m` for `%M`, or has `%I` without `%p`.
fn reads_its_own_times(pattern: &str) -> bool {
    let probe = date(2021, 11, 23).at(17, 0, 0, 0);
    let written = probe.to_zoned(TimeZone::UTC).and_then(|probe| jiff::fmt::strtime::format(pattern, &probe));
    let is_read = written.ok().and_then(|text| by_pattern(pattern, &text)).is_some_and(|(time, _)| {
        time.date() == probe.date() && (time == probe || time.time() == Time::midnight())
    });
    is_read && pattern.matches("%m").count() < 2
}

/// A name from the time zone database, or an offset from UTC.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Zone(TimeZone);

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
    /// Reads the time of a row that has these `kinds`, one bit for each. `zone` is the cell that names its zone.
    pub(super) fn read(
        &self,
        (text, zone): (&str, Option<&str>),
        kinds: u64,
        trend: &mut Trend,
        now_ms: u64,
    ) -> Result<u64, String> {
        let (local, offset) = self.parse(text).ok_or_else(|| match &self.format {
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
        let offsets = match offset {
            Some(offset) => AmbiguousOffset::Unambiguous { offset },
            None => self.zone_named(zone, text)?.0.to_ambiguous_timestamp(local).offset(),
        };
        let time_ms = match offsets {
            AmbiguousOffset::Unambiguous { offset } => instant_ms(local, offset),
            AmbiguousOffset::Gap { .. } => {
                let fix = "if the logger keeps one offset all year, declare that as `time.zone`";
                return Err(format!("{} is in the hour that the zone's clocks skip: {fix}", quoted(text)));
            }
            AmbiguousOffset::Fold { before, after } => trend
                .choose([before, after].map(|offset| instant_ms(local, offset)), kinds, now_ms as i64)
                .ok_or_else(|| {
                    format!(
                        "{} comes twice as the clocks go back, and no row before it shows which it is",
                        quoted(text)
                    )
                })?,
        };
        let checked = self.check_range(time_ms, text, now_ms)?;
        if offset.is_none() {
            trend.note(time_ms, kinds);
        }
        Ok(checked)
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

    pub(super) fn check_range(&self, time_ms: i64, text: &str, now_ms: u64) -> Result<u64, String> {
        let range = match self.range {
            Some([first, last]) => first.0..last.0 + DAY_MS,
            None if (now_ms as i64) < CLOCK_SET_MS => EARLIEST_MS..LATEST_WITHOUT_CLOCK_MS,
            None => EARLIEST_MS..(now_ms as i64).saturating_add(AHEAD_MS_MAX),
        };
        if range.contains(&time_ms) {
            return Ok(time_ms as u64);
        }
        let read = Timestamp::from_millisecond(time_ms).map_or("no date".into(), |time| format!("{time:.0}"));
        Err(format!(
            "{} is not a time in range, as it reads as {read}: declare `time.format` or `time.range`",
            quoted(text)
        ))
    }

    /// The time on the logger's clock, and that clock's offset if the text gives it.
    fn parse(&self, text: &str) -> Option<(DateTime, Option<Offset>)> {
        let since = |origin: Date, unit_ms: f64| {
            let count = text.replace(',', ".").parse::<f64>().ok().filter(|count| count.is_finite())?;
            DateTime::from(origin)
                .checked_add(SignedDuration::from_millis((count * unit_ms).round() as i64))
                .ok()
        };
        let unix = |unit_ms| Some((since(date(1970, 1, 1), unit_ms)?, Some(Offset::UTC)));
        match &self.format {
            TimeFormat::Arrival => None,
            TimeFormat::Standard if text.parse::<f64>().is_ok() => unix(1e3),
            TimeFormat::Standard => match text.parse::<Timestamp>() {
                Ok(time) => Some((Offset::UTC.to_datetime(time), Some(Offset::UTC))),
                // What was measured over an interval is known at its end.
                Err(_) => match text.split_once('/').filter(|(start, _)| by_iso_8601(start).is_some()) {
                    Some((_, end)) => or_end_of_day(end, by_iso_8601).filter(|(_, offset)| offset.is_some()),
                    None => or_end_of_day(text, by_iso_8601),
                },
            },
            TimeFormat::Unix(unit_ms) => unix(*unit_ms),
            // A fraction of a day is written with too few digits for anything finer than seconds.
            TimeFormat::Since(origin, unit_ms) if *unit_ms > 1e3 => {
                Some((since(*origin, *unit_ms)?.round(jiff::Unit::Second).ok()?, None))
            }
            TimeFormat::Since(origin, unit_ms) => Some((since(*origin, *unit_ms)?, None)),
            TimeFormat::Patterns(all) => match by_patterns(all, text)[..] {
                [time] => Some(time),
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

fn by_iso_8601(text: &str) -> Option<(DateTime, Option<Offset>)> {
    // Databases write a blank before the offset.
    let text = text.replace(" UTC", "Z").replace(" +", "+").replace(" -", "-");
    let pieces = DateTimeParser::new().parse_pieces(&text).ok()?;
    Some((pieces.date().to_datetime(pieces.time()?), pieces.to_numeric_offset()))
}

/// The different times that the patterns make of a text. `%Y` also takes `26`, which counts only if nothing else does.
fn by_patterns(patterns: &[String], text: &str) -> Vec<(DateTime, Option<Offset>)> {
    let mut times = Vec::from_iter(patterns.iter().filter_map(|pattern| {
        or_end_of_day(&with_full_width(pattern, text)?, |text| by_pattern(pattern, text))
    }));
    if times.iter().any(|(time, _)| time.year() >= 100) {
        times.retain(|(time, _)| time.year() >= 100);
    }
    times.dedup();
    times
}

fn by_pattern(pattern: &str, text: &str) -> Option<(DateTime, Option<Offset>)> {
    // Some write `8:00a` for `8:00am`.
    let rest = if pattern.ends_with("%p") && text.ends_with(['a', 'p']) { "m" } else { "" };
    let fields = BrokenDownTime::parse(pattern, [text, rest].concat()).ok()?;
    Some((fields.to_datetime().ok()?, fields.offset()))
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

/// Where fields touch, as in `%H%M`, only their widths part them, and the library would read `115` as 11:05.
/// Loggers write such a time of day as a number, so it gets its zeros back. Any other must have all its digits.
fn with_full_width(pattern: &str, text: &str) -> Option<String> {
    let mut words = Vec::from_iter(text.split_whitespace().map(String::from));
    for (fields, word) in pattern.split_whitespace().zip(&mut words) {
        let widths = fields.as_bytes().chunks(2).map(|field| match field {
            b"%Y" => Some(4),
            b"%j" => Some(3),
            b"%y" | b"%m" | b"%d" | b"%H" | b"%M" | b"%S" => Some(2),
            _ => None,
        });
        match widths.sum::<Option<usize>>().filter(|_| fields.len() > 2) {
            Some(width) if fields.starts_with("%H") => *word = format!("{word:0>width$}"),
            Some(width) if word.len() != width => return None,
            _ => {}
        }
    }
    Some(words.join(" "))
}

/// Where the local times of an input have been heading, which tells the two passes through an hour apart.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Trend {
    last_ms: Option<i64>,
    /// From the time before that. It is negative in a file that has its newest row first.
    step_ms: i64,
    /// The kinds that have come with the last time, one bit for each.
    kinds: u64,
}

impl Trend {
    fn note(&mut self, time_ms: i64, kinds: u64) {
        if self.last_ms != Some(time_ms) {
            let step_ms = self.last_ms.map_or(0, |last_ms| time_ms - last_ms);
            *self = Self { last_ms: Some(time_ms), step_ms, kinds: 0 };
        }
        self.kinds |= kinds;
    }

    fn choose(&self, [first, second]: [i64; 2], kinds: u64, now_ms: i64) -> Option<i64> {
        let fold_ms = second - first;
        if (first - fold_ms..first + fold_ms / 2).contains(&now_ms) {
            // The second has not come yet.
            return Some(first);
        }
        let last_ms = self.last_ms?;
        let passes = [first, second];
        // Where each kind has a row of its own, several rows share one time.
        if self.kinds & kinds == 0 && passes.contains(&last_ms) {
            return Some(last_ms);
        }
        if self.step_ms != 0 && passes.contains(&(last_ms + self.step_ms)) {
            return Some(last_ms + self.step_ms);
        }
        // The same time again is a repeat, or the other pass in a file that has been sorted.
        if passes.contains(&last_ms) {
            return None;
        }
        // Tips of a bucket keep no pace, so only their order counts.
        let ahead = passes.into_iter().filter(|time_ms| (time_ms - last_ms).signum() * self.step_ms >= 0);
        let near = ahead.filter(|time_ms| (time_ms - last_ms).abs() <= fold_ms);
        near.min_by_key(|time_ms| (time_ms - last_ms).abs())
    }
}
