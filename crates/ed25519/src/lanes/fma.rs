//! Four lanes, for CPUs with AVX2 alone. Those can multiply only 32-bit integers, but 53-bit floats.
//!
//! A fused multiply-add rounds once, at its end. So one of them gives a product's upper half, and a second gives
//! exactly what the first rounded away. Each half is offset into a range where floats are evenly spaced, so that its
//! bits are an integer to add up. This is the method of Emmart, Zheng and Weems, "Faster modular exponentiation
//! using double precision floating point arithmetic on the GPU" (2018), with halves of 51 bits.

use std::arch::x86_64::*;

super::sum::for_cpus_with!("avx2,fma");

pub(super) mod sha512 {
    crate::lanes::sha512::for_cpus_with!("avx2,fma");
}

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

const LANES: usize = 4;

/// The product of two limbs must be below 2^103.
#[cfg(test)]
const FACTOR_MAX: u64 = (1u128 << 103).isqrt() as u64;

/// From here to twice as much, floats are 1 apart.
const INTEGERS: f64 = (1u64 << 52) as f64;
/// From here to twice as much, they are 2^51 apart.
const HIGH_OFFSET: f64 = (1u128 << 103) as f64;
/// The middle of the first range, since a lower half can be negative.
const LOW_OFFSET: f64 = 1.5 * INTEGERS;

type Vector = __m256i;

use {_mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_sub_epi64 as sub};
use {_mm256_or_si256 as or, _mm256_xor_si256 as xor};
use {_mm256_sllv_epi64 as shift_left, _mm256_srlv_epi64 as shift_right};

#[inline]
#[target_feature(enable = "avx2,fma")]
fn splat(word: u64) -> Vector {
    _mm256_set1_epi64x(word.cast_signed())
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn lanes(words: [u64; LANES]) -> Vector {
    let [a, b, c, d] = words.map(u64::cast_signed);
    _mm256_setr_epi64x(a, b, c, d)
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn first_lane(vector: Vector) -> u64 {
    _mm256_extract_epi64::<0>(vector).cast_unsigned()
}

/// Gives each lane the word of the lane that `from` names.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn permuted(vector: Vector, from: Vector) -> Vector {
    // The instruction moves half words, so lane i is named by 2i and 2i + 1.
    let halves = add(add(_mm256_slli_epi64::<1>(from), _mm256_slli_epi64::<33>(from)), splat(1 << 32));
    _mm256_permutevar8x32_epi32(vector, halves)
}

/// `usual`, but `other` in the lanes whose bit is set.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn unless(usual: Vector, chosen: u8, other: Vector) -> Vector {
    let bits = lanes([1, 2, 4, 8]);
    _mm256_blendv_epi8(usual, other, _mm256_cmpeq_epi64(and(splat(chosen.into()), bits), bits))
}

/// The lanes in which both are equal, a bit for each.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn equal(a: Vector, b: Vector) -> u8 {
    _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(a, b))) as u8
}

/// What a limb holds above its 51 bits.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn spill(limb: Vector) -> Vector {
    _mm256_srli_epi64::<51>(limb)
}

/// Adds 19 times a spill.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_wrapped(limb: Vector, spill: Vector) -> Vector {
    add(limb, _mm256_mul_epu32(spill, splat(19)))
}

/// Swaps rows and lanes.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn transposed([a, b, c, d]: [Vector; LANES]) -> [Vector; LANES] {
    let (ab_even, ab_odd) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (cd_even, cd_odd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256::<0x20>(ab_even, cd_even),
        _mm256_permute2x128_si256::<0x20>(ab_odd, cd_odd),
        _mm256_permute2x128_si256::<0x31>(ab_even, cd_even),
        _mm256_permute2x128_si256::<0x31>(ab_odd, cd_odd),
    ]
}

/// Inlined seven times into each addition of points, it would make a batch a sixth slower.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn product(a: &[Vector; 5], b: &[Vector; 5]) -> [Vector; 5] {
    let (a, b, mut columns) = (floats(a), floats(b), [splat(0); 10]);
    for (i, &left) in a.iter().enumerate() {
        for (j, &right) in b.iter().enumerate() {
            add_halves(&mut columns, i + j, left, right);
        }
    }
    fold(columns)
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn square(a: &[Vector; 5]) -> [Vector; 5] {
    let (a, mut columns) = (floats(a), [splat(0); 10]);
    for i in 0..5 {
        for j in 0..5 {
            if i < j {
                add_halves(&mut columns, i + j, a[i], a[j]);
            }
        }
    }
    for column in &mut columns {
        *column = add(*column, *column);
    }
    for (i, &limb) in a.iter().enumerate() {
        add_halves(&mut columns, 2 * i, limb, limb);
    }
    fold(columns)
}

/// Limbs below 2^52, as floats.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn floats(&[a, b, c, d, e]: &[Vector; 5]) -> [__m256d; 5] {
    let offset = _mm256_set1_pd(INTEGERS);
    let float = |limb| _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(limb), offset), offset);
    [float(a), float(b), float(c), float(d), float(e)]
}

/// Adds a × b to a column and the next, each half with its offset. The lower half is between -2^50 and 2^50,
/// since floats round to the nearest: Rust lets no code change that mode.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_halves(columns: &mut [Vector; 10], at: usize, a: __m256d, b: __m256d) {
    let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(HIGH_OFFSET));
    let low = _mm256_fmadd_pd(a, b, _mm256_sub_pd(_mm256_set1_pd(HIGH_OFFSET + LOW_OFFSET), high));
    columns[at] = add(columns[at], _mm256_castpd_si256(low));
    columns[at + 1] = add(columns[at + 1], _mm256_castpd_si256(high));
}

/// Joins ten columns into five limbs, as 2^255 is 19. The sums wrap, and [`CORRECTIONS`] brings them back.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn fold(columns: [Vector; 10]) -> [Vector; 5] {
    // If the compiler sees the 4, it joins the shifts into a 64-bit multiplication, which AVX2 lacks.
    let four = std::hint::black_box(splat(4));
    let times_19 = |limb| add(add(limb, add(limb, limb)), _mm256_sllv_epi64(limb, four));
    let limb = |at: usize| add(add(columns[at], splat(CORRECTIONS[at])), times_19(columns[at + 5]));
    [limb(0), limb(1), limb(2), limb(3), limb(4)]
}

/// For each limb, its part of 2^6 × p, less the offsets of all its halves. Limb 0 has the most: 77 lower halves,
/// which cannot take it below zero, and 95 upper ones below 2^52, which leave it far below a product's bound.
const CORRECTIONS: [u64; 5] = {
    let mut limbs = [field::LIMB_MASK << 6; 5];
    limbs[0] -= 18 << 6;
    let mut half = 0;
    while half < 50 {
        let (pair, is_high) = (half / 2, half % 2);
        let column = pair / 5 + pair % 5 + is_high;
        let offset = if is_high == 1 { HIGH_OFFSET } else { LOW_OFFSET }.to_bits();
        limbs[column % 5] =
            limbs[column % 5].wrapping_sub(offset.wrapping_mul(if column < 5 { 1 } else { 19 }));
        half += 1;
    }
    limbs
};
