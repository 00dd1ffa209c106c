//! `tidewatch gauge` with rain, on a spool that is new or is an old copy.

use crate::changes::{enact, pilot};
use crate::gauges::{GAUGE, complaints, logged, restart_nodes, timed, timed_lines};
use crate::harness::{Site, eventually};

fn counter() -> String {
    format!("{GAUGE} --declare rain.counter=true")
}

#[test]
fn a_lost_spool_leaves_a_gap_for_its_counters_step() {
    let site = Site::start();
    site.run(&counter(), "rain=100\nrain=101\n");
    site.shell("rm -r spool");
    site.run(&counter(), "rain=116\n");
    site.run(&counter(), "rain=118\nrain=121\n");
    assert_eq!(logged(&site, 3)[..3], ["1", "gap 2-2", "2"]);
}

/// The copy has the total 101, and the log has these rows too.
fn put_copy_back_after(rows: &str) -> Site {
    let site = Site::start();
    site.run(&counter(), "rain=100\nrain=101\n");
    site.shell("cp -r spool copy");
    site.run(&counter(), rows);
    site.shell("rm -r spool; mv copy spool");
    site
}

#[test]
fn an_old_copy_of_a_spool_does_not_sign_its_counters_rain_again() {
    let site = put_copy_back_after("rain=130\n");
    let notices = || String::from_utf8_lossy(&site.output(&counter(), "").stderr).contains("an old copy");
    eventually(|| "a start at which the nodes answer in time".into(), || notices().then_some(()));
    site.output(&counter(), "rain=132,level=7\nrain=135\nrain=139\n");
    assert_eq!(logged(&site, 5)[..5], ["1", "29", "gap 3-3", "7", "3"]);
    assert!(site.read("spool/skipped").ends_with(",rain=31\n"));
}

#[test]
fn a_key_that_is_used_elsewhere_for_other_values_costs_a_counter_no_step() {
    let site = Site::start();
    site.run(&counter(), "rain=100\nrain=101\n");
    site.run("submit --key sensors/0.key battery=12", "");
    site.run(&counter(), "rain=103\n");
    assert_eq!(logged(&site, 3), ["1", "12", "2"]);
}

#[test]
fn an_old_copy_of_a_spool_doubles_no_counters_rain_though_the_last_reading_has_none() {
    let site = put_copy_back_after("rain=130\nbattery=12\n");
    let notices = || String::from_utf8_lossy(&site.output(&counter(), "").stderr).contains("an old copy");
    eventually(|| "a start at which the nodes answer in time".into(), || notices().then_some(()));
    site.output(&counter(), "rain=132\n");
    assert_eq!(logged(&site, 4), ["1", "29", "12", "gap 4-4"]);
}

#[test]
fn an_old_copy_of_a_spool_signs_no_row_of_a_file_under_a_second_date() {
    let (site, gauge) = (Site::start(), format!("{GAUGE} --file rows --growing"));
    for (level, change) in (1..).zip(["true", "cp -r spool copy", "rm -r spool; mv copy spool"]) {
        site.shell(&format!("{change}; echo {} >> rows; echo 9 >> rows", timed(level)));
        assert!(complaints(&site, &gauge).contains("needs its own time"));
    }
    let readings = site.readings(4).into_iter().flat_map(|(_, entry)| Vec::from_iter(entry.readings()));
    let rows = readings.map(|it| format!("time={},{}", it.time_ms / 1_000, it.measurements[0]));
    assert_eq!(Vec::from_iter(rows), [1, 2, 3].map(timed));
}

#[test]
fn an_old_copy_of_a_spool_that_starts_in_an_outage_doubles_no_counters_rain() {
    for is_restarted in [false, true] {
        let mut site = put_copy_back_after("rain=130\n");
        site.nodes.fill_with(|| None);
        let mut gauge = site.spawn(&counter());
        gauge.type_line("rain=132,level=7");
        gauge.wait_for("waiting on disk");
        let gauge = Some(gauge).filter(|_| !is_restarted);
        restart_nodes(&mut site);
        let mut gauge = gauge.unwrap_or_else(|| site.spawn(&counter()));
        assert_eq!(logged(&site, 4), ["1", "29", "gap 3-3", "7"]);
        gauge.type_line("rain=135");
        assert_eq!(logged(&site, 5)[4], "3");
        assert!(site.read("spool/skipped").ends_with(",rain=31\n"));
    }
}

#[test]
fn an_outage_at_its_start_costs_a_counter_no_step_though_its_key_was_used_for_another_value() {
    let mut site = Site::start();
    site.run(&counter(), "rain=100\nrain=101\n");
    site.run("submit --key sensors/0.key battery=12", "");
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(&counter());
    gauge.type_line("rain=103");
    gauge.wait_for("waiting on disk");
    restart_nodes(&mut site);
    assert_eq!(logged(&site, 3), ["1", "12", "2"]);
}

/// The step's own number is free, so nothing but an earlier row's answer shows that the spool is a copy.
#[test]
fn such_a_copy_doubles_no_rain_behind_more_other_rows_than_it_has_missed() {
    for (options, levels) in [("", 1), ("", 5), (" --pack", 300)] {
        let mut site = put_copy_back_after("rain=130\n");
        site.nodes.fill_with(|| None);
        let mut gauge = site.spawn(&(counter() + options));
        gauge.type_line(&("level=7\n".repeat(levels) + "rain=132,battery=12\nrain=135"));
        gauge.wait_for("waiting on disk");
        restart_nodes(&mut site);
        let mut log = logged(&site, levels + 6);
        log.retain(|it| it != "7");
        log.iter_mut().filter(|it| it.starts_with("gap")).for_each(|it| it.truncate(3));
        assert_eq!(log, ["1", "29", "gap", "3", "gap", "12"], "{levels}");
        assert!(site.read("spool/skipped").ends_with(",rain=31\n"));
    }
}

#[test]
fn an_outage_at_its_start_costs_a_true_spool_no_step_behind_other_rows() {
    let mut site = Site::start();
    site.run(&counter(), "rain=100\nrain=101\n");
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(&counter());
    gauge.type_line("level=7\nrain=132\nlevel=8");
    gauge.wait_for("waiting on disk");
    restart_nodes(&mut site);
    assert_eq!(logged(&site, 4), ["1", "7", "31", "8"]);
}

/// The file takes many reads, and the lost spool had missed one of its rows.
#[test]
fn a_new_spool_logs_only_those_rows_of_its_file_that_the_log_lacks() {
    let site = Site::start();
    let give = |seconds: &mut dyn Iterator<Item = u64>| {
        let rows = seconds.map(|second| format!("{},1.{second}\n", 1_700_000_000 + second));
        site.write("rows.csv", &format!("time,level\n{}", String::from_iter(rows)));
        site.run(&format!("{GAUGE} --file rows.csv --pack"), "").lines().count()
    };
    assert_eq!(give(&mut (0..20_000).filter(|&second| second != 77)), 19_999);
    std::fs::remove_dir_all(site.path("spool")).expect("a spool");
    // One line is of the gap for that row.
    assert_eq!(give(&mut (0..20_002)), 4);
    assert_eq!(give(&mut (1..20_003)), 1);
}

#[test]
fn an_old_copy_of_a_spool_logs_none_of_a_files_later_rows_again() {
    let site = Site::start();
    let give = |last: usize| {
        site.write("rows.csv", &timed_lines(1..=last));
        site.run(&format!("{GAUGE} --file rows.csv"), "").lines().count()
    };
    give(1);
    site.shell("cp -r spool copy");
    give(2);
    site.shell("rm -r spool; mv copy spool");
    assert!(give(3) == 1, "a row is logged twice");
}

#[test]
fn a_new_spool_logs_no_row_again_of_a_file_that_has_its_newest_first() {
    let site = Site::start();
    let give = |last: usize| {
        site.shell("rm -rf spool");
        site.write("rows.csv", &String::from_iter(timed_lines(1..=last).split_inclusive('\n').rev()));
        site.run(&format!("{GAUGE} --file rows.csv"), "").lines().count()
    };
    assert_eq!([give(5), give(7), give(7)], [5, 2, 0]);
}

/// How many rows are signed of exports of 5, 7 and 7 minutes, each on a new spool. A flow is dated so long before its level.
fn signed_of_two_kinds(lag_s: i64, is_newest_first: bool) -> [usize; 3] {
    let site = Site::start();
    [5, 7, 7].map(|last| {
        let mut rows = Vec::from_iter((1..=last).map(|nth| {
            let time = 1_700_000_000 + 60 * nth;
            format!("time={time},level={nth}\ntime={},flow={nth}\n", time - lag_s)
        }));
        if is_newest_first {
            rows.reverse();
        }
        site.shell("rm -rf spool");
        site.write("rows.csv", &rows.concat());
        site.run(&format!("{GAUGE} --file rows.csv"), "").lines().count()
    })
}

#[test]
fn a_new_spool_logs_no_row_again_of_kinds_that_are_dated_seconds_apart() {
    assert_eq!(signed_of_two_kinds(5, false), [10, 4, 0]);
}

#[test]
fn a_new_spool_logs_no_row_again_of_two_kinds_with_the_newest_first() {
    assert_eq!(signed_of_two_kinds(0, true), [10, 4, 0]);
}

#[test]
#[should_panic(expected = "rows are logged twice")]
fn known_issue_a_new_spool_logs_no_row_again_of_a_file_whose_dates_fall_and_rise() {
    let signed = signed_of_two_kinds(-5, true);
    assert_eq!(signed[0], 10);
    assert_eq!(signed[1], 4, "rows are logged twice");
}

#[test]
fn a_new_spool_imports_no_step_of_a_counter_that_a_logged_one_holds() {
    let site = Site::start();
    let give = |minutes: &[u64]| {
        let rows = minutes.iter().map(|it| format!("time={},rain={}\n", 1_700_000_000 + 60 * it, 10 * it));
        site.shell("rm -rf spool");
        site.write("rows.csv", &String::from_iter(rows));
        let saved = site.output(&format!("{} --file rows.csv", counter()), "").stdout;
        String::from_utf8_lossy(&saved).matches("saved number").count()
    };
    assert_eq!([give(&[1, 2, 4, 5]), give(&[1, 2, 3, 4, 5, 6])], [3, 1]);
    assert_eq!(site.read("spool/skipped").lines().count(), 2);
}

#[test]
fn a_gauge_whose_key_is_revoked_takes_no_row() {
    let site = pilot();
    site.run(GAUGE, "level=1\n");
    enact(&site, "revoke gauge-0");
    assert!(site.fail(GAUGE, "level=2\n").contains("its key is revoked"));
    assert!(site.run("backlog spool --json", "").contains("\"waiting\":0"));
}

#[test]
fn a_new_spool_logs_no_row_again_though_the_log_ends_in_a_gap_or_an_import() {
    let site = Site::start();
    let give = |text: String| {
        site.shell("rm -rf spool");
        site.write("rows.csv", &text);
        String::from_utf8_lossy(&site.output(&format!("{GAUGE} --file rows.csv"), "").stdout)
            .matches("saved number")
            .count()
    };
    assert_eq!(give(timed_lines(1..=3) + "ERR 12\n"), 3);
    assert_eq!(give(timed_lines(1..=4)), 1);
    site.write("old.csv", "time=1500000000,level=9\n");
    site.run(&format!("{GAUGE} --file old.csv --import"), "");
    assert_eq!(give(timed_lines(1..=5)), 1);
}

#[test]
#[should_panic(expected = "a row is logged twice")]
fn known_issue_an_old_copy_that_starts_with_its_link_down_logs_no_row_of_its_file_again() {
    let mut site = Site::start();
    let command = format!("{GAUGE} --file rows.csv");
    site.write("rows.csv", &timed_lines(1..=1));
    site.run(&command, "");
    site.shell("cp -r spool copy");
    site.run(GAUGE, "battery=12\n");
    site.write("rows.csv", &timed_lines(1..=2));
    site.run(&command, "");
    site.shell("rm -r spool; mv copy spool");
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(&command);
    gauge.wait_for("waiting on disk");
    restart_nodes(&mut site);
    assert_eq!(gauge.exit_code(), Some(0));
    assert!(!gauge.has_said("saved number 4"), "a row is logged twice");
}

#[test]
fn a_new_spool_whose_file_corrects_the_logs_last_reading_signs_a_gap() {
    let (site, command) = (Site::start(), format!("{GAUGE} --file rows.csv"));
    for level in [1, 9] {
        site.shell("rm -rf spool");
        site.write("rows.csv", &format!("time=1700000000,level=1\ntime=1700000060,level={level}\n"));
        assert_eq!(site.output(&command, "").status.success(), level == 1);
    }
    let log = site.run("tail --once --from 0 --json", "");
    assert_eq!(Vec::from_iter(log.lines().map(|it| it.contains("\"gap\""))), [false, false, true]);
    // It may as well be a new offset's.
    assert!(std::fs::read_to_string(site.path("spool/skipped")).expect("a file").contains("level=9"));
}
