//! `tidewatch gauge` in a valley that is restored without the gauge's last readings.

use std::ops::RangeInclusive;

use tidewatch_proof::SensorId;

use crate::changes::{enact, pilot};
use crate::gauges::{GAUGE, counted, logged};
use crate::harness::{Program, Site};
use crate::restores::restore_by_the_archives_roster;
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
    gauge.wait_until_said("saved number 4 ");
    assert_eq!(logged(&guided.site, 3)[..3], ["1", "2", "3"]);
    assert_eq!(logged(&guided.site, 5)[3..], ["4", "gap 5-5"]);
}

/// A gauge is held up while no node of a restored valley runs. They then start with these settings, and it finds out.
fn meet_restored_valley(guided: &mut Guided, settings: &str) -> Program {
    guided.site.run(GAUGE, &dated(1..=1));
    guided.site.run("archive copy --once north", "");
    guided.site.run(GAUGE, &dated(2..=3));
    restore(guided);
    let site = &mut guided.site;
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| site.configure(node, settings));
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line(dated(4..=4).trim());
    gauge.wait_for("waiting on disk");
    (0..4).for_each(|node| site.start_node(node));
    gauge.wait_for("restored without numbers 2 to 3");
    gauge
}

/// It says so once a minute.
#[test]
fn a_gauge_that_is_held_up_notices_a_restore_before_it_says_so_again() {
    let lines = meet_restored_valley(&mut Guided::new(pilot()), "").lines();
    let before = lines.iter().take_while(|line| !line.contains("restored without"));
    assert_eq!(before.filter(|line| line.contains("waiting on disk")).count(), 1, "{lines:#?}");
}

#[test]
fn a_gauge_whose_token_has_lapsed_goes_on_after_a_restore() {
    let mut guided = Guided::new(pilot());
    guided.site.shell("umask 077; openssl rand -hex 16 > tokens");
    let gauge = meet_restored_valley(&mut guided, "tokens = '../tokens'");
    let site = &guided.site;
    gauge.wait_until_said("saved number 4 ");
    drop(gauge);
    // It ends only once it knows that the rows which it passes over are still in the log.
    site.run(GAUGE, &dated(1..=4));

    let network = site.valley.roster.params().network;
    let signed =
        |by: usize, up_to| hex::encode(site.valley.sensors[by].sign_question(&network, SensorId(0), up_to));
    for (question, status) in [
        (format!("0?up_to=9&signature={}", signed(0, 9)), "200"),
        (format!("0?up_to=3&signature={}", signed(0, 3)), "403"),
        (format!("0?up_to=9&signature={}", signed(0, 3)), "403"),
        (format!("0?up_to=9&signature={}", signed(1, 9)), "403"),
        (format!("1?up_to=9&signature={}", signed(0, 9)), "403"),
        (format!("0/readings?up_to=9&signature={}", signed(0, 9)), "401"),
        ("0?up_to=9&signature=".into(), "400"),
        ("0?up_to=9".into(), "401"),
    ] {
        let answer = site.curl(&format!("'http://{}/v1/sensors/{question}'", site.address(0)));
        assert!(answer.ends_with(status), "{question}: {answer}");
    }
}

/// The log reaches the gauge's last number again, and only the entries themselves would show the loss.
#[test]
fn a_lost_row_is_logged_again_though_its_number_was_used_after_the_restore() {
    let mut guided = Guided::new(pilot());
    guided.site.run(GAUGE, &dated(1..=1));
    guided.site.run("archive copy --once north", "");
    guided.site.run(GAUGE, &dated(2..=2));
    restore(&mut guided);
    guided.site.submit(0, "level=9");
    guided.site.run(GAUGE, &dated(1..=3));
    assert!(guided.site.run("tail --from 0 --once", "").contains("level=2"), "the lost row is missing");
}

#[test]
fn lost_rows_are_each_logged_once_whether_some_or_all_of_their_numbers_were_used_after_the_restore() {
    for used in [2, 6] {
        let mut guided = Guided::new(pilot());
        guided.site.run(GAUGE, &dated(1..=3));
        guided.site.run("archive copy --once north", "");
        guided.site.run(GAUGE, &dated(4..=8));
        restore(&mut guided);
        (0..used).for_each(|_| _ = guided.site.submit(0, "level=9"));
        (0..2).for_each(|_| _ = guided.site.run(GAUGE, &dated(1..=8)));
        let mut all = logged(&guided.site, 9 + used);
        all.retain(|it| it != "9" && !it.starts_with("gap"));
        all.sort();
        assert_eq!(all, counted(8));
    }
}

#[test]
fn a_gauge_with_no_token_ends_if_all_its_input_is_saved_though_its_key_was_used_elsewhere() {
    let mut site = Site::start();
    site.run(GAUGE, &dated(1..=3));
    site.submit(0, "level=9");
    site.shell("umask 077; openssl rand -hex 16 > tokens");
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| site.configure(node, "tokens = '../tokens'"));
    (0..4).for_each(|node| site.start_node(node));
    site.write("rows", &dated(1..=3));
    assert_eq!(site.spawn(&format!("{GAUGE} --file rows")).exit_code(), Some(0));
}

#[test]
fn a_gauge_that_packs_goes_on_after_a_restore() {
    let mut guided = Guided::new(pilot());
    let mut gauge = guided.site.spawn(&format!("{GAUGE} --pack"));
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    guided.site.run("archive copy --once north", "");
    gauge.type_line("2");
    gauge.wait_for("saved number 2 ");
    guided.site.nodes.fill_with(|| None);
    gauge.type_line("3\n4\n5\n6");
    gauge.wait_for("waiting on disk");
    restore(&mut guided);
    gauge.wait_for("saved a gap up to number 7 ");
    // Entries that seem to be on their way for so long hold the next rows back.
    std::thread::sleep(std::time::Duration::from_secs(11));
    gauge.type_line("8");
    gauge.wait_for("saved number 8 ");
}

#[test]
fn a_gauge_that_is_enrolled_again_after_a_restore_goes_on_at_its_next_start() {
    const CULVERT: &str = "gauge --key culvert.key --spool culvert --roster own.toml";
    let mut guided = Guided::new(pilot());
    let site = &guided.site;
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    for name in ["culvert", "other"] {
        site.write(
            &format!("{name}.toml"),
            &site.run(&format!("keygen sensor --key {name}.key --name {name}"), ""),
        );
    }
    enact(site, "add culvert.toml");
    site.write("own.toml", &site.read("roster.toml"));
    site.run(CULVERT, &dated(1..=1));
    let site = &mut guided.site;
    let mut gauge = site.spawn(CULVERT);
    gauge.type_line(dated(2..=2).trim());
    gauge.wait_for("saved number 2 ");
    site.nodes.fill_with(|| None);
    gauge.type_line(dated(3..=3).trim());
    gauge.wait_for("waiting on disk");
    drop(gauge);
    restore_by_the_archives_roster(&mut guided);
    let site = &guided.site;
    enact(site, "add other.toml");
    enact(site, "add culvert.toml");

    let next = site.output(CULVERT, &dated(4..=4));
    site.run(CULVERT, &dated(4..=4));
    let log = site.run("tail --from 0 --once --sensor culvert", "");
    assert!((1..=4).all(|level| log.matches(&format!("level={level}")).count() == 1), "{log}");
    assert!(next.status.success(), "its next start fails: {next:?}");
}
