//! Eight numbers modulo p, each in eight limbs of 52 bits, in Montgomery's form: x is held as x × 2^416.
//!
//! p has 381 bits, so a number has 35 to spare, and a limb 11 and a sign. Sums and differences are therefore never
//! reduced or carried. Call a product's *weight* one: it is under 2p in size, with limbs under 2^52. Weights add up,
//! and **whatever is multiplied must weigh under 1,024.** The heaviest value in this crate weighs 146.

use std::arch::x86_64::*;

pub(super) const LANES: usize = 8;
const LIMBS: usize = 8;
const LIMB_MAX: u64 = (1 << 52) - 1;

/// A number below 2^384, lowest word first.
pub(super) type Words = [u64; 6];

pub(super) const MODULUS: Words = [
    0xb9feffffffffaaab,
    0x1eabfffeb153ffff,
    0x6730d2a0f6b0f624,
    0x64774b84f38512bf,
    0x4b1ba7b6434bacd7,
    0x1a0111ea397fe69a,
];
const P: [u64; LIMBS] = split(&MODULUS, 0);
/// 2,048 p, which makes any number of a permitted weight positive.
const BIAS: [u64; LIMBS] = split(&MODULUS, 11);
/// -1 / p, modulo 2^52.
const MINUS_INVERSE: u64 = 0x3fffcfffcfffd;

/// How a number is written outside this module. Each constant is reduced modulo p.
pub(super) struct Form {
    inward: Words,
    outward: Words,
}

/// As itself. The constants are 2^832 and 1.
pub(super) const PLAIN: Form = Form {
    inward: [
        0x1a2a5bf4cb89af51,
        0xec71f13afbba7ca3,
        0x7104659032646160,
        0x480a4a188311a84d,
        0x6698e5907ad91f53,
        0x087462075d745072,
    ],
    outward: [1, 0, 0, 0, 0, 0],
};

/// Times 2^384, as `blst` holds it. The constants are 2^448 and 2^384.
pub(super) const LIBRARY: Form = Form {
    inward: [
        0x42b7fde37dba9366,
        0x7784894e27525bc3,
        0xb2b91b9dc1f5b1e9,
        0x206f497dfcafb872,
        0x594137cc89a9b0bb,
        0x0411cd9d20d7e399,
    ],
    outward: [
        0x760900000002fffd,
        0xebf4000bc40c0002,
        0x5f48985753c758ba,
        0x77ce585370525745,
        0x5c071a97a256ec6d,
        0x15f65ec3fa80e493,
    ],
};

/// A number in each lane, with signed limbs.
#[derive(Clone, Copy)]
pub(super) struct Fp([__m512i; LIMBS]);

/// The same, ready for the multiplier, which reads 52 bits of a limb and no sign. It is below 4,096 p.
#[derive(Clone, Copy)]
pub(super) struct Factor([__m512i; LIMBS]);

/// A sum of products before its reduction. Up to 64 of them reduce to a weight of one.
#[derive(Clone, Copy)]
pub(super) struct Wide([__m512i; 2 * LIMBS]);

/// For each lane, the lane that it is taken from. Those from 8 on are a second value's.
pub(super) type Picks = [u64; LANES];

impl Fp {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn zero() -> Self {
        Self([splat(0); LIMBS])
    }

    /// The lanes that are left over hold zero.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn read(numbers: &[Words], form: &Form) -> Self {
        let mut limbs = [[0; LANES]; LIMBS];
        for (lane, number) in numbers.iter().enumerate() {
            for (limb, bits) in limbs.iter_mut().zip(split(number, 0)) {
                limb[lane] = bits;
            }
        }
        Factor(limbs.map(vector)).times(&Factor::everywhere(&form.inward)).value()
    }

    /// Each lane's number, below p.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn write(&self, form: &Form) -> [Words; LANES] {
        let below_2p = self.factor().times(&Factor::everywhere(&form.outward)).value();
        let less = below_2p.minus(&Factor::everywhere(&MODULUS).value()).carried();
        let negative = _mm512_cmplt_epi64_mask(less.0[LIMBS - 1], splat(0));
        let limbs = less.unless(negative, &below_2p).0.map(words);
        std::array::from_fn(|lane| join(limbs.map(|limb| limb[lane])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(mut self, other: &Self) -> Self {
        for at in 0..LIMBS {
            self.0[at] = _mm512_add_epi64(self.0[at], other.0[at]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn minus(mut self, other: &Self) -> Self {
        for at in 0..LIMBS {
            self.0[at] = _mm512_sub_epi64(self.0[at], other.0[at]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn scaled<const BY: i64>(mut self) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_mullox_epi64(*limb, _mm512_set1_epi64(BY));
        }
        self
    }

    /// Itself, but `other` in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn unless(mut self, chosen: u8, other: &Self) -> Self {
        for at in 0..LIMBS {
            self.0[at] = _mm512_mask_mov_epi64(self.0[at], chosen, other.0[at]);
        }
        self
    }

    /// One lane's number in all of them.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn spread(mut self, lane: usize) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(splat(lane as u64), *limb);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn factor(mut self) -> Factor {
        for (limb, bias) in self.0.iter_mut().zip(&BIAS) {
            *limb = _mm512_add_epi64(*limb, splat(*bias));
        }
        let limbs = self.carried().0;
        debug_assert_eq!(_mm512_cmpgt_epu64_mask(limbs[LIMBS - 1], splat(2 * BIAS[LIMBS - 1])), 0);
        Factor(limbs)
    }

    /// The same number, with its sign in the top limb.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carried(mut self) -> Self {
        for at in 0..LIMBS - 1 {
            self.0[at + 1] = _mm512_add_epi64(self.0[at + 1], _mm512_srai_epi64::<52>(self.0[at]));
            self.0[at] = _mm512_and_si512(self.0[at], splat(LIMB_MAX));
        }
        self
    }
}

impl Factor {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn everywhere(number: &Words) -> Self {
        Self(split(number, 0).map(|limb| vector([limb; LANES])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn pick(first: &Self, second: &Self, picks: &Picks) -> Self {
        let mut picked = *first;
        for at in 0..LIMBS {
            picked.0[at] = _mm512_permutex2var_epi64(first.0[at], vector(*picks), second.0[at]);
        }
        picked
    }

    /// A lone product is positive, and so a factor as it is.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Self {
        let mut product = Wide::zero();
        product.add_product(self, other);
        Self(Wide::reduced([product])[0].0)
    }

    /// The same number with a weight of two. The top limb tells how many p to take away, or one too few.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn lightened(&self) -> Fp {
        let times = _mm512_madd52hi_epu64(splat(0), self.0[LIMBS - 1], splat(LIMB_MAX / (P[LIMBS - 1] + 1)));
        let (mut multiple, mut high) = (Fp::zero(), splat(0));
        for (limb, &p) in multiple.0.iter_mut().zip(&P) {
            *limb = _mm512_madd52lo_epu64(high, times, splat(p));
            high = _mm512_madd52hi_epu64(splat(0), times, splat(p));
        }
        self.value().minus(&multiple)
    }

    /// It weighs one if it comes from [`Factor::times`].
    pub(super) fn value(self) -> Fp {
        Fp(self.0)
    }
}

/// Runs its body for each limb. The compiler would keep so long a loop, and with it the columns in memory.
macro_rules! for_each_limb {
    ($at:ident, $body:block) => {
        for_each_limb!($at, $body, 0 1 2 3 4 5 6 7)
    };
    ($at:ident, $body:block, $($value:literal)*) => {
        $({
            let $at: usize = $value;
            $body
        })*
    };
}

impl Wide {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn zero() -> Self {
        Self([splat(0); 2 * LIMBS])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn add_product(&mut self, a: &Factor, b: &Factor) {
        for_each_limb!(at, { self.add_row(at, a.0[at], b) });
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn minus(mut self, other: &Self) -> Self {
        for at in 0..2 * LIMBS {
            self.0[at] = _mm512_sub_epi64(self.0[at], other.0[at]);
        }
        self
    }

    /// Montgomery's reduction: adds the multiple of p that clears the lower half, and keeps the upper. Each of its steps
    /// waits for the last, so two reductions take turns and are hardly slower than one.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn reduced<const N: usize>(mut all: [Self; N]) -> [Fp; N] {
        let mut modulus = Factor(Fp::zero().0);
        for_each_limb!(at, { modulus.0[at] = splat(P[at]) });
        for_each_limb!(at, {
            for sum in &mut all {
                sum.add_row(at, _mm512_madd52lo_epu64(splat(0), sum.0[at], splat(MINUS_INVERSE)), &modulus);
                sum.0[at + 1] = _mm512_add_epi64(sum.0[at + 1], _mm512_srai_epi64::<52>(sum.0[at]));
            }
        });
        let mut uppers = [Fp::zero(); N];
        for (upper, sum) in uppers.iter_mut().zip(&all) {
            for_each_limb!(at, { upper.0[at] = sum.0[LIMBS + at] });
            *upper = upper.carried();
        }
        uppers
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_row(&mut self, first: usize, limb: __m512i, other: &Factor) {
        for at in 0..LIMBS {
            self.0[first + at] = _mm512_madd52lo_epu64(self.0[first + at], limb, other.0[at]);
            self.0[first + at + 1] = _mm512_madd52hi_epu64(self.0[first + at + 1], limb, other.0[at]);
        }
    }
}

/// The limbs of a number times 2^`shift`.
const fn split(number: &Words, shift: usize) -> [u64; LIMBS] {
    let (mut limbs, mut at) = ([0; LIMBS], 0);
    let (mut held, mut bits, mut next) = (0u128, shift, 0);
    while at < LIMBS {
        if bits < 52 && next < number.len() {
            held |= (number[next] as u128) << bits;
            bits += 64;
            next += 1;
        }
        limbs[at] = held as u64 & LIMB_MAX;
        held >>= 52;
        bits = bits.saturating_sub(52);
        at += 1;
    }
    limbs
}

fn join(limbs: [u64; LIMBS]) -> Words {
    std::array::from_fn(|word| {
        let (first, skipped) = (64 * word / 52, 64 * word % 52);
        let above = limbs[first..].iter().take(3).rev().fold(0, |sum, &limb| sum << 52 | u128::from(limb));
        (above >> skipped) as u64
    })
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn splat(word: u64) -> __m512i {
    _mm512_set1_epi64(word.cast_signed())
}

#[inline]
#[expect(unsafe_code, reason = "the standard library has no stable conversion")]
fn vector(words: [u64; LANES]) -> __m512i {
    // SAFETY: both are 64 bytes, and any bits are a value of either.
    unsafe { std::mem::transmute(words) }
}

#[inline]
#[expect(unsafe_code, reason = "the standard library has no stable conversion")]
fn words(vector: __m512i) -> [u64; LANES] {
    // SAFETY: both are 64 bytes, and any bits are a value of either.
    unsafe { std::mem::transmute(vector) }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigInt;

    use super::*;

    /// Random points never come near these limits.
    #[test]
    #[expect(unsafe_code, reason = "only a check at run time shows that the CPU has these instructions")]
    fn the_heaviest_numbers_and_the_longest_sums_agree_with_big_integers() {
        if is_x86_feature_detected!("avx512ifma") {
            // SAFETY: the CPU has the feature.
            unsafe { try_the_limits() }
        }
    }

    #[target_feature(enable = "avx512ifma")]
    fn try_the_limits() {
        let of_words =
            |number: &Words| number.iter().rev().fold(BigInt::ZERO, |sum, &word| (sum << 64) + word);
        let of_limbs = |number: &Fp| -> BigInt {
            number.0.iter().rev().fold(BigInt::ZERO, |sum, &limb| (sum << 52) + words(limb)[0].cast_signed())
        };
        let p: BigInt = of_words(&MODULUS);
        let mut full = [LIMB_MAX; LIMBS];
        full[LIMBS - 1] = 2 * P[LIMBS - 1] - 1;
        let near_p =
            [-1, 0, 1].map(|by| std::array::from_fn(|at| P[at].wrapping_add_signed(by * i64::from(at == 0))));
        let light = [[0; LIMBS], split(&PLAIN.outward, 0), full].into_iter().chain(near_p);
        let light = light.map(|limbs| Fp(limbs.map(|limb| splat(limb))));
        let all = Vec::from_iter(
            light.flat_map(|it| [it, it.scaled::<-1>(), it.scaled::<1023>(), it.scaled::<-1023>()]),
        );
        for a in &all {
            let written = a.write(&PLAIN)[0];
            assert!(of_words(&written) < p);
            assert_eq!(((of_words(&written) << 416) - of_limbs(a)) % &p, BigInt::ZERO);
            assert_eq!((of_limbs(&Fp::read(&[written], &PLAIN)) - of_limbs(a)) % &p, BigInt::ZERO);
            for b in &all {
                let mut sum = Wide::zero();
                (0..64).for_each(|_| sum.add_product(&a.factor(), &b.factor()));
                for (sum, times) in [(sum, 64), (Wide::zero().minus(&sum), -64)] {
                    let reduced = of_limbs(&Wide::reduced([sum])[0]);
                    assert!(-2 * &p < reduced && reduced < 2 * &p);
                    assert_eq!(((reduced << 416) - of_limbs(a) * of_limbs(b) * times) % &p, BigInt::ZERO);
                }
            }
        }
    }
}
