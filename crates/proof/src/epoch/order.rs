//! The authority's word that an epoch is to end.
//!
//! ```text
//! 3 | 2^20 u32 | epoch u64 | 0 u64 | 118 u8 | roster 32 | text's root 32 | text's length u32 | holders u16 | signature 48
//! ```

use crate::params::tagged;
use crate::{Entry, Error, Hash, Result, Roster, TextId, VoteSignature};

/// What a holder signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Terms {
    /// The epoch that is to end.
    pub epoch: u32,
    /// The hash of the next roster.
    pub roster: Hash,
    /// The change that leads there.
    pub text: TextId,
}

/// What a signature allows. They are kept apart so that a node which is shown a change cannot put it in force before
/// the others are ready.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Nodes may store the change.
    Stage,
    /// The epoch ends.
    Enact,
}

/// Some holders' signatures on the same terms, which may yet be false.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Order {
    /// What they signed.
    pub terms: Terms,
    /// Who signed: the holder at place `i` is bit `i`.
    pub holders: u16,
    /// The sum of their signatures.
    pub signature: VoteSignature,
}

impl Terms {
    pub(crate) fn message(&self, network: &Hash, purpose: Purpose) -> Vec<u8> {
        let tag = match purpose {
            Purpose::Stage => "tidewatch/2/stage",
            Purpose::Enact => "tidewatch/2/order",
        };
        let (epoch, length) = (self.epoch.to_le_bytes(), self.text.bytes.to_le_bytes());
        tagged(tag, &[network, &epoch, &self.roster, &self.text.root, &length])
    }
}

impl Order {
    /// Adds up signatures, given with their holders' places. A holder counts once. `None` if there are none, or one is
    /// not a point of the curve.
    pub fn sum(terms: Terms, parts: impl IntoIterator<Item = (usize, VoteSignature)>) -> Option<Self> {
        let (mut holders, mut signatures) = (0, Vec::new());
        for (place, signature) in parts {
            let bit = 1u16.checked_shl(place.try_into().ok()?)?;
            if holders & bit == 0 {
                holders |= bit;
                signatures.push(signature);
            }
        }
        Some(Self { terms, holders, signature: VoteSignature::sum(&signatures)? })
    }

    /// The order that an entry holds, if it is one.
    pub fn of(entry: &Entry) -> Option<Self> {
        let (roster, text, holders, signature) = borsh::from_slice(entry.order_body()?).ok()?;
        Some(Self {
            terms: Terms { epoch: entry.number().try_into().ok()?, roster, text },
            holders,
            signature,
        })
    }

    /// Its entry.
    ///
    /// # Panics
    /// If its epoch is 0.
    pub fn to_entry(&self) -> Entry {
        let Terms { epoch, roster, text } = self.terms;
        let body = borsh::to_vec(&(roster, text, self.holders, self.signature)).expect("a Vec takes all");
        Entry::new_order(epoch.into(), &body).expect("epochs count from 1")
    }

    /// Checks that enough of a roster's holders signed it, to end that roster's own epoch. That depends on no log.
    pub fn verify(&self, roster: &Roster, purpose: Purpose) -> Result<()> {
        let params = roster.params();
        let authority = roster.authority().ok_or(Error::NoAuthority)?;
        if self.terms.epoch != params.epoch {
            return Err(Error::OtherEpoch { named: self.terms.epoch, present: params.epoch });
        }
        let (signers, threshold) = (self.holders.count_ones() as usize, authority.threshold.into());
        if signers < threshold {
            return Err(Error::Undersigned { signers, threshold });
        }
        authority.has_signed(&params.network, purpose, self).then_some(()).ok_or(Error::ForgedOrder)
    }
}
