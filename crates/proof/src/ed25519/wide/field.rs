//! Eight numbers modulo p = 2^255 - 19 at once, each in five limbs of 51 bits.
//!
//! The multiplier reads only 52 bits of a limb. Two types keep that from ever mattering: only a
//! [`Field`] can be multiplied, and the only way from a [`Product`] to a `Field` is through a carry.

use std::arch::x86_64::*;

const LIMB_MASK: u64 = (1 << 51) - 1;

/// Every limb is below 2^52.
#[derive(Clone, Copy)]
pub(super) struct Field([__m512i; 5]);

/// Not carried yet: every limb is below 267 × 2^52, which is below 2^61 - 2^15.
#[derive(Clone, Copy)]
pub(super) struct Product([__m512i; 5]);

/// What one lane held of four products: their 20 limbs side by side.
#[derive(Clone, Copy)]
pub(super) struct Lone([__m512i; 3]);

/// One word in each lane.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub(super) fn lanes(words: [u64; 8]) -> __m512i {
    let [a, b, c, d, e, f, g, h] = words.map(u64::cast_signed);
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn splat(word: u64) -> __m512i {
    _mm512_set1_epi64(word.cast_signed())
}

impl Field {
    /// The same number in each lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn constant([a, b, c, d, e]: [u64; 5]) -> Self {
        Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    /// Eight numbers, each of which came from [`Field::lane`].
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_lanes(numbers: [[u64; 5]; 8]) -> Self {
        carry(std::array::from_fn(|limb| lanes(numbers.map(|number| number[limb]))))
    }

    /// The limbs of one lane's number.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn lane(self, lane: usize) -> [u64; 5] {
        self.0.map(|limb| _mm512_mask_reduce_add_epi64(1 << lane, limb).cast_unsigned())
    }

    /// One lane's number in all the lanes.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn spread(mut self, lane: usize) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(splat(lane as u64), *limb);
        }
        self
    }

    /// Reads the low 255 bits of each, which may be p or more.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn decode(encodings: &[[u8; 32]; 8]) -> Self {
        let limb = |(byte, shift): (usize, u32)| {
            lanes(encodings.map(|bytes| {
                u64::from_le_bytes(std::array::from_fn(|at| bytes[byte + at])) >> shift & LIMB_MASK
            }))
        };
        Self([(0, 0), (6, 3), (12, 6), (19, 1), (24, 12)].map(limb))
    }

    #[inline]
    pub(super) fn loose(self) -> Product {
        Product(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Product {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        fold(low, high)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn squared(&self) -> Product {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..5 {
                if i < j {
                    low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], self.0[j]);
                    high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], self.0[j]);
                }
            }
        }
        for k in 0..10 {
            (low[k], high[k]) = (_mm512_slli_epi64::<1>(low[k]), _mm512_slli_epi64::<1>(high[k]));
        }
        for (i, &limb) in self.0.iter().enumerate() {
            low[2 * i] = _mm512_madd52lo_epu64(low[2 * i], limb, limb);
            high[2 * i + 1] = _mm512_madd52hi_epu64(high[2 * i + 1], limb, limb);
        }
        fold(low, high)
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn negated(self) -> Self {
        Product([splat(0); 5]).minus(self.loose())
    }

    /// Raises to (p - 5) / 8 = 2^252 - 3, which is the bulk of a square root.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn root_power(self) -> Self {
        // Shifts the exponent left, and fills its low bits. `ones_n` has n ones for its exponent.
        let join = |mut high: Self, shift: u32, low: Self| {
            for _ in 0..shift {
                high = high.squared().carry();
            }
            high.times(&low).carry()
        };
        let ones_2 = join(self, 1, self);
        let ones_5 = join(join(ones_2, 2, ones_2), 1, self);
        let ones_10 = join(ones_5, 5, ones_5);
        let ones_25 = join(join(ones_10, 10, ones_10), 5, ones_5);
        let ones_50 = join(ones_25, 25, ones_25);
        let ones_125 = join(join(ones_50, 50, ones_50), 25, ones_25);
        join(join(ones_125, 125, ones_125), 2, self)
    }

    /// Takes `other` in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn unless(mut self, chosen: __mmask8, other: &Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_mask_mov_epi64(*limb, chosen, other);
        }
        self
    }

    /// The lanes that are zero, a bit for each.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn zeros(self) -> __mmask8 {
        self.least().into_iter().fold(0xff, |zeros, limb| zeros & _mm512_cmpeq_epi64_mask(limb, splat(0)))
    }

    /// The lanes that are odd, which Ed25519 calls negative.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn odds(self) -> __mmask8 {
        _mm512_test_epi64_mask(self.least()[0], splat(1))
    }

    /// The one form that is below p.
    #[target_feature(enable = "avx512ifma")]
    fn least(self) -> [__m512i; 5] {
        // Once carried it is below 2p, so it is p or more exactly when adding 19 reaches 2^255.
        let limbs = self.loose().carry().0;
        let over = limbs
            .into_iter()
            .fold(splat(19), |carry, limb| _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, carry)));
        let mut carry = times_19(over);
        limbs.map(|limb| {
            let sum = _mm512_add_epi64(limb, carry);
            carry = _mm512_srli_epi64::<51>(sum);
            _mm512_and_si512(sum, splat(LIMB_MASK))
        })
    }
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn carry(self) -> Field {
        carry(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(mut self, other: Self) -> Field {
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, other);
        }
        carry(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn minus(mut self, other: Self) -> Field {
        for (at, (limb, other)) in self.0.iter_mut().zip(other.0).enumerate() {
            // Each limb of 2^10 × p is above any limb of a product, so none goes below zero.
            let multiple = splat(if at == 0 { LIMB_MASK - 18 } else { LIMB_MASK } << 10);
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, multiple), other);
        }
        carry(self.0)
    }

    /// Gives lane i what lane i + `by` holds, going round.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn rotated(self, by: u64) -> Self {
        let from = lanes(std::array::from_fn(|lane| (lane as u64 + by) % 8));
        Self(self.0.map(|limb| _mm512_permutexvar_epi64(from, limb)))
    }
}

impl Lone {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn split(products: [Product; 4]) -> [Self; 8] {
        let mut lones = [Self([splat(0); 3]); 8];
        for part in 0..3 {
            let mut limbs = [splat(0); 8];
            for (limb, at) in limbs.iter_mut().zip(8 * part..20) {
                *limb = products[at / 5].0[at % 5];
            }
            for (lone, words) in lones.iter_mut().zip(transposed(limbs)) {
                lone.0[part] = words;
            }
        }
        lones
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn join(lones: [&Self; 8]) -> [Product; 4] {
        let mut products = [Product([splat(0); 5]); 4];
        for part in 0..3 {
            let mut words = [splat(0); 8];
            for (words, lone) in words.iter_mut().zip(lones) {
                *words = lone.0[part];
            }
            for (limb, at) in transposed(words).into_iter().zip(8 * part..20) {
                products[at / 5].0[at % 5] = limb;
            }
        }
        products
    }
}

/// Swaps rows and lanes. Each turn deals the first four rows into the last four, like a pack of cards.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn transposed(mut rows: [__m512i; 8]) -> [__m512i; 8] {
    let (low, high) = (lanes([0, 8, 1, 9, 2, 10, 3, 11]), lanes([4, 12, 5, 13, 6, 14, 7, 15]));
    for _ in 0..3 {
        let before = rows;
        for at in 0..4 {
            rows[2 * at] = _mm512_permutex2var_epi64(before[at], low, before[at + 4]);
            rows[2 * at + 1] = _mm512_permutex2var_epi64(before[at], high, before[at + 4]);
        }
    }
    rows
}

/// Takes limbs of any size, and leaves each below 2^51 + 19 × 2^13.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn carry(limbs: [__m512i; 5]) -> Field {
    let mut carried = limbs;
    for (at, limb) in carried.iter_mut().enumerate() {
        let (kept, spill) =
            (_mm512_and_si512(*limb, splat(LIMB_MASK)), _mm512_srli_epi64::<51>(limbs[(at + 4) % 5]));
        *limb = if at == 0 {
            _mm512_madd52lo_epu64(kept, spill, splat(19))
        } else {
            _mm512_add_epi64(kept, spill)
        };
    }
    Field(carried)
}

/// Joins the halves of ten columns into five limbs. A high half starts at bit 52, so it counts twice
/// in the next column; and 2^255 is 19. Limb 0 gets the most: 1 + 19 × (4 + 2 × 5) = 267 halves.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn fold(low: [__m512i; 10], high: [__m512i; 10]) -> Product {
    let column = |at: usize| _mm512_add_epi64(low[at], _mm512_slli_epi64::<1>(high[at]));
    let limb = |at: usize| _mm512_add_epi64(column(at), times_19(column(at + 5)));
    Product([limb(0), limb(1), limb(2), limb(3), limb(4)])
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn times_19(limb: __m512i) -> __m512i {
    _mm512_add_epi64(_mm512_add_epi64(limb, _mm512_slli_epi64::<1>(limb)), _mm512_slli_epi64::<4>(limb))
}

#[cfg(test)]
mod tests;
