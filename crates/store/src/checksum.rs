//! Checksums that also cover where the bytes belong, so that a misplaced write fails like a flipped bit.

pub(crate) const CHECKSUM_BYTES: usize = 4;

/// What a run of bytes is and where it lies. It goes into their checksum, and is not stored.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Salt(u32);

impl Salt {
    pub(crate) fn new(context: &[u8]) -> Self {
        Self(crc32c::crc32c(context))
    }

    pub(crate) fn at(self, position: u64) -> Self {
        Self(crc32c::crc32c_append(self.0, &position.to_le_bytes()))
    }

    /// Appends `body` to `out`, and then its checksum.
    pub(crate) fn wrap(self, body: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(body);
        out.extend_from_slice(&self.checksum(body));
    }

    /// The body of what [`Salt::wrap`] made, if it is intact.
    pub(crate) fn check(self, wrapped: &[u8]) -> Option<&[u8]> {
        let (body, checksum) = wrapped.split_last_chunk::<CHECKSUM_BYTES>()?;
        (*checksum == self.checksum(body)).then_some(body)
    }

    /// Never zero, so that a hole in a file cannot pass for data.
    fn checksum(self, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
        crc32c::crc32c_append(self.0, body).max(1).to_le_bytes()
    }
}
