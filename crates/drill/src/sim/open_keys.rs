//! The simulator's datagrams are not encrypted. Those in frames get a stand-in of the same size for their link header.

use tidewatch_proof::NodeId;
use tidewatch_protocol::Rejected;
use tidewatch_protocol::link::OVERHEAD_BYTES;
use tidewatch_protocol::mesh::{Keyring, is_frame};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The keys of the node that has this number in the directory. They are no secret.
pub(super) struct OpenKeys(pub(super) NodeId);

/// The length that a payload or a frame would have on a real wire.
pub(super) fn datagram_bytes(bytes: &[u8]) -> usize {
    bytes.len() + if is_frame(bytes) { 0 } else { OVERHEAD_BYTES }
}

impl Keyring for OpenKeys {
    fn wrap(&self, _: NodeId, payload: &[u8], datagram: &mut Vec<u8>) {
        datagram.extend(self.0.0.to_le_bytes());
        datagram.extend([0; OVERHEAD_BYTES - 2]);
        datagram.extend(payload);
    }

    fn open<'a>(&self, datagram: &[u8], payload: &'a mut Vec<u8>) -> Result<(NodeId, &'a [u8]), Rejected> {
        let (&[a, b, ..], rest) =
            datagram.split_first_chunk::<OVERHEAD_BYTES>().ok_or(Rejected::Malformed)?;
        rest.clone_into(payload);
        Ok((NodeId(u16::from_le_bytes([a, b])), payload))
    }

    fn outward_code(&self, to: NodeId, bytes: &[u8]) -> u32 {
        xxh3_64_with_seed(bytes, u64::from(self.0.0) << 16 | u64::from(to.0)) as u32
    }

    fn inward_code(&self, from: NodeId, bytes: &[u8]) -> u32 {
        Self(from).outward_code(self.0, bytes)
    }
}
