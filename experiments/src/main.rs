//! Experiments behind Tidewatch's design. Each prints Markdown tables, the same on every run.
//! `README.md` beside this crate says what they mean.

mod odds;
mod overlay;
mod plain;
mod tables;

use clap::Parser;

/// Show how thresholds on samples and blind retries fail.
#[derive(Parser)]
enum Experiment {
    /// Exact odds that a sample stalls or is captured, for a draw and for a year
    Odds,
    /// The odds that one attempt fails on Tidewatch's own overlay
    Overlay,
    /// Simulate the plain design with a quarter of the nodes gone
    Stalls,
    /// Simulate the plain design with a sensor that signs two versions, helped by liars
    Forks,
    /// Simulate the plain design's blind retries on lossy links
    Storm,
}

fn main() {
    match Experiment::parse() {
        Experiment::Odds => tables::odds(),
        Experiment::Overlay => tables::overlay(),
        Experiment::Stalls => tables::stalls(),
        Experiment::Forks => tables::forks(),
        Experiment::Storm => tables::storm(),
    }
}
