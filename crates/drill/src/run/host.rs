//! The machine that a drill runs on.

use rustix::thread::{CpuSet, sched_getaffinity};

/// The time that the cores which this process may use have spent since boot, in the kernel's ticks.
#[derive(Clone, Copy, Default)]
pub(super) struct CoreTime {
    idle: u64,
    stolen: u64,
    all: u64,
}

impl CoreTime {
    pub(super) fn now() -> Self {
        let (stat, ours) =
            (std::fs::read_to_string("/proc/stat").unwrap_or_default(), sched_getaffinity(None));
        Self::parse(&stat, |core| ours.ok().is_none_or(|ours| core < CpuSet::MAX_CPU && ours.is_set(core)))
    }

    /// The share of the time since then in which the cores were not idle.
    pub(super) fn busy_since(self, then: Self) -> f64 {
        1.0 - self.idle.saturating_sub(then.idle) as f64 / self.all.saturating_sub(then.all) as f64
    }

    /// The share of that time in which a virtual machine's host ran something else, though the cores had work.
    pub(super) fn stolen_since(self, then: Self) -> f64 {
        self.stolen.saturating_sub(then.stolen) as f64 / self.all.saturating_sub(then.all) as f64
    }

    /// A core's columns are user, nice, system, idle, iowait, irq, softirq and steal.
    fn parse(stat: &str, is_ours: impl Fn(usize) -> bool) -> Self {
        let core = |line: &str| {
            let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
            core.parse().ok().filter(|&core| is_ours(core))?;
            let ticks: Vec<u64> = ticks.split(' ').take(8).map_while(|ticks| ticks.parse().ok()).collect();
            Some((ticks.get(3..5)?.iter().sum::<u64>(), *ticks.get(7)?, ticks.iter().sum::<u64>()))
        };
        let add = |sum: Self, (idle, stolen, all)| Self {
            idle: sum.idle + idle,
            stolen: sum.stolen + stolen,
            all: sum.all + all,
        };
        stat.lines().filter_map(core).fold(Self::default(), add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_that_a_host_withholds_is_counted() {
        let time = CoreTime::parse("cpu0 40 0 10 20 0 0 0 30 0 0", |_| true);
        assert_eq!(time.stolen_since(CoreTime::default()), 0.3);
    }

    #[test]
    fn idle_cores_that_the_drill_may_not_use_do_not_hide_that_it_is_starved() {
        let stat =
            "cpu  80 0 10 100 10 0 0 0 0 0\ncpu0 80 0 10 0 10 0 0 0 0 0\ncpu1 0 0 0 100 0 0 0 0 0 0\nintr 5";
        let busy = |cores| CoreTime::parse(stat, |core| core < cores).busy_since(CoreTime::default());
        assert_eq!([busy(1), busy(2)].map(|share| (share * 100.0).round()), [90.0, 45.0]);
    }
}
