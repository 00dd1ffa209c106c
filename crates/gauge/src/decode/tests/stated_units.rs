//! Units in titles, behind labelled values, and in spellings that are not listed.

use super::*;

const NAMED: &str = "time.from = 'Date'\nlevel.from = 'Stage'";
const TABLE: &str = "Date,Stage\n1800000000,4.25\n";

#[test]
fn a_labelled_value_in_a_unit_of_another_quantity_is_not_signed() {
    let declaration =
        "format = 'labelled'\nlevel = { from = 'L', unit = 'm' }\nrain = { from = 'R', unit = 'mm' }";
    for line in [
        "L 4.2 psi",
        "L=42%",
        "L 12.5mA",
        "R 9.0 mm/h",
        "L 2.5 V, T 8",
        "L 4.2 (ft)",
        "L 4.2 psi 7",
        "R=0.60I",
    ] {
        read(declaration, format!("{line}\n")).is(&[], &["the input has it in"]);
    }
    for line in ["L 4.2 V 12.6", "L 4.2 Pa: 1013", "L 4.2 C = 8", "L 4.2 OK", "L=4.2M"] {
        read(declaration, format!("{line}\n")).is(&["level=4.2"], &[]);
    }
    read("format = 'labelled'\nvelocity = { from = 'Sm', unit = 'm/s' }", "Sm=3.1M\n")
        .is(&["velocity=3.1"], &[]);
}

#[test]
fn a_declared_unit_does_not_excuse_another_in_an_odd_spelling() {
    let table = |rule: &str, unit: &str| {
        let declaration = format!("time.from = 'Date'\nrain = {{ from = 'Rain', {rule} }}");
        read(&declaration, format!("Date,Rain ({unit})\n1800000000,2\n"))
    };
    for unit in ["in.", "0.1 mm", "1/10 mm", "0.01in", "ftH2O", "ft NAVD88", "inches total", "psig"] {
        table("unit = 'mm'", unit).is(&[], &["the input has it in"]);
    }
    for unit in ["mm.", "mm total", "Millimeter", "in mm", "l/m2", "S/N 2001", "15 min"] {
        table("unit = 'mm'", unit).is(&["rain=2"], &[]);
    }
    table("unit = 'mm', scale = 0.1", "0.1 mm").is(&["rain=0.2"], &[]);
    table("unit = 'cm'", "0.01 m").is(&["rain=20"], &[]);
}

#[test]
fn a_unit_in_the_lines_above_a_table_is_checked() {
    for title in
        ["LEVEL\nUNIT: ft", "# Units: feet", "Unit,ft", "Stage in feet", "# Water level (ft)", "#CUNITft|*|"]
    {
        read(NAMED, format!("{title}\n{TABLE}")).is(&[], &["in `ft`"]);
        read(&format!("{NAMED}\nlevel.unit = 'ft'"), format!("{title}\n{TABLE}")).is(&["level=1.2954"], &[]);
    }
    read(&format!("skip_lines = 1\n{NAMED}"), format!("Unit: ft\n{TABLE}")).is(&[], &["in `ft`"]);
    read_each(NAMED, &[&format!("Unit: ft\n{TABLE}"), "1800000000,5\n", TABLE])
        .is(&["level=4.25"], &["in `ft`"; 2]);
}

#[test]
fn a_title_that_measures_something_else_costs_no_value() {
    for title in [
        "Elevation: 120 ft",
        "# level checked at the foot of the bridge",
        "# Water level at Ft. Collins",
        "# Stage datum: 12 ft",
        "Unit 7 in Mill Lane",
        "Unit: m\nUnit: mm",
        "UNIT: °C",
    ] {
        read(NAMED, format!("{title}\n{TABLE}")).is(&["level=4.25"], &[]);
    }
    read(NAMED, "Unit: ft\nDate,Stage (m)\n1800000000,4.25\n").is(&["level=4.25"], &[]);
}

#[test]
fn an_array_of_units_is_checked_row_by_row() {
    let declaration = "format = 'json'\ntime.from = 't'\nlevel.from = 'v'";
    read(declaration, r#"{"t":[1800000000,1800000001],"v":[1.3,4.25],"unit":["m","ft"]}"#)
        .is(&["level=1.3"], &["in `ft`"]);
}

#[test]
fn a_titles_unit_holds_for_its_own_kind_whatever_other_lines_say() {
    read(NAMED, format!("Level unit: ft\nElevation unit: m\n{TABLE}")).is(&[], &["in `ft`"]);
    read(NAMED, format!("UNIT: ft\n{TABLE}# battery volts\n{TABLE}")).is(&[], &["in `ft`"; 2]);
    for title in ["UNIT: psi", "LEVEL\nUNIT: psi\nTEMPERATURE\nUNIT: °C"] {
        read(NAMED, format!("{title}\n{TABLE}")).is(&[], &["the input has it in"]);
    }
    read("", "# Level in mm\n# Rain in mm\nlevel,rain\n425,2\n").is(&["rain=2"], &["in `mm`"]);
}

#[test]
fn an_unknown_unit_does_not_take_the_place_of_the_declared_one() {
    let declaration = "time.format = 'arrival'\nlevel = { from = 'X', unit = 'cm' }";
    read(declaration, "N,X (cm)\n1,450\nN,X (fathoms)\n2,2\n3,2\nN,X (cm)\n4,451\n")
        .is(&["level=4.5", "level=4.51"], &["`fathoms`"; 2]);
    read(declaration, "N,X (probe A)\n1,450 cm\n2,451 cm\n").is(&["level=4.5", "level=4.51"], &[]);
    read(declaration, "N,X (dm)\n1,45\n").is(&[], &["`dm`"]);
    read(declaration, "N,X (probe A)\n1,450\nN,X (probe B)\n2,451\n").is(&["level=4.5", "level=4.51"], &[]);
}

#[test]
fn a_message_that_cuts_a_labelled_value_short_is_no_unit() {
    for rule in ["unit = 'mm'", "scale = 0.001"] {
        let declaration = format!("format = 'labelled'\nlevel = {{ from = 'R', {rule} }}");
        read(&declaration, "R4510\nR45Boot\nR4514\n").is(&["level=4.51", "level=4.514"], &["`45Boot`"]);
        read(&declaration, "R4510\nR45Boot\nR4Boot\n").is(&["level=4.51"], &["Boot"; 2]);
        read(&declaration, "R4510\nR4511HIGH\nR4512HIGH\nR4513HIGH\n").is(&["level=4.51"], &["`ignore`"; 3]);
        read(&format!("{declaration}\nignore = 'cts'"), "R4510cts\nR45Boot\nR4514cts\n")
            .is(&["level=4.51", "level=4.514"], &["Boot"]);
    }
}

#[test]
fn no_earlier_number_vouches_for_a_labelled_value_that_a_message_has_cut() {
    let declaration = "format = 'labelled'\nlevel = { from = 'R', unit = 'mm', missing = [0] }";
    assert_eq!(read(declaration, "R4512\nR0\nR45Boot\n").values(), "level=4.512");
    assert_eq!(read(declaration, "R120\nR125Boot\n").values(), "level=0.12");
    assert_eq!(read(declaration, "R998\nR100Boot\n").values(), "level=0.998");
    let outcome = read("format = 'labelled'\nrain = { from = 'R', unit = 'mm' }", "R0\nR1Boot\nR2\n");
    assert_eq!(outcome.rain, ["0", "gap", "2"]);
}

#[test]
fn a_labelled_value_that_gains_a_listed_word_is_signed() {
    let declaration = "format = 'labelled'\nignore = 'HIGH'\nlevel = { from = 'R', unit = 'mm' }";
    read(declaration, "R4510\nR4511HIGH\n").is(&["level=4.51", "level=4.511"], &[]);
}

#[test]
fn a_newly_declared_unit_vouches_for_an_unknown_text_again() {
    let (mut state, mut outcome) = (Vec::new(), Outcome::default());
    for (unit, rows) in [("cm", "N,X (cm)\n1,450\n"), ("m", "N,X (masl)\n2,4.51\n")] {
        let declaration = format!("time.format = 'arrival'\nlevel = {{ from = 'X', unit = '{unit}' }}");
        let mut decoder = Decoder::new(declaration.parse().unwrap(), &state);
        outcome.add(decoder.decode(Record::line(rows.as_bytes(), NOW_MS)));
        state = decoder.state();
    }
    outcome.is(&["level=4.5", "level=4.51"], &[]);
}
