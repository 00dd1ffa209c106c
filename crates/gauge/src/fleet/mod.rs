//! One subscription for many gauges, as to all the devices of a LoRaWAN application.
//!
//! MQTT acknowledges messages in their order, so a gauge that cannot store one would hold up all the others. Messages
//! therefore go to a [folder of the subscription's own](store) first, and are acknowledged once they are durable there.
//! Each gauge then takes its own through [a mailbox](mailbox), at its own pace. See `journal/decisions/fleets.md`.

mod letter;
mod mailbox;
mod sorter;
mod store;

use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewatch_mqtt::Broker;
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};

pub use self::mailbox::Mailbox;
use self::sorter::Sorter;
use self::store::{STRAYS, Store};
use crate::delivery::{Delivery, Saved};
use crate::source::Outlet;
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
}

impl Fleet {
    /// `topic` has `{device}` as one of its parts.
    pub(crate) fn new(broker: Broker, topic: String, folder: PathBuf) -> Result<Self, String> {
        let desk = Arc::new(Mutex::new(Desk { sorter: Sorter::new(topic)?, store: None }));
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
            let Desk { sorter, store } = &mut *desk.lock();
            if store.is_none() {
                let opened = Store::open(&folder)?;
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
            for delivery in self.keep(held.drain(..count).collect(), tell).await {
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

    /// Gives them back once they are durable. Until then the broker keeps them.
    async fn keep(&self, mut deliveries: Vec<Delivery>, tell: &impl Fn(Notice)) -> Vec<Delivery> {
        let mut has_complained = false;
        loop {
            let desk = self.desk.clone();
            let sort = move || {
                let Desk { sorter, store } = &mut *desk.lock();
                let messages = Vec::from_iter(deliveries.iter().filter_map(Delivery::message));
                let sorted = sorter.sort(store.as_mut().expect("it is open"), &messages);
                (sorted, std::mem::take(&mut sorter.untold), sorter.is_unkept, deliveries)
            };
            let (sorted, strays, is_unkept, back) = blocking(sort).await;
            let (kept, path) =
                (if is_unkept { "cannot be kept" } else { "are kept" }, self.folder.join(STRAYS));
            for what in strays {
                tell(Notice::Fleet(format!("{what}: they {kept} in {}", path.display())));
            }
            let Err(error) = sorted else { return back };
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
