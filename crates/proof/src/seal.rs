//! A quorum's word for the log, and one entry's proof of being in it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::epoch::VoteKeys;
use crate::{
    Entry, Error, Hash, Params, Result, Roster, Round, Signers, VoteSignature, epoch_of, hex_list, merkle,
};

/// The log as it stood after a round.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Head {
    /// The last round that it takes in.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub round: Round,
    /// How many entries it has.
    pub size: u64,
    /// Its Merkle root.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub root: Hash,
}

impl Head {
    /// What a vote for this head signs.
    pub fn message(&self, params: &Params) -> Vec<u8> {
        let body = [&self.round.to_le_bytes()[..], &self.size.to_le_bytes(), &self.root].concat();
        params.message("tidewatch/1/seal", &body)
    }
}

/// A quorum's votes for one head. Every entry under it is saved. It says nothing of being the newest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Seal {
    /// What they voted for.
    pub head: Head,
    /// Who voted.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub signers: Signers,
    /// The sum of their votes.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub signature: VoteSignature,
}

impl Seal {
    /// Checks that a quorum of its round's nodes signed the head, and that it does not contradict their epoch's end.
    ///
    /// A seal from an epoch after the roster's own holds if the nodes have not changed since.
    pub fn verify(&self, roster: &Roster) -> Result<()> {
        let epoch = roster.epoch_of_seal(self.head.round);
        let Some(ended) = roster.past.epoch(epoch) else {
            return self
                .verify_under(roster.params(), &roster.vote_keys)
                .map_err(|why| self.explain(roster, why));
        };
        self.verify_under(ended.params, &ended.vote_keys)?;
        if epoch != epoch_of(self.head.round) || ended.transition.rules_out(&self.head) {
            return Err(Error::PastClosing(epoch));
        }
        Ok(())
    }

    /// Whether its nodes have changed since, and it is of a shorter log than they ended their epoch with. A quorum of
    /// retired keys can forge such a seal. A kept receipt may rest on one, but no answer of a node should.
    pub fn is_outdated(&self, roster: &Roster) -> bool {
        roster.past.epoch(epoch_of(self.head.round)).is_some_and(|ended| {
            ended.params.seated_in != roster.params().seated_in
                && self.head.size < ended.transition.closing.size()
        })
    }

    /// A roster that is out of date cannot tell a forgery from a signature under a new key.
    fn explain(&self, roster: &Roster, why: Error) -> Error {
        let epoch = epoch_of(self.head.round);
        if epoch > roster.params().epoch { Error::LaterEpoch(epoch) } else { why }
    }

    fn verify_under(&self, params: Params, keys: &VoteKeys) -> Result<()> {
        if !self.signers.fits(params.nodes) {
            return Err(Error::ForeignSigners);
        }
        let (signers, quorum) = (self.signers.count(), params.quorum());
        if signers < quorum {
            return Err(Error::NoQuorum { signers, quorum });
        }
        let signed = keys.check(&self.signers, &self.head.message(&params), &self.signature);
        signed.then_some(()).ok_or(Error::ForgedSeal)
    }
}

/// Proof that an entry is saved, which can be checked offline from the roster alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Receipt {
    /// What is saved.
    pub entry: Entry,
    /// Its place in the log, from 0.
    pub index: u64,
    /// Its audit path to the seal's root.
    #[serde(with = "hex_list")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub path: Vec<Hash>,
    /// A seal of a log that holds it.
    pub seal: Seal,
}

impl Receipt {
    /// The log up to and with its entry, in its seal's round, if its path is true.
    pub fn head_at_entry(&self) -> Option<Head> {
        let (head, leaf) = (self.seal.head, self.entry.leaf());
        let mut tree = merkle::prefix_frontier(self.index, &[leaf], &self.path, head.size, &head.root)?;
        tree.push(leaf);
        Some(Head { size: tree.size(), root: tree.root(), ..head })
    }

    /// Checks the path, the sensor's signature and the seal. A mark or an order rests on the seal alone.
    pub fn verify(&self, roster: &Roster) -> Result<()> {
        self.verify_path()?;
        if !roster.check_logged(self.index, std::slice::from_ref(&self.entry)) {
            return Err(self.seal.explain(roster, Error::ForgedEntry));
        }
        self.seal.verify(roster)
    }

    /// Checks the path alone, for a caller that has checked this seal and this entry before.
    pub fn verify_path(&self) -> Result<()> {
        let Head { size, root, .. } = self.seal.head;
        let included = merkle::verify_inclusion(self.index, &self.entry.leaf(), &self.path, size, &root);
        included.then_some(()).ok_or(Error::NotIncluded)
    }
}
