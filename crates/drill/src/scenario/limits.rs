//! The values that a scenario may hold. Nothing later checks them again.

use std::ops::RangeInclusive;

use super::{Choice, Effect, Event, Link, Scenario, ScenarioError, Stalling, Weather};
use crate::plan::Plan;

type Checked = Result<(), ScenarioError>;

const SECONDS: RangeInclusive<f64> = 0.0..=1e6;
const MILLISECONDS: RangeInclusive<f64> = 0.0..=1e9;
const PERIOD_MS: RangeInclusive<f64> = 1.0..=1e9;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
/// The last receipts must come within the 120 s that a valley has to settle.
const RECEIPT_INTERVAL_MS_MAX: f64 = 100_000.0;

impl Scenario {
    /// Refuses values that make no sense, and more than f liars.
    pub fn validate(&self) -> Checked {
        within("nodes", self.nodes as f64, 4.0..=4096.0)?;
        within("founders", self.founders() as f64, 4.0..=self.nodes as f64)?;
        within("seconds", self.seconds, 0.001..=*SECONDS.end())?;
        self.validate_load()?;
        self.validate_link()?;
        self.validate_liars()?;
        let needs_backhaul = self.expect.backhaul_mbit.is_some();
        within("sites", self.network.sites as f64, 1.0 + f64::from(needs_backhaul)..=self.nodes as f64)?;
        within("named_share", self.named_share.unwrap_or(1.0), 0.0..=1.0)?;
        if let Some(shares) = &self.site_shares {
            let sites = self.network.sites as f64;
            within("the number of site_shares", shares.len() as f64, sites..=sites)?;
            shares.iter().try_for_each(|&share| within("site_shares", share as f64, 1.0..=4096.0))?;
            within("the sum of site_shares", shares.iter().sum::<usize>() as f64, 1.0..=self.nodes as f64)?;
        }
        validate_weather(&self.network)?;
        self.events.iter().try_for_each(|event| validate_event(event, &self.network))?;
        self.stalls.iter().try_for_each(validate_stalling)?;
        within("the sum of the stalls' shares", self.stalls.iter().map(|it| it.share).sum(), 0.0..=0.95)?;
        self.validate_sizes()?;
        let expect = &self.expect;
        let limits = [
            expect.p99_ms,
            expect.seen_p99_ms,
            expect.worst_p99_ms,
            expect.catch_up_s,
            expect.rss_mb,
            expect.sent_kb_per_s,
            expect.cpu_ms_per_s,
            expect.disk_kb_per_s,
            expect.stall_ms,
            expect.resume_ms,
            expect.drain_ms,
            expect.longest_ms,
            expect.lying_home_ms,
            expect.link_bytes_per_reading,
            expect.view_age_ms,
            expect.followed_p99_ms,
            expect.follower_kbit_per_s,
            expect.backhaul_mbit,
        ];
        match (expect.quorum_at, expect.resume_ms.or(expect.drain_ms)) {
            (None, Some(_)) => {
                Err(ScenarioError::Invalid("`resume_ms` and `drain_ms` need `quorum_at`".into()))
            }
            (at, _) => within("quorum_at", at.unwrap_or_default(), SECONDS),
        }?;
        limits.into_iter().flatten().try_for_each(|limit| within("an expected limit", limit, 0.0..=1e12))?;
        expect.excuse.iter().try_for_each(|&[from, to]| {
            within("the start of an excuse", from, SECONDS)?;
            within("the end of an excuse", to, from..=*SECONDS.end())
        })
    }

    fn validate_load(&self) -> Checked {
        let load = &self.load;
        within("sensors", load.sensors as f64, 1.0..=1e6)?;
        within("period_ms", load.period_ms as f64, PERIOD_MS)?;
        within("values", load.values as f64, 1.0..=16.0)?;
        let needs_followers = self.expect.followed_p99_ms.or(self.expect.follower_kbit_per_s).is_some();
        within("followers", load.followers as f64, f64::from(needs_followers)..=1e5)?;
        within("gates", load.gates as f64, f64::from(self.expect.view_age_ms.is_some())..=1e5)?;
        within("lying_sensors", load.lying_sensors as f64, 0.0..=load.sensors as f64)?;
        within(
            "greedy_sensors",
            load.greedy_sensors as f64,
            0.0..=(load.sensors - load.lying_sensors) as f64,
        )?;
        load.hot.map_or(Ok(()), |hot| {
            within("hot.sensors", hot.sensors as f64, 0.0..=load.sensors as f64)?;
            within("hot.period_ms", hot.period_ms as f64, PERIOD_MS)
        })
    }

    fn validate_link(&self) -> Checked {
        match (self.load.link, self.expect.link_bytes_per_reading) {
            (None, None) => Ok(()),
            (None, Some(_)) => {
                Err(ScenarioError::Invalid("`link_bytes_per_reading` needs `[load.link]`".into()))
            }
            (Some(link @ Link { jitter_ms, loss, loss_burst, .. }), _) => {
                within(
                    "receipt_interval_ms",
                    link.receipt_interval_ms as f64,
                    0.0..=RECEIPT_INTERVAL_MS_MAX,
                )?;
                let delay_ms = link.delays_ms();
                validate_weather(&Weather { delay_ms, jitter_ms, loss, loss_burst, ..Weather::default() })
            }
        }
    }

    /// Each roster must bear its own liars.
    fn validate_sizes(&self) -> Checked {
        if !self.resizes() {
            return Ok(());
        }
        let invalid = |why: String| Err(ScenarioError::Invalid(why));
        let sized = self.events.iter().filter(|event| event.effect.resizes()).map(|event| event.nodes);
        if sized.clone().any(|it| it == Choice::UpToF)
            || sized.chain(self.liars.iter().map(|group| group.nodes)).any(Choice::is_aimed)
        {
            return invalid(
                "where sites are vacant, choose liars, `add` and `remove` by count, share or reach".into(),
            );
        }
        if self.load.link.is_some() {
            return invalid("radio gauges need a node at every site".into());
        }
        let plan = Plan::new(self, None);
        for sites in plan.rosters() {
            let (nodes, liars) =
                (sites.len(), sites.iter().filter(|it| plan.liars()[it.index()].is_some()).count());
            within("the size of a roster", nodes as f64, self.lanes.unwrap_or(0).max(4).into()..=4096.0)?;
            if liars > (nodes - 1) / 3 {
                return invalid(format!("one roster has {liars} liars among only {nodes} nodes"));
            }
        }
        Ok(())
    }

    fn validate_liars(&self) -> Checked {
        let (nodes, f) = (self.nodes, self.faults());
        let mut liars = 0usize;
        for group in &self.liars {
            within("from", group.from, SECONDS)?;
            if group.act.is_empty() {
                return Err(ScenarioError::Invalid("a group of liars needs at least one act".into()));
            }
            liars = liars.saturating_add(group.nodes.count(nodes, f.saturating_sub(liars)));
        }
        if liars > f {
            return Err(ScenarioError::Invalid(format!("{liars} liars, but {nodes} nodes bear at most {f}")));
        }
        Ok(())
    }
}

fn validate_weather(weather: &Weather) -> Checked {
    let [near, far] = weather.delay_ms;
    within("the first of delay_ms", near, MILLISECONDS)?;
    within("the second of delay_ms", far, near..=*MILLISECONDS.end())?;
    within("jitter_ms", weather.jitter_ms, MILLISECONDS)?;
    within("loss", weather.loss, SHARE)?;
    within("loss_burst", weather.loss_burst, 1.0..=1e6)?;
    within("duplicate", weather.duplicate, SHARE)?;
    within("corrupt", weather.corrupt, SHARE)?;
    within("downlink_queue_ms", weather.downlink_queue_ms, MILLISECONDS)?;
    let cap = |key, mbit| if mbit == 0.0 { Ok(()) } else { within(key, mbit, 1e-6..=1e6) };
    within("backhaul_queue_ms", weather.backhaul_queue_ms, MILLISECONDS)?;
    within("neighbours", weather.neighbours.unwrap_or(1).into(), 1.0..=4096.0)?;
    cap("backhaul_mbit", weather.backhaul_mbit)?;
    if weather.backhaul_mbit > 0.0 && weather.sites < 2 {
        return Err(ScenarioError::Invalid("`backhaul_mbit` needs two `sites` or more".into()));
    }
    cap("uplink_mbit", weather.uplink_mbit)?;
    cap("downlink_mbit", weather.downlink_mbit.unwrap_or_default())
}

fn validate_stalling(&Stalling { share, ms: [least, most], reach: [from, to] }: &Stalling) -> Checked {
    within("the share of stalls", share, 1e-6..=1.0)?;
    within("the shortest stall", least, 0.1..=1e6)?;
    within("the longest stall", most, least..=1e6)?;
    within("the start of the stalls' reach", from, SHARE)?;
    within("the end of the stalls' reach", to, from..=1.0)
}

fn validate_event(event: &Event, usual: &Weather) -> Checked {
    within("at", event.at, SECONDS)?;
    within("for", event.lasts.unwrap_or_default(), SECONDS)?;
    within("every", event.every.unwrap_or_default(), SECONDS)?;
    within("times", event.times.unwrap_or(1).into(), 1.0..=1e5)?;
    match (event.every, event.times) {
        (Some(_), None) | (None, Some(2..)) => {
            let (name, at) = (event.effect.name(), event.at);
            Err(ScenarioError::Invalid(format!("the `{name}` at {at} s needs both `every` and `times`")))
        }
        _ => match event.effect {
            effect if effect.changes_roster() && event.lasts.is_some() => Err(ScenarioError::Invalid(
                format!("`{}` is never undone, so it takes no `for`", effect.name()),
            )),
            Effect::RollBack { age } => within("age", age, SECONDS),
            Effect::CutLinks { share } => within("share", share, SHARE),
            Effect::Weather(change) => validate_weather(&change.applied_to(usual)),
            Effect::Surge { factor } => within("factor", factor, 0.001..=1000.0),
            Effect::SlowDisk { sync_ms } => within("sync_ms", sync_ms, MILLISECONDS),
            Effect::Clock { skew_s } => within("skew_s", skew_s, -1e10..=1e10),
            _ => Ok(()),
        },
    }
}

fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Checked {
    if range.contains(&value) {
        return Ok(());
    }
    let (least, most) = range.into_inner();
    Err(ScenarioError::Invalid(format!("{key} is {value}, but must be from {least} to {most}")))
}
