//! Stories of one rule and a few readings.

mod backlogs;
mod clocks;
mod defaults;
mod drifts;
mod imports;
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
