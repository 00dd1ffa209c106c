//! Two messages at a time, on the processor's SHA unit.
//!
//! Each round of SHA-256 waits for the one before, which leaves that unit idle for half the time. The rounds of a second
//! message fill those gaps.

use std::arch::x86_64::*;

use super::{BLOCK_BYTES, ROUNDS, START};

/// The states after two messages of equally many blocks.
#[target_feature(enable = "sha,sse4.1")]
pub(super) fn side_by_side(messages: [&[[u8; BLOCK_BYTES]]; 2]) -> [[u32; 8]; 2] {
    let vector = |[a, b, c, d]: [u32; 4]| _mm_setr_epi32(a as i32, b as i32, c as i32, d as i32);
    let big_endian = _mm_set_epi64x(0x0c0d_0e0f_0809_0a0b, 0x0405_0607_0001_0203);
    let words = |block: &[u8; BLOCK_BYTES], at: usize| {
        let all = u128::from_le_bytes(block.as_chunks().0[at]);
        _mm_shuffle_epi8(_mm_set_epi64x((all >> 64) as i64, all as i64), big_endian)
    };
    let [a, b, c, d, e, f, g, h] = START;
    let mut states = [[vector([f, e, b, a]), vector([h, g, d, c])]; 2];
    for (first, second) in messages[0].iter().zip(messages[1]) {
        let before = states;
        let four = |block| [words(block, 0), words(block, 1), words(block, 2), words(block, 3)];
        let mut schedules = [four(first), four(second)];
        // Spelled out, so that nothing is moved between registers, and the last four turns work out no further words.
        macro_rules! four_rounds_each {
            ($($turn:literal)*) => {$(
                for ([abef, cdgh], w) in states.iter_mut().zip(&mut schedules) {
                    let sum = _mm_add_epi32(w[0], vector(ROUNDS[$turn]));
                    *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, sum);
                    *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0b1110>(sum));
                    let part = _mm_add_epi32(_mm_sha256msg1_epu32(w[0], w[1]), _mm_alignr_epi8::<4>(w[3], w[2]));
                    *w = [w[1], w[2], w[3], _mm_sha256msg2_epu32(part, w[3])];
                }
            )*};
        }
        four_rounds_each!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (state, before) in states.iter_mut().zip(before) {
            *state = [_mm_add_epi32(state[0], before[0]), _mm_add_epi32(state[1], before[1])];
        }
    }
    let halves = |it| [_mm_extract_epi64::<1>(it) as u64, _mm_extract_epi64::<0>(it) as u64];
    let in_order = |[abef, cdgh]: [__m128i; 2]| {
        let ([ab, ef], [cd, gh]) = (halves(abef), halves(cdgh));
        [ab >> 32, ab, cd >> 32, cd, ef >> 32, ef, gh >> 32, gh].map(|word| word as u32)
    };
    [in_order(states[0]), in_order(states[1])]
}
