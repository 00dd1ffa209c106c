//! A table as spreadsheets save it: its separator, its header, the line of each row, and its decimal mark.

use std::cmp::Reverse;

use csv::{ReaderBuilder, StringRecord, Trim};
use tidewatch_proof::redact::quoted;

use super::Faults;

/// The column by which the header and its separator are known.
pub(super) const NAME: &str = "name";
const SEPARATORS: [u8; 3] = [b',', b';', b'\t'];

pub(super) struct Sheet {
    pub(super) header: Row,
    pub(super) rows: Vec<Row>,
    pub(super) separator: u8,
}

pub(super) struct Row {
    pub(super) line: usize,
    pub(super) cells: StringRecord,
    /// Whether it runs over several lines with a quotation mark that nothing closes, and so may have swallowed rows.
    pub(super) is_unclosed: bool,
}

impl Sheet {
    pub(super) fn read(bytes: &[u8]) -> Result<Self, Faults> {
        let text = str::from_utf8(bytes).map_err(|error| {
            let why = "it is not UTF-8 text: save the list as \"CSV UTF-8\"";
            Faults::of(1 + line_ends(&bytes[..error.valid_up_to()]), why)
        })?;
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let with_header = |separator| {
            // Excel's own hint, as in `sep=;`, may stand above the header.
            let mut rows = rows(text, separator).skip_while(|row| row.cells[0].starts_with("sep="));
            let header = rows.next().filter(|row| row.cells.iter().any(|title| key_of(title) == NAME))?;
            Some(Self { header, rows: rows.collect(), separator })
        };
        // Under a wrong separator, a header such as `#;name` is one title that means `name` too.
        let sheets = SEPARATORS.into_iter().filter_map(with_header);
        sheets.min_by_key(|it| Reverse(it.header.cells.len())).ok_or_else(|| {
            let why = "the first row must name the columns, and one of them must be `name`";
            Faults::of(rows(text, b',').next().map_or(1, |row| row.line), why)
        })
    }
}

/// The rows that have something in them.
fn rows(text: &str, separator: u8) -> impl Iterator<Item = Row> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).trim(Trim::All);
    let (mut reader, mut line, mut counted) = (builder.from_reader(text.as_bytes()), 1, 0);
    let next = move || {
        let (from, mut cells) = (reader.position().byte() as usize, StringRecord::new());
        reader.read_record(&mut cells).expect("it is text in memory, in rows of any length").then_some(())?;
        // The library's own count is of the place where the last row ended.
        let to = reader.position().byte() as usize;
        let source = text[from..to].trim_start_matches(['\r', '\n']);
        line += line_ends(&text.as_bytes()[counted..to - source.len()]);
        counted = to - source.len();
        let is_unclosed = source.trim_end().contains(['\r', '\n']) && !is_paired(source, separator);
        Some(Row { line, cells, is_unclosed })
    };
    std::iter::from_fn(next).filter(|row| row.cells.iter().any(|cell| !cell.is_empty()))
}

/// Whether every second quotation mark ends a cell or is doubled. The library takes any mark for the end, even another row's.
fn is_paired(row: &str, separator: u8) -> bool {
    let ends_cell = |rest: &str| {
        rest.trim_start_matches(' ').bytes().next().is_none_or(|it| [separator, b'\r', b'\n'].contains(&it))
    };
    row.matches('"').count().is_multiple_of(2) && row.split('"').step_by(2).skip(1).all(ends_cell)
}

fn line_ends(bytes: &[u8]) -> usize {
    let is_end = |at: &usize| bytes[*at] == b'\n' || bytes[*at] == b'\r' && bytes.get(at + 1) != Some(&b'\n');
    (0..bytes.len()).filter(is_end).count()
}

/// A title without its case and its punctuation, so that `Period (s)` is `period_s`.
pub(super) fn key_of(title: &str) -> String {
    let words = title.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    match &*Vec::from_iter(words).join("_").to_lowercase() {
        "lat" => "latitude".into(),
        "lon" | "long" | "lng" => "longitude".into(),
        key => key.into(),
    }
}

/// A sheet's decimal mark. It matters only for a number such as `1,200`, whose mark may as well part the thousands.
#[derive(Clone, Copy)]
pub(super) struct Mark(char);

impl Mark {
    /// That of the first number which shows it, or else the one that goes with the separator.
    pub(super) fn of<'a>(numbers: impl Iterator<Item = &'a str>, separator: u8) -> Self {
        let mut clear = numbers.filter(|text| decimal(text).is_ok() && !may_be_grouped(text));
        let shown = clear.find_map(|text| text.chars().find(|it| ['.', ','].contains(it)));
        Self(shown.unwrap_or(if separator == b';' { ',' } else { '.' }))
    }

    pub(super) fn number(self, text: &str) -> Result<f64, String> {
        if may_be_grouped(text) && !text.contains(self.0) {
            let mark = self.0;
            return Err(format!(
                "{} may be thousands or a fraction: write a fraction with `{mark}`",
                quoted(text)
            ));
        }
        decimal(text)
    }
}

/// A number with either mark.
pub(super) fn decimal(text: &str) -> Result<f64, String> {
    let number = text.replace(',', ".").replace('\u{2212}', "-").parse().ok();
    number.filter(|it: &f64| it.is_finite()).ok_or_else(|| format!("{} is not a plain number", quoted(text)))
}

fn may_be_grouped(text: &str) -> bool {
    let parts = text.trim_start_matches(['-', '+', '\u{2212}']).split_once(['.', ',']);
    parts.is_some_and(|(whole, rest)| {
        (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3
    })
}
