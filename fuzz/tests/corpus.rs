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

/// A fuzzer seldom spells out the last value of a type, which is where sums and dates overflow.
#[test]
fn no_extreme_number_in_a_text_breaks_its_target() {
    let ends =
        [15, 16, 31, 32, 63, 64].map(|bits| 1_i128 << bits).into_iter().flat_map(|it| [it - 1, it, -it]);
    let others =
        ["0", "-1", "1e308", "-1e308", "1e-320", "nan", "inf", "9999", "253402300800", "253402300800000"];
    let extremes = Vec::from_iter(ends.map(|it| it.to_string()).chain(others.map(String::from)));
    let mut count = 0;
    for target in TARGETS {
        for seed in (target.seeds)().into_iter().filter_map(|it| String::from_utf8(it).ok()) {
            let is_digit = |at: usize| seed.as_bytes().get(at).is_some_and(u8::is_ascii_digit);
            let starts =
                Vec::from_iter((0..seed.len()).filter(|&at| is_digit(at) && !is_digit(at.wrapping_sub(1))));
            // Hashes and signatures have thousands.
            for &start in starts.iter().step_by(1 + starts.len() / 150) {
                let end = (start..).find(|&at| !is_digit(at)).unwrap();
                for extreme in &extremes {
                    let text = [&seed[..start], extreme, &seed[end..]].concat();
                    let outcome = std::panic::catch_unwind(|| (target.run)(text.as_bytes()));
                    assert!(
                        outcome.is_ok(),
                        "{} fails at {extreme} in place of {start}..{end} of {seed}",
                        target.name
                    );
                    count += 1;
                }
            }
        }
    }
    assert!(count > 10_000, "{count}");
}
