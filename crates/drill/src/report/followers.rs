//! How light followers fared.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_proof::SensorId;

use super::Percentiles;
use super::spans::Spans;
use super::waits::{percentiles, tenths};
use crate::record::{Fate, Followed, Millis, NEVER_MS};

/// Followers stop with the load, so readings of its last moments are not waited for.
const GRACE_MS: Millis = 5_000;

/// The figures of all light followers together.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Followers {
    /// From a reading's signing until a follower of its sensor has verified it.
    pub reached_ms: Percentiles,
    /// The ages that their views had reached when newer ones took their place.
    pub view_age_ms: Percentiles,
    /// One follower's mean traffic both ways, with 300 bytes for the headers of each request and answer.
    pub kbit_per_s: f64,
}

impl Followers {
    pub(super) fn measure(
        all: &[&Followed],
        fates: &BTreeMap<SensorId, &[Fate]>,
        end: Millis,
        excused: &Spans,
    ) -> Self {
        let (mut waits, mut ages) = (Vec::new(), Vec::new());
        for Followed { sensors, views, .. } in all {
            let own = sensors.iter().filter_map(|sensor| fates.get(sensor)).copied().flatten();
            for fate in own.filter(|it| it.due < end.saturating_sub(GRACE_MS) && !excused.contains(it.due)) {
                let view = views.get(views.partition_point(|view| view.next <= fate.index.into()));
                let view = view.filter(|_| fate.saved != NEVER_MS);
                waits.push(view.map_or(NEVER_MS, |view| view.at.saturating_sub(fate.due)));
            }
            let mut proved = Vec::from_iter(views.iter().filter_map(|it| Some((it.at, it.complete_at?))));
            proved.dedup_by_key(|(_, complete_at)| *complete_at);
            let ends = proved.iter().skip(1).map(|(at, _)| *at).chain([end]);
            ages.extend(proved.iter().zip(ends).map(|((_, since), end)| excused.outside(*since, end)));
            ages.extend(proved.is_empty().then_some(NEVER_MS));
        }
        let bits = all.iter().map(|it| 8.0 * it.bytes as f64).sum::<f64>() / all.len().max(1) as f64;
        Self {
            reached_ms: percentiles(&mut waits),
            view_age_ms: percentiles(&mut ages),
            kbit_per_s: tenths(bits / f64::from(end.max(1))),
        }
    }
}
