//! Rebuilding a valley that has lost every disk.
//!
//! The nodes must not simply go on from the archive's end, since their keys may have sealed more after it. So the only thing
//! that they sign there is the closing of that epoch, under the authority's order. Every seal of the lost stretch
//! contradicts that closing on its face, and whoever follows the roster refuses it. The lost stretch may have had further
//! epochs, with the same keys. So the change is dated, and all later epochs begin at a round which those cannot have reached.

mod end;
pub(super) mod survivors;

use std::fs;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::TryStreamExt;
use jiff::Timestamp;
use tidewatch_archive::{Archive, Place};
use tidewatch_follower::export::timestamp;
use tidewatch_node::Node;
use tidewatch_proof::{
    Change, Entry, Hash, Prefix, Purpose, Roster, Signers, Snapshot, Transition, VoteSignature,
};
use tidewatch_protocol::Log;
use tidewatch_store::{OpenError, Owner, Store};

use self::end::End;
use super::archive::holes;
use super::connect::block_on;
use super::roster::change_file::ChangeFile;
use super::roster::copy;
use crate::output::{progress, say, warn};

/// A checkpoint holds open all files that it syncs, so one is taken after so many runs of entries.
const CHECKPOINT_RUNS: usize = 256;

/// Rebuild a valley from an archive and the nodes' keys, if NO disk is left that holds as much
///
/// Run `propose`, have the holders sign that change, run `node` for each node, and then `seal`.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    step: Step,
    /// Go on whatever these nodes answer, such as 0,5. Anything that only they hold is lost
    #[arg(long, value_name = "ID", value_delimiter = ',', global = true)]
    ignore_node: Vec<u16>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Say what may be missing, and write the change that ends the epoch where the archive does
    Propose {
        /// The archive that reaches furthest: a folder, or s3://BUCKET/PREFIX
        archive: Place,
        /// The change to write
        #[arg(long, default_value = "change.toml", value_name = "FILE")]
        change: PathBuf,
        /// The valley's roster, which is brought up to the archive's
        #[arg(long, default_value = "roster.toml", value_name = "FILE", env = "TIDEWATCH_ROSTER")]
        roster: PathBuf,
        /// The restore's date, if the nodes' clocks were ahead: `now`, or a later time, to outdo a restore that was dated ahead
        #[arg(long, value_name = "TIME", value_parser = parse_date)]
        date: Option<Timestamp>,
    },
    /// Fill a node's empty data folder from the archive, and print its vote for the end of the epoch
    Node {
        /// The node's config file
        #[arg(long, short, default_value = "node.toml", value_name = "FILE")]
        config: PathBuf,
        /// The same archive
        archive: Place,
        /// A second archive. Under a retention, the node then takes only what follows the newest snapshot that both hold
        #[arg(long, value_name = "ARCHIVE")]
        also: Option<Place>,
        /// The signed change, or the copies of it that holders have signed apart
        #[arg(default_value = "change.toml", value_name = "CHANGE")]
        copies: Vec<PathBuf>,
    },
    /// Join a quorum's votes, and add the change to the roster. Start the nodes with that roster
    Seal {
        /// What `node` printed
        #[arg(required = true, value_name = "VOTE")]
        votes: Vec<PathBuf>,
        /// The valley's roster
        #[arg(long, default_value = "roster.toml", value_name = "FILE", env = "TIDEWATCH_ROSTER")]
        roster: PathBuf,
    },
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self.step {
            Step::Propose { archive, change, roster, date } => {
                block_on(propose(&archive, &change, &roster, date, &self.ignore_node))
            }
            Step::Node { config, archive, also, copies } => {
                block_on(restore_node(&config, &archive, also.as_ref(), &copies, &self.ignore_node))
            }
            Step::Seal { votes, roster } => seal(&votes, &roster),
        }
    }
}

fn parse_date(text: &str) -> Result<Timestamp, jiff::Error> {
    if text == "now" { Ok(Timestamp::now()) } else { text.parse() }
}

async fn propose(
    place: &Place,
    change: &Path,
    path: &Path,
    date: Option<Timestamp>,
    ignored: &[u16],
) -> anyhow::Result<()> {
    let (archive, end) = open(place, Arc::new(Roster::load(path)?), ignored).await?;
    let roster = archive.roster();
    roster.authority().context("the roster has no authority: give it one with `tidewatch roster adopt`")?;
    let is_spent = |file: ChangeFile| roster.transitions().any(|it| it.text == file.text);
    ensure!(
        !change.exists() || is_spent(ChangeFile::load(change)?),
        "{} exists: delete it, or give another --change",
        change.display()
    );
    let file = ChangeFile::new(
        Change { restored_at: Some(end.date(roster, date)?), ..Change::to(roster) }.to_text()?,
    );
    file.successor(roster)?;
    copy::extend(path, roster)?;
    file.save(change)?;
    Ok(say(format!(
        "{}\nNext: have the holders run `tidewatch roster sign` on {}. Then run `tidewatch restore node`.",
        end.account(roster),
        change.display()
    ))?)
}

async fn restore_node(
    config: &Path,
    place: &Place,
    also: Option<&Place>,
    copies: &[PathBuf],
    ignored: &[u16],
) -> anyhow::Result<()> {
    let node = Node::load(config)?;
    let (archive, end) = open(place, node.roster.clone(), ignored).await?;
    let (roster, keys) = (archive.roster(), node.secret.public());
    let id = roster
        .find_node(&keys)
        .context("the roster does not have this node, which joins as any newcomer does")?;

    let mut file = ChangeFile::load_all(copies)?;
    let terms = file.successor(roster)?.terms;
    let date = file.restored_at().context("the change is not one that `tidewatch restore propose` wrote")?;
    if let Some((last, note)) = tidewatch_node::install::restore_since(&node, date) {
        bail!(
            "this node has run under a restore that is dated {}, as {} shows, and this one is dated no later. That \
             try's receipts would still verify, so delete the change and propose it again. If that date lay ahead, add \
             the time that has passed since it was made, and give the result as `--date`",
            timestamp(1000 * u64::from(last)),
            note.display()
        );
    }
    file.check_signatures(roster, terms)?;
    let order =
        file.signed(terms).context("nobody has signed the change: see `tidewatch roster sign`")?.order;
    order.verify(roster, Purpose::Enact)?;
    let closing = end.closing(roster, &order, id, &node.secret);
    let start = match also {
        Some(also) => shared_snapshot(&archive, place, also, &end).await.with_context(|| also.to_string())?,
        None => old_snapshot(&archive, place, &end).await.with_context(|| place.to_string())?,
    };
    let start = start.map(|(prefix, snapshot)| (prefix, Snapshot { first_mark: end.first_mark, ..snapshot }));

    // Until it is whole, the folder has a lost journal, so a node that is started on half of it does no harm.
    let folder = || node.config.data.display().to_string();
    let mut store = Store::begin(node.disk()?, Owner::with_keys(roster, &keys)).map_err(|why| match why {
        OpenError::AlreadyUsed => {
            anyhow!("{} is not empty. If it is from a restore that failed, delete it", folder())
        }
        why => anyhow!("{}: {why}", folder()),
    })?;
    start
        .iter()
        .try_for_each(|(prefix, snapshot)| store.adopt(&prefix.tree, snapshot))
        .with_context(folder)?;
    fill(&mut store, &archive, &end).await.with_context(|| place.to_string())?;
    let last = [closing.order.clone(), closing.mark.entry.clone()];
    store.append(&last, &leaves(&last)).with_context(folder)?;
    ensure!(store.frontier().root() == closing.mark.seal.head.root, "the archive has changed meanwhile");
    tidewatch_node::install::declare_first_boot(&node, store)?;
    warn(end.account(roster));
    if let Some((prefix, _)) = start {
        warn(format!(
            "The node begins at index {}. Keep {place}, and serve it as one of the roster's archives, since the earlier entries are on no node.",
            prefix.tree.size()
        ));
    }
    Ok(say(serde_json::to_string(&Transition { text: file.text, closing })?)?)
}

fn seal(paths: &[PathBuf], path: &Path) -> anyhow::Result<()> {
    let (roster, mut votes) = (Roster::load(path)?, Vec::<Transition>::new());
    let (params, mut signers) = (roster.params(), Signers::new(roster.params().nodes));
    for path in paths {
        let (name, text) =
            (path.display(), fs::read(path).with_context(|| format!("cannot read {}", path.display()))?);
        let vote: Transition = serde_json::from_slice(&text)
            .map_err(|_| anyhow!("{name} is not what `tidewatch restore node` prints"))?;
        let seal = &vote.closing.mark.seal;
        vote.closing.verify_path(params.epoch).with_context(|| name.to_string())?;
        let is_signed = seal.signers.fits(params.nodes)
            && roster.check_votes(&seal.signers, &seal.head.message(&params), &seal.signature);
        ensure!(is_signed, "{name} is not signed by a node of this roster");
        ensure!(
            votes.iter().all(|it| it.closing.mark.seal.head == seal.head),
            "{name} is from another change, or an archive with another end"
        );
        ensure!(
            seal.signers.iter().all(|node| !signers.contains(node)),
            "{name} is from a node that has voted already"
        );
        signers.union_with(&seal.signers);
        votes.push(vote);
    }
    let signatures = Vec::from_iter(votes.iter().map(|vote| vote.closing.mark.seal.signature));
    let mut transition = votes.swap_remove(0);
    let seal = &mut transition.closing.mark.seal;
    seal.signers = signers;
    seal.signature = VoteSignature::sum(&signatures).context("the votes cannot be joined")?;
    let next = roster.follow(&transition)?;
    copy::extend(path, &next)?;
    let (epoch, index) = (next.params().epoch, next.first_index());
    Ok(say(format!(
        "Roster {epoch} is in force from index {index}. Give every node {}, and start them.",
        path.display()
    ))?)
}

/// The archive and its end, unless a node shows that the valley has more.
async fn open(place: &Place, roster: Arc<Roster>, ignored: &[u16]) -> anyhow::Result<(Archive, End)> {
    let archive = Archive::open(place, roster).await.with_context(|| place.to_string())?;
    let end = End::of(&archive).await.with_context(|| place.to_string())?;
    tell_of_holes(&archive, place, end.tree.size()).await?;
    survivors::check(archive.roster(), end.tree.size(), ignored).await?;
    Ok((archive, end))
}

/// A hole does not stop a restore that begins after it, since the valley is needed whatever its archives lack.
async fn tell_of_holes(archive: &Archive, place: &Place, size: u64) -> anyhow::Result<()> {
    holes(archive, size).await?.iter().for_each(|holes| warn(format!("{place}: {holes}")));
    Ok(())
}

/// The newest snapshot that a second archive holds too.
async fn shared_snapshot(
    archive: &Archive,
    place: &Place,
    also: &Place,
    end: &End,
) -> anyhow::Result<Option<(Prefix, Snapshot)>> {
    ensure!(
        archive.roster().file().retention.is_some(),
        "the roster has no retention, so a node needs the whole log"
    );
    ensure!(!also.is_same_as(place), "it is the first archive");
    let second = Archive::open(also, archive.roster().clone()).await?;
    ensure!(
        !has_more(&second, end.tree.size()).await,
        "it has saved entries that {place} lacks, and this restore would void them. Delete the change and any folders that \
         it has filled, and restore from this archive instead"
    );
    let step = archive.segment_entries().max(second.segment_entries());
    let size = second.whole_size().await?.min(end.tree.size()) / step * step;
    tell_of_holes(&second, also, size).await?;
    let Some(last) = size.checked_sub(1) else { return Ok(None) };
    let (prefix, snapshot) = archive.snapshot(last).await?;
    ensure!(
        second.segment_at(last).await?.header.after.tree == prefix.tree,
        "FORK: it is not of the same log as the first"
    );
    Ok(Some((prefix, snapshot)).filter(|(_, snapshot)| !snapshot.entries.is_empty()))
}

/// Whether an archive can be read up to some entry beyond this size that is no mark.
async fn has_more(archive: &Archive, size: u64) -> bool {
    let mut next = size;
    while let Ok(segment) = archive.segment_at(next).await {
        if segment.header.indices().zip(&segment.entries).any(|(index, it)| index >= size && !it.is_mark()) {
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
    end: &End,
) -> anyhow::Result<Option<(Prefix, Snapshot)>> {
    let old = archive.old_snapshot(end.seconds().unwrap_or(0), end.tree.size()).await?;
    if old.is_some() && !archive.is_listed().await? {
        warn(format!(
            "{place} is not one of the roster's archives, so the node takes the whole log from it. To have it take the place \
             of one that is lost, first start `tidewatch archive copy` on it once, with that one's `--key` and `--http`."
        ));
        return Ok(None);
    }
    Ok(old)
}

/// Copies the rest of the log.
async fn fill(store: &mut Store, archive: &Archive, end: &End) -> anyhow::Result<()> {
    let start = store.frontier().size();
    let (bar, mut runs) =
        (progress("restoring", end.tree.size() - start), pin!(archive.entries(start, &end.tree)));
    for count in 1.. {
        let Some((first, entries)) = runs.try_next().await? else { break };
        if entries.len() as u64 == archive.segment_entries() && entries.iter().any(Entry::is_mark) {
            // Its snapshot has the states, which would be half of the work.
            let (prefix, snapshot) = archive.snapshot(first).await?;
            store.append_round(&entries, &leaves(&entries), snapshot.state_after(&prefix.tree)?)?;
        } else {
            store.append(&entries, &leaves(&entries))?;
        }
        bar.inc(entries.len() as u64);
        if count % CHECKPOINT_RUNS == 0 {
            store.begin_checkpoint()?;
        }
    }
    bar.finish_and_clear();
    Ok(())
}

fn leaves(entries: &[Entry]) -> Vec<Hash> {
    entries.iter().map(Entry::leaf).collect()
}
