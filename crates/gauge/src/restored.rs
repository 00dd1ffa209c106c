//! Going on in a valley that was rebuilt from an archive.
//!
//! Such a valley may lack numbers that this gauge has had receipts for, and then takes none that follow. So whenever
//! the gauge has cause for doubt, it has the end of its log proved, and hands in again what is missing.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_client::ReadError;
use tokio::time::{Instant, sleep_until, timeout};

use crate::spool::is_full;
use crate::{Error, Gauge, Notice};

/// The least time between two questions, each of which wakes the valley. The first is for a gauge that waits to end.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// A gauge that is held up asks once the valley seems quick, and after this long whatever the nodes say.
const OUTAGE_PAUSE: Duration = Duration::from_secs(60);

/// The question whether the log still holds what it has saved.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// With the number that the log is thought to reach.
    open: Option<(u64, BoxFuture<'static, Result<u64, ReadError>>)>,
    is_wanted: bool,
    /// When the last came to its end.
    ended: Option<Instant>,
    /// Whether rows have been passed over as logged, and nothing has shown since that they still are.
    is_relied_on: bool,
    has_told: bool,
}

impl Inquiry {
    pub(crate) fn want(&mut self) {
        self.is_wanted = self.open.is_none();
    }

    pub(crate) fn rely_on_log(&mut self) {
        self.is_relied_on = true;
    }

    /// The log has reached a new number, so it has all before that.
    pub(crate) fn close(&mut self) {
        *self = Self { ended: self.ended, ..Self::default() };
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.open.is_none() && !self.is_wanted && !self.is_relied_on
    }

    /// The number that the log was thought to reach, and the one that it does. It is safe to cancel.
    pub(crate) async fn answer(&mut self) -> (u64, Result<u64, ReadError>) {
        let Some((logged, answer)) = &mut self.open else { return std::future::pending().await };
        let answered = (*logged, answer.await);
        (self.open, self.ended) = (None, Some(Instant::now()));
        answered
    }
}

impl Gauge {
    /// Asks, if there is cause. While rows wait, their receipts will show as much.
    pub(crate) fn inquire(&mut self, waits_to_end: bool, is_held_up: bool) {
        let has_cause = self.inquiry.is_wanted || self.inquiry.is_relied_on && self.counts.waiting == 0;
        if self.counts.logged == 0 {
            self.inquiry.close();
        } else if (has_cause || is_held_up) && self.inquiry.open.is_none() {
            let pause = if waits_to_end { PAUSES.0 } else { PAUSES.1 };
            let at = self.inquiry.ended.map_or_else(Instant::now, |at| Instant::now().max(at + pause));
            let (reader, secret, sensor) = (self.reader.clone(), self.secret.clone(), self.sensor);
            let up_to = self.counts.logged + self.counts.waiting;
            let question = async move {
                sleep_until(at).await;
                if !has_cause {
                    _ = timeout(OUTAGE_PAUSE, reader.seems_quick()).await;
                }
                reader.own_last(sensor, &secret, up_to).await
            };
            (self.inquiry.open, self.inquiry.is_wanted) =
                (Some((self.counts.logged, question.boxed())), false);
        }
    }

    pub(crate) async fn take_answer(
        &mut self,
        (logged, answer): (u64, Result<u64, ReadError>),
    ) -> Result<(), Error> {
        match answer {
            Ok(last) if last < logged => match self.with_spool(move |spool| spool.go_back(last)).await {
                Err(error) if is_full(&error) => self.inquiry.want(),
                kept => {
                    (self.tell)(Notice::Restored { from: last + 1, to: logged, kept: kept? });
                    // A client sends in the order of handing in, and the lost numbers must now go first.
                    (self.in_flight, self.outcomes) = Default::default();
                    self.client = self.reader.client();
                    self.inquiry.close();
                }
            },
            Ok(_) => self.inquiry.close(),
            Err(error)
                if self.inquiry.is_relied_on && !std::mem::replace(&mut self.inquiry.has_told, true) =>
            {
                (self.tell)(Notice::Unconfirmed(error));
            }
            Err(_) => {}
        }
        Ok(())
    }
}
