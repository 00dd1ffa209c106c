//! The longest log that the offers and archives prove, and what the journals add to it.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_archive::{Archive, Copier, Place};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Head, NodeSecret, Order, Roster, Round, Snapshot};
use tidewatch_protocol::{Pooled, RosterKeys, pool_journals};

use crate::end::{End, grown, tree_of};
use crate::fill;
use crate::notice::Tell;
use crate::offer::{Named, Offer};

/// A sealed log that an archive or a node holds.
#[derive(Default)]
pub(crate) struct Source {
    pub(crate) name: String,
    /// The state at its last mark, and the last round that is known to end there.
    start: Snapshot,
    round: Round,
    /// The first entries of the next round.
    undated: Vec<Entry>,
    /// The index of the log's first mark, if an archive has shown that mark.
    first_mark: Option<u64>,
}

impl Source {
    fn new(name: String, mut start: Snapshot, head: Option<Head>) -> Self {
        let is_sealed = |head: &Head| start.entries.len() == 1 && head.size == start.before.size() + 1;
        let marked = start.entries.first().and_then(Entry::mark).map_or(0, |mark| mark.round);
        let round = head.filter(is_sealed).map_or(marked, |head| head.round);
        let mut undated = start.entries.split_off(start.entries.len().min(1));
        // An order is the last entry of its round, and counts only with its closing mark.
        undated.pop_if(|last| Order::of(last).is_some());
        Self { name, start, round, undated, first_mark: None }
    }

    async fn of_archive(place: &Place, roster: &Arc<Roster>, tell: Tell<'_>) -> anyhow::Result<Self> {
        let archive = Archive::open(place, roster.clone()).await?;
        let snapshot = Copier::resume(archive.clone()).await?.snapshot();
        fill::tell_of_holes(&archive, place, tree_of(&snapshot).size(), tell).await?;
        let seal = archive.end().await?.map(|end| end.seal).filter(|seal| seal.verify(roster).is_ok());
        let first_mark = archive.shown_first_mark().await?;
        Ok(Self { first_mark, ..Self::new(place.to_string(), snapshot, seal.map(|seal| seal.head)) })
    }

    fn of_offer(name: &str, offer: &Offer, roster: &Roster) -> anyhow::Result<Self> {
        let Some((seal, snapshot)) = &offer.end else { return Ok(Self::default()) };
        let advice = "its log is not this roster's, as after an earlier restore. Move that data folder away, and \
                      make the node's offer again";
        seal.verify(roster).context(advice)?;
        let tree = tree_of(snapshot);
        let is_proved = (tree.size(), tree.root()) == (seal.head.size, seal.head.root)
            && snapshot.state_after(&tree).is_ok_and(|state| state.mark.is_some());
        ensure!(is_proved, "its seal does not prove its log. Leave that offer out");
        Ok(Self::new(name.into(), snapshot.clone(), Some(seal.head)))
    }

    pub(crate) fn size(&self) -> u64 {
        tree_of(&self.start).size() + self.undated.len() as u64
    }

    /// Orders the journals on top of it. Also returns the heads for the change, and the newest seal that those rule out.
    pub(crate) fn extend(
        &self,
        roster: &Arc<Roster>,
        offers: &[Named],
    ) -> anyhow::Result<(End, Vec<Head>, Option<Head>)> {
        let (params, tree) = (roster.params(), tree_of(&self.start));
        let state = self.start.state_after(&tree)?;
        let mark = state.mark.as_ref().map(|(_, mark)| mark);
        ensure!(
            mark.map_or(params.network, |mark| mark.roster) == roster.hash(),
            "{} is the longest log, and ends under another roster than number {}, which came into force at index {}. If it \
             is longer than that, give the valley's newest roster, or start that node for a moment so that it ends its \
             change. Otherwise add a disk or an archive that reaches further. If there is none, take the later changes out \
             of the roster and the archives' folder `changes`, and move away each data folder that has them",
            self.name,
            params.epoch,
            roster.first_index()
        );
        let (round, keys) =
            (self.round.max(params.base()), RosterKeys::new(roster.clone(), NodeSecret::from_seed([0; 32])));
        // A log's very first mark comes before its round's entries, so no round ends there.
        let is_between_rounds = mark.is_none_or(|mark| mark.previous.is_some());
        let records = offers.iter().flat_map(|(_, offer)| &offer.records).filter(|_| is_between_rounds);
        let Pooled { mut heads, mut entries, seals } =
            pool_journals(&params, &keys, (round, &tree, &state), records);
        if !entries.starts_with(&self.undated) {
            (heads, entries) = (Vec::new(), self.undated.clone());
        }
        let lost = seals.into_iter().rfind(|sealed| !heads.contains(sealed));
        let (restored, last) = (grown(&tree, &entries), heads.last().map_or(round, |head| head.round));
        heads.insert(0, Head { round, size: tree.size(), root: tree.root() });
        heads.dedup_by_key(|head| head.size);
        heads.push(Head { round: last + 1, size: restored.size(), root: restored.root() });
        let changes = roster.transitions().cloned().collect();
        let (start, recent, first_mark) = (self.start.clone(), recent(&tree, offers), self.first_mark);
        Ok((End { changes, start, recent, tail: entries, first_mark, clock: None }, heads, lost))
    }
}

/// The longest run of entries that an offer proves to end this tree, without those that every voter has.
fn recent(tree: &Frontier, offers: &[Named]) -> Vec<Entry> {
    let mut runs = Vec::from_iter(offers.iter().map(|(_, offer)| &offer.recent));
    runs.sort_by_key(|(before, _)| before.size());
    let Some((before, entries)) = runs.into_iter().find(|(before, entries)| grown(before, entries) == *tree)
    else {
        return Vec::new();
    };
    let shortest = offers.iter().map(|(_, offer)| offer.size).min().unwrap_or(0);
    entries.iter().skip(shortest.saturating_sub(before.size()) as usize).cloned().collect()
}

pub(crate) async fn best_source(
    roster: &Arc<Roster>,
    offers: &[Named],
    places: &[&Place],
    tell: Tell<'_>,
) -> anyhow::Result<Source> {
    let mut sources = Vec::new();
    for place in places {
        sources.push(Source::of_archive(place, roster, tell).await.with_context(|| place.to_string())?);
    }
    for (name, offer) in offers {
        sources.push(Source::of_offer(name, offer, roster).with_context(|| name.clone())?);
    }
    let first_mark = sources.iter().find_map(|source| source.first_mark);
    Ok(Source { first_mark, ..longest(sources)? })
}

fn longest(sources: Vec<Source>) -> anyhow::Result<Source> {
    let mut best = Source { name: "no log".into(), ..Source::default() };
    for source in sources {
        let [own, other] = [&best, &source].map(|it| tree_of(&it.start));
        ensure!(
            own.size() != other.size() || own == other,
            "FORK: {} and {} hold different logs. Leave out the one that is to be given up",
            best.name,
            source.name
        );
        let round = if own == other { best.round.max(source.round) } else { source.round };
        if source.size() > best.size() {
            best = Source { round, ..source };
        } else if own == other {
            best.round = round;
        }
    }
    Ok(best)
}
