//! The slots of an author that is dismissed while its vertex is on its way. If nodes differ in one, it needs an anchor.

use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Digest, Stage, Statement};
use tidewatch_puppet::{Puppet, author, reading, shards, slot};

use crate::{NEXT, entered, wait_until};

/// A vertex of many shards for the first lane.
fn large_vertex() -> (Digest, Vec<Message>) {
    let entries = Vec::from_iter((1..=400).map(|number| reading(0, number)));
    shards((slot(NEXT, 0), 0), Puppet::body(NEXT, &entries))
}

fn header_of(shard: &Message) -> Message {
    let Message::Shard(_, signed, _) = shard else { panic!("{shard:?} is no shard") };
    Message::Header(signed.clone())
}

/// A node that has the second lane's vertex and these messages of the first lane's author, which is then dismissed.
fn dismissed_after(messages: &[Message]) -> Puppet {
    let mut node = entered();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.wait_ms(node.status().patience.silent_ms);
    messages.iter().for_each(|it| node.hear(author(slot(NEXT, 0), 0), it).expect("it is valid"));
    node.wait_ms(1);
    node.dismiss(slot(NEXT, 0));
    node
}

fn headers_sent(node: &Puppet) -> usize {
    node.said.iter().filter(|(_, said)| matches!(said, Message::Header(_))).count()
}

/// Among 1,000 nodes, 649 had echoed such a vertex, and the nil of the other 18 stopped the log for 1.5 s.
#[test]
fn a_vertex_that_is_arriving_when_its_author_is_dismissed_is_still_asked_for_and_echoed() {
    let (digest, shards) = large_vertex();
    let mut node = dismissed_after(&shards[..1]);
    node.said.clear();
    wait_until(&mut node, |node| node.said.iter().any(|(_, said)| matches!(said, Message::Want(_))));
    shards[1..].iter().for_each(|shard| node.hear(node.peers()[0], shard).unwrap());
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(Some(digest)));
}

#[test]
fn a_header_alone_does_not_put_off_the_nil() {
    let node = dismissed_after(&[header_of(&large_vertex().1[0])]);
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(None));
}

#[test]
fn dripping_shards_put_off_the_nil_for_a_few_round_trips_only() {
    let shards = large_vertex().1;
    let mut node = dismissed_after(&shards[..1]);
    let round_trip_ms = node.status().round_trip_ms as u64;
    for shard in &shards[1..4] {
        assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), None);
        node.hear(node.peers()[0], shard).unwrap();
        node.wait_ms(2 * round_trip_ms);
    }
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(None));
}

#[test]
fn a_node_that_has_echoed_the_vertex_shows_its_header() {
    let mut node = entered();
    (0..2).for_each(|lane| _ = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    node.wait_ms(node.status().patience.together_ms);
    assert_eq!(headers_sent(&node), 0);
    node.dismiss(slot(NEXT, 0));
    assert!(headers_sent(&node) > 0);
}

/// A liar that had fallen silent and served a single node was taken for dead, which kept the slot open for 0.9 s.
#[test]
fn a_node_that_has_echoed_nil_passes_that_header_on_once_and_gives_the_slot_up() {
    let (mut node, header) = (dismissed_after(&[]), header_of(&large_vertex().1[0]));
    let given_up = Statement::Slots { stage: Stage::Ready, round: NEXT, choices: vec![(0, None)] };
    assert!(!node.has_signed(&given_up));
    node.hear(node.peers()[0], &header).unwrap();
    let sent = headers_sent(&node);
    assert!(node.has_signed(&given_up) && sent > 0);
    node.hear(node.peers()[1], &header).unwrap();
    assert_eq!(headers_sent(&node), sent);
}
