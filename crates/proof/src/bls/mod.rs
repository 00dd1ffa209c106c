//! Votes: BLS12-381 with 48-byte signatures, in the IETF's proof-of-possession scheme.

mod hashed;
pub(crate) mod possession;

use std::sync::{Arc, Mutex, PoisonError};

use blst::min_sig::{AggregatePublicKey, PublicKey, SecretKey, Signature};
use blst::{MultiPoint, blst_p1_affine};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewatch_pairing::{Claim, decompress};

use self::hashed::Hashed;
use crate::{NodeId, Signers};

const VOTE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// After this many checks the regulars are drawn up afresh, so that the dead drop out.
const REGULARS_USES_MAX: u32 = 32;

/// One node's vote, or the sum of many on one message.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct VoteSignature(#[serde(with = "hex")] pub [u8; 48]);

impl VoteSignature {
    /// Adds up votes. `None` if there are none, or one is not a point of the curve. Whether a point is
    /// in the right subgroup is asked once, of the sum, when that is checked.
    pub fn sum(parts: &[Self]) -> Option<Self> {
        let points = decompress(&Vec::from_iter(parts.iter().map(|part| part.0)))?;
        (!points.is_empty()).then(|| Self(points.add().to_signature().compress()))
    }
}

/// The secret behind a node's votes.
#[derive(Clone)]
pub(crate) struct Secret(SecretKey);

impl Secret {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SecretKey::key_gen(seed, &[]).expect("32 bytes are enough key material"))
    }

    /// The public key, and the proof that its maker knows the secret.
    pub(crate) fn public(&self) -> ([u8; 96], [u8; 48]) {
        let key = self.0.sk_to_pk().compress();
        (key, self.0.sign(&key, POSSESSION_SUITE, &[]).compress())
    }

    pub(crate) fn sign(&self, message: &[u8]) -> VoteSignature {
        VoteSignature(Hashed::of(message).sign(&self.0).compress())
    }
}

/// The vote keys of all nodes, each already known to be possessed.
#[derive(Clone)]
pub(crate) struct Voters {
    keys: Vec<PublicKey>,
    regulars: Arc<Mutex<Regulars>>,
}

/// The nodes that have signed lately. A quorum lacks few of them, however many others are down.
struct Regulars {
    signers: Signers,
    /// The sum of their keys.
    key: AggregatePublicKey,
    uses: u32,
}

impl Voters {
    pub(crate) fn decode<'a>(keys: impl Iterator<Item = &'a [u8; 96]>) -> Option<Self> {
        let keys: Vec<_> = keys.map(|key| PublicKey::uncompress(key).ok()).collect::<Option<_>>()?;
        let signers = Signers::of(keys.len(), (0..).map(NodeId).take(keys.len()));
        let regulars = Regulars { signers, key: (!keys.is_empty()).then(|| keys.add())?, uses: 0 };
        Some(Self { keys, regulars: Arc::new(Mutex::new(regulars)) })
    }

    pub(crate) fn check(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        let (Some(key), Ok(signature)) = (self.key_of(signers), Signature::uncompress(&signature.0)) else {
            return false;
        };
        // Liars can choose keys that cancel. The library refuses their sum, and an aggregator that had checked
        // each vote would be banned for it. No quorum's keys cancel, as some of them are correct nodes'.
        if key == PublicKey::default() {
            return signature == Signature::from(blst_p1_affine::default());
        }
        if signature.validate(true).is_err() {
            return false;
        }
        Claim { hash: Hashed::of(message).point(), key: key.into(), signature: signature.into() }.holds()
    }

    /// The sum of the signers' keys, which for a majority is that of the regulars less the absent.
    fn key_of(&self, signers: &Signers) -> Option<PublicKey> {
        if !signers.fits(self.keys.len()) {
            return None;
        }
        if 2 * signers.count() <= self.keys.len() {
            return self.add_up(signers).map(|sum| sum.to_public_key());
        }
        let mut regulars = self.regulars.lock().unwrap_or_else(PoisonError::into_inner);
        self.add_up(&signers.without(&regulars.signers)).inspect(|new| regulars.key.add_aggregate(new));
        regulars.signers.union_with(signers);
        regulars.uses += 1;
        let mut key = regulars.key;
        self.add_up(&regulars.signers.without(signers)).inspect(|absent| key.sub_aggregate(absent));
        if regulars.uses == REGULARS_USES_MAX {
            *regulars = Regulars { signers: signers.clone(), key, uses: 0 };
        }
        Some(key.to_public_key())
    }

    fn add_up(&self, signers: &Signers) -> Option<AggregatePublicKey> {
        let keys: Vec<_> = signers.iter().map(|node| self.keys[node.index()]).collect();
        (!keys.is_empty()).then(|| keys.add())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each message comes round again, both while its hash is kept and after it is forgotten.
    #[test]
    fn votes_are_signed_and_checked_as_the_library_does_it() {
        let secret = Secret::from_seed(&[1; 32]);
        let voters = Voters::decode([secret.public().0].iter()).unwrap();
        let signer = Signers::of(1, [NodeId(0)]);
        for byte in (0..20).chain(0..20) {
            let vote = VoteSignature(secret.0.sign(&[0, byte], VOTE_SUITE, &[]).compress());
            assert_eq!(secret.sign(&[0, byte]), vote);
            assert!(voters.check(&signer, &[0, byte], &vote));
            assert!(!voters.check(&signer, &[0, byte + 1], &vote) && !voters.check(&signer, &[0], &vote));
        }
    }

    /// An aggregator that has checked both votes answers for their sum, so that must hold too.
    #[test]
    fn two_valid_votes_have_a_valid_sum_though_their_keys_cancel() {
        let minus_one =
            hex::decode("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000").unwrap();
        let one = [[0; 31].as_slice(), &[1]].concat();
        let [first, second] = [one, minus_one].map(|bytes| Secret(SecretKey::from_bytes(&bytes).unwrap()));
        let secrets = [first, second, Secret::from_seed(&[2; 32]), Secret::from_seed(&[3; 32])];
        let keys = secrets.each_ref().map(|secret| secret.public().0);
        let (voters, votes) =
            (Voters::decode(keys.iter()).unwrap(), secrets.map(|secret| secret.sign(b"up")));
        let holds = |signers: &[u16], votes: &[VoteSignature]| {
            let signers = Signers::of(4, signers.iter().copied().map(NodeId));
            voters.check(&signers, b"up", &VoteSignature::sum(votes).unwrap())
        };
        assert!(holds(&[0], &votes[..1]) && holds(&[1], &votes[1..2]) && holds(&[0, 1], &votes[..2]));
        assert!(!holds(&[0, 1], &votes[..1]));
        for signers in [&[][..], &[0], &[2, 3], &[0, 1, 2]] {
            assert!(!holds(signers, &votes[..2]), "{signers:?}");
        }
    }
}
