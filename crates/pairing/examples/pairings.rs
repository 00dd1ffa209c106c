//! Prints what a check and a decompression cost in each backend that this CPU can run.
//!
//! Run it with `cargo run --release -p tidewatch-pairing --example pairings`.

use std::hint::black_box;
use std::time::Instant;

use blst::BLST_ERROR;
use blst::min_sig::SecretKey;
use tidewatch_pairing::{Claim, backends};

fn main() -> Result<(), BLST_ERROR> {
    let secret = SecretKey::key_gen(&[7; 32], &[])?;
    let one = SecretKey::from_bytes(&[&[0; 31][..], &[1]].concat())?;
    let [hash, signature] = [&one, &secret].map(|key| key.sign(b"up", &[], &[]).into());
    let claim = Claim { hash, key: secret.sk_to_pk().into(), signature };
    let votes = Vec::from_iter((0..24).map(|at| secret.sign(&[at], &[], &[]).compress()));
    println!("{:<44}{:>10}{:>10}", "microseconds", "best", "median");
    for backend in backends() {
        time(&format!("{}: check", backend.name), || (backend.holds)(&claim));
        for count in [1, 3, 24] {
            let name = format!("{}: decompress {count}", backend.name);
            time(&name, || (backend.decompress)(&votes[..count]).is_some());
        }
    }
    Ok(())
}

fn time(name: &str, work: impl Fn() -> bool) {
    let mut times = [(); 499].map(|()| {
        let start = Instant::now();
        assert!(black_box(work()), "{name} failed");
        start.elapsed().as_secs_f64() * 1e6
    });
    times.sort_by(f64::total_cmp);
    println!("{name:<44}{:>10.1}{:>10.1}", times[0], times[times.len() / 2]);
}
