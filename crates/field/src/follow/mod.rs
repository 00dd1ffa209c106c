//! A gate's view of the log: verified entries in; exports, alerts and word of staleness out.
//!
//! The loop here only reads the log and runs the rules. Alerts, entries, the view and the bookmark each go
//! out on tasks of their own, so a slow disk, pipe or broker never keeps it from seeing the next reading.
//!
//! The bookmark holds all that has not gone out. So a restart may repeat the last few seconds, each entry
//! under its index and each alert under its identifier, but never skips any.

mod bookmark;
mod outbox;
mod outputs;
mod progress;
mod publisher;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewatch_client::{Event, FollowOptions, Follower, ReadError, Reader, Stale};
use tidewatch_proof::{Entry, NodeId};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use self::bookmark::Bookmark;
use self::outbox::Outbox;
use self::outputs::{Batch, Exporter, Outputs, blocking};
use self::progress::Progress;
use self::publisher::Publisher;
use crate::export::Format;
use crate::rules::{Alert, Memory, Rules};
use crate::{Broker, cap};

/// How often the view is published, and the bookmark is kept while alerts go out.
const BEAT: Duration = Duration::from_secs(1);
/// How often the bookmark is kept otherwise. Small computers keep it on flash.
const KEEP_EVERY: Duration = Duration::from_secs(5);
/// How long a stop waits for what is half sent.
const STOP_GRACE: Duration = Duration::from_secs(2);
/// Batches of entries that wait in memory to be exported. Any more are read from a node again.
const BATCHES_MAX: usize = 32;
const LATE: &str = "alerts or entries that have arrived here have not gone out";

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
    /// The view cannot be relied on, because the outputs are behind.
    #[error("STALE: {LATE}")]
    Late,
    /// No node gives the receipts behind an alert, or the entries that an export has yet to write.
    #[error("an alert or an export waits for a node: {0}")]
    Retrying(ReadError),
    /// All that goes to the broker waits.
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
    #[error("{} {why}: give the bookmark a new file, and choose where to start", .path.display())]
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
    options: FollowOptions,
    outputs: Arc<Outputs>,
    tasks: JoinSet<Result<Done, FollowError>>,
    outbox: Outbox,
    /// The other ends of the [`Exporter`]'s channels.
    batches: mpsc::Sender<Batch>,
    read: watch::Sender<u64>,
    exported: watch::Sender<u64>,
    bookmark: Bookmark,
    bookmark_path: Option<PathBuf>,
    /// When the bookmark was last kept, or `None` while it is being written.
    kept_at: Option<Instant>,
    /// How long after that it is kept again.
    keep_after: Duration,
    /// How far the follower had read then, and how much had gone out.
    kept: (Option<u64>, u64),
    /// Why what has arrived here may not be all, if it may not.
    stale: Option<String>,
    progress: Progress,
    /// Why the view is stale, if it is, for that reason or because the outputs are behind.
    view: watch::Sender<Option<String>>,
    /// Why the last node was left, unless entries have come since.
    left_for: Option<String>,
}

/// What a task has finished.
enum Done {
    Sent(Alert),
    Kept,
    /// The view and the export end only with the gate.
    Closed,
}

/// Follows the log as planned, until `stop` is ready.
pub async fn run(
    reader: Reader,
    plan: Plan,
    notify: Notify,
    stop: impl Future<Output = ()>,
) -> Result<(), FollowError> {
    Gate::open(reader, plan, notify)?.follow(stop).await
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
            unsent: Vec::new(),
            unexported: 0,
        };
        if let Some(path) = &plan.bookmark {
            bookmark = bookmark.or_kept(path)?;
            bookmark.keeping(path)()?;
        }
        if let Some(folder) = &plan.alerts {
            std::fs::create_dir_all(folder).map_err(FollowError::file(folder))?;
        }
        if let Some((format, out)) = &mut plan.export {
            format.write_header(out).and_then(|()| out.flush())?;
        }
        let publisher = plan.mqtt.map(|mqtt| Publisher::connect(mqtt, notify.clone())).transpose()?;
        let (rules, folder, complained) = (plan.rules, plan.alerts, Mutex::default());
        let outputs = Arc::new(Outputs { reader, rules, folder, publisher, notify, complained });

        let (next, stale) = (bookmark.next.unwrap_or(0), Some("the follower is starting".to_owned()));
        let (read, exported) = (watch::Sender::new(next), watch::Sender::new(next - bookmark.unexported));
        let ((batches, handed), (view, views)) = (mpsc::channel(BATCHES_MAX), watch::channel(stale.clone()));
        let exporter = Exporter {
            stream: plan.export,
            batches: handed,
            read: read.subscribe(),
            exported: exported.clone(),
        };
        let (mut tasks, for_entries, for_views) = (JoinSet::new(), outputs.clone(), outputs.clone());
        tasks.spawn(async move { exporter.run(&for_entries).await.map(|()| Done::Closed) });
        tasks.spawn(async move { for_views.send_views(views).await.map(|()| Done::Closed) });
        let mut outbox = Outbox::default();
        bookmark.unsent.drain(..).for_each(|alert| outbox.push(alert));
        Ok(Self {
            options: FollowOptions { from: bookmark.next, ..plan.options },
            kept: (bookmark.next, 0),
            kept_at: Some(Instant::now()),
            keep_after: KEEP_EVERY,
            bookmark_path: plan.bookmark,
            progress: Progress::default(),
            left_for: None,
            outputs,
            tasks,
            outbox,
            batches,
            read,
            exported,
            bookmark,
            stale,
            view,
        })
    }

    async fn follow(&mut self, stop: impl Future<Output = ()>) -> Result<(), FollowError> {
        let mut follower = Follower::new(self.outputs.reader.clone(), self.options);
        let mut exported = self.exported.subscribe();
        let mut beat = interval(BEAT);
        beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        tokio::pin!(stop);
        loop {
            self.start_sending(follower.node());
            // The follower comes before the beat, so that after a long pause of the process it can say
            // that the view went stale before we repeat that it is fresh.
            tokio::select! {
                biased;
                () = &mut stop => return self.finish(follower.node()).await,
                Some(done) = self.tasks.join_next() => self.take_done(done.expect("no task panics")?),
                event = follower.next(), if !self.outbox.is_full() => self.take(event),
                _ = beat.tick() => {
                    self.judge_view();
                    self.view.send_modify(|_| ());
                }
                _ = exported.changed() => {}
            }
            if let Some(position) = follower.position() {
                self.begin_at(position);
            }
            self.judge_view();
            if self.kept_at.is_some_and(|at| at.elapsed() >= self.keep_after || self.kept.0.is_none()) {
                self.start_keeping();
            }
        }
    }

    /// Gives what is half sent a moment to go out, and keeps the bookmark.
    async fn finish(&mut self, source: NodeId) -> Result<(), FollowError> {
        let mut exported = self.exported.subscribe();
        let drain = async {
            while self.gone_out() < *self.read.borrow() {
                self.start_sending(source);
                tokio::select! {
                    Some(done) = self.tasks.join_next() => self.take_done(done.expect("no task panics")?),
                    _ = exported.changed() => {}
                }
            }
            Ok::<_, FollowError>(())
        };
        timeout(STOP_GRACE, drain).await.unwrap_or(Ok(()))?;
        self.wait_until_kept().await?;
        self.start_keeping();
        self.wait_until_kept().await
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Entries { from, entries, .. } => self.take_entries(from, entries),
            Event::Left { node, why } => {
                // In an outage every node fails in turn for the same reason, and once is enough to say so.
                if self.left_for.replace(why.clone()).is_none_or(|last| last != why) {
                    (self.outputs.notify)(Notice::Left(node, why));
                }
            }
            Event::Fresh => (self.stale, self.progress) = (None, Progress::default()),
            Event::Stale(why) => {
                self.stale = Some(why.to_string());
                (self.outputs.notify)(Notice::Stale(why));
            }
        }
    }

    fn take_entries(&mut self, from: u64, entries: Vec<Entry>) {
        self.begin_at(from);
        self.left_for = None;
        if let Some(rules) = &self.outputs.rules {
            let apply = |(index, entry)| rules.apply(&mut self.bookmark.memory, index, entry);
            (from..).zip(&entries).flat_map(apply).for_each(|alert| self.outbox.push(alert));
        }
        let next = from + entries.len() as u64;
        self.bookmark.next = Some(next);
        self.batches.try_send((from, entries)).ok();
        self.read.send_replace(next);
    }

    /// A follower that starts at the log's end learns only now where that is.
    fn begin_at(&mut self, index: u64) {
        if self.bookmark.next.is_none() {
            self.bookmark.next = Some(index);
            self.exported.send_replace(index);
            self.read.send_replace(index);
        }
    }

    fn start_sending(&mut self, source: NodeId) {
        while let Some(alert) = self.outbox.start() {
            let outputs = self.outputs.clone();
            self.tasks
                .spawn(async move { outputs.send_alert(&alert, source).await.map(|()| Done::Sent(alert)) });
        }
    }

    fn take_done(&mut self, done: Done) {
        match done {
            Done::Sent(alert) => {
                self.outbox.sent(&alert);
                self.keep_after = BEAT;
            }
            Done::Kept => self.kept_at = Some(Instant::now()),
            Done::Closed => {}
        }
    }

    /// The first index of which something has not gone out.
    fn gone_out(&self) -> u64 {
        self.outbox.oldest().unwrap_or(u64::MAX).min(*self.exported.borrow())
    }

    /// The view is fresh only if the follower is, and the outputs keep up with it.
    fn judge_view(&mut self) {
        let (read, allowed) = (*self.read.borrow(), self.options.stale_after / 2);
        let keeps_up = self.progress.keeps_up(read, self.gone_out(), allowed, Instant::now());
        let view = match (&self.stale, keeps_up) {
            (Some(why), _) => Some(why.clone()),
            (None, Some(true)) if !self.outbox.is_full() => None,
            (None, Some(_)) => Some(LATE.into()),
            (None, None) => return,
        };
        if *self.view.borrow() != view {
            if self.stale.is_none() {
                (self.outputs.notify)(if view.is_none() { Notice::Fresh } else { Notice::Late });
            }
            self.view.send_replace(view);
        }
    }

    /// Starts to write the bookmark, unless it would say the same as the last.
    fn start_keeping(&mut self) {
        let (place, Some(path)) = ((self.bookmark.next, self.gone_out()), &self.bookmark_path) else {
            return;
        };
        if std::mem::replace(&mut self.kept, place) != place {
            self.bookmark.unsent = self.outbox.unsent();
            self.bookmark.unexported = *self.read.borrow() - *self.exported.borrow();
            let write = self.bookmark.keeping(path);
            self.tasks.spawn(async { blocking(write).await.map(|()| Done::Kept) });
            (self.kept_at, self.keep_after) = (None, KEEP_EVERY);
        }
    }

    async fn wait_until_kept(&mut self) -> Result<(), FollowError> {
        while self.kept_at.is_none()
            && let Some(done) = self.tasks.join_next().await
        {
            self.take_done(done.expect("no task panics")?);
        }
        Ok(())
    }
}
