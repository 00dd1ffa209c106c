//! Eight numbers a + bi, where i² = -1. The weights of [`fp`](super::fp) hold for a and b together.

use blst::{blst_fp, blst_fp2};

use super::fp::{Factor, Fp, LANES, LIBRARY, Picks, Wide};

#[derive(Clone, Copy)]
pub(super) struct Fp2 {
    real: Fp,
    imaginary: Fp,
}

/// a, b and a + b, which Karatsuba's method multiplies apart.
pub(super) struct Factors([Factor; 3]);

/// One product for each lane: where its left factor comes from, and where its right.
pub(super) type Term = [Picks; 2];

impl Fp2 {
    /// The lanes that are left over hold zero.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_library<const N: usize>(numbers: [blst_fp2; N]) -> Self {
        let part = |at: usize| Fp::read(&numbers.map(|number| number.fp[at].l), &LIBRARY);
        Self { real: part(0), imaginary: part(1) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_library(self) -> [blst_fp2; LANES] {
        let parts = [self.real.write(&LIBRARY), self.imaginary.write(&LIBRARY)];
        std::array::from_fn(|lane| blst_fp2 { fp: parts.each_ref().map(|part| blst_fp { l: part[lane] }) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(&self, other: &Self) -> Self {
        Self { real: self.real.plus(&other.real), imaginary: self.imaginary.plus(&other.imaginary) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn minus(&self, other: &Self) -> Self {
        Self { real: self.real.minus(&other.real), imaginary: self.imaginary.minus(&other.imaginary) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn scaled<const BY: i64>(&self) -> Self {
        Self { real: self.real.scaled::<BY>(), imaginary: self.imaginary.scaled::<BY>() }
    }

    /// Times ξ = 1 + i, which doubles its weight.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn twisted(&self) -> Self {
        Self { real: self.real.minus(&self.imaginary), imaginary: self.real.plus(&self.imaginary) }
    }

    /// Itself, but `other` in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn unless(&self, chosen: u8, other: &Self) -> Self {
        Self {
            real: self.real.unless(chosen, &other.real),
            imaginary: self.imaginary.unless(chosen, &other.imaginary),
        }
    }

    /// One lane's number in all of them.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn spread(&self, lane: usize) -> Self {
        Self { real: self.real.spread(lane), imaginary: self.imaginary.spread(lane) }
    }

    /// Lane 0 of the first, lane 1 of the second, and so on.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn gather(numbers: &[&Self]) -> Self {
        let mut all = *numbers[0];
        for (lane, number) in numbers.iter().enumerate().skip(1) {
            all = all.unless(1 << lane, number);
        }
        all
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn factors(&self) -> Factors {
        Factors([self.real.factor(), self.imaginary.factor(), self.real.plus(&self.imaginary).factor()])
    }

    /// Lane by lane.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Self {
        Self::sum([&self.factors(); 2], [&other.factors(); 2], &[[[0, 1, 2, 3, 4, 5, 6, 7]; 2]])
    }

    /// Each lane's sum of products, with one reduction for them all. Nearly all of a pairing's time is spent here.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn sum(left: [&Factors; 2], right: [&Factors; 2], terms: &[Term]) -> Self {
        let sum_of = |part: usize| {
            let mut sum = Wide::zero();
            for [from_left, from_right] in terms {
                sum.add_product(
                    &Factor::pick(&left[0].0[part], &left[1].0[part], from_left),
                    &Factor::pick(&right[0].0[part], &right[1].0[part], from_right),
                );
            }
            sum
        };
        let (reals, imaginaries, both) = (sum_of(0), sum_of(1), sum_of(2));
        let [real, imaginary] =
            Wide::reduced([reals.minus(&imaginaries), both.minus(&reals).minus(&imaginaries)]);
        Self { real, imaginary }
    }
}

impl Factors {
    /// See [`Factor::lightened`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn lightened(&self) -> Fp2 {
        Fp2 { real: self.0[0].lightened(), imaginary: self.0[1].lightened() }
    }
}
