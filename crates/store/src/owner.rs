//! Whose folder it is.

use std::fmt;

use borsh::BorshDeserialize;
use tidewatch_proof::{Hash, NodeId, NodePublic, Params, Roster};

/// A node, by what stays the same when the roster changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Owner {
    /// Its network.
    pub network: Hash,
    /// Its public key.
    pub key: [u8; 32],
    /// Its place in the network's first roster, if it had one. Folders before format 3 name only that.
    pub first_place: Option<NodeId>,
}

impl Owner {
    /// A node of a roster.
    ///
    /// # Panics
    /// If the roster has no such node.
    pub fn of(roster: &Roster, node: NodeId) -> Self {
        Self::with_keys(roster, &roster.nodes()[node.index()].keys)
    }

    /// The node that has these keys, which need not be in the roster.
    pub fn with_keys(roster: &Roster, keys: &NodePublic) -> Self {
        let first_place =
            roster.directory().find(keys).filter(|&number| roster.directory().is_founder(number));
        Self { network: roster.params().network, key: keys.key, first_place }
    }

    /// A node of a simulation or a test, which has a number in place of a key.
    pub const fn numbered(params: &Params, node: NodeId) -> Self {
        let mut key = [0; 32];
        [key[0], key[1]] = node.0.to_be_bytes();
        Self { network: params.network, key, first_place: Some(node) }
    }
}

/// How a folder names its node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshDeserialize)]
pub struct Name {
    /// Its key, unless the folder is older than format 3.
    pub key: Option<[u8; 32]>,
    /// Its place in the first roster.
    pub first_place: Option<NodeId>,
}

impl Name {
    pub(crate) fn is_of(self, owner: &Owner) -> bool {
        self.key.map_or(self.first_place == owner.first_place, |key| key == owner.key)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first_place {
            Some(node) => write!(out, "node {node}")?,
            None => write!(out, "a node")?,
        }
        match self.key {
            Some([a, b, c, d, ..]) => write!(out, " (key {:08x}...)", u32::from_be_bytes([a, b, c, d])),
            None => Ok(()),
        }
    }
}
