//! A batch's sum with AVX-512 IFMA, one point in each of eight lanes.
//!
//! `curve25519-dalek` spreads one point over four lanes and decodes points one by one. A batch has
//! hundreds, so here each lane works on its own. No secret ever comes this way, and a sum that
//! fails here is computed again by that library, so a slip here cannot refuse a sound batch.

mod field;
mod point;

use std::arch::x86_64::*;

use self::field::{Field, lanes};
use self::point::{Multiples, Point};
use super::Term;

/// A scalar has this many digits in base 16, each from -8 to 7.
const DIGITS: usize = 64;

/// Whether the terms add up to a point of small order. `None` if this CPU cannot tell.
#[allow(unsafe_code)]
pub(super) fn sum_has_small_order(terms: &[Term]) -> Option<bool> {
    // SAFETY: `sum` is safe code that needs one feature, which the CPU has just been found to have.
    is_x86_feature_detected!("avx512ifma").then(|| unsafe { sum(terms) })
}

#[target_feature(enable = "avx512ifma")]
fn sum(terms: &[Term]) -> bool {
    // One running sum for each digit's place, so that all terms share the doublings at the end.
    let mut places = vec![Point::identity(); DIGITS];
    for terms in terms.chunks(8) {
        // Spare lanes repeat the first point, with a weight of zero.
        let points = decode(std::array::from_fn(|lane| terms.get(lane).unwrap_or(&terms[0])));
        let Some(points) = points else { return false };
        let multiples = Multiples::of(points);
        let weights: [_; 8] = std::array::from_fn(|lane| {
            offset(terms.get(lane).map_or(&[0; 32], |term| term.weight.as_bytes()))
        });
        for (word, places) in places.chunks_mut(DIGITS / 4).enumerate() {
            let mut nibbles = lanes(weights.map(|weight| weight[word]));
            for place in places {
                let digits =
                    _mm512_sub_epi64(_mm512_and_si512(nibbles, _mm512_set1_epi64(15)), _mm512_set1_epi64(8));
                nibbles = _mm512_srli_epi64::<4>(nibbles);
                if _mm512_test_epi64_mask(digits, digits) != 0 {
                    let negative = _mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512());
                    place.add(&multiples.pick(_mm512_abs_epi64(digits)), negative);
                }
            }
        }
    }
    let mut total = Point::identity();
    for place in places.iter().rev() {
        total.double(4);
        total.add(&place.addend(), 0);
    }
    total.total_has_small_order()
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

/// The scalar plus 0x88…8, so that each nibble less 8 is a signed digit. Scalars are below 2^253, so it fits.
fn offset(scalar: &[u8; 32]) -> [u64; 4] {
    let (words, mut carry) = (scalar.as_chunks().0, 0);
    std::array::from_fn(|at| {
        let sum = u128::from(u64::from_le_bytes(words[at])) + 0x8888_8888_8888_8888 + carry;
        carry = sum >> 64;
        sum as u64
    })
}
