//! Finds the end of a JSON document that is broken or too long to hold, so that no part of it passes for a record.

use borsh::{BorshDeserialize, BorshSerialize};

/// How far into the document the bytes so far lead. It is stored with an input's cursor, which a parser's state cannot be.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Oversize {
    depth: u64,
    token: Token,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Token {
    #[default]
    BeforeValue,
    InString,
    InEscape,
    AfterValue,
    /// A line has ended behind a value. If another value comes, the document was broken off.
    AfterLine,
}

impl Oversize {
    /// Takes the next bytes. If the document ends in them, it gives how many were its own.
    pub(crate) fn end_in(&mut self, bytes: &[u8]) -> Option<usize> {
        for (at, byte) in bytes.iter().enumerate() {
            self.token = match (self.token, byte) {
                (Token::BeforeValue, b'\n' | b'\r') => Token::BeforeValue,
                (_, b'\n' | b'\r') => Token::AfterLine,
                (Token::InString, b'\\') => Token::InEscape,
                (Token::InString, b'"') => Token::AfterValue,
                (Token::InString | Token::InEscape, _) => Token::InString,
                (token, b' ' | b'\t') => token,
                (_, b',' | b':') => Token::BeforeValue,
                (_, b']' | b'}') if self.depth <= 1 => return Some(at + 1),
                (_, b']' | b'}') => {
                    self.depth -= 1;
                    Token::AfterValue
                }
                (Token::AfterLine, _) => return Some(at),
                (_, b'[' | b'{') => {
                    self.depth += 1;
                    Token::BeforeValue
                }
                (_, b'"') => Token::InString,
                _ => Token::AfterValue,
            };
        }
        None
    }
}
