//! The load second by second, and its bytes by kind.

use serde::{Deserialize, Serialize};

use super::dismissals::Dismissal;
use super::rounds::Rounds;
use crate::record::Millis;
use crate::report::percentile;
use crate::report::waits::tenths;
use crate::scenario::Scenario;
use crate::trace::{LATE_MS, Phase, Tally, Trace};

/// The first seconds of a load are not calm: the valley is waking.
const WAKING_S: usize = 2;

/// One second. Rounds belong to the second in which they began, and states are means over the nodes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TracedSecond {
    /// Its rounds.
    pub rounds: usize,
    /// Those that gave up a slot.
    pub rounds_with_nil: usize,
    /// The entries in the fullest.
    pub entries_max: u64,
    /// How long the median one took to seal.
    pub seal_ms: Millis,
    /// Authors dismissed.
    pub dismissals: usize,
    /// The round trip to the median peer.
    pub round_trip_ms: Millis,
    /// The patience with a silent author.
    pub patience_ms: Millis,
    /// The nodes that were slowing the log for a shared queue.
    pub throttled_percent: f64,
    /// The time by which rounds were put off for want of a processor.
    pub put_off_ms: Millis,
    /// The share of pushed shards that arrived.
    pub shard_yield: f64,
    /// The time in which the protocol's thread waited for a core.
    pub core_wait_percent: f64,
    /// What crossed the valley's middle, downstream and upstream.
    pub across_mbit: [f64; 2],
    /// The three kinds of which most crossed it, both ways together.
    pub most_across_mbit: Vec<(String, f64)>,
}

/// The bytes of one kind of message, with their share of the datagrams' headers, before any loss.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct KindBytes {
    /// The kind.
    pub kind: String,
    /// What a node sent.
    pub kb_per_s: f64,
    /// What all sent across the valley's middle, downstream and upstream.
    pub across_mbit: [f64; 2],
}

/// The traffic across the valley's middle, both ways together.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Storm {
    /// The median second before the first event or lie, or of the whole load if those come at once.
    pub calm_mbit: f64,
    /// The worst two seconds.
    pub worst_mbit: f64,
    /// The first of them.
    pub worst_at_s: usize,
    /// The worst over the calm.
    pub ratio: f64,
}

pub(super) fn seconds(
    trace: &Trace,
    scenario: &Scenario,
    rounds: &Rounds,
    dismissals: &[Dismissal],
) -> Vec<TracedSecond> {
    let mut begun = vec![Vec::new(); scenario.seconds.ceil() as usize];
    rounds.loaded().for_each(|round| begun[round.began as usize / 1000].push(round));
    let (mut all, blank) = (Vec::new(), Tally::default());
    for (second, rounds) in (0..).zip(begun) {
        let tally = trace.seconds.get(&second).unwrap_or(&blank);
        let (mean, kinds) = (|sum: f32| f64::from(sum / tally.seconds.max(1e-3)), kinds(tally, 1.0));
        all.push(TracedSecond {
            rounds: rounds.len(),
            rounds_with_nil: rounds.iter().filter(|it| it.trace.has_nil).count(),
            entries_max: rounds.iter().map(|it| it.entries).max().unwrap_or(0),
            seal_ms: percentile(
                &mut Vec::from_iter(rounds.iter().filter_map(|it| it.median(Phase::Sealed))),
                0.5,
            ),
            dismissals: dismissals.iter().filter(|it| it.at_ms / 1000 == second as Millis).count(),
            round_trip_ms: mean(tally.round_trip_ms) as Millis,
            patience_ms: mean(tally.patience_ms) as Millis,
            throttled_percent: tenths(100.0 * mean(tally.throttled)),
            put_off_ms: mean(tally.put_off_ms) as Millis,
            shard_yield: hundredths(mean(tally.shard_yield)),
            core_wait_percent: tenths(100.0 * mean(tally.core_wait)),
            across_mbit: [0, 1].map(|way| hundredths(kinds.iter().map(|it| it.across_mbit[way]).sum())),
            most_across_mbit: Vec::from_iter(
                kinds.into_iter().take(3).map(|it| (it.kind, hundredths(it.across_mbit.iter().sum()))),
            ),
        });
    }
    all
}

pub(super) fn total(trace: &Trace, scenario: &Scenario) -> Tally {
    let mut sum = Tally::default();
    trace.seconds.range(0..scenario.seconds.ceil() as i32).for_each(|(_, tally)| sum.add(tally, 1.0));
    sum
}

pub(super) fn lateness(tally: &Tally) -> Vec<(u32, f64)> {
    let from = |step: usize| f64::from(tally.late[step..].iter().sum::<f32>());
    (1..LATE_MS.len())
        .map(|step| (LATE_MS[step - 1], hundredths(100.0 * from(step) / from(0).max(1.0))))
        .collect()
}

/// With the most across the middle first.
pub(super) fn kinds(tally: &Tally, seconds: f64) -> Vec<KindBytes> {
    let measure = |(kind, &[within, down, up]): (&String, &[f32; 3])| KindBytes {
        kind: kind.clone(),
        kb_per_s: tenths(f64::from((within + down + up) / tally.seconds.max(1e-3)) / 1e3),
        across_mbit: [down, up].map(|bytes| hundredths(f64::from(bytes) * 8e-6 / seconds)),
    };
    let mut all = Vec::from_iter(tally.bytes.iter().map(measure));
    all.sort_by(|a, b| f64::total_cmp(&b.across_mbit.iter().sum(), &a.across_mbit.iter().sum()));
    all
}

impl Storm {
    pub(super) fn find(series: &[TracedSecond], scenario: &Scenario) -> Self {
        let rates = Vec::from_iter(series.iter().map(|it| it.across_mbit.iter().sum::<f64>()));
        let troubles = scenario.events.iter().map(|it| it.at).chain(scenario.liars.iter().map(|it| it.from));
        let before = rates.get(WAKING_S..troubles.fold(scenario.seconds, f64::min) as usize);
        let mut calm = before.filter(|it| !it.is_empty()).unwrap_or(&rates).to_vec();
        calm.sort_by(f64::total_cmp);
        let calm_mbit = hundredths(calm[calm.len() / 2]);
        let means = rates.windows(rates.len().min(2)).map(|it| it.iter().sum::<f64>() / it.len() as f64);
        let (worst_at_s, worst) = means.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        Self {
            calm_mbit,
            worst_mbit: hundredths(worst),
            worst_at_s,
            ratio: hundredths(worst / calm_mbit.max(0.01)),
        }
    }
}

fn hundredths(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}
