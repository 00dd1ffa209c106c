//! A node whose host is short of processor time.

use tidewatch_protocol::vertex::body_bytes_max;
use tidewatch_protocol::{Input, Time};
use tidewatch_puppet::{PARAMS, Puppet, reading, slot};

use crate::{NEXT, certify_round, entered, has_voted_timeout, wait_until};

/// How long the node takes to enter the round after one that has closed.
fn period_ms(delay_ms: u64, meanwhile: impl Fn(&mut Puppet)) -> u64 {
    let mut node = entered();
    certify_round(&mut node, NEXT);
    node.handle(Input::PutOffRounds(Time::from_millis(delay_ms)));
    meanwhile(&mut node);
    wait_until(&mut node, |node| node.status().round > NEXT)
}

/// If it began before authors that are as slow as itself, it would time out on them.
#[test]
fn it_waits_twice_as_long_for_a_round_as_an_author_would() {
    assert_eq!(period_ms(600, |_| {}), period_ms(0, |_| {}) + 1200);
}

/// The quorum may need its vote, so a few full machines would otherwise slow the whole valley.
#[test]
fn it_keeps_the_usual_pace_if_one_author_does_and_no_author_can_hurry_it() {
    let write = |node: &mut Puppet| _ = node.propose((slot(NEXT + 1, 0), 0), Puppet::body(NEXT + 1, &[]));
    assert_eq!(period_ms(600, write), period_ms(0, |_| {}));
}

/// A lane that has lost its author carries nothing for three rounds.
#[test]
fn it_puts_off_no_round_that_leads_to_a_new_term() {
    let dismiss = |node: &mut Puppet| node.dismiss(slot(NEXT, 0));
    assert_eq!(period_ms(600, dismiss), period_ms(0, dismiss));
}

/// On a full machine the elections took the time that the late vertices had lacked, and the valley never caught up.
#[test]
fn it_gives_authors_longer() {
    let patience_ms = |delay_ms| {
        let mut node = entered();
        node.handle(Input::PutOffRounds(Time::from_millis(delay_ms)));
        wait_until(&mut node, |node| has_voted_timeout(node, 0))
    };
    assert!(patience_ms(2000) > patience_ms(0) + 1000);
}

/// So many authors write full vertices in a round.
fn fill(node: &mut Puppet, round: u64, lanes: u8) {
    let count = body_bytes_max(&PARAMS) / reading(0, 1).bytes().len() / 4;
    let entries =
        Vec::from_iter((0..4).flat_map(|sensor| (1..=count as u64).map(move |it| reading(sensor, it))));
    (0..lanes).for_each(|lane| _ = node.propose((slot(round, lane), 0), Puppet::body(round, &entries)));
}

/// Vertices are no larger in a long round, so the log would take fewer entries just when a flood brings more.
#[test]
fn it_puts_off_no_round_after_full_vertices() {
    let period_ms = |delay_ms| {
        let mut node = entered();
        fill(&mut node, NEXT, PARAMS.lanes);
        node.handle(Input::PutOffRounds(Time::from_millis(delay_ms)));
        wait_until(&mut node, |node| node.status().round > NEXT)
    };
    assert_eq!(period_ms(600), period_ms(0));
}

/// A slow node has the newest vertices late, and took their absence for a lull.
#[test]
fn it_puts_off_no_round_while_it_has_seen_only_the_full_vertices_before_the_newest() {
    let period_ms = |delay_ms| {
        let mut node = entered();
        fill(&mut node, NEXT, PARAMS.lanes);
        wait_until(&mut node, |node| node.status().round > NEXT);
        node.handle(Input::PutOffRounds(Time::from_millis(delay_ms)));
        wait_until(&mut node, |node| node.status().round > NEXT + 1)
    };
    assert_eq!(period_ms(600), period_ms(0));
}
