//! Numbering and signing a sensor's readings.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;
use tidewatch_proof::{Entry, Measurement, Payload, Reading, Receipt, SensorId, SensorSecret, Signable};
use tokio::time::Instant;

use crate::{Client, Packer, Pending, ReadError, Reader, Refused, Submitter};

/// Signs what is known to be well formed, with the key of the sensor that it names.
pub type Sign = Arc<dyn Fn(&dyn Signable) -> Entry + Send + Sync>;

/// A sensor that takes its numbering from the log.
///
/// It keeps nothing on disk. If it stops while a reading is unsaved, the next start may sign a second
/// payload for that number; the log takes only one of the two. A gauge in the field must keep what it
/// signs until it is saved, and give that to a [`Client`] itself.
pub struct Sensor {
    id: SensorId,
    sign: Sign,
    last: u64,
    client: Client,
    started: Instant,
    packer: Packer,
    in_flight: FuturesOrdered<BoxFuture<'static, (Entry, Result<Receipt, Refused>)>>,
}

impl Sensor {
    /// Has the log prove the sensor's last number, and goes on from there.
    pub async fn resume(reader: &Reader, id: SensorId, secret: SensorSecret) -> Result<Self, ReadError> {
        let last = reader.last_at_start(id).await?.number;
        let network = reader.roster().params().network;
        let sign: Sign = Arc::new(move |payload| secret.sign(&network, payload).expect("it is well formed"));
        Ok(Self::new(id, last, sign, reader.client()))
    }

    /// One whose `last` number is known.
    pub fn new(id: SensorId, last: u64, sign: Sign, client: Client) -> Self {
        let (packer, in_flight) = Default::default();
        Self { id, sign, last, client, started: Instant::now(), packer, in_flight }
    }

    /// Takes the next readings, each as its time and its measurements. A backlog is packed, and so are readings that
    /// come during an outage. Those are signed only while [`Sensor::settled`] is awaited.
    ///
    /// It fails at the first reading that breaks a limit, having taken those before it.
    pub fn record(
        &mut self,
        rows: impl IntoIterator<Item = (u64, Vec<Measurement>)>,
    ) -> tidewatch_proof::Result<()> {
        let taken = rows.into_iter().try_for_each(|(time_ms, measurements)| {
            self.number(time_ms, measurements).map(|reading| self.packer.push(reading))
        });
        self.sign_due();
        taken
    }

    /// The next entry of recorded readings, and what became of it. `None` if none waits. It is safe to cancel.
    pub async fn settled(&mut self) -> Option<(Entry, Result<Receipt, Refused>)> {
        let settled = self.in_flight.next().await?;
        self.packer.settled(self.started.elapsed());
        self.sign_due();
        Some(settled)
    }

    /// Signs the next reading alone and sends it at once. It fails only if the reading breaks a limit.
    pub fn report(
        &mut self,
        time_ms: u64,
        measurements: Vec<Measurement>,
    ) -> tidewatch_proof::Result<(Entry, Pending)> {
        let reading = self.number(time_ms, measurements)?;
        let earlier = self.packer.flush(self.started.elapsed(), &*self.sign);
        self.hand_in(earlier);
        let entry = (self.sign)(&Payload::Reading(reading));
        Ok((entry.clone(), self.client.submit(entry)))
    }

    /// The client that carries its readings.
    pub fn client(&self) -> &Client {
        &self.client
    }

    fn number(&mut self, time_ms: u64, measurements: Vec<Measurement>) -> tidewatch_proof::Result<Reading> {
        let reading = Reading { sensor: self.id, number: self.last + 1, time_ms, measurements };
        Entry::new(&Payload::Reading(reading.clone()), [0; 64])?;
        self.last += 1;
        Ok(reading)
    }

    fn sign_due(&mut self) {
        let entries = self.packer.poll(self.started.elapsed(), &*self.sign);
        self.hand_in(entries);
    }

    fn hand_in(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            let pending = self.client.submit(entry.clone());
            self.in_flight.push_back(Box::pin(async move { (entry, pending.await) }));
        }
    }
}

impl Reader {
    /// A client for one sensor, with this reader's home node, connections and verified seals.
    pub fn client(&self) -> Client {
        let submitter = Submitter::new(&self.roster().params(), self.order()[0], rand::random());
        Client::spawn(submitter, Arc::new(self.http.clone()), self.seals.clone())
    }
}
