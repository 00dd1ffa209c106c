//! One rule over its gauges: its answer, and its alerts and all-clears.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Book, LogTime, Payload, Roster, SensorId};

use crate::agreement::{Agreement, Floods};
use crate::alert::RAISED_MAX;
use crate::doubt::Doubt;
use crate::gauge::{Gauge, Shown};
use crate::rule::NEWEST;
use crate::silence::Heard;
use crate::suspended::{Held, Place, Suspended};
use crate::time::{date, millis};
use crate::{Alert, Millionths, Moment, Record, Rule, Standing, Take, Vote};

/// The most readings that an alert cites.
pub const EVIDENCE_MAX: usize = 128;
/// The second steps whenever a snapshot's fields change, which a test notices.
const SNAPSHOT_KIND: (u32, u32) = (crate::VERSION, 20);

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
    /// Those of them that readings which are not saved show high. The answer rests on them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub not_saved: BTreeMap<String, SensorId>,
    /// Which readings it lacks, if any.
    pub why: Option<String>,
    /// Its alerts and all-clears so far. A step of two or more shows that changes fell between two messages.
    pub changes: u64,
}

/// A rule at work on the log. Its size is bounded by the number of its gauges, and a clone shares most of it.
#[derive(Debug, Clone)]
pub struct Watch {
    rule: Rule,
    gauges: BTreeMap<SensorId, Gauge>,
    /// The gauges that last kept an agreement from its all-clear, which are looked at first the next time.
    holdouts: Vec<SensorId>,
    known: Known,
    /// The last record. Those of one pack have one index, and no snapshot falls between them.
    last: Option<Moment>,
    /// The last that has shown its gauge high.
    last_high: Option<(Moment, Vote)>,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Known {
    start: u64,
    /// Under a rule on silence, the gauges that are not silent.
    heard: BTreeMap<SensorId, Heard>,
    /// Under such a rule, those that have fallen silent, and those that would be high but for a suspension.
    silent: BTreeMap<SensorId, Heard>,
    muted: BTreeMap<SensorId, Vote>,
    /// Under such a rule, whether each gauge has signed a gap since its last valid reading.
    follows_gap: BTreeMap<SensorId, bool>,
    high: BTreeMap<SensorId, Vote>,
    raised: BTreeMap<Option<SensorId>, Vec<Moment>>,
    changes: u64,
    /// The log time so far, the all-clears that wait for its end, and the gauges that have come down in it.
    time: LogTime,
    ending: BTreeMap<Option<SensorId>, Alert>,
    fallen: BTreeMap<SensorId, Vote>,
    /// The subjects whose documents rest on what was taken over.
    inherited: BTreeSet<Option<SensorId>>,
    suspended: Suspended,
    agreement: Agreement,
}

impl Known {
    /// Takes word that a gauge is not silent, or that its silence means nothing.
    fn end_silence(&mut self, sensor: SensorId) {
        self.silent.remove(&sensor);
        self.muted.remove(&sensor);
    }
}

impl Watch {
    /// For the log from the index `start` on. If that is not 0, the readings before it count as a gap.
    pub fn new(rule: Rule, start: u64) -> Self {
        Self {
            rule,
            gauges: BTreeMap::new(),
            holdouts: Vec::new(),
            last: None,
            last_high: None,
            known: Known { start, ..Known::default() },
        }
    }

    /// Writes all that it knows, letting go of each gauge in turn. This is for a cache, and no later release need read it.
    pub fn snapshot(self, out: &mut impl Write) -> io::Result<()> {
        (SNAPSHOT_KIND, &self.rule.name, self.rule.condition(), self.known, self.gauges.len() as u32)
            .serialize(out)?;
        self.gauges.into_iter().try_for_each(|gauge| gauge.serialize(out))
    }

    /// Reads one snapshot, which is `None` if none of these rules has its name and its condition. It fails on one of
    /// another version.
    pub fn restore(rules: &[Rule], snapshot: &mut impl Read) -> io::Result<Option<Self>> {
        if <(u32, u32)>::deserialize_reader(snapshot)? != SNAPSHOT_KIND {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (name, condition, known, gauges) = <(String, String, _, _)>::deserialize_reader(snapshot)?;
        let rule = rules.iter().find(|it| it.name == name && it.condition() == condition);
        Ok(rule.map(|rule| Self {
            rule: rule.clone(),
            gauges,
            holdouts: Vec::new(),
            last: None,
            last_high: None,
            known,
        }))
    }

    /// Goes on under whichever of these rules has its name and its condition, if any has.
    pub fn reworded(self, rules: &[Rule]) -> Option<Self> {
        let rule =
            rules.iter().find(|it| it.name == self.rule.name && it.condition() == self.rule.condition())?;
        Some(Self { rule: rule.clone(), ..self })
    }

    /// Its rule.
    pub fn rule(&self) -> &Rule {
        &self.rule
    }

    /// Takes in the gauges of a newer roster, if its rule is over all gauges, and their periods. It must know a record's roster before it
    /// takes that record. A roster that is newer still changes no document.
    pub fn follow(&mut self, roster: &Roster) {
        self.rule.follow(roster);
    }

    /// Takes in a book's suspensions. It must know of one before it goes past that, and later ones change no document.
    pub fn heed(&mut self, book: &Book) {
        self.known.suspended.heed(book);
    }

    /// Takes word that the log has come as far as this index, and so puts the suspensions before that in force.
    pub fn reach(&mut self, index: u64) -> Vec<Alert> {
        let mut alerts = Vec::new();
        while let Some(it) = self.known.suspended.next_before(index) {
            if !self.rule.watches(it.gauge) {
                continue;
            }
            let is_new = it.index >= self.known.start;
            if is_new && it.logged > self.known.time {
                alerts.extend(self.pass(it.logged));
            }
            self.known.suspended.begin(it, is_new);
            if it.is_empty() {
                continue;
            }
            self.known.fallen.remove(&it.gauge);
            self.known.agreement.forget(it.gauge);
            if self.rule.take == Take::Silence {
                self.mute(it.gauge);
            } else if self
                .known
                .high
                .get(&it.gauge)
                .is_some_and(|vote| is_new || self.is_void(it.gauge, vote))
            {
                self.known.high.remove(&it.gauge);
            }
            self.gauges.entry(it.gauge).and_modify(|gauge| gauge.suspend(it.logged));
        }
        alerts
    }

    /// Whether a suspension hides this gauge's readings, at a time which the log may not have reached.
    pub fn is_suspended(&self, sensor: SensorId, now: LogTime) -> bool {
        self.known.suspended.hides(sensor, now.max(self.known.time))
    }

    /// Whether its documents may depend on just where log time has leapt.
    pub fn needs_marks(&self) -> bool {
        self.rule.take == Take::Silence || self.known.suspended.rests_on_marks
    }

    /// Takes word that it is given only its gauges' histories, so that their silences must not pass for outages.
    pub fn do_without_marks(&mut self) {
        self.known.suspended.lacks_marks = true;
    }

    /// The gauges of which it has read nothing, and that it has not taken over as high. Revoked ones are left out.
    pub fn unheard(&self) -> impl Iterator<Item = SensorId> {
        let is_unheard = |id: &SensorId| {
            self.gauge(*id).is_none_or(|it| it.low.newest().is_none())
                && !self.known.high.contains_key(id)
                && !self.rule.enrolled.revoked.contains(id)
        };
        self.rule.gauges.keys().copied().filter(is_unheard)
    }

    /// The index from which it has read the log.
    pub fn start(&self) -> u64 {
        self.known.start
    }

    /// Takes the next record. Those of other gauges change nothing, and may be left out.
    pub fn take(&mut self, record: Record<'_>) -> Vec<Alert> {
        let sensor = record.sensor();
        if !self.rule.watches(sensor) {
            return Vec::new();
        }
        let mut alerts = self.reach(record.index);
        alerts.extend(self.pass(record.logged));
        let time_ms = if let Payload::Reading(reading) = record.payload { reading.time_ms } else { 0 };
        let before = self.last.filter(|last| last.index == record.index);
        let row = before.map_or(0, |it| it.row.saturating_add(1));
        let at = Moment { index: record.index, row, turn: 0, time_ms };
        self.last = Some(at);
        if !matches!(record.payload, Payload::Reading(it) if it.is_import()) {
            alerts.extend(self.weigh(at, record, self.place(record)));
            self.gauges.entry(sensor).and_modify(|it| it.lead.take(record));
        }
        alerts.extend(self.pass(record.logged));
        alerts
    }

    /// Takes word that log time has come this far. An all-clear waits until it has moved on, since the rest of an
    /// upload can belie its first readings. Without log time, none waits.
    pub fn pass(&mut self, time: LogTime) -> Vec<Alert> {
        let before = std::mem::replace(&mut self.known.time, time);
        if before == time && time != LogTime::NONE {
            return Vec::new();
        }
        self.known.fallen.clear();
        let mut ending = std::mem::take(&mut self.known.ending);
        ending.retain(|_, it| self.are_too_few(it.at, before));
        let mut alerts = Vec::from_iter(ending.into_values().map(|it| self.end(it)));
        for Held { at, payload, .. } in self.known.suspended.pass(before, time) {
            alerts.extend(self.weigh(
                at,
                Record { index: at.index, logged: before, payload: &payload },
                Place::AtEnd,
            ));
        }
        // A silence that was taken over has no reading to fall due again.
        let is_back = |sensor: &SensorId, _: &mut Vote| {
            !self.known.heard.contains_key(sensor) && !self.known.suspended.hides(*sensor, time)
        };
        self.known.high.extend(self.known.muted.extract_if(.., is_back));
        let is_silent = |sensor: &SensorId, heard: &mut Heard| {
            heard.pass(&self.rule, *sensor, before, time);
            heard.is_overdue(&self.rule, *sensor, time) && !self.known.suspended.hides(*sensor, time)
        };
        if before != time {
            let mut silent = Vec::from_iter(self.known.heard.extract_if(.., is_silent));
            // In this order it makes no difference which times in between a light follower has missed.
            let resumed = |sensor| millis(self.known.suspended.last(sensor)?.until).map(|ms| ms - 1);
            silent.sort_by_key(|(sensor, heard)| heard.due(&self.rule, *sensor).max(resumed(*sensor)));
            for (sensor, heard @ Heard { at, .. }) in silent {
                self.known.muted.remove(&sensor);
                self.known.silent.insert(sensor, heard);
                let figure = Millionths(self.rule.periods() + 1);
                alerts.extend(self.go_up(sensor, at, Vote { figure, evidence: vec![at.index] }));
            }
        }
        alerts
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
        let (mut high, mut doubts, mut why) = (BTreeMap::new(), 0, None);
        for (sensor, name) in self.expected() {
            let is_excused = self.rule.take == Take::Silence && self.rule.enrolled.revoked.contains(&sensor);
            if self.known.high.contains_key(&sensor) && !is_excused {
                high.insert(name.clone(), sensor);
            } else if let Some(doubt) = self.doubt(sensor, now) {
                doubts += 1;
                why.get_or_insert((sensor, name, doubt));
            }
        }
        let answer = self.answer(high.len(), high.len() + doubts);
        let why = why.map(|(id, name, why)| format!("{name} {} ({doubts} in doubt)", self.explain(id, why)));
        RuleState { answer, high, not_saved: BTreeMap::new(), why, changes: self.known.changes }
    }

    /// The gauges that it has in doubt.
    pub fn doubted(&self, now: LogTime) -> impl Iterator<Item = SensorId> {
        let is_doubted =
            move |id: &SensorId| !self.known.high.contains_key(id) && self.doubt(*id, now).is_some();
        self.expected().map(|(id, _)| id).filter(is_doubted)
    }

    /// Why it has one of those in doubt, in words that follow the gauge's name.
    pub fn why_doubted(&self, sensor: SensorId, now: LogTime) -> Option<String> {
        Some(self.explain(sensor, self.doubt(sensor, now)?))
    }

    /// The subjects for which it holds, each with the reading that has raised it, unless that was taken over.
    pub fn alerts(&self) -> Vec<(Option<SensorId>, Option<Moment>)> {
        let raised =
            |subject| (subject, self.known.raised.get(&subject).and_then(|all| all.first().copied()));
        match self.rule.agree {
            Some(agree) => Vec::from_iter((self.known.high.len() >= agree).then(|| raised(None))),
            None => self.known.high.keys().map(|id| raised(Some(*id))).collect(),
        }
    }

    /// What the readings show of this gauge's own alert, or of the agreement, however old they are.
    pub fn answer_for(&self, sensor: SensorId) -> Answer {
        let concerned = || self.rule.gauges.keys().filter(|id| self.subject(**id) == self.subject(sensor));
        let high = concerned().filter(|id| self.known.high.contains_key(id)).count();
        self.answer(high, concerned().filter(|id| !self.is_low(**id)).count())
    }

    /// The all-clear of the reading at this index, if it still waits for log time to move on.
    pub fn ending_at(&self, index: u64) -> Option<&Alert> {
        self.endings().find(|it| it.at.index == index)
    }

    /// All the all-clears that wait so.
    pub fn endings(&self) -> impl Iterator<Item = &Alert> {
        self.known.ending.values()
    }

    /// Takes word that its newest alert, or an all-clear that waits, cannot go out. The next reading that shows as much gives another.
    pub fn withdraw(&mut self, alert: &Alert) {
        self.known.ending.remove(&alert.gauge);
        self.known.inherited.insert(alert.gauge);
        if !alert.is_all_clear() && self.known.raised.remove(&alert.gauge).is_some() {
            self.known.changes = self.known.changes.saturating_sub(1);
        }
    }

    /// The last record with its figure, if it has shown its gauge high.
    pub fn last_if_high(&self) -> Option<&(Moment, Vote)> {
        self.last_high.as_ref().filter(|(at, _)| Some(*at) == self.last)
    }

    /// Puts an alert at the newest of these [high readings](Self::last_if_high) in the place of one that stands, if any of its
    /// high gauges has one.
    pub fn raise_anew(&mut self, alert: Alert, highs: &BTreeMap<SensorId, (Moment, Vote)>) -> Alert {
        let own = alert.gauge.map_or(highs.range(..), |own| highs.range(own..=own));
        let own =
            own.filter(|(id, (at, _))| self.known.high.contains_key(id) && at.place() > alert.at.place());
        let holds = self.known.high.len() >= self.rule.agree.unwrap_or(1);
        let Some((sensor, (at, vote))) = own.max_by_key(|(_, (at, _))| at.place()).filter(|_| holds) else {
            return alert;
        };
        self.withdraw(&alert);
        self.go_up(*sensor, *at, vote.clone()).pop().expect("it holds, and has no alert")
    }

    /// Gives an agreement that holds by what was taken over, and has had no alert, one at the newest of these high readings.
    pub fn raise_untold(&mut self, highs: &BTreeMap<SensorId, (Moment, Vote)>) -> Vec<Alert> {
        let is_untold = self.rule.agree.is_some_and(|agree| self.known.high.len() >= agree)
            && !self.known.raised.contains_key(&None);
        let own = highs.iter().filter(|(id, _)| is_untold && self.known.high.contains_key(id));
        let Some((sensor, (at, vote))) = own.max_by_key(|(_, (at, _))| at.place()) else { return Vec::new() };
        self.go_up(*sensor, *at, vote.clone())
    }

    /// Dates an alert that stands at the second after the newest reading of its gauges, or after `floor_ms` if that is later,
    /// and gives it this turn.
    pub fn postdate(&mut self, alert: &mut Alert, floor_ms: u64, turn: u8) {
        let own = self.gauges.iter().filter(|(id, _)| self.subject(**id) == alert.gauge);
        let newest_ms = own.map(|(_, it)| it.present() as u64).fold(floor_ms.max(alert.at.time_ms), u64::max);
        let at = Moment { time_ms: (newest_ms / 1_000 + 1).saturating_mul(1_000), turn, ..alert.at };
        let raised = self.known.raised.get_mut(&alert.gauge).into_iter().flatten();
        raised.filter(|it| **it == alert.at).for_each(|it| *it = at);
        self.known.inherited.insert(alert.gauge);
        (alert.at, alert.from) = (at, None);
    }

    /// Whether the reading at this index may yet have a document, once log time has moved on.
    pub fn is_pending(&self, index: u64) -> bool {
        self.ending_at(index).is_some()
            || self.known.suspended.holds(index)
            || self.known.heard.values().any(|it| it.at.index == index)
    }

    /// The last record that it has taken.
    pub fn last(&self) -> Option<Moment> {
        self.last
    }

    /// What it has told.
    pub fn standing(&self) -> Standing {
        Standing {
            high: self.known.high.iter().chain(&self.known.muted).map(|(id, it)| (*id, it.clone())).collect(),
            crests: self.known.high.keys().filter_map(|id| Some((*id, self.gauge(*id)?.crest()?))).collect(),
            raised: self.known.raised.clone(),
            changes: self.known.changes,
            endings: self.endings().map(|it| (self.known.time, it.clone())).collect(),
        }
    }

    /// Takes over from a watch that has `told` this of the log so far. A gauge stays high unless this one knows it to
    /// be low since its crest, and each alert will get its all-clear. Returns the subjects of its own alerts that the other had not raised.
    pub fn take_over(&mut self, told: Standing) -> Vec<Option<SensorId>> {
        for (&sensor, inherited) in &told.high {
            if let Some(crest) = told.crests.get(&sensor).filter(|_| self.rule.take != Take::Silence) {
                let gauge = self.gauges.entry(sensor).or_insert_with(|| Gauge::new(self.known.start > 0));
                gauge.inherit(*crest);
            }
            if !self.known.high.contains_key(&sensor)
                && !self.is_low(sensor)
                && !self.known.heard.contains_key(&sensor)
                && !self.is_void(sensor, inherited)
            {
                self.known.high.insert(sensor, inherited.clone());
                self.known.ending.remove(&self.subject(sensor));
                self.known.inherited.insert(self.subject(sensor));
                if self.rule.take == Take::Silence && self.is_suspended(sensor, self.known.time) {
                    self.mute(sensor);
                }
            }
        }
        // A flood that is over is no news, though its all-clear waits or doubt has kept that back. Over the log alone, that
        // alert may go on standing.
        let (agree, high) = (self.rule.agree.unwrap_or(1), &self.known.high);
        let holds =
            |subject: &Option<SensorId>| subject.map_or(high.len() >= agree, |it| high.contains_key(&it));
        let over = self.known.raised.extract_if(.., |it, _| {
            !told.raised.contains_key(it) && (self.known.ending.remove(it).is_some() || !holds(it))
        });
        self.known.inherited.extend(over.map(|(subject, _)| subject));
        let news =
            Vec::from_iter(self.known.raised.keys().copied().filter(|it| !told.raised.contains_key(it)));
        for (subject, alerts) in told.raised {
            if self.known.raised.get(&subject) != Some(&alerts) {
                self.known.ending.entry(subject).and_modify(|it| it.clears.clone_from(&alerts));
                self.known.raised.insert(subject, alerts);
                self.known.inherited.insert(subject);
            }
        }
        for (time, ending) in told.endings {
            let (subject, high) = (ending.gauge, &self.known.high);
            let holds = subject.map_or(high.len() >= agree, |it| high.contains_key(&it));
            let is_in_time = [LogTime::NONE, time].contains(&self.known.time);
            if is_in_time && !holds && self.known.raised.get(&subject) == Some(&ending.clears) {
                self.known.time = time;
                self.known.ending.insert(subject, ending);
            }
        }
        self.known.changes = told.changes + news.len() as u64;
        news
    }

    pub(crate) fn time(&self) -> LogTime {
        self.known.time
    }

    pub(crate) fn gauge(&self, sensor: SensorId) -> Option<&Gauge> {
        self.gauges.get(&sensor)
    }

    pub(crate) fn place(&self, record: Record<'_>) -> Place {
        self.known.suspended.place(record, self.gauge(record.sensor()).map_or(0, |it| it.lead.least_ms()))
    }

    /// Lets a record show as much as its place allows.
    fn weigh(&mut self, at: Moment, record: Record<'_>, place: Place) -> Vec<Alert> {
        let sensor = record.sensor();
        let front = self.rule.agree.and_then(|_| self.gauge(sensor)).map_or(0, Gauge::front);
        let shown = match place {
            _ if self.rule.take == Take::Silence => self.hear(sensor, at, record, place),
            Place::Outside => self.show(sensor, record),
            Place::AtEnd => {
                let shown = self.show(sensor, record);
                self.hide(record);
                shown.filter(|it| matches!(it, Shown::High(_)))
            }
            Place::Inside | Place::Open => {
                if place == Place::Open {
                    self.known.suspended.hold(at, record);
                }
                self.hide(record);
                None
            }
        };
        if self.rule.agree.is_some() {
            let (agreement, date) = (&mut self.known.agreement, date(at.time_ms));
            match &shown {
                Some(Shown::High(vote)) => {
                    let step_ms = if front > 0 { date - front } else { 0 };
                    agreement.rise(sensor, self.rule.terms(sensor, at.index), date, step_ms, vote);
                }
                Some(_) => agreement.fall(sensor, date),
                None => {}
            }
        }
        match shown {
            Some(Shown::High(vote)) => {
                self.last_high = Some((at, vote.clone()));
                return self.go_up(sensor, at, vote);
            }
            Some(Shown::Low(vote)) => self.come_down(sensor, at, vote),
            Some(Shown::Fallen) => self.known.fallen.extend(self.known.high.remove_entry(&sensor)),
            None => {}
        }
        Vec::new()
    }

    /// Like any hole, it belies an all-clear that waits.
    fn hide(&mut self, record: Record<'_>) {
        self.known.ending.remove(&Some(record.sensor()));
        let gauge = self.gauges.entry(record.sensor()).or_default();
        match record.payload {
            Payload::Reading(reading) => gauge.lose(record.logged, reading),
            Payload::Gap(_) => gauge.suspend(record.logged),
        }
    }

    /// Takes a suspension under a rule on silence. The silence goes on beneath it, and falls due again at its end.
    fn mute(&mut self, sensor: SensorId) {
        self.known.muted.extend(self.known.high.remove_entry(&sensor));
        self.known.heard.extend(self.known.silent.remove_entry(&sensor));
        self.known.heard.entry(sensor).and_modify(|it| it.is_sure = false);
    }

    /// A silence is raised long after the reading that it cites, and so may be newer than a suspension.
    fn is_void(&self, sensor: SensorId, vote: &Vote) -> bool {
        self.rule.take != Take::Silence && self.known.suspended.voids(sensor, vote)
    }

    fn hear(&mut self, sensor: SensorId, at: Moment, record: Record<'_>, place: Place) -> Option<Shown> {
        for revoked in self.rule.excused(at.index) {
            if revoked.times.is_none() {
                self.known.heard.remove(&revoked.sensor);
            }
            self.known.high.remove(&revoked.sensor);
            self.known.end_silence(revoked.sensor);
        }
        let Payload::Reading(reading) = record.payload else {
            self.known.follows_gap.insert(sensor, true);
            return None;
        };
        self.rule.measured(reading).filter(|it| self.rule.is_valid(it))?;
        // Behind a gap a gauge puts a row that may be another station's, and a late start may have missed that gap.
        let follows_gap = self.known.follows_gap.insert(sensor, false);
        let is_sure = place == Place::Outside && follows_gap != Some(true);
        let may_follow_gap = follows_gap.is_none() && self.known.start > 0 && reading.number > 1;
        self.known.heard.insert(sensor, Heard::new(at, record.logged, is_sure, may_follow_gap));
        self.known.end_silence(sensor);
        if !is_sure {
            self.known.high.remove(&sensor);
            return None;
        }
        Some(Shown::Low(Vote { figure: Millionths(0), evidence: vec![at.index] }))
    }

    fn show(&mut self, sensor: SensorId, record: Record<'_>) -> Option<Shown> {
        let (subject, known) = (self.subject(sensor), &mut self.known);
        let gauge = self.gauges.entry(sensor).or_insert_with(|| Gauge::new(known.start > 0));
        // A gauge that was lost has kept an agreement from its all-clear, so only what can give that may open the gate.
        let terms = self.rule.terms(sensor, record.index);
        if known.raised.contains_key(&None) && gauge.is_lost_at(terms, record.logged) {
            gauge.low.unsettle();
        }
        let present = gauge.present();
        let shown = gauge.take(terms, record);
        let is_belied = gauge.present() == present && !gauge.low.is_low();
        let is_of_other_kinds =
            matches!(record.payload, Payload::Reading(it) if self.rule.measured(it).is_none());
        // What befalls the other gauges of an agreement is weighed when log time moves on.
        if is_belied && (subject.is_some() || known.fallen.contains_key(&sensor)) {
            known.ending.remove(&subject);
            if known.raised.contains_key(&subject) && !(is_of_other_kinds && gauge.low.has_fallen()) {
                known.high.extend(known.fallen.remove_entry(&sensor));
            }
        }
        shown
    }

    fn answer(&self, high: usize, may_be_high: usize) -> Answer {
        match self.rule.agree.unwrap_or(1) {
            needed if high >= needed => Answer::Alert,
            needed if may_be_high >= needed => Answer::Unknown,
            _ => Answer::Clear,
        }
    }

    /// Its gauges. A rule on silence leaves out those that are revoked, unless too few would remain for it ever to hold.
    fn expected(&self) -> impl Iterator<Item = (SensorId, &String)> {
        let (rule, revoked) = (&self.rule, &self.rule.enrolled.revoked);
        let excuses =
            rule.take == Take::Silence && rule.gauges.len() - revoked.len() >= rule.agree.unwrap_or(1);
        rule.gauges
            .iter()
            .map(|(id, name)| (*id, name))
            .filter(move |(id, _)| !(excuses && revoked.contains(id)))
    }

    /// Why a gauge that is not high is in doubt, if it is.
    fn doubt(&self, sensor: SensorId, now: LogTime) -> Option<Doubt> {
        match (self.gauges.get(&sensor), self.known.heard.get(&sensor)) {
            _ if self.rule.enrolled.revoked.contains(&sensor) => Some(Doubt::Revoked),
            _ if let Some(until) = self.known.suspended.until(sensor, now) => Some(Doubt::Suspended(until)),
            _ if let Some(until) = self.cut_short(sensor, NEWEST, now) => Some(Doubt::CutShort(until)),
            (Some(gauge), _) => gauge.doubt(self.rule.terms(sensor, NEWEST), now),
            (_, Some(heard)) if heard.is_alive(&self.rule, sensor, now) => None,
            _ => Some(Doubt::Overdue),
        }
    }

    /// Until when a suspension would have run that only one officer has ended. The gauge shows nothing low before that.
    fn cut_short(&self, sensor: SensorId, index: u64, now: LogTime) -> Option<LogTime> {
        self.known.suspended.cut_short(sensor, now).find(|it| self.rule.trusts(it, index)).map(|it| it.until)
    }

    fn explain(&self, sensor: SensorId, doubt: Doubt) -> String {
        doubt.explain(self.rule.terms(sensor, NEWEST), self.gauge(sensor).is_some_and(|it| it.low.is_slow()))
    }

    /// Whether the last readings of this gauge showed it low, however old they are.
    pub fn is_low(&self, sensor: SensorId) -> bool {
        self.gauges.get(&sensor).is_some_and(|it| it.low.is_low()) || self.is_heard(sensor)
    }

    fn is_heard(&self, sensor: SensorId) -> bool {
        self.known.heard.get(&sensor).is_some_and(|it| it.is_sure)
    }

    fn origin(&self, subject: Option<SensorId>) -> Option<u64> {
        (!self.known.inherited.contains(&subject)).then_some(self.known.start)
    }

    fn subject(&self, sensor: SensorId) -> Option<SensorId> {
        self.rule.agree.is_none().then_some(sensor)
    }

    fn go_up(&mut self, sensor: SensorId, at: Moment, vote: Vote) -> Vec<Alert> {
        let (gauge, is_new) = (self.subject(sensor), !self.known.high.contains_key(&sensor));
        // A gauge's own alert has the figure of the reading that tips it, even if the gauge was taken over as high.
        // So has one that was taken over with a figure under another threshold.
        let is_stale =
            self.known.high.get(&sensor).is_none_or(|it| it.figure <= self.rule.limits(sensor).above);
        if is_stale || gauge.is_some() && !self.known.raised.contains_key(&gauge) {
            self.known.high.insert(sensor, vote);
        }
        let surplus = self.rule.agree.map_or(Some(0), |agree| self.known.high.len().checked_sub(agree));
        // Gauges that were taken over can make a rule hold before it has had an alert.
        let is_untold = surplus.is_some() && !self.known.raised.contains_key(&gauge);
        // A silence that an edit has made longer falls due again, at the reading whose alert still stands.
        let stands = self.known.raised.get(&gauge).is_some_and(|all| all.contains(&at));
        // An all-clear that waits is void if the gauges agreed before its date, and is due first if they agreed after it.
        let is_after_end = self.known.ending.get(&gauge).map(|it| it.at.time_ms < at.time_ms);
        let (agreement, mut floods) = (&mut self.known.agreement, Floods::new());
        if gauge.is_none() && surplus.is_none() && is_after_end != Some(false) {
            floods = agreement.high_with(sensor, date(at.time_ms));
            floods.retain(|id, _| !self.known.high.contains_key(id));
        }
        let has_agreed = !floods.is_empty() && Some(self.known.high.len() + floods.len()) >= self.rule.agree;
        // While an alert stands, a backlog may have more of its flood, or a further one.
        let is_told = is_after_end.is_none()
            && self.known.raised.contains_key(&gauge)
            && (Some(floods.len()) >= self.rule.agree
                || agreement.is_told(sensor, date(at.time_ms), &floods));
        let is_news = !stands && (is_new && surplus == Some(0) || is_untold || has_agreed && !is_told);
        let is_void = gauge.is_none() && self.rule.take != Take::Silence && is_after_end == Some(false);
        if !is_news || is_void {
            if has_agreed || surplus.is_some() {
                agreement.join(sensor, &floods);
            }
            if is_news {
                self.known.ending.remove(&gauge);
            }
            return Vec::new();
        }
        let earlier = agreement.votes(&floods);
        if gauge.is_none() {
            agreement.tell(self.known.high.keys(), &floods);
        }
        let ended = self.known.ending.remove(&gauge).map(|it| self.end(it));
        let raised = self.known.raised.entry(gauge).or_default();
        raised.drain(..raised.len().saturating_sub(RAISED_MAX - 1));
        let updates = raised.clone();
        raised.push(at);
        self.known.changes += 1;
        // Each gauge is cited once before any is cited twice.
        let votes = gauge.map_or(self.known.high.range(..), |own| self.known.high.range(own..=own));
        let votes = BTreeMap::from_iter(votes.chain(&earlier));
        let firsts = votes.values().flat_map(|vote| vote.evidence.iter().take(1));
        let rest = votes.values().flat_map(|vote| vote.evidence.iter().skip(1));
        let others = firsts.chain(rest).copied().filter(|index| *index != at.index);
        let evidence = [at.index].into_iter().chain(others).take(EVIDENCE_MAX).collect();
        let gauges = votes.iter().map(|(id, vote)| (**id, vote.figure)).collect();
        ended
            .into_iter()
            .chain([Alert {
                gauge,
                at,
                clears: Vec::new(),
                updates,
                gauges,
                evidence,
                from: self.origin(gauge),
            }])
            .collect()
    }

    fn come_down(&mut self, sensor: SensorId, at: Moment, Vote { figure, evidence }: Vote) {
        self.known.fallen.extend(self.known.high.remove_entry(&sensor));
        let gauge = self.subject(sensor);
        if self.known.raised.contains_key(&gauge)
            && !self.known.ending.contains_key(&gauge)
            && gauge.is_none_or(|own| self.cut_short(own, at.index, self.known.time).is_none())
            && self.are_too_few(at, self.known.time)
        {
            let (clears, gauges) = (self.known.raised[&gauge].clone(), vec![(sensor, figure)]);
            self.known.ending.insert(
                gauge,
                Alert { gauge, at, clears, updates: Vec::new(), gauges, evidence, from: None },
            );
        }
    }

    /// Whether too few gauges may be high to make up an agreement.
    fn are_too_few(&mut self, at: Moment, logged: LogTime) -> bool {
        let Some(agree) = self.rule.agree else { return true };
        let may_be_high = |id: &SensorId| {
            let is_low = |it: &Gauge| {
                let terms = self.rule.terms(*id, at.index);
                it.is_low_at(terms, at.time_ms) && !it.is_lost_at(terms, logged)
            };
            let seems_low = self.is_heard(*id) || self.gauges.get(id).is_some_and(is_low);
            !(seems_low && self.cut_short(*id, at.index, logged).is_none()
                || self.rule.is_excused(*id, at.index))
        };
        let still_hold = || self.holdouts.iter().filter(|id| may_be_high(id)).count() >= agree;
        if self.known.high.len() >= agree || still_hold() {
            return false;
        }
        self.holdouts = Vec::from_iter(self.rule.gauges_at(at.index).filter(may_be_high).take(agree));
        self.holdouts.len() < agree
    }

    fn end(&mut self, all_clear: Alert) -> Alert {
        self.known.raised.remove(&all_clear.gauge);
        self.known.agreement.end(date(all_clear.at.time_ms));
        self.known.changes += 1;
        let from = self.origin(all_clear.gauge);
        if all_clear.gauge.is_some() || self.known.high.is_empty() {
            self.known.inherited.remove(&all_clear.gauge);
        }
        Alert { from, ..all_clear }
    }
}
