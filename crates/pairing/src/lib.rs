//! The costly steps of checking BLS12-381 signatures: the pairings, and the square roots that decompress votes.
//!
//! With AVX-512 IFMA they run in our own vector code, and otherwise in `blst`. Whatever our code refuses is tried
//! again by `blst`, so a slip here cannot refuse a true signature. No secret ever comes this way.

#[cfg(target_arch = "x86_64")]
mod lanes;

use std::sync::LazyLock;

use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{Pairing, blst_fp12, blst_p1_affine, blst_p2_affine};

/// A root in all eight lanes takes as long as this many in the library.
const LANES_WORTH_FILLING: usize = 3;

/// The public key of the secret 1, with the sign bit of its encoding flipped.
static MINUS_GENERATOR: LazyLock<blst_p2_affine> = LazyLock::new(|| {
    let one: [u8; 32] = std::array::from_fn(|at| u8::from(at == 31));
    let mut bytes = SecretKey::from_bytes(&one).expect("1 is a scalar").sk_to_pk().compress();
    bytes[0] ^= 0x20;
    PublicKey::uncompress(&bytes).expect("a point's negation is a point").into()
});

/// The claim that e(hash, key) = e(signature, generator). The caller must know that each point is in its group of
/// prime order, and is not the identity.
#[derive(Debug, Clone, Copy)]
pub struct Claim {
    /// The message, hashed to the curve.
    pub hash: blst_p1_affine,
    /// The signer's key, or the sum of several.
    pub key: blst_p2_affine,
    /// The signature, or the sum of several.
    pub signature: blst_p1_affine,
}

impl Claim {
    /// Whether it is true.
    pub fn holds(&self) -> bool {
        backends().any(|backend| (backend.holds)(self))
    }
}

/// The points that these signatures encode. `None` if one is not on the curve. Their subgroup is not checked.
pub fn decompress(signatures: &[[u8; 48]]) -> Option<Vec<Signature>> {
    if signatures.len() < LANES_WORTH_FILLING {
        return decompress_by_library(signatures);
    }
    backends().find_map(|backend| (backend.decompress)(signatures))
}

/// One implementation, for tests and benchmarks that compare them.
#[derive(Clone, Copy)]
pub struct Backend {
    /// What it runs on.
    pub name: &'static str,
    /// See [`Claim::holds`].
    pub holds: fn(&Claim) -> bool,
    /// See [`decompress`]. All but the last backend refuse the identity too.
    pub decompress: fn(&[[u8; 48]]) -> Option<Vec<Signature>>,
}

/// Those that this CPU can run, quickest first. The last is `blst`.
pub fn backends() -> impl Iterator<Item = Backend> {
    #[cfg(target_arch = "x86_64")]
    let own = lanes::backend();
    #[cfg(not(target_arch = "x86_64"))]
    let own = None;
    own.into_iter().chain([Backend {
        name: "blst",
        holds: holds_by_library,
        decompress: decompress_by_library,
    }])
}

fn decompress_by_library(signatures: &[[u8; 48]]) -> Option<Vec<Signature>> {
    signatures.iter().map(|bytes| Signature::uncompress(bytes).ok()).collect()
}

/// The library's own check runs two Miller loops one after the other. Queued together, they share their squarings.
fn holds_by_library(claim: &Claim) -> bool {
    let mut pairing = Pairing::new(true, &[]);
    pairing.raw_aggregate(&claim.key, &claim.hash);
    pairing.raw_aggregate(&MINUS_GENERATOR, &claim.signature);
    pairing.as_fp12().final_exp() == blst_fp12::default()
}
