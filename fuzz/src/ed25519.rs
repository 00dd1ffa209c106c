//! Every backend of the signature code against a library. Random bytes are never a signature, nor a sum of zero,
//! so the input says how to make a true one, and then how to spoil it.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tidewatch_ed25519::{Backend, Claim, Key, Sum, all_hold};

const RECIPE_BYTES: usize = 12;
const RECIPES_MAX: usize = 24;
const TERM_BYTES: usize = 65;
/// Enough for each size of digit that a backend may choose.
const TERMS_MAX: usize = 600;

/// Each signature alone, and all as a batch, against `ed25519-zebra`.
pub(crate) fn signatures(bytes: &[u8]) -> bool {
    let cases = Vec::from_iter(bytes.as_chunks().0.iter().take(RECIPES_MAX).map(sign));
    let keys = Vec::from_iter(cases.iter().map(|(key, ..)| Key::new(*key)));
    let claim = |at: usize| Claim::new(&keys[at], &cases[at].1, &cases[at].2);
    let mut are_valid = true;
    for (at, (key, message, signature)) in cases.iter().enumerate() {
        let oracle = ed25519_zebra::VerificationKey::try_from(*key);
        let is_valid = oracle.and_then(|key| key.verify(&(*signature).into(), message)).is_ok();
        assert_eq!(claim(at).is_some_and(|claim| claim.holds()), is_valid);
        are_valid &= is_valid;
    }
    let claims = || (0..cases.len()).map(claim).collect::<Option<Vec<_>>>();
    for backend in Backend::available() {
        assert_eq!(claims().is_some_and(|claims| backend.all_hold(claims)), are_valid, "{}", backend.name);
    }
    assert_eq!(claims().is_some_and(all_hold), are_valid);
    are_valid
}

/// A key, a message and a signature. The last two bytes name a byte of the key or the signature, and a change to it.
fn sign(recipe: &[u8; RECIPE_BYTES]) -> ([u8; 32], Vec<u8>, [u8; 64]) {
    let [secret, key_form, nonce, r_form, length, text @ .., place, change] = *recipe;
    let message = Vec::from_iter(text.into_iter().cycle().take(length.into()));
    let ((secret, key), (nonce, r)) = (point(secret, key_form), point(nonce, r_form));
    let challenge = Sha512::new().chain_update(r).chain_update(key).chain_update(&message).finalize();
    let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    let mut all = [key, r, s.to_bytes()];
    if let Some(byte) = all.as_flattened_mut().get_mut(usize::from(place)) {
        *byte ^= change;
    }
    (all[0], message, std::array::from_fn(|at| all.as_flattened()[32 + at]))
}

/// A secret and its point. `form` adds a part of small order, and spells the point wrongly where that is possible.
fn point(seed: u8, form: u8) -> (Scalar, [u8; 32]) {
    let secret = Scalar::from(seed) * Scalar::from_bytes_mod_order([seed; 32]);
    let mut bytes = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[usize::from(form % 8)]).compress().0;
    if form & 8 != 0 && bytes[0] < 19 && bytes[1..31] == [0; 30] {
        // This is y + p.
        bytes[1..31].fill(0xff);
        (bytes[0], bytes[31]) = (bytes[0] + 0xed, bytes[31] | 0x7f);
    }
    bytes[31] ^= (form & 16) << 3;
    (secret, bytes)
}

pub(crate) fn signatures_seeds() -> Vec<Vec<u8>> {
    let recipe = |at: u8| [at % 5, at % 16, at % 3, at / 2, 10 * at, 1, 2, 3, 4, 5, 0xff, 0];
    vec![recipe(1).into(), (0..RECIPES_MAX as u8).flat_map(recipe).collect()]
}

/// Sums against `curve25519-dalek`. In a batch the weights are hashed; here the fuzzer chooses them, and each y.
///
/// A term is a point, a weight and a byte: whether it is a key, whether to move on to the next y that is a point,
/// and how often it is repeated with its weight turned round.
pub(crate) fn sums(bytes: &[u8]) -> bool {
    let (mut points, mut keys, mut total, mut are_points) = (vec![], vec![], EdwardsPoint::default(), true);
    for term in bytes.as_chunks::<TERM_BYTES>().0 {
        let ([mut encoding, mut weight], flags) = ([0, 1].map(|at| term.as_chunks::<32>().0[at]), term[64]);
        while flags & 2 == 0 && CompressedEdwardsY(encoding).decompress().is_none() {
            encoding[0] = encoding[0].wrapping_add(1);
        }
        let (point, mut weights) = (CompressedEdwardsY(encoding).decompress(), Scalar::ZERO);
        for _ in (0..=flags >> 3).take(TERMS_MAX - points.len() - keys.len()) {
            if flags & 1 == 1 {
                keys.push((Scalar::from_bytes_mod_order(weight), Key::new(encoding)));
                weights += Scalar::from_bytes_mod_order(weight);
            } else {
                let short = i128::from_le_bytes(weight.as_chunks().0[0]);
                let size = Scalar::from(short.unsigned_abs());
                points.push((short, encoding));
                weights += if short < 0 { -size } else { size };
            }
            are_points &= point.is_some();
            weight.rotate_left(1);
        }
        total += EdwardsPoint::vartime_multiscalar_mul([weights], [point.unwrap_or_default()]);
    }
    let mut sum = Sum { points, keys: keys.iter().map(|(weight, key)| (weight.to_bytes(), key)).collect() };
    for verdict in [are_points && total.is_small_order(), are_points] {
        for backend in Backend::available() {
            assert_eq!(backend.has_small_order(&sum), verdict, "{}", backend.name);
        }
        sum.points.push((-1, total.compress().0));
    }
    are_points
}

pub(crate) fn sums_seeds() -> Vec<Vec<u8>> {
    let term = |(y, weight, flags): (u8, u8, u8)| [[y; 32].as_slice(), &[weight; 32], &[flags]].concat();
    let kinds = [(0, 0xff, 0), (0xff, 0x80, 1), (0x7f, 0x7f, 4), (1, 0x81, 0xf9), (0x80, 0xff, 0xfc)];
    [1, 3, 5, 45].map(|count| kinds.into_iter().cycle().take(count).flat_map(term).collect()).into()
}
