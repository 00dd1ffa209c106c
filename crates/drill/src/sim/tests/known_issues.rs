//! Open misses of the promises about time. Each test asserts the promise, and is expected to fail under its [`Ceiling`].
//! The README's known issues lead to their causes.
//!
//! Any change of timing deals the seeds anew. So most tests have enough seeds that one is all but sure to miss, and stops
//! at the first batch in which one does. Where a file seldom misses, its test makes it harsher, within the promise's terms.

use std::ops::Range;
use std::path::Path;

use super::ceiling::Ceiling;
use super::*;
use crate::report::Report;

/// Enough seeds where a third or more miss, and where one in eight does.
pub(super) const OFTEN: u64 = 31;
const SOMETIMES: u64 = 127;

pub(super) fn shipped(name: &str) -> Scenario {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Scenario::read(&file, &Overrides::default()).unwrap()
}

/// The most seeds that run side by side.
const BATCH_MAX: u64 = 16;

/// Whether a promise of time was missed. A violation that is not `known` fails the test in words that are not expected.
pub(super) fn is_late(report: &Report, known: &[&str]) -> bool {
    let is_known = |what: &String| what.starts_with("timely: ") && known.iter().any(|it| what.contains(it));
    assert!(report.violations.iter().all(is_known), "this is no known issue: {report}");
    !report.passed
}

/// The seeds from `first` to at least `last`, in batches that double in size. Each batch is judged whole, so that the
/// verdict is the same on every machine.
pub(super) fn batches(first: u64, last: u64) -> impl Iterator<Item = Range<u64>> {
    let from = |first: u64| first..first + first.min(BATCH_MAX);
    std::iter::successors(Some(from(first)), move |batch| Some(from(batch.end)))
        .take_while(move |batch| batch.start <= last)
}

/// Runs seeds 1 to `seeds`. A reading that is never saved is worse than a late one, and is no known issue here.
pub(super) fn assert_timely_with(scenario: &Scenario, options: &Options, seeds: u64) {
    let report = |seed| simulate(&Scenario { seed, ..scenario.clone() }, options).report;
    for batch in batches(1, seeds) {
        let mut late = Vec::from_par_iter(batch.into_par_iter().map(report));
        late.retain(|report| is_late(report, &["over the limit"]));
        assert!(late.is_empty(), "a promise of time is missed: {}", late[0]);
    }
}

fn assert_timely(name: &str, seeds: u64, ceiling: Ceiling) {
    ceiling.assert_timely(&shipped(&format!("known-issues/{name}")), &Options::default(), seeds);
}

fn assert_timely_if(name: &str, ceiling: Ceiling, harshen: impl Fn(&mut Scenario)) {
    let mut scenario = shipped(name);
    harshen(&mut scenario);
    ceiling.assert_timely(&scenario, &Options::default(), SOMETIMES);
}

#[test]
#[should_panic(expected = "this is no known issue")]
fn a_fork_does_not_pass_for_a_late_reading() {
    let rest = "
        load = { sensors = 200 }
        liars = [{ nodes = 1, act = ['equivocate'] }]
        expect = { p99_ms = 1 }";
    let mut forked = scenario(4, 10, rest);
    // Set afterwards, since a file may not ask for more than f.
    forked.liars[0].nodes = Choice::Key(2);
    assert_timely_with(&forked, &Options::default(), 1);
}

#[test]
fn jitter_that_is_yet_to_be_measured_is_no_queue() {
    let mut jittery = shipped("first-jitter");
    (jittery.network.loss, jittery.network.jitter_ms) = (0.2, 300.0);
    assert_timely_with(&jittery, &Options::default(), SOMETIMES);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_quorum_that_comes_to_need_a_far_node_is_timely() {
    let ceiling = Ceiling { seeds: 7, late: 3, ms: 4500 };
    assert_timely_if("known-issues/satellite-one", ceiling, |it| it.network.loss = 0.2);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_quorum_that_always_needs_a_far_node_is_timely() {
    let ceiling = Ceiling { seeds: 7, late: 6, ms: 6300 };
    assert_timely("satellite-three", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_squall_that_kills_the_authors_is_weathered_in_time() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 4400 };
    assert_timely("deadly-squall", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_quorum_that_needs_a_laggard_is_timely() {
    let ceiling = Ceiling { seeds: 2, late: 2, ms: 5500 };
    assert_timely("needed-laggard", OFTEN, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_authors_change_in_time_on_long_round_trips() {
    let ceiling = Ceiling { seeds: 7, late: 7, ms: 5500 };
    assert_timely("all-far", OFTEN, ceiling);
}

/// A rare miss says little in a few seeds, so this holds the mean too: 50 ms more in every run would fail it.
#[test]
fn authors_that_die_soon_after_a_pause_are_seldom_replaced_late() {
    let (scenario, seeds) = (shipped("pause-then-death"), 5 * OFTEN);
    let report = |seed| simulate(&Scenario { seed, ..scenario.clone() }, &Options::default()).report;
    let reports = Vec::from_par_iter((1..=seeds).into_par_iter().map(report));
    let late = reports.iter().filter(|report| is_late(report, &["over the limit"]));
    let misses = Vec::from_iter(late.map(|report| report.saved_ms.p99));
    assert!(misses.len() <= 5 && misses.iter().all(|&ms| ms <= 3500), "these miss: {misses:?}");
    let mean_ms = reports.iter().map(|report| u64::from(report.saved_ms.p99)).sum::<u64>() / seeds;
    assert!(mean_ms <= 2570, "the mean of the p99s is {mean_ms} ms");
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_authors_that_die_soon_after_a_pause_are_replaced_within_3100_ms() {
    let mut scenario = shipped("pause-then-death");
    scenario.expect.p99_ms = Some(3100.0);
    assert_timely_with(&scenario, &Options::default(), 1023);
}

/// About one seed in 80 misses.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_authors_that_die_soon_after_a_pause_are_replaced_in_time() {
    let ceiling = Ceiling { seeds: 15, late: 2, ms: 3300 };
    ceiling.assert_timely(&shipped("pause-then-death"), &Options::default(), OFTEN);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_authors_that_die_soon_after_two_pauses_are_replaced_in_time() {
    let ceiling = Ceiling { seeds: 7, late: 2, ms: 3500 };
    assert_timely("pauses-then-death", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_authors_that_keep_pausing_beside_a_liar_serve_readings_in_time() {
    let ceiling = Ceiling { seeds: 7, late: 6, ms: 4200 };
    assert_timely("pauses-beside-an-ouster", SOMETIMES, ceiling);
}

/// About one seed in 80 misses. None of 255 does if the liar only ousts.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_liar_that_shows_its_ticket_to_one_node_delays_no_reading() {
    let ceiling = Ceiling { seeds: 15, late: 3, ms: 5200 };
    let rest = "
        load = { sensors = 30 }
        network = { loss = 0.2, delay_ms = [100, 130] }
        liars = [{ nodes = 1, act = ['whisper'] }]
        event = [{ at = 2, do = 'pause', nodes = 'key:1', for = 1.5, every = 3, times = 6 }]
        expect = { p99_ms = 3000 }";
    ceiling.assert_timely(&scenario(7, 22, rest), &Options::default(), 1023);
}

#[test]
fn an_ambush_on_short_paths_seldom_delays_a_reading() {
    Ceiling { seeds: OFTEN, late: 1, ms: 3300 }
        .assert_kept(&shipped("known-issues/small-ambush"), &Options::default());
}

/// Longer paths stand in for the lag of a large valley.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_an_ambush_delays_no_reading() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 5500 };
    assert_timely_if("known-issues/small-ambush", ceiling, |it| it.network.delay_ms = [15.0, 50.0]);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_lurking_authors_delay_no_reading() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 4400 };
    assert_timely("small-lurk", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_an_attacker_with_foresight_delays_no_reading() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 6500 };
    assert_timely("small-foresight", OFTEN, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_sniper_delays_no_reading() {
    let ceiling = Ceiling { seeds: 7, late: 4, ms: 3300 };
    assert_timely("small-sniper", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_siege_delays_no_reading() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 4400 };
    assert_timely("small-siege", OFTEN, ceiling);
}

#[test]
fn a_backlog_on_thin_links_delays_no_later_reading() {
    assert_timely_with(&shipped("thin-backlog"), &Options::default(), 2 * SOMETIMES);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_all_gauges_at_once_are_timely_on_thin_links() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 5000 };
    assert_timely_if("known-issues/flood-at-once", ceiling, |it| it.network.delay_ms = [60.0, 100.0]);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_strikes_on_the_authors_delay_no_reading_on_thin_links() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 5200 };
    assert_timely("thin-strikes", OFTEN, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_starving_delays_no_reading_on_thin_links() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 6600 };
    assert_timely("thin-starve", OFTEN, ceiling);
}

#[test]
fn starving_and_late_relays_delay_no_reading_of_a_light_load_on_thin_links() {
    assert_timely_with(&shipped("known-issues/tardy-starve"), &Options::default(), SOMETIMES);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_starving_and_late_relays_delay_no_reading_on_thin_links() {
    let ceiling = Ceiling { seeds: 15, late: 4, ms: 5300 };
    assert_timely_if("known-issues/tardy-starve", ceiling, |it| {
        (it.load.sensors, it.network.loss) = (600, 0.2)
    });
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_starving_within_the_allowance_delays_no_reading_on_cellular_links() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 4000 };
    assert_timely("lean-starve", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_padding_within_the_allowance_delays_no_reading_on_cellular_links() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 5100 };
    assert_timely("lean-padding", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_liars_that_strike_in_turn_delay_no_reading() {
    let ceiling = Ceiling { seeds: 15, late: 5, ms: 4500 };
    assert_timely("in-turn", SOMETIMES, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_vertices_based_on_an_unsealed_round_delay_no_reading() {
    let ceiling = Ceiling { seeds: 15, late: 2, ms: 4200 };
    let mut false_base = shipped("false-base");
    false_base.network.delay_ms = [100.0, 140.0];
    // About one seed in a hundred misses.
    ceiling.assert_timely(&false_base, &Options::default(), 2047);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_calls_far_ahead_delay_no_reading() {
    let ceiling = Ceiling { seeds: 15, late: 12, ms: 5000 };
    assert_timely_if("far-call", ceiling, |it| it.network.delay_ms = [100.0, 140.0]);
}

#[test]
fn a_false_clock_seldom_delays_readings_on_full_links() {
    let (scenario, options) = (shipped("full-false-clock"), Options::default());
    let late = Ceiling { seeds: SOMETIMES, late: 2, ms: 3800 }.assert_kept(&scenario, &options);
    late.iter().for_each(|report| assert!(report.saved_ms.p99 <= 6400, "{report}"));
}

/// With a fifth lost, about one seed in a hundred misses, and takes up to 8 s.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_false_clock_delays_no_reading_on_full_links() {
    let ceiling = Ceiling { seeds: 7, late: 1, ms: 4500 };
    assert_timely_if("full-false-clock", ceiling, |it| it.network.loss = 0.2);
}

#[test]
fn a_liar_cannot_oust_correct_authors_where_the_quorum_needs_a_far_node() {
    assert_timely_with(&shipped("far-ouster"), &Options::default(), SOMETIMES);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_liar_cannot_oust_correct_authors_where_the_quorum_needs_a_satellite() {
    let ceiling = Ceiling { seeds: 7, late: 6, ms: 5000 };
    assert_timely_if("far-ouster", ceiling, |it| {
        let Effect::Weather(weather) = &mut it.events[0].effect else { unreachable!() };
        weather.delay_ms = Some([300.0, 300.0]);
    });
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_liars_that_split_every_election_and_every_echo_delay_no_reading() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 6600 };
    assert_timely("rip", OFTEN, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_five_nodes_on_radio_modems_are_timely_under_a_rising_load() {
    let ceiling = Ceiling { seeds: 7, late: 4, ms: 5500 };
    assert_timely_if("known-issues/rising-hamlet", ceiling, |it| it.load.sensors = 280);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_node_that_loses_its_bandwidth_serves_readings_in_time() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 5200 };
    assert_timely_if("known-issues/flapping", ceiling, |it| {
        let Effect::Weather(weather) = &mut it.events[1].effect else { unreachable!() };
        weather.uplink_mbit = Some(0.5);
    });
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_node_of_a_large_valley_that_loses_its_bandwidth_serves_readings_in_time() {
    let ceiling = Ceiling { seeds: 1, late: 1, ms: 2750 };
    assert_timely_if("known-issues/large-and-thin", ceiling, |it| {
        let Effect::Weather(weather) = &mut it.events[0].effect else { unreachable!() };
        weather.uplink_mbit = Some(0.35);
    });
}

#[test]
fn an_author_of_a_large_valley_that_dies_as_a_storm_ends_is_replaced_in_time() {
    assert_timely_with(&shipped("large-storm"), &Options::default(), OFTEN);
}

/// About three seeds in ten miss. None of 31 does if the storm lasts a second, or if the liar is silent.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_an_author_that_answers_and_writes_nothing_as_a_storm_ends_is_replaced_in_time() {
    let ceiling = Ceiling { seeds: 7, late: 5, ms: 5000 };
    let rest = "
        lanes = 1
        load = { sensors = 10 }
        liars = [{ nodes = 1, act = ['idle'] }]
        event = [{ at = 2, do = 'pause', nodes = 'key:1', for = 0.1, every = 0.05, times = 1200 }]
        expect = { p99_ms = 3000, excuse = [[0, 62.1]] }";
    ceiling.assert_timely(&scenario(7, 70, rest), &Options::default(), SOMETIMES);
}

#[test]
fn an_author_that_dies_as_a_storm_ends_is_replaced_in_time() {
    assert_timely_with(&shipped("end-of-a-storm"), &Options::default(), SOMETIMES);
}

#[test]
fn gauges_on_slow_radio_links_are_timely() {
    assert_timely_with(&shipped("slow-radio"), &Options::default(), OFTEN);
}

#[test]
fn radio_gauges_let_slow_processors_recover_from_a_pause() {
    let options = Options { cpu_factor: 46.0, ..Options::default() };
    assert_timely_with(&shipped("radio-pause"), &options, OFTEN);
}

#[test]
fn radio_gauges_seldom_keep_slower_processors_late_30_s_after_a_pause() {
    let mut paused = shipped("radio-pause");
    paused.expect.excuse = vec![[0.0, 35.0]];
    let options = Options { cpu_factor: 48.0, ..Options::default() };
    Ceiling { seeds: 15, late: 3, ms: 9000 }.assert_kept(&paused, &options);
}

/// Nearly half of the seeds miss. On processors that are 8% faster, hardly any does.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_radio_gauges_let_still_slower_processors_recover_within_30_s_of_a_pause() {
    let ceiling = Ceiling { seeds: 7, late: 5, ms: 9000 };
    let mut paused = shipped("radio-pause");
    paused.expect.excuse = vec![[0.0, 35.0]];
    ceiling.assert_timely_times(4, &paused, &Options { cpu_factor: 52.0, ..Options::default() });
}

#[test]
fn radio_gauges_are_timely_soon_after_an_outage() {
    assert_timely_with(&shipped("radio-outage"), &Options::default(), OFTEN);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_bare_quorum_with_laggards_resumes_in_time() {
    let ceiling = Ceiling { seeds: 7, late: 5, ms: 6000 };
    assert_timely("far-regroup", OFTEN, ceiling);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_bare_quorum_on_slow_processors_saves_its_backlog_in_time() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 26_000 };
    let options = Options { cpu_factor: 32.0, ..Options::default() };
    ceiling.assert_timely(&shipped("known-issues/slow-regroup"), &options, OFTEN);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_four_nodes_on_radio_modems_are_timely() {
    let ceiling = Ceiling { seeds: 3, late: 2, ms: 6000 };
    assert_timely_if("hamlet", ceiling, |it| {
        (it.network.loss, it.load.sensors, it.expect.sent_kb_per_s) = (0.2, 400, None);
    });
}

/// The file itself allows 4.8 s, which is six of its syncs.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_quorum_that_needs_a_slow_disk_is_timely() {
    let ceiling = Ceiling { seeds: 2, late: 2, ms: 8000 };
    let mut slow_quorum = Scenario { seconds: 15.0, ..shipped("slow-quorum") };
    slow_quorum.expect.p99_ms = Some(3000.0);
    ceiling.assert_timely(&slow_quorum, &Options::default(), OFTEN);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_burst_on_too_few_cores_is_timely() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 8600 };
    let sharing = Some(Sharing::new(NonZero::<usize>::MIN, 0.5));
    ceiling.assert_timely(&shipped("known-issues/burst"), &Options { sharing, ..Options::default() }, OFTEN);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_surge_on_slow_processors_is_timely() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 6100 };
    let options = Options { cpu_factor: 16.0, ..Options::default() };
    ceiling.assert_timely(&shipped("known-issues/surge"), &options, OFTEN);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_nodes_that_carry_a_load_recover_from_a_stall_under_it() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 11_400 };
    let (stalled, options) =
        (shipped("known-issues/slow-recovery"), Options { cpu_factor: 44.0, ..Options::default() });
    let calm = simulate(&Scenario { events: Vec::new(), ..stalled.clone() }, &options).report;
    assert!(calm.passed, "the load alone is too much: {calm}");
    ceiling.assert_timely(&stalled, &options, OFTEN);
}

/// The cheapest seeds come first. The third is the first to miss, and saves about 310,000 of its 355,000 readings.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_the_largest_backlogs_of_the_swarm_drain_in_time() {
    for seed in [2_025_801, 167_477, 11_029_221, 10_723_311, 2_029_930] {
        let trial = Trial::draw(seed, Valleys::default());
        let report = simulate(&trial.scenario, &trial.options).report;
        let known = ["a connected quorum left", "never saved"];
        let is_within = report.readings.saved >= report.readings.signed.min(250_000);
        assert!(is_within, "a known miss has grown: {report}");
        assert!(!is_late(&report, &known), "a promise of time is missed: {report}");
    }
}
