//! `tidewatch gauge` in a valley that is restored without the gauge's last readings.

use std::ops::RangeInclusive;

use crate::changes::pilot;
use crate::gauges::{GAUGE, logged};
use crate::retention::Guided;

fn dated(levels: RangeInclusive<u32>) -> String {
    levels.map(|level| format!("time={},level={level}\n", 1_700_000_000 + level)).collect()
}

fn restore(guided: &mut Guided) {
    guided.site.nodes.fill_with(|| None);
    guided.restore();
}

#[test]
fn lost_rows_that_are_given_again_with_no_new_one_are_in_the_log_when_the_gauge_ends() {
    let mut guided = Guided::new(pilot());
    guided.site.run(GAUGE, &dated(1..=2));
    guided.site.run("archive copy --once north", "");
    guided.site.run(GAUGE, &dated(3..=4));
    restore(&mut guided);
    let output = guided.site.output(GAUGE, &dated(1..=4));
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("restored without numbers 3 to 4"));
    assert!(String::from_utf8_lossy(&output.stdout).contains("saved number 4 "));
    guided.site.run(GAUGE, &dated(1..=5));
    assert_eq!(logged(&guided.site, 6), ["1", "2", "3", "4", "gap 5-5", "5"]);
}

#[test]
fn a_running_gauge_logs_lost_rows_without_times_again_before_those_that_have_waited() {
    let mut guided = Guided::new(pilot());
    let mut gauge = guided.site.spawn(GAUGE);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    guided.site.run("archive copy --once north", "");
    gauge.type_line("2\n3");
    gauge.wait_for("saved number 3 ");
    guided.site.nodes.fill_with(|| None);
    gauge.type_line("4");
    restore(&mut guided);
    gauge.wait_for("restored without numbers 2 to 3");
    gauge.wait_for("saved number 4 ");
    assert_eq!(logged(&guided.site, 3)[..3], ["1", "2", "3"]);
    assert_eq!(logged(&guided.site, 5)[3..], ["4", "gap 5-5"]);
}
