//! How a payload is sealed: a tag is worked out from it, and it is encrypted with a stream for that tag, under a second key.
//! That is the SIV construction (RFC 5297 has it for AES). It adds no byte, and has no counter that a restart or a twin could
//! repeat.
//!
//! The *lasting* form takes keyed BLAKE3 for both. Every version can open it, so it serves for letters, and for short payloads,
//! by which a peer of another version is known.
//!
//! BLAKE3 takes so few blocks one by one. So a long payload's tag is the keyed BLAKE3 hash of its Poly1305 sum, which stays
//! secret, and its stream is ChaCha20's, under a key for that tag alone. Neither needs AES instructions to be quick, or to
//! take the same time for any key.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::wire::envelope::is_timeless;

pub(super) const TAG_BYTES: usize = 16;

/// Up to here the lasting form is about as quick.
const SHORT_BYTES_MAX: usize = 256;

/// The first versions that encrypt, and that have a form for long payloads.
const FIRST_ENCRYPTED: u8 = 3;
const FIRST_WITH_LONG: u8 = 4;

type Key = [u8; 32];
type Tag = [u8; TAG_BYTES];

/// The keys for one direction of a link in one version.
#[derive(Clone, Copy)]
pub(super) struct OneWay {
    lasting: Lasting,
    long: Option<Long>,
}

#[derive(Clone, Copy)]
struct Lasting {
    tag: Key,
    stream: Option<Key>,
}

#[derive(Clone, Copy)]
struct Long {
    sum: Key,
    tag: Key,
    stream: Key,
}

trait Form {
    fn tag(&self, payload: &[u8]) -> Tag;

    /// Appends the bytes, each flipped by the stream for this tag.
    fn append_flipped(&self, tag: &Tag, bytes: &[u8], out: &mut Vec<u8>);

    fn seal(&self, payload: &[u8], datagram: &mut Vec<u8>) {
        let tag = self.tag(payload);
        datagram.extend_from_slice(&tag);
        self.append_flipped(&tag, payload, datagram);
    }

    fn open(&self, claimed: &Tag, sealed: &[u8], payload: &mut Vec<u8>) -> bool {
        payload.clear();
        self.append_flipped(claimed, sealed, payload);
        // Compared as one integer, so that timing does not tell how many bytes were right.
        u128::from_le_bytes(self.tag(payload)) == u128::from_le_bytes(*claimed)
    }
}

impl OneWay {
    /// Each version has its own keys, so nobody can pass a datagram off as one of another.
    pub(super) fn new(root: Key, version: u8) -> Self {
        let derive = |purpose| blake3::derive_key(purpose, &[&root[..], &[version]].concat());
        let lasting = Lasting {
            tag: if version == 0 { root } else { derive("tidewatch/1/link-version") },
            stream: (version >= FIRST_ENCRYPTED).then(|| derive("tidewatch/3/link-cipher")),
        };
        let long = (version >= FIRST_WITH_LONG).then(|| Long {
            sum: derive("tidewatch/4/link-long-sum"),
            tag: derive("tidewatch/4/link-long-tag"),
            stream: derive("tidewatch/4/link-long-cipher"),
        });
        Self { lasting, long }
    }

    /// Appends the tag and the encrypted payload.
    pub(super) fn seal(&self, payload: &[u8], datagram: &mut Vec<u8>) {
        match self.long_for(payload).filter(|_| !is_timeless(payload)) {
            Some(long) => long.seal(payload, datagram),
            None => self.lasting.seal(payload, datagram),
        }
    }

    /// Decrypts into `payload`, and returns whether that is authentic.
    pub(super) fn open(&self, claimed: &Tag, sealed: &[u8], payload: &mut Vec<u8>) -> bool {
        self.long_for(sealed).is_some_and(|long| long.open(claimed, sealed, payload))
            || self.lasting.open(claimed, sealed, payload)
    }

    /// A short tag for bytes that are no valid payload.
    pub(super) fn code(&self, bytes: &[u8]) -> u32 {
        u128::from_le_bytes(self.lasting.tag(bytes)) as u32
    }

    fn long_for(&self, bytes: &[u8]) -> Option<&Long> {
        self.long.as_ref().filter(|_| bytes.len() > SHORT_BYTES_MAX)
    }
}

impl Form for Lasting {
    fn tag(&self, payload: &[u8]) -> Tag {
        keyed_tag(&self.tag, payload)
    }

    fn append_flipped(&self, tag: &Tag, bytes: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        // Whole blocks are made side by side.
        out.resize(start + bytes.len().next_multiple_of(blake3::BLOCK_LEN), 0);
        if let Some(key) = &self.stream {
            blake3::Hasher::new_keyed(key).update(tag).finalize_xof().fill(&mut out[start..]);
        }
        out.truncate(start + bytes.len());
        out[start..].iter_mut().zip(bytes).for_each(|(stream, byte)| *stream ^= byte);
    }
}

impl Form for Long {
    fn tag(&self, payload: &[u8]) -> Tag {
        keyed_tag(&self.tag, chacha20_poly1305(&self.sum, payload, &mut []).as_ref())
    }

    fn append_flipped(&self, tag: &Tag, bytes: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(bytes);
        _ = chacha20_poly1305(blake3::keyed_hash(&self.stream, tag).as_bytes(), &[], &mut out[start..]);
    }
}

fn keyed_tag(key: &Key, bytes: &[u8]) -> Tag {
    *blake3::keyed_hash(key, bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// The library has the two only together. With nothing to flip, this is Poly1305 under a fixed key, so its result must never
/// be shown. A key that flips anything must serve one payload alone.
fn chacha20_poly1305(key: &Key, summed: &[u8], flipped: &mut [u8]) -> ring::aead::Tag {
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("it has 32 bytes"));
    let nonce = Nonce::assume_unique_for_key([0; _]);
    key.seal_in_place_separate_tag(nonce, Aad::from(summed), flipped).expect("a datagram is short")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::envelope::{Envelope, Letter, PART_BYTES, Part, Subject};

    #[test]
    fn a_program_that_knows_only_the_lasting_form_opens_short_payloads_and_all_letters() {
        let keys = OneWay::new([1; 32], FIRST_WITH_LONG);
        let part = Part { subject: Subject::Seal, index: 0, count: 1, bytes: vec![7; PART_BYTES] };
        let letter = Envelope::Letter(Letter::Part(part)).encode();
        for (payload, is_lasting) in [(&[7; 256][..], true), (&[7; 257], false), (&letter, true)] {
            let (mut datagram, mut opened) = (Vec::new(), Vec::new());
            keys.seal(payload, &mut datagram);
            let (tag, sealed) = datagram.split_first_chunk().unwrap();
            assert_eq!(keys.lasting.open(tag, sealed, &mut opened), is_lasting);
            assert!(keys.open(tag, sealed, &mut opened) && opened == payload);
        }
    }
}
