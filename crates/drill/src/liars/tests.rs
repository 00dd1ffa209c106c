use crate::report::Report;
use crate::scenario::{Act, Choice, Overrides, Scenario};
use crate::sim::{self, Options};

/// Liars on the first `count` authors and then others, where they can do most harm.
fn scenario(nodes: usize, (count, act): (usize, Act), rest: &str) -> Scenario {
    let text =
        format!("name = 't'\nnodes = {nodes}\nliars = [{{ nodes = 1, act = ['{}'] }}]\n{rest}", act.name());
    let mut scenario = Scenario::parse(&text, &Overrides::default()).unwrap();
    // Set afterwards, since a file may not ask for more than f.
    scenario.liars[0].nodes = Choice::Key(count);
    scenario
}

fn simulate(scenario: &Scenario, real_signatures: bool) -> Report {
    sim::run(scenario, &Options { real_signatures, ..Options::default() }, &mut |_| {}).unwrap().report
}

/// But for the two that need nonces, which have tests of their own.
fn every_act() -> impl Iterator<Item = Act> {
    Act::KINDS
        .into_iter()
        .chain(Act::CONCERTED)
        .chain([Act::Swallow, Act::Abstain])
        .filter(|act| !matches!(act, Act::DropNonces | Act::FalseNonces))
}

/// A node returns late enough to fetch history, which gives `spoof` its occasion.
const NIGHT: &str = "
    seconds = 6
    pace_ms = 100
    load = { sensors = 40, period_ms = 500 }
    network = { loss = 0.1, uplink_mbit = 20 }
    event = [{ at = 1, do = 'kill', nodes = 1, for = 3 }]";

#[test]
fn f_liars_of_any_kind_find_occasions_and_break_no_promise() {
    for act in every_act() {
        for nodes in [4, 10] {
            let report = simulate(&scenario(nodes, ((nodes - 1) / 3, act), NIGHT), false);
            assert!(report.passed && report.faults[act.name()] > 0, "{report}");
        }
    }
}

/// In the night an old seal is occasion enough. Here no hello is lost, and the node is back before `spoof` misses it.
#[test]
fn spoof_gives_a_starting_node_a_false_answer() {
    let brief = NIGHT.replace("loss = 0.1", "loss = 0").replace("for = 3", "for = 1");
    for nodes in [4, 10] {
        let report = simulate(&scenario(nodes, ((nodes - 1) / 3, Act::Spoof), &brief), false);
        assert!(report.passed && report.faults[Act::Spoof.name()] > 0, "{report}");
    }
}

#[test]
fn what_liars_sign_fares_the_same_under_real_signatures() {
    for act in [Act::Equivocate, Act::Forge, Act::BadVotes] {
        let report = simulate(&Scenario { pace_ms: Some(250), ..scenario(4, (1, act), NIGHT) }, true);
        assert!(report.passed && report.faults[act.name()] > 0, "{report}");
    }
}

#[test]
fn all_kinds_at_once_break_no_promise_in_a_valley_with_collectors() {
    let rest =
        "seconds = 3\npace_ms = 250\nload = { sensors = 130 }\nnetwork = { loss = 0.1, uplink_mbit = 20 }";
    let mut scenario = scenario(130, (43, Act::Silent), rest);
    scenario.liars[0].act = Act::KINDS.to_vec();
    let report = simulate(&scenario, false);
    assert!(report.passed, "{report}");
}

#[test]
fn a_liar_behaves_until_its_time() {
    for act in every_act() {
        let mut scenario = scenario(4, (1, act), NIGHT);
        scenario.liars[0].from = 1000.0;
        assert_eq!(simulate(&scenario, false).faults[act.name()], 0, "{act:?}");
    }
}

#[test]
fn one_liar_too_many_forks_the_log_and_the_checker_sees_it() {
    for act in [Act::Equivocate, Act::Twin] {
        for (nodes, liars) in [(4, 2), (7, 3)] {
            let scenario = scenario(nodes, (liars, act), "seconds = 10\nload = { sensors = 200 }");
            for seed in 1..=4 {
                let report = simulate(&Scenario { seed, ..scenario.clone() }, false);
                assert!(!report.promises.one_order, "{report}");
            }
        }
    }
}

#[test]
fn requests_for_history_cannot_fill_a_thin_link() {
    let rest = "
        seconds = 20
        load = { sensors = 400 }
        network = { loss = 0.1, uplink_mbit = 10 }
        expect = { p99_ms = 10000 }";
    let report = simulate(&scenario(7, (2, Act::Flood), rest), false);
    assert!(report.passed, "{report}");
}

/// `starve` and `padding` are dismissed for waste within seconds, and after that they are no attack.
#[test]
fn starving_authors_that_keep_their_lanes_delay_no_reading() {
    let rest = "
        seconds = 8
        load = { sensors = 500 }
        network = { loss = 0.2, uplink_mbit = 50 }
        expect = { p99_ms = 3000 }";
    for act in [Act::LeanStarve, Act::LeanPadding] {
        let mut scenario = scenario(13, (2, act), rest);
        scenario.liars.push(scenario.liars[0].clone());
        scenario.liars[1].nodes = Choice::UpToF;
        let has_kept_lanes = |seed| {
            let mut terms = Vec::new();
            let mut note = |scene: sim::Scene| terms = scene.statuses().last().unwrap().1.terms;
            let scenario = Scenario { seed, ..scenario.clone() };
            let report = sim::run(&scenario, &Options::default(), &mut note).unwrap().report;
            assert!(report.passed && report.faults[act.name()] > 0, "{report}");
            terms[..2] == [0, 0]
        };
        assert!((1..=20).any(has_kept_lanes), "{act:?}");
    }
}
