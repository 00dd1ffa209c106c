//! SHA-512 as in FIPS 180-4, with a message in each lane. One at a time, the hashes took a fifth of a batched check.

pub(super) const BLOCK_BYTES: usize = 128;

#[rustfmt::skip]
pub(super) const START: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1,
    0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

#[rustfmt::skip]
pub(super) const ROUNDS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc, 0x3956c25bf348b538,
    0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118, 0xd807aa98a3030242, 0x12835b0145706fbe,
    0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2, 0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235,
    0xc19bf174cf692694, 0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5, 0x983e5152ee66dfab,
    0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4, 0xc6e00bf33da88fc2, 0xd5a79147930aa725,
    0x06ca6351e003826f, 0x142929670a0e6e70, 0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df, 0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30, 0xd192e819d6ef5218,
    0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8, 0x19a4c116b8d2d0c8, 0x1e376c085141ab53,
    0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8, 0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3, 0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b, 0xca273eceea26619c,
    0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178, 0x06f067aa72176fba, 0x0a637dc5a2c898a6,
    0x113f9804bef90dae, 0x1b710b35131c471b, 0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c, 0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// Replaces `blocks` by the message and its padding.
pub(super) fn pad(message: &[u8], blocks: &mut Vec<u8>) {
    let bits = (8 * message.len() as u128).to_be_bytes();
    blocks.clear();
    blocks.extend_from_slice(message);
    blocks.push(0x80);
    blocks.resize((blocks.len() + bits.len()).next_multiple_of(BLOCK_BYTES) - bits.len(), 0);
    blocks.extend_from_slice(&bits);
}

/// Defines the hash in a module whose parent has the operations on vectors.
macro_rules! for_cpus_with {
    ($features:literal) => {
        use super::*;
        use crate::lanes::sha512::{BLOCK_BYTES, ROUNDS, START, pad};

        /// Each message's hash.
        #[target_feature(enable = $features)]
        pub(in crate::lanes) fn hashes(messages: &[&[u8]]) -> Vec<[u8; 64]> {
            let (mut hashes, mut padded) = (vec![[0; 64]; messages.len()], [const { Vec::new() }; LANES]);
            for (messages, hashes) in messages.chunks(LANES).zip(hashes.chunks_mut(LANES)) {
                for (message, blocks) in messages.iter().zip(&mut padded) {
                    pad(message, blocks);
                }
                let state = absorbed(&padded[..messages.len()]);
                for (lane, hash) in (0..).zip(hashes) {
                    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
                        *bytes = first_lane(permuted(word, splat(lane))).to_be_bytes();
                    }
                }
            }
            hashes
        }

        /// The state after all blocks. A lane whose message has ended keeps its own.
        #[target_feature(enable = $features)]
        fn absorbed(padded: &[Vec<u8>]) -> [Vector; 8] {
            let mut state = START.map(|word| splat(word));
            for at in 0..padded.iter().map(Vec::len).max().unwrap_or(0) / BLOCK_BYTES {
                let (mut words, mut unended) = ([[0; LANES]; 16], 0);
                for (lane, blocks) in padded.iter().enumerate() {
                    let Some(block) = blocks.as_chunks::<BLOCK_BYTES>().0.get(at) else { continue };
                    unended |= 1 << lane;
                    for (word, &bytes) in words.iter_mut().zip(block.as_chunks().0) {
                        word[lane] = u64::from_be_bytes(bytes);
                    }
                }
                let mixed = rounds(state, &words);
                for (word, mixed) in state.iter_mut().zip(mixed) {
                    *word = unless(*word, unended, add(*word, mixed));
                }
            }
            state
        }

        #[target_feature(enable = $features)]
        fn rounds(mut state: [Vector; 8], block: &[[u64; LANES]; 16]) -> [Vector; 8] {
            let turned = |word, by| or(shift_right(word, splat(by)), shift_left(word, splat(64 - by)));
            let small_sigma =
                |word, a, b, c| xor(xor(turned(word, a), turned(word, b)), shift_right(word, splat(c)));
            let big_sigma = |word, a, b, c| xor(xor(turned(word, a), turned(word, b)), turned(word, c));
            let mut words = [splat(0); 16];
            for (word, &given) in words.iter_mut().zip(block) {
                *word = lanes(given);
            }
            for (round, &constant) in ROUNDS.iter().enumerate() {
                if round >= 16 {
                    let back = |by: usize| words[(round - by) % 16];
                    let sigmas = add(small_sigma(back(15), 1, 8, 7), small_sigma(back(2), 19, 61, 6));
                    words[round % 16] = add(add(back(16), back(7)), sigmas);
                }
                let [a, b, c, d, e, f, g, h] = state;
                let (choice, majority) = (xor(g, and(e, xor(f, g))), or(and(a, b), and(c, or(a, b))));
                let given = add(h, add(words[round % 16], splat(constant)));
                let first = add(add(given, choice), big_sigma(e, 14, 18, 41));
                let second = add(majority, big_sigma(a, 28, 34, 39));
                state = [add(first, second), a, b, c, add(d, first), e, f, g];
            }
            state
        }
    };
}

pub(super) use for_cpus_with;
