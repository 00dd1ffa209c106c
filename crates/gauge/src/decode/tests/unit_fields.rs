use super::read;

const FEET: &str = "the input has it in `ft`";

#[test]
fn a_unit_in_a_column_of_its_own_is_checked_in_each_row() {
    let named = "time.format = 'arrival'\nlevel.from = 'Wert'";
    read(named, "Wert,Einheit\n1,m\n2,ft\n3,\n4,Feet\n").is(&["level=1", "level=3"], &[FEET, FEET]);
    read(named, "Unit,Wert,Grade\nFT,1,A\n").is(&[], &[FEET]);
    read(named, "Wert,Grade,Unit\n1,3,ft\n").is(&[], &[FEET]);
    read(named, "Wert,Unit,Datum,Unit\n1,ft,12,m\n").is(&[], &[FEET]);
    read(&format!("{named}\nlevel.unit = 'ft'"), "Wert,Unit\n1,ft\n2,m\n").is(&["level=0.3048"], &["in `m`"]);
    read("columns = 'level,-'", "1,ft\n").is(&[], &[FEET]);
    read("columns = 'rain,-'", "1,mm/h\n").is(&[], &["the input has it in"]);
    read("columns = 'temperature,-'", "50,F\n").is(&[], &["degF"]);
    read("columns = 'level,-,rain,-'", "1,ft,2,mm\n1,mm,2,mm\n").is(&["rain=2"; 2], &[FEET, "in `mm`"]);
}

#[test]
fn a_flag_or_another_values_unit_is_not_taken_for_a_values_own() {
    read("columns = 'level,rain,-,-'", "1,2,m,mm\n").is(&["level=1 rain=2"], &[]);
    read("columns = 'level,rain,-'", "1,2,mm\n").is(&["level=1 rain=2"], &[]);
    read("columns = '-,level,-'\nlevel.unit = 'cm'", "IN,100,M\nIN,100,V\n").is(&["level=1"; 2], &[]);
    let json = "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'level'";
    for others in [
        r#""rain":3,"rain_unit":"mm""#,
        r#""height":{"value":12,"unit":"ft"}"#,
        r#""unit":7,"state":"IN""#,
        r#""units":{"level":"m","rain":"mm"}"#,
    ] {
        read(json, format!(r#"{{"level":1,{others}}}"#)).is(&["level=1"], &[]);
    }
    let radio = "format = 'json'\ntime.format = 'arrival'\ntemperature = { from = 'temp_F', unit = 'degF' }";
    read(radio, r#"{"channel":"C","temp_F":50}"#).is(&["temperature=10"], &[]);
}

#[test]
fn a_unit_is_checked_in_a_json_row_and_in_the_objects_around_it() {
    for (rows, from, input) in [
        ("$", "'v'", r#"{"v":1,"unit":"ft"}"#),
        ("$", "'v'", r#"{"v":1,"v_unit":"ft","datum":3,"datum_unit":"m"}"#),
        ("$", "'$.v[0]'", r#"{"v":[1],"unit":["ft"]}"#),
        ("$", "'stage_ft'", r#"{"stage_ft":1}"#),
        ("$.d[*]", "1", r#"{"d":[[1,"ft"]]}"#),
        ("$", "'$.stage.v'", r#"{"stage":{"v":1,"uom":"ft"},"unit":"m"}"#),
        ("$", "'$.now.stage'", r#"{"now_units":{"snow":"m","stage":"ft"},"now":{"stage":1}}"#),
        ("$.data[*]", "'v'", r#"{"unit":"ft","data":[{"v":1}]}"#),
        (
            "$.s[*].data[*]",
            "'v'",
            r#"{"s":[{"variable":{"none":-9,"unit":{"code":"ft"}},"data":[{"v":1}]}]}"#,
        ),
        (
            "$.s[?@.id==2].data[*]",
            "'v'",
            r#"{"s":[{"id":1,"unit":"m"},{"id":2,"unit":"ft","data":[{"v":1}]}]}"#,
        ),
    ] {
        let declaration =
            format!("format = 'json'\nrows = '{rows}'\ntime.format = 'arrival'\nlevel.from = {from}");
        read(&declaration, input).is(&[], &[FEET]);
        read(&format!("{declaration}\nlevel.unit = 'ft'"), input).is(&["level=0.3048"], &[]);
    }
    read("columns = 'level'", r#"{"level":1,"unit":"ft"}"#).is(&[], &[FEET]);
}
