//! The roster that an offer, a folder or a change claims.

use anyhow::Context;
use tidewatch_proof::{Roster, Transition};

/// The roster to which these changes lead from the valley's first.
pub(crate) fn after(roster: &Roster, changes: &[Transition]) -> anyhow::Result<Roster> {
    tidewatch_client::roster::after(roster, changes).context("it has a false change")
}
