//! The hashes of the shards' Merkle tree: BLAKE3, cut to 20 bytes.
//!
//! The library hashes the kilobytes of a long input side by side, but a shard is under one. So here many shards go side by side.

#[cfg(target_arch = "x86_64")]
mod avx2;

/// A node of the shards' Merkle tree.
pub type ShortHash = [u8; 20];

pub(super) fn short_hash(bytes: &[u8]) -> ShortHash {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// Hashes inputs of one length, which lie end to end and are not empty.
pub(super) fn short_hashes(inputs: &[u8], hashes: &mut [ShortHash]) {
    let length = inputs.len() / hashes.len();
    #[cfg(target_arch = "x86_64")]
    if hashes.len() > 2 && length <= blake3::CHUNK_LEN && !cfg!(portable) && is_x86_feature_detected!("avx2")
    {
        for (inputs, hashes) in inputs.chunks(avx2::LANES * length).zip(hashes.chunks_mut(avx2::LANES)) {
            #[expect(unsafe_code, reason = "it calls vector code")]
            // SAFETY: the processor has the feature.
            unsafe {
                avx2::hash(inputs, length, hashes)
            };
        }
        return;
    }
    inputs.chunks(length).zip(hashes).for_each(|(input, hash)| *hash = short_hash(input));
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Nodes on different CPUs must come to the same Merkle root.
    #[test]
    fn any_number_of_inputs_of_any_length_have_the_librarys_hashes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (length, count) in (1..1100).flat_map(|length| [(length, 1 + length % 19), (length, 8)]) {
            let (mut inputs, mut hashes) = (vec![0; length * count], vec![ShortHash::default(); count]);
            rng.fill(&mut inputs[..]);
            short_hashes(&inputs, &mut hashes);
            assert_eq!(hashes, Vec::from_iter(inputs.chunks(length).map(short_hash)), "{count} of {length}");
        }
    }
}
