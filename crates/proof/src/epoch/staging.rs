//! A change that nodes hold in readiness, before its order is logged.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChangeText, Entry, Error, Order, Purpose, Result, Roster, Successor};

/// A change's text, with the authority's permit to store it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Staging {
    /// The change, as TOML.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub text: ChangeText,
    /// It has the form of an order, and its signature is for [`Purpose::Stage`].
    pub permit: Entry,
}

/// A staging that has been checked, with the roster that it would lead to.
#[derive(Debug, Clone)]
pub struct Staged {
    /// What was checked.
    pub staging: Staging,
    /// What it leads to.
    pub successor: Successor,
}

impl Staging {
    /// Checks the permit, and only then the text, which costs a pairing for each node in it.
    pub fn verify(self, roster: &Roster) -> Result<Staged> {
        let permit = Order::of(&self.permit).ok_or(Error::ForgedOrder)?;
        permit.verify(roster, Purpose::Stage)?;
        if permit.terms.text != self.text.id() {
            return Err(Error::ForgedOrder);
        }
        let successor = Successor::new(roster, &self.text)?.named_by(permit.terms)?;
        // Its heads rule out every seal since it was proposed.
        if successor.params.restored_at != roster.params().restored_at || self.text.heads().next().is_some() {
            return Err(Error::Change("it is a restore, which only stopped nodes can put in force".into()));
        }
        Ok(Staged { successor, staging: self })
    }
}
