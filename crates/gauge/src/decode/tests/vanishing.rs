//! Rows that are not signed are named.

use super::*;

#[test]
fn a_file_in_another_encoding_than_the_declared_one_is_refused() {
    let text = "\u{feff}At,Stage\r\n1800000000,1.25\r\n";
    let big_endian = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_be_bytes));
    for bytes in [text.into(), text[3..].into(), big_endian(text), big_endian(&text[3..])] {
        let declaration = "encoding = 'utf-16'\ntime.from = 'At'\nlevel.from = 'Stage'";
        let mut outcome = Outcome::default();
        outcome.add(Decoder::new(declaration.parse().unwrap(), &[]).decode(Record::line(&bytes, NOW_MS)));
        outcome.is(&[], &["`encoding`"]);
    }
    read("encoding = 'latin1'\ntime.from = 'At'\nlevel.from = 'Stage'", text)
        .is(&["level=1.25"], &["`encoding`"]);
}

#[test]
fn json_behind_the_zeros_of_a_power_cut_is_read() {
    let zeros = "\0".repeat(40);
    read("", format!("{{\"rain\":1}}\n{zeros}{{\"rain\":2}}\n{zeros}{{\n\"rain\":3\n}}\n"))
        .is(&["rain=1", "rain=2", "rain=3"], &[]);
}

#[test]
fn json_members_of_one_name_are_all_read_or_are_refused() {
    let by_name = |rows| format!("format = 'json'\nrows = '{rows}'\ntime.from = '~'\nrain.from = 'v'");
    let input = r#"{"1800000000":{"v":7.5},"1800000000":{"v":0.4}}"#;
    read(&by_name("$.*"), input).is(&["rain=7.5", "rain=0.4"], &[]);
    read(&by_name("$[?@.v]"), input).is(&[], &["twice"]);
    read(&by_name("$.a.*"), r#"{"a":{"1800000000":{"v":1}},"a":{"1800000000":{"v":2}}}"#)
        .is(&["rain=1", "rain=2"], &[]);
    read("", r#"{"level":4.2,"level":0.4}"#).is(&[], &["twice"]);
    let nested = "format = 'json'\ntime.format = 'arrival'\nlevel.from = '$.a.v'";
    read(nested, r#"{"a":{"v":4.2},"a":{"v":0.4}}"#).is(&[], &["twice"]);
    read(nested, r#"{"a":{"v":4.2},"note":1,"note":2}"#).is(&["level=4.2"], &[]);
}

#[test]
fn a_senml_record_with_a_name_and_no_value_of_its_own_is_not_dropped() {
    read("", r#"[{"bv":1.5,"n":"level"},{"n":"level","v":null}]"#).is(&[], &["its level"; 2]);
    read("", r#"[{"n":"level","v":1},{"n":"rain"}]"#).is(&["level=1"], &["its rain"]);
}

#[test]
fn a_line_whose_label_for_rain_is_garbled_leaves_a_gap() {
    let declaration = "format = 'labelled'\nlevel.from = 'Level'\nrain.from = 'Rain'";
    let rain = |line| read(declaration, format!("Level 1.5 Rain 1\n{line}\nLevel 1.5 Rain 3\n")).rain;
    assert_eq!(rain("Level 1.5 R?in 2"), ["1", "gap", "3"]);
    assert_eq!(rain("Level 1.5"), ["1", "3"]);
}

#[test]
fn rows_that_fit_a_wider_header_in_a_comment_are_not_read_by_the_old_one() {
    let input = "# Date,Stage\n1800000000,1\n# Date,Batt,Stage\n1800000000,12,\n";
    read("time.from = 'Date'\nlevel.from = 'Stage'", input).is(&["level=1"], &["comment"]);
}

const SITE: &str = "time.from = 1\nlevel.from = 3\nonly.2 = 'upstream'";

#[test]
fn an_input_that_ends_before_only_has_ever_matched_is_a_fault() {
    let (own, other) = ("1800000000,upstream,1\n", "1800000000,Upstream,2\n");
    read(SITE, other).is(&[], &["`upstream`"]);
    read(SITE, format!("{other}{own}")).is(&["level=1"], &[]);
    read_each(SITE, &[own, other]).is(&["level=1"], &[]);
    let kinds = "time.from = 1\nlevel = { from = 3, only.2 = 'H' }\nrain = { from = 3, only.2 = 'p' }";
    read(kinds, "1800000000,H,1\n1800000000,P,2\n").is(&["level=1"], &["`p`"]);
    let graded = "time.from = 1\nlevel.from = 2\nrain = { from = 3, only.4 = 'good' }";
    read(graded, "1800000000,1,2,Good\n").is(&["level=1"], &["`good`"]);
    read("section = { label = 'Site:', name = 'Wier' }", "Site: Weir\n1\n").is(&[], &["section"]);
    read(kinds, "1800000000,H,1\n").is(&["level=1"], &[]);
}

#[test]
fn a_live_input_says_once_that_only_has_matched_nothing() {
    let mut decoder = Decoder::new(SITE.parse().unwrap(), &[]);
    let faults = [0, 30_000, 61_000, 200_000]
        .map(|ms| decoder.decode(Record::line(b"1800000000,other,1\n", NOW_MS + ms)).set_aside.len());
    assert_eq!(faults, [0, 0, 1, 0]);
}

#[test]
fn rain_that_is_null_or_lies_under_a_power_cuts_zeros_leaves_a_gap() {
    for (lost, expected) in [("{\"rain\":null}\n", "1 gap 2"), ("\0\0\0\0\0\0\0\0", "1 2 gap")] {
        assert_eq!(read("", format!("{{\"rain\":1}}\n{lost}{{\"rain\":2}}\n")).rain.join(" "), expected);
    }
    assert_eq!(read("", "rain=1\n\0\0\0\0\0\0\0rain=2\n").rain, ["1", "gap", "2"]);
    assert_eq!(read("", "-,rain\n1,1\n2,\n3,2\n").rain, ["1", "2"]);
    assert_eq!(read("", "level,rain\n1,1\n2,\n3,2\n").rain, ["1", "2"]);
}

#[test]
fn only_takes_no_other_station_whose_name_is_an_equal_number() {
    let only = |site| format!("time.format = 'arrival'\nonly.Site = {site}\nlevel.from = 'Stage'");
    for (declared, own, other) in
        [("'2.1'", "2.1", "2.10"), ("'10'", "0010", "1E1"), ("'0010'", "0010", "010"), ("10", "0010", "01E1")]
    {
        read(&only(declared), format!("Site,Stage\n{own},4.5\n{other},0.8\n")).is(&["level=4.5"], &[]);
    }
    assert!(only("2.10").parse::<Declaration>().is_err_and(|why| why.contains("in quotes")));
}

#[test]
fn a_word_on_a_topic_of_rain_is_lost_rain_and_no_header() {
    for word in ["ERR", "unavailable", "null", "error, timeout", "no data in buffer"] {
        let outcome = receive("", false, &["1", word, "3"].map(|payload| ("weir/rain", payload)));
        assert_eq!(outcome.rain, ["1", "gap", "3"], "{word}");
    }
}
