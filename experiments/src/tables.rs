//! The cases that each experiment runs, printed as Markdown.

use crate::odds::{Sample, size_needed};
use crate::overlay::Valley;
use crate::plain::storm::Weather;
use crate::plain::{faults, storm};

const NODES: usize = 1000;
const GONE: usize = NODES / 4;
const LIARS: [usize; 3] = [100, 250, 333];
/// 2,000 readings a second, rounded.
const READINGS_PER_YEAR: f64 = 170e6 * 365.0;
/// Four rounds a second.
const ROUNDS_PER_YEAR: f64 = 4.0 * 86_400.0 * 365.0;

pub(crate) fn odds() {
    let columns = "Sample | Threshold | Stalls, 250 gone | Can fork, 100 liars | 250 liars | 333 liars";
    for (title, draws) in [
        ("Odds for one draw", 1.0),
        ("Bad draws a year, with a draw for each reading", READINGS_PER_YEAR),
        ("Bad draws a year, with a draw for each round", ROUNDS_PER_YEAR),
    ] {
        header(title, columns);
        for sample in samples([6, 31, 100, 301, 601, NODES]) {
            let stalls = scientific(sample.stalls(GONE) * draws);
            let forks = LIARS.map(|liars| scientific(sample.forks(liars) * draws)).join(" | ");
            println!("| {} | {} | {stalls} | {forks} |", sample.size, sample.threshold());
        }
    }

    header(
        "Sample needed for one bad draw in 1,000 years",
        "A draw for each | Stalls, 250 gone | Can fork, 100 liars | 250 liars | 333 liars",
    );
    for (each, draws) in [("reading", READINGS_PER_YEAR), ("round", ROUNDS_PER_YEAR)] {
        let limit = 1.0 / (1000.0 * draws);
        let stalls = size_needed(NODES, limit, |sample| sample.stalls(GONE));
        let forks = LIARS.map(|liars| size_needed(NODES, limit, |sample| sample.forks(liars)).to_string());
        println!("| {each} | {stalls} | {} |", forks.join(" | "));
    }
}

pub(crate) fn overlay() {
    header(
        "Odds for one attempt, with f liars that pass nothing on: calculated / counted in 100,000 rounds",
        "Nodes | Loss | A vote reaches no correct aggregator | No collector is correct \
         | A correct node misses a certificate, counted | The same, if a liar made it",
    );
    for nodes in [4, 40, 200, NODES] {
        for loss in [0.0, 0.2] {
            let mut valley = Valley::new(nodes, loss);
            let counted = valley.count(100_000);
            let vote = [valley.vote_odds(), counted.vote].map(scientific).join(" / ");
            let collectors = [valley.collector_odds(), counted.collectors].map(scientific).join(" / ");
            let spreads = [counted.spread, counted.unseeded_spread].map(scientific).join(" | ");
            println!("| {nodes} | {:.0}% | {vote} | {collectors} | {spreads} |", 100.0 * loss);
        }
    }
}

pub(crate) fn stalls() {
    header(
        "1,000 readings, 250 of 1,000 nodes gone",
        "Sample | Threshold | Deliveries that never happen | Readings that some live node never gets",
    );
    for sample in samples([6, 12, 31, 100, 301]) {
        let stalls = faults::stalls(sample, GONE, 1000);
        let (deliveries, readings) = (100.0 * stalls.deliveries, 100.0 * stalls.readings);
        println!("| {} | {} | {deliveries:.3}% | {readings:.1}% |", sample.size, sample.threshold());
    }
}

pub(crate) fn forks() {
    header(
        "Forks in 1,000 attempts, among 1,000 nodes",
        "Sample | No liar | 100 liars | 250 liars | 333 liars",
    );
    for sample in samples([6, 12, 31, 100, 301]) {
        let forks = LIARS.map(|liars| faults::forks(sample, liars, 1000).to_string());
        println!("| {} | {} | {} |", sample.size, faults::forks(sample, 0, 1000), forks.join(" | "));
    }
}

/// A node's traffic depends on the size of its samples and not of the valley, so 100 nodes suffice.
pub(crate) fn storm() {
    header(
        "2,000 readings/s, 100 nodes, uplinks of 6,250 kB/s",
        "Sample | Loss | Gone | Offered by a node, kB/s | Sends for each vote | Delivered within 3 s",
    );
    for size in [6, 9, 12, 31] {
        for (loss, gone) in [(0.0, 0), (0.15, 0), (0.15, 25)] {
            let outcome = storm::run(Sample { nodes: 100, size }, Weather { loss, gone }, 4000);
            println!(
                "| {size} | {:.0}% | {gone}% | {:.0} | {:.2} | {:.1}% |",
                100.0 * loss,
                outcome.offered_kb_per_s,
                outcome.sends_per_vote,
                100.0 * outcome.timely
            );
        }
    }
}

fn samples<const N: usize>(sizes: [usize; N]) -> [Sample; N] {
    sizes.map(|size| Sample { nodes: NODES, size })
}

fn header(title: &str, columns: &str) {
    println!("\n{title}\n\n| {columns} |\n|{}", "---|".repeat(columns.split('|').count()));
}

fn scientific(value: f64) -> String {
    if value == 0.0 { "0".into() } else { format!("{value:.1e}") }
}
