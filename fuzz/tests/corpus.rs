//! Replays the seeds, and the inputs that the fuzzer has kept: one a line, in hex.

use tidewatch_fuzz::TARGETS;

#[test]
fn every_seed_is_accepted() {
    for target in TARGETS {
        for (number, seed) in (target.seeds)().iter().enumerate() {
            assert!((target.run)(seed), "seed {number} of {} is refused", target.name);
        }
    }
}

#[test]
fn no_input_of_the_corpus_breaks_its_target() {
    for target in TARGETS {
        let path = format!("{}/corpus/{}.hex", env!("CARGO_MANIFEST_DIR"), target.name);
        for line in std::fs::read_to_string(path).unwrap().lines() {
            println!("{}: {line}", target.name);
            (target.run)(&hex::decode(line).unwrap());
        }
    }
}
