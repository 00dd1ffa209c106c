//! Bearer tokens. A file has one on each line, and `#` begins a comment.
//!
//! A client shows each node only that node's *form* of its token, which opens no other. `docs/tls.md` defines it.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::path::Path;

use sha2::{Digest, Sha256};

use crate::{FileError, files};

const LENGTHS: RangeInclusive<usize> = 16..=512;

/// A client's token. It cannot be printed by accident.
pub struct Token(String);

/// The tokens that a server takes.
pub struct Tokens(HashSet<TokenDigest>);

/// Tokens are compared by their hashes, so the time that it takes tells nothing of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TokenDigest(blake3::Hash);

impl Token {
    pub(crate) fn load(path: &Path) -> Result<Self, FileError> {
        let only =
            |tokens| <[Self; 1]>::try_from(tokens).map_err(|_| "it must hold exactly one token".into());
        let [token] = read(path).and_then(only).map_err(|why| FileError::of("the token's file", why))?;
        Ok(token)
    }

    pub(crate) fn load_first(path: &Path) -> Result<Self, FileError> {
        let first = |tokens: Vec<Self>| tokens.into_iter().next().ok_or_else(|| "it holds no token".into());
        read(path).and_then(first).map_err(|why| FileError::of("the file of tokens", why))
    }

    /// Its form for the node that has this key.
    pub fn for_node(&self, key: &[u8; 32]) -> Self {
        let hash = Sha256::digest(format!("tidewatch/2/token {} {}", hex::encode(key), self.0));
        Self(hex::encode(&hash[..16]))
    }

    /// The value of an `Authorization` header.
    pub fn to_header(&self) -> String {
        format!("Bearer {}", self.0)
    }
}

impl Tokens {
    /// Reads a file of them. An empty one lets nobody in. A node takes its own form of each too.
    pub fn load(path: &Path, node: Option<&[u8; 32]>) -> Result<Self, FileError> {
        let tokens = read(path).map_err(|why| FileError::of("the file of tokens", why))?;
        let forms = Vec::from_iter(tokens.iter().filter_map(|token| Some(token.for_node(node?))));
        Ok(Self(tokens.iter().chain(&forms).map(|token| TokenDigest::of(token.0.as_bytes())).collect()))
    }

    /// Whether it is among them.
    pub fn contains(&self, token: &TokenDigest) -> bool {
        self.0.contains(token)
    }
}

impl TokenDigest {
    /// Of what a client has sent.
    pub fn of(token: &[u8]) -> Self {
        Self(blake3::hash(token))
    }
}

fn read(path: &Path) -> Result<Vec<Token>, String> {
    let bytes = files::read_secret(path).map_err(|error| error.to_string())?;
    parse(str::from_utf8(&bytes).map_err(|_| "it is not text in UTF-8")?)
}

fn parse(text: &str) -> Result<Vec<Token>, String> {
    let lines = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
    let tokens = lines.zip(1..).filter(|(line, _)| !line.is_empty());
    tokens.map(|(line, number)| check(line).map_err(|why| format!("line {number}: {why}"))).collect()
}

fn check(text: &str) -> Result<Token, &'static str> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~+/=".contains(&byte);
    if !LENGTHS.contains(&text.len()) || !text.bytes().all(is_allowed) {
        return Err("a token is 16 to 512 letters, digits and -._~+/=, as `openssl rand -hex 16` prints");
    }
    // A gauge's key that was given by mistake would be sent to every node.
    if text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err("64 hex digits may be a device's key, so they are no token: use `openssl rand -hex 16`");
    }
    Ok(Token(text.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_and_line_ends_are_no_part_of_a_token() {
        let tokens = parse("# readers\r\n\r\n  0123456789abcdef # the weir\r\nAAAAbbbbCCCC+/==").unwrap();
        let headers = Vec::from_iter(tokens.iter().map(Token::to_header));
        assert_eq!(headers, ["Bearer 0123456789abcdef", "Bearer AAAAbbbbCCCC+/=="]);
    }

    #[test]
    fn a_bad_line_is_named_and_not_quoted() {
        for bad in ["hunter2", "weir 0123456789abcdef", &"a1".repeat(32), &"x".repeat(513)] {
            let why = parse(&format!("\n{bad}")).err().unwrap();
            assert!(why.starts_with("line 2: ") && !why.contains(bad), "{why}");
        }
    }
}
