//! The field in which pairings lie: polynomials in w over [`Fp2`], where w⁶ = ξ.
//!
//! Lane k holds the coefficient of w^k, and lanes 6 and 7 hold zero. Products are the schoolbook's, by tables. Picks
//! from 8 on take the right factor times ξ, for the terms that pass w⁶.

use blst::{blst_fp6, blst_fp12, blst_fp12_frobenius_map, blst_fp12_inverse};

use super::fp2::{Factors, Fp2, Term};
use super::parameter_bits;

const PRODUCT: [Term; 6] = [term(0, 0), term(1, 1), term(2, 2), term(3, 3), term(4, 4), term(5, 5)];

/// A line has only the powers 0, 2 and 3, so two lines fit one value.
const LINES: [[Term; 3]; 2] = [[term(0, 0), term(2, 1), term(3, 2)], [term(0, 3), term(2, 4), term(3, 5)]];

/// Left picks from 8 on are doubled.
const SQUARE: [Term; 4] = [
    [[0, 8, 8, 8, 8, 8, 6, 6], [0, 1, 2, 3, 4, 5, 6, 6]],
    [[9, 10, 1, 9, 9, 9, 6, 6], [13, 13, 1, 2, 3, 4, 6, 6]],
    [[10, 11, 11, 12, 2, 10, 6, 6], [12, 12, 13, 13, 2, 3, 6, 6]],
    [[3, 6, 4, 6, 5, 6, 6, 6], [11, 6, 12, 6, 13, 6, 6, 6]],
];

/// For A + Bw + Cw², with coefficients in the field of w³, this gives A² + w³C²w + B²w².
const SQUARES_OF_THIRDS: [Term; 2] = [
    [[0, 2, 1, 0, 2, 1, 6, 6], [0, 13, 1, 3, 2, 4, 6, 6]],
    [[3, 2, 4, 0, 5, 1, 6, 6], [11, 13, 12, 3, 13, 4, 6, 6]],
];

/// All of the left factor, times the right one's coefficient of w^`power`, which is in `lane`.
const fn term(power: u64, lane: u64) -> Term {
    let (mut picks, mut at) = ([[6; 8]; 2], 0);
    while at < 6 {
        picks[0][at as usize] = (at + 6 - power) % 6;
        picks[1][at as usize] = if at < power { lane + 8 } else { lane };
        at += 1;
    }
    picks
}

#[derive(Clone, Copy)]
pub(super) struct Fp12(Fp2);

impl Fp12 {
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_library(number: &blst_fp12) -> Self {
        Self(Fp2::from_library::<6>(std::array::from_fn(|power| number.fp6[power % 2].fp2[power / 2])))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_library(self) -> blst_fp12 {
        let lanes = self.0.to_library();
        blst_fp12 { fp6: [0, 1].map(|odd| blst_fp6 { fp2: [0, 2, 4].map(|even| lanes[even + odd]) }) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn squared(&self) -> Self {
        let plain = &self.0.factors();
        let (doubled, twisted) = (&self.0.scaled::<2>().factors(), &self.0.twisted().factors());
        Self(Fp2::sum([plain, doubled], [plain, twisted], &SQUARE))
    }

    /// Times the line in lanes 0 to 2, and the one in lanes 3 to 5.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times_lines(&self, lines: &Fp2) -> Self {
        let right = [&lines.factors(), &lines.twisted().factors()];
        self.times_terms(right, &LINES[0]).times_terms(right, &LINES[1])
    }

    /// To the power 3 (p¹² - 1) / r. With x for the curve's parameter, that is (p⁶ - 1)(p² + 1) times
    /// (x - 1)²(x + p)(x² + p² - 1) + 3.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn final_power(&self) -> Self {
        let unitary = self.conjugate().times(&self.inverse());
        let base = unitary.frobenius(2).times(&unitary);
        let a = base.to_the_parameter().times(&base.conjugate());
        let b = a.to_the_parameter().times(&a.conjugate());
        let c = b.to_the_parameter().times(&b.frobenius(1));
        let d = c.to_the_parameter().to_the_parameter().times(&c.frobenius(2)).times(&c.conjugate());
        d.times(&base.cyclotomic_square()).times(&base)
    }

    #[target_feature(enable = "avx512ifma")]
    fn times(&self, other: &Self) -> Self {
        self.times_terms([&other.0.factors(), &other.0.twisted().factors()], &PRODUCT)
    }

    #[target_feature(enable = "avx512ifma")]
    fn times_terms(&self, right: [&Factors; 2], terms: &[Term]) -> Self {
        Self(Fp2::sum([&self.0.factors(); 2], right, terms))
    }

    /// To the power p⁶. In the cyclotomic subgroup, where the first two factors of the final power lead, it inverts.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn conjugate(&self) -> Self {
        Self(self.0.unless(0b10_1010, &self.0.scaled::<-1>()))
    }

    /// Only for the cyclotomic subgroup.
    #[target_feature(enable = "avx512ifma")]
    fn to_the_parameter(self) -> Self {
        let mut power = self;
        for is_set in parameter_bits() {
            power = power.cyclotomic_square();
            if is_set {
                power = power.times(&self);
            }
        }
        power.conjugate()
    }

    /// Granger and Scott's formula. The number itself is a term of it, so its weight would double each time.
    #[target_feature(enable = "avx512ifma")]
    fn cyclotomic_square(&self) -> Self {
        let plain = &self.0.factors();
        let squares = Fp2::sum([plain; 2], [plain, &self.0.twisted().factors()], &SQUARES_OF_THIRDS);
        Self(squares.scaled::<3>().minus(&Self(plain.lightened()).conjugate().0.scaled::<2>()))
    }

    #[expect(unsafe_code, reason = "`blst` offers it only through its C interface")]
    #[target_feature(enable = "avx512ifma")]
    fn inverse(&self) -> Self {
        let mut inverse = blst_fp12::default();
        // SAFETY: each pointer is to one live value of the type that the function takes.
        unsafe { blst_fp12_inverse(&mut inverse, &self.to_library()) };
        Self::from_library(&inverse)
    }

    /// To the power p, once or twice.
    #[expect(unsafe_code, reason = "`blst` offers it only through its C interface")]
    #[target_feature(enable = "avx512ifma")]
    fn frobenius(&self, times: usize) -> Self {
        assert!(matches!(times, 1 | 2));
        let mut image = blst_fp12::default();
        // SAFETY: each pointer is to one live value of the type that the function takes, and it has tables for 1 to 3.
        unsafe { blst_fp12_frobenius_map(&mut image, &self.to_library(), times) };
        Self::from_library(&image)
    }
}
