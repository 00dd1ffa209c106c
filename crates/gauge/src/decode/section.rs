//! Files in which each series has a block of rows, under a line that names it, as ZRXP and OTT's MIS do.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

/// A declaration's `section`.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table, as in { label = \"<SENSOR>\", name = \"0010\" }")]
pub(super) struct Heading {
    /// Each line that has this begins a section.
    pub(super) label: String,
    /// All that follows the label, up to a separator, above the rows that are wanted.
    pub(super) name: String,
}

/// Which section the input is in.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Section {
    #[default]
    Unknown,
    Wanted,
    Other,
}

impl Heading {
    /// The section that this line begins, if it begins one.
    pub(super) fn section_of(&self, line: &str) -> Option<Section> {
        let rest = line.split_once(&self.label)?.1.trim_start().strip_prefix(&self.name);
        // `Weir` is not `Weir-2`, nor `Weir Upper`.
        let goes_on = |next: char| next.is_alphanumeric() || "_-./:+".contains(next);
        let is_wanted = rest.is_some_and(|rest| !rest.strip_prefix(' ').unwrap_or(rest).starts_with(goes_on));
        Some(if is_wanted { Section::Wanted } else { Section::Other })
    }
}
