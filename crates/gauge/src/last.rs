//! Asking for the sensor's last entry. Its sealed state proves the number, so no gauge waits for the archives.

use std::sync::Mutex;
use std::time::Duration;

use tidewatch_client::{Digest, ReadError, Reader};
use tidewatch_proof::{Entry, Gap, Payload, Receipt, SensorId, SpanClock, TimeSpan};
use tokio::time::timeout;

use crate::{Gauge, now_ms};

/// How long a gauge waits for an answer that it can do without.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long before the last entry a reading is looked for.
const LOOKS_BACK_MS: [u64; 2] = [600_000, 7 * 86_400_000];

/// The sensor's last entry.
pub(crate) struct Last {
    /// One that cannot be had is given as a gap, which may have held anything.
    pub(crate) entry: Entry,
    /// For such a one, the [date](dropped_ms) before which it was logged.
    pub(crate) dropped_ms: Option<u64>,
    /// The date of the [newest](Newest) reading, if that is known.
    pub(crate) read_ms: Option<u64>,
    index: Option<u64>,
}

/// The date of the last reading that is no import, or of the first of those whose dates have not risen since.
#[derive(Default)]
struct Newest {
    date_ms: Option<u64>,
    last_ms: u64,
}

impl Digest for Newest {
    fn take(&mut self, entry: &Entry) {
        for reading in entry.readings().filter(|it| !it.is_import()) {
            if std::mem::replace(&mut self.last_ms, reading.time_ms) < reading.time_ms {
                self.date_ms = Some(reading.time_ms);
            }
        }
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

impl Last {
    pub(crate) fn number(&self) -> u64 {
        self.entry.number()
    }

    /// Looks behind gaps and imports for the newest reading, if the log gives that in good time.
    pub(crate) async fn look_back(&mut self, reader: &Reader) {
        let look = async {
            let logged_ms = reader.time_proof(self.index?).await.ok()?.verify_paths().ok()?.unix_ms()?;
            for back_ms in LOOKS_BACK_MS {
                let span = TimeSpan::new(SpanClock::Log, logged_ms.saturating_sub(back_ms), None);
                let newest = Mutex::new(Newest::default());
                reader.digest(&[self.entry.sensor()], span, &newest).await.ok()?;
                if let found @ Some(_) = newest.into_inner().ok()?.date_ms {
                    return found;
                }
            }
            None
        };
        self.read_ms = timeout(PATIENCE, look).await.ok().flatten().or(self.read_ms);
    }
}

impl From<Receipt> for Last {
    fn from(receipt: Receipt) -> Self {
        Self { index: Some(receipt.index), ..receipt.entry.into() }
    }
}

impl From<Entry> for Last {
    fn from(entry: Entry) -> Self {
        let read_ms = entry.readings().last().filter(|it| !it.is_import()).map(|it| it.time_ms);
        Self { entry, dropped_ms: None, read_ms, index: None }
    }
}

impl Gauge {
    /// The last entry that was saved before the question, by a proof that no liar can feign.
    pub(crate) fn ask_last_entry(&self) -> impl Future<Output = Result<Option<Last>, ReadError>> + use<> {
        let (reader, sensor) = (self.reader.clone(), self.sensor);
        async move {
            let last = reader.last_at_start(sensor).await?;
            if last.receipt.is_some() || last.number == 0 {
                return Ok(last.receipt.map(Last::from));
            }
            // That node may be keeping it back.
            Ok(match shown(&reader, sensor).await.flatten().filter(|it| it.number() == last.number) {
                None => unseen(&reader, sensor, last.number).await,
                shown => shown,
            })
        }
    }

    /// The last entry that some node can show, if the nodes answer in good time.
    pub(crate) fn ask_known_entry(&self) -> impl Future<Output = Option<Option<Last>>> + use<> {
        let (reader, sensor) = (self.reader.clone(), self.sensor);
        async move {
            match shown(&reader, sensor).await {
                None if reader.roster().file().retention.is_some() => {
                    let proof = timeout(PATIENCE, reader.state_proof(sensor, 0)).await.ok()?.ok()?;
                    Some(unseen(&reader, sensor, proof.state.last).await)
                }
                shown => shown,
            }
        }
    }
}

/// The date from which the retention has nodes keep all entries. A board's own clock may be years behind the log's.
pub(crate) async fn dropped_ms(reader: &Reader, sensor: SensorId) -> u64 {
    let days = reader.roster().file().retention.as_ref().map_or(1, |it| it.keep_days.get());
    let proof = timeout(PATIENCE, reader.state_proof(sensor, 0)).await.ok().and_then(Result::ok);
    let log_ms = proof.and_then(|it| it.time().unix_ms()).unwrap_or(0);
    log_ms.max(now_ms()).saturating_sub(u64::from(days) * 86_400_000)
}

async fn unseen(reader: &Reader, sensor: SensorId, number: u64) -> Option<Last> {
    let entry = (number > 0).then(|| unknown(sensor, number))?;
    Some(Last { dropped_ms: Some(dropped_ms(reader, sensor).await), ..entry.into() })
}

async fn shown(reader: &Reader, sensor: SensorId) -> Option<Option<Last>> {
    Some(timeout(PATIENCE, reader.last_known(sensor)).await.ok()?.ok()?.map(Last::from))
}

/// What stands for an entry that cannot be had.
pub(crate) fn unknown(sensor: SensorId, number: u64) -> Entry {
    let gap = Payload::Gap(Gap { sensor, from: number, to: number });
    Entry::new(&gap, [0; 64]).expect("a gap of one number is well formed")
}
