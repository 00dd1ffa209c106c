//! The Reed-Solomon code, from `reed-solomon-simd`, with its arithmetic and one step replaced.
//!
//! To decode, the library evaluates the polynomial that locates the erasures at all 65,536 points of
//! its field. That takes 250 µs, twenty times the rest. A vertex has a few dozen shards, so evaluating
//! it at their points alone is far cheaper.

#[cfg(target_arch = "x86_64")]
mod avx2;

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};
use reed_solomon_simd::rate::{DefaultRateDecoder, DefaultRateEncoder, RateDecoder, RateEncoder};

/// Above this many points the library's transform is quicker.
const POINTS_MAX: usize = 512;

/// The most shards of one vertex.
pub(crate) const SHARDS_MAX: usize = 1024;

/// Appends `count` shards of parity to the `needed` shards that `shards` holds, which are of one even length.
pub(crate) fn append_parity(shards: &mut Vec<u8>, needed: usize, count: usize) {
    let mut encode = || -> Result<_, reed_solomon_simd::Error> {
        let bytes = shards.len() / needed;
        let mut encoder = DefaultRateEncoder::new(needed, count, bytes, FewPoints::new(), None)?;
        shards.chunks(bytes).try_for_each(|shard| encoder.add_original_shard(shard))?;
        encoder.encode()?.recovery_iter().for_each(|shard| shards.extend_from_slice(shard));
        Ok(())
    };
    encode().expect("a valid shape is within the code's limits");
}

/// The `needed` data shards end to end, from any that many of the `total`, each with its index.
pub(crate) fn restore(needed: usize, total: usize, shards: &[(usize, &[u8])]) -> Option<Vec<u8>> {
    let bytes = shards.first()?.1.len();
    let mut decoder = DefaultRateDecoder::new(needed, total - needed, bytes, FewPoints::new(), None).ok()?;
    let mut data = vec![0; needed * bytes];
    for &(index, shard) in shards {
        match index.checked_sub(needed) {
            Some(index) => decoder.add_recovery_shard(index, shard).ok()?,
            None => {
                decoder.add_original_shard(index, shard).ok()?;
                data[index * bytes..][..bytes].copy_from_slice(shard);
            }
        }
    }
    for (index, shard) in decoder.decode().ok()?.restored_original_iter() {
        data[index * bytes..][..bytes].copy_from_slice(shard);
    }
    Some(data)
}

struct FewPoints(Box<dyn Engine>);

impl FewPoints {
    fn new() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = avx2::Avx2::new() {
            return Self(Box::new(engine));
        }
        Self(Box::new(DefaultEngine::new()))
    }
}

impl Engine for FewPoints {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        self.0.fft(data, pos, size, truncated, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        self.0.ifft(data, pos, size, truncated, skew);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    /// Turns marks of erasure into the logarithm of ∏(x + e) over the erased points e other than x.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated: usize) {
        // With much parity the library marks all unused points as erased. The product over the whole
        // field is 1, so dividing by the few unmarked points gives the same.
        let is_inverted = truncated == GF_ORDER;
        let points = if is_inverted { used_points(erasures) } else { truncated };
        if points > POINTS_MAX {
            return DefaultEngine::eval_poly(erasures, truncated);
        }
        let (log, modulus) = (&tables::get_exp_log().log, u32::from(GF_MODULUS));
        let factors: Vec<_> = (0..points).filter(|&point| (erasures[point] == 1) != is_inverted).collect();
        for (x, value) in erasures[..points].iter_mut().enumerate() {
            let sum =
                factors.iter().filter(|&&e| e != x).map(|&e| u32::from(log[x ^ e])).sum::<u32>() % modulus;
            *value = if is_inverted { modulus - sum } else { sum } as GfElement;
        }
    }
}

/// A bound on the points that hold shards: they end with the last one received.
fn used_points(erasures: &[GfElement; GF_ORDER]) -> usize {
    erasures[..4 * SHARDS_MAX].iter().rposition(|&mark| mark == 0).map_or(0, |last| last + 1)
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn parity(data: &[Vec<u8>], count: usize) -> Vec<Vec<u8>> {
        let mut shards = data.concat();
        append_parity(&mut shards, data.len(), count);
        shards.chunks(data[0].len()).skip(data.len()).map(<[u8]>::to_vec).collect()
    }

    /// Nodes on different CPUs must come to the same Merkle root.
    #[test]
    fn the_parity_is_the_librarys_own() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        for needed in (1..70).chain([127, 128, 129, 250]) {
            let (count, bytes) = (rng.random_range(1..3 * needed + 8), 2 * rng.random_range(1..200));
            let data: Vec<Vec<u8>> =
                (0..needed).map(|_| (0..bytes).map(|_| rng.random()).collect()).collect();
            assert_eq!(Ok(parity(&data, count)), reed_solomon_simd::encode(needed, count, &data));
        }
    }

    #[test]
    fn any_needed_shards_restore_the_data() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2000 {
            let needed =
                if rng.random_ratio(1, 10) { rng.random_range(2..250) } else { rng.random_range(2..40) };
            let total = rng.random_range(needed + 1..=4 * needed + 8);
            let data: Vec<Vec<u8>> = (0..needed).map(|_| rng.random::<[u8; 6]>().to_vec()).collect();
            let all = [data.clone(), parity(&data, total - needed)].concat();
            let mut shards: Vec<_> = all.iter().map(Vec::as_slice).enumerate().collect();
            shards.shuffle(&mut rng);
            assert_eq!(restore(needed, total, &shards[..needed]), Some(data.concat()), "{needed} of {total}");
            assert_eq!(restore(needed, total, &shards[..needed - 1]), None);
        }
    }
}
