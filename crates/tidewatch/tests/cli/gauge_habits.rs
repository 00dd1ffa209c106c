//! What loggers, downloads and file systems do to a gauge's file. Each test checks the log and the exit code.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, symlink};
use std::thread;
use std::time::{Duration, SystemTime};

use crate::changes::pilot;
use crate::gauge_follows::append;
use crate::gauges::{GAUGE, complaints, counted, logged, timed_lines};
use crate::harness::{Program, Site, eventually};

const PERIOD: &str = "--declare rain.period=10m";

/// Each amount has a period of its own.
fn rain(amounts: impl IntoIterator<Item = u64>) -> String {
    amounts.into_iter().map(|it| format!("time={},rain={it}\n", 1_700_000_000 + 600 * it)).collect()
}

fn follow(site: &Site, words: &str) -> Program {
    site.spawn(&format!("{GAUGE} --follow {words}"))
}

fn stop_after(gauge: &mut Program, number: usize) {
    gauge.wait_until_said(&format!("saved number {number} "));
    gauge.stop();
}

fn rename(site: &Site, from: &str, to: &str) {
    fs::rename(site.path(from), site.path(to)).expect("it is there");
}

/// A day's table has a code for each value to come, and keeps its length. Rain that is to come looks like rain that is lost.
#[test]
fn each_value_that_is_filled_into_a_table_of_fixed_width_is_logged() {
    let site = Site::start();
    let write = |known: usize| {
        let row = |nth| {
            format!("{},{:6}\n", 1_700_000_000 + 300 * nth, if nth > known { -999 } else { nth as i32 })
        };
        site.write("today.csv", &format!("time,rain\n{}", String::from_iter((1..=288).map(row))));
    };
    let amounts =
        |count| Vec::from_iter(logged(&site, count).into_iter().filter(|it| !it.starts_with("gap")));
    write(100);
    let mut gauge = follow(&site, "today.csv --declare missing=-999 --declare rain.period=5m");
    for known in 100..=105 {
        write(known);
        eventually(|| format!("{:#?}", gauge.lines()), || (amounts(known).len() >= known).then_some(()));
    }
    gauge.stop();
    assert_eq!(amounts(105), counted(105));
}

#[test]
fn a_link_to_a_folder_is_followed_when_it_is_turned_to_the_next() {
    let site = Site::start();
    let turn = |month: &str, rows: &str| {
        fs::create_dir(site.path(month)).unwrap();
        site.write(&format!("{month}/weir.csv"), rows);
        symlink(month, site.path("next")).unwrap();
        rename(&site, "next", "current");
    };
    turn("january", &timed_lines(1..=2));
    let mut gauge = follow(&site, "current/weir.csv");
    gauge.wait_for("saved number 2 ");
    turn("february", &timed_lines([3]));
    append(&site, "current/weir.csv", &timed_lines([4]));
    stop_after(&mut gauge, 4);
    assert_eq!(logged(&site, 4), counted(4));
}

#[test]
fn files_that_loggernet_sets_aside_while_no_gauge_runs_are_logged_in_order() {
    const HEADER: &str =
        "\"TOA5\",\"Weir\"\n\"TIMESTAMP\",\"RECORD\",\"Rain_Tot\"\n\"TS\",\"RN\",\"mm\"\n\"\",\"\",\"Tot\"\n";
    let (site, row) = (Site::start(), |it| format!("\"2026-11-03 0{it}:00:00\",{it},{it}\n"));
    site.write(
        "weir.toml",
        "format = 'toa5'\ntime.zone = 'UTC'\nrain = { from = 'Rain_Tot', period = '1h' }",
    );
    site.write("weir.dat", &format!("{HEADER}{}", row(1)));
    stop_after(&mut follow(&site, "weir.dat --declaration weir.toml"), 1);
    append(&site, "weir.dat", &row(2));
    for (name, next) in [("weir.dat.backup", 3), ("weir.dat.1.backup", 4)] {
        rename(&site, "weir.dat", name);
        site.write("weir.dat", &format!("{HEADER}{}", row(next)));
    }
    stop_after(&mut follow(&site, "weir.dat --declaration weir.toml"), 4);
    assert_eq!(logged(&site, 4), counted(4));
}

/// The other name is a hard link in a snapshot, or that of `rsync --backup`.
#[test]
fn a_longer_copy_doubles_no_rain_though_the_file_that_it_replaces_has_another_name() {
    for other_name in ["snapshot/weir.csv", "weir.csv~", "weir.csv.bak"] {
        let site = Site::start();
        fs::create_dir(site.path("snapshot")).unwrap();
        site.write("weir.csv", &rain(1..=2));
        let mut gauge = follow(&site, &format!("weir.csv {PERIOD}"));
        gauge.wait_for("saved number 2 ");
        fs::hard_link(site.path("weir.csv"), site.path(other_name)).unwrap();
        site.write(".weir.csv.draft", &rain(1..=4));
        rename(&site, ".weir.csv.draft", "weir.csv");
        stop_after(&mut gauge, 4);
        assert_eq!(logged(&site, 4), counted(4), "{other_name}");
    }
}

/// As on FAT or a share in autumn.
#[test]
fn rotations_lose_no_rain_after_the_clock_that_stamps_files_is_set_back() {
    for is_stopped in [false, true] {
        let site = Site::start();
        site.write("weir.csv", &rain([1]));
        let ahead = SystemTime::now() + Duration::from_secs(3600);
        File::open(site.path("weir.csv")).unwrap().set_modified(ahead).unwrap();
        let start = || follow(&site, &format!("weir.csv {PERIOD}"));
        let mut gauge = start();
        gauge.wait_for("saved number 1 ");
        if is_stopped {
            gauge.stop();
        }
        rename(&site, "weir.csv", "weir.csv.1");
        site.write("weir.csv", &rain([2]));
        thread::sleep(Duration::from_secs(2));
        rename(&site, "weir.csv.1", "weir.csv.2");
        rename(&site, "weir.csv", "weir.csv.1");
        site.write("weir.csv", &rain([3]));
        stop_after(&mut if is_stopped { start() } else { gauge }, 3);
        assert_eq!(logged(&site, 3), counted(3), "stopped: {is_stopped}");
    }
}

/// The file's room was taken in advance, or it shows each new length before the new bytes, as on NFS.
#[test]
fn zeros_that_their_writer_fills_in_later_cost_no_rain_and_leave_no_gap() {
    for is_roomy in [true, false] {
        let site = Site::start();
        let (file, mut end) = (File::create(site.path("weir.csv")).unwrap(), 0);
        let mut write = |rows: String| {
            file.set_len(if is_roomy { 1 << 20 } else { end + rows.len() as u64 }).unwrap();
            thread::sleep(Duration::from_millis(600));
            file.write_all_at(rows.as_bytes(), end).unwrap();
            end += rows.len() as u64;
        };
        write(rain(1..=60));
        let mut gauge = follow(&site, &format!("weir.csv {PERIOD}"));
        gauge.wait_for("saved number 60 ");
        (61..=70).for_each(|amount| write(rain([amount])));
        stop_after(&mut gauge, 70);
        assert_eq!(logged(&site, 70), counted(70), "roomy: {is_roomy}");
    }
}

#[test]
fn json_lines_behind_a_power_cuts_zeros_are_all_logged_with_one_gap() {
    let site = Site::start();
    let rows = |amounts: [u64; 2]| {
        amounts.map(|it| format!("{{\"time\":{},\"rain\":{it}}}\n", 1_700_000_000 + 600 * it)).concat()
    };
    site.write("rain.log", &[rows([1, 2]), "\0".repeat(40), rows([3, 4])].concat());
    site.run(&format!("{GAUGE} --file rain.log {PERIOD}"), "");
    assert_eq!(logged(&site, 5), ["1", "2", "3", "gap 4-4", "4"]);
}

#[test]
fn an_export_in_another_encoding_than_the_declared_one_is_refused_with_the_cure() {
    let site = Site::start();
    let declaration = "encoding = 'utf-16'\ntime.from = 'At'\nrain = { from = 'Rain', period = '1h' }";
    site.write("logger.toml", declaration);
    let words = format!("{GAUGE} --declaration logger.toml --file export.csv");
    let export = |hour| format!("\u{feff}At,Rain\r\n2026-11-03T0{hour}:00:00Z,{hour}\r\n");
    let wide = |hour, order: fn(u16) -> [u8; 2]| Vec::from_iter(export(hour).encode_utf16().flat_map(order));
    let write = |bytes: &[u8]| File::create(site.path("export.csv")).unwrap().write_all(bytes).unwrap();
    write(&wide(1, u16::to_le_bytes));
    site.run(&words, "");
    for bytes in [export(2).into_bytes(), wide(2, u16::to_be_bytes)] {
        write(&bytes);
        let said = complaints(&site, &words);
        assert!(said.contains("`encoding`"), "{said}");
    }
    write(&wide(2, u16::to_le_bytes));
    site.run(&words, "");
    assert_eq!(Vec::from_iter(logged(&site, 3).into_iter().filter(|it| !it.starts_with("gap"))), counted(2));
}

/// Rows may have come and gone meanwhile. The download's overlap with the last has no rain in the third case.
#[test]
fn a_download_that_a_followed_file_has_missed_leaves_a_gap_though_the_gauge_was_restarted() {
    for (is_restarted, has_dry_overlap) in [(false, false), (true, false), (false, true)] {
        let site = Site::start();
        let overlap = if has_dry_overlap { "time=1700000900,level=9\n".into() } else { rain([2]) };
        let download = |rows: String| {
            site.write("draft", &rows);
            rename(&site, "draft", "weir.csv");
        };
        let start = || follow(&site, &format!("weir.csv {PERIOD}"));
        download(rain([1]) + &overlap);
        let mut gauge = start();
        gauge.wait_for("saved number 2 ");
        download(overlap + &rain([if has_dry_overlap { 2 } else { 3 }]));
        gauge.wait_for("saved number 3 ");
        if is_restarted {
            gauge.stop();
            gauge = start();
        }
        download(rain(6..=7));
        stop_after(&mut gauge, 6);
        let before = if has_dry_overlap { ["1", "9", "2"] } else { ["1", "2", "3"] };
        assert_eq!(logged(&site, 6), [before, ["gap 4-4", "6", "7"]].concat());
    }
}

/// The logger has corrected nothing.
#[test]
fn rain_that_is_read_again_under_another_scale_is_not_logged_again_beside_a_new_value() {
    let site = Site::start();
    site.write("rows", "When,Stage (m),Precip (mm)\n1700000000,1,2\n");
    let words = format!("{GAUGE} --file rows --declaration weir.toml");
    let declaration = "time.from = 'When'\nrain.from = 'Precip (mm)'\nrain.period = '1h'";
    site.write("weir.toml", declaration);
    site.run(&words, "");
    site.write("weir.toml", &format!("{declaration}\nrain.scale = 2\nlevel.from = 'Stage (m)'"));
    assert_eq!([site.run(&words, ""), site.run(&words, "")].map(|said| said.lines().count()), [1, 0]);
    assert_eq!(logged(&site, 2), ["2", "1"]);
    assert_eq!(site.run("tail --from 0 --once", "").matches("rain=").count(), 1);
}

/// Each run ends as soon as its row is saved, and must have told of the loss by then.
#[test]
fn each_gauge_that_reads_a_file_to_its_end_names_the_numbers_that_a_restore_has_lost() {
    let mut site = pilot();
    let give = |site: &Site, level| {
        site.write("rows", &timed_lines([level]));
        let start = |id| site.spawn(&format!("gauge --key sensors/{id}.key --spool spool-{id} --file rows"));
        [0, 1, 2, 3].map(start).map(|mut gauge| {
            assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines());
            gauge.has_said("restored without")
        })
    };
    give(&site, 1);
    site.run("archive copy --once north", "");
    assert_eq!(give(&site, 2), [false; 4]);
    site.lose_disks(0..4);
    site.restore(&["north"]);
    assert_eq!(give(&site, 3), [true; 4]);
}
