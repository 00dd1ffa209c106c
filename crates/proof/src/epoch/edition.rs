//! The few parts of a roster by which firmware follows changes, without their texts.

use sha2::{Digest, Sha256};

use crate::{Authority, Hash, Mark, Order, Roster};

/// Who could seal the log in one epoch, and who could end that epoch.
pub struct Edition<'a> {
    /// The roster's hash.
    pub hash: Hash,
    /// The epoch since which the nodes have been the same.
    pub seated_in: u32,
    /// The nodes' keys, in their order.
    pub vote_keys: &'a [[u8; 96]],
    /// Only a first roster may lack it.
    pub authority: Option<&'a Authority>,
}

impl Edition<'_> {
    /// The hashes of the nodes' keys and of the authority, as the roster's hash covers them.
    pub fn digests(&self) -> [Hash; 2] {
        digests(self.vote_keys, self.authority)
    }
}

pub(super) fn digests(vote_keys: &[[u8; 96]], authority: Option<&Authority>) -> [Hash; 2] {
    let authority = authority.map(Authority::to_bytes).unwrap_or_default();
    [vote_keys.as_flattened(), &authority].map(|bytes| Sha256::digest(bytes).into())
}

impl Roster {
    /// Whether a mark names this roster, or one that has led to it. A seal may verify under other rosters too.
    pub fn is_named_by(&self, mark: &Mark) -> bool {
        self.edition(mark.next_epoch()).is_some_and(|edition| edition.hash == mark.roster)
    }

    /// The protocol of an earlier epoch, or else of this roster's.
    pub fn protocol_in(&self, epoch: u32) -> u16 {
        self.past.epoch(epoch).map_or(self.params(), |ended| ended.params).protocol
    }

    /// The edition of this roster's epoch, or of an earlier one.
    pub fn edition(&self, epoch: u32) -> Option<Edition<'_>> {
        let (params, vote_keys, authority) = match self.past.epoch(epoch) {
            Some(ended) => (ended.params, &ended.vote_keys, ended.authority.as_ref()),
            None if epoch == self.params().epoch => (self.params(), &self.vote_keys, self.authority()),
            None => return None,
        };
        let order = self.transition(epoch - 1).and_then(|transition| Order::of(&transition.closing.order));
        let hash = order.map_or(params.network, |order| order.terms.roster);
        Some(Edition { hash, seated_in: params.seated_in, vote_keys: &vote_keys.bytes, authority })
    }
}
