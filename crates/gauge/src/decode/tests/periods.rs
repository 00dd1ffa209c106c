//! Each period has one amount of rain, so the dates show what is lost or doubled.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::spool::Known;

const START_S: u64 = 1_799_900_000;
pub(super) const AMOUNTS: &str = "rain.period = '10m'";

/// What is signed of lines that come at these times, with `gap` for a gap, and what is said.
pub(super) fn signed(
    declaration: &str,
    lines: impl IntoIterator<Item = (u64, String)>,
) -> (String, Vec<String>) {
    let declaration: Declaration = declaration.parse().unwrap();
    let (terms, mut state) = (declaration.rain(), Vec::new());
    let (mut rain, mut known, mut signed, mut said) =
        (Rain::default(), Known::default(), Vec::new(), Vec::new());
    for (now_ms, line) in lines {
        // The gauge is restarted before each line.
        let (mut rows, mut decoder) = (Rows::default(), Decoder::new(declaration.clone(), &state));
        rows.add(String::new, decoder.decode(Record::line(line.as_bytes(), now_ms)));
        state = decoder.state();
        for item in rows.with_losses() {
            let judged = rain.judge(item, &mut known, terms);
            signed.extend(judged.has_gap.then(|| "gap".to_owned()));
            let new = judged.verdict.iter().filter_map(|it| it.new_values());
            signed.extend(new.flat_map(|row| &row.sample.measurements).map(|it| it.decimal().to_string()));
            said.extend(judged.notices.iter().map(ToString::to_string));
            said.extend(judged.further.map(|(_, why)| why.to_string()));
        }
        said.extend(rows.skipped.iter().map(ToString::to_string));
    }
    (signed.join(" "), said)
}

/// Of rows such as `20=0.4`, which has that rain in the twentieth minute.
pub(super) fn dated(declaration: &str, rows: &str) -> (String, Vec<String>) {
    let line = |row: &str| {
        let (minute, rain) = row.split_once('=').unwrap();
        (NOW_MS, format!("time={},rain={rain}\n", START_S + 60 * minute.parse::<u64>().unwrap()))
    };
    signed(declaration, rows.split(' ').map(line))
}

#[test]
fn each_hole_in_the_dates_has_one_gap() {
    for (rows, expected) in [
        ("0=1 10=2 20=3", "1 2 3"),
        ("0=1 14=2 20=3 35=4", "1 2 3 4"),
        ("0=1 10=2 30=3 40=4 900=5", "1 2 gap 3 4 gap 5"),
        ("0=1 10=NAN 20=NAN 40=3", "1 gap 3"),
        ("0=1 10= 20=3", "1 gap 3"),
        ("40=1 30=2 10=3 0=4", "1 2 gap 3 4"),
        // A download comes again, and then with the row that was missing.
        ("0=1 20=3 0=1 20=3 30=4 0=1 10=2 20=3 30=4 40=5", "1 gap 3 4 2 5"),
    ] {
        assert_eq!(dated(AMOUNTS, rows).0, expected, "{rows}");
    }
}

#[test]
fn a_further_amount_within_half_a_period_is_set_aside_behind_a_gap() {
    let (signed, said) = dated(AMOUNTS, "0=1 10=5 11=5 14=5 20=2");
    assert_eq!(signed, "1 5 gap 2");
    assert_eq!(said.iter().filter(|it| it.contains("10m has an amount of rain already")).count(), 2);
    assert_eq!(dated(AMOUNTS, "0=1 10=0 11=0 20=2"), ("1 0 2".into(), Vec::new()));
    // It is read again, or the logger's clock is set back.
    assert_eq!(dated(AMOUNTS, "0=1 10=5 11=5 20=2 0=1 10=5 11=5 20=2 30=3").0, "1 5 gap 2 3");
    assert_eq!(dated(AMOUNTS, "0=1 10=2 20=3 13=9 23=9 33=4").0, "1 2 3 gap 4");
}

#[test]
fn a_second_value_for_one_time_is_signed_and_named_once() {
    let lines = ["level=3,flow=1", "level=0.7,flow=1", "level=3", "level=0.70"];
    let (signed, said) = signed("", lines.map(|it| (NOW_MS, format!("time={START_S},{it}\n"))));
    assert_eq!(signed, "3 1 0.7");
    assert!(matches!(&said[..], [one] if one.contains("level=0.7") && one.contains("series")), "{said:?}");
    assert_eq!(dated(AMOUNTS, "0=1 10=2 20=3 10=9 30=4").0, "1 2 3 9 4");
}

#[test]
fn a_hole_costs_a_counter_nothing_unless_it_may_hide_a_reset_or_a_turn() {
    for (rule, expected) in
        [("", "1 48"), ("rain.resets = 'restart'", "1 gap 48"), ("rain.wraps_at = 128", "1 gap 48")]
    {
        let declaration = format!("{AMOUNTS}\nrain.counter = true\n{rule}");
        assert_eq!(dated(&declaration, "0=1 10=2 1450=50").0, expected, "{rule}");
        assert_eq!(dated(&declaration, "0=1 10=2 11=3 20=4").0, "1 1 1", "{rule}");
    }
}

#[test]
fn dated_amounts_need_a_period_and_the_declared_one_comes_before_the_rosters() {
    let (signed, said) = signed("", [(NOW_MS, format!("time={START_S},level=2,rain=1\n"))]);
    assert!(signed == "2" && said[0].contains("rain.period"), "{signed} {said:?}");
    for text in
        ["columns = 'time,rain'", "time.from = 1\nrain.from = 2", "time.format = 'arrival'\nrain.from = 2"]
    {
        let declaration: Declaration = text.parse().unwrap();
        assert!(declaration.check_period().unwrap_err().contains("rain.period"));
        assert_eq!(declared(text).check_period(), Ok(()));
    }
    for text in [
        "columns = 'time,level'\nrain.unit = 'in'",
        "columns = 'time,rain'\nrain.counter = true",
        "columns = 'rain'",
    ] {
        assert_eq!(text.parse::<Declaration>().unwrap().check_period(), Ok(()), "{text}");
    }
    assert_eq!([AMOUNTS, ""].map(|it| declared(it).rain().period_ms), [Some(600_000), Some(900_000)]);
}

#[test]
fn amounts_without_times_are_held_to_their_period_as_they_come() {
    let live = |declaration, seconds: &[u64]| {
        signed(declaration, seconds.iter().map(|at| (NOW_MS + at * 1000, format!("rain={}\n", at + 1)))).0
    };
    assert_eq!(live(AMOUNTS, &[0, 600, 648, 650, 1000, 1950]), "1 601 gap 1001 gap 1951");
    assert_eq!(live("", &[0, 2, 4, 4, 4, 6, 60]), "1 3 5 5 5 7 gap 61");
}

/// Rows are lost, come again under a later time, and are read again from the top.
#[test]
fn no_rain_is_doubled_and_none_is_missing_without_a_gap() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let (mut rows, mut expected) = (vec!["0=1".to_owned()], "1".to_owned());
        for nth in 1..20 {
            let (minute, is_lost) = (10 * nth + random.random_range(0..2), random.random_bool(0.15));
            if !is_lost {
                rows.push(format!("{minute}={}", nth + 1));
                expected += &format!(" {}", nth + 1);
            }
            let is_sent_again = !is_lost && random.random_bool(0.15);
            rows.extend(is_sent_again.then(|| format!("{}={}", minute + 2, nth + 1)));
            if (is_lost || is_sent_again) && !expected.ends_with("gap") {
                expected += " gap";
            }
            if random.random_bool(0.1) {
                rows.extend(rows.clone());
            }
        }
        let rows = rows.join(" ") + " 200=21";
        assert_eq!(dated(AMOUNTS, &rows).0, expected + " 21", "{rows}");
    }
}
