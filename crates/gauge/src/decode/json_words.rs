//! JSON has no word for a failed measurement, so programs write their own, such as a bare `nan`. Each is read as if it
//! stood in quotes, and so costs only its own value.

use std::borrow::Cow;
use std::io::{self, Read};

const WORDS: [&str; 12] =
    ["nan", "nanf", "inf", "infinity", "ovf", "none", "undefined", "null", "nil", "na", "n/a", "err"];

/// The text with those words in quotes.
pub(super) fn in_quotes(text: &str) -> Cow<'_, str> {
    let mut quoted = Vec::with_capacity(text.len());
    for token in tokens(text.as_bytes()) {
        let quote = is_word(token, false).then_some(b'"');
        quoted.extend(quote.iter().chain(token).chain(&quote));
    }
    String::from_utf8(quoted).map_or(text.into(), Cow::Owned)
}

/// The bytes with a number of the same length for each word, and for the beginning of one at their end. They are
/// scanned only as far as they are read.
pub(super) fn as_numbers(bytes: &[u8]) -> impl Read {
    Bytes(tokens(bytes).flat_map(move |token| {
        let is_word = is_word(token, token.as_ptr_range().end == bytes.as_ptr_range().end);
        token.iter().map(move |&byte| if is_word { b'1' } else { byte })
    }))
}

fn is_word(token: &[u8], may_go_on: bool) -> bool {
    let token = token.strip_prefix(b"-").or(token.strip_prefix(b"+")).unwrap_or(token);
    let length = |word: &str| if may_go_on { token.len().min(word.len()) } else { word.len() };
    // C libraries write `nan(ind)` and `1.#QNAN`.
    token.get(..4).is_some_and(|head| head.eq_ignore_ascii_case(b"nan("))
        || token.starts_with(b"1.#")
        || token != b"null"
            && WORDS.iter().any(|word| word.as_bytes()[..length(word)].eq_ignore_ascii_case(token))
}

/// Strings, runs of letters and digits, and single bytes.
fn tokens(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let is_plain = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-.#()/".contains(byte);
        let length = if *rest.first()? == b'"' {
            let mut is_escaped = true;
            let is_end = |&byte: &u8| {
                let was_escaped = std::mem::replace(&mut is_escaped, false);
                is_escaped = !was_escaped && byte == b'\\';
                !was_escaped && byte == b'"' || byte == b'\n'
            };
            rest.iter().position(is_end).map_or(rest.len(), |at| at + 1)
        } else {
            rest.iter().take_while(is_plain).count().max(1)
        };
        rest.split_off(..length)
    })
}

struct Bytes<I>(I);

impl<I: Iterator<Item = u8>> Read for Bytes<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(buffer.iter_mut().zip(&mut self.0).map(|(place, byte)| *place = byte).count())
    }
}
