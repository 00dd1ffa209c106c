//! The roster that an offer, a folder or a change claims.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_proof::{Change, Roster, Transition, epoch_of};
use tidewatch_protocol::Log;
use tidewatch_protocol::epoch::contradicts;
use tidewatch_store::Store;

use crate::folder::replay;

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

/// What a stopped node's folder holds, once the sealed rounds that only its journal has are logged.
pub(crate) struct Held {
    pub(crate) changes: Vec<Transition>,
    pub(crate) roster: Arc<Roster>,
    /// Those that later rounds can be derived from.
    pub(crate) records: Vec<Vec<u8>>,
}

impl Held {
    /// The log says which changes are in force, and the folder's copy of one may be damaged. So each further change of the `given`
    /// roster counts whose closing the log has, since the journal's later records mean nothing without it.
    pub(crate) fn replay(store: &mut Store, given: &Roster, journal: &[Vec<u8>]) -> anyhow::Result<Self> {
        let mut changes = in_folder(store)?;
        let mut roster = Arc::new(after(given, &changes)?);
        let mut records = replay(store, &roster, journal.to_vec())?;
        while let Some(next) = given.transition(roster.params().epoch)
            && next.closing.size() <= store.frontier().size()
            && !contradicts(store, next)
        {
            roster = Arc::new(roster.follow(next).context("it has a false change")?);
            changes.push(next.clone());
            records = replay(store, &roster, journal.to_vec())?;
        }
        let (known, logged) = (roster.params().epoch, store.seal().map_or(1, |it| epoch_of(it.head.round)));
        ensure!(
            logged <= known,
            "its log has reached roster {logged}, and its copy of the change that ends roster {known} is damaged. Give it \
             the newest roster"
        );
        Ok(Self { changes, roster, records })
    }
}

/// The roster to which these changes lead from the valley's first.
pub(crate) fn after(roster: &Roster, changes: &[Transition]) -> anyhow::Result<Roster> {
    tidewatch_client::roster::after(roster, changes).context("it has a false change")
}
