//! Gauges that were high together, though the log has each one's flood whole before the next one's. Backlogs come so.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::SensorId;

use crate::Vote;
use crate::rule::Terms;

/// How many of each gauge's floods are remembered, of those that no all-clear has followed.
const FLOODS_MAX: usize = 16;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Agreement {
    floods: BTreeMap<SensorId, Vec<Flood>>,
    /// The date of the last all-clear. What was before it has been told.
    told_until: i64,
    /// No flood that is over reaches this date, so live readings need no search.
    over_until: i64,
}

/// The dates at which a gauge's readings showed it high.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Flood {
    since: i64,
    until: i64,
    vote: Vote,
    is_over: bool,
}

impl Agreement {
    /// Takes a high reading, which speaks for one period.
    pub(crate) fn rise(&mut self, sensor: SensorId, terms: Terms<'_>, date: i64, vote: &Vote) {
        let (floods, until) =
            (self.floods.entry(sensor).or_default(), date + terms.period_ms.unwrap_or(0).max(1));
        let is_near =
            |it: &&mut Flood| (it.since - terms.limit_ms()..it.until + terms.limit_ms()).contains(&date);
        if let Some(flood) = floods.last_mut().filter(|it| !it.is_over).filter(is_near) {
            (flood.since, flood.until) = (flood.since.min(date), flood.until.max(until));
        } else {
            floods.drain(..floods.len().saturating_sub(FLOODS_MAX - 1));
            floods.push(Flood { since: date, until, vote: vote.clone(), is_over: false });
        }
    }

    /// Takes a reading that shows that its gauge has fallen.
    pub(crate) fn fall(&mut self, sensor: SensorId, date: i64) {
        for flood in self.floods.get_mut(&sensor).into_iter().flatten().filter(|it| !it.is_over) {
            (flood.until, flood.is_over) = (flood.until.min(date), true);
            self.over_until = self.over_until.max(flood.until);
        }
    }

    /// Takes word that a gauge's readings so far are not to be trusted.
    pub(crate) fn forget(&mut self, sensor: SensorId) {
        self.floods.remove(&sensor);
    }

    /// Takes an all-clear.
    pub(crate) fn end(&mut self, date: i64) {
        self.told_until = date;
        self.floods.values_mut().for_each(|floods| floods.retain(|it| it.until > date));
    }

    /// The gauges that have fallen since they were high at this date.
    pub(crate) fn high_at(&self, date: i64) -> impl Iterator<Item = (SensorId, &Vote)> {
        let all =
            (self.told_until < date && date < self.over_until).then_some(&self.floods).into_iter().flatten();
        all.filter_map(move |(sensor, floods)| {
            Some((
                *sensor,
                &floods.iter().find(|it| it.is_over && (it.since..it.until).contains(&date))?.vote,
            ))
        })
    }
}
