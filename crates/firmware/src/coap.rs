//! The CoAP requests that a gauge makes, and their answers. The node's library for CoAP needs a heap.

use crate::collector::Question;
use crate::receipt::{MARK, Mark, State};
use crate::succession::Part;
use crate::{Entry, REQUEST_BYTES_MAX};

/// A message's first byte has the version and the type. Its low four bits are the token's length.
const CONFIRMABLE: u8 = 0x40;
const NON_CONFIRMABLE: u8 = 0x50;
const ACKNOWLEDGEMENT: u8 = 0x60;
const EMPTY: u8 = 0;
const GET: u8 = 0x01;
const POST: u8 = 0x02;
const CHANGED: u8 = 0x44;
const CONTENT: u8 = 0x45;
const UNAUTHORIZED: u8 = 0x81;
const PRECONDITION_FAILED: u8 = 0x8c;
/// The codes of class 4, which blame the request.
const CLIENT_ERRORS: core::ops::Range<u8> = 0x80..0xa0;
const ETAG: u8 = 4;
const URI_PATH: u8 = 11;
const ECHO: u8 = 252;
/// Asks the node to give its disk 5 s. It is elective, and in the range for experiments.
const PATIENCE: u16 = 65_000;
/// Says that other nodes have been given the entries, so that one whose log lags may refuse them. It is elective too.
const SPARE: u16 = 65_002;
/// With it, a crowded node gives the key under which a gauge can tag its Echo value.
const TAG_KEY: u16 = 65_004;
/// With it, a node that has just started names the round of its newest seal.
const SEALED: u16 = 65_006;
const PAYLOAD_MARKER: u8 = 0xff;
/// The header, a token, four options and the payload's marker.
const HEAD_BYTES_MAX: usize = 4 + 2 + 9 + 2 + 10 + 3 + 1;
/// A crowded node's challenge. It is sent only if the request was as long.
const CHALLENGE_BYTES_MAX: usize = 4 + 10 + 36;

/// What a request has room for.
pub(crate) const ENTRIES_BYTES_MAX: usize = REQUEST_BYTES_MAX - HEAD_BYTES_MAX;

/// A node's Echo values (RFC 9175) have eight bytes.
pub(crate) type Echo = [u8; 8];

/// All of a request but its entries.
pub(crate) struct Head {
    pub(crate) id: u16,
    pub(crate) receipt: Option<ReceiptRequest>,
    pub(crate) echo: Option<Echo>,
    /// Whether the entries are a further copy. Such a request is never patient.
    pub(crate) is_spare: bool,
}

pub(crate) struct ReceiptRequest {
    pub(crate) question: Question,
    /// The low bits of the number whose receipt is wanted.
    pub(crate) token: u16,
    /// The index of the last receipt, whose hashes the gauge still has.
    pub(crate) known_index: Option<u64>,
    pub(crate) is_patient: bool,
}

pub(crate) struct Response<'a> {
    pub(crate) id: u16,
    pub(crate) token: Option<u16>,
    pub(crate) echo: Option<Echo>,
    pub(crate) tag_key: Option<&'a [u8; 32]>,
    pub(crate) sealed: Option<u64>,
    pub(crate) answer: Answer<'a>,
}

pub(crate) enum Answer<'a> {
    /// The node has the entries. It says how far the log has come with this sensor, unless only the last one is missing.
    Acknowledged(Option<u64>),
    /// With the entry that holds the number, if that is not the one that was sent.
    Proof(Option<Entry>, &'a [u8]),
    State(State<'a>),
    /// What a `GET` asked for.
    Content(&'a [u8]),
    /// In place of a state that would not fit in a datagram. With this mark's hashes kept, the next one will.
    Mark(Mark<'a>),
    /// The node wants a proof of address. It says how far the log has come, if entries before the request's are missing.
    Challenge(Option<u64>),
    /// The node could not work out an entry from its short form.
    NeedsFullForm,
    /// The node cannot take the entries now.
    Unavailable,
    /// The node has left the last entry's number to archives that do not give it.
    Archived,
    /// The node says that it never will.
    Rejected,
}

impl Head {
    /// Puts itself before the entries that the datagram starts with, and returns the request's length.
    pub(crate) fn prepend(&self, datagram: &mut [u8; REQUEST_BYTES_MAX], entries_bytes: usize) -> usize {
        let (mut head, mut length) = ([0; HEAD_BYTES_MAX], 0);
        let mut extend = |bytes: &[u8]| {
            head[length..][..bytes.len()].copy_from_slice(bytes);
            length += bytes.len();
        };
        extend(&[CONFIRMABLE + if self.receipt.is_some() { 2 } else { 0 }, POST]);
        extend(&self.id.to_be_bytes());
        // An option starts with its number less the last one's, and its length. 13 means 13 plus the next byte,
        // and 14 means 269 plus the next two.
        let mut option = 0;
        if let Some(ReceiptRequest { question, token, known_index, .. }) = self.receipt {
            extend(&token.to_le_bytes());
            if let Some(index) = known_index {
                let index = &index.to_le_bytes()[..=(index | 1).ilog2() as usize / 8];
                extend(&[ETAG << 4 | index.len() as u8]);
                extend(index);
                option = ETAG;
            }
            extend(&[(URI_PATH - option) << 4 | 1, if question == Question::State { b's' } else { b'w' }]);
            option = URI_PATH;
        }
        if let Some(echo) = self.echo {
            extend(&[13 << 4 | 8, ECHO - option - 13]);
            extend(&echo);
            option = ECHO;
        }
        let is_patient = self.receipt.as_ref().is_some_and(|receipt| receipt.is_patient);
        if let Some(last) = is_patient.then_some(PATIENCE).or(self.is_spare.then_some(SPARE)) {
            extend(&[14 << 4]);
            extend(&(last - u16::from(option) - 269).to_be_bytes());
        }
        extend(&[PAYLOAD_MARKER]);
        datagram.copy_within(..entries_bytes, length);
        datagram[..length].copy_from_slice(&head[..length]);
        length + entries_bytes
    }
}

/// Writes the request for a part of the change that ended this epoch, and returns its length.
pub(crate) fn write_get(datagram: &mut [u8], id: u16, echo: Option<Echo>, epoch: u32, part: Part) -> usize {
    let mut length = 0;
    let mut extend = |bytes: &[u8]| {
        datagram[length..][..bytes.len()].copy_from_slice(bytes);
        length += bytes.len();
    };
    extend(&[CONFIRMABLE, GET]);
    extend(&id.to_be_bytes());
    let [epoch_digits, place_digits] = &mut [[0; 10]; 2];
    let (name, place): (&[u8], &[u8]) = match part {
        Part::Order => (b"order", &[]),
        Part::Closing => (b"closing", &[]),
        Part::Holders(from) => (b"holders", decimal(from.into(), place_digits)),
        Part::Nodes(from) => (b"nodes", decimal(from.into(), place_digits)),
    };
    let path = [b"rosters", decimal(epoch, epoch_digits), name, place];
    for (segment, delta) in path.into_iter().filter(|it| !it.is_empty()).zip([URI_PATH, 0, 0, 0]) {
        extend(&[delta << 4 | segment.len() as u8]);
        extend(segment);
    }
    let Some(echo) = echo else {
        extend(&[PAYLOAD_MARKER; CHALLENGE_BYTES_MAX]);
        return CHALLENGE_BYTES_MAX;
    };
    extend(&[13 << 4 | 8, ECHO - URI_PATH - 13]);
    extend(&echo);
    length
}

/// Writes a request that shows a seal, and returns its length.
pub(crate) fn write_seal(datagram: &mut [u8], id: u16, echo: Echo, seal: &[u8]) -> usize {
    let parts: [&[u8]; _] = [
        &[NON_CONFIRMABLE, POST],
        &id.to_be_bytes(),
        &[URI_PATH << 4 | 4],
        b"seal",
        &[13 << 4 | 8, ECHO - URI_PATH - 13],
        &echo,
        &[PAYLOAD_MARKER],
        seal,
    ];
    parts.into_iter().fold(0, |length, part| {
        datagram[length..][..part.len()].copy_from_slice(part);
        length + part.len()
    })
}

fn decimal(mut number: u32, room: &mut [u8; 10]) -> &[u8] {
    let digits = &mut room[..=number.max(1).ilog10() as usize];
    for digit in digits.iter_mut().rev() {
        *digit = b'0' + (number % 10) as u8;
        number /= 10;
    }
    digits
}

/// `None` for anything that a gauge has no use for.
pub(crate) fn parse(datagram: &[u8]) -> Option<Response<'_>> {
    let (&[first, code, high, low], mut rest) = datagram.split_first_chunk()?;
    if !matches!(first & 0xf0, ACKNOWLEDGEMENT | NON_CONFIRMABLE) {
        return None;
    }
    let token = match rest.split_off(..usize::from(first & 0x0f))? {
        [] => None,
        token => Some(u16::from_le_bytes(token.try_into().ok()?)),
    };
    let (mut option, mut echo, mut tag_key, mut sealed) = (0, None, None, None);
    while let Some(&head) = rest.split_off_first().filter(|&&head| head != PAYLOAD_MARKER) {
        option = extended(head >> 4, &mut rest)?.checked_add(option)?;
        let length = extended(head & 15, &mut rest)?;
        let value = rest.split_off(..length)?;
        if option == usize::from(ECHO) {
            echo = value.try_into().ok();
        } else if option == usize::from(TAG_KEY) {
            tag_key = value.try_into().ok();
        } else if option == usize::from(SEALED) {
            sealed = value.try_into().ok().map(u64::from_le_bytes);
        }
    }
    let answer = match (code, rest) {
        (EMPTY | CHANGED, []) => Answer::Acknowledged(None),
        // The entry is in its log, but its disk has not given the receipt in time.
        (CHANGED, [1, _, _]) => Answer::Unavailable,
        (CHANGED, [2, proof @ ..]) => Answer::Proof(None, proof),
        (CHANGED, [5, state @ ..]) => Answer::State(State::parse(state)?),
        (CHANGED, [3, MARK, ..]) => Answer::Mark(Mark::parse(&rest[1..])?),
        (CHANGED, [3, rest @ ..]) => {
            let logged = Entry::parse(rest)?;
            let proof = &rest[logged.bytes().len()..];
            Answer::Proof(Some(logged), proof)
        }
        (CHANGED, _) => Answer::Acknowledged(Some(progress(rest)?)),
        (CONTENT, _) => Answer::Content(rest),
        (UNAUTHORIZED, _) if echo.is_some() => Answer::Challenge(progress(rest)),
        (PRECONDITION_FAILED, _) => Answer::NeedsFullForm,
        _ if CLIENT_ERRORS.contains(&code) => Answer::Rejected,
        (_, b"archived") => Answer::Archived,
        _ => Answer::Unavailable,
    };
    Some(Response { id: u16::from_be_bytes([high, low]), token, echo, tag_key, sealed, answer })
}

/// The sensor's last number in the log, if that is what the payload holds.
fn progress(payload: &[u8]) -> Option<u64> {
    payload.strip_prefix(&[4])?.try_into().ok().map(u64::from_le_bytes)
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
