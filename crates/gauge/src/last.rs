//! Asking for the sensor's last entry. Its sealed state proves the number, so no gauge waits for the archives.

use std::time::Duration;

use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Entry, Gap, Payload, SensorId};
use tokio::time::timeout;

use crate::Gauge;

/// How long a gauge waits for an answer that it can do without.
const PATIENCE: Duration = Duration::from_secs(2);

/// The sensor's last entry, if it has any. One that cannot be had is given as a gap, which may have held anything.
pub(crate) type Last = Option<Entry>;

impl Gauge {
    /// The last entry that was saved before the question, by a proof that no liar can feign.
    pub(crate) fn ask_last_entry(&self) -> impl Future<Output = Result<Last, ReadError>> + use<> {
        let (reader, sensor) = (self.reader.clone(), self.sensor);
        async move {
            let last = reader.last_at_start(sensor).await?;
            if last.receipt.is_some() || last.number == 0 {
                return Ok(last.receipt.map(|it| it.entry));
            }
            // That node may be keeping it back.
            let shown = shown(&reader, sensor).await.flatten().filter(|it| it.number() == last.number);
            Ok(shown.or_else(|| unknown(sensor, last.number)))
        }
    }

    /// The last entry that some node can show, if the nodes answer in good time.
    pub(crate) fn ask_known_entry(&self) -> impl Future<Output = Option<Last>> + use<> {
        let (reader, sensor) = (self.reader.clone(), self.sensor);
        async move {
            match shown(&reader, sensor).await {
                None if reader.roster().file().retention.is_some() => {
                    let proof = timeout(PATIENCE, reader.state_proof(sensor, 0)).await.ok()?.ok()?;
                    Some(unknown(sensor, proof.state.last))
                }
                shown => shown,
            }
        }
    }
}

async fn shown(reader: &Reader, sensor: SensorId) -> Option<Last> {
    Some(timeout(PATIENCE, reader.last_known(sensor)).await.ok()?.ok()?.map(|receipt| receipt.entry))
}

fn unknown(sensor: SensorId, number: u64) -> Last {
    let gap = Payload::Gap(Gap { sensor, from: number, to: number });
    (number > 0).then(|| Entry::new(&gap, [0; 64]).expect("a gap of one number is well formed"))
}
