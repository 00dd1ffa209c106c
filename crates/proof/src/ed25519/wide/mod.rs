//! A batch's sum with AVX-512 IFMA, one point in each of eight lanes.
//!
//! `curve25519-dalek` spreads one point over four lanes and decodes points one by one. Here each lane
//! decodes a point of its own, and then runs Pippenger's bucket method for one digit of the weights.
//! No secret ever comes this way, and a sum that fails here is computed again by that library, so a
//! slip here cannot refuse a sound batch.

mod field;
mod point;

use std::arch::x86_64::*;

use self::field::Field;
use self::point::{Affine, Point};
use super::Term;

/// Whether the terms add up to a point of small order. `None` if this CPU cannot tell.
#[allow(unsafe_code)]
pub(super) fn sum_has_small_order(terms: &[Term]) -> Option<bool> {
    // SAFETY: `sum` is safe code that needs one feature, which the CPU has just been found to have.
    is_x86_feature_detected!("avx512ifma").then(|| unsafe { sum(terms) })
}

#[target_feature(enable = "avx512ifma")]
fn sum(terms: &[Term]) -> bool {
    let mut points = Vec::with_capacity(terms.len().div_ceil(8));
    for terms in terms.chunks(8) {
        // Spare lanes repeat the first point, and are never used.
        match decode(std::array::from_fn(|lane| terms.get(lane).unwrap_or(&terms[0]))) {
            Some(decoded) => points.push(decoded.affine()),
            None => return false,
        }
    }
    // A longer digit means fewer additions for each term, and more buckets to add up afterwards.
    let digit_bits = terms.len().clamp(64, 256).ilog2() as usize - 2;
    let mut total = Point::identity();
    for (count, row) in (0..32usize.div_ceil(digit_bits)).rev().enumerate() {
        total.double(if count == 0 { 0 } else { 8 * digit_bits });
        total.add(&row_sum(terms, &points, row, digit_bits));
    }
    total.total_has_small_order(digit_bits)
}

/// A *row* is eight digits in a run. Each lane gets the sum of all points, each times its digit there.
#[target_feature(enable = "avx512ifma")]
fn row_sum(terms: &[Term], points: &[Affine], row: usize, digit_bits: usize) -> Point {
    // For each size of digit, a bucket in each lane. Those for 0 are never read.
    let mut buckets = vec![Point::identity().split(); (1 << (digit_bits - 1)) + 1];
    for (at, term) in terms.iter().enumerate() {
        let bits = row_bits(term.weight.as_bytes(), row * digit_bits);
        if bits != 0 {
            let (sizes, negative) = digits(bits, digit_bits);
            let mut chosen = Point::join(std::array::from_fn(|lane| &buckets[sizes[lane]][lane]));
            chosen.add_affine(&points[at / 8].spread(at % 8), negative);
            for (lane, bucket) in chosen.split().into_iter().enumerate() {
                buckets[sizes[lane]][lane] = bucket;
            }
        }
    }
    // The bucket for size s joins `above` with s turns left, and so counts s times.
    let (mut above, mut sum) = (Point::identity(), Point::identity());
    for bucket in buckets[1..].iter().rev() {
        above.add(&Point::join(bucket.each_ref()));
        sum.add(&above);
    }
    sum
}

/// At least 57 bits of a scalar, starting with the one just below byte `first`.
fn row_bits(scalar: &[u8; 32], first: usize) -> u64 {
    let below = first.checked_sub(1).map_or(0, |at| scalar[at] >> 7);
    let start = first.min(24);
    let word = u64::from_le_bytes(*scalar[start..].first_chunk().expect("eight bytes are left"));
    word >> (8 * (first - start)) << 1 | u64::from(below)
}

/// The sizes of a row's digits, and which are negative, by Booth's recoding: a digit whose top bit is set
/// borrows one from the next. Scalars are below 2^253, so the last borrows nothing.
#[inline]
fn digits(word: u64, bits: usize) -> ([usize; 8], __mmask8) {
    let mut negative = 0;
    let sizes = std::array::from_fn(|lane| {
        let window = (word >> (lane * bits)) as usize & ((2 << bits) - 1);
        let borrows = window >> bits;
        negative |= (borrows as u8) << lane;
        window.div_ceil(2).abs_diff(borrows << bits)
    });
    (sizes, negative)
}

/// The terms' points. Keys remember their x, which spares eight of them the square root next time.
#[target_feature(enable = "avx512ifma")]
fn decode(terms: [&Term; 8]) -> Option<Point> {
    let known = terms.map(|term| term.key?.x.get());
    let x =
        known.iter().all(Option::is_some).then(|| Field::from_lanes(known.map(|x| *x.unwrap_or(&[0; 5]))));
    let points = Point::decode(&terms.map(|term| *term.encoding), x)?;
    for (lane, term) in terms.iter().enumerate() {
        if let Some(key) = term.key {
            key.x.get_or_init(|| points.x().lane(lane));
        }
    }
    Some(points)
}
