//! The sensors' records that one change has replaced, in about as much room as that change has news.
//!
//! What is changed for a whole list at once is its *settings*, which many gauges share. So those are kept for runs of ids, and a
//! whole record only if its key, name or place has changed.

use std::borrow::Cow;
use std::collections::HashSet;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use crate::{SensorId, SensorRecord, SensorStatus, StatedKind};

/// Both lists are in the order of the ids, and no sensor is in both.
pub(crate) struct Replaced {
    records: Box<[(SensorId, SensorRecord)]>,
    settings: Box<[(Range<u32>, Arc<Settings>)]>,
}

#[derive(PartialEq, Eq, Hash)]
struct Settings {
    status: SensorStatus,
    period_s: Option<NonZeroU32>,
    kinds: Vec<StatedKind>,
    allowance: Option<NonZeroU32>,
}

impl Settings {
    fn of(record: &SensorRecord) -> Self {
        let SensorRecord { status, period_s, allowance, .. } = *record;
        Self { status, period_s, kinds: record.kinds.clone(), allowance }
    }

    fn put_on(&self, record: &SensorRecord) -> SensorRecord {
        let Self { status, period_s, allowance, .. } = *self;
        SensorRecord {
            status,
            period_s,
            kinds: self.kinds.clone(),
            allowance,
            name: record.name.clone(),
            ..*record
        }
    }
}

impl Replaced {
    pub(crate) fn between(before: &[SensorRecord], after: &[SensorRecord]) -> Self {
        let (mut records, mut runs) = (Vec::new(), Vec::<(Range<u32>, Arc<Settings>)>::new());
        let mut distinct = HashSet::<Arc<Settings>>::new();
        for ((old, new), id) in before.iter().zip(after).zip(0..).filter(|((old, new), _)| old != new) {
            let settings = Settings::of(old);
            match runs.last_mut() {
                _ if settings.put_on(new) != *old => records.push((SensorId(id), old.clone())),
                Some((ids, last)) if ids.end == id && **last == settings => ids.end += 1,
                _ => {
                    let shared = distinct.get(&settings).cloned().unwrap_or_else(|| Arc::new(settings));
                    distinct.insert(shared.clone());
                    runs.push((id..id + 1, shared));
                }
            }
        }
        Self { records: records.into(), settings: runs.into() }
    }

    /// The record that a sensor had before the change, if that differs from the one that it had after it.
    pub(crate) fn record_before(&self, id: SensorId, after: &SensorRecord) -> Option<Cow<'_, SensorRecord>> {
        if let Ok(at) = self.records.binary_search_by_key(&id, |(id, _)| *id) {
            return Some(Cow::Borrowed(&self.records[at].1));
        }
        let (ids, settings) = self.settings.get(self.settings.partition_point(|(ids, _)| ids.end <= id.0))?;
        ids.contains(&id.0).then(|| Cow::Owned(settings.put_on(after)))
    }
}
