//! Each backend's SHA-512 against the library's.

use sha2::{Digest, Sha512};
use tidewatch_ed25519::Backend;

#[test]
fn messages_of_every_length_hash_alike_in_every_lane_beside_longer_and_shorter_ones() {
    let mut bytes = [0; 1300];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for backend in Backend::available() {
        for (stride, skipped) in [1, 100, 277].into_iter().flat_map(|it| (0..8).map(move |by| (it, by))) {
            let messages = Vec::from_iter((0..601).map(|at| &bytes[at..][..at * stride % 601]).skip(skipped));
            let expected = Vec::from_iter(messages.iter().map(|it| <[u8; 64]>::from(Sha512::digest(it))));
            assert!(backend.hashes(&messages) == expected, "{}", backend.name);
        }
        assert!(backend.hashes(&[]).is_empty());
    }
}
