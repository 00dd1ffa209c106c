//! From a signature's x to its y, which is a square root of x³ + 4, for eight signatures at once.

use blst::min_sig::Signature;
use blst::{blst_fp, blst_p1_affine};

use super::fp::{Factor, Fp, LANES, LIBRARY, MODULUS, PLAIN, Words};

/// The three flags of a signature's first byte.
const COMPRESSED: u8 = 0x80;
const IDENTITY: u8 = 0x40;
const GREATER_ROOT: u8 = 0x20;

#[target_feature(enable = "avx512ifma")]
pub(super) fn decompress(signatures: &[[u8; 48]]) -> Option<Vec<Signature>> {
    let (mut points, four) = (Vec::new(), Fp::read(&[[4, 0, 0, 0, 0, 0]; LANES], &PLAIN));
    for signatures in signatures.chunks(LANES) {
        let x = Fp::read(&signatures.iter().map(x_of).collect::<Option<Vec<_>>>()?, &PLAIN);
        let square = x.factor().times(&x.factor()).times(&x.factor()).value().plus(&four);
        let root = root_of(&square.factor());
        let errors = root.times(&root).value().minus(&square).write(&PLAIN);
        let (y, minus_y) = (root.value(), root.value().scaled::<-1>());
        let (plain, minus_plain) = (y.write(&PLAIN), minus_y.write(&PLAIN));
        let mut flipped = 0;
        for (lane, bytes) in signatures.iter().enumerate() {
            if errors[lane] != Words::default() {
                return None;
            }
            flipped |= u8::from(is_below(&plain[lane], &minus_plain[lane]) == (bytes[0] & GREATER_ROOT != 0))
                << lane;
        }
        let lanes = x.write(&LIBRARY).into_iter().zip(y.unless(flipped, &minus_y).write(&LIBRARY));
        let point = |(x, y)| Signature::from(blst_p1_affine { x: blst_fp { l: x }, y: blst_fp { l: y } });
        points.extend(lanes.take(signatures.len()).map(point));
    }
    Some(points)
}

/// Like `blst`, it refuses an x of zero, whose points have the order 3.
fn x_of(bytes: &[u8; 48]) -> Option<Words> {
    let mut x: Words = std::array::from_fn(|at| u64::from_be_bytes(bytes.as_chunks().0[5 - at]));
    x[5] &= u64::MAX >> 3;
    (bytes[0] & (COMPRESSED | IDENTITY) == COMPRESSED && is_below(&x, &MODULUS) && x != Words::default())
        .then_some(x)
}

fn is_below(a: &Words, b: &Words) -> bool {
    a.iter().rev().lt(b.iter().rev())
}

/// To the power (p + 1) / 4, which is a square root if there is one. It takes four bits at a time.
#[target_feature(enable = "avx512ifma")]
fn root_of(square: &Factor) -> Factor {
    let one = Fp::read(&[[1, 0, 0, 0, 0, 0]; LANES], &PLAIN).factor();
    let mut powers = [one; 16];
    for at in 1..powers.len() {
        powers[at] = powers[at - 1].times(square);
    }
    let mut above = MODULUS;
    above[0] += 1;
    let (mut root, mut digit) = (one, 0);
    for bit in (2..382).rev() {
        root = root.times(&root);
        digit = 2 * digit + (above[bit / 64] >> (bit % 64) & 1) as usize;
        if bit % 4 == 2 {
            root = root.times(&powers[std::mem::take(&mut digit)]);
        }
    }
    root
}
