//! Going on in a valley that was rebuilt from an archive.
//!
//! Such a valley may lack numbers that this gauge has had receipts for, and then takes none that follow. So whenever
//! the gauge has cause for doubt, it has the end of its log proved, and hands in again what is missing. After a restore
//! it also looks for its last readings themselves, since its key may have used their numbers elsewhere.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_client::{Pacer, ReadError};
use tidewatch_proof::{Reading, SensorId};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::last::dropped_ms;
use crate::probe::{Probe, Unanswered};
use crate::spool::{Counts, Spool, is_full};
use crate::{BadInput, Error, Gauge, Notice};

/// The least time between two questions, each of which wakes the valley. The first is for a gauge that waits to end.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// A gauge that is held up asks once the valley seems quick, and after this long whatever the nodes say.
const OUTAGE_PAUSE: Duration = Duration::from_secs(60);
/// How much longer a gauge that is held up waits for receipts from the archives.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(5);
/// A gauge that waits to end, and has no other way to ask, gives up after so many failures.
const FAILURES_MAX: u32 = 10;

pub(crate) enum Answer {
    /// The log ends at this number, short of what it had.
    Short {
        last: u64,
        /// That number's reading, if the gauge may read it.
        reading: Option<Reading>,
    },
    /// It reaches as far as it did, with something else for the gauge's readings from this number on.
    Whole(Result<Option<u64>, Unanswered>),
    /// Only the archives have the receipts for these numbers, of which the first is the oldest that waits. With [`dropped_ms`].
    Dropped(RangeInclusive<u64>, u64),
    Failed {
        error: ReadError,
        can_probe: bool,
    },
}

/// The question whether the log still holds what it has saved.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// With the number that the log is thought to reach.
    open: Option<(u64, BoxFuture<'static, Answer>)>,
    /// Whether that also looks for the readings from before a restore.
    checks: bool,
    is_wanted: bool,
    /// When the last came to its end.
    ended: Option<Instant>,
    /// Whether rows have been passed over as logged, and nothing has shown since that they still are.
    is_relied_on: bool,
    failures: u32,
}

impl Inquiry {
    pub(crate) fn want(&mut self) {
        self.is_wanted = self.open.is_none();
    }

    pub(crate) fn rely_on_log(&mut self) {
        self.is_relied_on = true;
    }

    /// The log has reached a new number, so it has all before that.
    pub(crate) fn note_progress(&mut self) {
        if self.open.is_none() || !self.checks {
            self.close();
        }
    }

    fn close(&mut self) {
        *self = Self { ended: self.ended, ..Self::default() };
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.open.is_none() && !self.is_wanted && !self.is_relied_on
    }

    /// The number that the log was thought to reach, and the one that it does. It is safe to cancel.
    pub(crate) async fn answer(&mut self) -> (u64, Answer) {
        let Some((logged, answer)) = &mut self.open else { return std::future::pending().await };
        let answered = (*logged, answer.await);
        (self.open, self.ended) = (None, Some(Instant::now()));
        answered
    }
}

impl Gauge {
    /// To be called before the spool learns of any later number.
    pub(crate) async fn mind_restores(&mut self) -> std::io::Result<()> {
        let restored_at = self.reader.roster().params().restored_at;
        if std::mem::replace(&mut self.restored_at, restored_at) != restored_at {
            self.with_spool(move |spool| spool.hear_of_restore(restored_at)).await?;
        }
        Ok(())
    }

    /// Asks, if there is cause. While rows wait, their receipts will show as much.
    pub(crate) fn inquire(&mut self, waits_to_end: bool, is_held_up: bool) {
        let is_unchecked = self.counts.unchecked > 0 && self.inquiry.failures == 0;
        let has_cause =
            self.inquiry.is_wanted || is_unchecked || self.inquiry.is_relied_on && self.counts.waiting == 0;
        let may_be_dropped = is_held_up && self.reader.roster().file().retention.is_some();
        if self.counts.logged == 0 && !may_be_dropped {
            self.inquiry.close();
        } else if (has_cause || is_held_up) && self.inquiry.open.is_none() {
            let pause = if waits_to_end { PAUSES.0 } else { PAUSES.1 };
            let at = self.inquiry.ended.map_or_else(Instant::now, |at| Instant::now().max(at + pause));
            let probe =
                Probe { reader: self.reader.clone(), secret: self.secret.clone(), spool: self.spool.clone() };
            let (sensor, counts) = (self.sensor, self.counts);
            let oldest = may_be_dropped.then(|| self.spool.lock().oldest_number()).flatten();
            let question = async move {
                sleep_until(at).await;
                if !has_cause {
                    _ = timeout(OUTAGE_PAUSE, probe.reader.seems_quick()).await;
                }
                match ask(&probe, sensor, counts).await {
                    whole @ Answer::Whole(_) => {
                        ask_dropped(&probe, sensor, counts, oldest).await.unwrap_or(whole)
                    }
                    other => other,
                }
            };
            (self.inquiry.open, self.inquiry.is_wanted) = (Some((counts.logged, question.boxed())), false);
            self.inquiry.checks = counts.unchecked > 0;
        }
    }

    pub(crate) async fn take_answer(
        &mut self,
        (logged, answer): (u64, Answer),
        waits_to_end: bool,
    ) -> Result<(), Error> {
        let outcome = match answer {
            Answer::Short { last, reading } => self.go_back(last, reading, logged).await,
            Answer::Dropped(numbers, dropped_ms) => self.do_without_receipts(numbers, dropped_ms).await,
            Answer::Whole(Ok(first_lost)) if self.inquiry.checks => {
                let to = self.counts.unchecked;
                let kept = self.with_spool(move |spool| spool.end_check(first_lost)).await;
                kept.map(|kept| {
                    first_lost.into_iter().for_each(|from| (self.tell)(Notice::Restored { from, to, kept }))
                })
            }
            Answer::Whole(found) => {
                self.inquiry.close();
                // It looks again after the next receipt.
                self.inquiry.failures = found.is_err().into();
                return Ok(());
            }
            Answer::Failed { error, can_probe } => {
                self.inquiry.failures += 1;
                match self.inquiry.failures {
                    _ if !self.inquiry.is_relied_on => {}
                    1 => (self.tell)(Notice::Unconfirmed(error)),
                    FAILURES_MAX.. if waits_to_end && !can_probe && self.counts.waiting == 0 => {
                        return Err(Error::Unconfirmed(error));
                    }
                    _ => {}
                }
                return Ok(());
            }
        };
        match outcome {
            Err(error) if is_full(&error) => self.inquiry.want(),
            outcome => outcome.map(|()| self.inquiry.close())?,
        }
        Ok(())
    }

    async fn go_back(&mut self, last: u64, reading: Option<Reading>, logged: u64) -> std::io::Result<()> {
        let go_back = move |spool: &mut Spool| {
            if last == 0 || reading.is_some() {
                spool.align(reading.as_ref());
            }
            spool.go_back(last).map(|kept| (kept, spool.doubts_its_memory()))
        };
        let (kept, is_in_doubt) = self.with_spool(go_back).await?;
        (self.tell)(Notice::Restored { from: last + 1, to: logged, kept });
        if is_in_doubt && self.inquiry.is_relied_on {
            let why = BadInput::Form("the log may have lost them, so give them to a new spool".into());
            (self.tell)(Notice::Skipped { place: "rows that came before".into(), why });
        }
        // A client sends in the order of handing in, and the lost numbers must now go first.
        self.hand_in_anew();
        Ok(())
    }

    /// Goes on without them, unless a receipt has come meanwhile.
    async fn do_without_receipts(
        &mut self,
        numbers: RangeInclusive<u64>,
        dropped_ms: u64,
    ) -> std::io::Result<()> {
        if self.spool.lock().oldest_number() != Some(*numbers.start()) {
            return Ok(());
        }
        self.hand_in_anew();
        self.with_spool(move |spool| spool.do_without_receipts(*numbers.end(), dropped_ms)).await
    }

    /// Forgets all that is in flight.
    fn hand_in_anew(&mut self) {
        (self.in_flight, self.outcomes) = Default::default();
        (self.client, *self.pacer.lock()) = (self.reader.client(), Pacer::default());
    }
}

async fn ask_dropped(probe: &Probe, sensor: SensorId, counts: Counts, oldest: Option<u64>) -> Option<Answer> {
    let (oldest, up_to) = (oldest?, counts.logged + counts.waiting);
    let dropped = probe.reader.own_dropped(sensor, &probe.secret, oldest, up_to).await?;
    sleep(ARCHIVE_PATIENCE).await;
    Some(Answer::Dropped(oldest..=dropped, dropped_ms(&probe.reader, sensor).await))
}

async fn ask(probe: &Probe, sensor: SensorId, Counts { logged, waiting, unchecked, .. }: Counts) -> Answer {
    match probe.reader.own_last(sensor, &probe.secret, logged + waiting).await {
        Ok(last) if last < logged => {
            let receipt = probe.reader.last_known(sensor).await.ok().flatten();
            return Answer::Short {
                last,
                reading: receipt.and_then(|it| it.entry.readings().find(|it| it.number == last)),
            };
        }
        Ok(_) => {}
        // The rows that wait ask as much.
        Err(error) if waiting > 0 => return Answer::Failed { error, can_probe: true },
        Err(error) => {
            let Some(newest) = probe.last_given(1..logged + 1).await else {
                return Answer::Failed { error, can_probe: false };
            };
            if probe.is_logged(newest).await.is_none() {
                return Answer::Failed { error, can_probe: true };
            }
        }
    }
    Answer::Whole(probe.first_lost(unchecked).await)
}
