//! Bringing a node's log as far towards a restore's end as an archive reaches.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use tidewatch_archive::{Archive, Copier, Place};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Prefix, Roster, Snapshot};
use tidewatch_protocol::Log;
use tidewatch_store::Store;

use crate::end::{End, tree_of};
use crate::folder::append;
use crate::notice::{Notice, Tell};

/// A checkpoint holds open all files that it syncs, so one is taken after so many runs of entries.
const CHECKPOINT_RUNS: usize = 256;

pub(crate) async fn from_archive(
    (store, folder): (&mut Store, &Path),
    (place, also): (&Place, Option<&Place>),
    roster: &Arc<Roster>,
    end: &End,
    tell: Tell<'_>,
) -> anyhow::Result<()> {
    let (size, name) = (end.tree().size(), || place.to_string());
    let archive = open_within(place, roster, size).await.with_context(name)?;
    let own = Copier::resume(archive.clone()).await.with_context(name)?;
    let target = std::cmp::min_by_key(tree_of(&end.start), own.tree().clone(), Frontier::size);
    let mut first_mark = archive.shown_first_mark().await.with_context(name)?.or(end.first_mark);
    let start = match also {
        Some(also) => {
            let second = open_within(also, roster, size).await.with_context(|| also.to_string())?;
            first_mark = first_mark.or(second.shown_first_mark().await.with_context(|| also.to_string())?);
            shared_snapshot((&archive, place), (&second, also), target.size(), tell)
                .await
                .with_context(|| also.to_string())?
        }
        None => {
            let now = end.state()?.1.time.seconds().unwrap_or(0);
            old_snapshot(&archive, place, now, target.size(), tell).await.with_context(name)?
        }
    };
    // To skip ahead would delete what the folder holds.
    if let Some((prefix, snapshot)) = start.filter(|_| store.frontier().size() == 0) {
        // A disk that is left may have the last sound copy of what it skips.
        tidewatch_node::owe_all_checks(folder)?;
        tidewatch_node::keep_floor(folder, &snapshot)?;
        store.adopt(&prefix.tree, &Snapshot { first_mark: first_mark.or(own.first_mark()), ..snapshot })?;
        tell(Notice::Warning(format!(
            "The node begins at index {}. Keep {place}, and serve it as one of the roster's archives, since the earlier entries are on no node.",
            prefix.tree.size()
        )));
    }
    if (archive.start()..target.size()).contains(&store.frontier().size()) {
        copy(store, &archive, &target, tell).await.with_context(name)?;
    }
    Ok(())
}

/// An archive, unless it has more than is restored.
async fn open_within(place: &Place, roster: &Arc<Roster>, size: u64) -> anyhow::Result<Archive> {
    let archive = Archive::open(place, roster.clone()).await?;
    ensure!(
        !has_more(&archive, size).await,
        "it has saved entries that the change lacks, and this restore would void them. Delete the change, and give this \
         archive to `tidewatch restore propose` too"
    );
    Ok(archive)
}

/// A hole does not stop a restore that begins after it, since the valley is needed whatever its archives lack.
pub(crate) async fn tell_of_holes(
    archive: &Archive,
    place: &Place,
    size: u64,
    tell: Tell<'_>,
) -> anyhow::Result<()> {
    archive
        .describe_holes(size)
        .await?
        .iter()
        .for_each(|holes| tell(Notice::Warning(format!("{place}: {holes}"))));
    Ok(())
}

/// The newest snapshot that a second archive holds too.
async fn shared_snapshot(
    (archive, place): (&Archive, &Place),
    (second, also): (&Archive, &Place),
    size: u64,
    tell: Tell<'_>,
) -> anyhow::Result<Option<(Prefix, Snapshot)>> {
    ensure!(
        archive.roster().file().retention.is_some(),
        "the roster has no retention, so a node needs the whole log"
    );
    ensure!(!also.is_same_as(place), "it is the first archive");
    let step = archive.segment_entries().max(second.segment_entries());
    let size = second.whole_size().await?.min(size) / step * step;
    tell_of_holes(second, also, size, tell).await?;
    let Some(last) = size.checked_sub(1) else { return Ok(None) };
    let (prefix, snapshot) = archive.snapshot(last).await?;
    ensure!(
        second.segment_at(last).await?.header.after.tree == prefix.tree,
        "FORK: it is not of the same log as the first"
    );
    Ok(Some((prefix, snapshot)).filter(|(_, snapshot)| !snapshot.entries.is_empty()))
}

/// Whether an archive can be read up to some sensor's entry beyond this size.
async fn has_more(archive: &Archive, size: u64) -> bool {
    let mut next = size;
    while let Ok(segment) = archive.segment_at(next).await {
        if segment
            .header
            .indices()
            .zip(&segment.entries)
            .any(|(index, it)| index >= size && it.is_of_sensor())
        {
            return true;
        }
        next = segment.header.indices().end;
    }
    false
}

/// Where the history ends that the nodes could have dropped, if this archive is one that will serve it to them.
async fn old_snapshot(
    archive: &Archive,
    place: &Place,
    now: u64,
    size: u64,
    tell: Tell<'_>,
) -> anyhow::Result<Option<(Prefix, Snapshot)>> {
    let old = archive.old_snapshot(now, size).await?;
    if old.is_some() && archive.start() == 0 && !archive.is_listed().await? {
        tell(Notice::Warning(format!(
            "{place} is not one of the roster's archives, so the node takes the whole log from it. To have it take the place \
             of one that is lost, first start `tidewatch archive copy` on it once, with that one's `--key` and `--http`."
        )));
        return Ok(None);
    }
    Ok(old)
}

/// Copies the rest of the log.
async fn copy(store: &mut Store, archive: &Archive, target: &Frontier, tell: Tell<'_>) -> anyhow::Result<()> {
    let start = store.frontier().size();
    ensure!(
        archive.segment_at(start).await?.tree_at(start) == *store.frontier(),
        "FORK: the node's data folder holds another log. Move that folder away"
    );
    let (whole, mut runs) = (target.size() - start, pin!(archive.entries(start, target)));
    tell(Notice::Copied { done: 0, whole });
    for count in 1.. {
        let Some((first, entries)) = runs.try_next().await? else { break };
        if entries.len() as u64 == archive.segment_entries() && entries.iter().any(Entry::is_mark) {
            // Its snapshot has the states, which would be half of the work.
            let (prefix, snapshot) = archive.snapshot(first).await?;
            let leaves = Vec::from_iter(entries.iter().map(Entry::leaf));
            store.append_round(&entries, &leaves, snapshot.state_after(&prefix.tree)?)?;
        } else {
            append(store, &entries)?;
        }
        tell(Notice::Copied { done: store.frontier().size() - start, whole });
        if count % CHECKPOINT_RUNS == 0 {
            store.begin_checkpoint()?;
        }
    }
    Ok(())
}
