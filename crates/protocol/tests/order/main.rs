//! The ordering rule: one small DAG for each outcome, and a model check of all small DAGs.

mod model;

use std::collections::BTreeMap;

use tidewatch_proof::Round;
use tidewatch_protocol::order::Verdict::{Keep, Skip, Wait};
use tidewatch_protocol::order::{Edges, Known, OVERLAP, Verdict, View, decide, fast_path, lane_order};
use tidewatch_protocol::vote::{Lane, Lanes, Slot};

/// Rounds 6, 9, 12 and so on of two lanes. Lane 0 comes first in rounds 6 and 12, and lane 1 in round 9.
struct Drawn {
    rounds: Vec<Known>,
    edges: BTreeMap<Slot, Edges>,
}

const FIRST: Round = 6;

/// A word for each round and a letter for each lane: `c`ertified, co`m`mitted, `e`mpty, `p`assed,
/// `b`oth certified and passed, or `.` for nothing.
fn draw(picture: &str) -> Drawn {
    let known = |word: &str| {
        let lanes = |letters: &str| {
            (0..).zip(word.chars()).map(|(lane, is)| Lanes::from(letters.contains(is)) << lane).sum()
        };
        Known { certified: lanes("cmb"), empty: lanes("e"), committed: lanes("m"), passed: lanes("pb") }
    };
    Drawn { rounds: picture.split(' ').map(known).collect(), edges: BTreeMap::new() }
}

fn links(round: Round, lanes: Lanes) -> Edges {
    Edges { base: FIRST - 1, links: Some((round, lanes)) }
}

impl Drawn {
    fn with(mut self, (round, lane): (Round, Lane), edges: Edges) -> Self {
        self.edges.insert(Slot { round, lane }, edges);
        self
    }

    fn verdicts(&self) -> Vec<Verdict> {
        decide(self, FIRST).into_iter().map(|(_, verdict)| verdict).collect()
    }
}

impl View for Drawn {
    fn lanes(&self) -> u8 {
        2
    }

    fn known(&self, round: Round) -> Option<Known> {
        self.rounds.get((round.checked_sub(FIRST)? / OVERLAP) as usize).copied()
    }

    fn edges(&self, slot: Slot) -> Option<Edges> {
        self.edges.get(&slot).copied()
    }
}

#[test]
fn a_committed_slot_is_kept_and_an_empty_one_skipped_at_once() {
    assert_eq!(draw("me").verdicts(), [Keep, Skip]);
}

#[test]
fn no_other_certificate_decides_a_slot() {
    for picture in ["..", "cp", "bb"] {
        assert_eq!(draw(picture).verdicts(), [Wait, Wait], "{picture}");
    }
}

#[test]
fn a_slot_in_doubt_is_kept_exactly_when_its_anchor_links_it() {
    assert_eq!(draw("bb .m").with((9, 1), links(6, 0b01)).verdicts(), [Keep, Skip]);
    assert_eq!(draw(".. .m").with((9, 1), links(6, 0b10)).verdicts(), [Skip, Keep]);
}

#[test]
fn the_anchor_is_the_first_slot_that_is_not_skipped() {
    let second = |picture| draw(picture).with((9, 0), links(6, 0b01)).with((9, 1), links(6, 0b10));
    assert_eq!(second("bb mm").verdicts(), [Skip, Keep]);
    assert_eq!(second("bb me").verdicts(), [Keep, Skip]);
    assert_eq!(draw("bb ee m.").with((12, 0), links(6, 0b10)).verdicts(), [Skip, Keep]);
}

#[test]
fn an_undecided_anchor_is_waited_for() {
    assert_eq!(
        draw("bb mb").with((9, 0), links(6, 0b01)).with((9, 1), links(6, 0b10)).verdicts(),
        [Wait, Wait]
    );
}

#[test]
fn an_anchor_whose_vertex_is_missing_is_waited_for() {
    assert_eq!(draw("bb mm").with((9, 0), links(6, 0b01)).verdicts(), [Wait, Wait]);
}

#[test]
fn an_anchor_in_doubt_is_decided_by_its_own_anchor() {
    let dag = |lanes| {
        draw("bb mb m.")
            .with((9, 0), links(6, 0b01))
            .with((9, 1), links(6, 0b10))
            .with((12, 0), links(9, lanes))
    };
    assert_eq!(dag(0b11).verdicts(), [Skip, Keep]);
    assert_eq!(dag(0b01).verdicts(), [Keep, Skip]);
}

#[test]
fn an_anchor_says_nothing_of_the_rounds_under_its_base() {
    assert_eq!(draw("cc .m").with((9, 1), Edges { base: 6, links: None }).verdicts(), [Wait, Wait]);
}

#[test]
fn a_round_is_foreseen_only_when_each_slot_is_empty_or_certified_and_not_passed() {
    let foreseen = ["cm", "ce", "cb", "cp", "c."].map(|picture| fast_path(&draw(picture), FIRST));
    assert_eq!(foreseen, [Some(0b11), Some(0b01), None, None, None]);
}

#[test]
fn every_link_and_every_omission_needs_its_certificate() {
    let is_justified = |picture, edges: Edges| edges.are_justified(&draw(picture), 12, FIRST - 1);
    assert!(is_justified(".. cp", links(9, 0b01)) && is_justified(".. cb", links(9, 0b11)));
    assert!(!is_justified(".. cp", links(9, 0b11)) && !is_justified(".. cc", links(9, 0b01)));
    assert!(is_justified("ce ep", links(6, 0b01)) && !is_justified("ce ec", links(6, 0b01)));
    let none = Edges { base: FIRST - 1, links: None };
    assert!(is_justified("pe ep", none) && !is_justified("me ep", none));
}

#[test]
fn a_checkers_own_seal_excuses_no_edge() {
    assert!(!Edges { base: 5, links: None }.are_justified(&draw("mm"), 9, 6));
    assert!(Edges { base: 6, links: None }.are_justified(&draw("mm"), 9, 6));
    assert!(!Edges { base: 6, links: None }.are_justified(&draw("mm"), 9, 5));
}

/// Liars named the round before as their base, so that no round could be echoed until the last had been sealed.
#[test]
fn a_base_in_the_two_rounds_before_needs_only_the_seal_of_the_third() {
    let edges = Edges { base: 8, links: None };
    assert_eq!([5, 6].map(|sealed| edges.are_justified(&draw("mm"), 9, sealed)), [false, true]);
}

#[test]
fn an_author_links_all_that_is_certified_once_the_round_is_closed() {
    assert_eq!(Edges::choose(&draw("cb"), 9, 5), Some(links(6, 0b11)));
    assert_eq!(Edges::choose(&draw("mp ep"), 12, 5), Some(links(6, 0b01)));
    assert_eq!(Edges::choose(&draw("c."), 9, 5), None);
}

#[test]
fn each_lane_comes_first_in_turn() {
    let firsts = [4, 7, 10, 13].map(|round| lane_order(round, 3).next().unwrap());
    assert_eq!(firsts, [1, 2, 0, 1]);
}
