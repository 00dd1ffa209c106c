//! Stories of one rule and a few readings.

mod backlogs;
mod clocks;
mod defaults;
mod log;
mod log_time;
mod paces;
mod plain;
mod repeats;
mod silences;
mod slow_gauges;
mod unsealed;
mod uploads;
mod window_starts;
