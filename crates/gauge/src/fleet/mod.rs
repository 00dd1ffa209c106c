//! One subscription for many gauges, as to all the devices of a LoRaWAN application.
//!
//! MQTT acknowledges messages in their order, so a gauge that cannot store one would hold up all the others. Messages
//! therefore go to a [folder of the subscription's own](store) first, and are acknowledged once they are durable there.
//! Each gauge then takes its own through [a mailbox](mailbox), at its own pace. See `journal/decisions/fleets.md`.

mod absent;
mod letter;
mod mailbox;
mod sorter;
mod store;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewatch_mqtt::Broker;
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};

pub use self::mailbox::Mailbox;
use self::sorter::Sorter;
use self::store::{STRAYS, Store};
use crate::delivery::{Delivery, Saved};
use crate::source::Outlet;
use crate::spool::{Neighbours, is_full};
use crate::{Error, Notice, Subscription, blocking, mqtt};

/// The most messages that share a file.
const MESSAGES_MAX: usize = 256;
/// How often a disk that has failed is tried again.
const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// How long the broker has, after a stop, to read the last acknowledgements.
const STOP_PATIENCE: Duration = Duration::from_secs(5);

/// The subscription that the devices of a config share.
pub struct Fleet {
    broker: Broker,
    folder: PathBuf,
    /// The folder of a dry run.
    scratch: Option<tempfile::TempDir>,
    desk: Arc<Mutex<Desk>>,
}

/// What is worked on beside the runtime, since it waits for the disk.
struct Desk {
    sorter: Sorter,
    store: Option<Store>,
    neighbours: Arc<Neighbours>,
    confined_at: Instant,
    /// The gauges that have lost their first letters, until that is said.
    losers: Vec<String>,
}

impl Desk {
    /// Makes the first of these durable, and gives their count. On a full disk, logged rows, strays and absent
    /// gauges give way to them.
    fn sort(&mut self, deliveries: &[Delivery]) -> io::Result<usize> {
        let (store, mut count) = (self.store.as_mut().expect("it is open"), deliveries.len());
        loop {
            let messages = Vec::from_iter(deliveries[..count].iter().filter_map(Delivery::message));
            match self.neighbours.with_room(|| self.sorter.sort(store, &messages)) {
                Err(error) if is_full(&error) && count > 1 => count /= 2,
                Err(error) if is_full(&error) && store.drop_strays() => count = deliveries.len(),
                Err(error) if is_full(&error) => {
                    let free = store.room().free;
                    self.losers.extend(self.sorter.confine_absent(store, absent::PATIENCE));
                    count = if store.room().free > free { deliveries.len() } else { return Err(error) };
                }
                sorted => return sorted.map(|()| count),
            }
        }
    }

    /// Looks after the letters of absent gauges, if that is due, and gives what there is to say.
    fn tend(&mut self, folder: &Path) -> Vec<String> {
        if let Some(store) = self.store.as_mut().filter(|_| self.confined_at.elapsed() >= RETRY_PERIOD) {
            self.losers.extend(self.sorter.confine_absent(store, absent::PATIENCE));
            self.confined_at = Instant::now();
        }
        let (kept, path) =
            (if self.sorter.is_unkept { "cannot be kept" } else { "are kept" }, folder.join(STRAYS));
        let strays =
            self.sorter.untold.drain(..).map(|what| format!("{what}: they {kept} in {}", path.display()));
        let cure = "mend that gauge, or take it out of the config";
        let loss = |gauge| {
            format!("{gauge:?} is not running, and loses its oldest messages for want of room: {cure}")
        };
        strays.chain(self.losers.drain(..).map(loss)).collect()
    }
}

impl Fleet {
    /// `topic` has `{device}` as one of its parts.
    pub(crate) fn new(broker: Broker, topic: String, folder: PathBuf) -> Result<Self, String> {
        let (sorter, neighbours) = (Sorter::new(topic)?, Arc::default());
        let desk = Arc::new(Mutex::new(Desk {
            sorter,
            store: None,
            neighbours,
            confined_at: Instant::now(),
            losers: Vec::new(),
        }));
        Ok(Self { broker, folder, scratch: None, desk })
    }

    pub(crate) fn add(&mut self, gauge: &str, device: &str) -> Result<Mailbox, String> {
        self.desk.lock().sorter.add(gauge, device)
    }

    /// The same for a dry run, which leaves the real folder and the real session alone.
    pub fn keeping_nothing(self) -> io::Result<Self> {
        let scratch = tempfile::tempdir()?;
        Ok(Self { folder: scratch.path().into(), scratch: Some(scratch), ..self })
    }

    /// Takes messages for the gauges until `stop`, whether or not they are running. After a failure it may be run again.
    pub async fn run(&self, stop: impl Future<Output = ()>, tell: impl Fn(Notice)) -> Result<(), Error> {
        let (desk, folder) = (self.desk.clone(), self.folder.clone());
        let open = move || {
            let Desk { sorter, store, neighbours, .. } = &mut *desk.lock();
            if store.is_none() {
                *neighbours = Neighbours::at(&folder);
                let opened = neighbours.with_room(|| Store::open(&folder))?;
                sorter.recall(&opened)?;
                *store = Some(opened);
            }
            let store = store.as_ref().expect("it is open");
            io::Result::Ok((store.era().id, store.session(), sorter.filter("+")))
        };
        let about = |error: io::Error| io::Error::other(format!("{}: {error}", self.folder.display()));
        let (id, session, topic) = blocking(open).await.map_err(about)?;
        let client_id = self.scratch.is_none().then(|| format!("tidewatch-{:013x}", id >> 12));
        let subscription = Subscription { broker: self.broker.clone(), client_id, topic };
        let ((outlet, deliveries, stop_source), saved) =
            (Outlet::new(), Saved { session, ..Saved::default() });
        tokio::spawn(mqtt::listen(subscription, None, saved, outlet.gauge, outlet.stop));
        let mut sorting = pin!(self.take_all(deliveries, &tell));
        tokio::select! { outcome = &mut sorting => return outcome, () = stop => {} }
        stop_source.send_replace(true);
        timeout(STOP_PATIENCE, sorting).await.unwrap_or(Ok(()))
    }

    async fn take_all(
        &self,
        mut deliveries: Receiver<Delivery>,
        tell: &impl Fn(Notice),
    ) -> Result<(), Error> {
        let changes_session = |it: &Delivery| it.message().is_some_and(|it| it.progress.session.is_some());
        let mut held = Vec::new();
        while !held.is_empty() || deliveries.recv_many(&mut held, MESSAGES_MAX).await > 0 {
            // A gap must be durable before the session forgets that it is due.
            let count = held.iter().skip(1).take_while(|it| !changes_session(it)).count() + 1;
            let kept;
            (kept, held) = self.keep(held, count, tell).await;
            for delivery in held.drain(..kept) {
                match delivery {
                    Delivery::Message(message) => (message.stored)(),
                    Delivery::Notice(notice) => tell(notice),
                    Delivery::Failed(why) | Delivery::Refused(why) => return Err(Error::Source(why)),
                    Delivery::Opened { .. } | Delivery::Closed => {}
                }
            }
        }
        Ok(())
    }

    /// Gives them back once some of the first `count` are durable, and tells how many. Until then the broker keeps them.
    async fn keep(
        &self,
        mut deliveries: Vec<Delivery>,
        count: usize,
        tell: &impl Fn(Notice),
    ) -> (usize, Vec<Delivery>) {
        let mut has_complained = false;
        loop {
            let (desk, folder) = (self.desk.clone(), self.folder.clone());
            let sort = move || {
                let mut desk = desk.lock();
                (desk.sort(&deliveries[..count]), desk.tend(&folder), deliveries)
            };
            let (sorted, news, back) = blocking(sort).await;
            news.into_iter().map(Notice::Fleet).for_each(tell);
            let error = match sorted {
                Ok(kept) => return (kept, back),
                Err(error) => error,
            };
            if !std::mem::replace(&mut has_complained, true) {
                let path = self.folder.display();
                tell(Notice::Fleet(format!(
                    "messages are left with the broker until {path} takes them: {error}"
                )));
            }
            deliveries = back;
            sleep(RETRY_PERIOD).await;
        }
    }
}
