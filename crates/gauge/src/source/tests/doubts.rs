//! A row that may be another station's never reaches the log without a gap on either side, and is never skipped without one.

use super::*;

const LEVEL: &str = "time.from = 't'\ntime.format = 'unix'\nlevel.from = 'h'\n";
const COUNTER: &str = "time.from = 't'\ntime.format = 'unix'\nrain = { from = 'r', counter = true }\n";

/// What is stored of these inputs, and how often the cure is named. It is the same for tables and JSON, and for files and
/// pipes. Each input has its own start of the gauge, and rows such as `0,1,5,calm`: a second, a level, a total and a text.
fn stored(keys: &str, inputs: &[&str]) -> (String, usize) {
    let outcomes = [(false, false), (false, true), (true, false), (true, true)].map(|(is_json, is_pipe)| {
        let (mut rig, mut stored) = (Rig::new(), Vec::new());
        let format = if is_json { "json" } else { "csv" };
        rig.declaration = format!("format = '{format}'\n{keys}").parse().unwrap();
        for rows in inputs {
            let rows = rows.split(' ').map(|row| match Vec::from_iter(row.split(','))[..] {
                [t, h, r, text] if is_json => {
                    format!("{{\"t\":@{t},\"h\":{h},\"r\":{r},\"Ort\":\"{text}\"}}\n")
                }
                _ => format!("@{row}\n"),
            });
            let text = String::from(if is_json { "" } else { "t,h,r,Ort\n" }) + &String::from_iter(rows);
            if is_pipe {
                rig.pipe(&text);
            } else {
                rig.write("rows", &text);
                rig.read(false);
            }
            stored.extend(rig.stored());
        }
        stored.dedup_by(|next, last| next == "gap" && last == "gap");
        let said = rig.spool.notices.iter().map(ToString::to_string).chain(rig.skipped);
        (stored.join(" ").replace("level=", ""), said.filter(|it| it.contains("`remarks`")).count())
    });
    assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{outcomes:#?}");
    outcomes[0].clone()
}

#[test]
fn each_doubted_level_stands_between_gaps_until_the_first_text_is_back() {
    let inputs = ["0,1,0,calm", "1,4,0,alarm", "2,5,0,alarm 3,6,0,alarm", "4,1,0,calm 5,2,0,calm"];
    assert_eq!(stored(LEVEL, &inputs), ("1 gap 4 gap 5 gap 6 gap 1 2".into(), 3));
    assert_eq!(stored(&format!("{LEVEL}remarks = 'Ort'"), &inputs), ("1 4 5 6 1 2".into(), 0));
}

#[test]
fn a_doubted_second_value_for_one_time_is_skipped_behind_a_gap() {
    assert_eq!(stored(LEVEL, &["0,4,0,Weir 0,1,0,Ford 1,5,0,Weir 1,2,0,Ford"]), ("4 gap 5 gap".into(), 2));
    assert_eq!(stored(LEVEL, &["0,1,0,calm 0,4,0,alarm 1,5,0,alarm"]), ("1 gap 5 gap".into(), 2));
}

#[test]
fn a_doubted_total_gives_no_rain_but_a_gap_and_the_next_sure_one_has_it_all() {
    let inputs = ["0,1,10,Weir 1,1,11,Weir", "2,2,40,Ford", "3,1,13,Weir"];
    assert_eq!(stored(COUNTER, &inputs), ("rain=1 gap rain=2".into(), 1));
    assert_eq!(stored(&format!("{COUNTER}level.from = 'h'"), &inputs).0, "1 1 rain=1 gap 2 gap 1 rain=2");
}

#[test]
fn a_doubted_amount_gives_no_rain_but_a_gap() {
    let keys = COUNTER.replace("counter = true", "period = '1s'");
    assert_eq!(stored(&keys, &["0,1,1,Weir", "1,1,9,Ford", "2,1,2,Weir"]), ("rain=1 gap rain=2".into(), 1));
}

#[test]
fn a_doubted_row_that_comes_again_has_no_further_gap() {
    let (flood, after) = ("1,4,20,alarm", "1,4,20,alarm 2,1,21,calm 3,2,22,calm");
    let inputs = ["0,1,10,calm", flood, after, &format!("{after} 4,3,23,calm")];
    assert_eq!(stored(LEVEL, &inputs), ("1 gap 4 gap 1 2 3".into(), 1));
    assert_eq!(stored(COUNTER, &inputs).0, "gap rain=11 rain=1 rain=1");
    assert_eq!(stored(&format!("{COUNTER}remarks = 'Ort'"), &inputs).0, "rain=10 rain=1 rain=1 rain=1");
}

/// What is stored of these tables, each from its own pipe.
fn tables(keys: &str, tables: &[&str]) -> String {
    let mut rig = Rig::new();
    rig.declaration = format!("format = 'csv'\n{LEVEL}{keys}").parse().unwrap();
    tables.iter().for_each(|table| rig.pipe(table));
    rig.stored().join(" ").replace("level=", "")
}

#[test]
fn a_row_that_is_skipped_for_its_name_has_a_gap_unless_the_owner_passes_it_over() {
    let replaced = ["t,h,serial_no\n@0,1,A100\n", "t,h,serial_no\n@1,4,B200\n"];
    assert_eq!(tables("", &replaced), "1 gap");
    assert_eq!(tables("station = 'A100'", &replaced), "1 gap");
    assert_eq!(tables("only.serial_no = 'A100'", &replaced), "1");
    assert_eq!(tables("", &["# Calm\nt,h\n@0,1\n", "# Alarm\nt,h\n@1,4\n"]), "1 gap");
    assert_eq!(tables("station = 'calm'", &["t,h,Ort\n@0,1,calm\n", "t,h,Ort\n@1,4,alarm\n"]), "1 gap");
}

#[test]
fn a_changed_title_has_its_gap_though_the_clock_has_gone_back_a_little() {
    let now = crate::now_ms() / 1_000;
    let (calm, alarm) = (format!("# Calm\nt,h\n{},1\n", now - 5), format!("# Alarm\nt,h\n{},4\n", now - 35));
    assert_eq!(tables("", &[&calm, &alarm]), "1 gap");
}

#[test]
fn a_new_name_has_its_gap_however_far_its_clock_is_behind() {
    let now = crate::now_ms() / 1_000;
    for time in [now - 7_200, 946_684_800] {
        let (first, second) = (format!("{now},1,A100\n"), format!("{time},4,B200\n"));
        let table = |rows: &str| format!("t,h,serial_no\n{rows}");
        assert_eq!(tables("", &[&table(&first), &table(&second)]), "1 gap");
        assert_eq!(tables("", &[&table(&first), &table(&(first.clone() + &second))]), "1 gap");
        assert_eq!(tables("", &[&table(&first), &table(&(second.clone() + &first))]), "1 gap");
        let unread = format!("{second}{},2,A100\n{},3,A100\n", now + 1, now + 2);
        assert_eq!(tables("", &[&table(&first), &table(&unread)]), "1 gap 2 gap 3 gap");
        let titled = [format!("# Calm\nt,h\n{now},1\n"), format!("# Alarm\nt,h\n{time},4\n")];
        assert_eq!(tables("", &[&titled[0], &titled[1]]), "1 gap");
    }
}

#[test]
fn old_records_in_doubt_are_skipped_behind_a_gap_and_not_imported() {
    let old = String::from_iter((0..60).map(|row| format!("{},7,Ford\n", 1_690_000_000 + 900 * row)));
    assert_eq!(tables("", &["t,h,Ort\n@0,1,Weir\n", &format!("t,h,Ort\n{old}")]), "1 gap");
}
