//! Proofs of possession. Without them, one node could choose a key that cancels all the others and sign for the whole valley.

use blst::min_sig::{PublicKey, Signature};
use blst::{BLST_ERROR, Pairing, blst_p1_affine, blst_p2_affine};

use super::POSSESSION_SUITE;

/// A key and its proof.
pub(crate) type Claim<'a> = (&'a [u8; 96], &'a [u8; 48]);

/// The place of the first key that is no proper point, or whose maker has not shown that they know its secret.
pub(crate) fn first_unproved(claims: &[Claim]) -> Option<usize> {
    if claims.is_empty() || are_proved(claims) {
        return None;
    }
    claims.chunks(1).position(|claim| !are_proved(claim))
}

/// Checks a weighted sum, in which the pairings share most of their work. The weights come from a hash of all the claims,
/// so no errors can be chosen to cancel.
fn are_proved(claims: &[Claim]) -> bool {
    let mut hasher = blake3::Hasher::new_derive_key("tidewatch/3/possession-weights");
    for (key, proof) in claims {
        hasher.update(*key).update(*proof);
    }
    let (mut weights, mut sum) = (hasher.finalize_xof(), Pairing::new(true, POSSESSION_SUITE));
    let add = |&(key, proof): &Claim| {
        let (Ok(point), Ok(proof)) = (PublicKey::uncompress(key), Signature::uncompress(proof)) else {
            return false;
        };
        let (point, proof, mut weight) = (blst_p2_affine::from(point), blst_p1_affine::from(proof), [0; 16]);
        weights.fill(&mut weight);
        sum.mul_n_aggregate(&point, true, &proof, true, &weight, 128, key, &[]) == BLST_ERROR::BLST_SUCCESS
    };
    let are_points = claims.iter().all(add);
    sum.commit();
    are_points && sum.finalverify(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bls::Secret;

    #[test]
    fn swapped_proofs_fail_though_their_sum_is_right() {
        let keys = Vec::from_iter((0..20).map(|seed| Secret::from_seed(&[seed; 32]).public()));
        let mut claims = Vec::from_iter(keys.iter().map(|(key, proof)| (key, proof)));
        assert_eq!(first_unproved(&claims), None);
        (claims[11].1, claims[19].1) = (claims[19].1, claims[11].1);
        assert_eq!(first_unproved(&claims), Some(11));
        let mut infinity = [0; 48];
        infinity[0] = 0xc0;
        assert_eq!(first_unproved(&[claims[0], (claims[1].0, &infinity)]), Some(1));
    }
}
