//! All that a stopped node has saved, across changes of the roster.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_proof::{Roster, Transition, epoch_of};
use tidewatch_protocol::Log;
use tidewatch_protocol::epoch::contradicts;
use tidewatch_store::Store;

use crate::changes::{after, in_folder};
use crate::folder::replay;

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
