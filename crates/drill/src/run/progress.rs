//! What a drill shows while it runs: a live line on a terminal, or a line every ten seconds in a log.

use std::io::{self, Write};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::check;
use crate::scenario::Scenario;

const LOG_EVERY_S: u64 = 10;

/// Writes to standard error, which leaves standard output to the verdict.
#[derive(Clone)]
pub(super) struct Progress(ProgressBar);

impl Progress {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let style = ProgressStyle::with_template("{bar:16.cyan/blue} {pos}/{len} s  {wide_msg}");
        let bar = ProgressBar::new(scenario.seconds.ceil() as u64).with_finish(ProgressFinish::AndClear);
        Self(bar.with_style(style.expect("the template is well-formed")))
    }

    /// Prints a line that stays.
    pub(super) fn say(&self, line: &str) {
        // The drill goes on if nobody reads it.
        self.0.suspend(|| writeln!(io::stderr(), "{line}").ok());
    }

    /// Shows how this machine's share is going, once a second.
    pub(super) fn show(&self, now: Duration, nodes_up: usize, progress: check::Progress) {
        let check::Progress { signed, saved, violations, recent_p99_ms, .. } = progress;
        let alarm = if violations > 0 { format!("{violations} VIOLATIONS, ") } else { String::new() };
        let line = format!(
            "{alarm}{saved} saved, {} waiting, p99 {recent_p99_ms} ms, {nodes_up} up",
            signed - saved
        );
        if self.0.is_hidden() && now.as_secs().is_multiple_of(LOG_EVERY_S) {
            self.say(&format!("{:6.1} s  {line}", now.as_secs_f64()));
        }
        self.0.set_position(now.as_secs());
        self.0.set_message(line);
    }
}
