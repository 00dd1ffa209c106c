//! Puts the records together, and holds them against the promises and the scenario's expectations.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_proof::{NodeId, SensorId};

use super::spans::Spans;
use super::timeline::{Timeline, samples_after};
use super::timing::Timing;
use super::waits::{Waits, percentile, percentiles, tenths};
use super::{Followers, Mark, NodeCost, Promises, Readings, Recovery, Report, Routers, Second};
use crate::check::identity;
use crate::network::Offered;
use crate::plan::Plan;
use crate::record::{
    Cost, Fate, Firing, Followed, Last, Millis, NEVER_MS, NodeRecord, Promise, Record, Violation, Violations,
};
use crate::scenario::Scenario;

/// A drill whose events come later than both of these has not played its scenario. Starting hundreds of nodes takes a while.
const EVENTS_LATE_MS_MAX: f64 = 3000.0;
const EVENTS_LATE_SHARE_MAX: f64 = 0.05;

/// Judges a drill by the records of all its machines. A missing record fails it.
pub fn judge(scenario: &Scenario, records: &[Record]) -> Report {
    let mut drill = Drill::gather(scenario, records);
    drill.check_whole();
    drill.check_logs();
    drill.check_lasts();
    drill.check_followers();
    let mut report = drill.measure();
    drill.check_expectations(&report);
    let violations = drill.violations.0;
    let held = |promise| violations.iter().all(|violation| violation.promise != Some(promise));
    report.promises = Promises {
        certified: held(Promise::Certified),
        durable: held(Promise::Durable),
        one_order: held(Promise::OneOrder),
        one_payload: held(Promise::OnePayload),
        sensor_order: held(Promise::SensorOrder),
        no_forgery: held(Promise::NoForgery),
        timely: held(Promise::Timely),
    };
    let tell =
        |Violation { promise, what }| format!("{}: {what}", Option::map_or(promise, "drill", Promise::name));
    report.passed = violations.is_empty();
    report.violations = violations.into_iter().map(tell).collect();
    report
}

/// The evidence of all machines.
struct Drill<'a> {
    scenario: &'a Scenario,
    records: &'a [Record],
    nodes: BTreeMap<NodeId, &'a NodeRecord>,
    sensors: BTreeMap<SensorId, &'a [Fate]>,
    timeline: Timeline,
    excused: Spans,
    violations: Violations,
}

impl<'a> Drill<'a> {
    fn gather(scenario: &'a Scenario, records: &'a [Record]) -> Self {
        let mut violations = Violations::default();
        for Violation { promise, what } in records.iter().flat_map(|record| &record.violations) {
            violations.add(*promise, what.clone());
        }
        let nodes = records.iter().flat_map(|record| &record.nodes).map(|(&node, record)| (node, record));
        let sensors = records.iter().flat_map(|record| &record.sensors);
        let sensors: BTreeMap<_, _> = sensors.map(|(&sensor, fates)| (sensor, &fates[..])).collect();
        let excused =
            scenario.expect.excuse.iter().map(|[from, to]| (from * 1e3) as Millis..(to * 1e3) as Millis);
        Self {
            scenario,
            records,
            nodes: nodes.collect(),
            timeline: Timeline::new(sensors.values().copied().flatten().copied().collect()),
            sensors,
            excused: excused.collect(),
            violations,
        }
    }

    /// The records must be of this drill, cover each correct node once, and show every event.
    fn check_whole(&mut self) {
        let drill = identity(self.scenario);
        if let Some(other) = self.records.iter().find(|record| record.drill != drill) {
            self.violations.add(None, format!("a record is of {}, not of {drill}", other.drill));
        }
        let plan = Plan::new(self.scenario, None);
        let correct = plan.finishers().len();
        let recorded: usize = self.records.iter().map(|record| record.nodes.len()).sum();
        if (recorded, self.nodes.len()) != (correct, correct) {
            let what =
                format!("{recorded} records of {} nodes, where {correct} are correct", self.nodes.len());
            self.violations.add(None, what);
        }
        let firings = self.records.iter().flat_map(|record| &record.firings);
        let fired: BTreeSet<_> = firings.filter(|firing| firing.nodes > 0).map(|firing| firing.id).collect();
        for (_, firing) in (0..).zip(plan.describe()).filter(|(id, _)| !fired.contains(id)) {
            self.violations.add(None, format!("{firing} never fired"));
        }
    }

    /// Each machine has held its own evidence against the log that its nodes ended with. So if all
    /// nodes end with one log, all evidence agrees.
    fn check_logs(&mut self) {
        let longest = self.nodes.iter().max_by_key(|(_, record)| record.size());
        let Some((fullest, full)) = longest else { return };
        let size = full.size().unwrap_or(0).max(self.timeline.size_before(NEVER_MS));
        for (node, record) in &self.nodes {
            if record.size() != Some(size) {
                let served = record
                    .size()
                    .map_or("never answered, and holds none".into(), |own| format!("ends with {own}"));
                self.violations.add(Promise::Durable, format!("node {node} {served} of {size} entries"));
            } else if record.root != full.root {
                self.violations
                    .add(Promise::OneOrder, format!("nodes {node} and {fullest} end with different logs"));
            }
            for absence in record.absences.iter().filter(|absence| absence.restarted) {
                let saved = self.timeline.size_before(absence.until);
                if let Some(first) = samples_after(record, absence).first().filter(|first| first.size < saved)
                {
                    let what =
                        format!("node {node} came back serving {} of {saved} saved entries", first.size);
                    self.violations.add(Promise::Durable, what);
                }
            }
        }
    }

    /// An honest sensor's numbers count from 1, so the reading after a number has that place among its fates.
    fn check_lasts(&mut self) {
        for &Last { asked, sensor, number } in self.records.iter().flat_map(|record| &record.lasts) {
            let next = self.sensors.get(&sensor).and_then(|fates| fates.get(number as usize));
            if let Some(Fate { saved, .. }) = next.filter(|next| next.saved < asked) {
                let what = format!(
                    "sensor {sensor}'s last number was given as {number} at {asked} ms, though the next was saved at {saved} ms"
                );
                self.violations.add(Promise::Durable, what);
            }
        }
    }

    /// A view that is proved complete must take in all that was saved by then.
    fn check_followers(&mut self) {
        let (all, due) = (self.followers(), self.scenario.load.followers);
        if all.len() != due {
            self.violations.add(None, format!("{} of {due} followers have reported", all.len()));
        }
        for view in all.iter().flat_map(|follower| &follower.views) {
            if let Some(at) = view.complete_at.filter(|&at| view.next < self.timeline.size_before(at).into())
            {
                let what = format!("a follower took {} entries for all that was saved at {at} ms", view.next);
                self.violations.add(Promise::Durable, what);
            }
        }
    }

    fn followers(&self) -> Vec<&'a Followed> {
        self.records.iter().flat_map(|record| &record.followers).collect()
    }

    fn check_expectations(&mut self, report: &Report) {
        let Readings { signed, saved, .. } = report.readings;
        if saved < signed {
            self.violations
                .add(Promise::Timely, format!("{} of {signed} readings were never saved", signed - saved));
        } else if signed == 0 {
            self.violations.add(None, "no honest reading was signed".into());
        }
        let (expect, followers) = (&self.scenario.expect, report.followers);
        let timely = Some(Promise::Timely);
        let events_late_ms_max = EVENTS_LATE_MS_MAX.max(self.scenario.seconds * 1e3 * EVENTS_LATE_SHARE_MAX);
        let limits = [
            (timely, "saved_ms.p99", report.saved_ms.p99.into(), expect.p99_ms),
            (timely, "seen_ms.p99", report.seen_ms.p99.into(), expect.p99_ms),
            (timely, "seen_ms.p99", report.seen_ms.p99.into(), expect.seen_p99_ms),
            (timely, "worst_p99_ms", report.worst_p99_ms.into(), expect.worst_p99_ms),
            (timely, "longest_stall_ms", report.longest_stall_ms.into(), expect.stall_ms),
            (
                timely,
                "recovery.resume_ms",
                report.recovery.map_or(0, |it| it.resume_ms).into(),
                expect.resume_ms,
            ),
            (
                timely,
                "recovery.drain_ms",
                report.recovery.map_or(0, |it| it.drain_ms).into(),
                expect.drain_ms,
            ),
            (timely, "saved_ms.max", report.saved_ms.max.into(), expect.longest_ms),
            (
                None,
                "view_age_ms.max",
                report.view_age_ms.map_or(0, |ages| ages.max).into(),
                expect.view_age_ms,
            ),
            (
                timely,
                "followers.reached_ms.p99",
                followers.map_or(0, |it| it.reached_ms.p99).into(),
                expect.followed_p99_ms,
            ),
            (
                None,
                "followers.kbit_per_s",
                followers.map_or(0.0, |it| it.kbit_per_s),
                expect.follower_kbit_per_s,
            ),
            (timely, "lying_home_ms", report.lying_home_ms.into(), expect.lying_home_ms),
            (
                None,
                "link_bytes_per_reading",
                report.link_bytes_per_reading.unwrap_or(0.0),
                expect.link_bytes_per_reading,
            ),
            (None, "events_late_ms", report.events_late_ms.into(), Some(events_late_ms_max)),
            (None, "backhaul_mbit_max", report.backhaul_mbit_max.unwrap_or(0.0), expect.backhaul_mbit),
            (None, "catch_up_s_max", report.catch_up_s_max.unwrap_or(0.0), expect.catch_up_s),
            (None, "node.rss_mb_max", report.node.rss_mb_max, expect.rss_mb),
            (None, "node.sent_kb_per_s", report.node.sent_kb_per_s, expect.sent_kb_per_s),
            (None, "node.cpu_ms_per_s", report.node.cpu_ms_per_s, expect.cpu_ms_per_s),
            (None, "node.disk_kb_per_s", report.node.disk_kb_per_s, expect.disk_kb_per_s),
        ];
        for (promise, key, figure, limit) in limits {
            if let Some(limit) = limit.filter(|&limit| figure > limit) {
                self.violations.add(promise, format!("{key} is {figure}, over the limit of {limit}"));
            }
        }
    }

    /// The report's figures, with the verdicts still to come.
    fn measure(&self) -> Report {
        let Scenario { name, nodes, seed, load, expect, .. } = self.scenario;
        let seconds = self.scenario.duration().as_secs_f64();
        let (mut saved_waits, mut seen_waits) = self.waits(seconds.ceil() as usize);
        let saved_ms = saved_waits.percentiles();
        let (signed, saved) = (self.timeline.signed(), self.timeline.saved_before(NEVER_MS));
        let catch_ups =
            self.nodes.values().filter_map(|node| self.timeline.longest_catch_up(node, &self.excused));
        let link_bytes: f64 = self.records.iter().map(|record| record.link_bytes as f64).sum();
        let mut view_ages = Vec::from_iter(self.records.iter().flat_map(|record| &record.view_ages).copied());
        Report {
            name: name.clone(),
            kind: "drill".into(),
            nodes: *nodes,
            sensors: load.sensors,
            seconds,
            seed: *seed,
            overridden: self.scenario.overridden.clone(),
            notes: Vec::new(),
            passed: false,
            readings: Readings { signed, saved, per_s: tenths(saved as f64 / seconds) },
            saved_ms,
            seen_ms: seen_waits.percentiles(),
            breakdown: None,
            worst_p99_ms: saved_waits.worst_p99().max(seen_waits.worst_p99()),
            longest_stall_ms: self.timeline.longest_stall(&self.excused),
            lying_home_ms: saved_ms.p99.saturating_sub(self.p99_at_correct_homes()),
            link_bytes_per_reading: load.link.map(|_| tenths(link_bytes / signed.max(1) as f64)),
            view_age_ms: (load.gates > 0).then(|| percentiles(&mut view_ages)),
            followers: (load.followers > 0).then(|| {
                Followers::measure(&self.followers(), &self.sensors, (seconds * 1e3) as Millis, &self.excused)
            }),
            host_cpu_busy: self.records.iter().map(|record| record.host_cpu_busy).fold(0.0, f64::max),
            cores_per_node: self.records.iter().filter_map(|record| record.cores_per_node).reduce(f64::min),
            events_late_ms: self.records.iter().map(|record| record.events_late).max().unwrap_or(0),
            node: self.node_cost(),
            backhaul_mbit_max: self.backhaul_mbit_max(|offered| offered.bytes),
            backhaul_dropped_mbit_max: self.backhaul_mbit_max(|offered| offered.dropped_bytes),
            routers: Routers::measure(self.records.iter().map(|record| record.routing)),
            catch_up_s_max: catch_ups.max().map(|time| f64::from(time) / 1e3),
            recovery: expect
                .quorum_at
                .map(|at| Recovery::measure(self.sensors.values().copied().flatten(), (at * 1e3) as Millis)),
            faults: self.faults(),
            promises: Promises::default(),
            violations: Vec::new(),
            expect_p99_ms: expect.p99_ms.map(|limit| limit as Millis),
            excuse: expect.excuse.clone(),
            marks: self.marks(),
            series: self.series(&mut saved_waits, &mut seen_waits),
            timing: Timing::measure(self.scenario, self.records),
        }
    }

    /// The waits to be saved, placed at the sensor, and the waits to be seen, placed at the node.
    fn waits(&self, seconds: usize) -> (Waits, Waits) {
        let (mut saved, mut seen) = (Waits::new(seconds), Waits::new(seconds));
        let place = |node: usize| node as f64 / self.scenario.nodes as f64;
        for (&sensor, fates) in &self.sensors {
            for fate in *fates {
                let wait = Spans::default().outside(fate.due, fate.saved);
                saved.add(fate.due, place(self.scenario.home(sensor.index())), wait, &self.excused);
            }
        }
        let fates = self.sensors.values().copied().collect::<Vec<_>>().concat();
        for (&node, record) in self.nodes.iter().filter(|(_, record)| record.watched) {
            seen.add_seen(record, place(node.index()), &fates, &self.timeline, &self.excused);
        }
        (saved, seen)
    }

    /// The p99 of the waits to be saved, among the sensors whose own node is correct.
    fn p99_at_correct_homes(&self) -> Millis {
        let home = |sensor: &SensorId| NodeId(self.scenario.home(sensor.index()) as u16);
        let sensors = self.sensors.iter().filter(|(sensor, _)| self.nodes.contains_key(&home(sensor)));
        let fates = sensors.flat_map(|(_, fates)| *fates).filter(|fate| !self.excused.contains(fate.due));
        percentile(
            &mut Vec::from_iter(fates.map(|fate| Spans::default().outside(fate.due, fate.saved))),
            0.99,
        )
    }

    fn node_cost(&self) -> NodeCost {
        let costs = || self.nodes.values().map(|node| &node.cost);
        let all = sum(costs());
        let most = |bytes: fn(&Cost) -> u64| costs().map(|cost| cost.per_s(bytes(cost))).fold(0.0, f64::max);
        NodeCost {
            cpu_ms_per_s: tenths(all.per_s(all.cpu_us) / 1e3),
            rss_mb_max: tenths(all.rss_bytes_max as f64 / 1e6),
            sent_kb_per_s: tenths(all.per_s(all.sent_bytes) / 1e3),
            sent_kb_per_s_max: tenths(most(|cost| cost.sent_bytes) / 1e3),
            sent_packets_per_s: tenths(all.per_s(all.sent_packets)),
            uplink_dropped_kb_per_s: tenths(all.per_s(all.uplink_dropped_bytes) / 1e3),
            uplink_dropped_kb_per_s_max: tenths(most(|cost| cost.uplink_dropped_bytes) / 1e3),
            downlink_dropped_kb_per_s: tenths(all.per_s(all.downlink_dropped_bytes) / 1e3),
            disk_kb_per_s: tenths(all.per_s(all.disk_bytes) / 1e3),
        }
    }

    fn backhaul_mbit_max(&self, bytes: fn(&Offered) -> u64) -> Option<f64> {
        let sum =
            |place| self.records.iter().filter_map(|it| it.backhauls.get(place)).map(bytes).sum::<u64>();
        let most = (0..self.records.iter().map(|it| it.backhauls.len()).max()?).map(sum).max()?;
        Some((most as f64 * 8e-3 / self.scenario.seconds).round() / 1e3)
    }

    /// Every act and event of the scenario is listed, so that one which found no occasion shows as 0.
    fn faults(&self) -> BTreeMap<String, u64> {
        let acts = self.scenario.liars.iter().flat_map(|group| &group.act).map(|act| act.name());
        let events = self.scenario.events.iter().map(|event| event.effect.name());
        let mut faults: BTreeMap<_, _> = acts.chain(events).map(|name| (name.to_owned(), 0)).collect();
        for (name, count) in self.records.iter().flat_map(|record| &record.faults) {
            let total: &mut u64 = faults.entry(name.clone()).or_default();
            *total = total.saturating_add(*count);
        }
        faults
    }

    fn marks(&self) -> Vec<Mark> {
        let mut marks = BTreeMap::new();
        for Firing { id, what, at, until, nodes } in self.records.iter().flat_map(|record| &record.firings) {
            let (at_s, until_s) = (f64::from(*at) / 1e3, f64::from(*until) / 1e3);
            let blank = || Mark { what: what.clone(), at_s, until_s, nodes: 0 };
            let mark = marks.entry((at, id)).or_insert_with(blank);
            mark.nodes = mark.nodes.saturating_add(*nodes);
        }
        marks.into_values().collect()
    }

    fn series(&self, saved: &mut Waits, seen: &mut Waits) -> Vec<Second> {
        let measured = self.records.iter().map(|record| record.seconds.len()).max().unwrap_or(0);
        let seconds = measured.max(self.scenario.duration().as_secs_f64().ceil() as usize);
        let saved_before = |second: usize| self.timeline.saved_before(second as Millis * 1000);
        let measure = |second: usize| {
            let cost = sum(self.records.iter().filter_map(|record| record.seconds.get(second)));
            Second {
                second: second as u32,
                signed: saved.second(second).len(),
                saved: saved_before(second + 1) - saved_before(second),
                saved_p50_ms: percentile(saved.second(second), 0.5),
                saved_p99_ms: percentile(saved.second(second), 0.99),
                seen_p99_ms: percentile(seen.second(second), 0.99),
                sent_kb_per_s: tenths(cost.per_s(cost.sent_bytes) / 1e3),
                cpu_ms_per_s: tenths(cost.per_s(cost.cpu_us) / 1e3),
                rss_mb_max: tenths(cost.rss_bytes_max as f64 / 1e6),
                nodes_up: (cost.up_us as f64 / 1e6).round() as u32,
            }
        };
        (0..seconds).map(measure).collect()
    }
}

fn sum<'a>(costs: impl Iterator<Item = &'a Cost>) -> Cost {
    let mut total = Cost::default();
    costs.for_each(|cost| total.add(cost));
    total
}
