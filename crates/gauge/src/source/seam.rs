//! A row that has come in several openings of a named pipe.
//!
//! A script may write it so. But a writer may also have died within a row, and the next have begun its own.

use serde::de::IgnoredAny;

use crate::decode::{BadInput, Decoder, Record};

/// Whether only the first can have happened: the parts give a faultless row, meet between cells, and none but the first can
/// begin a row.
pub(super) fn is_one_row(record: &[u8], seams: &[usize], decoder: &Decoder, now_ms: u64) -> bool {
    let decode = |bytes| decoder.clone().decode(Record::line(bytes, now_ms));
    let is_no_row = |tail| {
        let alone = decode(tail);
        let is_of_form =
            |why: &BadInput| matches!(why, BadInput::Form(_) | BadInput::Time(_) | BadInput::Header(_));
        alone.rows.is_empty() && alone.set_aside.iter().any(|it| is_of_form(&it.why))
    };
    let holds = |&seam: &usize| match record.split_at_checked(seam) {
        // A logger that names its values begins no row with a bare one.
        Some(([first, .., b'='], [b'0'..=b'9' | b'-', ..])) => first.is_ascii_alphabetic(),
        Some(([.., last], tail @ [next, ..])) => {
            [last, next].into_iter().any(|byte| b",;\t ".contains(byte)) && is_no_row(tail)
        }
        _ => false,
    };
    // No row closes a bracket that it has not opened.
    let is_document = record.starts_with(b"{") && serde_json::from_slice::<IgnoredAny>(record).is_ok();
    let whole = decode(record);
    !seams.is_empty()
        && !whole.rows.is_empty()
        && whole.set_aside.is_empty()
        && (is_document || seams.iter().all(holds))
}
