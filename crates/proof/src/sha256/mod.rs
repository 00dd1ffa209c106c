//! SHA-256 of many short messages, as many at a time as the processor can.

#[cfg(all(target_arch = "x86_64", not(portable)))]
mod sixteen;
#[cfg(all(target_arch = "x86_64", not(portable)))]
mod two;

use crate::Hash;

const BLOCK_BYTES: usize = 64;
const BLOCKS_MAX: usize = 3;
/// The lanes of AVX-512.
const LANES: usize = 16;

const START: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// The first 32 bits of the fractions of the cube roots of the first 64 primes.
#[cfg(all(target_arch = "x86_64", not(portable)))]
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
        return unsafe { two::side_by_side(messages.each_ref().map(Message::blocks)) }.map(digest);
    }
    messages.each_ref().map(Message::hash)
}

/// The hash of each message.
#[inline(always)]
pub(crate) fn all(messages: impl IntoIterator<Item = Message>) -> Vec<Hash> {
    let mut messages = messages.into_iter();
    let (mut hashes, mut some) = (Vec::with_capacity(messages.size_hint().0), Vec::with_capacity(LANES));
    loop {
        some.clear();
        some.extend(messages.by_ref().take(LANES));
        hash_some(&some, &mut hashes);
        if some.len() < LANES {
            return hashes;
        }
    }
}

fn hash_some(messages: &[Message], hashes: &mut Vec<Hash>) {
    #[cfg(all(target_arch = "x86_64", not(portable)))]
    if messages.len() > LANES / 2 && sixteen::is_available() {
        #[expect(unsafe_code, reason = "it calls vector code")]
        // SAFETY: the processor has the features.
        return hashes.extend(&unsafe { sixteen::hashes(messages) }[..messages.len()]);
    }
    let (pairs, odd) = messages.as_chunks();
    hashes.extend(pairs.iter().flat_map(pair).chain(odd.iter().map(Message::hash)));
}

fn digest(state: [u32; 8]) -> Hash {
    *state.map(u32::to_be_bytes).as_flattened().first_chunk().expect("eight words are 32 bytes")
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
            let messages = [&bytes[..first], &bytes[183 - second..], &bytes[..1]];
            let hashes = all(messages.map(|bytes| Message::new(bytes[0], [&bytes[1..]])));
            assert_eq!(hashes, messages.map(|bytes| Hash::from(Sha256::digest(bytes))));
        }
    }

    #[test]
    fn any_number_of_messages_of_mixed_lengths_have_the_librarys_hashes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        for (count, longest) in (0..70).flat_map(|count| (1..=183).map(move |longest| (count, longest))) {
            let message = |_| rng.random::<[u8; 183]>()[..rng.random_range(1..=longest)].to_vec();
            let messages = Vec::from_iter((0..count).map(message));
            let hashes = all(messages.iter().map(|bytes| Message::new(bytes[0], [&bytes[1..]])));
            assert_eq!(
                hashes,
                Vec::from_iter(messages.iter().map(|bytes| Hash::from(Sha256::digest(bytes))))
            );
        }
    }
}
