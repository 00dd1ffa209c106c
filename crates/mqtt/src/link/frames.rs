//! Parts a stream into packets, and cuts a message that is far too long down to size.
//!
//! The protocol's own limit is of no use. A broker drops a message that exceeds it without a word, and Mosquitto
//! then counts that message as unacknowledged for good.

use bytes::{Buf, BufMut, BytesMut};

use super::{LinkError, Version, malformed};

/// The longest payload that comes whole.
pub const PAYLOAD_BYTES_MAX: usize = 64 << 10;
/// Room for that, and for the longest topic.
const PACKET_BYTES_MAX: usize = 3 * PAYLOAD_BYTES_MAX;
const READ_BYTES: usize = 2 << 10;
const PUBLISH: u8 = 3;

#[derive(Default)]
pub(super) struct Frames {
    unread: BytesMut,
    /// What is yet to come of a packet that was cut.
    surplus_bytes: usize,
}

impl Frames {
    pub(super) fn room(&mut self) -> &mut BytesMut {
        self.unread.reserve(READ_BYTES);
        &mut self.unread
    }

    /// A long message is given before its end has come, so that it is acknowledged even on a link that never lasts.
    pub(super) fn next(&mut self, version: Version) -> Result<Option<BytesMut>, LinkError> {
        let dropped = self.surplus_bytes.min(self.unread.len());
        self.unread.advance(dropped);
        self.surplus_bytes -= dropped;
        let Some((&first, rest)) = self.unread.split_first() else { return Ok(None) };
        let Some((length, body)) = split_length(rest)? else { return Ok(None) };
        if body.len() < length.min(PACKET_BYTES_MAX) {
            return Ok(None);
        }
        let whole_bytes = self.unread.len() - body.len() + length;
        if length <= PACKET_BYTES_MAX {
            return Ok(Some(self.unread.split_to(whole_bytes)));
        }
        if first >> 4 != PUBLISH {
            return Err(malformed("it is too long"));
        }
        self.surplus_bytes = whole_bytes;
        Ok(Some(cut(first, body, version)))
    }
}

/// Keeps the topic and the identifier. What follows them, properties included, becomes a payload one byte too long.
fn cut(first: u8, body: &[u8], version: Version) -> BytesMut {
    let identifier_bytes = if first & 0b110 == 0 { 0 } else { 2 };
    let (head, rest) =
        body.split_at(2 + usize::from(u16::from_be_bytes([body[0], body[1]])) + identifier_bytes);
    let no_properties: &[u8] = if version == Version::V5 { &[0] } else { &[] };
    let body = [head, no_properties, &rest[..=PAYLOAD_BYTES_MAX]].concat();
    let mut packet = BytesMut::new();
    packet.put_slice(&[
        first,
        body.len() as u8 | 0x80,
        (body.len() >> 7) as u8 | 0x80,
        (body.len() >> 14) as u8,
    ]);
    packet.put_slice(&body);
    packet
}

/// MQTT's variable byte integer: seven bits in each of up to four bytes, lowest first.
fn split_length(bytes: &[u8]) -> Result<Option<(usize, &[u8])>, LinkError> {
    let mut length = 0;
    for (nth, byte) in bytes.iter().take(4).enumerate() {
        length |= usize::from(byte & 0x7f) << (7 * nth);
        if *byte < 0x80 {
            return Ok(Some((length, &bytes[nth + 1..])));
        }
    }
    if bytes.len() < 4 { Ok(None) } else { Err(malformed("its length has over four bytes")) }
}
