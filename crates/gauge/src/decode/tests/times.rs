use super::*;

/// The times that rows with these cells get, and then the reasons.
fn times(rule: &str, cells: &[&str]) -> Vec<String> {
    let input = String::from_iter(cells.iter().map(|cell| format!("{cell},1\n")));
    let outcome = read(&format!("columns = 'time,level'\ntime = {{ {rule} }}"), input);
    outcome.rows.iter().map(|row| row.replace(" level=1", "")).chain(outcome.reasons).collect()
}

#[test]
fn each_format_gives_the_same_moment() {
    for (format, zone, text) in [
        ("iso8601", "-05:00", "2024-02-24 19:00:00"),
        ("iso8601", "-05:00", "2024-02-25T01:00+01:00"),
        ("iso8601", "UTC", "2024-02-24T24:00:00"),
        ("iso8601", "+09:00", "2024-02-24T24:00:00Z"),
        ("%d/%m/%Y %H:%M", "Europe/Berlin", "25/2/2024 1:00"),
        ("%d.%m.%y %H:%M", "UTC", "24.02.24 24:00"),
        ("%m/%d/%y %I:%M:%S %p", "GMT-07:00", "02/24/24 05:00:00 PM"),
        ("%d-%b-%Y", "UTC", "25-Feb-2024"),
        ("%Y/%m/%d %H:%M:%S%.f", "+05:30", "2024/02/25 05:30:00.0"),
        ("%Y%m%d%H%M", "UTC", "202402250000"),
        ("%Y%m%d%H", "UTC", "2024022424"),
        ("%Y %j %H%M", "UTC", "2024 55 2400"),
        ("%Y %j %H%M", "+01:15", "2024 56 115"),
        ("%Y %j %H%M", "UTC", "2024 56 0"),
        ("%Y-%m-%d %H:%M %z", "UTC", "2024-02-25 02:00 +0200"),
        ("unix_ms", "+09:00", "1708819200000"),
        ("unix_ns", "UTC", "1708819200000000000"),
        ("spreadsheet", "+08:00", "45347.333333"),
    ] {
        let rule = format!("format = '{format}', zone = '{zone}'");
        assert_eq!(times(&rule, &[text]), ["2024-02-25T00:00:00Z"], "{text}");
    }
}

#[test]
fn a_time_that_cannot_be_right_is_not_signed() {
    for (rule, text, reason) in [
        ("", "202001010000", "reads as 8371"),
        ("", "2701070015", "reads as 2055"),
        ("", "46329.25", "reads as 1970"),
        ("", "1970-01-01T00:00:12Z", "`time.range`"),
        ("", "", "time is missing"),
        ("zone = 'UTC'", "01/02/2024 08:00", "`time.format`"),
        ("zone = 'UTC'", "2024-02-24T24:01:00", "not a time"),
        ("zone = 'UTC', format = '%Y%m%d%H%M'", "20240224081", "of the form"),
        ("zone = 'UTC', format = '%d/%m/%Y'", "24/02/24", "in range"),
        ("zone = 'Europe/London'", "2026-03-29 01:30", "skip"),
        ("zone = 'Europe/London'", "2026-10-25 01:30", "comes twice"),
    ] {
        let said = times(rule, &[text]);
        assert!(said.len() == 1 && said[0].contains(reason), "{text}: {said:?}");
    }
    assert_eq!(times("range = [1975-01-01, '1975-12-31']", &["1975-12-31T23:00Z"]), ["1975-12-31T23:00:00Z"]);
}

#[test]
fn only_the_hour_that_comes_twice_is_set_aside_in_any_order_and_at_any_pace() {
    let zone = jiff::tz::TimeZone::get("Europe/London").unwrap();
    let start: jiff::Timestamp = "2026-10-24T18:00:00Z".parse().unwrap();
    for step_min in [1, 7, 15, 30, 45, 60, 120, 180] {
        let mut minutes = Vec::from_iter((0..=780).step_by(step_min));
        for _ in ["oldest first", "newest first"] {
            let moment = |&min: &i64| start + jiff::SignedDuration::from_mins(min);
            let local = Vec::from_iter(minutes.iter().map(|min| zone.to_datetime(moment(min)).to_string()));
            let read = times("zone = 'Europe/London'", &Vec::from_iter(local.iter().map(String::as_str)));
            let plain = minutes.iter().filter(|min| !(360..480).contains(*min));
            let plain = Vec::from_iter(plain.map(|min| moment(min).to_string()));
            let (signed, refused) = read.split_at(plain.len());
            assert_eq!((signed, read.len()), (&plain[..], minutes.len()), "every {step_min} minutes");
            assert!(refused.iter().all(|why| why.contains("write its offset")), "{refused:?}");
            minutes.reverse();
        }
    }
}

#[test]
fn a_time_that_comes_twice_is_signed_with_its_offset_or_before_the_second_has_come() {
    let read = times("zone = 'Europe/London'", &["2026-10-25T01:30+01:00", "2026-10-25T01:30+00:00"]);
    assert_eq!(read, ["2026-10-25T00:30:00Z", "2026-10-25T01:30:00Z"]);
    let first_ms = "2026-10-25T00:30Z".parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
    for (late_min, expected) in [(0, &[first_ms][..]), (29, &[first_ms]), (30, &[]), (60, &[])] {
        let mut decoder = Decoder::new("time.zone = 'Europe/London'".parse().unwrap(), &[]);
        let rows =
            decoder.decode(Record::line(b"time=2026-10-25 01:30,level=1\n", first_ms + late_min * 60_000));
        assert_eq!(Vec::from_iter(rows.rows.iter().map(|row| row.sample.time_ms)), expected);
    }
}

#[test]
fn a_gauge_whose_own_clock_is_not_set_still_takes_dated_rows() {
    let mut decoder = Decoder::new(Declaration::default(), &[]);
    assert_eq!(
        decoder.decode(Record::line(b"time=1800000000,level=1\n", 12_000)).rows[0].sample.time_ms,
        NOW_MS
    );
}

#[test]
fn a_time_that_a_spreadsheet_has_rounded_is_not_signed() {
    read("", "time,rain\n1.79E+09,1\n1.800000000E+09,2\n1.8e+09,3\n")
        .is(&["rain=2", "rain=3"], &["lost digits"]);
    read("time.format = 'unix_ms'", "time;rain\n1,79369E+12;1\n").is(&[], &["lost digits"]);
}

#[test]
fn a_times_own_zone_comes_before_the_declared_one() {
    for (format, text) in [
        ("iso8601", "2026-11-03T08:00:00[America/New_York]"),
        ("iso8601", "2026-11-03T08:00:00[-05:00]"),
        ("%Y-%m-%d %H:%M %Q", "2026-11-03 08:00 America/New_York"),
        ("%Y-%m-%dT%H:%M:%SZ", "2026-11-03T13:00:00Z"),
        ("%d %b %Y %H:%M GMT", "3 Nov 2026 13:00 GMT"),
        ("%b %d %T UTC %Y", "Nov 3 13:00:00 UTC 2026"),
        ("%F %H:%M (UTC-05:00)", "2026-11-03 08:00 (UTC-05:00)"),
        ("%F-%H-00-00", "2026-11-03-14-00-00"),
        ("%FT%T+02:00", "2026-11-03T15:00:00+02:00"),
        ("%F %H:%M GMT%z", "2026-11-03 15:00 GMT+0200"),
    ] {
        let rule = format!("format = '{format}', zone = '+01:00'");
        assert_eq!(times(&rule, &[text]), ["2026-11-03T13:00:00Z"], "{text}");
    }
    assert!(times("zone = 'UTC'", &["2026-11-03T08:00:00[Mars/Olympus]"])[0].contains("not a time"));
}

#[test]
fn fields_that_touch_get_their_zeros_back_behind_any_sign() {
    for (format, text) in [
        ("%Y-%m-%d_%H%M", "2026-11-03_115"),
        ("%Y%m%dT%H%M%S", "20261103T11500"),
        ("%F/%H%Mh", "2026-11-03/115h"),
        ("%d%b%Y:%-H%M", "03Nov2026:115"),
        ("%D %I%M%p", "11/03/26 115AM"),
        ("%F %H%M%S%.f", "2026-11-03 11500.0"),
    ] {
        assert_eq!(
            times(&format!("format = '{format}', zone = 'UTC'"), &[text]),
            ["2026-11-03T01:15:00Z"],
            "{text}"
        );
    }
    for (format, text) in [
        ("%Y%m%d_%H%M", "2026113_0115"),
        ("%F_%H%M%S", "2026-11-03_0815"),
        ("%Y%m%dT%H%M%SZ", "20261103T1115Z"),
    ] {
        assert!(
            times(&format!("format = '{format}', zone = 'UTC'"), &[text])[0].contains("not a time"),
            "{text}"
        );
    }
}

#[test]
fn a_zone_in_the_header_must_agree_with_the_declared_one() {
    let table = |zone: &str, name: &str| {
        let declaration = format!("time = {{ from = 'At', zone = '{zone}' }}\nlevel.from = 'H'");
        read(&declaration, format!("\"{name}\",H\n2027-01-15 03:00,1\n"))
    };
    for name in ["At, GMT-06:00", "At (UTC)", "At [UTC+1]"] {
        table("-05:00", name).is(&[], &["`time.zone`"]);
    }
    for name in ["At, GMT-05:00", "At (UTC-5)", "At (local)", "At (GMT/BST)"] {
        table("America/New_York", name).is(&["level=1"], &[]);
    }
}

#[test]
fn a_span_of_hours_is_not_taken_for_a_time_with_an_offset() {
    for (rule, text) in [("", "2026-11-03 08:00-09:00"), ("zone = '+01:00'", "2026-11-03 23:00-00:00")] {
        assert!(times(rule, &[text])[0].contains("span"), "{text}");
    }
    for (rule, text) in [
        ("zone = '-09:00'", "2026-11-03 08:00-09:00"),
        ("", "2026-11-03T08:00-09:00"),
        ("", "2026-11-03 08:00:00-09:00"),
    ] {
        assert_eq!(times(rule, &[text]), ["2026-11-03T17:00:00Z"]);
    }
}

#[test]
fn messages_that_overlap_have_no_row_signed_in_the_wrong_one_of_two_equal_hours() {
    let start: jiff::Timestamp = "2026-10-24T20:00Z".parse().unwrap();
    for (period_s, count, new) in [(900, 8i64, 4), (3600, 2, 1), (1800, 4, 2), (900, 4, 4), (900, 1, 1)] {
        let time = |nth: i64| start + jiff::SignedDuration::from_secs(period_s * nth);
        let row = |nth| format!("{},{nth}\n", time(nth).in_tz("Europe/London").unwrap().strftime("%F %T"));
        for is_newest_first in [false, true] {
            let nths =
                |first| (0..count).map(move |at| first + if is_newest_first { count - 1 - at } else { at });
            let messages =
                Vec::from_iter((0..32).step_by(new).map(|first| String::from_iter(nths(first).map(row))));
            let messages = Vec::from_iter(messages.iter().map(|it| ("weir", &**it)));
            let outcome = receive("columns = 'time,rain'\ntime.zone = 'Europe/London'", false, &messages);
            let truth = Vec::from_iter((0..40).map(|nth| format!("{} rain={nth}", time(nth))));
            assert_eq!(
                outcome.rows.iter().find(|row| !truth.contains(row)),
                None,
                "{period_s} {count} {new}"
            );
            assert!(outcome.rain.contains(&"gap".into()), "{period_s} {count} {new}");
        }
    }
}

/// The same rows come of one download, through both hours.
#[test]
fn downloads_that_are_appended_have_no_row_signed_in_the_wrong_hour() {
    let rows = "00:30 01:00 01:30 01:00 01:30".split(' ').map(|time| format!("2026-10-25 {time},1\n"));
    let outcome = read("columns = 'time,rain'\ntime.zone = 'Europe/London'", String::from_iter(rows));
    assert!(!outcome.rows.iter().any(|row| row.contains("T01:")), "a repeat is signed an hour late");
}

#[test]
fn no_row_that_is_missing_or_comes_twice_gives_another_the_wrong_one_of_two_equal_hours() {
    let zone = jiff::tz::TimeZone::get("Europe/London").unwrap();
    let start: jiff::Timestamp = "2026-10-24T18:00:00Z".parse().unwrap();
    for (odd, count) in (0..10).flat_map(|odd| [(odd, 0), (odd, 2)]) {
        let mut decoder = Decoder::new(declared("time.zone = 'Europe/London'"), &[]);
        for hour in (0..10).flat_map(|hour| vec![hour; if hour == odd { count } else { 1 }]) {
            let moment = start + jiff::SignedDuration::from_hours(hour);
            let line = format!("time={},level=1\n", zone.to_datetime(moment));
            match &decoder.decode(Record::line(line.as_bytes(), NOW_MS)).rows[..] {
                [row] => assert_eq!(row.sample.time(), moment, "hour {odd} comes {count} times"),
                _ => assert!((6..8).contains(&hour), "hour {hour} is skipped"),
            }
        }
    }
}
