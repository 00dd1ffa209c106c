//! The lines that follow a fault in a JSON document. They lack the unit and the series that stood further up, so none
//! may pass for a row.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::IgnoredAny;

use super::{BadInput, Oversize, Pass, digest, json_words};

/// How a refused line began, as far as its first name. If the next begins alike, the first was a row that was cut short.
#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Opening {
    length: u32,
    hash: u32,
}

impl Opening {
    fn of(text: &str) -> Self {
        Self { length: text.len() as u32, hash: digest(&[text.as_bytes()]) as u32 }
    }

    fn begins(self, text: &str) -> bool {
        text.get(..self.length as usize).is_some_and(|head| Self::of(head) == self)
    }
}

/// Takes a record that is no JSON.
pub(super) fn note(pass: &mut Pass<'_>, text: &str) {
    let is_one_line = !text.contains('\n');
    // A bracket before anything but a name is more likely noise, or a logger's message.
    let behind = text.trim_start_matches(['[', '{', ' ']);
    if pass.record.topic.is_some() || is_one_line && !behind.is_empty() && !behind.starts_with('"') {
        return;
    }
    let (added, mut document) = (&mut pass.state.added, Oversize::default());
    added.broken = document.end_in(pass.record.bytes).is_none().then_some(document);
    let head = text.split(':').next().filter(|_| is_one_line && may_be_cut_row(text));
    added.opening = head.map(Opening::of).unwrap_or_default();
}

/// Whether its only fault is its end, and that is not where an object's list of rows would have its next.
fn may_be_cut_row(line: &str) -> bool {
    let begins_json = |text: &str| {
        serde_json::from_reader::<_, IgnoredAny>(json_words::as_numbers(text.as_bytes()))
            .is_err_and(|error| error.is_eof())
    };
    begins_json(line) && !(line.starts_with('{') && begins_json(&format!("{line}{{}}]")))
}

/// Whether the text is of a document that broke further up.
pub(super) fn refuse_rest(pass: &mut Pass<'_>, text: &str) -> bool {
    let added = &mut pass.state.added;
    let Some(document) = &mut added.broken else { return false };
    let is_next_row = !text.trim().is_empty() && std::mem::take(&mut added.opening).begins(text.trim_start());
    let end = if is_next_row { Some(0) } else { document.end_in(text.as_bytes()) };
    if end.is_some() {
        added.broken = None;
    }
    let is_rest = !text.as_bytes()[..end.unwrap_or(text.len())].trim_ascii().is_empty();
    if is_rest && text.contains(|letter: char| letter.is_ascii_digit()) {
        pass.refuse(BadInput::Form("it is a part of a broken document".into()), text);
    }
    is_rest
}
