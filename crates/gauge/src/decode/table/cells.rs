//! Splits a line into its cells.

use std::borrow::Cow;

pub(super) type Cells<'a> = Vec<Cow<'a, str>>;

/// A separator of one blank stands for any run of blanks and tabs.
pub(super) fn split(line: &str, separator: u8) -> Cells<'_> {
    let is_blank = separator == b' ';
    let line = if is_blank { line.replace('\t', " ") } else { line.into() };
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).delimiter(separator);
    let record =
        reader.from_reader(line.as_bytes()).into_records().next().and_then(Result::ok).unwrap_or_default();
    record
        .iter()
        .filter(|cell| !is_blank || !cell.is_empty())
        .map(|cell| cell.trim().trim_matches('"').to_owned().into())
        .collect()
}

/// How many there are, without the empty ones that a spreadsheet adds at the end.
pub(super) fn width(cells: &[Cow<'_, str>]) -> usize {
    cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1)
}
