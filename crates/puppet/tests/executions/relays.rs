//! Making correct nodes multiply a liar's bytes. The puppet's valley is too small to have relays.

use std::sync::Arc;

use tidewatch_proof::{Entry, NodeId, Valley};
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::schedule::Schedule;
use tidewatch_protocol::vertex::Vertex;
use tidewatch_protocol::vote::Term;
use tidewatch_protocol::{Engine, Machine, Recovered, RosterKeys, Setup, Time};
use tidewatch_puppet::{Puppet, reading, slot};
use tidewatch_store::{MemoryDisk, Store};

/// The author of the next term holds no slot, so no dismissal could stop it.
#[test]
fn a_vertex_from_out_of_office_is_not_relayed() -> Result<(), Box<dyn std::error::Error>> {
    assert_ne!(relayed(0, 0.6)?, 0);
    assert_eq!(relayed(1, 0.6)?, 0);
    Ok(())
}

#[test]
fn needless_parity_is_not_relayed() -> Result<(), Box<dyn std::error::Error>> {
    assert_eq!(relayed(0, 0.01)?, relayed(0, 0.35)?);
    Ok(())
}

/// The shards that one node passes on, when a term's author hands it all of a vertex coded for this yield.
fn relayed(term: Term, shard_yield: f64) -> Result<usize, Box<dyn std::error::Error>> {
    let valley = Valley::new([1; 32], 12, 1)?;
    let (roster, charter) = (Arc::new(valley.roster.clone()), valley.roster.charter());
    let keys = |node: NodeId| RosterKeys::new(roster.clone(), valley.nodes[node.index()].clone());
    let [author, me] = [term, 2].map(|term| Schedule::new(charter).author(slot(1, 0), term));
    let setup = Setup { charter, me, keys: Arc::new(keys(me)), entropy: [0; 32], trust_lost_journal: false };
    let store = Box::new(Store::create(MemoryDisk::new(), &charter, me)?);
    let mut node = Machine::start(setup, store, Recovered::Sound(Vec::new()), Time::ZERO)?;

    let entries: Vec<Entry> = (1..400).map(|number| reading(0, number)).collect();
    let (vertex, coded) =
        Vertex::build((slot(1, 0), term), Puppet::body(1, &entries), shard_yield, &charter, &keys(author));
    for shard in (0..).map_while(|index| coded.shard(index)) {
        node.receive(Time::ZERO, author, &Message::Shard(Hop::Feed, vertex.signed.clone(), shard).encode())?;
    }
    let mut wire = Vec::new();
    node.step(Time::ZERO, &mut wire)?;
    let sent = wire.iter().flat_map(|(_, payload)| Message::decode_all(payload)).flatten();
    Ok(sent.filter(|message| matches!(message, Message::Shard(..))).count())
}
