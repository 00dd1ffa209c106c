//! A gauge: takes values, signs them, and keeps them on disk until it holds their receipts.
//!
//! Values go from a [`Source`] into the spool, and entries go from the spool to the valley. Nothing
//! takes a short cut between the two, so an entry is on disk before any node can see it, and a backlog
//! leaves in the order that it came.

pub mod decode;
mod input;
mod intake;
mod lines;
mod mqtt;
mod notice;
mod source;
mod spool;

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use tidewatch_client::{Client, Reader, Refused};
use tidewatch_proof::{Entry, Gap, Hash, Payload, Reading, Receipt, SensorId, SensorSecret};
use tokio::sync::Mutex;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout, timeout_at};

pub use self::input::{BadInput, Columns, Sample, parse as parse_input};
pub use self::mqtt::Subscription;
pub use self::notice::Notice;
use self::source::Delivery;
pub use self::source::Source;
pub use self::spool::Backlog;
use self::spool::skipped::{self, Skipped};
use self::spool::{Held, Spool, is_full, is_unreadable, unnumbered};

/// The most readings that wait on disk: 23 days at one every 2 s, in 192 MB. Input is then left unread.
const WAITING_MAX: u64 = 1_000_000;
/// The most readings that wait on disk for a new spool's first number: two days at one every 2 s.
const UNNUMBERED_MAX: u64 = 100_000;
/// The most entries in memory, on their way to the valley: enough for the client's widest window.
const IN_FLIGHT_MAX: usize = 2048;
/// The most deliveries that share one sync.
const DELIVERIES_MAX: usize = 256;
/// How long a gauge that has a spool waits to hear its last number, before it goes by the spool.
const ASK_PATIENCE: Duration = Duration::from_secs(2);
/// How long a new spool waits between two tries, and before it puts lines aside.
const ASK_PAUSE: Duration = Duration::from_millis(500);
/// How long a source has, after a stop, to finish what it has begun.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// How long a slot is read again before it counts as damaged. A gap cannot be taken back.
const READ_PATIENCE: Duration = Duration::from_secs(5);
/// How often slots that were passed over are read again, in case their disk has recovered.
const REREAD_PERIOD: Duration = Duration::from_secs(60);
/// How often progress is written down. After a power cut, what came since is handed in again.
const NOTE_PERIOD: Duration = Duration::from_secs(1);
/// A gauge says that it is held up after the first of these, and again after each second.
const HELD_UP: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(60));

/// Why a gauge stopped. No signed reading is lost by it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its key is not a sensor's.
    #[error("the roster has no sensor with this key")]
    UnknownKey,
    /// Its spool cannot be used.
    #[error("the spool cannot be used: {0}")]
    Spool(#[from] io::Error),
    /// Its input cannot be read.
    #[error("the input cannot be read: {0}")]
    Source(String),
    /// A reading breaks a limit.
    #[error(transparent)]
    Sign(#[from] tidewatch_proof::Error),
    /// An entry in the spool can never be saved.
    #[error("number {0} cannot be saved: {1}")]
    Refused(u64, Refused),
}

/// One sensor, with its spool and its way to the valley.
pub struct Gauge {
    network: Hash,
    sensor: SensorId,
    secret: SensorSecret,
    spool: Spool,
    client: Client,
    reader: Reader,
    in_flight: FuturesOrdered<BoxFuture<'static, Result<Receipt, Refused>>>,
    /// Held while witnesses are asked about one entry, so that a backlog does not flood them.
    asking: Arc<Mutex<()>>,
    /// The entries behind `in_flight`, in the same order.
    sent: VecDeque<Entry>,
    /// The last number that was handed to the client, or passed over.
    handed: u64,
    /// What the source has delivered, and is not stored yet.
    held: Vec<Delivery>,
    /// How many samples wait on disk for their numbers. Damage among them counts too.
    unnumbered: u64,
    skipped: Skipped,
    /// In which file skipped rows are kept, if in any, as the operator was last told.
    keeps_skipped: Option<Option<&'static str>>,
    /// Since when the next slot cannot be read, and when that was last tried.
    unreadable: Option<(Instant, Instant)>,
    reread_at: Instant,
    tell: Box<dyn FnMut(Notice) + Send>,
}

impl Gauge {
    /// Opens or makes the spool in `folder`. It must be called on a Tokio runtime.
    pub fn open(
        reader: Reader,
        secret: SensorSecret,
        folder: &Path,
        mut tell: impl FnMut(Notice) + Send + 'static,
    ) -> Result<Self, Error> {
        let roster = reader.roster();
        let sensor = roster.find_sensor(&secret.public()).ok_or(Error::UnknownKey)?;
        let network = roster.params().network;
        lines::sync_bookmark(folder);
        let spool = Spool::open(folder, network, sensor)?;
        spool.cut_at().into_iter().for_each(|number| tell(Notice::CutShort(number)));
        if let count @ 1.. = spool.gone() {
            tell(Notice::Gone(count));
        }
        let waiting = unnumbered::Unnumbered::open(folder)?;
        waiting.unread.iter().for_each(|path| tell(Notice::Unread(path.clone())));
        Ok(Self {
            client: reader.client(),
            reader,
            in_flight: FuturesOrdered::new(),
            asking: Arc::default(),
            sent: VecDeque::new(),
            handed: spool.settled(),
            held: Vec::new(),
            unnumbered: waiting.count() + waiting.damage.len() as u64,
            skipped: Skipped::open(folder)?,
            keeps_skipped: None,
            unreadable: None,
            reread_at: Instant::now(),
            tell: Box::new(tell),
            network,
            sensor,
            secret,
            spool,
        })
    }

    /// A name for this gauge that no other has, in this valley or another.
    pub fn client_id(&self) -> String {
        format!("tidewatch-{}-{}", hex::encode(&self.network[..4]), self.sensor)
    }

    /// Runs until the source has ended and all is saved, or until `stop`. Killing it is safe too.
    pub async fn run(mut self, source: Source, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let outcome = self.work(source, stop).await;
        self.skipped.tend();
        if let Err(error) = self.skipped.flush() {
            (self.tell)(Notice::NotKept(self.spool.folder().join(skipped::OVERFLOW_FILE), error.to_string()));
        }
        outcome
    }

    async fn work(&mut self, mut source: Source, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let drained = tokio::select! {
            result = self.drain(&mut source) => result,
            () = stop => Ok(()),
        };
        if matches!(&drained, Err(Error::Spool(error)) if is_full(error)) {
            // A pipe usually ends with its reader, so what is in it must still reach the reserve.
            self.finish(&mut source).await.ok();
        }
        drained?;
        let finished = self.finish(&mut source).await;
        // A new spool that has not heard from the valley must still be new at the next start.
        if !self.spool.is_new() {
            self.spool.note_progress()?;
        }
        finished
    }

    /// Stores what the source has in hand, and lets it finish its acknowledgements.
    async fn finish(&mut self, source: &mut Source) -> Result<(), Error> {
        source.stop.send_replace(true);
        let deadline = Instant::now() + STOP_PATIENCE;
        loop {
            let no_room = self.take_if_room()?;
            if Instant::now() >= deadline {
                source.deliveries.close();
            }
            let more = source.deliveries.recv_many(&mut self.held, DELIVERIES_MAX);
            let is_in_vain = no_room.is_some() && source.is_durable;
            if is_in_vain || timeout_at(deadline.max(Instant::now() + NOTE_PERIOD), more).await == Ok(0) {
                return no_room.map_or(Ok(()), |error| Err(error.into()));
            }
        }
    }

    async fn drain(&mut self, source: &mut Source) -> Result<(), Error> {
        self.find_last_number(source).await?;
        let (mut open, mut no_room) = (true, self.take_if_room()?);
        let (mut notes, mut held_up_at) = (interval(NOTE_PERIOD), Instant::now() + HELD_UP.0);
        loop {
            self.hand_in()?;
            // To stop for lack of room would lose rows that are in memory alone, and what the logger prints next.
            let must_wait = no_room.is_some() && source.has_let_go.load(Ordering::Relaxed);
            let idle = self.sent.is_empty() && self.unreadable.is_none() && !must_wait;
            if idle {
                held_up_at = Instant::now() + HELD_UP.0;
                if !open && no_room.is_none() {
                    if source.is_file {
                        lines::mark_saved(self.spool.folder());
                    }
                    return Ok(());
                }
            }
            let has_room = no_room.is_none() && self.spool.waiting() < WAITING_MAX;
            tokio::select! {
                count = source.deliveries.recv_many(&mut self.held, DELIVERIES_MAX), if open && has_room => {
                    open = count > 0;
                    no_room = self.take_if_room()?;
                }
                Some(result) = self.in_flight.next() => {
                    self.settle(result).await?;
                    held_up_at = Instant::now() + HELD_UP.0;
                }
                now = notes.tick() => {
                    self.spool.note_progress()?;
                    // Only handing in the backlog makes room.
                    if no_room.is_some() {
                        no_room = self.take_if_room()?;
                    }
                    self.spool.top_up_spare();
                    self.skipped.tend();
                    if let Some(error) = no_room.take_if(|_| idle && !source.has_let_go.load(Ordering::Relaxed)) {
                        return Err(error.into());
                    }
                    if !idle && now >= held_up_at {
                        held_up_at = now + HELD_UP.1;
                        let trouble = self.client.state().trouble;
                        (self.tell)(Notice::HeldUp { waiting: self.spool.waiting(), full: !has_room, trouble });
                        if must_wait {
                            (self.tell)(Notice::NoRoom);
                        }
                    }
                }
            }
        }
    }

    /// Stores what is held. If the disk is full it stays held, and the error is given back.
    fn take_if_room(&mut self) -> Result<Option<io::Error>, Error> {
        match self.take() {
            Err(Error::Spool(error)) if is_full(&error) => Ok(Some(error)),
            result => result.map(|()| None),
        }
    }

    /// A new spool may stand in for a lost one, so it signs nothing until the valley has answered. An
    /// old one may be a stale copy, so it asks too, but does not depend on the link being up.
    async fn find_last_number(&mut self, source: &mut Source) -> Result<(), Error> {
        if !self.spool.is_new() {
            return self.ask_last_number(0).await;
        }
        let (reader, sensor) = (self.reader.clone(), self.sensor);
        // A broker keeps its messages meanwhile, but lines are put aside on disk.
        let (mut open, aside_from) = (!source.is_durable, Instant::now() + ASK_PAUSE);
        let (mut pause, mut told) = (Duration::ZERO, false);
        loop {
            let mut asking = pin!(sleep(pause).then(|()| reader.last(sensor)));
            let answer = loop {
                let more = async {
                    sleep_until(aside_from).await;
                    source.deliveries.recv_many(&mut self.held, DELIVERIES_MAX).await
                };
                tokio::select! {
                    answer = &mut asking => break answer,
                    count = more, if open && self.unnumbered < UNNUMBERED_MAX => open = count > 0,
                }
                self.take()?;
            };
            match answer {
                Ok(last) => {
                    let last = last.map_or(0, |receipt| receipt.entry.number());
                    return self.with_room(|gauge| Ok(gauge.spool.learn(last)?));
                }
                Err(error) if !std::mem::replace(&mut told, true) => (self.tell)(Notice::Asking(error)),
                Err(_) => {}
            }
            pause = ASK_PAUSE;
        }
    }

    async fn ask_last_number(&mut self, at_least: u64) -> Result<(), Error> {
        let answer = timeout(ASK_PATIENCE, self.reader.last_known(self.sensor)).await;
        let receipt = answer.ok().and_then(Result::ok).flatten();
        Ok(self.spool.learn(receipt.map_or(0, |receipt| receipt.entry.number()).max(at_least))?)
    }

    fn sign_sample(&self, sample: &Sample, number: u64) -> tidewatch_proof::Result<Entry> {
        let Sample { time_ms, measurements } = sample.clone();
        self.sign(&Payload::Reading(Reading { sensor: self.sensor, number, time_ms, measurements }))
    }

    fn sign(&self, payload: &Payload) -> tidewatch_proof::Result<Entry> {
        self.secret.sign(&self.network, payload)
    }

    /// Tops up what is in flight from the spool, with a gap in place of whatever it has lost.
    fn hand_in(&mut self) -> Result<(), Error> {
        // A gap has taken their numbers, so they will be signed again unless the log had them before.
        if self.sent.is_empty() && Instant::now() >= self.reread_at {
            self.spool.recovered(IN_FLIGHT_MAX).into_iter().for_each(|entry| self.submit(entry));
            if self.sent.is_empty() {
                self.reread_at = Instant::now() + REREAD_PERIOD;
            }
        }
        while self.sent.len() < IN_FLIGHT_MAX {
            let entry = match self.next_to_hand_in()? {
                None => break,
                Some(Held::Entry(entry)) => entry,
                Some(Held::Lost { from, to }) => {
                    (self.tell)(Notice::Lost { from, to });
                    self.sign(&Payload::Gap(Gap { sensor: self.sensor, from, to }))?
                }
            };
            self.handed = entry.number();
            self.submit(entry);
        }
        Ok(())
    }

    fn submit(&mut self, entry: Entry) {
        let (pending, reader, asking) =
            (self.client.submit(entry.clone()), self.reader.clone(), self.asking.clone());
        let own = entry.clone();
        let result = async move {
            let result = pending.await;
            let _turn = if result.is_err() { Some(asking.lock().await) } else { None };
            reader.confirm(&own, result).await
        };
        self.in_flight.push_back(result.boxed());
        self.sent.push_back(entry);
    }

    /// `None` also while the disk fails to read it. Input is stored meanwhile.
    fn next_to_hand_in(&mut self) -> io::Result<Option<Held>> {
        let now = Instant::now();
        let since = match self.unreadable {
            Some((_, tried)) if now < tried + NOTE_PERIOD / 2 => return Ok(None),
            unreadable => unreadable.map_or(now, |(since, _)| since),
        };
        self.unreadable = None;
        match self.spool.after(self.handed) {
            Err(error) if is_unreadable(&error) && now < since + READ_PATIENCE => {
                self.unreadable = Some((since, now));
                Ok(None)
            }
            Err(error) if is_unreadable(&error) => self.spool.after_bad_sector(self.handed),
            result => result,
        }
    }

    async fn settle(&mut self, result: Result<Receipt, Refused>) -> Result<(), Error> {
        let entry = self.sent.pop_front().expect("each result in flight has its entry");
        let number = entry.number();
        match (result, entry.payload()) {
            (Ok(receipt), _) => (self.tell)(Notice::Saved(Box::new(receipt))),
            // What the spool lost had reached the log after all.
            (Err(Refused::NumberTaken(_)), Some(Payload::Gap(_)) | None) => {}
            (Err(Refused::NumberTaken(_)), Some(Payload::Reading(Reading { time_ms, measurements, .. }))) => {
                if number > self.spool.logged() {
                    self.ask_last_number(number).await?;
                }
                self.sign_again_when_there_is_room(number, &Sample { time_ms, measurements }).await?;
            }
            (Err(refused), _) => return Err(Error::Refused(number, refused)),
        }
        if !entry.is_gap() {
            self.spool.forget_unread(number);
        }
        self.spool.settle(number);
        Ok(())
    }

    /// Nothing behind this reading can be handed in to make room. The source goes on into its reserve meanwhile.
    async fn sign_again_when_there_is_room(&mut self, number: u64, sample: &Sample) -> Result<(), Error> {
        let (mut pause, mut tell_at) = (Duration::ZERO, Instant::now() + NOTE_PERIOD);
        loop {
            match self.with_room(|gauge| gauge.sign_again(number, sample)) {
                Err(Error::Spool(error)) if is_full(&error) => self.spool.spend_spare()?,
                result => return result,
            }
            sleep(std::mem::replace(&mut pause, NOTE_PERIOD)).await;
            if Instant::now() >= tell_at {
                tell_at = Instant::now() + HELD_UP.1;
                (self.tell)(Notice::NoRoom);
            }
        }
    }

    /// It may be tried again after it has met a full disk.
    fn sign_again(&mut self, number: u64, sample: &Sample) -> Result<(), Error> {
        // Noted first: handed in again after a restart, it would be renumbered twice.
        if self.spool.begin_move(number, sample)? {
            let to = self.spool.next_number();
            self.spool.append(&[self.sign_sample(sample, to)?])?;
            (self.tell)(Notice::Renumbered { from: number, to });
        }
        Ok(self.spool.end_move(number)?)
    }
}
