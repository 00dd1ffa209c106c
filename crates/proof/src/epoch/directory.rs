//! Every node that a roster knows of, under a number that does not shift when others leave.

use std::collections::HashMap;
use std::net::SocketAddr;

use crate::{Hash, NodeId, NodePublic, NodeRecord, Successor};

/// The nodes of all epochs so far, in the order in which they first came. In the first epoch that is the roster's order.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Directory {
    peers: Vec<Peer>,
    /// The number of each node of the present roster.
    seated: Vec<NodeId>,
    /// The same for the first change that is expected.
    next_seated: Option<Vec<NodeId>>,
    founders: usize,
    staged: HashMap<Hash, Vec<(NodeId, SocketAddr)>>,
}

/// A node that is in the roster, was once, or is about to be.
#[derive(Debug, Clone, PartialEq)]
pub struct Peer {
    /// Its newest record that has been in force.
    pub record: NodeRecord,
    /// Its id in the present roster.
    pub seat: Option<NodeId>,
    /// Its id in the roster before that.
    pub last_seat: Option<NodeId>,
    /// Whether a staged change gives it a seat.
    pub is_awaited: bool,
}

impl Directory {
    /// The directory once `nodes` have taken their seats.
    pub(crate) fn seating(&self, nodes: &[NodeRecord]) -> Self {
        let mut next = self.clone();
        next.seated = next.enter(nodes);
        for peer in &mut next.peers {
            peer.last_seat = peer.seat.take();
        }
        for ((number, record), seat) in next.seated.iter().zip(nodes).zip(0..) {
            next.peers[number.index()].seat = Some(NodeId(seat));
            next.peers[number.index()].record.clone_from(record);
        }
        if self.peers.is_empty() {
            next.founders = nodes.len();
        }
        next
    }

    /// Adds the nodes of a change that is not yet in force. Their numbers hold only in this copy.
    pub fn expect(&mut self, nodes: &[NodeRecord]) {
        let numbers = self.enter(nodes);
        numbers.iter().for_each(|number| self.peers[number.index()].is_awaited = true);
        self.next_seated.get_or_insert(numbers);
    }

    /// The same, and notes where that change has each node. Two changes may differ on that.
    pub fn stage(&mut self, Successor { file, terms, .. }: &Successor) {
        self.expect(&file.nodes);
        let places = self.enter(&file.nodes).into_iter().zip(file.nodes.iter().map(|node| node.udp));
        self.staged.insert(terms.roster, places.collect());
    }

    /// The number and the address of each node of the staged roster that has this hash.
    pub fn staged(&self, roster: &Hash) -> Option<&[(NodeId, SocketAddr)]> {
        self.staged.get(roster).map(Vec::as_slice)
    }

    /// All of them, by number.
    pub fn peers(&self) -> &[Peer] {
        &self.peers
    }

    /// The same, with their numbers.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Peer)> + Clone {
        self.peers.iter().enumerate().map(|(number, peer)| (NodeId(number as u16), peer))
    }

    /// The number of each node of the present roster.
    pub fn seated(&self) -> &[NodeId] {
        &self.seated
    }

    /// The number of each node of the first change that was [expected](Self::expect), or else of the present roster.
    pub fn next_seated(&self) -> &[NodeId] {
        self.next_seated.as_ref().unwrap_or(&self.seated)
    }

    /// The number of the node that has these keys.
    pub fn find(&self, keys: &NodePublic) -> Option<NodeId> {
        self.iter().find(|(_, peer)| peer.record.keys.key == keys.key).map(|(number, _)| number)
    }

    /// Whether a node was in the first roster, where its id was its number.
    pub fn is_founder(&self, number: NodeId) -> bool {
        number.index() < self.founders
    }

    /// The numbers of these nodes, with new ones for those that had none.
    fn enter(&mut self, nodes: &[NodeRecord]) -> Vec<NodeId> {
        let known: HashMap<_, _> = self.iter().map(|(number, peer)| (peer.record.keys.key, number)).collect();
        let number = |record: &NodeRecord| {
            known.get(&record.keys.key).copied().unwrap_or_else(|| {
                self.peers.push(Peer {
                    record: record.clone(),
                    seat: None,
                    last_seat: None,
                    is_awaited: false,
                });
                NodeId((self.peers.len() - 1) as u16)
            })
        };
        nodes.iter().map(number).collect()
    }
}
