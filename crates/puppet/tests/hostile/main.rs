//! Whole valleys of real machines against liars that are scripts, which hold true keys and read all traffic.

#![allow(clippy::too_many_lines, clippy::unwrap_used, clippy::type_complexity)]

mod fuzzer;
mod lost_journals;
mod plots;
mod thieves;
mod valley;

/// `SEEDS=0..1000 cargo test --release -p tidewatch-puppet --test hostile fuzz -- --nocapture` searches further.
#[test]
fn fuzzed_liars_crash_ban_fork_and_stall_nobody() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let has_failed = |&seed: &u64| {
        let began = std::time::Instant::now();
        let outcome = std::thread::spawn(move || fuzzer::run(seed)).join();
        println!(
            "seed {seed}: {} wall {:.1}",
            outcome.as_deref().unwrap_or("FAILED"),
            began.elapsed().as_secs_f64()
        );
        outcome.is_err()
    };
    assert_eq!(Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(has_failed)), [0; 0]);
}
