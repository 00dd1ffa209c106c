//! What a node does for its clients, whether they ask by HTTP or by CoAP: it takes entries in, and reads the log.

pub(crate) mod access;
pub(crate) mod ahead;
pub(crate) mod board;
pub(crate) mod chores;
pub(crate) mod client;
pub(crate) mod comparison;
pub(crate) mod enrolment;
pub(crate) mod group;
pub(crate) mod intake;
pub(crate) mod links;
pub(crate) mod nonces;
pub(crate) mod pace;
pub(crate) mod recency;
pub(crate) mod run;
pub(crate) mod scanner;
pub(crate) mod seals;
pub(crate) mod standing;
pub(crate) mod statements;
pub(crate) mod status;
pub(crate) mod trails;
mod unsealed;
pub(crate) mod updates;

use self::access::Access;
use self::client::CLIENT;
use self::intake::Intake;
use crate::archives::Archives;
use crate::bridge::Bridge;
use crate::door::Refusals;
use crate::failure::Failure;
use crate::keys::SharedKeys;
use crate::panics::contained;
use crate::river::surveyor::Surveyor;
use crate::{Clock, Limits, Node, Release};
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewatch_proof::{Roster, Round, Seal, SensorId};
use tidewatch_store::{ReadError, Reader};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// The reads that may be queued for them. One whose client has left stays there for as long as the disk hangs.
const DISK_QUEUE_MAX: usize = 1024;
/// One sensor's places in the queue for the protocol's thread. A submission takes one for every eight entries, so
/// a full run takes all. The rest wait on their own connections, so that a hundred stolen keys can make the queue
/// neither full nor long.
const SENSOR_PLACES: usize = 8;

/// What every handler may use.
pub(crate) struct Api {
    pub(crate) limits: Limits,
    pub(crate) release: Release,
    /// One for each listener.
    pub(crate) access: Vec<Arc<Access>>,
    pub(crate) data: PathBuf,
    /// The room left there, at the last look. To ask is a call to the disk.
    pub(crate) free_bytes: Mutex<Option<u64>>,
    pub(crate) disk_queue: Arc<Semaphore>,
    /// Chores hold this to use the disk, so that one which hangs leaves a thread to clients.
    pub(crate) chores_turn: tokio::sync::Mutex<()>,
    pub(crate) ahead: ahead::Indexer,
    pub(crate) pace: pace::Pace,
    pub(crate) unsealed: unsealed::SharedBoard,
    /// How long the oldest read of the disk has been under way.
    pub(crate) read_wait_ms: AtomicU64,
    /// The log's round when a client last began a wait for a later one, and when that was.
    pub(crate) doubt: Mutex<Option<(Round, Duration)>>,
    pub(crate) nonces: nonces::Nonces,
    pub(crate) clock: Clock,
    pub(crate) log: Reader,
    pub(crate) archives: Arc<Archives>,
    pub(crate) comparison: comparison::Comparison,
    pub(crate) bridge: Arc<Bridge>,
    pub(crate) server: Arc<client::Counts>,
    pub(crate) scanner: Arc<scanner::Scanner>,
    pub(crate) statements: statements::Statements,
    pub(crate) trails: trails::Trails,
    pub(crate) intake: Intake,
    pub(crate) groups: group::Groups<SharedKeys>,
    pub(crate) refusals: Mutex<Refusals>,
    pub(crate) surveyor: Surveyor,
    /// For each sensor, its places in the queue for the protocol's thread.
    pub(crate) queue_places: Mutex<HashMap<SensorId, Arc<Semaphore>>>,
}

impl Api {
    /// With the task that passes nonces on.
    pub(crate) fn new(
        node: &Node,
        log: Reader,
        access: Vec<Arc<Access>>,
    ) -> (Arc<Self>, impl Future<Output = ()> + use<>) {
        let (nonces, pass_nonces_on) = nonces::Nonces::new(node.bridge.clone());
        let archives = Arc::new(Archives::new(log.clone(), node));
        let api = Arc::new(Self {
            limits: node.config.limits,
            access,
            data: node.config.data.clone(),
            free_bytes: Mutex::new(chores::free_bytes(&node.config.data)),
            read_wait_ms: AtomicU64::new(0),
            disk_queue: Arc::new(Semaphore::new(DISK_QUEUE_MAX)),
            chores_turn: tokio::sync::Mutex::default(),
            ahead: ahead::Indexer::default(),
            pace: pace::Pace::default(),
            unsealed: unsealed::SharedBoard::default(),
            doubt: Mutex::default(),
            nonces,
            clock: node.clock.clone(),
            surveyor: Surveyor::new(node, log.clone(), archives.clone()),
            archives,
            comparison: comparison::Comparison::new(&node.roster),
            log,
            bridge: node.bridge.clone(),
            server: Arc::default(),
            release: node.release.clone(),
            scanner: Arc::default(),
            statements: statements::Statements::default(),
            trails: trails::Trails::default(),
            intake: Intake::default(),
            groups: group::Groups::new(),
            refusals: Mutex::default(),
            queue_places: Mutex::default(),
        });
        (api, pass_nonces_on)
    }

    pub(crate) fn roster(&self) -> Arc<Roster> {
        self.bridge.place.borrow().standing.roster.clone()
    }

    pub(crate) fn keys(&self) -> Arc<SharedKeys> {
        self.bridge.keys.borrow().clone()
    }

    /// Whether the log is read only with credentials.
    pub(crate) fn is_private(&self) -> bool {
        self.access.last().is_some_and(|clients| clients.is_restricted())
    }

    pub(crate) fn refusals(&self) -> std::sync::MutexGuard<'_, Refusals> {
        self.refusals.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// The places of a sensor that is known to be in the roster.
    pub(crate) fn queue_places(&self, sensor: SensorId) -> Arc<Semaphore> {
        let mut all = self.queue_places.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        all.entry(sensor).or_insert_with(|| Arc::new(Semaphore::new(SENSOR_PLACES))).clone()
    }

    /// The newest seal, if clients may be answered from the log. Every such answer starts here.
    pub(crate) fn seal(&self) -> Result<Seal, Failure> {
        self.bridge.is_serving().then(|| self.log.seal()).flatten().ok_or_else(Failure::not_serving)
    }

    /// Runs a short read at once if memory is enough for it, so that it waits for no other's read of the disk.
    pub(crate) async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Fn(&Reader) -> Result<T, ReadError> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        match read(&self.log.in_memory()) {
            Err(ReadError::Damaged | ReadError::Archived(_)) => self.read_old(read).await,
            answer => Ok(answer?),
        }
    }

    /// Runs a read of the log that may need the disk, or an archive.
    pub(crate) async fn read_old<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Fn(&Reader) -> Result<T, ReadError> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        let read = Arc::new(read);
        let attempt = || {
            let read = read.clone();
            self.on_disk(move |api| Ok(read(&api.log)))
        };
        match attempt().await? {
            Err(lack @ ReadError::Archived(want)) => {
                Ok(timeout(self.disk_wait(), self.archives.satisfy(want, attempt))
                    .await
                    .map_err(|_| lack)???)
            }
            answer => Ok(answer?),
        }
    }

    /// Runs a read that may wait for the disk, where it holds up no other client.
    pub(crate) async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        timeout(self.disk_wait(), self.on_disk_thread(read)).await.map_err(|_| Failure::slow_disk())?
    }

    /// A read is given up in time to say so, before its connection is closed as idle.
    pub(crate) fn disk_wait(&self) -> Duration {
        self.limits.idle() * 3 / 4
    }

    pub(crate) async fn on_disk_thread<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let (api, client, (reply, done)) = (self.clone(), CLIENT.get(), oneshot::channel());
        let permit = client.disk.reads.clone().acquire_owned().await;
        let place = self.disk_queue.clone().acquire_owned().await;
        // What the read holds is freed when its client leaves, though its place stays taken while the disk hangs.
        let read = Arc::new(Mutex::new(Some(read)));
        let queued = Arc::downgrade(&read);
        tokio::task::spawn_blocking(move || {
            drop(place);
            if let Some(read) = queued.upgrade().and_then(|read| read.lock().ok()?.take()) {
                let result = client.memory.charge(|| contained(|| read(&api)));
                let result = result.unwrap_or_else(|| Err(Failure::bug()));
                // It fails if the client has left meanwhile.
                let _ = reply.send((result, permit));
            }
        });
        done.await.map_err(|_| Failure::not_serving())?.0
    }
}
