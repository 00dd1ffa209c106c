//! Counters that fail, glitch and come back.

use super::*;

/// The steps of these totals in millimetres, with `gap` where a gauge signs one.
fn steps(rule: &str, totals: &str) -> String {
    let declaration = format!("columns = 'rain'\nrain = {{ counter = true, {rule} }}");
    read(&declaration, totals.replace(' ', "\n") + "\n").rain.join(" ")
}

#[test]
fn a_failure_code_is_no_total() {
    for (rule, totals, expected) in [
        ("scale = 0.2", "120 121 7999 122 123", "0.2 0.2 0.2"),
        ("scale = 0.2, resets = true", "120 121 7999 7999 122", "0.2 gap 0.2"),
        ("scale = 0.2, resets = true", "7999 120 121", "0.2"),
        ("scale = 0.2, range = [0, 100]", "900 901 999 902", "0.2 0.2"),
        ("resets = true", "12.0 12.2 999.9 12.4", "0.2 gap 0.2"),
    ] {
        assert_eq!(steps(rule, totals), expected, "{totals}");
    }
}

#[test]
fn a_counter_passes_through_a_failure_code_and_may_rest_on_it() {
    assert_eq!(steps("scale = 1", "7990 7999 7999 8001"), "9 0 2");
    let total: f64 = steps("scale = 1", "950 999 1003").split(' ').map(|it| it.parse::<f64>().unwrap()).sum();
    assert_eq!(total, 53.0);
}

#[test]
fn a_glitch_of_several_totals_is_no_rain() {
    for (rule, totals, expected) in [
        ("scale = 0.2", "1200 1201 65535 0 1202 1203", "0.2 gap 0.2 0.2"),
        ("scale = 0.2", "1200 1201 60000 0 1202 1203", "0.2 gap 0.2 0.2"),
        ("scale = 0.2", "1200 1201 0 60000 7 3 1202", "0.2 gap 1.4 gap 0.2"),
        ("scale = 0.2", "1200 1201 0 500 1202", "0.2 gap 0.2"),
        ("scale = 0.2", "1200 1201 0 1 1202", "0.2 gap 0.2 gap 0.2"),
        ("scale = 0.2, resets = true", "1200 1201 0 0 1202 1203", "0.2 0 0 gap 0.2 0.2"),
        ("scale = 0.2, resets = true", "120 121 50000 110 111", "0.2 gap 0.2"),
        ("scale = 0.2, wraps_at = 4096", "3000 3001 0 3002", "0.2 gap 0.2"),
        ("scale = 0.1, resets = true", "799 800 999 999 0", "0.1 gap 0"),
        ("scale = 1", "212.2 212.4 212.1 211.8 211.5 212.4 212.6", "0.2 gap 0 0.2"),
    ] {
        assert_eq!(steps(rule, totals), expected, "{totals}");
    }
}

#[test]
fn a_counter_that_has_truly_begun_anew_loses_no_storm() {
    for (rule, totals, expected) in [
        ("resets = true", "0.2 0.4 0 0 0.6", "0.2 0 0 0.6"),
        ("resets = true", "299 300 0 80", "1 0 80"),
        ("scale = 1", "199 200 0 1 2 3 4 90 210", "1 gap 1 1 1 1 86 120"),
        ("scale = 0.2, wraps_at = 1024", "998 1000 276 600", "0.4 60 64.8"),
        ("scale = 1", "40 41 0 2 45", "1 gap 2 43"),
        ("scale = 1", "1200 1201 30 30 0 30 31", "1 gap 0 gap 0 1"),
    ] {
        assert_eq!(steps(rule, totals), expected, "{totals}");
    }
}

/// The same totals come from a reset and a storm, hence the gap.
#[test]
fn a_small_glitch_of_a_counter_that_resets_is_no_rain() {
    assert_eq!(steps("scale = 0.2, resets = true", "120 121 0 122"), "0.2 0 gap 0.2");
    assert_eq!(steps("resets = true", "1.2 1.4 0 0 0 1.4 1.6"), "0.2 0 0 0 gap 0 0.2");
    assert_eq!(steps("resets = true", "1.2 1.4 0 0.2 9"), "0.2 0 0.2 8.8");
}

#[test]
fn a_storm_that_may_be_a_counters_return_leaves_a_gap_however_late_it_comes() {
    assert_eq!(steps("scale = 1", "29 30 0 0 0 32 33"), "1 gap 0 0 gap 2 1");
}

#[test]
fn one_misdated_total_does_not_make_repeats_of_those_that_follow() {
    for (rows, expected) in [
        ("-9:1 -8:2 600:3 -6:20 -5:0 -4:5", "1 1 gap"),
        ("-9:1 -8:2 600:3 601:4 602:5 -4:20 -3:0 -2:5", "1 1 1 1 gap"),
        ("-9:1 -8:2 600:3 -6:20 -9:1 -8:2 600:3 -6:20", "1 1 gap"),
        // Here either the date is wrong, or rows from before a reset have come late.
        ("-900:1 -899:2 -300:3 -897:20 -896:0 -299:5", "1 1 gap 2"),
        ("-9:1 -5:8 -7:4 -5:8 -4:9", "7 1"),
        ("-60:1 0:2 60:3 -60:1 0:2 60:3 120:4", "1 1 1"),
    ] {
        let row = |row: &str| {
            let (minute, total) = row.split_once(':').unwrap();
            format!("{},{total}\n", NOW_MS as i64 / 1000 + 60 * minute.parse::<i64>().unwrap())
        };
        let declaration = "columns = 'time,rain'\nrain = { counter = true, resets = 'restart' }";
        assert_eq!(read(declaration, String::from_iter(rows.split(' ').map(row))).rain.join(" "), expected);
    }
}

#[test]
fn a_lost_total_may_hide_a_reset_and_the_rain_before_it() {
    for lost in ["NAN", "-1", "4#.0", "4,0"] {
        let rule = "resets = true, missing = -1";
        assert_eq!(steps(rule, &format!("10 19 {lost} 0 5")), "9 gap 0 5");
        assert_eq!(steps(rule, &format!("0 0 {lost} 5")), "0 gap 5");
        assert_eq!(steps("missing = -1", &format!("10 19 {lost} 25")), "9 6");
    }
}

#[test]
fn a_lost_total_that_comes_again_in_each_download_has_one_gap() {
    for lost in ["1799990120,NAN", "17999#0120,3"] {
        let rows = ["1799990000,1", "1799990060,2", lost, "1799990180,4", "1799990240,5", "1799990300,8"];
        let downloads = String::from_iter([4, 5, 6].map(|count| rows[..count].join("\n") + "\n"));
        let outcome = read("columns = 'time,rain'\nrain = { counter = true, resets = true }", downloads);
        assert_eq!(outcome.rain.join(" "), "1 gap 2 1 3", "{lost}");
    }
}

#[test]
fn totals_that_are_passed_over_for_their_times_leave_a_gap_if_they_are_above_the_last() {
    let steps = |rows: &[(u64, u32)]| {
        let rows = String::from_iter(
            rows.iter().map(|(at, total)| format!("{},{total}\n", 1_799_990_000 + 60 * at)),
        );
        read("columns = 'time,rain'\nrain = { counter = true, resets = true }", rows).rain.join(" ")
    };
    for at in [1, 2] {
        assert_eq!(steps(&[(0, 10), (1, 11), (2, 12), (at, 22), (2, 42), (3, 0), (4, 2)]), "1 1 gap 0 2");
        assert_eq!(steps(&[(0, 10), (1, 11), (2, 12), (at, 22), (2, 42), (3, 43)]), "1 1 gap 31");
    }
    assert_eq!(steps(&[(0, 10), (1, 11), (2, 0), (0, 10), (1, 11), (2, 0), (3, 2)]), "1 0 2");
    assert_eq!(steps(&[(0, 10), (1, 11), (2, 12), (2, 0), (3, 2)]), "1 1 2");
}

#[test]
fn the_total_after_a_corrected_one_is_no_reset() {
    let rows = |totals: &[u32]| {
        String::from_iter(
            totals.iter().zip(0..).map(|(total, at)| format!("{},{total}\n", 1_799_990_000 + 60 * at)),
        )
    };
    let downloads = [rows(&[10, 11, 51]), rows(&[10, 11, 12, 13, 15])];
    let outcome = read_each("columns = 'time,rain'\nrain = { counter = true, resets = true }", &downloads);
    assert_eq!(outcome.rain.join(" "), "1 40 1 2");
    let downloads = [rows(&[10, 11, 51, 52]), rows(&[10, 11, 12, 13, 14])];
    let outcome = read_each("columns = 'time,rain'\nrain = { counter = true, resets = true }", &downloads);
    assert_eq!(outcome.rain.join(" "), "1 40 1 gap 1");
}

#[test]
fn a_counter_begins_anew_with_another_instrument() {
    for (declaration, form) in [
        ("format = 'sdi12'\nrain.from = 1\naddress = N", "N+V\n"),
        ("rain.from = 1\nsection = { label = '<S>', name = 'sN' }", "<S>sN\nV\n"),
        ("format = 'json'\nrain.from = 'v'\nrows = '$.sN[*]'", "{\"sN\":[{\"v\":V}]}\n"),
        ("rain.from = 1", "V\n"),
    ] {
        let (mut state, mut outcome) = (Vec::new(), Outcome { counts_rain: true, ..Outcome::default() });
        for (nth, total) in [("1", "12"), ("1", "13"), ("2", "850"), ("2", "852")] {
            let declaration = format!("time.format = 'arrival'\nrain.counter = true\n{declaration}");
            let mut decoder = Decoder::new(declaration.replace('N', nth).parse().unwrap(), &state);
            if form == "V\n" {
                decoder.subscribe(nth);
            }
            let record = form.replace('N', nth).replace('V', total);
            outcome.add(decoder.decode(Record::line(record.as_bytes(), NOW_MS)));
            state = decoder.state();
        }
        assert_eq!(outcome.rain, ["1", "gap", "2"], "{declaration}");
    }
}

#[test]
fn lost_totals_may_hide_a_whole_turn_of_a_small_counter() {
    assert_eq!(steps("scale = 0.2, wraps_at = 128", "9 10 NAN NAN 22"), "0.2 gap 2.4");
    assert_eq!(steps("scale = 0.2, wraps_at = 4096", "9 10 NAN NAN 22"), "0.2 2.4");
}

/// Reads totals at these times of 3 November, in UTC.
fn dated(rule: &str, rows: &str) -> Outcome {
    let rows =
        String::from_iter(rows.split(' ').map(|row| format!("2026-11-03T{}\n", row.replace('=', "Z,"))));
    read(&format!("columns = 'time,rain'\ntime.zone = '-05:00'\nrain = {{ counter = true, {rule} }}"), rows)
}

#[test]
fn new_totals_under_old_dates_are_named_and_the_next_true_date_has_their_rain() {
    for rule in ["", "wraps_at = 4096", "resets = 'restart'"] {
        for old in ["07:00=20 07:10=42", "08:00=20 08:10=42", "08:05=20 08:15=42"] {
            let outcome = dated(rule, &format!("08:00=10 08:10=11 08:20=12 08:30=12 {old} 08:40=43"));
            assert_eq!(outcome.rain.join(" "), "1 1 0 gap 31", "{rule}: {old}");
            assert!(outcome.reasons.len() == 2 && outcome.reasons[0].contains("clock"), "{outcome:?}");
        }
    }
    let outcome = dated("resets = 'restart'", "08:00=90 08:10=0 08:20=1 08:30=2 08:10=30 08:40=31");
    assert_eq!((&*outcome.rain.join(" "), outcome.reasons.len()), ("0 1 1 gap 29", 1));
}

#[test]
fn old_totals_from_before_a_fall_are_only_repeats() {
    let rows = "08:00=90 08:10=120 08:20=1 08:30=2";
    for rule in ["wraps_at = 128", "resets = 'restart'", ""] {
        assert_eq!(dated(rule, &format!("{rows} {rows} {rows}")).rain, dated(rule, rows).rain, "{rule}");
        assert_eq!(dated(rule, &format!("{rows} {rows}")).reasons, dated(rule, rows).reasons, "{rule}");
    }
}

#[test]
fn rain_across_a_reset_leaves_a_gap_and_rain_at_other_times_none() {
    for (resets, rows, expected) in [
        ("'00:00'", "04:20=0 04:50=3 05:20=14 06:20=15", "3 gap 11 1"),
        ("'00:00'", "04:20=0 04:50=9 05:20=2", "9 gap 2"),
        ("['09:00', '21:00']", "13:20=0 13:50=3 14:20=14", "3 gap 11"),
        ("'00:00'", "04:20=0 04:50=20 05:20=14 05:30=21", "20 gap 14 7"),
        // The reset comes just after the row of midnight.
        ("'00:00'", "04:50=1 05:00=3 05:10=14", "2 gap 11"),
        ("'00:00'", "04:50=1 05:00=3 05:10=1", "2 1"),
        ("'00:00'", "04:40=1 04:50=3 05:10=0 05:20=4", "2 gap 0 4"),
        ("'00:00'", "04:40=3 04:50=3 05:10=0 05:20=4", "0 0 4"),
        ("'00:00'", "04:40=0 04:50=0 05:10=0", "0 0"),
        ("'restart'", "04:20=0 04:50=3 05:20=14", "3 11"),
        ("true", "08:20=0 08:30=1 08:50=3 09:20=14 10:20=14", "1 2 gap 11 0"),
        ("true", "08:20=300 08:50=303 09:20=314", "3 11"),
    ] {
        assert_eq!(dated(&format!("resets = {resets}"), rows).rain.join(" "), expected, "{resets}: {rows}");
    }
    assert!(
        "rain = { counter = true, resets = '09:00' }"
            .parse::<Declaration>()
            .unwrap_err()
            .contains("time.zone")
    );
}

#[test]
fn a_lower_total_under_a_date_that_was_just_counted_is_named() {
    for rows in ["08:00=50 08:00=1", "08:00=0 08:10=40 08:20=50 08:00=0 08:10=30"] {
        let reasons = dated("resets = 'restart'", rows).reasons;
        assert!(matches!(&reasons[..], [why] if why.contains("the same time")), "{reasons:?}");
    }
}
