//! A node whose host is short of processor time.

use tidewatch_protocol::{Input, Time};
use tidewatch_puppet::{Puppet, slot};

use crate::{NEXT, certify_round, entered, wait_until};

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
