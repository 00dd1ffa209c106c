//! The machine that a drill runs on.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The time that all cores have spent since boot, in the kernel's ticks.
#[derive(Clone, Copy, Default)]
pub(super) struct CoreTime {
    idle: u64,
    all: u64,
}

impl CoreTime {
    pub(super) fn now() -> Self {
        Self::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default()).unwrap_or_default()
    }

    /// The share of the time since then in which the cores were not idle.
    pub(super) fn busy_since(self, then: Self) -> f64 {
        1.0 - self.idle.saturating_sub(then.idle) as f64 / self.all.saturating_sub(then.all) as f64
    }

    /// The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    fn parse(stat: &str) -> Option<Self> {
        let ticks = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
        let ticks = ticks.collect::<Option<Vec<u64>>>()?;
        Some(Self { idle: ticks.get(3..5)?.iter().sum(), all: ticks.iter().sum() })
    }
}

/// Each node costs the drill two pipes and a connection, and the usual soft limit is 1,024 in all.
pub(super) fn allow_all_descriptors() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
}
