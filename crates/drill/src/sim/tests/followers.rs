//! Light followers. In spells, every liar's node withholds their rows, repeats old answers, or says nothing.

use super::*;

fn follow(nodes: usize, seconds: u32, rest: &str) -> Report {
    let report = simulate(&scenario(nodes, seconds, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
    report
}

#[test]
fn readings_reach_light_followers_though_a_third_of_the_nodes_lie_to_them() {
    let rest = "
        load = { sensors = 40, period_ms = 1000, followers = 32 }
        network = { loss = 0.2 }
        liars = [{ nodes = 5, act = ['false-nonces'] }]
        expect = { followed_p99_ms = 3000, follower_kbit_per_s = 20 }";
    let report = follow(16, 20, rest);
    assert!(
        report.followers.is_some_and(|it| it.reached_ms.p50 > 0 && it.view_age_ms.p99 < 5_000),
        "{report}"
    );
}

#[test]
fn light_followers_go_on_after_an_outage_and_miss_nothing() {
    let rest = "
        load = { sensors = 6, followers = 4 }
        event = [{ at = 5, do = 'kill', nodes = 4, for = 70 }]
        expect = { followed_p99_ms = 3000, follower_kbit_per_s = 20, excuse = [[0, 85]] }";
    let report = follow(7, 100, rest);
    assert!(report.followers.is_some_and(|it| it.reached_ms.p50 > 0), "{report}");
}
