//! Prints what a signature costs in a batch, on each backend that this CPU has.
//!
//! Run it with `cargo run --release -p tidewatch-ed25519 --example backends`.

use std::time::{Duration, Instant};

use ed25519_zebra::{SigningKey, VerificationKey};
use tidewatch_ed25519::{Backend, Claim, Key};

/// As many as the valley has gauges, so that they are not all in cache.
const KEYS: usize = 4000;
/// As long as the message of a usual reading.
const MESSAGE: [u8; 82] = [7; 82];
const SIZES: [usize; 8] = [4, 8, 16, 32, 90, 180, 450, 1000];
const RUNS: usize = 199;

fn main() {
    let sign = |at: usize| {
        let secret = SigningKey::from(*blake3::hash(&at.to_le_bytes()).as_bytes());
        (Key::new(VerificationKey::from(&secret).into()), secret.sign(&MESSAGE).to_bytes())
    };
    let signed = Vec::from_iter((0..KEYS).map(sign));
    let backends = Vec::from_iter(Backend::available());
    let mut best = vec![[Duration::MAX; SIZES.len()]; backends.len()];
    // They take turns, so that a busy spell of the machine hits all alike.
    for run in 0..RUNS {
        for (backend, best) in backends.iter().zip(&mut best) {
            for (size, best) in SIZES.into_iter().zip(best) {
                let (batch, start) = (&signed[run * size % (KEYS - size)..][..size], Instant::now());
                let claims = batch.iter().filter_map(|(key, signature)| Claim::new(key, &MESSAGE, signature));
                assert!(backend.all_hold(claims.collect()));
                *best = (start.elapsed() / size as u32).min(*best);
            }
        }
    }
    println!("{:<24}{}", "best µs, in batches of", SIZES.map(|size| format!("{size:>7}")).concat());
    for (backend, best) in backends.iter().zip(best) {
        println!(
            "{:<24}{}",
            backend.name,
            best.map(|it| format!("{:>7.2}", it.as_secs_f64() * 1e6)).concat()
        );
    }
}
