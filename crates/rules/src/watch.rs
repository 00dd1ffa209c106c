//! One rule over its gauges: its answer, and its alerts and all-clears.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{LogTime, Payload, Roster, SensorId};

use crate::gauge::{Gauge, Shown};
use crate::{Millionths, Rule};

/// The most readings that an alert cites.
pub const EVIDENCE_MAX: usize = 128;
/// The most alerts that one all-clear names.
const RAISED_MAX: usize = 64;
/// It steps whenever a snapshot's fields change, which a test notices.
const SNAPSHOT_LAYOUT: u32 = 4;

/// A gauge's entry at its place in the log. The rules need nothing else.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// Its index.
    pub index: u64,
    /// Its log time, if it has one.
    pub logged: LogTime,
    /// What the gauge signed.
    pub payload: &'a Payload,
}

/// A rule has begun to hold, or has ceased to.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alert {
    /// The gauge whose own alert it is, or `None` if the rule is one of agreement.
    pub gauge: Option<SensorId>,
    /// The reading that tipped it.
    pub at: Moment,
    /// For an all-clear: the alerts that it ends. An agreement that lapses into doubt and holds again has several.
    pub clears: Vec<Moment>,
    /// The gauges concerned, each with the figure that was tested.
    pub gauges: Vec<(SensorId, Millionths)>,
    /// The indices of the readings behind it, that of `at` first.
    pub evidence: Vec<u64>,
    /// The index from which the log alone gives it. It is `None` if it rests on [what was taken over](Watch::take_over).
    pub from: Option<u64>,
}

/// A reading's place in the log, and its date.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// The index.
    pub index: u64,
    /// Milliseconds since 1970.
    pub time_ms: u64,
}

/// The figure with which a gauge went high.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The figure.
    pub figure: Millionths,
    /// The indices of the readings behind it.
    pub evidence: Vec<u64>,
}

/// What a rule has told its gates and written in its documents. It can rest on readings of any age.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Standing {
    /// The gauges that have gone above the threshold, and are not known to have come down.
    pub high: BTreeMap<SensorId, Vote>,
    /// The alerts that have had no all-clear, by [`Alert::gauge`].
    pub raised: BTreeMap<Option<SensorId>, Vec<Moment>>,
    /// The number of alerts and all-clears.
    pub changes: u64,
}

/// The three states of a gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Answer {
    /// Recent readings show that the rule does not hold.
    Clear,
    /// It may hold.
    Unknown,
    /// It holds.
    Alert,
}

/// What one rule says.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RuleState {
    /// Whether it holds.
    pub answer: Answer,
    /// The gauges that were high when last heard from.
    pub high: BTreeMap<String, SensorId>,
    /// Which readings it lacks, if any.
    pub why: Option<String>,
    /// Its alerts and all-clears so far. A step of two or more shows that changes fell between two messages.
    pub changes: u64,
}

/// A rule at work on the log. Its size is bounded by the number of its gauges.
#[derive(Debug, Clone)]
pub struct Watch {
    rule: Rule,
    start: u64,
    gauges: BTreeMap<SensorId, Gauge>,
    high: BTreeMap<SensorId, Vote>,
    /// Those of the high gauges that have ebbed since, and count toward no new alert until they rise again.
    ebbed: BTreeSet<SensorId>,
    raised: BTreeMap<Option<SensorId>, Vec<Moment>>,
    changes: u64,
    /// The log time so far, the all-clears that wait for its end, and the gauges that have come down in it.
    time: LogTime,
    ending: BTreeMap<Option<SensorId>, Alert>,
    fallen: BTreeMap<SensorId, Vote>,
    /// The subjects whose documents rest on what was taken over.
    inherited: BTreeSet<Option<SensorId>>,
}

impl Alert {
    /// Whether it ends an alert.
    pub fn is_all_clear(&self) -> bool {
        !self.clears.is_empty()
    }
}

impl Watch {
    /// For the log from the index `start` on. If that is not 0, the readings before it count as a gap.
    pub fn new(rule: Rule, start: u64) -> Self {
        let (gauges, high, ebbed, raised, changes, time, ending, fallen, inherited) = Default::default();
        Self { rule, start, gauges, high, ebbed, raised, changes, time, ending, fallen, inherited }
    }

    /// Appends all that it knows. This is for a cache, and no later release need read it.
    pub fn snapshot(&self, out: &mut Vec<u8>) {
        let Self { rule, start, gauges, high, ebbed, raised, changes, time, ending, fallen, inherited } =
            self;
        let known = (start, gauges, high, ebbed, raised, changes, time, ending, fallen, inherited);
        borsh::to_writer(out, &(snapshot_key(rule), known)).expect("writing to memory cannot fail");
    }

    /// `None` if the snapshot is of another condition, or of another version.
    pub fn restore(rule: Rule, snapshot: &[u8]) -> Option<Self> {
        let known = snapshot.strip_prefix(borsh::to_vec(&snapshot_key(&rule)).ok()?.as_slice())?;
        let (start, gauges, high, ebbed, raised, changes, time, ending, fallen, inherited) =
            borsh::from_slice(known).ok()?;
        Some(Self { rule, start, gauges, high, ebbed, raised, changes, time, ending, fallen, inherited })
    }

    /// Its rule.
    pub fn rule(&self) -> &Rule {
        &self.rule
    }

    /// Takes in the gauges of a newer roster, if its rule is over all gauges. It must know a record's roster before it
    /// takes that record. A roster that is newer still changes no document.
    pub fn follow(&mut self, roster: &Roster) {
        self.rule.follow(roster);
    }

    /// Takes the next record. Those of other gauges change nothing, and may be left out.
    pub fn take(&mut self, record: Record<'_>) -> Vec<Alert> {
        let (sensor, time_ms) = match record.payload {
            Payload::Reading(reading) => (reading.sensor, reading.time_ms),
            Payload::Gap(gap) => (gap.sensor, 0),
        };
        if !self.rule.watches(sensor) {
            return Vec::new();
        }
        let mut alerts = self.pass(record.logged);
        let (subject, at) = (self.subject(sensor), Moment { index: record.index, time_ms });
        let gauge = self.gauges.entry(sensor).or_insert_with(|| Gauge::new(self.start > 0));
        let present = gauge.present();
        let shown = gauge.take(&self.rule, record);
        let is_belied = gauge.present() == present && !gauge.is_low_at(&self.rule, 0);
        // What befalls the other gauges of an agreement is weighed when log time moves on.
        let has_part = subject.is_some() || self.fallen.contains_key(&sensor);
        if is_belied && has_part && self.ending.remove(&subject).is_some() {
            self.high.extend(self.fallen.remove_entry(&sensor));
        }
        match shown {
            Some(Shown::High(vote)) => alerts.extend(self.go_up(sensor, at, vote)),
            Some(Shown::Low(vote)) => self.come_down(sensor, at, vote),
            Some(Shown::Ebbed) if self.high.contains_key(&sensor) => _ = self.ebbed.insert(sensor),
            Some(Shown::Ebbed) | None => {}
        }
        alerts.extend(self.pass(record.logged));
        alerts
    }

    /// Takes word that log time has come this far. An all-clear waits until it has moved on, since the rest of an
    /// upload can belie its first readings. Without log time, none waits.
    pub fn pass(&mut self, time: LogTime) -> Vec<Alert> {
        if std::mem::replace(&mut self.time, time) == time && time != LogTime::NONE {
            return Vec::new();
        }
        self.fallen.clear();
        let mut ending = std::mem::take(&mut self.ending);
        ending.retain(|_, it| self.are_too_few(it.at));
        ending.into_values().map(|it| self.end(it)).collect()
    }

    /// Takes proof that the entries before `index` were logged by `time`. Log time lags after an outage, and a new log
    /// has none, so this can show that a reading was not misdated. It bears on no document.
    pub fn logged_by(&mut self, index: u64, time: LogTime) {
        for gauge in self.gauges.values_mut() {
            gauge.logged_by(index, time);
        }
    }

    /// Takes proof that the entries from `index` on were logged after this time, which log time alone shows only to
    /// within 10 s. It bears on no document.
    pub fn logged_after(&mut self, index: u64, time_ms: u64) {
        for gauge in self.gauges.values_mut() {
            gauge.logged_after(index, time_ms);
        }
    }

    /// What it says if the log holds no more, and the time is `now` at the latest. It is clear only if it would not
    /// hold even if every gauge in doubt were high.
    pub fn state(&self, now: LogTime) -> RuleState {
        let rule = &self.rule;
        let doubt = |id| self.gauges.get(id).map_or(Some("has no recent reading"), |it| it.doubt(rule, now));
        let (high, others): (Vec<_>, Vec<_>) = rule.gauges.iter().partition(|(id, _)| self.is_high(**id));
        let doubts = Vec::from_iter(others.into_iter().filter_map(|(id, name)| Some((name, doubt(id)?))));
        let answer = self.answer(high.len(), high.len() + doubts.len());
        let high = high.into_iter().map(|(id, name)| (name.clone(), *id)).collect();
        let why = doubts.first().map(|(name, why)| format!("{name} {why} ({} in doubt)", doubts.len()));
        RuleState { answer, high, why, changes: self.changes }
    }

    /// What the readings show of this gauge's own alert, or of the agreement, however old they are.
    pub fn answer_for(&self, sensor: SensorId) -> Answer {
        let concerned = || self.rule.gauges.keys().filter(|id| self.subject(**id) == self.subject(sensor));
        let high = concerned().filter(|id| self.is_high(**id)).count();
        self.answer(high, concerned().filter(|id| !self.is_low(**id)).count())
    }

    /// The all-clear of the reading at this index, if it still waits for log time to move on.
    pub fn ending_at(&self, index: u64) -> Option<&Alert> {
        self.ending.values().find(|it| it.at.index == index)
    }

    /// What it has told.
    pub fn standing(&self) -> Standing {
        Standing { high: self.high.clone(), raised: self.raised.clone(), changes: self.changes }
    }

    /// Takes over from a watch that has `told` this of the log so far. A gauge stays high unless this one knows it to
    /// be low, and each alert will get its all-clear. Returns the subjects of its own alerts that the other had not raised.
    pub fn take_over(&mut self, told: Standing) -> Vec<Option<SensorId>> {
        for (sensor, vote) in told.high {
            if !self.high.contains_key(&sensor) && !self.is_low(sensor) {
                self.high.insert(sensor, vote);
                self.ending.remove(&self.subject(sensor));
                self.inherited.insert(self.subject(sensor));
            }
        }
        self.raised
            .retain(|subject, _| told.raised.contains_key(subject) || self.ending.remove(subject).is_none());
        let news = Vec::from_iter(self.raised.keys().copied().filter(|it| !told.raised.contains_key(it)));
        for (subject, alerts) in told.raised {
            if self.raised.get(&subject) != Some(&alerts) {
                self.ending.entry(subject).and_modify(|it| it.clears.clone_from(&alerts));
                self.raised.insert(subject, alerts);
                self.inherited.insert(subject);
            }
        }
        self.changes = told.changes + news.len() as u64;
        news
    }

    fn answer(&self, high: usize, may_be_high: usize) -> Answer {
        match self.rule.agree.unwrap_or(1) {
            needed if high >= needed => Answer::Alert,
            needed if may_be_high >= needed => Answer::Unknown,
            _ => Answer::Clear,
        }
    }

    /// A gauge that has ebbed is high again whenever that is in doubt, for as long as its alert stands.
    fn is_high(&self, sensor: SensorId) -> bool {
        let seems_down = || self.gauges.get(&sensor).is_some_and(|it| it.seems_down(&self.rule));
        self.high.contains_key(&sensor)
            && (!self.ebbed.contains(&sensor)
                || self.raised.contains_key(&self.subject(sensor)) && !seems_down())
    }

    fn is_low(&self, sensor: SensorId) -> bool {
        self.gauges.get(&sensor).is_some_and(|it| it.calm.is_low)
    }

    fn origin(&self, subject: Option<SensorId>) -> Option<u64> {
        (!self.inherited.contains(&subject)).then_some(self.start)
    }

    fn subject(&self, sensor: SensorId) -> Option<SensorId> {
        self.rule.agree.is_none().then_some(sensor)
    }

    fn go_up(&mut self, sensor: SensorId, at: Moment, vote: Vote) -> Vec<Alert> {
        if self.ebbed.remove(&sensor) {
            self.high.remove(&sensor);
        }
        let (gauge, is_new) = (self.subject(sensor), !self.high.contains_key(&sensor));
        self.high.entry(sensor).or_insert(vote);
        let surplus =
            self.rule.agree.map_or(Some(0), |agree| self.high.len().checked_sub(self.ebbed.len() + agree));
        // Gauges that were taken over can make a rule hold before it has had an alert.
        let is_untold = surplus.is_some() && !self.raised.contains_key(&gauge);
        if !(is_new && surplus == Some(0) || is_untold) {
            return Vec::new();
        }
        let ended = self.ending.remove(&gauge).map(|it| self.end(it));
        let raised = self.raised.entry(gauge).or_default();
        raised.drain(..raised.len().saturating_sub(RAISED_MAX - 1));
        raised.push(at);
        self.changes += 1;
        // Each gauge is cited once before any is cited twice.
        let votes = gauge.map_or(self.high.range(..), |own| self.high.range(own..=own));
        let votes = Vec::from_iter(votes.filter(|(id, _)| !self.ebbed.contains(id)));
        let firsts = votes.iter().flat_map(|(_, vote)| vote.evidence.iter().take(1));
        let rest = votes.iter().flat_map(|(_, vote)| vote.evidence.iter().skip(1));
        let others = firsts.chain(rest).copied().filter(|index| *index != at.index);
        let evidence = [at.index].into_iter().chain(others).take(EVIDENCE_MAX).collect();
        let gauges = votes.iter().map(|(id, vote)| (**id, vote.figure)).collect();
        ended
            .into_iter()
            .chain([Alert { gauge, at, clears: Vec::new(), gauges, evidence, from: self.origin(gauge) }])
            .collect()
    }

    fn come_down(&mut self, sensor: SensorId, at: Moment, Vote { figure, evidence }: Vote) {
        self.ebbed.remove(&sensor);
        self.fallen.extend(self.high.remove_entry(&sensor));
        let gauge = self.subject(sensor);
        if let Some(raised) = self.raised.get(&gauge)
            && !self.ending.contains_key(&gauge)
            && self.are_too_few(at)
        {
            let (clears, gauges) = (raised.clone(), vec![(sensor, figure)]);
            self.ending.insert(gauge, Alert { gauge, at, clears, gauges, evidence, from: None });
        }
    }

    /// Whether too few gauges may be high to make up an agreement.
    fn are_too_few(&self, at: Moment) -> bool {
        let is_low = |id| self.gauges.get(id).is_some_and(|it| it.is_low_at(&self.rule, at.time_ms));
        let mut others =
            self.rule.gauges.keys().take(self.rule.gauges_at(at.index)).filter(|id| !is_low(*id));
        self.rule.agree.is_none_or(|agree| self.high.len() < agree && others.nth(agree - 1).is_none())
    }

    fn end(&mut self, all_clear: Alert) -> Alert {
        self.raised.remove(&all_clear.gauge);
        self.changes += 1;
        let from = self.origin(all_clear.gauge);
        if all_clear.gauge.is_some() || self.high.is_empty() {
            self.inherited.remove(&all_clear.gauge);
        }
        Alert { from, ..all_clear }
    }
}

fn snapshot_key(rule: &Rule) -> (u32, u32, String) {
    (crate::VERSION, SNAPSHOT_LAYOUT, rule.condition())
}
