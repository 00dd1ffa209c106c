//! Where one record ends and the next begins.

use encoding_rs::{Encoding, UTF_16BE, UTF_16LE};
use serde::de::IgnoredAny;
use serde_json::StreamDeserializer;
use serde_json::de::{IoRead, Read, SliceRead};

use super::json_words;

/// The longest line.
pub const LINE_BYTES_MAX: usize = 64 << 10;
/// The longest JSON document.
pub const RECORD_BYTES_MAX: usize = 16 << 20;
/// A JSON line that is cut short may take the next for its value, and then fails on the third.
const CUT_LINE_REACH: usize = 3;

/// What some bytes begin with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Frame {
    /// A record of so many bytes.
    Record(usize),
    /// The beginning of one.
    Incomplete,
    /// A line that is over its limit.
    TooLong,
    /// A JSON document that is over its limit.
    DocumentTooLong,
}

pub(super) fn first(unread: &[u8], encoding: &'static Encoding, may_be_json: bool, has_ended: bool) -> Frame {
    if encoding == UTF_16LE {
        line(unread, *b"\r\0", *b"\n\0")
    } else if encoding == UTF_16BE {
        line(unread, *b"\0\r", *b"\0\n")
    } else if may_be_json && let Some(frame) = document(unread, has_ended) {
        frame
    } else {
        line(unread, *b"\r", *b"\n")
    }
}

/// A line ends at a newline, at a carriage return, or at both.
fn line<const WIDTH: usize>(unread: &[u8], ret: [u8; WIDTH], newline: [u8; WIDTH]) -> Frame {
    let units = unread.as_chunks::<WIDTH>().0;
    let units_max = LINE_BYTES_MAX / WIDTH;
    match units.iter().take(units_max + 1).position(|unit| *unit == ret || *unit == newline) {
        Some(at) if units[at..].starts_with(&[ret, newline]) => Frame::Record((at + 2) * WIDTH),
        Some(at) => Frame::Record((at + 1) * WIDTH),
        None if units.len() > units_max => Frame::TooLong,
        None => Frame::Incomplete,
    }
}

/// `None` if it is no JSON. Its first line is then a record alone, so that a broken line costs no other. A document
/// that breaks further down is one record as far as that, which is refused with the place of its fault.
fn document(unread: &[u8], has_ended: bool) -> Option<Frame> {
    let text = after_blanks(unread.strip_prefix("\u{feff}".as_bytes()).unwrap_or(unread));
    if !matches!(text.first(), Some(b'[' | b'{')) {
        return None;
    }
    let allowed = &text[..text.len().min(RECORD_BYTES_MAX)];
    let mut end = end_of_value(SliceRead::new(allowed))?;
    if end.as_ref().is_err_and(|error| !error.is_eof()) {
        end = end_of_value(IoRead::new(json_words::as_numbers(allowed)))?;
    }
    let end = match end {
        Ok(end) => end,
        Err(error) if !error.is_eof() && !is_cut_in_number(allowed, &error) => {
            let lines = unread.split_inclusive(|&byte| byte == b'\n').take(error.line());
            let length = lines.map(<[u8]>::len).sum();
            let is_whole = has_ended || unread[..length].ends_with(b"\n") || length > RECORD_BYTES_MAX;
            return (error.line() > CUT_LINE_REACH).then_some(if is_whole {
                Frame::Record(length)
            } else {
                Frame::Incomplete
            });
        }
        Err(_) if unread.len() > RECORD_BYTES_MAX => return Some(Frame::DocumentTooLong),
        Err(_) => return Some(Frame::Incomplete),
    };
    let (value, rest) = text.split_at(end);
    let rest = after_blanks(rest);
    let ending = match rest {
        [b'\r', b'\n', ..] => 2,
        [b'\r' | b'\n', ..] => 1,
        // `[12]` may be how a line of text begins, whose rest must not pass for a row.
        [] | [b'[' | b'{', ..] if has_ended || value.contains(&b'{') => 0,
        _ => return None,
    };
    Some(Frame::Record(unread.len() - rest.len() + ending))
}

fn end_of_value<'a>(text: impl Read<'a>) -> Option<serde_json::Result<usize>> {
    let mut values = StreamDeserializer::<_, IgnoredAny>::new(text);
    Some(values.next()?.map(|_| values.byte_offset()))
}

/// When it only skips a value, the parser calls `1.` at the end of its input a wrong number.
fn is_cut_in_number(text: &[u8], error: &serde_json::Error) -> bool {
    matches!(text.last(), Some(b'-' | b'+' | b'.' | b'e' | b'E'))
        && text.split(|&byte| byte == b'\n').nth(error.line()).is_none()
}

/// The zeros of a power cut count as blanks.
fn after_blanks(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|byte| matches!(byte, b' ' | b'\t' | 0)).count()..]
}
