//! A gate's view of the log: verified entries in; exports, alerts and word of staleness out.
//!
//! The bookmark moves only after everything before it has gone out. So a restart may repeat the last
//! few seconds, each entry under its index and each alert under its identifier, but never skips any.

mod bookmark;
mod publisher;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidewatch_client::{Event, FollowOptions, Follower, ReadError, Reader, Stale};
use tidewatch_proof::{Entry, NodeId, Receipt};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use self::bookmark::Bookmark;
use self::publisher::Publisher;
use crate::export::{Format, Logged};
use crate::rules::{Alert, Memory, Rules};
use crate::{Broker, cap};

/// How often the view is published, and a receipt that could not be fetched is asked for again.
const BEAT: Duration = Duration::from_secs(1);
/// How often the bookmark is kept while no alert is raised. Small computers keep it on flash.
const KEEP_EVERY: Duration = Duration::from_secs(5);
/// How long a stop waits for what is half sent.
const STOP_GRACE: Duration = Duration::from_secs(2);
const RECEIPTS_AT_ONCE: usize = 16;

/// What to follow, and where it goes.
pub struct Plan {
    /// Where to start unless there is a bookmark, and when the view is stale.
    pub options: FollowOptions,
    /// The file that lets a restart go on where this run stopped.
    pub bookmark: Option<PathBuf>,
    /// Where entries are written, and how.
    pub export: Option<(Format, Box<dyn Write + Send>)>,
    /// The rules to evaluate.
    pub rules: Option<Rules>,
    /// The folder that gets a CAP file for each alert.
    pub alerts: Option<PathBuf>,
    /// The broker that gets entries, alerts and the view.
    pub mqtt: Option<Mqtt>,
}

/// Where on a broker to publish.
pub struct Mqtt {
    /// The broker.
    pub broker: Broker,
    /// What comes before `/log/SENSOR`, `/alerts/RULE` and `/view`. Each follower needs its own.
    pub prefix: String,
}

/// What the operator should know.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Notice {
    /// The view is up to date.
    #[error("fresh: the view is up to date")]
    Fresh,
    /// The view cannot be relied on.
    #[error("STALE: {0}")]
    Stale(Stale),
    /// Another node is read from now on.
    #[error("left node {0}: {1}")]
    Left(NodeId, String),
    /// An alert has gone out.
    #[error("ALERT {}: {}", .0.identifier, .0.summary)]
    Alert(cap::Message),
    /// An alert waits, and all after it, because no node gives the receipts behind it.
    #[error("STALE: an alert waits for its receipts: {0}")]
    NoReceipts(ReadError),
    /// Everything waits for the broker.
    #[error("STALE: waiting for the broker: {0}")]
    BrokerAway(String),
    /// The broker answers again.
    #[error("the broker is back")]
    BrokerBack,
}

/// Takes notices as they arise.
pub type Notify = Arc<dyn Fn(Notice) + Send + Sync>;

/// Why following stopped. No node can cause any of these.
#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    /// A file could not be read or written.
    #[error("cannot use {}", .path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// Why.
        source: io::Error,
    },
    /// The bookmark cannot be resumed from.
    #[error("the bookmark {} {why}: remove it, and choose where to start", .path.display())]
    Bookmark {
        /// Its file.
        path: PathBuf,
        /// What is wrong with it.
        why: &'static str,
    },
    /// The export could not be written.
    #[error("cannot write the entries")]
    Export(#[from] io::Error),
    /// The broker will not take our messages.
    #[error("cannot publish: {0}")]
    Broker(String),
}

struct Gate {
    reader: Reader,
    plan: Plan,
    publisher: Option<Publisher>,
    notify: Notify,
    bookmark: Bookmark,
    /// When the bookmark was last kept, and at which index.
    kept: (Instant, Option<u64>),
    /// Why the view is stale, if it is.
    stale: Option<String>,
    /// Why the last node was left, unless entries have come since.
    left_for: Option<String>,
}

/// Follows the log as planned, until `stop` is ready.
pub async fn run(
    reader: Reader,
    plan: Plan,
    notify: Notify,
    stop: impl Future<Output = ()>,
) -> Result<(), FollowError> {
    let mut gate = Gate::open(reader, plan, notify)?;
    let stop = stop.shared();
    tokio::select! {
        result = gate.follow(stop.clone()) => result,
        () = stop.then(|()| sleep(STOP_GRACE)) => Ok(()),
    }
}

impl FollowError {
    fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File { path: path.into(), source }
    }
}

impl Gate {
    fn open(reader: Reader, mut plan: Plan, notify: Notify) -> Result<Self, FollowError> {
        let mut bookmark = Bookmark {
            network: reader.roster().charter().network,
            rules: plan.rules.as_ref().map(Rules::fingerprint),
            next: plan.options.from,
            memory: Memory::default(),
        };
        if let Some(path) = &plan.bookmark {
            bookmark = bookmark.or_kept(path)?;
            bookmark.keep(path)?;
        }
        if let Some(folder) = &plan.alerts {
            std::fs::create_dir_all(folder).map_err(FollowError::file(folder))?;
        }
        if let Some((format, out)) = &mut plan.export {
            format.write_header(out)?;
        }
        let publisher = plan.mqtt.take().map(|mqtt| Publisher::connect(mqtt, notify.clone())).transpose()?;
        let (kept, stale) = ((Instant::now(), bookmark.next), Some("the follower is starting".into()));
        Ok(Self { reader, plan, publisher, notify, bookmark, kept, stale, left_for: None })
    }

    async fn follow(&mut self, stop: impl Future<Output = ()>) -> Result<(), FollowError> {
        let options = FollowOptions { from: self.bookmark.next, ..self.plan.options };
        let mut follower = Follower::new(self.reader.clone(), options);
        let mut beat = interval(BEAT);
        beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        tokio::pin!(stop);
        loop {
            // The follower comes before the beat, so that after a long wait for the broker it can say
            // that the view went stale before we repeat that it is fresh.
            tokio::select! {
                biased;
                () = &mut stop => return self.keep_bookmark(),
                event = follower.next() => self.take(event).await?,
                _ = beat.tick() => self.publish_view().await?,
            }
            self.bookmark.next = follower.position();
            if self.kept.0.elapsed() >= KEEP_EVERY || self.kept.1.is_none() {
                self.keep_bookmark()?;
            }
        }
    }

    async fn take(&mut self, event: Event) -> Result<(), FollowError> {
        match event {
            Event::Entries { from, entries, .. } => return self.take_entries(from, &entries).await,
            Event::Left { node, why } => {
                // In an outage every node fails in turn for the same reason, and once is enough to say so.
                if self.left_for.replace(why.clone()).is_none_or(|last| last != why) {
                    (self.notify)(Notice::Left(node, why));
                }
                return Ok(());
            }
            Event::Fresh => {
                self.stale = None;
                (self.notify)(Notice::Fresh);
            }
            Event::Stale(why) => {
                self.stale = Some(why.to_string());
                (self.notify)(Notice::Stale(why));
            }
        }
        self.publish_view().await
    }

    /// Alerts go first: they are what someone is waiting for.
    async fn take_entries(&mut self, from: u64, entries: &[Entry]) -> Result<(), FollowError> {
        let roster = self.reader.roster().clone();
        let logged = || (from..).zip(entries).map(|(index, entry)| Logged { roster: &roster, index, entry });
        let mut alerted = false;
        self.left_for = None;
        if let Some(rules) = &self.plan.rules {
            let apply = |logged: Logged| rules.apply(&mut self.bookmark.memory, logged.index, logged.entry);
            for alert in logged().flat_map(apply).collect::<Vec<_>>() {
                let receipts =
                    fetch_receipts(&self.reader, &alert, &self.notify, self.publisher.as_ref()).await?;
                let message = cap::message(&roster, rules, &alert, &receipts);
                if let Some(folder) = &self.plan.alerts {
                    bookmark::replace(
                        &folder.join(format!("{}.xml", message.identifier)),
                        message.xml.as_bytes(),
                    )?;
                }
                let topic = format!("alerts/{}", rules.rules[alert.rule].name);
                (self.notify)(Notice::Alert(message.clone()));
                if let Some(publisher) = &self.publisher {
                    publisher.publish(&[(topic, message.xml)], false).await?;
                }
                alerted = true;
            }
        }
        if let Some((format, out)) = &mut self.plan.export {
            logged().try_for_each(|logged| format.write(out, logged))?;
            out.flush()?;
        }
        if let Some(publisher) = &self.publisher {
            let message = |logged: Logged| (format!("log/{}", logged.entry.sensor()), logged.json());
            publisher.publish(&logged().map(message).collect::<Vec<_>>(), false).await?;
        }
        self.bookmark.next = Some(from + entries.len() as u64);
        if alerted { self.keep_bookmark() } else { Ok(()) }
    }

    async fn publish_view(&mut self) -> Result<(), FollowError> {
        publish_view(self.publisher.as_ref(), self.stale.as_deref()).await
    }

    fn keep_bookmark(&mut self) -> Result<(), FollowError> {
        if let Some(path) = self.plan.bookmark.as_ref().filter(|_| self.kept.1 != self.bookmark.next) {
            self.bookmark.keep(path)?;
        }
        self.kept = (Instant::now(), self.bookmark.next);
        Ok(())
    }
}

/// Keeps asking until it has them all: an alert never goes out without its receipts.
async fn fetch_receipts(
    reader: &Reader,
    alert: &Alert,
    notify: &Notify,
    publisher: Option<&Publisher>,
) -> Result<Vec<Receipt>, FollowError> {
    loop {
        let receipts = stream::iter(alert.evidence.clone()).map(|index| reader.receipt(index));
        match receipts.buffered(RECEIPTS_AT_ONCE).try_collect().await {
            Ok(receipts) => return Ok(receipts),
            Err(error) => notify(Notice::NoReceipts(error)),
        }
        publish_view(publisher, Some("an alert waits for its receipts")).await?;
        sleep(BEAT).await;
    }
}

async fn publish_view(publisher: Option<&Publisher>, stale: Option<&str>) -> Result<(), FollowError> {
    let Some(publisher) = publisher else { return Ok(()) };
    let view = stale.map_or_else(|| json!({ "view": "fresh" }), |why| json!({ "view": "stale", "why": why }));
    publisher.publish(&[("view".into(), view.to_string())], true).await
}
