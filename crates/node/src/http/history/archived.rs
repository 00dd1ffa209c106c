//! A span's entries from the archives, for clients that verify nothing. The node checks the sensor's chain in their place.

use std::sync::Arc;

use tidewatch_client::api::{SENSOR_ENTRIES_MAX, Side};
use tidewatch_proof::{Point, Run, SensorId, Stretch, TimeSpan};
use tidewatch_store::ReadError;

use crate::failure::Failure;
use crate::service::Api;
use crate::service::trails::Waypoint;

impl Api {
    /// The first of a sensor's entries in a span, from an index below the floor on, with none left out.
    pub(super) async fn archived_run(
        self: &Arc<Self>,
        sensor: SensorId,
        span: &TimeSpan,
        from: u64,
    ) -> Result<Run, Failure> {
        let (stretch, leg) = match self.trails.around(sensor, from) {
            Some((trail, leg)) => (trail.stretch.clone(), leg),
            None => {
                let start = self.past_state(sensor, Point::Index(from), Side::Before).await?;
                let end = self.past_state(sensor, Point::Index(from), Side::After).await?;
                let stretch = Stretch::between(start, end.ok_or(ReadError::NotSealed)?);
                let indices = stretch.indices();
                let ends = [(indices.start, stretch.first_state()), (indices.end, stretch.end.state)];
                (stretch, ends)
            }
        };
        for attempt in (u64::from(rand::random::<u16>())..).take(self.archives.count().max(1)) {
            if let Some(run) = self.chained_run(&stretch, leg, span, from, attempt).await? {
                return Ok(run);
            }
        }
        Err(Failure::unavailable("the archives leave out or change some of this sensor's entries"))
    }

    /// `None` unless what one archive gives leads from the one state of the stretch to the other.
    async fn chained_run(
        self: &Arc<Self>,
        stretch: &Stretch,
        [first, last]: [Waypoint; 2],
        span: &TimeSpan,
        from: u64,
        attempt: u64,
    ) -> Result<Option<Run>, Failure> {
        let (sensor, mut left, first_mark) = (stretch.end.sensor, first.0..last.0, self.log.first_mark());
        let (mut state, mut kept) = (first.1, Run { entries: Vec::new(), next: left.end });
        let mut waypoints = vec![first];
        while !left.is_empty() && state != last.1 {
            let run = self.run(sensor, left.clone(), SENSOR_ENTRIES_MAX, attempt).await?;
            let reached = run.entries.last().map(|it| it.index + 1);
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
            waypoints.extend(reached.filter(|_| state != last.1).map(|index| (index, state)));
        }
        if state != last.1 {
            return Ok(None);
        }
        if kept.next < last.0 {
            waypoints.push(last);
            self.trails.note(stretch, &waypoints);
        }
        Ok(Some(kept))
    }
}
