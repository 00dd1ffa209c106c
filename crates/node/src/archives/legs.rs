//! A light follower's way through dropped history, from one snapshot to the next.
//!
//! An archive finds a few sensors' entries without reading the others'. The node checks them against both snapshots' states, and
//! keeps them for the follower's next requests.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidewatch_client::api::{SENSOR_ENTRIES_MAX, Side};
use tidewatch_proof::{Dated, Point, SensorId, SensorState};
use tidewatch_store::Leg;

use super::remote::{Answer, Remote};
use super::{Archives, lock};
use crate::failure::Failure;
use crate::heap;

/// The legs that are kept, at up to 1 MB each.
const LEGS_MAX: usize = 4;
/// Sensors with more numbers than this in one leg are in nearly every piece, so those may as well be borrowed.
const NUMBERS_MAX: u64 = 8_192;

/// Each with its sensors and the index from which it serves. The newest is at the back.
pub(super) type Legs = VecDeque<(Vec<SensorId>, u64, Arc<Leg>)>;

impl Archives {
    /// The way from an index, which is not 0, to the next snapshot, if there is one.
    pub(crate) async fn leg(&self, sensors: &[SensorId], from: u64) -> Result<Option<Arc<Leg>>, Failure> {
        let fits =
            |(own, start, leg): &&(Vec<_>, _, Arc<Leg>)| own == sensors && (*start..=leg.end).contains(&from);
        if let Some((.., leg)) = lock(&self.legs).iter().find(fits) {
            return Ok(Some(leg.clone()));
        }
        let [after, before] = [Side::After, Side::Before].map(|side| async move {
            Ok::<_, Failure>(self.states(Point::Index(from - 1), side).await?.map(|it| Leg::to(&it, sensors)))
        });
        let Some(mut leg) = after.await? else { return Ok(None) };
        if let Ok(before) = before.await {
            leg.entries = self.entries_between(sensors, before, &leg).await;
        }
        // No client is charged for what outlasts its request.
        let (leg, mut legs) = (heap::uncharged(|| Arc::new(leg.clone())), lock(&self.legs));
        legs.retain(|(own, ..)| own != sensors);
        if legs.len() == LEGS_MAX {
            legs.pop_front();
        }
        heap::uncharged(|| legs.push_back((sensors.into(), from, leg.clone())));
        Ok(Some(leg))
    }

    /// `None` if they are too many, or no archive gives them truly.
    async fn entries_between(
        &self,
        sensors: &[SensorId],
        before: Option<Leg>,
        after: &Leg,
    ) -> Option<Vec<Dated>> {
        // All chains begin at the log's first mark.
        let blank = || (self.log.first_mark(), vec![SensorState::default(); sensors.len()]);
        let (start, states) = before.map_or_else(blank, |it| (it.end, it.states));
        let all = sensors.iter().zip(states).zip(&after.states);
        let active = &Vec::from_iter(all.filter(|(_, last)| last.index > start));
        let numbers = active.iter().map(|((_, first), last)| last.last.saturating_sub(first.last));
        if numbers.fold(0, u64::saturating_add) > NUMBERS_MAX {
            return None;
        }
        let ask = |remote: Arc<Remote>| async move {
            let mut entries = Vec::new();
            for &((&sensor, first), &last) in active {
                entries.extend(self.chain(&remote, sensor, start..last.index + 1, [first, last]).await?);
            }
            entries.sort_by_key(|it| it.index);
            Ok(entries)
        };
        self.ask_in_turn(self.remotes(), ask).await.ok()
    }

    /// A sensor's entries among some indices, which lead from one of its states to another.
    async fn chain(
        &self,
        remote: &Remote,
        sensor: SensorId,
        mut left: Range<u64>,
        [first, last]: [SensorState; 2],
    ) -> Answer<Vec<Dated>> {
        let mut entries = Vec::new();
        while !left.is_empty() {
            let run = remote.run(sensor, &left, SENSOR_ENTRIES_MAX, self.log.first_mark()).await?;
            // An answer that is not full reaches the end, so a liar cannot draw this out.
            let is_full = run.entries.len() >= SENSOR_ENTRIES_MAX && entries.len() as u64 <= NUMBERS_MAX;
            left.start = if is_full { run.next } else { left.end };
            entries.extend(run.entries);
        }
        let reached = entries.iter().fold(first, |state, it| state.after(it.index, it.time, &it.entry));
        (reached == last).then_some(entries).ok_or_else(|| "leaves out or changes a sensor's entries".into())
    }
}
