//! Miller's loop, for two pairings at once.
//!
//! A key is multiplied by the curve's parameter, on the twist y² = x³ + 4ξ. Each doubling and addition draws a line.
//! The loop multiplies the values that those lines have at the pairing's other point.

use std::sync::OnceLock;

use blst::{blst_fp, blst_fp2, blst_fp12, blst_p2_affine};

use super::fp2::Fp2;
use super::fp12::Fp12;
use super::parameter_bits;
use crate::{Claim, MINUS_GENERATOR};

/// A multiple of a key, as (x/z, y/z). Each number fills all lanes, so that any may be gathered for a product.
struct Multiple {
    x: Fp2,
    y: Fp2,
    z: Fp2,
    key: [Fp2; 2],
}

/// What the final power turns into e(hash, key) / e(signature, generator).
#[target_feature(enable = "avx512ifma")]
pub(super) fn run(Claim { hash, key, signature }: &Claim) -> Fp12 {
    static GENERATOR_LINES: OnceLock<Vec<Fp2>> = OnceLock::new();
    let mut fixed = GENERATOR_LINES.get_or_init(|| lines(&MINUS_GENERATOR)).iter();
    let real = |number| blst_fp2 { fp: [number, blst_fp::default()] };
    let points =
        Fp2::from_library([one(), real(hash.x), real(hash.y), one(), real(signature.x), real(signature.y)]);
    let mut values = |line: Fp2| {
        line.unless(0b11_1000, fixed.next().expect("all keys have equally many lines")).times(&points)
    };
    let (mut multiple, mut product) = (Multiple::new(key), Fp12::from_library(&blst_fp12::default()));
    for is_set in parameter_bits() {
        product = product.squared().times_lines(&values(multiple.double()));
        if is_set {
            product = product.times_lines(&values(multiple.add_key()));
        }
    }
    // The parameter is negative.
    product.conjugate()
}

#[target_feature(enable = "avx512ifma")]
fn lines(key: &blst_p2_affine) -> Vec<Fp2> {
    let (mut multiple, mut lines) = (Multiple::new(key), Vec::new());
    for is_set in parameter_bits() {
        lines.push(multiple.double());
        if is_set {
            lines.push(multiple.add_key());
        }
    }
    lines
}

impl Multiple {
    #[target_feature(enable = "avx512ifma")]
    fn new(key: &blst_p2_affine) -> Self {
        let all = Fp2::from_library([key.x, key.y, one()]);
        let (x, y) = (all.spread(0), all.spread(1));
        Self { x, y, z: all.spread(2), key: [x, y] }
    }

    /// Returns the tangent.
    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) -> Fp2 {
        let Self { x, y, z, .. } = &*self;
        let first = products(&[x, y, z, x, y], &[x, y, z, y, z]);
        let (xx, yy, zz) = (&first.spread(0), &first.spread(1), &first.spread(2));
        let (xy, yz) = (&first.spread(3), &first.spread(4));
        let e = &zz.twisted().scaled::<12>();
        let (sum, difference) = (&yy.plus(&e.scaled::<3>()), &yy.minus(&e.scaled::<3>()));
        let second = products(&[xy, sum, e, yy], &[difference, sum, e, yz]);
        self.x = second.spread(0).scaled::<2>();
        self.y = second.spread(1).minus(&second.spread(2).scaled::<12>());
        self.z = second.spread(3).scaled::<8>();
        line(&yy.minus(e), &xx.scaled::<-3>(), &yz.scaled::<2>())
    }

    /// Returns the chord. The two points always differ, since the key's order is far above the parameter.
    #[target_feature(enable = "avx512ifma")]
    fn add_key(&mut self) -> Fp2 {
        let Self { x, y, z, key: [key_x, key_y] } = &*self;
        let first = products(&[key_x, key_y], &[z, z]);
        let (run, rise) = (&x.minus(&first.spread(0)), &y.minus(&first.spread(1)));
        let second = products(&[run, rise, rise, run], &[run, rise, key_x, key_y]);
        let third = products(&[run, z, x], &[&second.spread(0), &second.spread(1), &second.spread(0)]);
        let (cube, g) = (&third.spread(0), &third.spread(2));
        let h = &cube.plus(&third.spread(1)).minus(&g.scaled::<2>());
        let fourth = products(&[run, rise, y, z], &[h, &g.minus(h), cube, cube]);
        self.x = fourth.spread(0);
        self.y = fourth.spread(1).minus(&fourth.spread(2));
        self.z = fourth.spread(3);
        line(&second.spread(2).minus(&second.spread(3)), &rise.scaled::<-1>(), run)
    }
}

/// The product of the two first numbers in lane 0, that of the two second in lane 1, and so on.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn products(left: &[&Fp2], right: &[&Fp2]) -> Fp2 {
    Fp2::gather(left).times(&Fp2::gather(right))
}

/// The line a + bx w² + cy w³, in lanes 0 to 2 and again in lanes 3 to 5.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn line(a: &Fp2, b: &Fp2, c: &Fp2) -> Fp2 {
    a.unless(0b01_0010, b).unless(0b10_0100, c)
}

fn one() -> blst_fp2 {
    blst_fp12::default().fp6[0].fp2[0]
}
