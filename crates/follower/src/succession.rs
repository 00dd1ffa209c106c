//! How a rule that has read the log again takes over from its earlier version. Followers do that, and `verify` does it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewatch_proof::{Book, LogTime, SensorId};
use tidewatch_rules::{Alert, Rule, Standing, Take, Watch};

use crate::dating::Stretch;

/// What a watch has raised while it read the log again.
#[derive(Clone, Default)]
pub(crate) struct Raised {
    /// Each subject's last document.
    pub(crate) last: BTreeMap<Option<SensorId>, Alert>,
    /// All those in the part of the log that a stand-in has served.
    pub(crate) since_start: Vec<Alert>,
}

/// One rule through the log's versions of it, each of which takes over at its own index.
pub(crate) struct Lineage {
    in_force: Option<Watch>,
    /// Each with the first index that it serves.
    coming: VecDeque<(u64, Watch, Raised)>,
    used: Used,
    /// The last version's stand-in, until that version is due.
    stand_in: Option<Watch>,
    slow: Option<Slow>,
}

/// The subjects and places of the documents so far.
type Used = BTreeSet<(Option<SensorId>, (u64, u8))>;

/// Followers that could not wait for a version to read the log again, and so have sent its stand-in's documents.
struct Slow {
    stand_in: Watch,
    used: Used,
    rebuilt: (Watch, Raised),
    /// That watch as it goes on if it took over behind the stand-in's last document: with a restart between, and with none.
    heirs: Vec<Watch>,
    /// The first log time that the stand-in has seen.
    since_ms: Option<u64>,
}

/// As much of what a rule on this `measure` has told as concerns the rule as it now is. No edit of its numbers lowers a gauge:
/// only readings do.
pub(crate) fn inherited(mut told: Standing, measure: (u8, u8), rule: &Rule) -> Standing {
    told.high.retain(|gauge, _| measure == rule.measure() && rule.watches(*gauge));
    told.raised.retain(|gauge, _| has_subject(rule, *gauge));
    told
}

pub(crate) fn has_subject(rule: &Rule, gauge: Option<SensorId>) -> bool {
    gauge.is_none() == rule.agree.is_some() && gauge.is_none_or(|it| rule.watches(it))
}

/// Has a watch go on from what was `told` by this log time. The only documents that follow are those that were missed, and
/// those that put right which alerts stand. None takes an identifier that is used, since receivers would drop it as a repeat.
/// Nor is an alert dated before an all-clear that has gone out, nor does an all-clear precede its alert. `used` gives the places
/// of a subject's documents so far.
pub(crate) fn succeed(
    watch: &mut Watch,
    Raised { mut last, mut since_start }: Raised,
    (mut told, time): (Standing, LogTime),
    used: impl Fn(Option<SensorId>) -> Vec<(u64, u8)>,
) -> Vec<Alert> {
    if time != LogTime::NONE {
        last.extend(watch.pass(time).into_iter().map(|alert| (alert.gauge, alert)));
    }
    // A silence shares its place with the all-clear before it, under another identifier.
    let is_silence = watch.rule().take == Take::Silence;
    let used = |alert: &Alert| if is_silence { Vec::new() } else { used(alert.gauge) };
    let is_used = |alert: &Alert| used(alert).contains(&alert.at.place());
    // An alert whose all-clear has gone out under the stand-in's name would never end.
    let ended = since_start.iter().chain(last.values()).filter(|it| is_used(it));
    let ended = BTreeSet::from_iter(ended.flat_map(|it| &it.clears).map(|at| at.place()));
    since_start.retain(|it| !is_silence && !ended.contains(&it.at.place()));
    let missed = since_start.iter().chain(last.values().filter(|it| it.is_all_clear()));
    let mut documents = Vec::from_iter(missed.filter(|it| !is_used(it) && told.add(it)).cloned());
    for mut alert in watch.take_over(told).iter().filter_map(|it| last.remove(it)) {
        if is_used(&alert) {
            watch.withdraw(&alert);
            continue;
        }
        if let Some(all_clear) = used(&alert).into_iter().max().filter(|it| *it > alert.at.place()) {
            // Its reading may be from a gauge that the edit has taken out.
            let is_unread = watch.last().is_none_or(|last| last.place() < all_clear);
            watch.postdate(&mut alert, time.unix_ms().filter(|_| is_unread).unwrap_or(0));
        }
        documents.push(alert);
    }
    let is_early = |it: &Alert| it.clears.iter().any(|alert| alert.place() >= it.at.place());
    Vec::from_iter(watch.endings().filter(|it| is_used(it) || is_early(it)).cloned())
        .iter()
        .for_each(|it| watch.withdraw(it));
    documents
}

fn places(used: &Used, gauge: Option<SensorId>) -> Vec<(u64, u8)> {
    used.range((gauge, (0, 0))..=(gauge, (u64::MAX, u8::MAX))).map(|(_, place)| *place).collect()
}

impl Lineage {
    /// For the log from `from` on. Each version comes with the first index that it serves.
    pub(crate) fn new(mut versions: Vec<(u64, Rule)>, from: u64) -> Self {
        versions.dedup_by_key(|(_, rule)| rule.condition());
        let stand_in = versions.last().map(|(start, rule)| Watch::new(rule.clone(), from.max(*start)));
        let begin = |(start, rule): (u64, Rule)| (start, Watch::new(rule, from), Raised::default());
        let coming = versions.into_iter().map(begin).collect();
        Self { in_force: None, coming, used: BTreeSet::new(), stand_in, slow: None }
    }

    /// Those of the versions that have yet to take over.
    pub(crate) fn gauges(&self) -> impl Iterator<Item = &SensorId> {
        self.coming.iter().flat_map(|(_, watch, _)| watch.rule().gauges.keys())
    }

    pub(crate) fn heed(&mut self, book: &Book) {
        self.in_force
            .iter_mut()
            .chain(&mut self.stand_in)
            .chain(self.coming.iter_mut().map(|it| &mut it.1))
            .for_each(|it| it.heed(book));
    }

    /// Whether its last version may yet give a document at this index, which it has read.
    pub(crate) fn is_pending(&self, index: u64) -> bool {
        let slow = self.slow.iter().flat_map(Slow::watches);
        !self.coming.is_empty() || self.in_force.iter().chain(slow).any(|it| it.is_pending(index))
    }

    /// Returns the documents of its last version, both of quick followers and of slow ones.
    pub(crate) fn take(&mut self, mut stretch: Stretch) -> Vec<Alert> {
        let mut documents = Vec::new();
        while let Some(start) = self.coming.front().map(|it| it.0).filter(|start| *start <= stretch.end()) {
            let rest = stretch.split_off(start.max(stretch.from));
            self.run(&std::mem::replace(&mut stretch, rest));
            let (_, mut watch, raised) = self.coming.pop_front().expect("one is due");
            let told =
                self.in_force.take().map(|it| inherited(it.standing(), it.rule().measure(), watch.rule()));
            let told = told.unwrap_or_default();
            if let Some(mut stand_in) = self.stand_in.take_if(|_| self.coming.is_empty()) {
                stand_in.take_over(told.clone());
                let (used, rebuilt) = (self.used.clone(), (watch.clone(), raised.clone()));
                self.slow = Some(Slow { stand_in, used, rebuilt, heirs: Vec::new(), since_ms: None });
            }
            documents = succeed(&mut watch, raised, (told, stretch.time), |it| places(&self.used, it));
            self.used.extend(documents.iter().map(|it| (it.gauge, it.at.place())));
            self.in_force = Some(watch);
        }
        documents.extend(self.run(&stretch));
        documents.extend(self.slow.iter_mut().flat_map(|it| it.run(&stretch)));
        self.slow.take_if(|slow| self.in_force.as_ref().is_some_and(|it| slow.has_joined(it, stretch.time)));
        if self.coming.is_empty() { documents } else { Vec::new() }
    }

    fn run(&mut self, stretch: &Stretch) -> Vec<Alert> {
        for (_, watch, raised) in &mut self.coming {
            raised.last.extend(stretch.run(watch, 0).into_iter().map(|it| (it.gauge, it)));
        }
        let documents = self.in_force.as_mut().map(|it| stretch.run(it, 0)).unwrap_or_default();
        self.used.extend(documents.iter().map(|it| (it.gauge, it.at.place())));
        documents
    }
}

impl Slow {
    fn watches(&self) -> impl Iterator<Item = &Watch> {
        self.heirs.iter().chain([&self.stand_in])
    }

    fn run(&mut self, stretch: &Stretch) -> Vec<Alert> {
        self.since_ms = self.since_ms.or(stretch.time.unix_ms());
        let (rebuilt, raised) = &mut self.rebuilt;
        for alert in stretch.run(rebuilt, 0) {
            raised.since_start.push(alert.clone());
            raised.last.insert(alert.gauge, alert);
        }
        let mut documents = Vec::from_iter(self.heirs.iter_mut().flat_map(|it| stretch.run(it, 0)));
        let own = stretch.run(&mut self.stand_in, 0);
        if !own.is_empty() {
            self.used.extend(own.iter().map(|it| (it.gauge, it.at.place())));
            self.heirs = vec![rebuilt.clone(); 2];
            let after_restart = Raised { last: raised.last.clone(), since_start: Vec::new() };
            for (heir, raised) in self.heirs.iter_mut().zip([after_restart, raised.clone()]) {
                let used = |gauge| places(&self.used, gauge);
                documents.extend(succeed(heir, raised, (self.stand_in.standing(), stretch.time), used));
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
    use tidewatch_proof::{Payload, Reading, Valley};
    use tidewatch_rules::{Record, Rules};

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
        let [old, mut new] = [2, 4].map(|above| {
            let file = format!("sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = {above}");
            let mut watch = Watch::new(Rules::from_toml(&file, &roster).unwrap().rules.remove(0), 0);
            (0..).zip([5, 1, 3]).for_each(|(index, level)| _ = take(&mut watch, index, level));
            watch
        });
        let mut documents = succeed(&mut new, Raised::default(), (old.standing(), time), |_| vec![(2, 0)]);
        documents.extend(take(&mut new, 3, 3));
        documents.extend(new.pass(LogTime::from_bits(1_800_000_015)));
        let places = Vec::from_iter(documents.iter().map(|it| (it.clears[0].index, it.at.index)));
        assert_eq!(places, [(2, 3)]);
    }
}
