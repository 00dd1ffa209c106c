//! Which nodes took part in a summed signature.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Params};

/// A set of nodes: node `i` is bit `i % 8` of byte `i / 8`. One that came from a peer may be of any
/// length, so ask whether it [`fits`](Self::fits) before counting it.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signers(#[serde(with = "hex")] Vec<u8>);

impl Signers {
    /// The empty set, in a valley of `nodes`.
    pub fn new(nodes: usize) -> Self {
        Self(vec![0; nodes.div_ceil(8)])
    }

    /// The set of `members`, which must be among `nodes`.
    pub fn of(nodes: usize, members: impl IntoIterator<Item = NodeId>) -> Self {
        let mut signers = Self::new(nodes);
        members.into_iter().for_each(|node| signers.insert(node));
        signers
    }

    /// Adds a node, which must be in the valley.
    pub fn insert(&mut self, node: NodeId) {
        self.0[node.index() / 8] |= 1 << (node.0 % 8);
    }

    /// Whether it holds this node.
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.get(node.index() / 8).is_some_and(|byte| byte & (1 << (node.0 % 8)) != 0)
    }

    /// How many nodes it holds.
    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Its nodes, lowest first.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().zip(0..Params::NODES_MAX as u16 / 8).flat_map(|(&byte, at)| {
            std::iter::successors(Some(byte), |rest| Some(rest & rest.wrapping_sub(1)))
                .take_while(|&rest| rest != 0)
                .map(move |rest| NodeId(at * 8 + rest.trailing_zeros() as u16))
        })
    }

    /// Whether it has the exact length for a valley of `nodes`, and no bit beyond them.
    pub fn fits(&self, nodes: usize) -> bool {
        self.0.len() == nodes.div_ceil(8) && self.0.get(nodes / 8).is_none_or(|last| last >> (nodes % 8) == 0)
    }

    /// Adds all the nodes of a set from the same valley.
    pub fn union_with(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    /// Its nodes that are not in a set from the same valley.
    pub(crate) fn without(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(ours, theirs)| ours & !theirs).collect())
    }

    /// The bitmap.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Signers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|node| node.0)).finish()
    }
}

/// A 16-bit length, then the bitmap.
impl BorshSerialize for Signers {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&u16::try_from(self.0.len()).map_err(io::Error::other)?.to_le_bytes())?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Signers {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = usize::from(u16::deserialize_reader(reader)?);
        if length > Params::NODES_MAX / 8 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "more signers than any valley has"));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        Ok(Self(bytes))
    }
}
