//! Every backend of the BLS code against `blst`'s ordinary interface, and against plain arithmetic.

use blst::min_sig::{SecretKey, Signature};
use tidewatch_pairing::{Claim, backends, decompress};

/// The input is three scalars a, b and c. With aH for a hash and b for a secret, the signature is made with c.
pub(crate) fn pairings(bytes: &[u8]) -> bool {
    let [a, b, c, ..] = bytes.as_chunks::<32>().0 else { return false };
    let [Ok(hasher), Ok(owner), Ok(_)] = [a, b, c].map(|it| SecretKey::from_bytes(it)) else { return false };
    let hash = hasher.sign(&[], &[], &[]);
    let claim = |mut scalar: [u8; 32]| {
        scalar.reverse();
        let signature = blst::MultiPoint::mult([hash].as_slice(), &scalar, 255).to_signature();
        Claim { hash: hash.into(), key: owner.sk_to_pk().into(), signature: signature.into() }
    };
    for backend in backends() {
        assert!((backend.holds)(&claim(*b)), "{}", backend.name);
        assert_eq!((backend.holds)(&claim(*c)), b == c, "{}", backend.name);
    }
    true
}

pub(crate) fn pairings_seeds() -> Vec<Vec<u8>> {
    let small = |last| [&[0; 31][..], &[last]].concat();
    vec![vec![0x55; 96], (0..96).collect(), [1, 1, 2].map(small).concat()]
}

/// The input is compressed signatures.
pub(crate) fn votes(bytes: &[u8]) -> bool {
    let all = bytes.as_chunks().0;
    let points: Option<Vec<_>> = all.iter().map(|it: &[u8; 48]| Signature::uncompress(it).ok()).collect();
    assert_eq!(decompress(all), points);
    let has_identity = all.iter().any(|it| it[0] & 0x40 != 0);
    for backend in backends().filter(|_| !has_identity) {
        assert_eq!((backend.decompress)(all), points, "{}", backend.name);
    }
    points.is_some()
}

pub(crate) fn votes_seeds() -> Vec<Vec<u8>> {
    let vote = |at: u8| crate::TRUTH.valley.nodes[0].sign_vote(&[at]).0;
    [1, 9].map(|count| (0..count).flat_map(vote).collect()).into()
}
