//! Stories of one rule and a few readings.

mod agreements;
mod backlogs;
mod clocks;
#[path = "../common/mod.rs"]
mod common;
mod defaults;
mod doubts;
mod drifts;
mod imports;
mod known_issues;
mod log;
mod log_time;
mod overlaps;
mod periods;
mod plain;
mod repeats;
mod silences;
mod slow_gauges;
mod suspensions;
mod thresholds;
mod unsealed;
mod window_starts;
