//! `tidewatch gauge` with rain, on a spool that is new or is an old copy.

use crate::gauges::{GAUGE, logged};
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

/// The log then ends as it does if the key was used elsewhere.
#[test]
#[should_panic(expected = "rain is signed again")]
fn known_issue_an_old_copy_of_a_spool_doubles_no_counters_rain_though_the_last_reading_has_none() {
    let site = put_copy_back_after("rain=130\nbattery=12\n");
    site.output(&counter(), "rain=132\n");
    assert_ne!(logged(&site, 4)[3], "31", "rain is signed again");
}

#[test]
#[should_panic(expected = "a row is logged again")]
fn known_issue_an_old_copy_of_a_spool_doubles_no_row_of_a_file_without_times() {
    let (site, gauge) = (Site::start(), format!("{GAUGE} --file rows --growing"));
    for change in [
        "echo rain=1 > rows",
        "cp -r spool copy; echo rain=2 >> rows",
        "rm -r spool; mv copy spool; echo rain=3 >> rows",
    ] {
        site.shell(change);
        site.run(&gauge, "");
    }
    assert_ne!(logged(&site, 3)[2], "2", "a row is logged again");
}
