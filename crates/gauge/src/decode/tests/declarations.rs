use super::*;

#[test]
fn a_mistake_is_named_with_its_line_and_its_fix() {
    for (mistake, fix) in [
        ("seperator = ';'", "use format, encoding, separator"),
        ("separator = ';;'", "one ASCII sign"),
        ("format = 'xml'", "`toa5`"),
        ("decimal = ';'", "`,`"),
        ("encoding = 'ansi'", "windows-1252"),
        ("level = 'Stage'", "{ from = \"Stage\""),
        ("level.form = 'Stage'", "`from`"),
        ("level.from = 0", "counted from 1"),
        ("level.from = '$.a'", "format = \"json\""),
        ("level.from = '$.a b'", "JSON path such as"),
        ("level.unit = 'psi'", "give a `scale`"),
        ("level.unit = 'degF'", "use m, cm, mm, ft, in"),
        ("level.scale = '0,1'", "without quotes"),
        ("level.range = [12, -1]", "lower end first"),
        ("level.topic = 'a/#/b'", "malformed"),
        ("rain.wraps_at = 128", "counter = true"),
        ("keep_repeats = true", "rain.counter = true"),
        ("rain.period = 15", "with its unit"),
        ("rain.period = '1 month'", "with its unit"),
        ("level.period = '15m'", "only rain"),
        ("rain = { counter = true, resets = 'daily' }", "time of day"),
        ("columns = 'rain,rain'", "another kind"),
        ("rain = { counter = true, offset = 1 }", "leave it out"),
        ("time.format = 'dd/MM/yyyy'", "%d/%m/%Y"),
        ("time.format = '%H:%M'", "whole time"),
        ("time.format = '%Y-%m-%d %H:%m'", "whole time"),
        ("time.format = '%Y-%m-%d %I:%M'", "whole time"),
        ("time.zone = 'London'", "Europe/London"),
        ("time.zone = 'CET'", "Europe/London"),
        ("columns = 'time,levle'", "`levle` is not a kind"),
        ("rows = '$.a'", "format = \"json\""),
        ("format = csv", "quoted"),
    ] {
        let said =
            format!("# The weir\r\nskip_lines = 1\r\n{mistake}\r\n").parse::<Declaration>().unwrap_err();
        assert!(said.starts_with("line 3: ") && said.contains(fix), "{mistake}: {said}");
    }
}

#[test]
fn what_is_left_out_is_not_guessed() {
    for (declaration, fix) in [
        ("level.from = 'Stage'", "say where the time is"),
        ("time.from = 'Date'", "no value is declared"),
        ("format = 'toa5'\nlevel.from = 'Stage'", "the logger's zone"),
        ("format = 'sdi12'\nlevel.unit = 'ft'", "give a place"),
    ] {
        let said = declaration.parse::<Declaration>().unwrap_err();
        assert!(said.contains(fix), "{declaration}: {said}");
    }
}

/// If this fails, spools in the field lose their headers and counters. Give the state a new version, and convert.
#[test]
fn a_state_of_version_1_is_read_also_after_a_new_scale() {
    let declaration =
        "time = { from = 'T', zone = 'UTC' }\nrain = { from = 'P', counter = true, unit = 'in' }";
    let mut decoder = Decoder::new(declaration.parse().unwrap(), &[]);
    decoder.decode(Record::line(b"T;P (in)\n2027-01-15 07:00;1,5\n", NOW_MS));
    let stored = "012eabe8ba21b586f0000000000001010200000002000000010002020102000000696e0000000003013b0101\
                  0000000000000000000000000180612518a30100000000000000000000040000000000000001000000020000\
                  0100000000000f000000000000000080612518a301000080612518a3010000000000000000000002000000";
    // Only the trend of its local times is no longer kept.
    let without_trend =
        stored.replace("0180612518a30100000000000000000000040000", "000000000000000000000000");
    assert!(hex::encode(decoder.state()).starts_with(&without_trend));

    let declaration: Declaration = declaration.replace("unit", "scale = 2, unit").parse().unwrap();
    for state in [hex::decode(stored).unwrap(), decoder.state()] {
        let mut outcome = Outcome::default();
        outcome.add(
            Decoder::new(declaration.clone(), &state).decode(Record::line(b"2027-01-15 08:00;2\n", NOW_MS)),
        );
        outcome.is(&["rain=25.4"], &[]);
    }
}

#[test]
fn the_fullest_state_is_within_its_limit() {
    let declaration = String::from_iter((20..24).map(|code| format!("kind{code}.counter = true\n")));
    let mut decoder = Decoder::new(declaration.parse().unwrap(), &[]);
    let header = String::from_iter((20..36).map(|code| format!("kind{code} ({}),", "x".repeat(99))));
    for nth in (0..99).rev() {
        let message = format!("{header}\n{}", format!("{nth},").repeat(16));
        let (topic, record) = (nth.to_string(), Record::line(message.as_bytes(), NOW_MS));
        assert_eq!(decoder.decode(Record { topic: Some(&topic), is_retained: true, ..record }).rows.len(), 1);
    }
    // Each counter may yet have a doubted total, and each kind an instrument. A table may add 16 columns of its time, a
    // zone, 18 bytes of its own, each counter's doubt, the units of its titles, and its series.
    // Then come its columns with marks, the names of its station, a unit for each kind that has a name, the columns and
    // the header that name a station, its frames, and an old total.
    let added = 16 * 4 + 13 + 18 + (4 + 4 * 20) + (4 + 8 * 12 + 4) + 4 + 5 + 32 + (8 + 32 * 8) + (4 + 6 * 11);
    let added = added + (4 + 4 * 6) + (4 + 64) + 4 + 25 + (4 + 8 * 20) + 3;
    // Last come its preamble, its constant fields, its columns' labels and its clock's leap.
    let added = added + (2 * (4 + 48 * 2) + 2 * (1 + 4 + 60) + 16) + (4 + 32 * 5 + 10) + (4 + 48 * 2) + 16;
    assert!(decoder.state().len() + 4 * 17 + 16 * 5 + added <= STATE_BYTES_MAX, "{}", decoder.state().len());
}

#[test]
fn changes_replace_single_keys_of_a_file() {
    let changed = |changes: &[&str]| {
        let changes = changes.iter().map(|text| text.parse().unwrap()).fold(Changes::default(), Changes::and);
        changes.apply_to("time.from = 1\n[level]\nfrom = 2\nunit = 'cm'\noffset = 9")
    };
    let declaration =
        changed(&["separator=;", "time.zone=+01:00", "level.offset=5", "level = { offset = 1 }"]);
    let mut outcome = Outcome::default();
    outcome
        .add(Decoder::new(declaration.unwrap(), &[]).decode(Record::line(b"2027-01-15 09:00;50\n", NOW_MS)));
    outcome.is(&["level=1.5"], &[]);
    assert!(changed(&["level.unit=psi"]).unwrap_err().starts_with("`level`: `psi` cannot"));
    assert!("missing=[-9999, ERR]".parse::<Changes>().is_err());
}

#[test]
fn a_declaration_says_whether_its_rows_have_times() {
    for (declaration, dating) in [
        ("", Dating::Unstated),
        ("columns = 'level'", Dating::Unstated),
        ("format = 'senml'\nlevel.from = 'depth'", Dating::Unstated),
        ("columns = 'time,level'", Dating::Own),
        ("time.from = 1\nlevel.from = 2", Dating::Own),
        ("time.format = 'arrival'", Dating::Arrival),
        ("format = 'sdi12'\nlevel.from = 1", Dating::Never),
        ("format = 'labelled'\nlevel.from = 'R'", Dating::Never),
        ("level.topic = 'weir'", Dating::Never),
    ] {
        assert_eq!(declaration.parse::<Declaration>().unwrap().dating(), dating, "{declaration}");
    }
}

#[test]
fn a_row_with_no_newline_is_signed_only_if_it_cannot_have_been_cut() {
    let last = |declaration: &str, line: &str| {
        let (mut decoder, mut outcome) =
            (Decoder::new(declaration.parse().unwrap(), &[]), Outcome::default());
        outcome.add(decoder.decode_unended(Record::line(line.as_bytes(), NOW_MS)));
        outcome
    };
    last("", "12.4").is(&[], &["whole = true"]);
    last("whole = true", "12").is(&["level=12"], &[]);
    last("columns = 'level,-'", "12.4,o").is(&["level=12.4"], &[]);
    last("columns = 'level,-'", "12.4,m").is(&[], &["whole = true"]);
    last("columns = 'level,-'", "12.4").is(&[], &["whole = true"]);
    last("", "# the end").is(&[], &[]);
}
