//! What a restore would keep, and the change that names it.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use tidewatch_archive::{Archive, Place};
use tidewatch_proof::{Change, ChangeText, Hash, Head, LogTime, NodeId, Roster};

use crate::changes::{after, date_of};
use crate::date::{check_age, date};
use crate::end::End;
use crate::source::best_source;
use crate::{Named, Notice, survivors};

/// The longest log that is left, for which a quorum can vote.
pub struct Plan {
    /// Its entries.
    pub size: u64,
    /// The log time of its last mark.
    pub time: LogTime,
    /// The archive or the offer that has the most of it.
    pub source: String,
    /// How many entries that has. The rest are from the journals.
    pub held: u64,
    /// The newest seal in a journal that it rules out.
    pub lost: Option<Head>,
    /// The nodes that have made no offer.
    pub absent: Vec<String>,
    roster: Arc<Roster>,
    end: End,
    heads: Vec<Head>,
    nonces: Vec<Hash>,
}

impl Plan {
    /// Fails if a running node has more, unless its id is among the `ignored`.
    pub async fn find(
        roster: &Arc<Roster>,
        offers: &[Named],
        places: &[&Place],
        ignored: &[u16],
        tell: &dyn Fn(Notice),
    ) -> anyhow::Result<Self> {
        let best = best_source(roster, offers, places, tell).await?;
        ensure!(
            best.size() >= roster.first_index()
                || roster.transitions().next_back().is_none_or(|it| date_of(it) == 0),
            "roster {} is a restore that has been sealed, and no disk or archive that was given has gone on from it. Give \
             every node that roster, and start them. If the disks that have voted for it are lost too, take the last change \
             out of each copy of the roster, and propose again",
            roster.params().epoch
        );
        let (end, heads, lost) = best.extend(roster, offers)?;
        let (size, (_, mark)) = (end.tree().size(), end.state()?);
        survivors::check(roster, size, ignored).await?;
        let (restored_at, logged) = (roster.params().restored_at, mark.time.seconds().unwrap_or(0));
        let newest = offers.iter().map(|(_, it)| it.made_at).max().unwrap_or(0);
        offers
            .iter()
            .try_for_each(|(name, it)| check_age(name, [it.made_at, newest], restored_at, logged))?;
        let absent = check_offers(roster, offers, size)?;
        let (held, nonces) = (best.size().min(size), offers.iter().map(|(_, offer)| offer.nonce).collect());
        let (time, source, roster) = (mark.time, best.name, roster.clone());
        Ok(Self { size, time, source, held, lost, absent, roster, end, heads, nonces })
    }

    /// The change's text, and the end of its log for [`Voter::new`](crate::Voter::new). It is dated now or as `given`, and
    /// after the `last` restore.
    pub fn change(&mut self, last: u32, given: Option<Timestamp>) -> anyhow::Result<(ChangeText, Vec<u8>)> {
        let (date, clock) = date(last, given, self.time.seconds().unwrap_or(0))?;
        self.end.clock = clock;
        let text = Change { restored_at: Some(date), ..Change::to(&self.roster) }.to_text()?;
        Ok((text.restoring(&self.heads, &self.nonces)?, borsh::to_vec(&self.end)?))
    }
}

/// The newest roster that an offer or an archive proves.
pub async fn newest_roster(
    mut roster: Roster,
    offers: &[Named],
    places: &[&Place],
) -> anyhow::Result<Arc<Roster>> {
    for (name, offer) in offers {
        ensure!(offer.network == roster.params().network, "{name} is from another valley");
        let own = after(&roster, &offer.changes).with_context(|| name.clone())?;
        if own.outranks(&roster) {
            roster = own;
        }
    }
    let mut roster = Arc::new(roster);
    for place in places {
        roster = Archive::open(place, roster).await.with_context(|| place.to_string())?.roster().clone();
    }
    Ok(roster)
}

/// Fails unless a quorum can vote. Returns the nodes that have made no offer.
fn check_offers(roster: &Roster, offers: &[Named], size: u64) -> anyhow::Result<Vec<String>> {
    if let Some((name, offer)) = offers.iter().find(|(_, offer)| offer.size > size) {
        bail!(
            "{name} has {} entries, and only {size} can be proved. Its node was stopped while it caught up, or took them \
             from an archive. Add the disk or the archive that they came from. If that is gone, keep what the folder can \
             prove with `tidewatch archive copy --once --from-node`, move it away, and make the node's offer again. Leave \
             out the offer of a node that lies",
            offer.size
        );
    }
    let keys = BTreeSet::from_iter(offers.iter().map(|(_, offer)| offer.key));
    let absent = (0..).zip(roster.nodes()).filter(|(_, node)| !keys.contains(&node.keys.key));
    let absent = Vec::from_iter(absent.map(|(id, _)| NodeId(id).to_string()));
    let (nodes, quorum) = (roster.params().nodes, roster.params().quorum());
    ensure!(
        nodes - absent.len() >= quorum,
        "offers from {quorum} of the {nodes} nodes are needed, and there is none from node {}. Stop each node, run \
         `tidewatch restore offer > offer-ID` where its key is, even if its disk is empty, and give those files here",
        absent.join(", ")
    );
    Ok(absent)
}
