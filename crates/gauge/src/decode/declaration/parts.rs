//! The values that a declaration's keys take. Each refuses what is wrong by itself, so that the parser names its line.

use borsh::{BorshDeserialize, BorshSerialize};
use encoding_rs::Encoding;
use serde::Deserialize;
use tidewatch_proof::redact::quoted;

use crate::decode::field::Selectors;
use crate::decode::texts::Only;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(in crate::decode) enum Format {
    Csv,
    Toa5,
    Json,
    Senml,
    Sdi12,
    #[serde(alias = "labeled")]
    Labelled,
}

/// A decimal mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, BorshSerialize, BorshDeserialize)]
pub(in crate::decode) enum Mark {
    #[serde(rename = ".")]
    Point,
    #[serde(rename = ",")]
    Comma,
}

/// The keys that choose among rows.
#[derive(Default)]
pub(super) struct Choice {
    pub(super) only: Only,
    pub(super) unless: Only,
    pub(super) series: Selectors,
    pub(super) frame: Selectors,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Separator(pub(super) u8);

impl TryFrom<String> for Separator {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match *text.as_bytes() {
            [b'\\', b't'] => Ok(Self(b'\t')),
            [byte] if !byte.is_ascii_alphanumeric() && !b"\"\r\n.-".contains(&byte) => Ok(Self(byte)),
            _ => Err(r#"a separator is one ASCII sign, such as ";" or "\t", or " " for any run of blanks"#),
        }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Charset(pub(super) &'static Encoding);

impl TryFrom<String> for Charset {
    type Error = String;

    fn try_from(label: String) -> Result<Self, String> {
        let encoding = Encoding::for_label_no_replacement(label.as_bytes()).map(Self);
        encoding.ok_or_else(|| {
            format!("{} is not an encoding such as utf-8, windows-1252 or utf-16le", quoted(&label))
        })
    }
}
