//! Splits a line into its cells.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

pub(super) type Cells<'a> = Vec<Cow<'a, str>>;

thread_local! {
    /// By separator. To build one takes far longer than to read a line.
    static READERS: RefCell<BTreeMap<u8, Reader>> = RefCell::default();
}

/// A separator of one blank stands for any run of blanks and tabs.
pub(super) fn split(line: &str, separator: u8) -> Cells<'_> {
    let is_blank = separator == b' ';
    let line = if is_blank { line.replace('\t', " ").into() } else { Cow::from(line) };
    // The library sees a quote only straight behind the separator.
    let before_quote = |blank| format!("{}{blank}\"", char::from(separator));
    let line =
        if line.contains(" \"") { line.replace(&before_quote(" "), &before_quote("")).into() } else { line };
    READERS.with_borrow_mut(|readers| {
        let reader =
            readers.entry(separator).or_insert_with(|| ReaderBuilder::new().delimiter(separator).build());
        reader.reset();
        let (mut cells, mut rest) = (Cells::new(), line.as_bytes());
        let (mut cell, mut length) = (vec![0; line.len() + 1], 0);
        loop {
            let (outcome, read, written) = reader.read_field(rest, &mut cell[length..]);
            rest = &rest[read..];
            length += written;
            match outcome {
                ReadFieldResult::Field { .. } if !is_blank || length > 0 => {
                    let text = String::from_utf8_lossy(&cell[..std::mem::take(&mut length)]);
                    cells.push(text.trim().trim_matches('"').to_owned().into());
                }
                ReadFieldResult::Field { .. } | ReadFieldResult::InputEmpty => {}
                ReadFieldResult::End | ReadFieldResult::OutputFull => return cells,
            }
        }
    })
}
