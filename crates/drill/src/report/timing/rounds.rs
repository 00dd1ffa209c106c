//! When the nodes were through each phase of a round, how they spent it, and which of them were last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_proof::NodeId;

use crate::record::{Millis, Record, millis};
use crate::report::percentile;
use crate::report::waits::tenths;
use crate::scenario::Scenario;
use crate::trace::{Moment, Passage, Phase, RoundTrace, Trace, WHOLE};

/// How many nodes, sites and machines are named among the last.
const NAMED_MAX: usize = 4;

/// The time from a round's first shard until half of the nodes were through a phase, two thirds, 90%, and the last.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PhaseTimes {
    /// The phase.
    pub phase: Phase,
    /// The nodes that were seen to go through it. One that sends its vote to nobody is not.
    pub nodes: u32,
    /// The medians over all rounds.
    pub median_ms: [Millis; 4],
    /// The medians over the tenth of the rounds that took longest to seal.
    pub slow_ms: [Millis; 4],
}

/// How the protocol's thread spent the time from a round's first shard to its seal, in percent.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    /// Running, but for sending.
    pub computing: f64,
    /// Handing datagrams to the kernel.
    pub sending: f64,
    /// Ready to run, with no core.
    pub core_wait: f64,
    /// Asleep until a peer, a timer or another thread wakes it.
    pub peer_wait: f64,
    /// Meanwhile other threads were in syncs for this share of the time.
    pub syncing: f64,
    /// The share of the nodes that asked for shards.
    pub asked: f64,
}

/// The last tenth of the nodes to seal each round.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Last {
    /// How they had spent the round.
    pub shares: Shares,
    /// How much later than the median node they first saw it, on average.
    pub began_later_ms: Moment,
    /// The nodes that were most often among them, each with its percentage of all such places.
    pub nodes: Vec<(u16, f64)>,
    /// The same for the network's sites.
    pub sites: Vec<(u16, f64)>,
    /// The same for the machines, each named by its first correct node, and the percentage of its time that its host withheld.
    pub machines: Vec<(u16, f64, f64)>,
}

/// The rounds in order.
pub(super) struct Rounds<'a> {
    pub(super) all: Vec<Round<'a>>,
    load_end: Moment,
    /// The slowest tenth under load took so long, or longer.
    slow: Millis,
}

pub(super) struct Round<'a> {
    pub(super) trace: &'a RoundTrace,
    pub(super) began: Moment,
    /// The log's size after it, as far as is known.
    pub(super) size: u64,
    pub(super) entries: u64,
    /// In the order in which they sealed it.
    passages: Vec<&'a Passage>,
}

impl<'a> Rounds<'a> {
    pub(super) fn new(trace: &'a Trace, scenario: &Scenario) -> Self {
        let (mut all, mut size) = (Vec::new(), 0);
        for trace in trace.rounds.values() {
            let mut passages = Vec::from_iter(&trace.passages);
            passages.sort_by_key(|it| it.began);
            // The very first may be on a machine whose clock is ahead.
            let Some(began) = passages.get(passages.len() / 100).map(|it| it.began) else { continue };
            passages.sort_by_key(|it| it.at(Phase::Sealed));
            let entries = trace.size.saturating_sub(size);
            size += entries;
            all.push(Round { trace, began, size, entries, passages });
        }
        let mut rounds = Self { all, load_end: millis(scenario.duration()) as Moment, slow: 0 };
        let mut lengths = Vec::from_iter(rounds.loaded().filter_map(|it| it.median(Phase::Sealed)));
        rounds.slow = percentile(&mut lengths, 0.9);
        rounds
    }

    pub(super) fn loaded(&self) -> impl Iterator<Item = &Round<'a>> + Clone {
        self.all.iter().filter(|round| (0..self.load_end).contains(&round.began))
    }

    fn slowest(&self) -> impl Iterator<Item = &Round<'a>> + Clone {
        self.loaded().filter(|round| round.median(Phase::Sealed) >= Some(self.slow))
    }

    pub(super) fn phases(&self) -> Vec<PhaseTimes> {
        let measure = |phase| PhaseTimes {
            phase,
            nodes: percentile(&mut Vec::from_iter(self.loaded().map(|it| it.times(phase).len() as u32)), 0.5),
            median_ms: medians(self.loaded(), phase),
            slow_ms: medians(self.slowest(), phase),
        };
        Phase::ALL.map(measure).into()
    }

    /// Up to the 90%, in all rounds and in the slowest.
    pub(super) fn shares(&self) -> [Shares; 2] {
        [
            Shares::of(self.loaded().flat_map(|it| it.split().0)),
            Shares::of(self.slowest().flat_map(|it| it.split().0)),
        ]
    }

    pub(super) fn last(&self, scenario: &Scenario, records: &[Record]) -> Last {
        let last = || self.loaded().flat_map(|round| round.split().1);
        let later = self.loaded().flat_map(|round| {
            let mut began = Vec::from_iter(round.passages.iter().map(|it| it.began));
            let median = *began.select_nth_unstable(round.passages.len() / 2).1;
            round.split().1.iter().map(move |it| i64::from(it.began) - i64::from(median))
        });
        let machines = records.iter().filter_map(|it| Some((it.nodes.keys().next()?.0, it.host_cpu_stolen)));
        let machines = BTreeMap::from_iter(machines);
        let machine = |node: NodeId| machines.range(..=node.0).next_back().map_or(0, |(&first, _)| first);
        let stolen = |first| tenths(100.0 * machines.get(&first).unwrap_or(&0.0));
        Last {
            shares: Shares::of(last()),
            began_later_ms: (later.sum::<i64>() / last().count().max(1) as i64) as Moment,
            nodes: commonest(last().map(|it| it.node.0)),
            sites: commonest(last().map(|it| scenario.site_at(it.node.index()))),
            machines: Vec::from_iter(
                commonest(last().map(|it| machine(it.node)))
                    .into_iter()
                    .map(|(first, share)| (first, share, stolen(first))),
            ),
        }
    }
}

impl<'a> Round<'a> {
    /// When the median node was through a phase, from the round's beginning.
    pub(super) fn median(&self, phase: Phase) -> Option<Millis> {
        Some(self.times(phase)).filter(|it| !it.is_empty()).map(|mut it| percentile(&mut it, 0.5))
    }

    fn times(&self, phase: Phase) -> Vec<Millis> {
        let times = self.passages.iter().filter_map(|it| it.at(phase));
        times.map(|at| at.saturating_sub(self.began).max(0) as Millis).collect()
    }

    /// The first nine tenths to seal it, and the rest.
    fn split(&self) -> (&[&'a Passage], &[&'a Passage]) {
        self.passages.split_at((self.passages.len() * 9 / 10).max(1))
    }
}

impl Shares {
    fn of<'a>(passages: impl Iterator<Item = &'a &'a Passage>) -> Self {
        let (mut sums, mut time, mut asked, mut count) = ([0.0; 4], 0.0, 0.0, 0.0);
        for passage in passages {
            let took = f64::from(passage.phases[Phase::Sealed as usize]);
            sums.iter_mut()
                .zip(passage.shares)
                .for_each(|(sum, share)| *sum += took * f64::from(share) / WHOLE);
            (time, asked, count) = (time + took, asked + f64::from(passage.has_asked), count + 1.0);
        }
        let [computing, sending, core_wait, syncing] = sums.map(|sum| tenths(100.0 * sum / time.max(1.0)));
        let peer_wait = tenths((100.0 - computing - sending - core_wait).max(0.0));
        Self {
            computing,
            sending,
            core_wait,
            peer_wait,
            syncing,
            asked: tenths(100.0 * asked / f64::max(count, 1.0)),
        }
    }
}

fn medians<'a>(rounds: impl Iterator<Item = &'a Round<'a>>, phase: Phase) -> [Millis; 4] {
    let mut times = Vec::from_iter(rounds.map(|round| round.times(phase)).filter(|it| !it.is_empty()));
    [0.5, 2.0 / 3.0, 0.9, 1.0]
        .map(|share| percentile(&mut Vec::from_iter(times.iter_mut().map(|it| percentile(it, share))), 0.5))
}

/// The few that come most often, each with its percentage.
fn commonest(all: impl Iterator<Item = u16>) -> Vec<(u16, f64)> {
    let mut counts = BTreeMap::<_, u32>::new();
    all.for_each(|it| *counts.entry(it).or_default() += 1);
    let (total, mut counts) = (f64::from(counts.values().sum::<u32>()), Vec::from_iter(counts));
    counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    counts
        .into_iter()
        .take(NAMED_MAX)
        .map(|(it, count)| (it, tenths(100.0 * f64::from(count) / total)))
        .collect()
}
