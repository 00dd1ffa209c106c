//! The keys under which a set of nodes votes.

use crate::{Signers, VoteSignature, bls};
use std::fmt;
use std::sync::{Arc, OnceLock};

/// The vote keys of one set of nodes, which all its epochs share.
pub(crate) struct VoteKeys {
    pub(crate) bytes: Vec<[u8; 96]>,
    decoded: OnceLock<Option<bls::Voters>>,
}

impl fmt::Debug for VoteKeys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} vote keys", self.bytes.len())
    }
}

impl VoteKeys {
    pub(crate) fn new(bytes: Vec<[u8; 96]>) -> Arc<Self> {
        Arc::new(Self { bytes, decoded: OnceLock::new() })
    }

    pub(crate) fn decoded(&self) -> Option<&bls::Voters> {
        self.decoded.get_or_init(|| bls::Voters::decode(self.bytes.iter())).as_ref()
    }

    pub(crate) fn check(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        self.decoded().is_some_and(|voters| voters.check(signers, message, signature))
    }
}
