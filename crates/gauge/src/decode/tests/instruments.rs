//! An instrument is known by all that chooses or names it, and its rows by no clock of the gauge's.

use super::look_alikes::listen;
use super::*;

const UPLINKS: &str = "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'h'\n";
const DAY_MS: u64 = 86_400_000;

#[test]
fn no_declared_name_lets_in_a_namesake_of_another_topic_or_application() {
    let uplink = |application, level| {
        format!(r#"{{"device_id":"ford","application_id":"{application}","h":{level}}}"#)
    };
    for keys in ["", "series = 'device_id'", "station = 'ford'", "series = 'device_id'\nstation = 'ford'"] {
        for (topic, application) in [("bench/ford", "river"), ("river/ford", "bench")] {
            let (own, other) = (uplink("river", 4), uplink(application, 1));
            let messages = [("river/ford", &own), (topic, &other), ("river/ford", &own)];
            listen(&format!("{UPLINKS}{keys}"), &messages.map(|(topic, text)| ("+/ford", topic, &**text)))
                .is(&["level=4"; 2], &["may be another station's"]);
        }
    }
}

#[test]
fn a_counter_begins_anew_under_another_serial_number_and_not_when_the_old_rows_come_again() {
    let table = |serial: u32, rows: [(u8, u32); 2]| {
        let rows = rows.map(|(minute, total)| format!("2027-01-15 07:{minute}:00,{total}\n")).concat();
        format!("TOA5,Ridge,CR1000,{serial}\nTIMESTAMP,r\nTS,mm\n,Smp\n{rows}")
    };
    let keys = "format = 'toa5'\ntime.zone = 'UTC'\nrain = { from = 'r', counter = true }";
    let first = table(4417, [(10, 100), (20, 101)]);
    let rain = |serial| {
        let (second, third) = (table(serial, [(30, 180), (40, 182)]), table(serial, [(40, 182), (50, 185)]));
        read_each(keys, &[&first, &second, &first, &third]).rain.join(" ")
    };
    assert_eq!([rain(9911), rain(4417)], ["1 gap 2 3", "1 79 2 3"]);
}

#[test]
fn a_counter_begins_anew_with_a_replaced_sensor_of_the_declared_station() {
    let keys =
        "format = 'json'\ntime.format = 'arrival'\nrain = { from = 'r', counter = true }\nstation = 'ford'";
    let lines = [("a", 10), ("a", 11), ("b", 90), ("b", 92)]
        .map(|(eui, total)| format!("{{\"site\":\"ford\",\"dev_eui\":\"{eui}\",\"r\":{total}}}\n"));
    assert_eq!(read(keys, lines.concat()).rain, ["1", "gap", "2"]);
}

/// The rain of these polls, each with where it was read, the gauge's clock in seconds, and the total.
fn polled(polls: &[(&str, u64, u32)]) -> String {
    let (mut state, mut outcome) = (Vec::new(), Outcome { counts_rain: true, ..Outcome::default() });
    for &(place, now_s, total) in polls {
        let places = [(Kind::RAIN, place.into()), (Kind::LEVEL, format!("{now_s}"))];
        let mut decoder = Decoder::new(declared("rain.counter = true").with_poll(places.into_iter()), &state);
        let row = format!(r#"{{"time":{now_s},"rain":{total}}}"#);
        outcome.add(decoder.decode(Record::line(row.as_bytes(), now_s * 1_000)));
        state = decoder.state();
    }
    outcome.rain.join(" ")
}

#[test]
fn a_polled_counter_begins_anew_in_another_place_and_goes_on_under_any_clock() {
    let now_s = NOW_MS / 1_000;
    assert_eq!(
        polled(&[("a", now_s, 10), ("a", now_s + 1, 11), ("b", now_s + 2, 90), ("b", now_s + 3, 92)]),
        "1 gap 2"
    );
    assert_eq!(polled(&[("a", now_s, 10), ("a", now_s - 600, 11), ("a", 5, 13), ("a", now_s, 16)]), "1 2 3");
}

#[test]
fn a_gauge_whose_clock_is_years_behind_takes_the_rows_that_go_on_from_its_last() {
    let (mut decoder, date_ms) =
        (Decoder::new(declared("columns = 'time,level'"), &[]), NOW_MS + 900 * DAY_MS);
    let mut takes = |date_ms: u64, now_ms| {
        decoder.decode(Record::line(format!("{},4\n", date_ms / 1_000).as_bytes(), now_ms)).rows.len() == 1
    };
    assert!(!takes(date_ms, NOW_MS) && takes(date_ms, date_ms));
    assert!(takes(date_ms + DAY_MS, NOW_MS) && !takes(date_ms + 400 * DAY_MS, NOW_MS));
}

#[test]
fn downloads_that_overlap_give_each_step_once_however_far_the_gauges_clock_is_behind() {
    let row = |hour: u64| {
        format!("{},{}\n", NOW_MS / 86_400_000 * 86_400 + 3_600 * hour, hour % 24 * (hour / 24 % 3))
    };
    let steps = |behind_hours: u64| {
        let keys = "columns = 'time,rain'\ntime.zone = 'UTC'\nrain = { counter = true, resets = '00:00' }";
        let (mut decoder, mut outcome) = (Decoder::new(declared(keys), &[]), Outcome::default());
        for hours in [0..120, 9..121, 30..122, 40..123] {
            let now_ms = NOW_MS + (hours.end - behind_hours) * 3_600_000;
            decoder.begin();
            hours.for_each(|hour| outcome.add(decoder.decode(Record::line(row(hour).as_bytes(), now_ms))));
        }
        outcome.rows
    };
    assert_eq!(steps(0).len(), 122);
    (1..120).step_by(7).for_each(|hours| assert_eq!(steps(hours), steps(0), "{hours} hours behind"));
}

#[test]
fn a_reset_that_may_have_taken_rain_with_it_leaves_a_gap() {
    let rain = |resets: &str, totals: [u8; 4]| {
        let keys = format!(
            "columns = 'time,rain'\ntime.zone = 'UTC'\nrain = {{ counter = true, resets = '{resets}' }}"
        );
        let rows =
            (0..).zip(totals).map(|(nth, total)| format!("{},{total}\n", NOW_MS / 1_000 - 2_400 + 900 * nth));
        read(&keys, String::from_iter(rows)).rain.join(" ")
    };
    assert_eq!([rain("08:00", [1, 9, 9, 0]), rain("08:00", [1, 1, 9, 0])], ["8 0 0", "0 8 gap 0"]);
    assert_eq!(rain("restart", [1, 9, 9, 0]), "8 0 gap 0");
}

#[test]
fn a_scale_without_a_unit_holds_for_the_first_unit_that_the_input_names() {
    let mut state = Vec::new();
    let mut values = |scale: &str, unit: &str| {
        let keys = format!("time.from = 't'\nlevel = {{ from = 'h', scale = {scale} }}");
        let (mut decoder, mut outcome) = (Decoder::new(declared(&keys), &state), Outcome::default());
        decoder.begin();
        outcome
            .add(decoder.decode(Record::line(format!("t,h ({unit})\n1800000000,400\n").as_bytes(), NOW_MS)));
        state = decoder.state();
        outcome.values()
    };
    let all =
        [("0.001", "mm"), ("0.001", "cm"), ("0.001", "mm"), ("0.01", "cm")].map(|it| values(it.0, it.1));
    assert_eq!(all, ["level=0.4", "", "level=0.4", "level=4"]);
}

#[test]
fn the_lorawan_examples_take_999_mm_and_no_code_for_a_missing_echo() {
    let things = include_str!("../../../../../examples/loggers/things-stack.toml");
    let chirp = include_str!("../../../../../examples/loggers/chirpstack.toml");
    for (keys, uplink) in [
        (things, r#"{"received_at":"T","uplink_message":{"decoded_payload":{"distance":N}}}"#),
        (chirp, r#"{"time":"T","object":{"distance":N}}"#),
    ] {
        let values =
            |mm| read(keys, uplink.replace('N', mm).replace('T', "2027-01-15T08:00:00Z") + "\n").values();
        assert_eq!(["999", "65534"].map(values), ["level=4.201", ""]);
    }
}

#[test]
#[should_panic(expected = "feet pass for metres")]
fn known_issue_a_value_whose_unit_is_named_in_another_language_is_not_signed() {
    let outcome = read("time.from = 't'\nlevel.from = 'h'", "# Hauteur en pieds\nt,h\n1800000000,5\n");
    assert_ne!(outcome.values(), "level=5", "feet pass for metres");
}

#[test]
fn a_number_at_an_end_of_its_type_is_a_failure_code() {
    let signs = |keys: &str, text: &str| {
        let keys = format!("columns = 'level'\nlevel = {{ range = [-1e9, 1e9], {keys} }}");
        !read(&keys, format!("{text}\n")).rows.is_empty()
    };
    let (up, down) = ("scale = 0.001", "scale = -1, offset = 5");
    for code in
        "65534 65520 65533.0 32766 -32767 16777215 -8388608 2147483647 -2147483648 4294967295".split(' ')
    {
        assert!(!signs(up, code) && signs(&format!("{up}, genuine = {code}"), code), "{code}");
    }
    for value in ["65519", "65536", "32759", "32769", "255", "-1"] {
        assert!(signs(up, value), "{value}");
    }
    for metres in ["65.534", "6553.5", "32.767"] {
        assert!(signs(up, metres) && !signs(down, metres), "{metres}");
    }
}

/// Whether a gap and doubt follow this message.
fn is_doubted(keys: &str, message: &str) -> bool {
    let record = Record { topic: Some("weir"), ..Record::line(message.as_bytes(), NOW_MS) };
    let losses = Decoder::new(declared(keys), &[]).decode(record).losses;
    losses.iter().any(|lost| matches!(lost.what, Missing::Refused(_)))
}

#[test]
fn a_message_whose_value_passes_for_a_header_is_followed_by_doubt() {
    assert!(["level:4.0", "H4.00", "Stage 4.0 m"].iter().all(|it| is_doubted("", it)));
    assert!(!["online", "level,battery", "level=4"].iter().any(|it| is_doubted("", it)));
}

#[test]
fn a_lorawan_uplink_is_followed_by_doubt_only_if_it_has_a_payload_that_is_not_read() {
    let things = include_str!("../../../../../examples/loggers/things-stack.toml");
    let chirp = include_str!("../../../../../examples/loggers/chirpstack.toml");
    let of_things = r#"{"received_at":"T","uplink_message":{"session_key_id":"a","f_cnt":7MORE}}"#;
    let of_chirp = r#"{"time":"T","devAddr":"a","fCnt":7MORE}"#;
    for (keys, uplink, more, expected) in [
        (things, of_things, "", false),
        (things, of_things, r#","f_port":2,"frm_payload":"DyM=""#, true),
        (things, of_things, r#","decoded_payload":{"range":4}"#, true),
        (chirp, of_chirp, r#","fPort":0,"data":"""#, false),
        (chirp, of_chirp, r#","fPort":2,"data":"DyM=""#, true),
        (chirp, of_chirp, r#","payload":"DyM=""#, true),
    ] {
        let uplink = uplink.replace("MORE", more).replace("\"T\"", "\"2027-01-15T08:00:00Z\"");
        assert_eq!(is_doubted(keys, &uplink), expected, "{uplink}");
    }
}

#[test]
fn a_counter_goes_on_under_the_listed_topics_of_one_series() {
    let keys = "format = 'json'\ntime.format = 'arrival'\nrain = { from = 'r', counter = true }\nstation = ['a/up', 'b/up']";
    let totals = [10, 11, 13].map(|total| format!(r#"{{"id":7,"r":{total}}}"#));
    let messages = [0, 1, 2].map(|nth| ("+/up", ["a/up", "b/up"][nth % 2], &*totals[nth]));
    assert_eq!(listen(&format!("{keys}\nseries = 'id'"), &messages).rain, ["1", "2"]);
    // Here only the topic tells one logger from another.
    assert_eq!(listen(keys, &messages).values(), "");
}

#[test]
fn a_value_that_truly_reaches_the_end_of_a_type_has_no_codes_beside_that() {
    let signed = |genuine: &str| {
        let keys = format!("columns = 'flow'\nflow.unit = 'l/s'\ngenuine = {genuine}");
        read(&keys, "32760\n65530\n").values()
    };
    assert_eq!(["[32767, 65535]", "65535", "999"].map(signed), ["flow=32.76 flow=65.53", "flow=65.53", ""]);
}

#[test]
fn a_weekday_a_wind_or_a_trend_names_no_station() {
    for [one, other] in [["Saturday", "Sunday"], ["NNE", "SSW"], ["Steady", "rising"]] {
        let rows = format!("t,h,x\n1799990000,1,{one}\n1799990900,2,{other}\n");
        assert_eq!(read("time.from = 't'\nlevel.from = 'h'", rows).values(), "level=1 level=2");
    }
}

#[test]
#[should_panic(expected = "the namesake is signed")]
fn known_issue_a_namesake_of_another_application_that_speaks_first_is_not_taken_for_the_gauge() {
    let messages = [("+/ford", "bench/ford", r#"{"h":1}"#), ("+/ford", "river/ford", r#"{"h":4}"#)];
    assert_ne!(listen(UPLINKS, &messages).values(), "level=1", "the namesake is signed");
}
