//! Proof that an epoch has ended, and of the roster that follows.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ChangeText, Entry, Error, Hash, Head, Order, Purpose, Receipt, Result, Roster, Round, Terms, merkle,
};

/// Proof of where an epoch ended. Nodes may hold different seals in it, but all of one size and root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Closing {
    /// The authority's order, which even a quorum of the nodes cannot forge.
    pub order: Entry,
    /// The receipt of the epoch's last entry, which is its closing mark.
    pub mark: Receipt,
}

/// All that leads from one roster to the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Transition {
    /// The change, as TOML.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub text: ChangeText,
    /// The end of the epoch before it.
    pub closing: Closing,
}

impl Closing {
    /// The round that logged the order. Later rounds of its epoch append nothing.
    pub fn round(&self) -> Round {
        self.mark.entry.number()
    }

    /// The log's size at the end, which is the first index of the next epoch.
    pub fn size(&self) -> u64 {
        self.mark.seal.head.size
    }

    /// Checks that it ends this roster's epoch, and returns what was ordered.
    ///
    /// A first roster may lack the authority that the nodes have adopted since. Their seal then vouches for the order.
    pub fn verify(&self, roster: &Roster) -> Result<Terms> {
        let order = self.verify_path(roster.params().epoch)?;
        if roster.authority().is_some() {
            order.verify(roster, Purpose::Enact)?;
        }
        self.mark.seal.verify(roster).map(|()| order.terms)
    }

    /// The same, for a caller that checks the signatures of the order and the seal itself.
    pub fn verify_path(&self, epoch: u32) -> Result<Order> {
        let order = Order::of(&self.order).ok_or(Error::ForgedOrder)?;
        if order.terms.epoch != epoch {
            return Err(Error::OtherEpoch { named: order.terms.epoch, present: epoch });
        }
        self.mark.verify_path()?;
        let mark = self.mark.entry.mark().ok_or(Error::WrongMark)?;
        let fits = mark.is_closing
            && mark.roster == order.terms.roster
            && self.mark.index + 1 == self.size()
            && [mark.round, self.mark.seal.head.round].map(crate::epoch_of) == [epoch; 2];
        fits.then_some(order).ok_or(Error::WrongMark)
    }

    /// Whether a consistency proof shows that the closed log begins with the log of this head.
    pub fn has_prefix(&self, head: &Head, proof: &[Hash]) -> bool {
        merkle::verify_consistency(head.size, &head.root, proof, self.size(), &self.mark.seal.head.root)
    }
}

impl Transition {
    /// The same, in a form for keeping, which takes little room if its text repeats much of these earlier ones.
    #[must_use]
    pub fn packed_after<'a>(self, earlier: impl DoubleEndedIterator<Item = &'a Self>) -> Self {
        Self { text: self.text.packed_after(earlier.map(|it| &it.text)), ..self }
    }

    /// What it adds to the end of a roster's file.
    pub fn to_toml(&self) -> String {
        let table = toml::to_string(&std::collections::BTreeMap::from([("change", [self])]));
        format!("\n{}", table.expect("every field has a form in TOML"))
    }

    /// Whether a head of the closed epoch is false on its face. It is of a log that a restore has given up, or retired keys
    /// have sealed it.
    pub(crate) fn rules_out(&self, head: &Head) -> bool {
        let differs = |other: Head| (head.size, head.root) != (other.size, other.root);
        if head.round >= self.closing.round() {
            return differs(self.closing.mark.seal.head);
        }
        let restored = self.text.heads().take_while(|it| it.round <= head.round).last();
        head.size >= self.closing.size() || restored.is_some_and(differs)
    }
}
