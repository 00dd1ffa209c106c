//! Finding the longest log that the offers and archives make, and writing the change that names it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use tidewatch_archive::{Archive, Copier, Place};
use tidewatch_follower::export::timestamp;
use tidewatch_node::{Layout, Node};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Change, Entry, Head, NodeId, NodeSecret, Order, Roster, Round, Snapshot};
use tidewatch_protocol::{Pooled, RosterKeys, pool_journals};

use super::end::{End, grown, tree_of};
use super::offer::Offer;
use super::{fill, survivors};
use crate::commands::roster::change_file::ChangeFile;
use crate::commands::roster::copy;
use crate::output::{say, warn};

/// How far log time, or another machine's time, may be ahead of a clock that is right.
const AHEAD_S_MAX: u64 = 60;

#[derive(clap::Args)]
pub(super) struct Args {
    /// Each node's offer, and each archive: a folder, or s3://BUCKET/PREFIX. With no offer, those of the stopped nodes that
    /// `tidewatch init` has put beside the roster are taken
    #[arg(value_name = "OFFER|ARCHIVE")]
    sources: Vec<Place>,
    /// The change to write
    #[arg(long, default_value = "change.toml", value_name = "FILE")]
    change: PathBuf,
    /// The valley's roster, which is brought up to the newest that an offer or an archive has
    #[arg(long, default_value = "roster.toml", value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
    /// The restore's date, if the nodes' clocks were ahead: `now`, or a later time, to outdo a restore that was dated ahead
    #[arg(long, value_name = "TIME", value_parser = parse_date)]
    date: Option<Timestamp>,
    /// The roster of an earlier try that was dated ahead and is given up, so that this restore voids its receipts
    #[arg(long, value_name = "FILE")]
    outdo: Option<PathBuf>,
}

/// An offer, and what messages call it.
type Named = (String, Offer);

/// A sealed log that an archive or a node holds.
#[derive(Default)]
struct Source {
    name: String,
    /// The state at its last mark, and the last round that is known to end there.
    start: Snapshot,
    round: Round,
    /// The first entries of the next round.
    undated: Vec<Entry>,
    /// The index of the log's first mark, if an archive has shown that mark.
    first_mark: Option<u64>,
}

fn parse_date(text: &str) -> Result<Timestamp, jiff::Error> {
    if text == "now" { Ok(Timestamp::now()) } else { text.parse() }
}

impl Args {
    pub(super) async fn run(self, ignored: &[u16]) -> anyhow::Result<()> {
        let (mut offers, places) = self.sort_sources()?;
        let given = Roster::load(&self.roster)?;
        given
            .authority()
            .context("the roster has no authority: give it one with `tidewatch roster adopt`")?;
        if offers.is_empty() {
            offers = offers_beside(&self.roster)?;
        }
        let roster = newest_roster(given, &offers, &places).await?;
        let is_spent = |file: ChangeFile| roster.transitions().any(|it| it.text == file.text);
        ensure!(
            !self.change.exists() || is_spent(ChangeFile::load(&self.change)?),
            "{} exists: delete it, or give another --change",
            self.change.display()
        );

        let best = best_source(&roster, &offers, &places).await?;
        let (end, heads, lost) = best.extend(&roster, &offers)?;
        let (size, (_, mark)) = (end.tree().size(), end.state()?);
        survivors::check(&roster, size, ignored).await?;
        let absent = check_offers(&roster, &offers, size)?;

        let (date, clock) = date(self.last_date(&roster)?, self.date, mark.time.seconds().unwrap_or(0))?;
        let nonces = Vec::from_iter(offers.iter().map(|(_, offer)| offer.nonce));
        let text = Change { restored_at: Some(date), ..Change::to(&roster) }.to_text()?;
        let mut file = ChangeFile::new(text.restoring(&heads, &nonces)?);
        file.end = borsh::to_vec(&End { clock, ..end })?;
        file.successor(&roster)?;
        // No later try may have this date.
        let rest_of_second = 1000 - Timestamp::now().subsec_millisecond().unsigned_abs();
        tokio::time::sleep(Duration::from_millis(rest_of_second.into())).await;
        copy::extend(&self.roster, &roster)?;
        file.save(&self.change)?;

        let time = mark.time.unix_ms().map_or("an unknown time".into(), timestamp);
        let held = best.size().min(size);
        let mut lines = vec![
            format!(
                "The restore keeps the log's first {size} entries, which were logged up to {time}: {held} from {}, and {} from the journals.",
                best.name,
                size - held
            ),
            "MISSING is whatever the valley saved after that. Gauges log it again as far as they still have it.".into(),
            "Its receipts will be refused from now on. Any later change of the roster is undone too, so revoke again whatever it revoked.".into(),
        ];
        lines.extend(lost.map(|head| {
            format!(
                "A journal shows that the valley had saved {} entries, and not all of them are here.",
                head.size
            )
        }));
        if !absent.is_empty() {
            lines.push(format!(
                "There is no offer from node {}. Add any whose disk is left.",
                absent.join(", ")
            ));
        }
        let listed = roster.file().retention.as_ref().map_or(0, |it| it.archives.len());
        if places.len() < listed.max(1) {
            lines.push(format!(
                "Archives that were given: {}. Add any other, since it may hold more.",
                places.len()
            ));
        }
        lines.push(format!(
            "Next: have the holders run `tidewatch roster sign` on {}. Then run `tidewatch restore node`.",
            self.change.display()
        ));
        Ok(say(lines.join("\n"))?)
    }

    /// The date of the latest restore that is known, which this one must outdo.
    fn last_date(&self, roster: &Roster) -> anyhow::Result<u32> {
        let own = roster.params();
        let outdone = self.outdo.as_deref().map(Roster::load).transpose()?.map_or(own, |it| it.params());
        ensure!(outdone.network == own.network, "the roster in --outdo is from another valley");
        Ok(outdone.restored_at.max(own.restored_at))
    }

    /// The offers with their names, and the archives.
    fn sort_sources(&self) -> anyhow::Result<(Vec<Named>, Vec<&Place>)> {
        let (mut offers, mut places) = (Vec::new(), Vec::new());
        for source in &self.sources {
            match source {
                Place::Folder(path) if path.is_file() => {
                    offers.push((source.to_string(), Offer::load(path)?))
                }
                place => places.push(place),
            }
        }
        Ok((offers, places))
    }
}

/// The offers of the nodes in the roster's own folder. One that runs is left to [`survivors::check`].
fn offers_beside(roster: &Path) -> anyhow::Result<Vec<Named>> {
    let (layout, mut offers) = (Layout::new(roster.parent().unwrap_or(Path::new(""))), Vec::new());
    for config in (0..=u16::MAX).map(|id| layout.config(NodeId(id))).take_while(|config| config.exists()) {
        match Node::load(&config).and_then(|node| Ok((Offer::disk_of(&node)?, node))) {
            Ok((disk, node)) => {
                offers.push((node.config.data.display().to_string(), Offer::of(&node, disk)?))
            }
            Err(why) => warn(format!("{} makes no offer: {why}", config.display())),
        }
    }
    Ok(offers)
}

async fn newest_roster(
    mut roster: Roster,
    offers: &[Named],
    places: &[&Place],
) -> anyhow::Result<Arc<Roster>> {
    for (name, offer) in offers {
        ensure!(offer.network == roster.params().network, "{name} is from another valley");
        let own = copy::after(&roster, &offer.changes).with_context(|| name.clone())?;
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

    async fn of_archive(place: &Place, roster: &Arc<Roster>) -> anyhow::Result<Self> {
        let archive = Archive::open(place, roster.clone()).await?;
        let snapshot = Copier::resume(archive.clone()).await?.snapshot();
        fill::tell_of_holes(&archive, place, tree_of(&snapshot).size()).await?;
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

    fn size(&self) -> u64 {
        tree_of(&self.start).size() + self.undated.len() as u64
    }

    /// Orders the journals on top of it. Also returns the heads for the change, and the newest seal that those rule out.
    fn extend(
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

async fn best_source(roster: &Arc<Roster>, offers: &[Named], places: &[&Place]) -> anyhow::Result<Source> {
    let mut sources = Vec::new();
    for place in places {
        sources.push(Source::of_archive(place, roster).await.with_context(|| place.to_string())?);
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

/// The date of a restore, which tells two restores apart. A clock that is behind the log's time may be wrong, or the
/// nodes' clocks may have been, and only the operator knows which. Also returns the date if voters are to check it.
fn date(last: u32, given: Option<Timestamp>, logged: u64) -> anyhow::Result<(u32, Option<u32>)> {
    let now = Timestamp::now().as_second();
    let wished = given.map_or(now, Timestamp::as_second);
    ensure!(
        wished.saturating_add_unsigned(AHEAD_S_MAX) >= now,
        "that date has passed by this machine's clock, so an earlier try may have had it: give `--date now`"
    );
    let date = u32::try_from(wished.max(now));
    let date = date.ok().context("a restore's date must lie between 1970 and 2106")?;
    let must_lie_ahead = i64::from(last) > now;
    let [own, reached, earlier] = [date.into(), logged, last.into()].map(|seconds| timestamp(1000 * seconds));
    ensure!(
        date > last,
        "this restore would be dated {own}, and the valley's last one is dated {earlier}. Set the clock. If that one lay \
         ahead, add the time that has passed since it was made, and give the result as `--date`"
    );
    ensure!(
        must_lie_ahead || wished <= now.saturating_add_unsigned(AHEAD_S_MAX),
        "{own} lies ahead, so no later try could void this one's receipts: give `--date now`. To outdo a try that was \
         dated ahead, also give its roster as `--outdo`"
    );
    ensure!(
        given.is_some() || logged <= u64::from(date) + AHEAD_S_MAX,
        "this machine's clock says {own}, and the log reaches to {reached}: set the clock. If it is right, and the \
         nodes' clocks were ahead, give `--date now`"
    );
    Ok((date, (!must_lie_ahead).then_some(date)))
}

/// Fails if a date lies ahead by a voter's own clock. No later try could void the receipts of such a restore.
pub(super) fn check_date(date: u32) -> anyhow::Result<()> {
    let now = u64::try_from(Timestamp::now().as_second()).unwrap_or(0);
    ensure!(
        u64::from(date) <= now + AHEAD_S_MAX,
        "the restore is dated {}, and this machine's clock says {}. Set the clock that is wrong. If that is the one where \
         `tidewatch restore propose` ran, delete the change, and propose again",
        timestamp(1000 * u64::from(date)),
        timestamp(1000 * now)
    );
    Ok(())
}
