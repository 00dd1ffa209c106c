//! Times as a duty officer types them.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::civil::{Date, DateTime, Time};
use jiff::{Timestamp, Zoned};
use tidewatch_follower::series::is_bare_date;

#[derive(Debug, Clone)]
pub(in crate::commands) enum Moment {
    Exact(Timestamp),
    Local(DateTime),
    Day(Date),
    OfDay(Time),
    Ago(Duration),
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some(date) = text.parse().ok().filter(|_| is_bare_date(text)) {
            return Ok(Self::Day(date));
        }
        // Digits alone could be an hour, a date or a count of anything.
        let dated = text.contains(['-', ':']).then(|| {
            let local = text.parse().map(Self::Exact).or_else(|_| text.parse().map(Self::Local));
            local.ok().or_else(|| {
                Time::strptime("%H:%M", text).or_else(|_| Time::strptime("%T", text)).ok().map(Self::OfDay)
            })
        });
        let ago =
            || tidewatch_rules::duration::parse(if text == "now" { "0s" } else { text }).ok().map(Self::Ago);
        dated
            .flatten()
            .or_else(ago)
            .ok_or("write 12h, 18:00, 2027-01-07, 2027-01-07T18:00 or 2027-01-07T18:00Z")
    }
}

impl Moment {
    /// A time of day is the last that has come.
    pub(in crate::commands) fn last_by(&self, now: &Zoned) -> anyhow::Result<Zoned> {
        let local = match *self {
            Self::Exact(time) => return Ok(time.to_zoned(now.time_zone().clone())),
            Self::Ago(duration) => return now.checked_sub(duration).context("that is too long ago"),
            Self::Local(local) => local,
            Self::Day(date) => date.into(),
            Self::OfDay(time) if time <= now.time() => now.date().to_datetime(time),
            Self::OfDay(time) => now.date().yesterday()?.to_datetime(time),
        };
        let time = now.time_zone().to_ambiguous_zoned(local).unambiguous().ok();
        time.with_context(|| format!("the clocks changed at {local}, so add its offset, such as +01:00"))
    }

    /// Whether it is a bare date whose day begins with `start`, and so stands for all of that day.
    pub(super) fn is_day_from(&self, start: &Zoned) -> bool {
        matches!(*self, Self::Day(date) if start.datetime() == date.into())
    }

    /// A time of day is the first after `start`. A whole day ends in its last millisecond, since a span's end counts.
    pub(in crate::commands) fn first_after(&self, start: &Zoned, now: &Zoned) -> anyhow::Result<Zoned> {
        if self.is_day_from(start) {
            return Ok(start.tomorrow()?.start_of_day()?.checked_sub(Duration::from_millis(1))?);
        }
        let Self::OfDay(time) = *self else { return self.last_by(now) };
        let date = if time > start.time() { start.date() } else { start.date().tomorrow()? };
        Self::Local(date.to_datetime(time)).last_by(now)
    }
}

/// At 19:00, two times of day such as 18:00 and 06:00 may mean last night, or the one that has just begun.
pub(in crate::commands) fn check_one_span(since: &Moment, until: &Moment, now: &Zoned) -> anyhow::Result<()> {
    let (Moment::OfDay(_), Moment::OfDay(_)) = (since, until) else { return Ok(()) };
    let start = since.last_by(now)?;
    ensure!(
        until.first_after(&start, now)? <= *now,
        "those hours have not ended yet. For the present ones leave out --until, and for the last that have ended write --since {}",
        start.yesterday()?.strftime("%FT%R")
    );
    Ok(())
}

pub(in crate::commands) fn unix_ms(time: &Zoned) -> u64 {
    time.timestamp().as_millisecond().try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;

    use super::*;

    #[test]
    fn a_night_crosses_midnight_in_local_time_and_a_doubtful_time_is_refused() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now = "2027-01-08T08:30Z".parse::<Timestamp>().unwrap().to_zoned(zone);
        let since = |text: &str| text.parse::<Moment>().unwrap().last_by(&now);
        for (text, utc) in [
            ("18:00", "2027-01-07T17:00:00Z"),
            ("9:15", "2027-01-08T08:15:00Z"),
            ("12h", "2027-01-07T20:30:00Z"),
            ("2026-07-01", "2026-06-30T22:00:00Z"),
            ("2027-01-07 18:00", "2027-01-07T17:00:00Z"),
            ("2027-01-07T18:00-05:00", "2027-01-07T23:00:00Z"),
        ] {
            assert_eq!(since(text).unwrap().timestamp().to_string(), utc);
        }
        let dawn = "06:00".parse::<Moment>().unwrap().first_after(&since("18:00").unwrap(), &now).unwrap();
        assert_eq!(dawn.timestamp().to_string(), "2027-01-08T05:00:00Z");
        assert!(since("2026-10-25T02:30").is_err());
        for text in ["18", "20270107", "2027-01", "2027-13-01", "18:00+02:00", "25:00", ""] {
            assert!(text.parse::<Moment>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_night_that_is_under_way_does_not_pass_for_last_night() {
        let [dusk, dawn] = ["18:00", "06:00"].map(|text| text.parse::<Moment>().unwrap());
        let at = |now: &str| check_one_span(&dusk, &dawn, &now.parse::<Timestamp>()?.to_zoned(TimeZone::UTC));
        assert!(at("2027-01-08T06:00Z").is_ok() && at("2027-01-08T17:59Z").is_ok());
        for now in ["2027-01-08T18:55Z", "2027-01-09T03:00Z"] {
            assert!(at(now).unwrap_err().to_string().ends_with("--since 2027-01-07T18:00"));
        }
    }
}
