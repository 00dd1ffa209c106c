//! A node tells where its log ends only once that log holds the mark of a nonce that was drawn after the question.

use tidewatch_proof::{Entry, Hash, LogState, Mark, NodeId, NonceStep, NonceTree, Round};
use tidewatch_protocol::message::{Message, Path};
use tidewatch_protocol::vertex::{Body, Extras};
use tidewatch_protocol::vote::{Lane, Stage, Statement};
use tidewatch_protocol::{Input, Phase};
use tidewatch_puppet::{Disk, PARAMS, Puppet, author, head, slot};

use crate::{JOINED, NEXT, has_voted_timeout, wait_until};

/// A node in a resting valley, and that valley's log.
struct Valley {
    node: Puppet,
    round: Round,
    log: Vec<Entry>,
    state: LogState,
}

impl Valley {
    fn new() -> Self {
        let mut node = Puppet::start_busy_until(JOINED, Disk::default());
        node.welcome(0);
        (1..=JOINED).for_each(|round| node.seal_round(round, &[], &[]));
        node.said.clear();
        Self { node, round: JOINED, log: Vec::new(), state: LogState::default() }
    }

    /// Hands in a nonce, and returns the root that the node offers for it.
    fn ask(&mut self, byte: u8) -> Hash {
        self.node.handle(Input::Nonce([byte; 32]));
        self.node.wait_ms(25);
        self.offers().last().expect("it has made an offer")
    }

    fn offers(&self) -> impl Iterator<Item = Hash> {
        self.node
            .said
            .iter()
            .filter_map(|(_, said)| if let Message::Nonces(root) = said { Some(*root) } else { None })
    }

    /// The valley logs a round whose authors all carry this root, unknown to the node. Returns the first lane's path.
    fn log_round(&mut self, root: Hash) -> Path {
        self.round += 1;
        let (tree, mut entries) =
            (NonceTree::new(vec![root; PARAMS.lanes.into()]).expect("there are lanes"), Vec::new());
        let mark = Mark { round: self.round, roster: PARAMS.network, nonces: tree.root(), ..Mark::default() };
        self.state.end_round(self.log.len() as u64, &mut entries, mark, &PARAMS.network);
        self.log.extend(entries);
        Path { root, mark: self.log.len() as u64 - 1, steps: tree.steps(0).collect() }
    }

    fn show_vertices(&mut self, round: Round, root: Hash) {
        for lane in 0..PARAMS.lanes {
            let extras = Some(Extras { nonces: Some(root), ..Extras::default() });
            let digest =
                self.node.propose((slot(round, lane), 0), Body { extras, ..Puppet::body(round, &[]) });
            self.node.certify_slot(Stage::Ready, slot(round, lane), Some(digest));
        }
    }

    fn show_seal(&mut self, round: Round, path: &Path) {
        self.node.certify(Statement::Seal(head(round, &self.log[..=path.mark as usize])));
    }

    /// The same, and the node logs it too.
    fn seal_round(&mut self, root: Hash) -> Path {
        let path = self.log_round(root);
        self.show_vertices(self.round, root);
        self.show_seal(self.round, &path);
        assert_eq!(self.node.status().log_size, path.mark + 1);
        path
    }

    fn send(&mut self, lane: Lane, path: Path) {
        self.node.hear(holder(lane), &Message::Path(path)).expect("no path is rejected");
    }

    fn is_proved(&self, byte: u8) -> bool {
        let proof = self.node.view().proved.and_then(|proved| proved.proof_of(&[byte; 32]));
        proof.inspect(|proof| assert!(proof.verify_paths(&[byte; 32]).is_ok(), "a false proof")).is_some()
    }
}

fn holder(lane: Lane) -> NodeId {
    author(slot(NEXT, lane), 0)
}

/// The root of other nodes' nonces.
const OTHERS: Hash = [0xee; 32];

#[test]
fn a_nonce_goes_to_every_author_begins_a_round_at_once_and_is_proved_by_its_path() {
    let mut valley = Valley::new();
    let root = valley.ask(1);
    assert!((0..PARAMS.lanes).all(|lane| valley.node.said.contains(&(holder(lane), Message::Nonces(root)))));
    assert_eq!(valley.node.status().round, NEXT);
    let path = valley.seal_round(root);
    assert!(!valley.is_proved(1));
    valley.send(0, path);
    assert!(valley.is_proved(1));
}

/// The peers that show them are liars, or were cut off a moment after this node.
#[test]
fn old_seals_that_come_one_by_one_prove_no_nonce_whatever_paths_come_with_them() {
    for stay_away in [Puppet::pause_ms, Puppet::wait_ms] {
        let mut valley = Valley::new();
        stay_away(&mut valley.node, 10_000);
        for _ in 0..20 {
            let root = valley.ask(1);
            let path = valley.seal_round(OTHERS);
            valley.send(0, Path { root, ..path.clone() });
            valley.send(1, path);
            assert_eq!(valley.node.view().proved, None);
            valley.node.wait_ms(400);
        }
    }
}

/// Its round may have been sealed before the later client came.
#[test]
fn a_path_that_was_held_back_or_is_replayed_does_nothing_for_a_later_client() {
    for later_ms in [1, 3_000] {
        let mut valley = Valley::new();
        let first = valley.ask(1);
        let path = valley.seal_round(first);
        valley.node.wait_ms(later_ms);
        let second = valley.ask(2);
        (0..2).for_each(|lane| valley.send(lane, path.clone()));
        assert_eq!([1, 2].map(|byte| valley.is_proved(byte)), [true, false]);
        assert!(valley.node.status().round > NEXT, "the next round does not begin by itself");
        let path = valley.seal_round(second);
        valley.send(0, path);
        assert!(valley.is_proved(2));
    }
}

#[test]
fn a_seal_whose_entries_the_log_lacks_proves_no_nonce() {
    let mut valley = Valley::new();
    let root = valley.ask(1);
    let path = valley.log_round(root);
    valley.show_seal(NEXT, &path);
    valley.send(0, path);
    assert_eq!((valley.node.status().phase, valley.is_proved(1)), (Phase::Serving, false));
    valley.show_vertices(NEXT, root);
    assert!(valley.is_proved(1));
}

#[test]
fn a_log_that_stays_nearly_5_s_behind_proves_each_nonce_as_it_gets_there() {
    let (mut valley, mut paths) = (Valley::new(), Vec::new());
    for byte in 1..=120 {
        let root = valley.ask(byte);
        paths.push(valley.log_round(root));
        valley.send(0, paths[paths.len() - 1].clone());
        if let Some(old) = byte.checked_sub(45).filter(|&old| old > 0) {
            let (round, path) = (JOINED + Round::from(old), &paths[usize::from(old) - 1]);
            valley.show_vertices(round, path.root);
            valley.show_seal(round, path);
            assert!(valley.is_proved(old) && !valley.is_proved(old + 1), "{old}");
        }
        valley.node.wait_ms(75);
    }
}

#[test]
fn a_liars_path_does_not_keep_a_true_one_out_and_the_node_asks_each_author() {
    let lies: [fn(Path) -> Path; 3] = [
        |path| Path { mark: u64::MAX, ..path },
        |path| Path { mark: 0, ..path },
        |path| Path { steps: vec![NonceStep::Left(OTHERS); 30], ..path },
    ];
    for lie in lies {
        let mut valley = Valley::new();
        let root = valley.ask(1);
        let path = valley.seal_round(root);
        valley.send(0, lie(path.clone()));
        valley.node.said.clear();
        valley.node.wait_ms(400);
        let is_asked = |lane| {
            valley
                .node
                .said
                .iter()
                .any(|(to, said)| *to == holder(lane) && matches!(said, Message::WantPath(_)))
        };
        assert!(!valley.is_proved(1) && is_asked(0) && is_asked(1));
        valley.send(1, path);
        assert!(valley.is_proved(1));
    }
}

/// Only one author is correct, and the first four offers and requests for a path that are sent to it are lost.
#[test]
fn a_node_repeats_its_offer_and_its_request_until_they_get_through() {
    let mut valley = Valley::new();
    let root = valley.ask(1);
    let fifth = |node: &mut Puppet, is_it: fn(&Message) -> bool| {
        wait_until(node, |node| {
            node.said.iter().filter(|(to, said)| *to == holder(1) && is_it(said)).count() >= 5
        })
    };
    let offered = fifth(&mut valley.node, |said| matches!(said, Message::Nonces(_)));
    let path = valley.seal_round(root);
    valley.node.said.clear();
    // Each logged round brings a few requests, and the repeated offer calls the next.
    let called = wait_until(&mut valley.node, |node| node.status().round > NEXT);
    valley.seal_round(root);
    let asked = called + fifth(&mut valley.node, |said| matches!(said, Message::WantPath(_)));
    valley.send(1, path);
    assert!(valley.is_proved(1) && offered <= 2_000 && asked <= 1_500, "{offered}, {asked}");
}

#[test]
fn a_node_offers_nothing_once_its_clients_have_left_or_the_valley_has_stalled() {
    let mut valley = Valley::new();
    let root = valley.ask(1);
    let path = valley.seal_round(root);
    valley.send(0, path);
    valley.node.said.clear();
    valley.node.wait_ms(5_000);
    assert_eq!((valley.offers().count(), valley.node.status().round), (0, NEXT));
    for byte in 2..122 {
        valley.ask(byte);
        valley.node.wait_ms(25);
    }
    assert!(valley.offers().count() <= 120 * usize::from(PARAMS.lanes));
    valley.node.said.clear();
    valley.node.handle(Input::Nonce([200; 32]));
    valley.node.wait_ms(1_000);
    assert_eq!(valley.offers().count(), 0);
}

#[test]
fn calls_for_nonces_get_sixty_rounds_at_once_and_then_two_a_second() {
    let mut valley = Valley::new();
    let mut wait_for_round = || {
        let next = valley.round + 1;
        valley.node.hear(holder(0), &Message::NonceCall(Round::MAX)).unwrap();
        let waited = wait_until(&mut valley.node, |node| node.status().round >= next);
        valley.seal_round(OTHERS);
        waited
    };
    assert_eq!((0..60).map(|_| wait_for_round()).sum::<u64>(), 0);
    assert_eq!([(); 5].map(|()| wait_for_round()), [500; 5]);
}

/// Pleas would end the terms too, but later, and one at a time.
#[test]
fn a_node_whose_nonces_are_dropped_votes_against_every_lane_as_it_first_pleads() {
    let mut valley = Valley::new();
    let has_pleaded = (1..=8).any(|byte| {
        valley.ask(byte);
        let path = valley.seal_round(OTHERS);
        valley.send(0, path);
        valley.node.wait_ms(500);
        valley.node.said.iter().any(|(_, said)| matches!(said, Message::NoncePlea(_)))
    });
    assert_eq!((has_pleaded, [0, 1].map(|lane| has_voted_timeout(&valley.node, lane))), (true, [true; 2]));
}

/// The nonce is a client's, or the node draws it on a peer's plea.
#[test]
fn authors_that_drop_nonces_are_voted_out_and_those_that_carry_them_are_not() {
    for (is_home, is_carried) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut valley = Valley::new();
        for byte in 1..=8 {
            match is_home {
                true => _ = valley.ask(byte),
                false => valley.node.hear(holder(0), &Message::NoncePlea(valley.round)).unwrap(),
            }
            let root = valley.offers().last().unwrap();
            let path = valley.seal_round(if is_carried { root } else { OTHERS });
            valley.send(0, path);
            valley.node.wait_ms(500);
        }
        // Pleas that keep coming end the oldest term in any case.
        let dismissed = [0, 1].map(|lane| has_voted_timeout(&valley.node, lane));
        assert_eq!(dismissed, [!(is_home && is_carried), !is_carried]);
        let has_pleaded = valley.node.said.iter().any(|(_, said)| matches!(said, Message::NoncePlea(_)));
        assert_eq!(has_pleaded, !(is_home && is_carried));
    }
}
