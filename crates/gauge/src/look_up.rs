//! Asking the log which of a spool's old rows it has already. Live rows go on meanwhile.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_client::{Digest, ReadError, Reader};
use tidewatch_proof::{Entry, SensorId, SensorSecret, SpanClock, TimeSpan};
use tokio::time::sleep;

use crate::spool::{Logged, is_full};
use crate::{Gauge, Notice};

/// So many failures in a row show that the log is held up, or that the gauge may not read it.
const TRIES: u32 = 3;
/// The pause after each failure grows by the first of these, up to the second.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));
/// After a day of failures, no archive is likely to have that history any more.
const FAILURES_MAX: u32 = 2_880;

enum Failure {
    /// The valley answers, and gives this gauge nothing to read, as a private one does without a token.
    Refused,
    Passing,
}

pub(crate) struct Answer {
    dates: RangeInclusive<u64>,
    logged: Result<Logged, (ReadError, Failure)>,
}

#[derive(Default)]
pub(crate) struct LookUp {
    asking: Option<BoxFuture<'static, Answer>>,
    failures: u32,
    /// How many of the last of them were refusals.
    refusals: u32,
}

impl LookUp {
    /// It is safe to cancel.
    pub(crate) async fn answer(&mut self) -> Answer {
        let Some(asking) = &mut self.asking else { return std::future::pending().await };
        let answer = asking.await;
        self.asking = None;
        answer
    }

    pub(crate) fn is_held_up(&self) -> bool {
        self.failures >= TRIES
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
        if self.counts.old.may_be_logged && self.counts.waiting == 0 && self.look_up.asking.is_none() {
            let (reader, sensor, secret) = (self.reader.clone(), self.sensor, self.secret.clone());
            let (dates, pause) =
                (self.spool.lock().dates_to_look_up(), PAUSES.1.min(PAUSES.0 * self.look_up.failures));
            let ask = async move |dates: RangeInclusive<u64>| {
                sleep(pause).await;
                Answer { logged: ask(&reader, sensor, &secret, &dates).await, dates }
            };
            self.look_up.asking = dates.map(|dates| async move { ask(dates).await }.boxed());
        }
    }

    pub(crate) async fn take_logged(&mut self, Answer { dates, logged }: Answer) -> std::io::Result<()> {
        let LookUp { failures, refusals, .. } = &mut self.look_up;
        let logged = match logged {
            // Further rows have come meanwhile, so it asks again.
            Ok(_) if self.spool.lock().dates_to_look_up() != Some(dates) => return Ok(()),
            Ok(logged) => logged,
            Err((error, failure)) => {
                *failures += 1;
                *refusals = if matches!(failure, Failure::Refused) { *refusals + 1 } else { 0 };
                if *refusals < TRIES && *failures < FAILURES_MAX {
                    if *failures == TRIES {
                        (self.tell)(Notice::LookingUp(error));
                    }
                    return Ok(());
                }
                (self.tell)(Notice::NotLookedUp(error));
                Logged::default()
            }
        };
        self.look_up = LookUp::default();
        match self.with_spool(move |spool| spool.pass_over(&logged)).await {
            Ok(count @ 1..) => (self.tell)(Notice::LookedUp(count)),
            Err(error) if !is_full(&error) => return Err(error),
            _ => {}
        }
        Ok(())
    }
}

async fn ask(
    reader: &Reader,
    sensor: SensorId,
    secret: &SensorSecret,
    dates: &RangeInclusive<u64>,
) -> Result<Logged, (ReadError, Failure)> {
    let span = TimeSpan::new(SpanClock::Gauge, *dates.start(), Some(*dates.end()));
    let logged = Mutex::new(Logged::default());
    let Err(error) = reader.digest(&[sensor], span, &logged).await else {
        return Ok(logged.into_inner().unwrap_or_default());
    };
    let is_refused = reader.state_proof(sensor, 0).await.is_err()
        && reader.own_last(sensor, secret, u64::MAX).await.is_ok();
    Err((error, if is_refused { Failure::Refused } else { Failure::Passing }))
}
