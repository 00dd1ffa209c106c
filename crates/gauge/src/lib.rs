//! A gauge: takes values, signs them, and keeps them on disk until it holds their receipts.
//!
//! Rows go from a [`Source`] into the spool, and from the spool to the valley. Nothing takes a short cut between the
//! two, so a row and its number are on disk before it is signed. Live rows leave in the order that they came, and old
//! ones between them, as far as the allowance has room.

mod ahead;
mod annex;
mod arrival;
mod blocking;
mod config;
mod confirmations;
pub mod decode;
mod delivery;
mod dry_run;
mod fleet;
mod hand_in;
mod last;
mod last_seal;
pub mod list;
mod look_up;
mod migrate;
mod mqtt;
mod notice;
mod probe;
mod restored;
mod run;
mod settings;
mod source;
mod spool;

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use parking_lot::Mutex;
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
use tidewatch_client::{Client, Pacer, Reader, Refused};
use tidewatch_disk::FolderDisk;
use tidewatch_proof::{Hash, Seal, SensorId, SensorSecret, SensorStatus};
use tokio::time::Instant;

pub use self::blocking::blocking;
pub use self::config::Config;
use self::decode::digest;
pub use self::decode::{BadInput, Columns, Dating, Declaration, Sample};
pub use self::dry_run::dry_run;
pub use self::fleet::{Fleet, Mailbox};
use self::hand_in::Outcome;
pub use self::mqtt::Subscription;
pub use self::notice::Notice;
use self::restored::Inquiry;
pub use self::settings::Settings;
pub use self::source::{Poll, Source};
pub use self::spool::Backlog;
use self::spool::{Counts, Neighbours, Spool, is_unreadable};

/// How often a start reads again what the disk has failed to read, and the pause before each try.
const REREADS: (u32, Duration) = (10, Duration::from_millis(100));

/// Why a gauge stopped. No signed reading is lost by it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its key is not a sensor's.
    #[error("the roster has no sensor with this key")]
    UnknownKey,
    /// Its key is revoked, so it takes no row that it could never hand in.
    #[error(
        "its key is revoked: give the sensor a new one with `tidewatch roster rekey`, or take the gauge out of service"
    )]
    Revoked,
    /// Its spool cannot be used.
    #[error("the spool cannot be used: {0}")]
    Spool(#[from] io::Error),
    /// Its input cannot be read.
    #[error("the input cannot be read: {0}")]
    Source(String),
    /// It was stopped before all of an input that has an end was saved.
    #[error(
        "it was stopped with {waiting} rows waiting in the spool{}: {}",
        if *.is_read { "" } else { " and its file not read to the end" },
        if *.is_read { "any later run on that spool hands them in" } else { "keep the file, and give it again" }
    )]
    Stopped {
        /// How many rows are stored, and have no receipt.
        waiting: u64,
        /// Whether all of the input is stored.
        is_read: bool,
    },
    /// The live rows of an input that has an end are saved, and so many old ones would keep the next run off the spool.
    #[error(
        "its newest rows are saved, and {0} old ones wait in the spool, which take about {time} under the gauge's allowance: \
         later runs hand them in, or raise the allowance with `tidewatch roster set-gauge`",
        time = notice::roughly(*.1)
    )]
    OldRowsLeft(u64, Duration),
    /// The same, while nothing shows which of the old ones the log has.
    #[error(
        "its newest rows are saved, and {0} old ones wait in the spool until the log can be searched for them: later runs \
         hand in those that it lacks, once an archive answers"
    )]
    NotLookedUp(u64),
    /// A reading breaks a limit.
    #[error(transparent)]
    Sign(#[from] tidewatch_proof::Error),
    /// An entry in the spool can never be saved.
    #[error("number {0} cannot be saved: {1}")]
    Refused(u64, Refused),
    /// Its input has ended, and nothing shows that the log still has the rows that were passed over.
    #[error(
        "the valley does not show that it has the rows that came before: on a private log, give a token: {0}"
    )]
    Unconfirmed(tidewatch_client::ReadError),
}

/// One sensor, with its spool and its way to the valley.
pub struct Gauge {
    network: Hash,
    sensor: SensorId,
    secret: Arc<SensorSecret>,
    folder: PathBuf,
    spool: Arc<Mutex<Spool>>,
    /// As the spool last gave them.
    counts: Counts,
    client: Client,
    reader: Reader,
    in_flight: FuturesOrdered<BoxFuture<'static, Vec<Outcome>>>,
    /// A spool that packs asks it how to sign. Its times count from `started`.
    pacer: Arc<Mutex<Pacer>>,
    started: Instant,
    /// What has come of it, and is not settled yet.
    outcomes: VecDeque<Outcome>,
    /// Held while other nodes are asked about one entry, so that a backlog does not flood them.
    asking: Arc<tokio::sync::Mutex<()>>,
    /// Since when the next row to hand in cannot be read.
    unreadable_since: Option<Instant>,
    inquiry: Inquiry,
    look_up: look_up::LookUp,
    /// Whether the input has had rows that were stored before.
    has_passed_over: bool,
    confirmations: confirmations::Confirmations,
    /// The last receipt's, until the next work on the spool writes it.
    unkept_seal: Option<Seal>,
    /// The last restore of which the spool has been told.
    restored_at: u32,
    tell: Box<dyn FnMut(Notice) + Send>,
    /// Waits until what was told would outlast a kill.
    flush: Box<dyn Fn() -> BoxFuture<'static, ()> + Send>,
}

impl Gauge {
    /// Opens or makes the spool in `folder`. It must be called on a Tokio runtime. The spool lets go of a reading only
    /// once its receipt has gone to `tell`, and `flush` has ended.
    pub fn open(
        reader: Reader,
        secret: SensorSecret,
        folder: &Path,
        tell: impl FnMut(Notice) + Send + 'static,
        flush: impl Fn() -> BoxFuture<'static, ()> + Send + 'static,
    ) -> Result<Self, Error> {
        let roster = reader.roster();
        let sensor = roster.find_sensor(&secret.public()).ok_or(Error::UnknownKey)?;
        if roster.sensor(sensor).is_some_and(|it| it.status == SensorStatus::Revoked) {
            return Err(Error::Revoked);
        }
        let network = roster.params().network;
        let neighbours = Neighbours::at(folder);
        let open = || {
            open_spool(
                folder,
                network,
                (sensor, digest(&[&secret.public().0])),
                roster.params().restored_at > 0,
            )
        };
        let mut spool = neighbours.with_room(open)?;
        spool.doubt_receipts(true);
        last_seal::read(folder).iter().for_each(|seal| reader.recall_seal(seal));
        let (pacer, started) = (Arc::new(Mutex::new(Pacer::default())), Instant::now());
        Ok(Self {
            client: reader.client(),
            reader,
            folder: folder.into(),
            counts: spool.counts(),
            spool: neighbours.admit(spool),
            in_flight: FuturesOrdered::new(),
            outcomes: VecDeque::new(),
            asking: Arc::default(),
            unreadable_since: None,
            inquiry: Inquiry::default(),
            look_up: Default::default(),
            has_passed_over: false,
            confirmations: Default::default(),
            unkept_seal: None,
            restored_at: 0,
            tell: Box::new(tell),
            flush: Box::new(flush),
            network,
            sensor,
            secret: secret.into(),
            pacer,
            started,
        })
    }

    /// Has it sign what has waited as packs. That drains a backlog about ten times sooner, but is off by default: a pack's
    /// readings share an index, so a program that drops repeats by an integer index would lose them. Turn it on once every
    /// reader of the log knows of packs. See `journal/decisions/packs.md`.
    pub fn pack_backlogs(&self) {
        let (pacer, started) = (self.pacer.clone(), self.started);
        self.spool.lock().signing = Box::new(move |rows| pacer.lock().signing(started.elapsed(), rows));
    }

    /// A name for this gauge that no other has, in this valley or another.
    pub fn client_id(&self) -> String {
        let own = self.spool.lock().distinction().map(|it| format!("-{it:x}")).unwrap_or_default();
        format!("tidewatch-{}-{}{own}", hex::encode(&self.network[..4]), self.sensor)
    }

    /// Works on the spool without holding up other gauges, and passes on what it has to say.
    async fn with_spool<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Spool) -> T + Send + 'static,
    ) -> T {
        let spool = self.spool.clone();
        let unkept = self.unkept_seal.take().map(|seal| (self.folder.clone(), seal));
        let allowance = self.reader.roster().sensor(self.sensor).and_then(|it| it.allowance);
        let job = move || {
            // If the disk refuses it, the next receipt's takes its place.
            unkept.iter().for_each(|(folder, seal)| _ = last_seal::write(folder, seal));
            let mut spool = spool.lock();
            spool.allow(allowance);
            work(&mut spool)
        };
        let done = blocking(job).await;
        let mut spool = self.spool.lock();
        self.counts = spool.counts();
        if std::mem::take(&mut spool.has_passed_over) {
            self.inquiry.rely_on_log();
            self.has_passed_over = true;
        }
        for mut notice in spool.notices.drain(..) {
            if let Notice::Kept(path) | Notice::NotKept(path) = &mut notice {
                *path = self.folder.join(&path);
            }
            (self.tell)(notice);
        }
        done
    }
}

fn open_spool(
    folder: &Path,
    network: Hash,
    (sensor, key): (SensorId, u64),
    is_restored: bool,
) -> io::Result<Spool> {
    let is_busy = |error: &io::Error| error.kind() == io::ErrorKind::ResourceBusy;
    let disk =
        Arc::new(FolderDisk::open(folder).map_err(|error| if is_busy(&error) { in_use() } else { error })?);
    // Unless it is told this, Btrfs needs free room even to overwrite a page. Others refuse the flag.
    let opened = File::open(folder)?;
    ioctl_getflags(&opened).and_then(|flags| ioctl_setflags(&opened, flags | IFlags::NOCOW)).ok();
    migrate::fence(folder, network, sensor)?;
    let mut spool = Spool::open_anyhow(disk, network, sensor)?;
    spool.claim(sensor, key, is_restored).map(|()| spool)
}

fn in_use() -> io::Error {
    io::Error::other("another gauge is running on it")
}

/// Tries again for a second while the disk fails to read, since a failure that passes must cost nothing.
fn insist<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..REREADS.0 {
        match read() {
            Err(error) if is_unreadable(&error) => std::thread::sleep(REREADS.1),
            result => return result,
        }
    }
    read()
}

/// A board without a clock may wake before 1970. Its values are still worth having.
fn now_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond().try_into().unwrap_or(0)
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes any write")
}
