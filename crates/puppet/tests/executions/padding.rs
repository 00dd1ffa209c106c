//! Vertices that are full of entries which the log cannot take.

use tidewatch_proof::Round;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_puppet::{PARAMS, Puppet, head, reading, slot};

use crate::{JOINED, NEXT, has_voted_timeout};

/// When a node votes against authors that leave its reading out, and carry so many entries whose predecessor is withheld.
fn blamed_in(padding: usize) -> Option<Round> {
    let mut node = Puppet::serving(JOINED);
    let entries = Vec::from_iter((2..).take(padding).map(|number| reading(1, number)));
    node.submit(reading(0, 1)).ok()?;
    (NEXT..NEXT + 100).find(|&round| {
        node.wait_ms(PARAMS.pace_ms.into());
        for slot in (0..PARAMS.lanes).map(|lane| slot(round, lane)) {
            let digest = node.propose((slot, 0), Puppet::body(round, &entries));
            node.certify_slot(Stage::Ready, slot, Some(digest));
        }
        node.certify(Statement::Seal(head(round, &[])));
        has_voted_timeout(&node, 1)
    })
}

#[test]
fn padding_buys_censors_no_time() {
    assert_eq!(blamed_in(250), Some(blamed_in(0).unwrap()));
}
