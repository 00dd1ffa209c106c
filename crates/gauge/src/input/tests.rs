use super::*;

/// Each sample as its time and measurements, or the error, for lines read one after another.
fn read(lines: &[&str]) -> Vec<String> {
    read_under("level".parse().unwrap(), lines)
}

fn read_under(mut columns: Columns, lines: &[impl AsRef<[u8]>]) -> Vec<String> {
    let now = Timestamp::from_second(1_800_000_000).unwrap();
    let show = |sample: Sample| {
        sample.measurements.iter().fold(sample.time_ms.to_string(), |text, next| format!("{text} {next}"))
    };
    let rows = lines.iter().flat_map(|line| parse(line.as_ref(), &mut columns, now));
    rows.map(|row| row.map_or_else(|why| why.to_string(), show)).collect()
}

/// The measurements that would be signed.
fn signed(columns: Columns, text: impl AsRef<[u8]>) -> String {
    let rows = read_under(columns, &[text]);
    let samples =
        rows.iter().filter_map(|row| row.split_once(' ')).filter(|(time, _)| time.parse::<u64>().is_ok());
    Vec::from_iter(samples.map(|(_, measurements)| measurements)).join(" ")
}

#[test]
fn rows_follow_the_last_header_unless_they_name_their_cells() {
    let lines = [
        "1.250\r\n",
        "# a comment",
        "",
        "\u{feff}Time, -, level, rain",
        r#""2027-01-15T09:00:00.5+01:00","a, b",-0.4,NAN"#,
        "1700000000.25,,,0.2",
        "battery=12.6, time=5",
        "flow\n1\n2",
    ];
    let expected = [
        "1800000000000 level=1.250",
        "1800000000500 level=-0.4",
        "1700000000250 rain=0.2",
        "5000 battery=12.6",
        "1800000000000 flow=1",
        "1800000000000 flow=2",
    ];
    assert_eq!(read(&lines), expected);
}

#[test]
fn rows_under_a_bad_header_are_not_misread() {
    let results = read(&["level,rain", "rain,levle", "1,2"]);
    assert!(results[0].contains("`levle` is not a kind"), "{results:?}");
    assert_eq!(results[1], "it has 2 cells, for 0 columns");
}

#[test]
fn a_word_in_an_ignored_column_does_not_make_its_row_a_header() {
    let results = read(&["time,level,-", "1,1.25,dry", "2,1.31,Rain", "3,1.90,dry"]);
    assert_eq!(results, ["1000 level=1.25", "2000 level=1.31", "3000 level=1.90"]);
}

#[test]
fn a_carriage_return_alone_ends_a_row() {
    let results = read(&["time,level\n1,1.25\r2,1.31\r3,1.90\r"]);
    assert_eq!(results, ["1000 level=1.25", "2000 level=1.31", "3000 level=1.90"]);
}

#[test]
fn a_row_with_no_value_does_not_cost_the_others_of_its_message() {
    assert_eq!(
        read(&["time,level\n1,1.25\n2,NAN\n3,1.90"]),
        ["1000 level=1.25", "a reading holds 1 to 16 measurements, not 0", "3000 level=1.90"]
    );
}

#[test]
fn a_bad_row_costs_no_other() {
    let bad: [&[u8]; 10] = [
        b"2,high,dry",
        b"2,1.31",
        b"2,Rain",
        b"2,Rain,dry",
        b"2,1.31,dry,Rain",
        b",,Rain",
        b"ERR,ERR,Rain",
        b"2,1.\xff1,dry",
        b"Logger restarted",
        b"Sensor timeout, retrying, please wait",
    ];
    for row in bad {
        let text = [b"time,level,-\n1,1.25,dry\n", row, b"\n3,1.90,5 \xb0C"].concat();
        assert_eq!(read_under(Columns::default(), &[&text]).len(), 3, "{}", row.escape_ascii());
        assert_eq!(signed(Columns::default(), text), "level=1.25 level=1.90", "{}", row.escape_ascii());
    }
    for text in ["ERR\n1.25\n1.90", "1.25\nnonsense\n1.90", "1.25\nbattery low\n1.90", "1.25\n-\n1.90"] {
        assert_eq!(signed(Columns::default(), text), "level=1.25 level=1.90", "{text}");
    }
}

#[test]
fn a_bad_senml_record_costs_no_other_moment() {
    let pack = r#"[{"n":"level","v":1,"t":-3}, {"n":"level","vs":"dry","t":-2}, {"n":"level","v":2,"t":-1e300},
        {"n":"level","v":3}]"#;
    assert_eq!((read(&[pack]).len(), &signed(Columns::default(), pack)[..]), (4, "level=1 level=3"));
}

#[test]
fn rows_under_an_unknown_header_are_not_signed() {
    for (text, expected) in [
        ("rainfall\n12", ""),
        ("precipitation\n12\nrain\n13", "rain=13"),
        ("1.25\nRain (mm)\n12", "level=1.25"),
        ("time,level\n1,1.25\nstamp,precipitation\n2,12\nlevel=1.31", "level=1.25 level=1.31"),
        ("time,level,-\n1,1.25,x\ntime,depth,2\n2,12,x", "level=1.25"),
    ] {
        assert_eq!(signed(Columns::default(), text), expected, "{text}");
    }
    assert!(read(&["rainfall"])[0].contains("taken for a header"));
}

#[test]
fn the_operators_columns_stand_for_a_loggers_own_names_unless_those_name_another_kind() {
    let columns = || "time,level".parse().unwrap();
    assert_eq!(signed(columns(), "Stamp,Stage\n1,1.25\nStamp,Water_Level\n2,1.31"), "level=1.25 level=1.31");
    assert_eq!(signed(columns(), "Stamp,Rainfall\n1,12"), "");
}

#[test]
fn a_loggers_banners_units_and_messages_cost_no_row() {
    let check = |columns: Columns, text: String| {
        assert_eq!(signed(columns, &text), "level=1.25 level=1.31", "{text}");
    };
    for banner in ["Weir v1.2", "Ready", "OK", "Looking for a card...", "Water level", "Level (m)"] {
        check(Columns::default(), format!("{banner}\n1.25\n1.31"));
    }
    for units in ["s,m", "UTC,metres", "TS,m\nSmp,Avg", "Stamp,Water_Level"] {
        check(Columns::default(), format!("time,level\n{units}\n1,1.25\n2,1.31"));
    }
    for message in ["Logger restarted, please wait", "Battery low, sleeping", "SD card full, no more copies"]
    {
        check(Columns::default(), format!("time,level\n1,1.25\n{message}\n2,1.31"));
    }
    for message in ["BATTERY_LOW", "Battery:12.6V", "Temperature: 21.5", "Raining"] {
        check(Columns::default(), format!("1.25\n{message}\n1.31"));
        check("level".parse().unwrap(), format!("1.25\n{message}\n1.31"));
    }
    let campbell = r#""TOA5","Weir","CR1000","1234","CR1000.Std.32","CPU:weir.CR1","5678","Min15"
        "TIMESTAMP","RECORD","Lvl","RainGauge_Batt"
        "TS","RN","m","Volts"
        "","","Smp","Min"
        "2027-01-15 08:00:00",0,1.25,12.6"#;
    assert_eq!(signed("-,-,level,battery".parse().unwrap(), campbell), "level=1.25 battery=12.6");
}

#[test]
fn a_name_with_another_unit_or_a_word_of_a_message_is_still_a_header() {
    for header in
        ["Level (cm)", "level_mm", "Level (0.01 m)", "low_flow", "Rain (0.2 mm)", "Precip.", "Rain:"]
    {
        assert_eq!(signed(Columns::default(), format!("{header}\n12")), "", "{header}");
    }
    for header in ["s,cm", "start_time,precipitation", "logger_time,depth", "period_start,rainfall"] {
        assert_eq!(signed(Columns::default(), format!("time,level\n{header}\n1,12")), "", "{header}");
    }
}

#[test]
fn a_header_is_not_excused_by_a_part_of_its_unit_or_by_one_of_its_names() {
    for (known, unknown) in [
        ("time,battery", "Stamp,Battery (%)"),
        ("time,flow", "Stamp,Flow (m3/min)"),
        ("time,flow", "Stamp,Flow_m3"),
        ("time,level", "Stamp,Level (m/min)"),
        ("time,velocity", "Stamp,Water (m)"),
        ("time,level", "Rainfall,Water_Level"),
        ("time,level", "period_start,precipitation"),
    ] {
        assert_eq!(signed(Columns::default(), format!("{known}\n{unknown}\n1,12")), "", "{unknown}");
    }
    for line in ["s,m3/s", "Stamp,Flow_m3_s_Min", "Stamp,River flow", "STATUS,BATTERY_LOW"] {
        assert_eq!(signed(Columns::default(), format!("time,flow\n{line}\n1,12")), "flow=12", "{line}");
    }
}

#[test]
fn a_column_of_times_may_be_named_after_what_is_measured() {
    for header in ["rain_time,rain_mm", "Rain_Date,Rain_Tot", "RainTimestamp,Rain (mm)"] {
        assert_eq!(signed("time,rain".parse().unwrap(), format!("{header}\n1,12")), "rain=12", "{header}");
    }
    assert_eq!(signed("time,level".parse().unwrap(), "rain_time,amount\n1,12"), "");
}

/// `Tot` says nothing new, so only the name over the times shows that these are not levels.
#[test]
fn a_header_that_names_another_kind_only_over_its_times_is_not_passed_over() {
    for header in ["rain_time,Tot", "Flow_Date,Avg", "rain_to_date,level_m"] {
        let signed = signed("time,level".parse().unwrap(), format!("{header}\n1,12"));
        assert_eq!(signed, "", "rain was signed as a level");
    }
}

#[test]
fn a_banner_that_names_only_the_instrument_costs_no_row() {
    for banner in ["Weir gauge 7", "Station no. 12", "Water level sensor #3"] {
        let signed = signed(Columns::default(), format!("{banner}\n1.25"));
        assert_eq!(signed, "level=1.25", "a banner cost the rows under it");
    }
    for header in ["Snow depth 2", "Precip gauge 7", "Rain gauge 7", "Gauge 7 (cm)", "Gauge %", "Level 0.01"]
    {
        assert_eq!(signed(Columns::default(), format!("{header}\n12")), "", "{header}");
    }
}

#[test]
fn a_header_of_one_word_between_rows_is_not_taken_for_a_bad_value_if_it_names_a_quantity() {
    for header in ["precipitation", "Snow depth (cm)", "discharge_avg"] {
        let signed = signed(Columns::default(), format!("1.25\n{header}\n12"));
        assert_eq!(signed, "level=1.25", "a row under an unknown header was signed");
    }
    for message in ["PRESSURE_HIGH", "Depth 12 cm", "check depth"] {
        assert_eq!(
            signed(Columns::default(), format!("1.25\n{message}\n2")),
            "level=1.25 level=2",
            "{message}"
        );
    }
}

#[test]
fn another_word_for_a_columns_own_kind_costs_no_row() {
    for (kind, name) in [
        ("level", "Water depth"),
        ("rain", "precip (mm)"),
        ("flow", "Discharge"),
        ("battery", "Voltage"),
        ("temperature", "Temp"),
    ] {
        assert_eq!(signed(Columns::default(), format!("{kind}\n{name}\n1")), format!("{kind}=1"), "{name}");
    }
    for rows in ["level\nDepth (cm)\n1", "rain\nDepth\n1", "velocity\nWind speed\n1"] {
        assert_eq!(signed(Columns::default(), rows), "", "{rows}");
    }
}

/// Only its meaning tells this banner from a header such as `Lluvia acumulada`.
#[test]
#[should_panic(expected = "a banner cost the rows under it")]
fn known_issue_a_banner_of_unknown_words_has_the_rows_under_it_set_aside() {
    let signed = signed(Columns::default(), "Mill Lane\n1.25");
    assert_eq!(signed, "level=1.25", "a banner cost the rows under it");
}

/// Only its meaning tells this word from the `nonsense` of [`a_bad_row_costs_no_other`].
#[test]
#[should_panic(expected = "a row under an unknown header was signed")]
fn known_issue_an_unknown_header_of_one_word_between_rows_is_taken_for_a_bad_value() {
    let signed = signed(Columns::default(), "1.25\nNiederschlag\n12");
    assert_eq!(signed, "level=1.25", "a row under an unknown header was signed");
}

#[test]
fn a_senml_pack_gives_a_reading_for_each_moment_oldest_first() {
    let absolute = r#"[{"bn":"urn:dev:ow:10e2073a:","bt":1.7e9,"bu":"m"}, {"n":"level","v":1.25,"t":2},
        {"n":"rain","u":"mm","v":0.2,"t":2,"note":[1]}, {"bv":0.1,"n":"level","v":0.2}]"#;
    let relative = r#"[{"n":"weir/flow","v":1200,"t":-1.5}]"#;
    assert_eq!(
        read(&[absolute, relative]),
        ["1700000000000 level=0.300000000", "1700000002000 level=1.25 rain=0.2", "1799999998500 flow=1200"]
    );
}

#[test]
fn bad_input_says_what_is_wrong() {
    let seventeen = ["level=1"; 17].join(",");
    for (line, reason) in [
        ("1,2", "2 cells, for 1 columns"),
        ("high", "`high` is not a decimal"),
        ("NaN", "not 0"),
        (&seventeen, "not 17"),
        ("level=1,time=1800000000000", "not a time"),
        ("level=1,time=2027-01-15 08:00:00", "not a time"),
        (r#"{"n":"level","v":1}"#, "bad SenML"),
        ("[]", "not 0"),
        (r#"[{"bver":99,"n":"level","v":1}]"#, "its version is 99"),
        (r#"[{"n":"level","u":"cm","v":125}]"#, "level is in m, not cm"),
        (r#"[{"n":"level","v":1},{"n":"level","vs":"high"}]"#, "`vs` cannot be signed"),
        (r#"[{"n":"level","v":1,"ct_":1}]"#, "`ct_` cannot be signed"),
        (r#"[{"n":"level","v":1e300}]"#, "in range"),
        (r#"[{"n":"level","v":1,"t":-1e300}]"#, "not a time"),
    ] {
        let results = read(&[line]);
        assert!(results.len() == 1 && results[0].contains(reason), "{line} gave {results:?}");
    }
}
