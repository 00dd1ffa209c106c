//! Tickets of terms that began while a node was away.

use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Statement;
use tidewatch_puppet::{Disk, Puppet, head, reading, slot, ticket};

/// After a blackout, a node that the quorum needed asked a dead author for two of its six pieces of the log.
#[test]
fn a_node_that_catches_up_does_not_take_the_holder_of_an_old_ticket_for_alive() {
    let mut node = Puppet::start(Disk::default());
    let (peers, log) = (node.peers(), [reading(0, 1)]);
    let dead = peers[peers.len() - 1];
    node.certify(Statement::Seal(head(50, &log)));
    node.dismiss(slot(7, 0));
    node.hear(peers[0], &Message::Ticket(ticket(0, 1, dead, 0.0..1.0))).unwrap();
    assert_eq!(node.status().authors[0], Some(dead));
    node.wait_ms(20_000);
    let is_asked =
        |peer| node.said.iter().any(|(to, said)| *to == peer && matches!(said, Message::Fetch(..)));
    assert!(is_asked(peers[0]) && !is_asked(dead));
}
