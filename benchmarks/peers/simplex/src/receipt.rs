//! The proof of finality that a client gets, and its check.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use commonware_codec::{Copying, Decode, Encode};
use commonware_consensus::simplex::scheme::Scheme;
use commonware_consensus::simplex::types::Finalization;
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{Hasher, Sha256};
use commonware_parallel::Sequential;
use commonware_storage::bmt::Proof;
use serde::{Deserialize, Serialize};

use crate::block::{Block, Header, Reading};

/// Bytes, which JSON holds as hex.
#[derive(Serialize, Deserialize)]
pub struct Hex(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    /// Each reading's place in the request, and in the block.
    places: Vec<(u32, u32)>,
    path: Hex,
    /// From the reading's block to the one that the certificate names, which is usually the same.
    headers: Vec<Hex>,
    finalization: Hex,
}

impl Receipt {
    /// For some readings in the first of `blocks`, given the finalization of the last.
    pub fn new(places: Vec<(u32, u32)>, blocks: &[Arc<Block>], finalization: &[u8]) -> Self {
        let path = blocks[0].tree.multi_proof(places.iter().map(|it| it.1)).expect("the block has them");
        Self {
            places,
            path: Hex(path.encode().to_vec()),
            headers: blocks.iter().map(|block| Hex(block.header.to_bytes())).collect(),
            finalization: Hex(finalization.to_vec()),
        }
    }

    /// Returns the places that it proves. `verified` remembers certificates, since many receipts share one.
    pub fn verify(
        self,
        readings: &[Reading],
        scheme: &impl Scheme<Digest>,
        verified: &mut HashSet<Vec<u8>>,
    ) -> Result<Vec<u32>> {
        fn decode<S: Scheme<Digest>>(bytes: &[u8], scheme: &S) -> Result<Finalization<S, Digest>> {
            Ok(Finalization::decode_cfg(Copying(bytes), &scheme.certificate_codec_config())?)
        }
        let finalization = decode(&self.finalization.0, scheme)?;
        if !verified.contains(&self.finalization.0) {
            let holds = finalization.verify(&mut commonware_utils::sys_rng(), scheme, &Sequential);
            ensure!(holds, "the certificate is false");
            verified.insert(self.finalization.0);
        }
        let (mut expected, mut root) = (finalization.proposal.payload, None);
        for header in self.headers.iter().rev() {
            let header = Header::from_bytes(&header.0).context("a header is malformed")?;
            ensure!(header.digest() == expected, "a header is not under the certificate");
            (expected, root) = (header.parent, Some(header.root));
        }
        let path = Proof::<Digest>::decode_cfg(Copying(&self.path.0[..]), &readings.len())?;
        let root = root.context("there is no header")?;
        let leaf = |&(place, position): &(u32, u32)| {
            Some((Sha256::hash(&[readings.get(place as usize)?]), position))
        };
        let leaves = self.places.iter().map(leaf).collect::<Option<Vec<_>>>().context("no such reading")?;
        path.verify_multi_inclusion::<Sha256>(&leaves, &root)?;
        Ok(self.places.iter().map(|it| it.0).collect())
    }
}
