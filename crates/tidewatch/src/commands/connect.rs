//! What the commands that talk to a valley have in common.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_proof::{NodeId, Roster, SensorPublic, redact};
use tokio::signal::unix::{SignalKind, signal};

use super::roster::copy;
use crate::output::warn;

#[derive(clap::Args)]
pub(crate) struct Connect {
    /// The valley's roster: the one thing that is trusted
    #[arg(long, value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
    /// The node to try first [default: a sensor's nearest, or else any]
    #[arg(long, value_name = "ID|NAME")]
    node: Option<String>,
}

impl Connect {
    pub(crate) fn roster(&self) -> anyhow::Result<Arc<Roster>> {
        Ok(Arc::new(copy::recall(Roster::load(&self.roster)?)))
    }

    /// The same, for a small board that starts often: `memo` spares it checking the same keys twice.
    pub(crate) fn roster_remembering(&self, memo: &Path) -> anyhow::Result<Arc<Roster>> {
        Ok(Arc::new(copy::recall(Roster::load_remembering(&self.roster, memo)?)))
    }

    /// The roster itself if it has these keys, and otherwise the newest, in case they have been enrolled since.
    pub(crate) async fn roster_with(&self, roster: Arc<Roster>, keys: &[SensorPublic]) -> Arc<Roster> {
        if keys.iter().all(|key| roster.find_sensor(key).is_some()) {
            return roster;
        }
        self.newest_roster(roster).await
    }

    /// What `find` makes of the roster, or else of the newest, in case it names a gauge that has been enrolled since.
    pub(crate) async fn find<T>(
        &self,
        roster: Arc<Roster>,
        find: impl Fn(&Roster) -> anyhow::Result<T>,
    ) -> anyhow::Result<(Arc<Roster>, T)> {
        if let Ok(found) = find(&roster) {
            return Ok((roster, found));
        }
        let newest = self.newest_roster(roster).await;
        find(&newest).map(|found| (newest, found))
    }

    /// The last roster that any node can show to follow this one.
    pub(crate) async fn newest_roster(&self, roster: Arc<Roster>) -> Arc<Roster> {
        let (newest, _) = tidewatch_client::roster::newest(Arc::unwrap_or_clone(roster)).await;
        remember(&self.roster, &newest);
        Arc::new(newest)
    }

    /// The same for a caller that must go on with no node in reach.
    pub(crate) async fn roster_within(&self, roster: Arc<Roster>, patience: Duration) -> Arc<Roster> {
        let (newest, _) = tidewatch_client::roster::newest_within(Roster::clone(&roster), patience).await;
        if newest.params().epoch == roster.params().epoch {
            return roster;
        }
        remember(&self.roster, &newest);
        Arc::new(newest)
    }

    /// A reader that has asked for any later roster. Look names up only in that one, since a name can pass to another gauge.
    pub(crate) async fn current_reader(&self) -> anyhow::Result<Reader> {
        let reader = self.reader(self.roster()?, None)?;
        super::roster::ask_around(&reader).await?;
        Ok(reader)
    }

    /// The node asked for, or else the nearest to `km`, or else any.
    pub(crate) fn home(&self, roster: &Roster, km: Option<f64>) -> anyhow::Result<NodeId> {
        let nodes = roster.nodes();
        let distance = |node: usize, km: f64| (nodes[node].km - km).abs();
        let nearest = |km| (0..nodes.len()).min_by(|a, b| distance(*a, km).total_cmp(&distance(*b, km)));
        let named = |name: &str| nodes.iter().position(|node| node.name.as_deref() == Some(name));
        let find = |text: &str| {
            let found = text.parse().ok().or_else(|| named(text));
            found.with_context(|| format!("the roster has no node {}", redact::quoted(text)))
        };
        let chosen = self.node.as_deref().map(find).transpose()?.or_else(|| km.and_then(nearest));
        let home = chosen.unwrap_or_else(|| rand::random_range(0..nodes.len()));
        ensure!(home < nodes.len(), "the roster has no node {home}: its nodes are 0 to {}", nodes.len() - 1);
        Ok(NodeId(home as u16))
    }

    /// A reader with that home.
    pub(crate) fn reader(&self, roster: Arc<Roster>, km: Option<f64>) -> anyhow::Result<Reader> {
        let home = self.home(&roster, km)?;
        // In an outage a client comes to hold a connection to many nodes.
        tidewatch_node::allow_all_descriptors();
        let mut seals = SealCache::new(roster.clone());
        let path = self.roster.clone();
        seals.on_change(move |roster| remember(&path, roster));
        Ok(Reader::new(Http::new(roster), Arc::new(seals), home))
    }
}

fn remember(path: &Path, roster: &Roster) {
    if let Err(why) = copy::remember(path, roster) {
        warn(format!(
            "roster {} is in force, and the next start will have to find it again: {why:#}",
            roster.params().epoch
        ));
    }
}

/// Runs a command's work. The connections have a thread of their own, so a full pipe does not stall them.
pub(crate) fn block_on(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    // A reader that has had enough, as `head` does, is no failure.
    let closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(
        |error| if error.root_cause().downcast_ref().is_some_and(closed) { Ok(()) } else { Err(error) },
    )
}

/// Ready at the first SIGINT or SIGTERM from now on.
pub(crate) fn interrupted() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    })
}
