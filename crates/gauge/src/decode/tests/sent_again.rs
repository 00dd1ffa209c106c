//! A frame that is sent again counts once, and one that only looks like it counts too.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::periods::signed;
use super::*;

const KEYS: &str = "time.from = 't'\nrain = { from = 'r', period = '10m' }\n";
const START_S: u64 = 1_799_000_000;

/// Of rows such as `20#3=7`, which is frame 3 with 7 mm in the twentieth minute. Every way in must give the same.
fn frames(rows: &str) -> String {
    let lines = |form: &str| {
        Vec::from_iter(rows.split(' ').map(|row| {
            let [minute, number, rain] = Vec::from_iter(row.split(['#', '=']))[..] else { panic!("{row}") };
            let time = START_S + 60 * minute.parse::<u64>().unwrap();
            (time * 1000, form.replace('T', &time.to_string()).replace('N', number).replace('R', rain) + "\n")
        }))
    };
    let header = [(NOW_MS, "t,uplink_message.f_cnt,r\n".to_owned())];
    let json = format!("format = 'json'\n{KEYS}");
    let all = [
        signed(KEYS, header.into_iter().chain(lines("T,N,R"))),
        signed(&json, lines(r#"{"t":T,"uplink_message":{"f_cnt":N},"r":R}"#)),
        signed(&format!("{json}frame = 'n'"), lines(r#"{"t":T,"n":N,"r":R}"#)),
        signed("columns = 'time,rain'\nrain.period = '10m'", lines(r#"{"time":T,"fCnt":N,"rain":R}"#)),
    ];
    assert!(all.iter().all(|it| it.0 == all[0].0), "{rows}: {all:?}");
    all[0].0.clone()
}

#[test]
fn an_amount_with_an_undeclared_frame_number_counts_once() {
    assert_eq!(read(KEYS, "t,f_cnt,r\n1799990000,1,7\n1799990600,1,7\n").rain, ["7"]);
    assert_eq!(frames("0#41=7 10#41=7 11#42=7 20#43=1"), "7 7 1");
    assert_eq!(frames("0#41=7 10#42=3 20#41=7 21#43=1"), "7 3 1");
    // The period that the repeat has filled has no amount.
    assert_eq!(frames("0#41=0 10#41=0 20#43=1"), "0 gap 1");
    assert_eq!(frames("0#4711=7 600#4711=7"), "7");
}

#[test]
fn equal_amounts_under_new_numbers_all_count_however_early_they_come() {
    assert_eq!(frames("0#1=7 10#2=7 18#3=7 20#4=7 30#5=7"), "7 7 7 7 7");
}

#[test]
fn a_frame_that_comes_again_after_any_number_of_others_counts_once() {
    let steady = Vec::from_iter((0..30).map(|nth| format!("{}#{}=7", 10 * nth, 100 + nth))).join(" ");
    let sevens = |count| vec!["7"; count].join(" ");
    // One that is known by its number alone may be a new sender's.
    assert_eq!(frames(&format!("{steady} 300#100=7 301#130=7")), sevens(30) + " gap 7");
    assert_eq!(frames(&format!("{steady} 291#103=7 292#104=7 293#105=7 300#130=7")), sevens(30) + " gap 7");
    // A download may begin with the repeat.
    assert_eq!(frames("0#130=7 10#100=7 11#131=7"), "7 gap 7");
    // A sender that takes another's place loses an amount only if it does so at once, and one that joins again loses none.
    assert_eq!(frames(&format!("{steady} 300#50=7 310#51=7 320#52=7")), sevens(30) + " gap 7 7");
    assert_eq!(frames(&format!("{steady} 300#3=7 310#4=7")), sevens(32));
}

#[test]
fn a_counter_that_wraps_restarts_or_stands_still_costs_no_rain() {
    for (rows, expected) in [
        ("0#65534=7 10#65535=7 20#0=7 30#1=7", "7 7 7 7"),
        ("0#0=7 10#1=7 20#2=7 30#0=7 40#1=7 50#1=7 51#2=7", "7 7 7 7 7 7"),
        ("0#0=7 10#1=7 20#0=7 30#1=7", "7 7 7 7"),
        ("0#255=7 2560#255=7", "7 gap 7"),
        ("0#0=0 10#0=7 20#0=7 30#0=7", "0 7 7 7"),
        // Until it shows itself, a counter that stands still is a frame that is repeated.
        ("0#0=7 10#0=7 40#0=7 50#0=7 60#0=7", "7 gap 7 7"),
    ] {
        assert_eq!(frames(rows), expected, "{rows}");
    }
}

#[test]
fn a_first_frame_after_a_join_is_known_by_its_session() {
    let uplink = |(nth, session): (u64, &str)| {
        let time = START_S + 600 * nth;
        (NOW_MS, format!(r#"{{"t":{time},"r":7,"uplink_message":{{"session_key_id":"{session}"}}}}"#))
    };
    let rain = |all: [&str; 3]| signed(&format!("format = 'json'\n{KEYS}"), (0..).zip(all).map(uplink)).0;
    assert_eq!([rain(["a", "b", "c"]), rain(["a", "b", "b"])], ["7 7 7", "7 7"]);

    // A join between two inputs makes no other station.
    let mut decoder = Decoder::new(declared(&format!("format = 'json'\n{KEYS}")), &[]);
    for (now_ms, line) in (0..).zip(["first", "second"]).map(uplink) {
        decoder.begin();
        assert_eq!(decoder.decode(Record::line(line.as_bytes(), now_ms)).rows.len(), 1);
    }
}

#[test]
fn an_amount_without_a_time_counts_once_however_late_it_comes_again() {
    let rows = [(0, 41), (360, 41), (600, 42), (1200, 42), (1201, 43), (1202, 44)];
    let lines = rows.map(|(at, number)| (NOW_MS + at * 1000, format!(r#"{{"fCnt":{number},"rain":7}}"#)));
    assert_eq!(signed("columns = 'rain'\nrain.period = '10m'", lines).0, "7 7 7 7");
}

#[test]
fn another_stations_frame_and_the_rows_of_one_frame_are_no_repeats() {
    let table = "t,site,fcnt,r\n1799990000,b,9,7\n1799990060,a,9,7\n";
    assert_eq!(read(&format!("station = 'a'\n{KEYS}"), table).rain.last().unwrap(), "7");
    let batch = r#"{"n":9,"d":[{"t":1799990000,"r":7},{"t":1799990600,"r":7}]}"#.to_owned() + "\n";
    assert_eq!(
        read(&format!("format = 'json'\nrows = '$.d[*]'\nframe = 'n'\n{KEYS}"), batch).rain,
        ["7", "7"]
    );
}

/// In steady rain, frames are repeated at any moment, the sender joins again, and the input is read again.
#[test]
fn each_frame_counts_exactly_once() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..100 {
        let (mut rows, mut number) = (Vec::new(), random.random_range(0..12));
        for nth in 0..20 {
            rows.push(format!("{}#{number}=7", 10 * nth));
            if random.random_bool(0.3) {
                rows.push(format!("{}#{number}=7", 10 * nth + random.random_range(1..10)));
            }
            number = if number > 0 && random.random_bool(0.2) { 0 } else { number + 1 };
        }
        let rows = [rows.join(" "), rows.join(" ")].join(" ");
        assert_eq!(frames(&rows), ["7"; 20].join(" "), "{rows}");
    }
}

#[test]
fn a_sender_with_another_session_loses_no_amount_whatever_its_number() {
    let uplink = |(nth, (number, session)): (u64, (u32, &str))| {
        let time = START_S + 600 * nth;
        (NOW_MS, format!(r#"{{"t":{time},"r":{nth},"fCnt":{number},"devAddr":"{session}"}}"#))
    };
    let rain =
        |last| signed(&format!("format = 'json'\n{KEYS}"), (1..).zip([(900, "a"), (40, last)]).map(uplink)).0;
    assert_eq!([rain("b"), rain("a")], ["1 2", "1 gap"]);
}

#[test]
fn a_level_under_a_lower_frame_number_is_signed_and_is_in_doubt_unless_its_session_is_new() {
    let keys = "format = 'json'\ntime.from = 't'\nlevel.from = 'h'\nframe = 'fCnt'";
    let uplink = |level: u64, number: u32, session: &str| {
        format!(
            "{{\"t\":{},\"h\":{level},\"fCnt\":{number},\"devAddr\":\"{session}\"}}\n",
            START_S + 300 * level
        )
    };
    let values = |session| read(keys, uplink(1, 5_002, "a") + &uplink(4, 200, session)).values();
    assert_eq!([values("b"), values("a")], ["level=1 level=4", "level=1 level=4?"]);
}

/// The state of an earlier release has declared frames without their sessions.
#[test]
fn a_frame_that_was_noted_without_its_session_is_known_when_it_comes_again_with_one() {
    let rows =
        "{\"t\":1799990000,\"r\":7,\"fCnt\":41}\n{\"t\":1799990600,\"r\":7,\"fCnt\":41,\"devAddr\":\"a\"}\n";
    assert_eq!(read(&format!("format = 'json'\nframe = 'fCnt'\n{KEYS}"), rows).rain, ["7"]);
}

#[test]
fn a_steady_level_under_a_low_number_that_stands_still_is_passed_over_for_an_hour_at_most() {
    let rows =
        String::from_iter([0, 30, 60, 90, 120].map(|minute| format!("{},1,2\n", START_S + 60 * minute)));
    let values = read("time.from = 't'\nlevel.from = 'h'\nframe = 'n'", format!("t,n,h\n{rows}")).values();
    assert_eq!(values, "level=2 level=2 level=2");
}
