//! A span's entries from the archives, for clients that verify nothing. The node checks the sensor's chain in their place.

use std::sync::Arc;

use tidewatch_client::api::{SENSOR_ENTRIES_MAX, Side};
use tidewatch_proof::{Point, Run, SensorId, Stretch, TimeSpan};
use tidewatch_store::ReadError;

use crate::failure::Failure;
use crate::service::Api;

impl Api {
    /// The first of a sensor's entries in a span, from an index below the floor on, with none left out.
    pub(super) async fn archived_run(
        self: &Arc<Self>,
        sensor: SensorId,
        span: &TimeSpan,
        from: u64,
    ) -> Result<Run, Failure> {
        let start = self.past_state(sensor, Point::Index(from), Side::Before).await?;
        let end =
            self.past_state(sensor, Point::Index(from), Side::After).await?.ok_or(ReadError::NotSealed)?;
        let (stretch, first) = (Stretch::between(start, end), u64::from(rand::random::<u16>()));
        for attempt in (first..).take(self.archives.count()) {
            if let Some(run) = self.chained_run(&stretch, span, from, attempt).await? {
                return Ok(run);
            }
        }
        Err(Failure::unavailable("the archives leave out or change some of this sensor's entries"))
    }

    /// `None` unless what one archive gives leads from the stretch's first state to its last.
    async fn chained_run(
        self: &Arc<Self>,
        stretch: &Stretch,
        span: &TimeSpan,
        from: u64,
        attempt: u64,
    ) -> Result<Option<Run>, Failure> {
        let (sensor, mut left, first_mark) = (stretch.end.sensor, stretch.indices(), self.log.first_mark());
        let (mut state, mut kept) = (stretch.first_state(), Run { entries: Vec::new(), next: left.end });
        while !left.is_empty() && state != stretch.end.state {
            let run = self.run(sensor, left.clone(), SENSOR_ENTRIES_MAX, attempt).await?;
            left.start = run.next;
            for dated in run.entries {
                let Ok(next) = stretch.state_after(state, &dated, dated.index < first_mark) else {
                    return Ok(None);
                };
                state = next;
                if dated.index < from || span.payloads(&dated).next().is_none() {
                    continue;
                }
                if kept.entries.len() < SENSOR_ENTRIES_MAX {
                    kept.entries.push(dated);
                } else {
                    kept.next = kept.next.min(dated.index);
                }
            }
        }
        Ok((state == stretch.end.state).then_some(kept))
    }
}
