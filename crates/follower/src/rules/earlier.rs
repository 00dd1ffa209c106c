//! The documents that followers wrote before the rules remembered each reading. Only `verify` needs them.
//!
//! The first rules counted every reading in full, and a late one at the newest time. Some of their documents were false,
//! and so were some of [the second rules'](super::second), and of the third, which had no [archive](super::archive).
//! The fourth missed some rises that only late levels show, and so their later documents can differ.
//! So each is set against what the present rules know.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_proof::{Entry, Payload, SensorId};

use super::second::SecondRule;
use super::window::{Figure, Window};
use super::{Alert, Gauge, High, Memory, Millionths, Moment, Rule, RuleMemory, Rules, raise_together};

/// What the earlier rules remember of the log so far, by each rule's place in its file.
#[derive(Default)]
pub(crate) struct Earlier {
    rules: BTreeMap<usize, (EarlierRule, SecondRule, Unsure)>,
    third: Memory,
    fourth: Memory,
}

/// For each of the earlier rules: the gauges that went high with a figure that the present ones do not give.
type Unsure = [BTreeSet<SensorId>; 4];

#[derive(Default)]
struct EarlierRule {
    /// Each gauge's window, and since when its figure has been at or below the clearing level.
    gauges: BTreeMap<SensorId, (Window, Option<u64>)>,
    high: BTreeMap<SensorId, High>,
    low: BTreeSet<SensorId>,
    raised: Option<Moment>,
}

impl Earlier {
    /// Takes the entry that `present` has just taken. Returns the alerts that they gave for it, unless it is a
    /// copy in no flood, and whether the present rules bear each out.
    pub(crate) fn apply(
        &mut self,
        rules: &Rules,
        present: &Memory,
        index: u64,
        entry: &Entry,
    ) -> Vec<(Alert, bool)> {
        let (sensor, Some(payload)) = (entry.sensor(), entry.payload()) else { return Vec::new() };
        (self.third.is_third, self.fourth.is_fourth) = (true, true);
        let [thirds, fourths] =
            [&mut self.third, &mut self.fourth].map(|it| rules.apply(it, index, entry, 0));
        let watching = (0..).zip(&rules.rules).filter(|(_, rule)| rule.gauges.contains_key(&sensor));
        let apply = |(place, rule): (usize, &Rule)| {
            let (first, second, unsure) = self.rules.entry(place).or_default();
            let Payload::Reading(reading) = &payload else {
                first.gauges.entry(sensor).or_default().0.unbroken_since = None;
                first.low.remove(&sensor);
                second.break_off(sensor);
                return None;
            };
            let value =
                Millionths::of(reading.measurements.iter().find(|measured| measured.kind == rule.kind)?);
            let at = Moment { index, time_ms: reading.time_ms };
            let present = present.rules.get(&place)?;
            let tracks = &present.gauges[&sensor].tracks;
            // The third rules were tipped by a copy only if they had forgotten it, and it may be a fresh reading.
            let is_copy = tracks.present.is_doubted && tracks.past.has_just_copied();
            // The others could need a history's copies to see a flood that is real, and has not ended.
            let is_kept = |it: &Alert| {
                !is_copy || it.clears.is_none() && it.gauges.iter().all(|(it, _)| present.is_high(it))
            };
            let alerts = [
                first.read(place, rule, sensor, at, value).filter(is_kept),
                second.read(place, rule, sensor, at, value).filter(is_kept),
                thirds.iter().find(|alert| alert.rule == place).cloned(),
                fourths.iter().find(|alert| alert.rule == place).cloned(),
            ];
            let fourth = self.fourth.rules.get(&place).unwrap_or(present);
            let highs = [&first.high, &second.memory.high, &self.third.rules[&place].high, &fourth.high];
            let judge =
                |((alert, highs), unsure): ((Option<Alert>, &BTreeMap<_, High>), &mut BTreeSet<_>)| {
                    if let Some(high) =
                        highs.get(&sensor).filter(|high| high.evidence.first() == Some(&index))
                    {
                        let is_sure =
                            present.gives(sensor, high.figure) && !present.is_high_after(sensor, at);
                        _ = if is_sure { unsure.remove(&sensor) } else { unsure.insert(sensor) };
                    }
                    let alert = alert?;
                    let has_true_figures = match alert.clears {
                        Some(_) => present.gives(sensor, alert.gauges[0].1),
                        None => alert.gauges.iter().all(|(sensor, _)| !unsure.contains(sensor)),
                    };
                    let is_borne_out = has_true_figures && present.bears_out(rule, sensor, &alert);
                    Some((alert, is_borne_out))
                };
            Some(Vec::from_iter(alerts.into_iter().zip(highs).zip(unsure).filter_map(judge)))
        };
        watching.filter_map(apply).flatten().collect()
    }
}

impl EarlierRule {
    fn read(
        &mut self,
        place: usize,
        rule: &Rule,
        sensor: SensorId,
        at: Moment,
        value: Millionths,
    ) -> Option<Alert> {
        let (window, down_since) = self.gauges.entry(sensor).or_default();
        if window.newest_ms().abs_diff(at.time_ms) > rule.silent_after_ms {
            window.unbroken_since = None;
            if at.time_ms < window.newest_ms() {
                *window = Window::default();
            }
        }
        if window.unbroken_since.is_none() {
            self.low.remove(&sensor);
            *down_since = None;
        }
        let time_ms = at.time_ms.max(window.newest_ms());
        let unbroken_since = *window.unbroken_since.get_or_insert(time_ms);
        let Figure { most: figure, evidence, .. } = window.add(rule, Moment { time_ms, ..at }, value);
        let is_sure = time_ms - unbroken_since >= rule.window_ms && at.time_ms == time_ms;
        *down_since = down_since.or(Some(time_ms)).filter(|_| is_sure && figure <= rule.clear());
        let (subject, gauges) = (rule.agree.is_none().then_some(sensor), vec![(sensor, figure)]);
        let alert = Alert { rule: place, gauge: subject, at, clears: None, gauges, evidence };

        if figure > rule.above && !self.high.contains_key(&sensor) {
            self.low.remove(&sensor);
            self.high.insert(sensor, High::new(at, figure, alert.evidence.clone()));
            let Some(agree) = rule.agree else { return Some(alert) };
            (self.raised.is_none() && self.high.len() >= agree).then_some(())?;
            self.raised = Some(at);
            return Some(raise_together(&self.high, alert));
        }
        down_since.filter(|since| time_ms - since >= rule.hold_ms)?;
        self.low.insert(sensor);
        let own = self.high.remove(&sensor).map(|high| high.since);
        let together = |agree| self.raised.take_if(|_| rule.gauges.len() - self.low.len() < agree);
        Some(Alert { clears: Some(rule.agree.map_or(own, together)?), ..alert })
    }
}

impl RuleMemory {
    /// An all-clear must be one that could be given now. An alert may rest on tips that look alike, but on no history.
    fn bears_out(&self, rule: &Rule, sensor: SensorId, alert: &Alert) -> bool {
        let is_down = |sensor| self.low.contains(sensor) && !self.high.contains_key(sensor);
        let may_be_high = |sensor| self.is_high(sensor) || self.gauges[sensor].may_be_high;
        match (alert.clears, rule.agree) {
            (Some(_), None) => is_down(&sensor),
            (Some(_), Some(agree)) => rule.gauges.keys().filter(|it| !is_down(it)).count() < agree,
            (None, _) => alert.gauges.iter().all(|(sensor, _)| may_be_high(sensor)),
        }
    }

    /// A gauge that is only kept high for safety says nothing of a later alert.
    fn is_high(&self, sensor: &SensorId) -> bool {
        self.high.get(sensor).is_some_and(|high| !high.has_fallen)
    }

    /// Whether the gauge's last reading is no copy, and has this figure.
    fn gives(&self, sensor: SensorId, Millionths(figure): Millionths) -> bool {
        let Gauge { tracks, sure_figures: (least, most), .. } = &self.gauges[&sensor];
        !tracks.present.is_doubted && (*least..=*most).contains(&figure)
    }

    /// A flood that is dated after a reading says nothing of that one's alert.
    fn is_high_after(&self, sensor: SensorId, at: Moment) -> bool {
        self.high.get(&sensor).is_some_and(|high| high.is_history(at))
    }
}
