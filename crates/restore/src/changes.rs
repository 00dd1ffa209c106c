//! The roster that an offer, a folder or a change claims.

use anyhow::Context;
use tidewatch_proof::{Roster, Transition};
use tidewatch_protocol::epoch::contradicts;
use tidewatch_store::Store;

/// The changes in a folder, as far as they are of its own log. Earlier releases saved a restore in folders that it gave up.
pub(crate) fn in_folder(store: &mut Store) -> std::io::Result<Vec<Transition>> {
    Ok(store.transitions()?.into_iter().take_while(|it| !contradicts(store, it)).collect())
}

/// The roster to which these changes lead from the valley's first.
pub(crate) fn after(roster: &Roster, changes: &[Transition]) -> anyhow::Result<Roster> {
    tidewatch_client::roster::after(roster, changes).context("it has a false change")
}
