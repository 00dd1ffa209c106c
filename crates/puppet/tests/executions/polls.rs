//! A node tells where its log ends only once a quorum's answers to a new nonce have shown that log to be current.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::message::{Answer, Message};
use tidewatch_protocol::vote::Statement;
use tidewatch_protocol::{Phase, Time};
use tidewatch_puppet::{Disk, Puppet, head, reading};

use crate::{JOINED, NEXT};

/// Older than any request that these tests make.
pub(crate) const OLD: Time = Time::from_secs(5);

/// A client asks where the log ends, and all peers answer that they have come this far.
pub(crate) fn poll(node: &mut Puppet, height: Round) {
    node.want_current();
    node.welcome(height);
}

/// A node that has heard nothing for 10 s, and has just been asked where its log ends.
fn asked() -> Puppet {
    let mut node = Puppet::start_busy_until(JOINED, Disk::default());
    node.welcome(0);
    (1..=JOINED).for_each(|round| node.seal_round(round, &[], &[]));
    node.wait_ms(10_000);
    node.said.clear();
    node.want_current();
    node
}

/// The hellos that the node has sent since the last call, with their nonces.
fn hellos(node: &mut Puppet) -> Vec<(NodeId, [u8; 16])> {
    let nonce = |said| if let Message::Hello(hello) = said { Some(hello.nonce) } else { None };
    node.said.drain(..).filter_map(|(to, said)| Some((to, nonce(said)?))).collect()
}

fn answer(node: &mut Puppet, hellos: &[(NodeId, [u8; 16])], height: Round) {
    for &(peer, nonce) in hellos {
        _ = node.hear(peer, &Message::Answer(Answer { nonce, sound: true, sealed: 0, height }));
    }
}

#[test]
fn a_quorum_of_answers_makes_a_resting_log_current_and_one_fewer_does_not() {
    let mut node = asked();
    let peers = node.peers();
    (0..2).for_each(|_| node.answer(&peers[..3], JOINED, true));
    node.answer(&peers[3..], JOINED, false);
    assert!(node.log_age() >= OLD);
    node.answer(&peers[3..4], JOINED, true);
    assert_eq!(node.log_age(), Time::ZERO);
}

/// One correct peer in the quorum knows better, and the others are liars or were cut off with this node.
#[test]
fn old_seals_that_come_one_by_one_never_make_a_log_current() {
    let mut node = asked();
    let peers = node.peers();
    for round in NEXT..NEXT + 20 {
        node.want_current();
        node.answer(&peers[..3], JOINED, true);
        node.answer(&peers[3..4], NEXT + 100, true);
        node.seal_round(round, &[], &[]);
        assert!(node.log_age() >= OLD);
        node.wait_ms(400);
    }
}

#[test]
fn answers_that_were_held_back_date_the_log_to_their_question_and_replays_do_nothing() {
    let mut node = asked();
    let first = hellos(&mut node);
    node.pause_ms(4_000);
    answer(&mut node, &first, JOINED);
    assert_eq!(node.log_age(), Time::from_secs(4));
    node.want_current();
    answer(&mut node, &first, JOINED);
    assert_eq!(node.log_age(), Time::from_secs(4));
}

/// The two liars answer first, and the last of the four peers that are needed loses 15 tries.
#[test]
fn neither_loss_nor_liars_that_name_a_round_to_come_keep_a_log_from_being_current() {
    let mut node = asked();
    let first = hellos(&mut node);
    answer(&mut node, &first[..2], NEXT);
    answer(&mut node, &first[2..5], JOINED);
    node.wait_ms(1_500);
    let repeats = hellos(&mut node);
    assert_eq!(repeats, [first[5]; 15]);
    answer(&mut node, &repeats[14..], JOINED);
    assert_eq!(node.log_age().as_millis(), 1_500);
}

#[test]
fn liars_that_name_the_last_round_of_all_in_every_poll_are_left_out_each_time() {
    let mut node = asked();
    for _ in 0..5 {
        let asked = hellos(&mut node);
        answer(&mut node, &asked[..2], Round::MAX);
        answer(&mut node, &asked[2..], JOINED);
        assert_eq!(node.log_age(), Time::ZERO);
        node.wait_ms(2_000);
        node.want_current();
    }
}

/// Each poll is then good for just half a second, but a reader that waits is answered within 2 s.
#[test]
fn a_log_that_stays_nearly_5_s_behind_is_current_for_a_moment_after_each_poll() {
    let (mut node, mut current) = (Puppet::serving(JOINED), Vec::new());
    for round in NEXT..NEXT + 150 {
        poll(&mut node, round + 45);
        node.seal_round(round, &[], &[]);
        current.push(node.log_age() < OLD);
    }
    assert!(!current[..45].contains(&true));
    assert!(current[45..].windows(20).all(|two_seconds| two_seconds.contains(&true)));
}

#[test]
fn a_log_that_stays_2_s_behind_is_current_all_the_while() {
    let mut node = Puppet::serving(JOINED);
    for round in NEXT..NEXT + 100 {
        poll(&mut node, round + 20);
        node.seal_round(round, &[], &[]);
        assert_eq!(node.log_age() < OLD, round >= NEXT + 20, "{round}");
    }
}

#[test]
fn a_seal_whose_entries_the_log_lacks_does_not_reach_the_heights_of_a_poll() {
    let mut node = asked();
    node.welcome(NEXT);
    node.certify(Statement::Seal(head(NEXT, &[reading(0, 1)])));
    assert_eq!((node.status().phase, node.log_age() >= OLD), (Phase::Serving, true));
    node.commit_round(NEXT, &[reading(0, 1)]);
    assert!(node.log_age() < OLD);
}

/// A liar may have made a seal of that vote, and kept it from this node.
#[test]
fn an_answer_to_a_poll_names_a_round_as_soon_as_the_node_has_voted_to_seal_it() {
    let mut node = Puppet::serving(JOINED);
    node.want_current();
    let (peer, poll) =
        node.said.iter().rfind(|(_, said)| matches!(said, Message::Hello(_))).cloned().unwrap();
    let answer = |node: &mut Puppet| {
        node.said.clear();
        node.hear(peer, &poll).unwrap();
        node.said.iter().find_map(|(_, said)| match said {
            Message::Answer(answer) => Some((answer.height, answer.sound)),
            _ => None,
        })
    };
    assert_eq!(answer(&mut node), Some((JOINED, true)));
    node.commit_round(NEXT, &[]);
    assert!(node.has_signed(&Statement::Seal(head(NEXT, &[]))));
    assert_eq!(answer(&mut node), Some((NEXT, true)));
    node.power_cut();
    assert_eq!(answer(&mut node), Some((NEXT, false)), "its disk may be an old one");
}

/// Clients ask every 10 ms for 10 s. The first 2 s' worth of polls are made up for from the lull before.
#[test]
fn clients_cause_20_hellos_a_second_and_none_once_they_have_left_or_the_valley_has_stalled() {
    let (mut node, mut count) = (asked(), 0);
    for _ in 0..1_000 {
        assert!(node.status().round == JOINED || count > 200, "polls that are answered call no round");
        node.want_current();
        let asked = hellos(&mut node);
        count += asked.len();
        answer(&mut node, &asked, JOINED);
        node.wait_ms(10);
    }
    assert!((200..=240).contains(&count), "{count}");
    node.wait_ms(300);
    let last = hellos(&mut node);
    answer(&mut node, &last, JOINED);
    node.wait_ms(5_000);
    assert_eq!(hellos(&mut node), []);
    node.want_seal();
    node.wait_ms(6_000);
    node.want_current();
    assert_eq!(hellos(&mut node), []);
}

/// Its answers may have been given before the later client came.
#[test]
fn a_poll_that_is_under_way_does_not_serve_a_later_client_and_the_next_begins_by_itself() {
    let mut node = asked();
    for _ in 0..20 {
        let asked = hellos(&mut node);
        node.wait_ms(30);
        node.want_current();
        answer(&mut node, &asked, JOINED);
        assert!(node.log_age() >= Time::from_millis(30));
    }
    node.wait_ms(300);
    node.welcome(JOINED);
    assert!(node.log_age() <= Time::from_millis(300));
}

/// It may be the only one that is left of those that have voted in that round.
#[test]
fn a_poll_that_waits_for_a_round_has_the_node_call_it() {
    let mut node = asked();
    node.welcome(NEXT);
    node.wait_ms(1_000);
    assert_eq!(node.status().round, NEXT);
}

/// Strangers ask where the log ends all the time, and peers answer at once. Hellos leave in batches, which are 20 ms apart.
#[test]
fn a_probe_for_readiness_never_waits_for_the_pause_between_polls() {
    let mut node = asked();
    for turn in 0..500 {
        node.want_current();
        let poll_at = node.want_prompt_poll();
        node.wait_ms(20);
        let open = hellos(&mut node);
        answer(&mut node, &open, JOINED);
        assert!(node.has_heard_quorum_since(poll_at), "turn {turn}");
        node.wait_ms(7);
    }
}

#[test]
fn a_probe_for_readiness_takes_a_quorum_that_is_not_ahead_and_no_seal() {
    let mut node = asked();
    node.welcome(JOINED);
    node.wait_ms(3_000);
    node.want_seal();
    node.wait_ms(500);
    assert_eq!(node.status().round, NEXT);
    node.said.clear();
    let poll_at = node.want_prompt_poll();
    let open = hellos(&mut node);
    answer(&mut node, &open[..3], JOINED);
    answer(&mut node, &open[3..], NEXT + 100);
    assert!(!node.has_heard_quorum_since(poll_at));
    answer(&mut node, &open[3..4], NEXT);
    assert!(node.has_heard_quorum_since(poll_at) && node.log_age() >= Time::from_secs(3));
}
