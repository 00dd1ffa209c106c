//! Ed25519 checks by the rules of ZIP-215, singly and in batches.
//!
//! The equation is multiplied by the cofactor and any encoding of a point is taken, so a batch is
//! accepted exactly when each of its signatures is. Under other rules a sensor could craft a
//! signature that only some correct nodes accept.

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod wide;

use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use sha2::{Digest, Sha512};

/// A public key. It is decompressed on first use and kept so, since that costs a third of a batched check.
#[derive(Clone)]
pub(crate) struct Key {
    bytes: [u8; 32],
    /// Boxed, because a node needs this form only for the few sensors whose readings it checks singly.
    point: OnceLock<Option<Box<EdwardsPoint>>>,
    /// Its x, once `wide` has found it: the library keeps coordinates to itself.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    x: OnceLock<[u64; 5]>,
}

static BASE: Key = Key::new(ED25519_BASEPOINT_COMPRESSED.0);

impl Key {
    /// If the bytes are no point, no signature holds under them.
    pub(crate) const fn new(bytes: [u8; 32]) -> Self {
        Self { bytes, point: OnceLock::new(), x: OnceLock::new() }
    }

    /// Whether it has prime order and its one proper encoding, so that no other bytes are the same key.
    pub(crate) fn is_sound(&self) -> bool {
        self.point()
            .is_some_and(|it| !it.is_small_order() && it.is_torsion_free() && it.compress().0 == self.bytes)
    }

    /// X25519 between this key and a secret scalar, computed on the faster Edwards form.
    pub(crate) fn agree(&self, secret: [u8; 32]) -> Option<[u8; 32]> {
        Some(self.point()?.mul_clamped(secret).to_montgomery().0)
    }

    fn point(&self) -> Option<EdwardsPoint> {
        self.point
            .get_or_init(|| CompressedEdwardsY(self.bytes).decompress().map(Box::new))
            .as_deref()
            .copied()
    }
}

/// The equation `[8]([s]B - R - [k]A) = 0` that a signature claims.
pub(crate) struct Claim<'a> {
    key: &'a Key,
    r: [u8; 32],
    s: Scalar,
    k: Scalar,
}

impl<'a> Claim<'a> {
    /// `None` if s is out of range.
    pub(crate) fn new(key: &'a Key, message: &[u8], signature: &[u8; 64]) -> Option<Self> {
        let (r, s) = (signature.first_chunk()?, signature.last_chunk()?);
        let challenge =
            Sha512::new().chain_update(r).chain_update(key.bytes).chain_update(message).finalize();
        Some(Self {
            key,
            r: *r,
            s: Scalar::from_canonical_bytes(*s).into_option()?,
            k: Scalar::from_bytes_mod_order_wide(&challenge.into()),
        })
    }

    pub(crate) fn holds(&self) -> bool {
        let Some(key) = self.key.point() else { return false };
        let r = EdwardsPoint::vartime_double_scalar_mul_basepoint(&self.k, &-key, &self.s);
        CompressedEdwardsY(self.r).decompress().is_some_and(|claimed| (r - claimed).is_small_order())
    }
}

/// A point and its weight in a batch's sum.
struct Term<'a> {
    weight: Scalar,
    encoding: &'a [u8; 32],
    /// The same point, if it is a key, which remembers its decoding.
    key: Option<&'a Key>,
}

/// Whether every claim holds. It costs far less than asking each.
pub(crate) fn all_hold(mut claims: Vec<Claim>) -> bool {
    if claims.len() <= 1 {
        return claims.iter().all(Claim::holds);
    }
    let terms = terms(&mut claims);
    #[cfg(target_arch = "x86_64")]
    if terms.len() >= wide::terms_min() && wide::verdicts(&terms).next() == Some(true) {
        return true;
    }
    sum_has_small_order(&terms)
}

/// The sum of all the claims' equations, each with a weight of 128 bits.
///
/// The weights are hashed from the whole batch, so a forger cannot choose errors that cancel, and
/// the check needs no randomness. Claims under one key share a term, and the short weights come first.
fn terms<'a>(claims: &'a mut [Claim]) -> Vec<Term<'a>> {
    claims.sort_by_key(|claim| &claim.key.bytes);
    let mut transcript = blake3::Hasher::new_derive_key("tidewatch/1/batch");
    for claim in &*claims {
        // `k` is itself a hash of R, the key and the message.
        transcript.update(claim.k.as_bytes()).update(claim.s.as_bytes());
    }
    let mut weights = vec![[0; 16]; claims.len()];
    transcript.finalize_xof().fill(weights.as_flattened_mut());
    let mut weights = weights.into_iter().map(|weight| Scalar::from(u128::from_le_bytes(weight)));

    let (mut terms, mut key_terms) = (Vec::with_capacity(2 * claims.len() + 1), Vec::new());
    let mut base_weight = Scalar::ZERO;
    for run in claims.chunk_by(|a, b| a.key.bytes == b.key.bytes) {
        let mut key_weight = Scalar::ZERO;
        for (claim, weight) in run.iter().zip(&mut weights) {
            base_weight -= weight * claim.s;
            key_weight += weight * claim.k;
            terms.push(Term { weight, encoding: &claim.r, key: None });
        }
        key_terms.push(Term { weight: key_weight, encoding: &run[0].key.bytes, key: Some(run[0].key) });
    }
    terms.append(&mut key_terms);
    terms.push(Term { weight: base_weight, encoding: &BASE.bytes, key: Some(&BASE) });
    terms
}

fn sum_has_small_order(terms: &[Term]) -> bool {
    let points = terms
        .iter()
        .map(|term| term.key.map_or_else(|| CompressedEdwardsY(*term.encoding).decompress(), Key::point));
    EdwardsPoint::optional_multiscalar_mul(terms.iter().map(|term| term.weight), points)
        .is_some_and(|sum| sum.is_small_order())
}
