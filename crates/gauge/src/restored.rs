//! Going on in a valley that was rebuilt from an archive.
//!
//! Such a valley may lack numbers that this gauge has had receipts for, and then takes none that follow. So whenever
//! the gauge has cause for doubt, it has the end of its log proved, and hands in again what is missing.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_client::ReadError;
use tokio::time::{Instant, sleep_until};

use crate::spool::is_full;
use crate::{Error, Gauge, Notice};

/// The least time between two questions, each of which wakes the valley. The first is for a gauge that waits to end.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));

/// The question whether the log still holds what it has saved.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// With the number that the log is thought to reach.
    open: Option<(u64, BoxFuture<'static, Result<u64, ReadError>>)>,
    is_wanted: bool,
    /// When the last was asked, and in which epoch.
    asked: Option<(Instant, u32)>,
    /// Whether rows have been passed over as logged, and nothing has shown since that they still are.
    is_relied_on: bool,
    has_told: bool,
}

impl Inquiry {
    pub(crate) fn want(&mut self) {
        self.is_wanted = self.open.is_none();
    }

    /// A restore always begins an epoch.
    pub(crate) fn want_once_in(&mut self, epoch: u32) {
        if epoch > self.asked.map_or(1, |(_, epoch)| epoch) {
            self.want();
        }
    }

    pub(crate) fn rely_on_log(&mut self) {
        self.is_relied_on = true;
    }

    /// The log has reached a new number, so it has all before that.
    pub(crate) fn close(&mut self) {
        *self = Self { asked: self.asked, ..Self::default() };
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.open.is_none() && !self.is_wanted && !self.is_relied_on
    }

    /// The number that the log was thought to reach, and the one that it does. It is safe to cancel.
    pub(crate) async fn answer(&mut self) -> (u64, Result<u64, ReadError>) {
        let Some((logged, answer)) = &mut self.open else { return std::future::pending().await };
        let answered = (*logged, answer.await);
        self.open = None;
        answered
    }
}

impl Gauge {
    /// Asks, if there is cause. While rows wait, their receipts will show as much.
    pub(crate) fn inquire(&mut self, waits_to_end: bool) {
        let has_cause = self.inquiry.is_wanted || self.inquiry.is_relied_on && self.counts.waiting == 0;
        if self.counts.logged == 0 {
            self.inquiry.close();
        } else if has_cause && self.inquiry.open.is_none() {
            let pause = if waits_to_end { PAUSES.0 } else { PAUSES.1 };
            let at = self.inquiry.asked.map_or_else(Instant::now, |(at, _)| Instant::now().max(at + pause));
            let question = self.ask_last_number();
            self.inquiry.open = Some((self.counts.logged, sleep_until(at).then(|()| question).boxed()));
            (self.inquiry.is_wanted, self.inquiry.asked) =
                (false, Some((at, self.reader.roster().params().epoch)));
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
