//! Numbering and signing a sensor's readings.

use std::sync::Arc;

use tidewatch_proof::{Entry, Hash, Measurement, Payload, Reading, SensorId, SensorSecret};

use crate::{Client, Pending, ReadError, Reader, Submitter};

/// A sensor that takes its numbering from the log.
///
/// It keeps nothing on disk. If it stops while a reading is unsaved, the next start may sign a second
/// payload for that number; the log takes only one of the two. A gauge in the field must keep what it
/// signs until it is saved, and give that to a [`Client`] itself.
pub struct Sensor {
    id: SensorId,
    secret: SensorSecret,
    network: Hash,
    last: u64,
    client: Client,
}

impl Sensor {
    /// Has the log prove the sensor's last number, and goes on from there.
    pub async fn resume(reader: &Reader, id: SensorId, secret: SensorSecret) -> Result<Self, ReadError> {
        let last = reader.last(id).await?.map_or(0, |receipt| receipt.entry.number());
        Ok(Self { id, secret, network: reader.roster().params().network, last, client: reader.client() })
    }

    /// Signs the next reading and sends it at once. It fails only if the reading breaks a limit.
    pub fn report(
        &mut self,
        time_ms: u64,
        measurements: Vec<Measurement>,
    ) -> tidewatch_proof::Result<(Entry, Pending)> {
        let reading = Reading { sensor: self.id, number: self.last + 1, time_ms, measurements };
        let entry = self.secret.sign(&self.network, &Payload::Reading(reading))?;
        self.last += 1;
        Ok((entry.clone(), self.client.submit(entry)))
    }

    /// The client that carries its readings.
    pub fn client(&self) -> &Client {
        &self.client
    }
}

impl Reader {
    /// A client for one sensor, with this reader's home node, connections and verified seals.
    pub fn client(&self) -> Client {
        let submitter = Submitter::new(&self.roster().params(), self.order()[0], rand::random());
        Client::spawn(submitter, Arc::new(self.http.clone()), self.seals.clone())
    }
}
