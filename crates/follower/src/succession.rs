//! How a rule that has read the log again takes over from its earlier version. Followers do that, and `verify` does it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewatch_proof::{LogTime, Payload, SensorId};
use tidewatch_rules::{Alert, Moment, Record, Rule, Standing, Take, Vote, Watch};

use crate::dating::Stretch;

/// The most documents of one rule that are kept for a take-over.
const MISSED_MAX: usize = 1 << 13;

/// A watch that reads the log again, in order to take over.
#[derive(Clone)]
pub struct Heir {
    watch: Watch,
    /// The first index that it reads, and the first that it is to serve.
    from: u64,
    start: u64,
    /// Each subject's last document, and all those from `start` on.
    last: BTreeMap<Option<SensorId>, Alert>,
    since_start: Vec<Alert>,
    /// The entries with a value that is invalid under its rule, or that a suspension hides.
    ruled_out: BTreeSet<u64>,
    highs: Highs,
}

/// Each gauge's last high reading.
pub(crate) type Highs = BTreeMap<SensorId, (Moment, Vote)>;

/// The identifiers that one rule's documents have had.
#[derive(Clone, Default)]
pub struct Used {
    /// The last turn at each place. An identifier names no subject, so all share these.
    turns: BTreeMap<(u64, u8), u8>,
    /// Each subject's furthest place.
    furthest: BTreeMap<Option<SensorId>, (u64, u8)>,
}

/// One rule through the log's versions of it, each of which takes over at its own index.
pub(crate) struct Lineage {
    in_force: Option<Watch>,
    coming: VecDeque<Heir>,
    used: Used,
    /// The last version's stand-in, until that version is due.
    stand_in: Option<Watch>,
    slow: Option<Slow>,
}

/// Followers that could not wait for a version to read the log again, and so have sent its stand-in's documents.
struct Slow {
    stand_in: Watch,
    used: Used,
    rebuilt: Heir,
    /// That watch as it goes on if it took over behind the stand-in's last document: with a restart between, and with none.
    heirs: Vec<Watch>,
    /// The first log time that the stand-in has seen.
    since_ms: Option<u64>,
}

/// As much of what a rule on this `measure` has told as concerns the rule as it now is. No edit of its numbers lowers a gauge:
/// only readings do.
pub fn inherited(mut told: Standing, measure: (u8, u8), rule: &Rule) -> Standing {
    told.high.retain(|gauge, _| measure == rule.measure() && rule.watches(*gauge));
    told.crests.retain(|gauge, _| told.high.contains_key(gauge));
    told.raised.retain(|gauge, _| has_subject(rule, *gauge));
    told.endings.clear();
    told
}

pub(crate) fn has_subject(rule: &Rule, gauge: Option<SensorId>) -> bool {
    gauge.is_none() == rule.agree.is_some() && gauge.is_none_or(|it| rule.watches(it))
}

impl Heir {
    /// For a watch that has yet to read the log from `from` on, and is to serve it from `start` on.
    pub fn new(watch: Watch, from: u64, start: u64) -> Self {
        let (last, since_start, ruled_out, highs) = Default::default();
        Self { watch, from, start, last, since_start, ruled_out, highs }
    }

    pub(crate) fn watch_mut(&mut self) -> &mut Watch {
        &mut self.watch
    }

    /// The gauges that it has found high.
    pub(crate) fn high(&self) -> impl Iterator<Item = SensorId> {
        self.watch.standing().high.into_keys()
    }

    pub(crate) fn highs(&self) -> &Highs {
        &self.highs
    }

    /// Takes a stretch's entries from this index on.
    pub fn read(&mut self, stretch: &Stretch, from: u64) {
        let look = |watch: &Watch, Record { index, logged, payload }: Record<'_>| {
            let (rule, Payload::Reading(reading)) = (watch.rule(), payload) else { return };
            self.highs.extend(watch.last_if_high().map(|it| (reading.sensor, it.clone())));
            // A stand-in may have gone high before it had the officers' statements.
            let is_hidden = rule.take != Take::Silence && watch.is_suspended(reading.sensor, logged);
            if is_hidden || !rule.is_credible(reading, LogTime::NONE) {
                self.ruled_out.insert(index);
            }
        };
        for alert in stretch.run_and_look(&mut self.watch, from, look) {
            if alert.at.index >= self.start && self.since_start.len() < MISSED_MAX {
                self.since_start.push(alert.clone());
            }
            self.last.insert(alert.gauge, alert);
        }
    }

    /// Has its watch go on from what was `told` by this log time. The only documents that follow are those that were missed, and
    /// those that put right which alerts stand. None takes an identifier that is used, since receivers would drop it as a
    /// repeat. An alert that would precede an all-clear that has gone out moves to the newest high reading, and is dated after
    /// that. No all-clear precedes its alert.
    pub fn succeed(self, mut told: Standing, time: LogTime, used: &Used) -> (Watch, Vec<Alert>) {
        let Self { mut watch, from, mut last, mut since_start, ruled_out, highs, .. } = self;
        // It must have read all of a figure's readings, and so know what the others show.
        told.high.retain(|_, Vote { evidence, .. }| {
            evidence.iter().any(|it| *it < from) || !evidence.iter().any(|it| ruled_out.contains(it))
        });
        if time != LogTime::NONE {
            last.extend(watch.pass(time).into_iter().map(|alert| (alert.gauge, alert)));
        }
        // A silence shares its place with the all-clear before it, under another identifier.
        let (is_silence, none) = (watch.rule().take == Take::Silence, Used::default());
        let used = if is_silence { &none } else { used };
        let is_used = |alert: &Alert| used.turns.contains_key(&alert.at.place());
        // An alert whose all-clear has gone out under the stand-in's name would never end.
        let ended = since_start.iter().chain(last.values()).filter(|it| is_used(it));
        let ended = BTreeSet::from_iter(ended.flat_map(|it| &it.clears).map(|at| at.place()));
        since_start.retain(|it| !is_silence && !ended.contains(&it.at.place()));
        let missed = since_start.iter().chain(last.values().filter(|it| it.is_all_clear()));
        let mut documents = Vec::from_iter(missed.filter(|it| !is_used(it) && told.add(it)).cloned());
        for mut alert in watch.take_over(told).iter().filter_map(|it| last.remove(it)) {
            let furthest = used.furthest.get(&alert.gauge).copied();
            if is_used(&alert) || furthest > Some(alert.at.place()) {
                alert = watch.raise_anew(alert, &highs);
                let Some(turn) =
                    used.turns.get(&alert.at.place()).map_or(Some(0), |turn| turn.checked_add(1))
                else {
                    watch.withdraw(&alert);
                    continue;
                };
                // The all-clear's reading may be from a gauge that the edit has taken out.
                let is_unread = watch.last().map(|last| last.place()) < furthest;
                watch.postdate(&mut alert, time.unix_ms().filter(|_| is_unread).unwrap_or(0), turn);
            }
            documents.push(alert);
        }
        let is_early = |it: &Alert| it.clears.iter().any(|alert| alert.place() >= it.at.place());
        Vec::from_iter(watch.endings().filter(|it| is_used(it) || is_early(it)).cloned())
            .iter()
            .for_each(|it| watch.withdraw(it));
        (watch, documents)
    }
}

impl Used {
    /// Takes a document of this subject.
    pub fn add(&mut self, gauge: Option<SensorId>, at: Moment) {
        let (turn, furthest) =
            (self.turns.entry(at.place()).or_default(), self.furthest.entry(gauge).or_default());
        (*turn, *furthest) = (at.turn.max(*turn), at.place().max(*furthest));
    }

    /// Whether all of a subject's documents are before this place.
    pub(crate) fn is_behind(&self, gauge: Option<SensorId>, at: Moment) -> bool {
        self.furthest.get(&gauge).is_none_or(|furthest| *furthest < at.place())
    }

    pub(crate) fn add_all(&mut self, documents: &[Alert]) {
        documents.iter().for_each(|it| self.add(it.gauge, it.at));
    }
}

impl Lineage {
    /// For the log from `from` on. Each version comes with the first index that it serves.
    pub(crate) fn new(mut versions: Vec<(u64, Rule)>, from: u64) -> Self {
        versions.dedup_by_key(|(_, rule)| rule.condition());
        let stand_in = versions.last().map(|(start, rule)| Watch::new(rule.clone(), from.max(*start)));
        let begin = |(start, rule): (u64, Rule)| Heir::new(Watch::new(rule, from), from, start);
        let coming = versions.into_iter().map(begin).collect();
        Self { in_force: None, coming, used: Used::default(), stand_in, slow: None }
    }

    /// Those of the versions that have yet to take over.
    pub(crate) fn gauges(&self) -> impl Iterator<Item = &SensorId> {
        self.coming.iter().flat_map(|it| it.watch.rule().gauges.keys())
    }

    pub(crate) fn watches_mut(&mut self) -> impl Iterator<Item = &mut Watch> {
        self.in_force.iter_mut().chain(&mut self.stand_in).chain(self.coming.iter_mut().map(Heir::watch_mut))
    }

    /// Whether its last version may yet give a document at this index, which it has read.
    pub(crate) fn is_pending(&self, index: u64) -> bool {
        let slow = self.slow.iter().flat_map(Slow::watches);
        !self.coming.is_empty() || self.in_force.iter().chain(slow).any(|it| it.is_pending(index))
    }

    /// Returns the documents of its last version, both of quick followers and of slow ones.
    pub(crate) fn take(&mut self, mut stretch: Stretch) -> Vec<Alert> {
        let mut documents = Vec::new();
        while let Some(start) = self.coming.front().map(|it| it.start).filter(|start| *start <= stretch.end())
        {
            let rest = stretch.split_off(start.max(stretch.from));
            self.run(&std::mem::replace(&mut stretch, rest));
            let heir = self.coming.pop_front().expect("one is due");
            let told = self
                .in_force
                .take()
                .map(|it| inherited(it.standing(), it.rule().measure(), heir.watch.rule()));
            let told = told.unwrap_or_default();
            if let Some(mut stand_in) = self.stand_in.take_if(|_| self.coming.is_empty()) {
                stand_in.take_over(told.clone());
                let (used, rebuilt) = (self.used.clone(), heir.clone());
                self.slow = Some(Slow { stand_in, used, rebuilt, heirs: Vec::new(), since_ms: None });
            }
            let (watch, own) = heir.succeed(told, stretch.time, &self.used);
            self.used.add_all(&own);
            (self.in_force, documents) = (Some(watch), own);
        }
        documents.extend(self.run(&stretch));
        documents.extend(self.slow.iter_mut().flat_map(|it| it.run(&stretch)));
        self.slow.take_if(|slow| self.in_force.as_ref().is_some_and(|it| slow.has_joined(it, stretch.time)));
        if self.coming.is_empty() { documents } else { Vec::new() }
    }

    fn run(&mut self, stretch: &Stretch) -> Vec<Alert> {
        self.coming.iter_mut().for_each(|it| it.read(stretch, 0));
        let documents = self.in_force.as_mut().map(|it| stretch.run(it, 0)).unwrap_or_default();
        self.used.add_all(&documents);
        documents
    }
}

impl Slow {
    fn watches(&self) -> impl Iterator<Item = &Watch> {
        self.heirs.iter().chain([&self.stand_in])
    }

    fn run(&mut self, stretch: &Stretch) -> Vec<Alert> {
        self.since_ms = self.since_ms.or(stretch.time.unix_ms());
        self.rebuilt.read(stretch, 0);
        let mut documents = Vec::from_iter(self.heirs.iter_mut().flat_map(|it| stretch.run(it, 0)));
        let own = stretch.run(&mut self.stand_in, 0);
        if !own.is_empty() {
            self.used.add_all(&own);
            self.heirs.clear();
            for heir in [Heir { since_start: Vec::new(), ..self.rebuilt.clone() }, self.rebuilt.clone()] {
                let (watch, missed) = heir.succeed(self.stand_in.standing(), stretch.time, &self.used);
                self.heirs.push(watch);
                documents.extend(missed);
            }
        }
        documents.extend(own);
        documents
    }

    /// Whether their windows have filled anew, and they have the same alerts standing as this watch of a quick follower.
    fn has_joined(&self, quick: &Watch, now: LogTime) -> bool {
        let reach_ms = quick.rule().reach_ms() as u64;
        self.since_ms.zip(now.unix_ms()).is_some_and(|(since_ms, now_ms)| now_ms > since_ms + reach_ms)
            && self.watches().all(|it| it.standing().raised == quick.standing().raised)
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Reading, Valley};
    use tidewatch_rules::Rules;

    use super::*;

    #[test]
    fn an_edit_does_not_end_an_alert_at_a_reading_from_before_it() {
        let roster = Valley::with([1; 32], 4, 1, |_| {}).unwrap().roster;
        let time = LogTime::from_bits(1_800_000_010);
        let take = |watch: &mut Watch, index: u64, level: u8| {
            let measurements = vec![format!("level={level}").parse().unwrap()];
            let time_ms = 1_800_000_000_000 + 1_000 * index;
            let payload =
                Payload::Reading(Reading { sensor: SensorId(0), number: index + 1, time_ms, measurements });
            watch.take(Record { index, logged: time, payload: &payload })
        };
        let [old, new] = [2, 4].map(|above| {
            let file = format!("sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = {above}");
            let mut watch = Watch::new(Rules::from_toml(&file, &roster).unwrap().rules.remove(0), 0);
            (0..).zip([5, 1, 3]).for_each(|(index, level)| _ = take(&mut watch, index, level));
            watch
        });
        let mut used = Used::default();
        used.add(Some(SensorId(0)), Moment::from_bits(2, 0));
        let (mut new, mut documents) = Heir::new(new, 0, 3).succeed(old.standing(), time, &used);
        documents.extend(take(&mut new, 3, 3));
        documents.extend(new.pass(LogTime::from_bits(1_800_000_015)));
        let places = Vec::from_iter(documents.iter().map(|it| (it.clears[0].index, it.at.index)));
        assert_eq!(places, [(2, 3)]);
    }
}
