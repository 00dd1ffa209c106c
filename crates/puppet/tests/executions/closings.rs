//! The rounds around an order.

use tidewatch_proof::{Entry, LogState, Mark, Round};
use tidewatch_protocol::vote::Statement;
use tidewatch_puppet::{PARAMS, Puppet, author, head, reading, slot};

use crate::{JOINED, NEXT};

/// An order to end the first epoch, for the roster with a hash of these bytes.
fn order(roster: u8) -> Entry {
    Entry::new_order(1, &[&[roster; 32][..], &[0; 86]].concat()).expect("an order has 118 bytes")
}

/// The log whose first round brings a reading and that order.
fn closed(round: Round, roster: u8) -> Vec<Entry> {
    let hint = (0..PARAMS.lanes).flat_map(|lane| author(slot(round, lane), 0).0.to_le_bytes()).collect();
    let mark = Mark { round, is_closing: true, roster: [roster; 32], hint, ..Mark::default() };
    let mut log = vec![reading(0, 1), order(roster)];
    LogState::default().end_round(0, &mut log, mark, &PARAMS.network);
    log
}

/// The node gives up its journal at a closing, so what it does not log then, it no longer holds.
#[test]
fn a_closing_is_logged_under_the_seal_of_a_round_that_the_node_has_not_seen() {
    let (mut node, log) = (Puppet::serving(JOINED), closed(NEXT, 5));
    node.commit_round(NEXT, &log);
    node.certify(Statement::Seal(head(NEXT + 2, &log)));
    assert_eq!(node.status().log_size, log.len() as u64);
    assert!(node.close());
    node.power_cut();
    assert_eq!(node.status().log_size, log.len() as u64);
}

#[test]
fn neither_a_rival_order_nor_a_reading_is_logged_after_an_order() {
    for is_cut in [false, true] {
        let (mut node, log) = (Puppet::serving(JOINED), closed(NEXT, 5));
        node.commit_round(NEXT, &log);
        node.commit_round(NEXT + 1, &[reading(0, 2), order(6)]);
        if is_cut {
            node.power_cut();
        }
        node.certify(Statement::Seal(head(NEXT + 1, &log)));
        assert_eq!(node.status().log_size, log.len() as u64);
    }
}
