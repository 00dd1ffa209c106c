//! The code's arithmetic on AVX2, with each factor's tables made as it is used.
//!
//! The library's engines hold tables for all 65,536 factors. Those take 8 MB, which was nearly half of a node's heap.

#![expect(unsafe_code, reason = "only a check at run time shows that the CPU has AVX2")]

use std::arch::x86_64::*;
use std::mem::transmute;

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables, utils};

/// It exists only on a CPU that has AVX2.
pub(super) struct Avx2(());

/// For each nibble of an element, the low and the high byte of its product with one factor.
struct Factor([[__m256i; 2]; 4]);

/// The low bytes of 32 elements, and then their high bytes.
type Chunk = [u8; 64];

impl Avx2 {
    pub(super) fn new() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

impl Engine for Avx2 {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        for level in (0..size.ilog2()).rev() {
            // SAFETY: `self` shows that the CPU has the feature.
            unsafe { layer::<false>(data, pos, 1 << level, truncated, skew) }
        }
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        for level in 0..size.ilog2() {
            // SAFETY: `self` shows that the CPU has the feature.
            unsafe { layer::<true>(data, pos, 1 << level, truncated, skew) }
        }
    }

    fn mul(&self, shard: &mut [Chunk], log: GfElement) {
        // SAFETY: `self` shows that the CPU has the feature.
        unsafe { scale(shard, log) }
    }
}

/// One layer of the transform's butterflies, each of which joins two shards that are `distance` apart.
#[target_feature(enable = "avx2")]
fn layer<const IS_INVERSE: bool>(
    data: &mut ShardsRefMut,
    pos: usize,
    distance: usize,
    end: usize,
    skew: usize,
) {
    for first in (0..end).step_by(2 * distance) {
        let log = tables::get_skew()[first + distance + skew - 1];
        let factor = (log != GF_MODULUS).then(|| Factor::new(log));
        for at in first..first + distance {
            let (low, high) = data.dist2_mut(pos + at, distance);
            if IS_INVERSE {
                utils::xor(high, low);
            }
            if let Some(factor) = &factor {
                for (low, high) in low.iter_mut().zip(&*high) {
                    *low = factor.add_product(low, high);
                }
            }
            if !IS_INVERSE {
                utils::xor(high, low);
            }
        }
    }
}

#[target_feature(enable = "avx2")]
fn scale(shard: &mut [Chunk], log: GfElement) {
    let factor = Factor::new(log);
    for chunk in shard {
        *chunk = factor.add_product(&[0; 64], chunk);
    }
}

impl Factor {
    /// A product is linear in the element, so those of its 16 bits give all the others.
    #[target_feature(enable = "avx2")]
    fn new(log: GfElement) -> Self {
        let (mut all, field) = ([[_mm256_setzero_si256(); 2]; 4], tables::get_exp_log());
        let nibbles =
            _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0f0e_0d0c_0b0a_0908, 0x0706_0504_0302_0100));
        for bit in 0..16 {
            let own = _mm256_set1_epi8(1 << (bit % 4));
            let have_it = _mm256_cmpeq_epi8(_mm256_and_si256(nibbles, own), own);
            let product = tables::mul(1 << bit, log, &field.exp, &field.log);
            for (table, byte) in all[bit / 4].iter_mut().zip(product.to_le_bytes()) {
                *table =
                    _mm256_xor_si256(*table, _mm256_and_si256(have_it, _mm256_set1_epi8(byte.cast_signed())));
            }
        }
        Self(all)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn add_product(&self, sum: &Chunk, elements: &Chunk) -> Chunk {
        let (mut sum, [low, high]) = (vectors(sum), vectors(elements));
        let nibbles = [low, _mm256_srli_epi64::<4>(low), high, _mm256_srli_epi64::<4>(high)];
        for (tables, nibble) in self.0.iter().zip(&nibbles) {
            let nibble = _mm256_and_si256(*nibble, _mm256_set1_epi8(15));
            sum[0] = _mm256_xor_si256(sum[0], _mm256_shuffle_epi8(tables[0], nibble));
            sum[1] = _mm256_xor_si256(sum[1], _mm256_shuffle_epi8(tables[1], nibble));
        }
        // SAFETY: both are 64 bytes, and any bits are a value of either.
        unsafe { transmute(sum) }
    }
}

#[inline]
fn vectors(chunk: &Chunk) -> [__m256i; 2] {
    // SAFETY: both are 64 bytes, and any bits are a value of either.
    unsafe { transmute(*chunk) }
}
