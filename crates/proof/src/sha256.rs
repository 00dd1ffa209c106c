//! SHA-256 of short messages, two at a time.
//!
//! Each round of SHA-256 waits for the one before, which leaves a processor's SHA unit idle for half the time. The rounds of a
//! second message fill those gaps. Other processors take one message after the other.

use crate::Hash;

const BLOCK_BYTES: usize = 64;
const BLOCKS_MAX: usize = 3;

const START: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// A padded message of up to 183 bytes, which is a tag and the longest entry.
pub(crate) struct Message {
    blocks: [[u8; BLOCK_BYTES]; BLOCKS_MAX],
    count: usize,
}

impl Message {
    /// A tag, and then these parts.
    #[inline(always)]
    pub(crate) fn new<const N: usize>(tag: u8, parts: [&[u8]; N]) -> Self {
        let mut message = Self { blocks: [[0; BLOCK_BYTES]; BLOCKS_MAX], count: 0 };
        let (bytes, mut length) = (message.blocks.as_flattened_mut(), 1);
        bytes[0] = tag;
        for part in parts {
            bytes[length..length + part.len()].copy_from_slice(part);
            length += part.len();
        }
        bytes[length] = 0x80;
        let count = (length + 9).div_ceil(BLOCK_BYTES);
        bytes[count * BLOCK_BYTES - 8..][..8].copy_from_slice(&(8 * length as u64).to_be_bytes());
        message.count = count;
        message
    }

    pub(crate) fn hash(&self) -> Hash {
        let mut state = START;
        sha2::block_api::compress256(&mut state, self.blocks());
        digest(state)
    }

    fn blocks(&self) -> &[[u8; BLOCK_BYTES]] {
        &self.blocks[..self.count]
    }
}

/// The hashes of two messages.
pub(crate) fn pair(messages: &[Message; 2]) -> [Hash; 2] {
    #[cfg(all(target_arch = "x86_64", not(portable)))]
    if messages[0].count == messages[1].count
        && is_x86_feature_detected!("sha")
        && is_x86_feature_detected!("sse4.1")
    {
        #[expect(unsafe_code, reason = "it calls vector code")]
        // SAFETY: the processor has both features.
        return unsafe { x86::side_by_side(messages.each_ref().map(Message::blocks)) }.map(digest);
    }
    messages.each_ref().map(Message::hash)
}

/// Hashes the message of each item, and hands the hashes over in their order.
#[inline(always)]
pub(crate) fn each<T: Copy>(
    items: impl IntoIterator<Item = T>,
    message: impl Fn(T) -> Message,
    mut take: impl FnMut(T, Hash),
) {
    let mut items = items.into_iter();
    while let Some(first) = items.next() {
        let Some(second) = items.next() else { return take(first, message(first).hash()) };
        let hashes = pair(&[message(first), message(second)]);
        take(first, hashes[0]);
        take(second, hashes[1]);
    }
}

fn digest(state: [u32; 8]) -> Hash {
    *state.map(u32::to_be_bytes).as_flattened().first_chunk().expect("eight words are 32 bytes")
}

#[cfg(all(target_arch = "x86_64", not(portable)))]
mod x86 {
    use std::arch::x86_64::*;

    use super::{BLOCK_BYTES, START};

    /// The first 32 bits of the fractions of the cube roots of the first 64 primes.
    #[rustfmt::skip]
    const ROUNDS: [[u32; 4]; 16] = [
        [0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5], [0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5],
        [0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3], [0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174],
        [0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc], [0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da],
        [0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7], [0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967],
        [0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13], [0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85],
        [0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3], [0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070],
        [0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5], [0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3],
        [0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208], [0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2],
    ];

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
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn messages_of_any_two_lengths_have_the_librarys_hashes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (first, second) in (1..=183).flat_map(|first| (1..=183).map(move |second| (first, second))) {
            let bytes: [u8; 183] = rng.random();
            let (messages, mut hashes) = ([&bytes[..first], &bytes[183 - second..], &bytes[..1]], Vec::new());
            each(messages, |bytes| Message::new(bytes[0], [&bytes[1..]]), |_, hash| hashes.push(hash));
            assert_eq!(hashes, messages.map(|bytes| Hash::from(Sha256::digest(bytes))));
        }
    }
}
