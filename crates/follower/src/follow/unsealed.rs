//! Alerts on readings that are not saved, for a follower that is cut off with its gauges.
//!
//! Once such a reading shows a gauge high, it stays so until a fresh view of the log has reached that reading, or any
//! view has shown the gauge low after it. From there the log speaks for itself. So only saved readings end an alert.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_disk::durable;
use tidewatch_proof::{LogTime, Reading, SensorId, Unsealed};
use tidewatch_rules::{Answer, Digest, Millionths, Rule, RuleState, Watch};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;

use super::outbox::ALLOWANCE;
use super::outputs::Outputs;
use super::watches::Watches;
use super::wordings::Wordings;
use crate::blocking::blocking;
use crate::cap::not_saved::{self, Showing};
use crate::dating::Stretch;

/// The readings that are held one by one, in equal shares for the gauges that have any. Older ones go into digests.
const HELD_MAX: usize = 1 << 15;
const SHARE_MIN: usize = 16;
/// The documents that may wait for a disk, and for a broker. A further one is made when there is room.
const WRITING_MAX: usize = 64;
const TASKS_MAX: usize = 1 << 14;

/// A reading's date and values. Its number may differ between a preview and the entry.
type Print = (u64, Vec<(u8, i8, i32)>);
/// By a rule's name, and the gauge.
type Highs = BTreeMap<String, BTreeMap<SensorId, High>>;

pub(super) struct Lookout {
    outputs: Arc<Outputs>,
    found: mpsc::Receiver<Vec<Unsealed>>,
    held: BTreeMap<SensorId, BTreeMap<Print, (Reading, Unsealed)>>,
    /// By the gauge, and a rule's name. They hold only under this version of the rules.
    digests: BTreeMap<SensorId, BTreeMap<String, Digest>>,
    wordings: Arc<Wordings>,
    /// The gauges whose readings the rules have yet to see.
    unjudged: BTreeSet<SensorId>,
    /// Each gauge's last number in the log, as far as this run has read it.
    saved: BTreeMap<SensorId, u64>,
    /// Readings that are dated up to this may be in the part of the log that earlier runs have read.
    passed_ms: u64,
    /// It outlasts a restart, if there is a file for it.
    highs: watch::Sender<Highs>,
    /// By a rule's name, and the gauge unless the rule is one of agreement.
    told: BTreeMap<String, BTreeMap<Option<SensorId>, Told>>,
    /// Whether a gate may depend on readings that are not saved, so that it is worth looking for them far and wide.
    is_needed: watch::Sender<bool>,
    tasks: JoinSet<()>,
    writing: Arc<Semaphore>,
}

/// A subject's documents. All times are those at which readings were made.
#[derive(Default)]
struct Told {
    /// The last of the present flood.
    last: Option<u64>,
    /// When they would have ended if each had waited for its renewal. A gauge that flaps can run only so far ahead of that.
    paid_until: u64,
}

/// The newest reading that has shown a gauge high.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct High {
    signed: Unsealed,
    reading: Reading,
    millionths: i64,
    /// The `kind` and the `take` of its rule. Earlier releases did not keep them.
    #[serde(default)]
    measure: Option<(u8, u8)>,
    /// How far its date is ahead of the true time.
    #[serde(default)]
    lead_ms: i64,
}

impl High {
    fn made_ms(&self) -> u64 {
        self.reading.time_ms.saturating_sub_signed(self.lead_ms)
    }

    /// Whether it concerns the rule as that now is. No edit of its numbers lowers a gauge.
    fn holds_under(&self, rule: &Rule) -> bool {
        self.measure.is_none_or(|it| it == rule.measure()) && rule.watches(self.reading.sensor)
    }
}

impl Told {
    /// Notes a document of this date, if one is due.
    fn admits(&mut self, date: u64, renewal_ms: u64) -> bool {
        let is_due = self.last.is_none_or(|last| date >= last + renewal_ms)
            && self.paid_until < date + ALLOWANCE as u64 * renewal_ms;
        if is_due {
            *self = Self { last: Some(date), paid_until: self.paid_until.max(date) + renewal_ms };
        }
        is_due
    }
}

impl Lookout {
    pub(super) fn new(outputs: Arc<Outputs>, file: Option<PathBuf>, passed: LogTime) -> Self {
        let passed_ms = passed.unix_ms().map_or(0, |ms| ms + 2 * LogTime::PERIOD.as_millis() as u64);
        let kept = file.as_ref().and_then(|file| serde_json::from_slice(&std::fs::read(file).ok()?).ok());
        let (highs, (sender, found), mut tasks) =
            (watch::Sender::new(kept.unwrap_or_default()), mpsc::channel(1), JoinSet::new());
        let (is_needed, needs) = watch::channel(false);
        tasks.spawn(listen(outputs.clone(), sender, needs));
        if let Some(file) = file {
            tasks.spawn(keep(outputs.clone(), file, highs.subscribe()));
        }
        let (held, digests, unjudged, saved, told) = Default::default();
        let wordings = outputs.wordings();
        Self {
            outputs,
            found,
            held,
            digests,
            wordings,
            unjudged,
            saved,
            passed_ms,
            highs,
            told,
            is_needed,
            tasks,
            writing: Semaphore::new(WRITING_MAX).into(),
        }
    }

    /// Returns when a new reading has come.
    pub(super) async fn arrival(lookout: Option<&mut Self>) {
        let Some(it) = lookout else { return std::future::pending().await };
        loop {
            let found = it.found.recv().await.expect("its task never ends");
            found.iter().for_each(|signed| it.hold(signed));
            if !it.unjudged.is_empty() {
                return;
            }
        }
    }

    pub(super) fn take(&mut self, stretch: &Stretch) {
        let own = stretch.entries.iter().filter(|entry| entry.is_of_sensor());
        self.saved.extend(own.map(|entry| (entry.sensor(), entry.number())));
    }

    /// Adds what it knows to the rules' states, and sends the documents that are due.
    pub(super) fn apply(
        &mut self,
        watches: &Watches,
        states: &mut BTreeMap<String, RuleState>,
        now: LogTime,
        is_fresh: bool,
    ) {
        self.is_needed.send_replace(!is_fresh || states.values().any(|it| it.answer == Answer::Unknown));
        let mut highs = self.highs.borrow().clone();
        self.judge(watches, now, &mut highs);
        let roster = self.outputs.reader.roster();
        for watch in &watches.all {
            let Some((high, state)) =
                highs.get_mut(&watch.rule().name).zip(states.get_mut(&watch.rule().name))
            else {
                continue;
            };
            high.retain(|sensor, it| it.holds_under(watch.rule()) && !watch.is_suspended(*sensor, now));
            high.retain(|sensor, High { reading, .. }| {
                let is_reached =
                    self.saved.get(sensor) >= Some(&reading.number) || watch.has_reached(reading);
                !(is_reached && (is_fresh || watch.is_low(*sensor)))
                    && roster.sensor(*sensor).is_some_and(|record| record.is_active())
            });
            watch.add_unsealed(state, high.keys().copied());
            let holds = state.answer == Answer::Alert && !high.is_empty();
            for (gauge, told) in self.told.get_mut(&watch.rule().name).into_iter().flatten() {
                told.last.take_if(|_| !holds || gauge.is_some_and(|it| !high.contains_key(&it)));
            }
            if holds {
                self.tell(watch, high);
            }
        }
        self.highs.send_if_modified(|old| std::mem::replace(old, highs) != *old);
    }

    fn hold(&mut self, signed: &Unsealed) {
        let sensor = signed.entry().sensor();
        let is_watched = self.outputs.wordings().rules().iter().any(|rule| rule.watches(sensor));
        for reading in signed
            .entry()
            .readings()
            .filter(|it| is_watched && !it.is_import() && Some(&it.number) > self.saved.get(&sensor))
        {
            let values = reading.measurements.iter().map(|it| (it.kind.0, it.exponent, it.value));
            let (print, held) = ((reading.time_ms, values.collect()), self.held.entry(sensor).or_default());
            if held.insert(print, (reading, signed.clone())).is_none() {
                self.unjudged.insert(sensor);
            }
        }
    }

    fn judge(&mut self, watches: &Watches, now: LogTime, highs: &mut Highs) {
        if !Arc::ptr_eq(&std::mem::replace(&mut self.wordings, self.outputs.wordings()), &self.wordings) {
            self.digests.clear();
        }
        let reach_ms = self.wordings.rules().iter().map(Rule::reach_ms).max().unwrap_or(0) as u64 + 60_000;
        let (now_ms, share) = (now.unix_ms().unwrap_or(0), SHARE_MIN.max(HELD_MAX / self.held.len().max(1)));
        for sensor in std::mem::take(&mut self.unjudged) {
            let (held, saved) = (self.held.entry(sensor).or_default(), self.saved.get(&sensor));
            let leads = BTreeSet::from_iter(watches.all.iter().map(|it| it.clock_lead_ms(sensor)).chain([0]));
            let is_near = |date: u64| {
                leads.iter().any(|ms| date.abs_diff(now_ms.saturating_add_signed(*ms)) <= reach_ms)
            };
            held.retain(|_, (it, _)| Some(&it.number) > saved && is_near(it.time_ms));
            let (digests, surplus) =
                (self.digests.entry(sensor).or_default(), held.len().saturating_sub(share));
            let (readings, signed): (Vec<_>, Vec<_>) =
                held.values().map(|(reading, signed)| (reading, signed)).unzip();
            for watch in &watches.all {
                let digest = digests.entry(watch.rule().name.clone()).or_default();
                let found = watch.high_after(digest, &readings, now);
                watch.digest(digest, sensor, &readings[..surplus], now);
                if let Some((place, Millionths(millionths))) = found {
                    // Its flood may be saved and over, which only the rules that read the log again can tell.
                    if watches.is_rebuilding() && readings[place].time_ms <= self.passed_ms {
                        self.unjudged.insert(sensor);
                        continue;
                    }
                    let error =
                        |lead: &i64| readings[place].time_ms.abs_diff(now_ms.saturating_add_signed(*lead));
                    let high = High {
                        lead_ms: std::cmp::min_by_key(0, watch.clock_lead_ms(sensor), error),
                        signed: signed[place].clone(),
                        reading: readings[place].clone(),
                        millionths,
                        measure: Some(watch.rule().measure()),
                    };
                    highs.entry(watch.rule().name.clone()).or_default().insert(sensor, high);
                }
            }
            (0..surplus).for_each(|_| _ = held.pop_first());
        }
    }

    /// An alert that the log has raised has its document already.
    fn tell(&mut self, watch: &Watch, high: &BTreeMap<SensorId, High>) {
        let (rule, all) = (watch.rule(), Vec::from_iter(high.values()));
        while self.tasks.try_join_next().is_some() {}
        for subject in all.chunks(if rule.agree.is_some() { all.len() } else { 1 }) {
            let (sensor, date) = (subject[0].reading.sensor, subject.iter().map(|it| it.made_ms()).max());
            let gauge = rule.agree.is_none().then_some(sensor);
            let told = self.told.entry(rule.name.clone()).or_default();
            let told = told.entry(gauge).or_default();
            if self.tasks.len() < TASKS_MAX
                && let Ok(place) = self.writing.clone().try_acquire_owned()
                && watch.answer_for(sensor) != Answer::Alert
                && subject.iter().any(|it| it.millionths > rule.limits(it.reading.sensor).above.0)
                && date.is_some_and(|date| told.admits(date, not_saved::life_ms(rule) / 2))
            {
                let shown = subject.iter().map(|it| Showing {
                    signed: &it.signed,
                    reading: &it.reading,
                    figure: Millionths(it.millionths),
                    made_ms: it.made_ms(),
                });
                let wordings = self.outputs.wordings();
                let rules = wordings.present.as_ref().expect("only rules raise alerts");
                let message = not_saved::message(&self.outputs.reader.roster(), rules, rule, shown.collect());
                self.tasks.spawn(self.outputs.clone().send_not_saved(
                    (rule.name.clone(), gauge),
                    message,
                    place,
                ));
            }
        }
    }
}

/// It begins again with each roster and each version of the rules, since either can bring further gauges.
async fn listen(outputs: Arc<Outputs>, found: mpsc::Sender<Vec<Unsealed>>, is_needed: watch::Receiver<bool>) {
    loop {
        let (params, wordings) = (outputs.reader.roster().params(), outputs.wordings());
        let is_watched = |sensor: &SensorId| wordings.rules().iter().any(|rule| rule.watches(*sensor));
        let gauges = Vec::from_iter(outputs.reader.roster().gauges().map(|(id, _)| id).filter(is_watched));
        let change = async {
            while outputs.reader.roster().params().epoch == params.epoch
                && Arc::ptr_eq(&wordings, &outputs.wordings())
            {
                tokio::time::sleep(super::BEAT).await;
            }
        };
        let listen =
            async { outputs.reader.listen_ahead(&gauges, found.clone(), || *is_needed.borrow()).await };
        tokio::select! { () = listen, if !gauges.is_empty() => {}, () = change => {} }
    }
}

async fn keep(outputs: Arc<Outputs>, file: PathBuf, mut highs: watch::Receiver<Highs>) {
    let mut is_failing = false;
    while highs.changed().await.is_ok() {
        let (path, json) = (file.clone(), serde_json::to_vec(&*highs.borrow_and_update()));
        let outcome = blocking(move || durable::replace(&path, &json?)).await;
        if let (false, Err(error)) = (std::mem::replace(&mut is_failing, outcome.is_err()), outcome) {
            (outputs.notify)(format!(
                "cannot write {}, so a restart would forget alerts that are not saved: {error}",
                file.display()
            ));
        }
    }
}

#[test]
fn a_gauge_that_floods_anew_every_second_has_its_allowance_and_then_the_renewals() {
    let mut told = Told::default();
    let floods = (0..86_400).filter(|second| {
        told.last = None;
        told.admits(1_000 * second, 1_800_000)
    });
    assert_eq!(floods.count(), ALLOWANCE + 48);
}
