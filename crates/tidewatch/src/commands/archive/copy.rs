use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use tidewatch_archive::{Archive, Copier, Error, Place, SEGMENT_ENTRIES, Server, Source};
use tidewatch_client::Reader;
use tidewatch_node::Beginning;
use tidewatch_proof::Roster;
use tidewatch_restore::StoppedNode;
use tokio::time::sleep;

use super::listen::Listen;
use crate::commands::connect::{Connect, interrupted};
use crate::output::{progress, warn};

/// While no node serves, they are asked again this soon, so that any that were put back learn what the archive holds.
const OUTAGE_PAUSE: Duration = Duration::from_secs(2);

/// Copy the log to an archive, and go on as it grows
///
/// It makes the archive if there is none, and otherwise goes on from its end. Each segment is read back and verified.
/// It may be killed at any moment, and two may write to one archive.
#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    connect: Connect,
    /// The archive: a folder, or s3://BUCKET/PREFIX
    archive: Place,
    /// Stop at the log's present end
    #[arg(long)]
    once: bool,
    /// With --once: read the data folder of the stopped node that has this config file, or a copy of such a folder
    #[arg(long, value_name = "FILE|FOLDER", requires = "once")]
    from_node: Option<PathBuf>,
    /// How often to copy what is new. A valley that loses every disk loses about so much
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = tidewatch_rules::duration::parse, conflicts_with = "once")]
    every: Duration,
    #[command(flatten)]
    listen: Listen,
    /// The entries in each segment of a new archive: a power of two, from 512
    #[arg(long, value_name = "COUNT", default_value_t = SEGMENT_ENTRIES)]
    segment_entries: u64,
    /// Let a new archive begin at about this index, and give it none of the earlier history
    #[arg(long, value_name = "INDEX")]
    from: Option<NonZeroU64>,
}

impl Args {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let mut copier =
            self.resume(self.connect.roster()?).await.with_context(|| self.archive.to_string())?;
        let reader = self.connect.reader(copier.archive().roster().clone(), None)?;
        if let Some(config) = &self.from_node {
            let node =
                StoppedNode::open(config, reader.roster()).with_context(|| config.display().to_string())?;
            return self.copy_node(&mut copier, &node).await;
        }
        if self.once {
            return self.copy_once(&mut copier, &reader, present_size(&reader).await?).await;
        }
        let server = Server::new(&copier, rand::random()).await.with_context(|| self.archive.to_string())?;
        let stopped = interrupted()?;
        // For the news of renewed certificates.
        let _log = tidewatch_node::init_logging(false);
        self.listen.start(&server).await.with_context(|| self.archive.to_string())?;
        tokio::select! {
            () = reader.clone().keep_vigil() => Ok(()),
            () = self.keep_copying(&mut copier, reader, &server) => Ok(()),
            () = self.keep_scrubbing(&server) => Ok(()),
            () = stopped => Ok(()),
        }
    }

    async fn resume(&self, roster: Arc<Roster>) -> anyhow::Result<Copier> {
        let archive = match Archive::open_to_copy(&self.archive, roster.clone()).await {
            Err(Error::NoArchive) => self.create(roster).await?,
            Ok(archive) if self.from.is_some() && archive.end().await?.is_none() => {
                self.create(roster).await?
            }
            // It may be a change that only the nodes can supply.
            Err(Error::Damaged { .. }) => {
                Archive::open(&self.archive, self.connect.newest_roster(roster).await).await?
            }
            archive => archive?,
        };
        ensure!(
            self.from.is_none_or(|from| from.get() < archive.start() + archive.segment_entries()),
            "it begins at index {} already, so give --from another place",
            archive.start()
        );
        match Copier::resume(archive.clone()).await {
            Err(Error::Damaged { .. } | Error::Missing(_) | Error::Storage { .. }) => {
                let reader = self.connect.reader(archive.roster().clone(), None)?;
                self.tell_of_mends(archive.mend_recent(&reader).await?);
                Ok(Copier::resume(Archive::open(&self.archive, reader.roster()).await?).await?)
            }
            copier => Ok(copier?),
        }
    }

    async fn create(&self, mut roster: Arc<Roster>) -> anyhow::Result<Archive> {
        if let Some(path) = &self.from_node {
            return self.create_from_node(path, roster).await.with_context(|| path.display().to_string());
        }
        if self.from.is_some() || roster.file().retention.is_some() {
            roster = self.connect.newest_roster(roster).await;
        }
        let (own, from) = (self.listen.secret()?.map(|it| it.public()), self.from.map(NonZeroU64::get));
        let nodes = self.connect.reader(roster.clone(), None)?;
        let found = Beginning::find(&nodes, &self.listen.dialer(), own, from, self.segment_entries)
            .await
            .map_err(anyhow::Error::msg)?;
        let Some(Beginning { before, snapshot }) = found else {
            return Ok(Archive::open_or_create(&self.archive, roster, self.segment_entries).await?);
        };
        let archive = Archive::create_after(&self.archive, &before, &snapshot, &nodes).await?;
        let why = if from.is_some() {
            ""
        } else {
            ", since the entries before that are on no node, and not all in any archive"
        };
        warn(format!(
            "{}: it begins at index {}{why}. Keep the older archives.",
            self.archive,
            archive.start()
        ));
        Ok(archive)
    }

    async fn create_from_node(&self, path: &Path, roster: Arc<Roster>) -> anyhow::Result<Archive> {
        let (node, from) = (StoppedNode::open(path, roster.clone())?, self.from.map_or(0, NonZeroU64::get));
        let Some(Beginning { before, snapshot }) = node.beginning(from, self.segment_entries)? else {
            return Ok(Archive::open_or_create(&self.archive, roster, self.segment_entries).await?);
        };
        let archive = Archive::create_after(&self.archive, &before, &snapshot, &node).await?;
        warn(format!("{}: it begins at index {}. Keep the older archives.", self.archive, archive.start()));
        Ok(archive)
    }

    fn tell_of_mends(&self, names: impl IntoIterator<Item = String>) {
        for name in names {
            warn(format!(
                "{}: {name} was DAMAGED or missing, and is written anew. Check its disk.",
                self.archive
            ));
        }
    }

    /// Keeps all that comes before any damage, since no other copy may be left.
    async fn copy_node(&self, copier: &mut Copier, node: &StoppedNode) -> anyhow::Result<()> {
        let size = node.size();
        let Err(why) = self.copy_once(copier, node, size).await else { return Ok(()) };
        let damage = node.damage_from(copier.tree().size()).ok_or(why)?;
        if damage > copier.stored() {
            self.copy_once(copier, node, damage).await?;
        }
        bail!(
            "the node's log is DAMAGED at index {damage}, so the archive has only {} of its {size} entries. If another \
             node's disk reaches past the damage, copy from that, and then from this one again. A restore from the \
             archive as it is gives up the rest",
            copier.stored()
        )
    }

    async fn copy_once(&self, copier: &mut Copier, source: &impl Source, size: u64) -> anyhow::Result<()> {
        let (before, bar) = (copier.stored(), progress("copying", size.saturating_sub(copier.stored())));
        while !copier.copy_towards(source, size).await.with_context(|| self.archive.to_string())? {
            bar.set_position(copier.stored() - before);
        }
        bar.finish_and_clear();
        self.tell_of_mends(copier.take_mended());
        confirm(copier, source).await?;
        warn(format!(
            "{}: {} entries, of which {} were copied and verified now",
            self.archive,
            copier.stored(),
            copier.stored() - before
        ));
        copier
            .archive()
            .describe_holes(copier.stored())
            .await?
            .map_or(Ok(()), |holes| Err(anyhow!("{}: {holes}", self.archive)))
    }

    async fn keep_scrubbing(&self, server: &Server) {
        let mut told = None;
        loop {
            sleep(self.every).await;
            let damage = server.scrub().await;
            if std::mem::replace(&mut told, damage.clone()) != damage {
                let news = damage.as_deref().unwrap_or("the check finds nothing wrong any more");
                warn(format!("{}: {news}", self.archive));
            }
        }
    }

    /// Says when it is level, and when and why that ends.
    async fn keep_copying(&self, copier: &mut Copier, mut reader: Reader, server: &Server) {
        let mut told = None;
        loop {
            let size = log_size(copier, &reader).await;
            let pause = if size.is_ok() { self.every } else { self.every.min(OUTAGE_PAUSE) };
            let outcome = async {
                let size = size?;
                while !copier.copy_towards(&reader, size).await.context("cannot copy")? {
                    server.report(copier, Some(Duration::ZERO));
                }
                // While the valley rests, nothing else would show that the storage is gone.
                ensure!(
                    copier.archive().whole_size().await? >= copier.whole_size(),
                    "its newest segments are gone"
                );
                confirm(copier, &reader).await?;
                self.tell_of_mends(copier.check_recent(&reader).await.context("a recent segment is bad")?);
                anyhow::Ok(())
            };
            let outcome = outcome.await;
            self.tell_of_mends(copier.take_mended());
            server.report(copier, outcome.is_ok().then_some(self.every));
            // Only the step that has failed is compared, since the details differ from node to node.
            let step = outcome.as_ref().err().map(ToString::to_string);
            if told.replace(step.clone()) != Some(step) {
                match outcome {
                    Ok(()) => {
                        warn(format!("{}: level with the log, at {} entries", self.archive, copier.stored()))
                    }
                    Err(why) => warn(format!(
                        "{}: STUCK at {} entries, and trying on: {why:#}",
                        self.archive,
                        copier.stored()
                    )),
                }
            }
            // A liar that is always asked first could keep the archive behind.
            reader = reader.asking_the_next();
            sleep(pause).await;
        }
    }
}

async fn present_size(reader: &Reader) -> anyhow::Result<u64> {
    if let Ok(head) = reader.newest().await {
        return Ok(head.size);
    }
    let size = reader.longest().await.context("cannot learn where the log ends")?;
    warn("the valley seals nothing, so a node that was not asked may have a longer log");
    Ok(size)
}

async fn log_size(copier: &Copier, reader: &Reader) -> anyhow::Result<u64> {
    let size = reader.longest().await.context("cannot learn where the log ends");
    if size.is_err()
        && let Some(longest) = copier.speak_up().await
    {
        return size.context(format!(
            "no node has more than {longest} entries, of those that answer. If no better disk is left, restore the valley from an archive"
        ));
    }
    size
}

/// An archive that is longer than the log has nothing to copy, and would otherwise pass for level.
async fn confirm(copier: &Copier, source: &impl Source) -> anyhow::Result<()> {
    source
        .prefix(copier.tree())
        .await
        .map(drop)
        .context("no node proves that its log begins with the archive's")
}
