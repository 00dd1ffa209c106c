//! Asking the log which of a new spool's old rows it has already. Live rows go on meanwhile.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_client::{Digest, ReadError, Reader};
use tidewatch_proof::{Entry, SensorId, SpanClock, TimeSpan};
use tokio::time::sleep;

use crate::spool::{Logged, is_full};
use crate::{Gauge, Notice};

/// How often the log is asked, and the pause between two tries. A private one gives a gauge with no token nothing.
const TRIES: (u32, Duration) = (3, Duration::from_secs(2));

type Answer = Result<Logged, ReadError>;

#[derive(Default)]
pub(crate) struct LookUp(Option<(RangeInclusive<u64>, BoxFuture<'static, Answer>)>);

impl LookUp {
    /// The dates that were asked for, and the answer. It is safe to cancel.
    pub(crate) async fn answer(&mut self) -> (RangeInclusive<u64>, Answer) {
        let Some((dates, asking)) = &mut self.0 else { return std::future::pending().await };
        let answer = (dates.clone(), asking.await);
        self.0 = None;
        answer
    }
}

impl Digest for Logged {
    fn take(&mut self, entry: &Entry) {
        entry.readings().for_each(|reading| self.add(&reading));
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

impl Gauge {
    /// Asks if there is cause, once no live row waits, since the valley may be out of reach until then.
    pub(crate) fn look_up(&mut self) {
        if self.counts.old.may_be_logged && self.counts.waiting == 0 && self.look_up.0.is_none() {
            let (reader, sensor) = (self.reader.clone(), self.sensor);
            let dates = self.spool.lock().dates_to_look_up();
            self.look_up.0 = dates.map(|dates| (dates.clone(), ask(reader, sensor, dates).boxed()));
        }
    }

    pub(crate) async fn take_logged(
        &mut self,
        (dates, answer): (RangeInclusive<u64>, Answer),
    ) -> std::io::Result<()> {
        // Earlier rows have come meanwhile, so it asks again.
        if self.spool.lock().dates_to_look_up() != Some(dates) {
            return Ok(());
        }
        let logged = answer.map_err(|error| (self.tell)(Notice::NotLookedUp(error))).unwrap_or_default();
        match self.with_spool(move |spool| spool.pass_over(&logged)).await {
            Ok(count @ 1..) => (self.tell)(Notice::LookedUp(count)),
            Err(error) if !is_full(&error) => return Err(error),
            _ => {}
        }
        Ok(())
    }
}

async fn ask(reader: Reader, sensor: SensorId, dates: RangeInclusive<u64>) -> Answer {
    let (span, mut tries) =
        (TimeSpan::new(SpanClock::Gauge, *dates.start(), Some(*dates.end()).filter(|&it| it < u64::MAX)), 1);
    loop {
        let logged = Mutex::new(Logged::default());
        match reader.digest(&[sensor], span, &logged).await {
            Ok(_) => return Ok(logged.into_inner().unwrap_or_default()),
            Err(error) if tries == TRIES.0 => return Err(error),
            Err(_) => tries += 1,
        }
        sleep(TRIES.1).await;
    }
}
