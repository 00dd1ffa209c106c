//! Where the time went, by the [trace](crate::trace) of the correct nodes.

mod dismissals;
mod rounds;
mod series;
mod table;
mod ways;

use serde::{Deserialize, Serialize};

pub use self::dismissals::{Dismissal, Dismissed};
use self::rounds::Rounds;
pub use self::rounds::{Last, PhaseTimes, Shares};
pub use self::series::{KindBytes, Storm, TracedSecond};
pub use self::ways::Legs;
use super::waits::tenths;
use crate::record::Record;
use crate::scenario::Scenario;
use crate::trace::Trace;

/// The tables that `--timing` prints. All cover the load, and leave the liars out.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// The rounds that began under load.
    pub rounds: usize,
    /// Those of them in which a slot was given up.
    pub rounds_with_nil: usize,
    /// When the nodes were through each phase of a round.
    pub phases: Vec<PhaseTimes>,
    /// How the first nine tenths of the nodes to seal a round had spent it.
    pub shares: Shares,
    /// The same in the slowest tenth of the rounds.
    pub slow_shares: Shares,
    /// The last tenth of the nodes to seal each round.
    pub last: Last,
    /// The way of the readings around the median wait.
    pub typical_reading: Legs,
    /// The way of the slowest hundredth.
    pub slowest_readings: Legs,
    /// The authors that were dismissed, in order.
    pub dismissals: Vec<Dismissal>,
    /// What was sent, with the most across the valley's middle first.
    pub bytes: Vec<KindBytes>,
    /// The worst two seconds of that traffic across the middle.
    pub storm: Storm,
    /// The time that their hosts withheld from the median machine, and from the worst.
    pub stolen_percent: [f64; 2],
    /// Numbers of milliseconds, each with the percentage of the nodes' timers that were served at least so late.
    pub timers_late: Vec<(u32, f64)>,
    /// The load second by second.
    pub series: Vec<TracedSecond>,
}

impl Timing {
    pub(super) fn measure(scenario: &Scenario, records: &[Record]) -> Option<Self> {
        let mut trace = Trace::default();
        records.iter().for_each(|record| trace.merge(&record.trace));
        let rounds = Rounds::new(&trace, scenario);
        rounds.loaded().next()?;
        let dismissals = dismissals::list(&trace, scenario, records);
        let series = series::seconds(&trace, scenario, &rounds, &dismissals);
        let [typical_reading, slowest_readings] = ways::legs(&trace, scenario, records, &rounds);
        let total = series::total(&trace, scenario);
        let [shares, slow_shares] = rounds.shares();
        let mut stolen = Vec::from_iter(records.iter().map(|it| tenths(100.0 * it.host_cpu_stolen)));
        stolen.sort_by(f64::total_cmp);
        Some(Self {
            rounds: rounds.loaded().count(),
            rounds_with_nil: rounds.loaded().filter(|round| round.trace.has_nil).count(),
            phases: rounds.phases(),
            shares,
            slow_shares,
            last: rounds.last(scenario, records),
            typical_reading,
            slowest_readings,
            dismissals,
            bytes: series::kinds(&total, scenario.seconds.ceil()),
            timers_late: series::lateness(&total),
            storm: Storm::find(&series, scenario),
            stolen_percent: [stolen[stolen.len() / 2], stolen[stolen.len() - 1]],
            series,
        })
    }
}
