//! The last seal that a gauge has verified, in the form in which it is posted.

use crate::Seal;

/// A head, a signature, and the signers among 1,024 nodes.
const BYTES_MAX: usize = 48 + 48 + 128;

pub(crate) struct KeptSeal {
    bytes: [u8; BYTES_MAX],
    length: usize,
}

impl KeptSeal {
    pub(crate) const NONE: Self = Self { bytes: [0; BYTES_MAX], length: 0 };

    /// `None` if the valley is too large.
    pub(crate) fn of(seal: &Seal) -> Option<Self> {
        let mut kept = Self::NONE;
        for part in [
            &seal.round.to_le_bytes(),
            &seal.size.to_le_bytes(),
            &seal.root[..],
            seal.signature,
            seal.signers,
        ] {
            kept.bytes[kept.length..].get_mut(..part.len())?.copy_from_slice(part);
            kept.length += part.len();
        }
        Some(kept)
    }

    /// It is 0 for none.
    pub(crate) fn round(&self) -> u64 {
        u64::from_le_bytes(self.bytes.as_chunks().0[0])
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
