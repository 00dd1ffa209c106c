//! The one CoAP request that a gauge makes, and its answers. The node's library for CoAP needs a heap.

use crate::{Entry, REQUEST_BYTES_MAX};

/// Version 1, non-confirmable, with a token of one byte.
const FIRST_BYTE: u8 = 0x51;
const POST: u8 = 0x02;
const CHANGED: u8 = 0x44;
const UNAUTHORIZED: u8 = 0x81;
const HEADER_BYTES: usize = 5;
const URI_PATH: u8 = 11;
const ECHO: u8 = 252;
const PAYLOAD_MARKER: u8 = 0xff;

/// A node's Echo values (RFC 9175) have eight bytes.
pub(crate) type Echo = [u8; 8];

/// A `POST /r`, while its entries are being added.
pub(crate) struct Request<'a> {
    datagram: &'a mut [u8; REQUEST_BYTES_MAX],
    length: usize,
}

pub(crate) enum Answer<'a> {
    Waiting,
    Challenge,
    Refused,
    /// With the entry that holds the number, if that is not the one that was sent.
    Proof(Option<Entry>, &'a [u8]),
}

impl<'a> Request<'a> {
    pub(crate) fn new(datagram: &'a mut [u8; REQUEST_BYTES_MAX], echo: Option<Echo>) -> Self {
        let mut request = Self { datagram, length: HEADER_BYTES };
        // An option starts with its number less the last one's, and its length. 13 means 13 plus the next byte.
        request.extend(&[URI_PATH << 4 | 1, b'r']);
        if let Some(echo) = echo {
            request.extend(&[13 << 4 | 8, ECHO - URI_PATH - 13]);
            request.extend(&echo);
        }
        request.extend(&[PAYLOAD_MARKER]);
        request
    }

    /// False if there is no room for it.
    pub(crate) fn push(&mut self, entry: &Entry) -> bool {
        let fits = self.length + entry.bytes().len() <= REQUEST_BYTES_MAX;
        if fits {
            self.extend(entry.bytes());
        }
        fits
    }

    /// Returns its length.
    pub(crate) fn finish(self, id: u16, token: u8) -> usize {
        let [high, low] = id.to_be_bytes();
        self.datagram[..HEADER_BYTES].copy_from_slice(&[FIRST_BYTE, POST, high, low, token]);
        self.length
    }

    fn extend(&mut self, bytes: &[u8]) {
        self.datagram[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }
}

/// An answer, with its token and any Echo value. `None` for anything else.
pub(crate) fn parse(datagram: &[u8]) -> Option<(u8, Option<Echo>, Answer<'_>)> {
    let (&[FIRST_BYTE, code, _, _, token], mut rest) = datagram.split_first_chunk()? else { return None };
    let (mut option, mut echo) = (0, None);
    while let Some(&head) = rest.split_off_first().filter(|&&head| head != PAYLOAD_MARKER) {
        option = extended(head >> 4, &mut rest)?.checked_add(option)?;
        let length = extended(head & 15, &mut rest)?;
        let value = rest.split_off(..length)?;
        if option == usize::from(ECHO) {
            echo = value.try_into().ok();
        }
    }
    let answer = match (code, rest) {
        (CHANGED, [2, proof @ ..]) => Answer::Proof(None, proof),
        (CHANGED, [3, rest @ ..]) => {
            let logged = Entry::parse(rest)?;
            let proof = &rest[logged.bytes().len()..];
            Answer::Proof(Some(logged), proof)
        }
        (CHANGED, _) => Answer::Waiting,
        (UNAUTHORIZED, _) if echo.is_some() => Answer::Challenge,
        _ => Answer::Refused,
    };
    Some((token, echo, answer))
}

/// An option's delta or length, which goes on in the next bytes if it is large.
fn extended(nibble: u8, rest: &mut &[u8]) -> Option<usize> {
    let mut next = || rest.split_off_first().map(|&byte| usize::from(byte));
    match nibble {
        13 => Some(13 + next()?),
        14 => Some(269 + 256 * next()? + next()?),
        15 => None,
        _ => Some(nibble.into()),
    }
}
