//! Sixteen messages at a time, one in each lane of AVX-512.

use std::arch::x86_64::*;

use super::{BLOCK_BYTES, LANES, Message, ROUNDS, START};
use crate::Hash;

type Vector = __m512i;

use {_mm512_add_epi32 as add, _mm512_ror_epi32 as turned, _mm512_srli_epi32 as shifted};

pub(super) fn is_available() -> bool {
    !cfg!(no_avx512) && is_x86_feature_detected!("avx512bw")
}

/// It takes 1 to 16 messages. The hashes after theirs mean nothing.
#[target_feature(enable = "avx512bw")]
pub(super) fn hashes(messages: &[Message]) -> [Hash; LANES] {
    let mut state = [_mm512_setzero_si512(); 8];
    for (word, start) in state.iter_mut().zip(START) {
        *word = _mm512_set1_epi32(start.cast_signed());
    }
    for at in 0..messages.iter().map(|message| message.count).max().unwrap_or(0) {
        let (mut rows, mut unended) = ([_mm512_setzero_si512(); LANES], 0);
        for (lane, (row, message)) in rows.iter_mut().zip(messages).enumerate() {
            *row = big_endian(vector(message.blocks[at]));
            unended |= u16::from(at < message.count) << lane;
        }
        let mixed = rounds(state, transposed(rows));
        for (word, mixed) in state.iter_mut().zip(mixed) {
            *word = _mm512_mask_add_epi32(*word, unended, *word, mixed);
        }
    }
    let (mut words, mut hashes) = ([_mm512_setzero_si512(); LANES], [[0; _]; LANES]);
    for (word, own) in words.iter_mut().zip(state) {
        *word = big_endian(own);
    }
    for (hash, row) in hashes.iter_mut().zip(transposed(words)) {
        hash.copy_from_slice(&bytes(row)[..size_of::<Hash>()]);
    }
    hashes
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn rounds(mut state: [Vector; 8], mut words: [Vector; 16]) -> [Vector; 8] {
    let xor = |a, b, c| _mm512_ternarylogic_epi32::<0x96>(a, b, c);
    for (turn, constants) in ROUNDS.as_flattened().as_chunks::<16>().0.iter().enumerate() {
        // Spelled out, so that the words stay in their registers.
        macro_rules! sixteen_rounds {
            ($($at:literal)*) => {$(
                if turn > 0 {
                    let (early, late) = (words[($at + 1) % 16], words[($at + 14) % 16]);
                    let early = xor(turned::<7>(early), turned::<18>(early), shifted::<3>(early));
                    let late = xor(turned::<17>(late), turned::<19>(late), shifted::<10>(late));
                    words[$at] = add(add(words[$at], early), add(words[($at + 9) % 16], late));
                }
                let [a, b, c, d, e, f, g, h] = state;
                let choice = _mm512_ternarylogic_epi32::<0xca>(e, f, g);
                let majority = _mm512_ternarylogic_epi32::<0xe8>(a, b, c);
                let given = add(h, add(words[$at], _mm512_set1_epi32(constants[$at].cast_signed())));
                let first = add(add(given, choice), xor(turned::<6>(e), turned::<11>(e), turned::<25>(e)));
                let second = add(majority, xor(turned::<2>(a), turned::<13>(a), turned::<22>(a)));
                state = [add(first, second), a, b, c, add(d, first), e, f, g];
            )*};
        }
        sixteen_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    state
}

/// Swaps rows and lanes. Each turn deals the first eight rows into the last eight, like a pack of cards.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transposed(mut rows: [Vector; LANES]) -> [Vector; LANES] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = add(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let before = rows;
        for at in 0..8 {
            rows[2 * at] = _mm512_permutex2var_epi32(before[at], low, before[at + 8]);
            rows[2 * at + 1] = _mm512_permutex2var_epi32(before[at], high, before[at + 8]);
        }
    }
    rows
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn big_endian(words: Vector) -> Vector {
    _mm512_shuffle_epi8(words, _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203))
}

#[inline]
#[expect(unsafe_code, reason = "the library has no safe way between bytes and vectors")]
fn vector(block: [u8; BLOCK_BYTES]) -> Vector {
    // SAFETY: both are 64 bytes, and any bits are a value of either.
    unsafe { std::mem::transmute(block) }
}

#[inline]
#[expect(unsafe_code, reason = "the library has no safe way between bytes and vectors")]
fn bytes(vector: Vector) -> [u8; BLOCK_BYTES] {
    // SAFETY: both are 64 bytes, and any bits are a value of either.
    unsafe { std::mem::transmute(vector) }
}
