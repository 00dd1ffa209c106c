//! Going on in a valley that was rebuilt from an archive.
//!
//! Such a valley may lack numbers that this gauge has had receipts for, and then takes none that follow. It always has a
//! new roster. So a gauge that is held up asks once for each roster, and gives up what the log proves that it lacks.

use futures_util::future::BoxFuture;
use tidewatch_proof::{Gap, Payload};

use crate::Gauge;

/// The epoch under which the log was proved to reach the gauge's first waiting number, and the gap that took it there.
pub(crate) type Bridged = Option<(u32, Option<Gap>)>;

impl Gauge {
    /// `None` if the roster is still that of the epoch `checked`.
    pub(crate) fn bridge_lost_numbers(&self, checked: u32) -> Option<BoxFuture<'static, Bridged>> {
        let epoch = Some(self.reader.roster().params().epoch).filter(|&epoch| epoch > checked)?;
        let to = self.spool.lock().lowest_waiting()? - 1;
        let (reader, secret, network, sensor) =
            (self.reader.clone(), self.secret.clone(), self.network, self.sensor);
        Some(Box::pin(async move {
            let first = reader.last(sensor).await.ok()?.map_or(0, |receipt| receipt.entry.number()) + 1;
            // Its own client, since the gauge's has later numbers in flight.
            let client = reader.client();
            for from in (first..=to).step_by(Gap::LENGTH_MAX as usize) {
                let gap = Gap { sensor, from, to: to.min(from + Gap::LENGTH_MAX - 1) };
                client.submit(secret.sign(&network, &Payload::Gap(gap)).ok()?).await.ok()?;
            }
            Some((epoch, (first <= to).then_some(Gap { sensor, from: first, to })))
        }))
    }
}
