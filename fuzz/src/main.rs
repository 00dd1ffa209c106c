//! The program that libFuzzer drives. `FUZZ_TARGET` names the target, whose seeds go to `FUZZ_SEEDS`.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs};

use tidewatch_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").expect("FUZZ_TARGET names the target");
    TARGETS.iter().find(|target| target.name == name).expect("FUZZ_TARGET is in TARGETS")
});

fn write_seeds() {
    let Ok(folder) = env::var("FUZZ_SEEDS") else { return };
    for (number, seed) in (TARGET.seeds)().iter().enumerate() {
        fs::write(format!("{folder}/seed-{number}"), seed).expect("FUZZ_SEEDS is a folder");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |bytes: &[u8]| {
    (TARGET.run)(bytes);
});
