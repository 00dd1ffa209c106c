//! BLAKE3 of inputs of one chunk, one in each lane of AVX2. Section 2 of its specification has all the steps.

use std::arch::x86_64::*;

use blake3::BLOCK_LEN;

use super::ShortHash;

pub(super) const LANES: usize = 8;

const START: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;

type Vector = __m256i;

use {_mm256_add_epi32 as add, _mm256_xor_si256 as xor};

/// Hashes up to eight inputs of 1 to 1,024 bytes each.
#[target_feature(enable = "avx2")]
pub(super) fn hash(inputs: &[u8], length: usize, hashes: &mut [ShortHash]) {
    let mut chain = [splat(0); 8];
    for (word, start) in chain.iter_mut().zip(START) {
        *word = splat(start);
    }
    for start in (0..length).step_by(BLOCK_LEN) {
        let (end, mut halves) = (length.min(start + BLOCK_LEN), [[splat(0); LANES]; 2]);
        for (lane, input) in inputs.chunks(length).enumerate() {
            let block = input[start..].first_chunk().copied().unwrap_or_else(|| {
                let mut block = [0; BLOCK_LEN];
                block[..end - start].copy_from_slice(&input[start..]);
                block
            });
            [halves[0][lane], halves[1][lane]] = vectors(block);
        }
        let flags =
            if start == 0 { CHUNK_START } else { 0 } | if end == length { CHUNK_END | ROOT } else { 0 };
        let words = [transposed(halves[0]), transposed(halves[1])];
        chain = compressed(chain, words.as_flattened(), (end - start) as u32, flags);
    }
    for (hash, row) in hashes.iter_mut().zip(transposed(chain)) {
        let words =
            [_mm256_extract_epi64::<0>(row), _mm256_extract_epi64::<1>(row), _mm256_extract_epi64::<2>(row)];
        hash.copy_from_slice(&words.map(i64::to_le_bytes).as_flattened()[..size_of::<ShortHash>()]);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn compressed(mut chain: [Vector; 8], words: &[Vector], length: u32, flags: u32) -> [Vector; 8] {
    let [a, b, c, d, e, f, g, h] = chain;
    let [i, j, k, l] = [splat(START[0]), splat(START[1]), splat(START[2]), splat(START[3])];
    let mut state = [a, b, c, d, e, f, g, h, i, j, k, l, splat(0), splat(0), splat(length), splat(flags)];
    let by_16 = _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0d0c_0f0e_0908_0b0a, 0x0504_0706_0100_0302));
    let by_8 = _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0c0f_0e0d_080b_0a09, 0x0407_0605_0003_0201));
    for order in ORDERS {
        // Spelled out, so that the state stays in its registers, and the four mixings of each half overlap.
        macro_rules! mix_four {
            ($first:literal: $([$a:literal $b:literal $c:literal $d:literal])*) => {
                mix_four!(@half $first, by_16, 12, $([$a $b $c $d])*);
                mix_four!(@half $first + 1, by_8, 7, $([$a $b $c $d])*);
            };
            (@half $first:expr, $bytes:ident, $bits:literal, $([$a:literal $b:literal $c:literal $d:literal])*) => {
                $(state[$a] = add(add(state[$a], words[usize::from(order[$first + 2 * $a]) % 16]), state[$b]);)*
                $(state[$d] = _mm256_shuffle_epi8(xor(state[$d], state[$a]), $bytes);)*
                $(state[$c] = add(state[$c], state[$d]);)*
                $(let mixed = xor(state[$b], state[$c]);
                state[$b] = xor(_mm256_srli_epi32::<$bits>(mixed), _mm256_slli_epi32::<{ 32 - $bits }>(mixed));)*
            };
        }
        mix_four!(0: [0 4 8 12] [1 5 9 13] [2 6 10 14] [3 7 11 15]);
        mix_four!(8: [0 5 10 15] [1 6 11 12] [2 7 8 13] [3 4 9 14]);
    }
    for (at, word) in chain.iter_mut().enumerate() {
        *word = xor(state[at], state[at + 8]);
    }
    chain
}

/// The order in which each round takes a block's words.
const ORDERS: [[u8; 16]; 7] = {
    let mut orders = [[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]; 7];
    let (shuffle, mut at) = ([2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8], 16);
    while at < 7 * 16 {
        orders[at / 16][at % 16] = orders[at / 16 - 1][shuffle[at % 16]];
        at += 1;
    }
    orders
};

/// Swaps rows and lanes.
#[inline]
#[target_feature(enable = "avx2")]
fn transposed([a, b, c, d, e, f, g, h]: [Vector; LANES]) -> [Vector; LANES] {
    let ([a, b, c, d], [e, f, g, h]) = (transposed_halves([a, b, c, d]), transposed_halves([e, f, g, h]));
    let low = |left, right| _mm256_permute2x128_si256::<0x20>(left, right);
    let high = |left, right| _mm256_permute2x128_si256::<0x31>(left, right);
    [low(a, e), low(b, f), low(c, g), low(d, h), high(a, e), high(b, f), high(c, g), high(d, h)]
}

/// The same within each half of four rows.
#[inline]
#[target_feature(enable = "avx2")]
fn transposed_halves([a, b, c, d]: [Vector; 4]) -> [Vector; 4] {
    use {_mm256_unpackhi_epi64 as high, _mm256_unpacklo_epi64 as low};
    let (ab_low, ab_high) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
    let (cd_low, cd_high) = (_mm256_unpacklo_epi32(c, d), _mm256_unpackhi_epi32(c, d));
    [low(ab_low, cd_low), high(ab_low, cd_low), low(ab_high, cd_high), high(ab_high, cd_high)]
}

#[inline]
#[target_feature(enable = "avx2")]
fn splat(word: u32) -> Vector {
    _mm256_set1_epi32(word.cast_signed())
}

#[inline]
#[expect(unsafe_code, reason = "the library has no safe way between bytes and vectors")]
fn vectors(block: [u8; BLOCK_LEN]) -> [Vector; 2] {
    // SAFETY: both are 64 bytes, and any bits are a value of either.
    unsafe { std::mem::transmute(block) }
}
