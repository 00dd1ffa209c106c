//! Gauges that were high together, though the log has each one's flood whole before the next one's. Backlogs come so.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::SensorId;

use crate::Vote;
use crate::rule::Terms;

/// How many of each gauge's floods are told apart, of those that no all-clear has followed.
const FLOODS_MAX: usize = 64;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Agreement {
    floods: BTreeMap<SensorId, Vec<Flood>>,
    /// The date of the last all-clear. What was before it has been told.
    told_until: i64,
    /// No flood that is over reaches this date, so live readings need no search.
    over_until: i64,
    /// The number of the newest alert.
    alerts: u32,
}

/// The dates at which a gauge's readings showed it high.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Flood {
    since: i64,
    until: i64,
    /// How soon its last high reading is likely to be followed.
    step_ms: i64,
    vote: Vote,
    is_over: bool,
    /// The numbers of the first and the last alert that it was part of.
    told: Option<(u32, u32)>,
}

/// One flood of each of some gauges, by its place among that gauge's.
pub(crate) type Floods = BTreeMap<SensorId, usize>;

impl Flood {
    fn tell(&mut self, told: Option<(u32, u32)>) {
        self.told = self.told.into_iter().chain(told).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }
}

/// Joins the two floods whose pause is the shortest for its age. So none is ever forgotten, and only the older ones blur.
fn join_two(floods: &mut Vec<Flood>, now: i64) {
    floods.sort_by_key(|it| it.since);
    let pause = |place: &usize| {
        let (until, since) = (floods[place - 1].until, floods[*place].since);
        (i128::from(since - until) << 32) / i128::from(now.abs_diff(since).max(1))
    };
    let Some(place) = (1..floods.len()).min_by_key(pause) else { return };
    let (later, flood) = (floods.remove(place), &mut floods[place - 1]);
    (flood.until, flood.is_over) = (flood.until.max(later.until), flood.is_over && later.is_over);
    flood.tell(later.told);
}

impl Agreement {
    /// Takes a high reading, and the step to it from the gauge's last. It speaks for one period, or for such a step if there is none.
    pub(crate) fn rise(&mut self, sensor: SensorId, terms: Terms<'_>, date: i64, step_ms: i64, vote: &Vote) {
        let step_ms = step_ms.clamp(1, terms.period_ms.unwrap_or(terms.limit_ms()).max(1));
        let (floods, until) =
            (self.floods.entry(sensor).or_default(), date + terms.period_ms.unwrap_or(step_ms));
        let is_near =
            |it: &&mut Flood| (it.since - terms.limit_ms()..it.until + terms.limit_ms()).contains(&date);
        if let Some(flood) = floods.last_mut().filter(|it| !it.is_over).filter(is_near) {
            (flood.since, flood.until, flood.step_ms) =
                (flood.since.min(date), flood.until.max(until), step_ms);
        } else {
            if floods.len() >= FLOODS_MAX {
                join_two(floods, date);
            }
            floods.push(Flood {
                since: date,
                until,
                step_ms,
                vote: vote.clone(),
                is_over: false,
                told: None,
            });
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

    /// Takes an alert on the present floods of these gauges, and on these earlier ones.
    pub(crate) fn tell<'a>(&mut self, high: impl Iterator<Item = &'a SensorId>, earlier: &Floods) {
        self.alerts = self.alerts.saturating_add(1);
        high.for_each(|sensor| self.join(*sensor, &Floods::new()));
        for (sensor, floods) in self.floods.iter_mut() {
            earlier
                .get(sensor)
                .into_iter()
                .for_each(|place| floods[*place].tell(Some((self.alerts, self.alerts))));
        }
    }

    /// Makes a gauge's present flood part of the alert that these have had, or else of the newest.
    pub(crate) fn join(&mut self, sensor: SensorId, earlier: &Floods) {
        let last = earlier.iter().filter_map(|(id, place)| Some(self.floods[id][*place].told?.1)).min();
        let number = last.unwrap_or(self.alerts);
        if let Some(flood) = self.floods.get_mut(&sensor).and_then(|it| it.last_mut()) {
            flood.tell(Some((number, number)));
        }
    }

    /// Whether a gauge's flood of this date has had an alert together with each of these.
    pub(crate) fn is_told(&self, sensor: SensorId, date: i64, earlier: &Floods) -> bool {
        let own =
            self.floods.get(&sensor).into_iter().flatten().filter(|it| (it.since..it.until).contains(&date));
        own.filter_map(|it| it.told).any(|(first, last)| {
            let mut told = earlier.iter().map(|(id, place)| self.floods[id][*place].told);
            told.all(|it| it.is_some_and(|it| it.0 <= last && first <= it.1))
        })
    }

    pub(crate) fn votes(&self, floods: &Floods) -> BTreeMap<SensorId, Vote> {
        floods.iter().map(|(id, place)| (*id, self.floods[id][*place].vote.clone())).collect()
    }

    /// The most gauges that have fallen since they were high together, at any date for which this one's high reading speaks.
    pub(crate) fn high_with(&self, sensor: SensorId, date: i64) -> Floods {
        if date <= self.told_until || self.over_until <= date {
            return BTreeMap::new();
        }
        let speaks_ms = self.floods.get(&sensor).and_then(|it| it.last()).map_or(1, |it| it.step_ms);
        let others = self.floods.iter().filter(|(id, _)| **id != sensor);
        let near = others
            .flat_map(|(id, floods)| floods.iter().enumerate().map(move |(place, it)| ((*id, place), it)));
        let near =
            Vec::from_iter(near.filter(|(_, it)| {
                it.is_over && it.since < date + speaks_ms && date.max(it.since) < it.until
            }));
        let steps = near.iter().flat_map(|(_, it)| [(it.since.max(date), 1), (it.until, -1)]);
        let mut steps = Vec::from_iter(steps);
        steps.sort_unstable();
        let counts = steps.into_iter().scan(0, |count, (at, step)| {
            *count += step;
            Some((*count, at))
        });
        let peak = counts.max().map_or(date, |(_, at)| at);
        let high = near.into_iter().filter(|(_, it)| (it.since..it.until).contains(&peak));
        high.map(|(flood, _)| flood).collect()
    }
}
