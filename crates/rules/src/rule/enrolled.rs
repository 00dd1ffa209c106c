//! What the rosters say of a rule's gauges. Documents go by the roster at their own index, so a later one changes none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewatch_proof::{Roster, SensorId, Suspension};

use super::terms::{PATIENCE_MS, Terms};
use crate::time::millis;
use crate::{LAG_MS, Rule, Take};

/// An index at which the newest roster is in force.
pub(crate) const NEWEST: u64 = u64::MAX - 1;

#[derive(Debug, Clone, Default)]
pub(crate) struct Enrolled {
    /// Whether the file names no gauges, so that the rule watches all, and those that are enrolled later too.
    pub(crate) is_all: bool,
    /// The longest that a gauge can be silent before that raises an alert.
    pub(crate) silence_ms_max: i64,
    /// The longest limit of any gauge.
    pub(crate) limit_ms_max: i64,
    pub(crate) revoked: BTreeSet<SensorId>,
    /// Under a rule on silence, each gauge's revocations, in order.
    excuses: Vec<Excuse>,
    /// For each officer, the indices from which a key was revoked or replaced.
    retired: BTreeMap<SensorId, Vec<u64>>,
    epoch: u32,
    /// For each earlier roster, the index at which it ended and the number of its sensors.
    counts: Vec<(u64, usize)>,
    /// Gauges that are changed together share one list, or each change of the station list would take room for every gauge.
    periods: BTreeMap<SensorId, Periods>,
}

/// A gauge's periods, each after the index at which it ceased to hold.
type Periods = Arc<[(u64, Option<i64>)]>;

/// A time in which a gauge's silence means nothing, since its key is revoked.
#[derive(Debug, Clone)]
pub(crate) struct Excuse {
    pub(crate) sensor: SensorId,
    span: Range<u64>,
    /// The log times of those indices, if the log had one at the first.
    pub(crate) times: Option<Range<i64>>,
}

impl Rule {
    /// Whether it watches this gauge, which may be of a later roster than it knows.
    pub fn watches(&self, sensor: SensorId) -> bool {
        self.enrolled.is_all || self.gauges.contains_key(&sensor)
    }

    /// The gauges that it watched at this index. Ids are given in turn.
    pub(crate) fn gauges_at(&self, index: u64) -> impl Iterator<Item = SensorId> {
        let count = self.sensors_at(index).unwrap_or(usize::MAX);
        self.gauges.keys().copied().take_while(move |id| id.index() < count)
    }

    /// With a gauge's period by the roster at this index.
    pub(crate) fn terms(&self, sensor: SensorId, index: u64) -> Terms<'_> {
        Terms { rule: self, limits: self.limits(sensor), period_ms: self.period_ms(sensor, index) }
    }

    /// For how long a gauge may be silent after its reading at this index.
    pub fn silence_ms(&self, sensor: SensorId, index: u64) -> i64 {
        let period = self.period_ms(sensor, index).or(self.silent_after_ms).unwrap_or(PATIENCE_MS);
        period.saturating_mul(self.periods() / 1_000) / 1_000 + LAG_MS
    }

    /// The revocations that are in force at this index.
    pub(crate) fn excused(&self, index: u64) -> impl Iterator<Item = &Excuse> {
        self.enrolled.excuses.iter().filter(move |it| it.span.contains(&index))
    }

    pub(crate) fn is_excused(&self, sensor: SensorId, index: u64) -> bool {
        self.excused(index).any(|it| it.sensor == sensor)
    }

    /// The log times over which a gauge was revoked after this index.
    pub(crate) fn revoked_after(&self, sensor: SensorId, index: u64) -> impl Iterator<Item = &Range<i64>> {
        let own = self.enrolled.excuses.iter().filter(move |it| it.sensor == sensor && it.span.start > index);
        own.filter_map(|it| it.times.as_ref())
    }

    /// Whether the key that signed this is still in use at an index.
    pub(crate) fn trusts(&self, said: &Suspension, index: u64) -> bool {
        let mut ends = self.enrolled.retired.get(&said.officer).into_iter().flatten();
        ends.all(|end| *end <= said.index || index < *end)
    }

    pub(crate) fn follow(&mut self, roster: &Roster) {
        if self.enrolled.epoch >= roster.params().epoch {
            return;
        }
        self.enrolled.epoch = roster.params().epoch;
        if self.enrolled.is_all {
            self.gauges = roster.gauges().map(|(id, it)| (id, it.name.clone())).collect();
            self.enrolled.counts = roster.earlier_sensor_counts().collect();
        }
        let (ids, kind) = (|| self.gauges.keys().copied(), self.kind);
        let mut distinct = BTreeSet::<Periods>::new();
        let periods = |id| {
            let records = roster.sensor_records(id);
            let own = records.map(|(end, it)| (end, it.period(kind).map(|period| period.as_millis() as i64)));
            let own = Periods::from_iter(own);
            distinct.insert(own.clone());
            (id, distinct.get(&own).map_or(own.clone(), Arc::clone))
        };
        self.enrolled.periods = ids().map(periods).collect();
        self.enrolled.limit_ms_max = ids().map(|id| self.terms(id, NEWEST).limit_ms()).max().unwrap_or(0);
        self.enrolled.revoked =
            ids().filter(|id| roster.sensor(*id).is_some_and(|it| !it.is_active())).collect();
        let retired = |id| {
            let keys = Vec::from_iter(roster.sensor_records(id).map(|(end, it)| (end, it.active_key())));
            (id, keys.windows(2).filter(|it| it[0].1 != it[1].1).map(|it| it[0].0).collect())
        };
        self.enrolled.retired = roster.officers().map(retired).collect();
        if self.take == Take::Silence {
            let time_before = |index| {
                let closing = &roster.transitions().find(|it| it.closing.size() == index)?.closing;
                millis(closing.mark.entry.mark()?.time)
            };
            let excuses = |id| {
                let mut start = 0;
                roster.sensor_records(id).filter_map(move |(end, it)| {
                    let span = std::mem::replace(&mut start, end)..end;
                    let times = || Some(time_before(span.start)?..time_before(span.end).unwrap_or(i64::MAX));
                    (!it.is_active()).then(|| Excuse { sensor: id, span: span.clone(), times: times() })
                })
            };
            self.enrolled.excuses = ids().flat_map(excuses).collect();
            self.enrolled.silence_ms_max = ids().map(|id| self.silence_ms(id, NEWEST)).max().unwrap_or(0);
        }
    }

    fn sensors_at(&self, index: u64) -> Option<usize> {
        let counts = &self.enrolled.counts;
        counts.get(counts.partition_point(|(end, _)| *end <= index)).map(|(_, count)| *count)
    }

    fn period_ms(&self, sensor: SensorId, index: u64) -> Option<i64> {
        let periods = self.enrolled.periods.get(&sensor)?;
        periods.get(periods.partition_point(|(end, _)| *end <= index))?.1
    }
}
