//! The roster that an offer, a folder or a change claims.

use anyhow::Context;
use tidewatch_proof::{Change, Roster, Transition};
use tidewatch_protocol::Log;
use tidewatch_protocol::epoch::contradicts;
use tidewatch_store::Store;

/// The date of a restore, or 0.
pub(crate) fn date_of(transition: &Transition) -> u32 {
    Change::from_text(&transition.text).ok().and_then(|it| it.restored_at).unwrap_or(0)
}

/// The changes in a folder, as far as they are of its own log. Earlier releases saved a restore in folders that it gave up.
/// One that the log has not reached says nothing for it, and must not stand in the way of another try.
pub(crate) fn in_folder(store: &mut Store) -> std::io::Result<Vec<Transition>> {
    let mut own = Vec::from_iter(store.transitions()?.into_iter().take_while(|it| !contradicts(store, it)));
    own.pop_if(|last| date_of(last) > 0 && store.frontier().size() < last.closing.size());
    Ok(own)
}

/// The roster to which these changes lead from the valley's first.
pub(crate) fn after(roster: &Roster, changes: &[Transition]) -> anyhow::Result<Roster> {
    tidewatch_client::roster::after(roster, changes).context("it has a false change")
}
