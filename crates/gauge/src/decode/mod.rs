//! Turns what a data logger writes into rows, as its [`Declaration`] says. Nothing here does I/O or reads a clock.
//!
//! Each format only finds the cells of a record, and says which role each has. What a time or
//! a value then means is the same in all of them, and is decided in `row`.

mod columns;
mod constants;
mod conversion;
mod counter;
mod declaration;
mod field;
mod frame;
mod handover;
mod json;
mod json_around;
mod json_broken;
mod json_head;
mod json_members;
mod json_rows;
mod json_words;
mod labelled;
mod marks;
mod name;
mod number;
mod only;
mod outcome;
mod oversize;
mod preamble;
mod prose;
mod row;
mod row_path;
mod sdi12;
mod section;
mod senml;
mod sent_again;
mod state;
mod station;
mod stretch;
mod table;
#[cfg(test)]
mod tests;
mod texts;
mod time;
mod totals;
mod unit;
mod unit_field;
mod value;

use encoding_rs::Encoding;
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

pub use self::columns::Columns;
pub(crate) use self::conversion::Conversion;
use self::declaration::Format;
pub(crate) use self::declaration::RainTerms;
pub use self::declaration::{Changes, Dating, Declaration};
pub use self::frame::{Frame, LINE_BYTES_MAX, RECORD_BYTES_MAX};
pub use self::outcome::{BadInput, Decoded, Row, Sample, SetAside};
pub(crate) use self::outcome::{Lost, Missing, Refusal};
pub(crate) use self::oversize::Oversize;
use self::section::Section;
pub use self::state::STATE_BYTES_MAX;
use self::state::State;
pub(crate) use self::stretch::Stretches;

/// A line, a message or a whole document.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// Its bytes, in the declared encoding.
    pub bytes: &'a [u8],
    /// When it came, in milliseconds since 1970.
    pub now_ms: u64,
    /// The topic of a message.
    pub topic: Option<&'a str>,
    /// Whether a wildcard chose the topic's last part, so that nobody has said what it carries.
    pub is_topic_open: bool,
    /// Whether its publisher had it retained, so that a bridge may publish it again.
    pub is_retained: bool,
}

impl<'a> Record<'a> {
    /// A record of a file, pipe or port.
    pub fn line(bytes: &'a [u8], now_ms: u64) -> Self {
        Self { bytes, now_ms, topic: None, is_topic_open: false, is_retained: false }
    }
}

/// Reads one gauge's records, in their order. It is cheap to clone.
#[derive(Debug, Clone)]
pub struct Decoder {
    declaration: Declaration,
    state: State,
    /// A hash of the topic that it is given or of the sensor that is polled, or else 0.
    subscription: u32,
    has_wildcard: bool,
}

/// The decoding of one record.
struct Pass<'a> {
    declaration: &'a Declaration,
    state: &'a mut State,
    record: Record<'a>,
    decoded: Decoded,
    /// Whether some row's own time has been read.
    has_dated: bool,
    /// Whether the subscription lets several topics through.
    has_wildcard: bool,
    /// What the format has found of the next row's station.
    names: Vec<name::Name>,
    /// The same of its frame number.
    frame: Option<String>,
}

impl Decoder {
    /// Goes on from what [`Self::state`] gave, unless that is empty or was for other fields.
    pub fn new(declaration: Declaration, saved: &[u8]) -> Self {
        Self {
            state: State::load(saved, declaration.fingerprint()),
            subscription: declaration.polled.unwrap_or(0),
            declaration,
            has_wildcard: false,
        }
    }

    /// What the records so far mean for those that follow. Commit it together with their rows.
    pub fn state(&self) -> Vec<u8> {
        self.state.save()
    }

    /// Takes over the header in the `columns` of a bookmark of 0.1.0.
    pub fn adopt(&mut self, old: serde_json::Value) {
        if self.declaration.fields.is_empty() {
            self.state.table.adopt(old);
        }
    }

    /// The next record is the first of a file or pipe. The header and the counters still hold.
    pub fn begin(&mut self) {
        self.state.begin();
    }

    /// What is wrong with a file or pipe as a whole, once it has ended.
    pub fn end(&self) -> Decoded {
        Decoded {
            set_aside: Vec::from_iter(self.state.added.matches.fault(&self.declaration)),
            ..Decoded::default()
        }
    }

    /// Where the first record of `unread` ends. A line never ends without its newline, even if the input has.
    pub fn frame(&self, unread: &[u8], has_ended: bool) -> Frame {
        let may_be_json = matches!(self.declaration.format, None | Some(Format::Json | Format::Senml))
            && self.state.lines_skipped >= self.declaration.skip_lines;
        frame::first(unread, self.declaration.encoding(), may_be_json, has_ended)
    }

    /// The rows of a record, and what of it cannot be signed.
    pub fn decode(&mut self, record: Record<'_>) -> Decoded {
        let refusal = if record.bytes.len() > RECORD_BYTES_MAX {
            Some(BadInput::TooLong)
        } else {
            self.state.retained.has(&record).then_some(BadInput::RetainedAgain)
        };
        if let Some(why) = refusal {
            return Decoded::refused(why, record.bytes, record.now_ms);
        }
        if record.topic.is_some() {
            // A header holds for its own message only, since other publishers may share the topic.
            self.state.table = table::Table::default();
            self.state.added.titles = table::Titles::default();
            (self.state.added.toa5_station, self.state.added.toa5_serial) = Default::default();
            self.state.added.preamble.begin_input();
            self.state.added.preamble.begin_table();
            self.state.lines_skipped = 0;
        }
        if !self.declaration.conditions.is_empty() {
            self.state.forget_old_matches();
        }
        if self.declaration.has_counter() {
            self.mind_instrument();
        }
        if self.subscription != 0 && self.state.added.stations.0 != self.subscription {
            self.state.forget_instrument(self.subscription);
        }
        self.state.added.preamble.mind(&self.declaration);
        let mut pass = self.pass(record);
        pass.read_bytes(record.bytes);
        let decoded = pass.end();
        if decoded.rows.iter().any(|row| !row.is_dated) {
            self.state.retained.note(&record);
        }
        decoded
    }

    fn pass<'a>(&'a mut self, record: Record<'a>) -> Pass<'a> {
        Pass {
            declaration: &self.declaration,
            state: &mut self.state,
            record,
            decoded: Decoded::default(),
            has_dated: false,
            has_wildcard: self.has_wildcard,
            names: Vec::new(),
            frame: None,
        }
    }

    /// Decodes what follows the last newline of an input that has ended.
    ///
    /// `12.4` may be what is left of `12.45`. So a row there is set aside, unless the declaration says `whole`, or the
    /// row ends in a cell that is not read. That leaves the decoder as it was.
    pub fn decode_unended(&mut self, record: Record<'_>) -> Decoded {
        let mut next = self.clone();
        let decoded = next.decode(record);
        let is_empty = decoded.rows.is_empty() && decoded.set_aside.is_empty() && decoded.losses.is_empty();
        let ends_unread = || {
            let line = self.declaration.encoding().decode_with_bom_removal(record.bytes).0;
            decoded.set_aside.is_empty() && self.state.table.ends_unread(&self.declaration, &line)
        };
        if self.declaration.whole || is_empty || ends_unread() {
            *self = next;
            return decoded;
        }
        // All of a file in another encoding can look like one line with no end.
        let why = wrong_encoding(self.declaration.encoding(), record.bytes).unwrap_or(BadInput::CutShort);
        Decoded::refused(why, record.bytes, record.now_ms)
    }

    /// Notes that a message without a time, which was decoded as any other, has turned out to be retained.
    pub fn note_retained(&mut self, record: &Record<'_>) {
        self.state.retained.note(record);
    }

    /// Whether this line would be read as a wrong row if it had lost its beginning, as `250` of `1.250` would.
    pub fn may_misread_tail(&self, line: &[u8]) -> bool {
        let line = self.declaration.encoding().decode_with_bom_removal(line).0;
        match self.declaration.format {
            Some(Format::Json | Format::Senml) => false,
            Some(Format::Sdi12) => line.contains(['+', '-']),
            Some(Format::Labelled) => labelled::begins_with_label(&self.declaration, &line),
            None | Some(Format::Csv | Format::Toa5) => {
                self.state.table.may_be_tail(&self.declaration, &line, self.state.last_width)
            }
        }
    }
}

/// Why these bytes cannot be in the declared encoding.
fn wrong_encoding(declared: &'static Encoding, bytes: &[u8]) -> Option<BadInput> {
    let marked = Encoding::for_bom(bytes).map_or(declared, |(marked, _)| marked);
    // Read as UTF-16, any other text has neither digits nor line ends, and would pass for a title.
    let is_garbled = !declared.is_ascii_compatible()
        && bytes.iter().any(u8::is_ascii_digit)
        && !declared.decode(bytes).0.contains(|letter: char| letter.is_ascii());
    (marked != declared || is_garbled).then(|| {
        let hint = if is_garbled { String::new() } else { format!(" as {}", marked.name()) };
        BadInput::Form(format!("it is not in {}: declare its `encoding`{hint}", declared.name()))
    })
}

impl Pass<'_> {
    fn read_bytes(&mut self, bytes: &[u8]) {
        let declared = self.declaration.encoding();
        let marked = Encoding::for_bom(bytes).map_or(declared, |(marked, _)| marked);
        // A byte that the encoding lacks spoils only its own cell, which may well be ignored.
        let text = declared.decode(bytes).0;
        let why = wrong_encoding(declared, bytes);
        let is_other = why.is_some();
        if let Some(why) = why {
            self.decoded.refuse(SetAside::whole(why, bytes, self.record.now_ms), bytes);
        }
        // A header must not be lost if the rows under it will be read.
        if !is_other || marked.is_ascii_compatible() && declared.is_ascii_compatible() {
            let text = self.after_zeros(&text);
            self.read(text);
        }
    }

    fn read(&mut self, text: &str) {
        let values = &self.declaration.values;
        if self.record.topic.is_some()
            && !values.is_empty()
            && !values.keys().any(|&kind| self.is_on_topic(kind))
        {
            return;
        }
        if json_broken::refuse_rest(self, text) {
            return;
        }
        let read_line = match self.declaration.format {
            None if !text.trim_start().starts_with(['[', '{']) => table::read,
            // Units under a header may stand in brackets.
            None if self.state.table.is_under_names() && !text.contains('{') => table::read,
            Some(Format::Csv | Format::Toa5) => table::read,
            Some(Format::Sdi12) => sdi12::read,
            Some(Format::Labelled) => labelled::read,
            None | Some(Format::Json | Format::Senml) => {
                if !self.passes_over(text) {
                    json::read(self, text.trim_matches(|it: char| it.is_whitespace() || it == '\0'));
                    self.decoded.put_undated_losses_last();
                }
                return;
            }
        };
        let mut rest = text;
        while !rest.is_empty() {
            let (line, after) = rest.split_at(rest.find(['\n', '\r']).map_or(rest.len(), |at| at + 1));
            rest = after;
            let content = self.after_zeros(line.trim_end_matches(['\n', '\r']));
            let is_row = self.state.lines_skipped < self.declaration.skip_lines
                && self.check_skipped(read_line, content);
            let section = self.declaration.section.as_ref().and_then(|heading| heading.section_of(content));
            self.state.added.section = section.unwrap_or(self.state.added.section);
            let is_skipped = self.state.lines_skipped < self.declaration.skip_lines;
            if self.passes_over(line) {
                if !is_skipped {
                    table::read_comment(self, content);
                }
                if !is_row && !self.state.table.is_header(self.declaration, content) {
                    self.read_title(content);
                }
                continue;
            }
            match (&self.declaration.section, self.state.added.section) {
                (None, _) => read_line(self, content),
                (Some(_), Section::Wanted) if section.is_none() => read_line(self, content),
                (Some(heading), Section::Unknown) => {
                    let why = format!(
                        "no line with {} has come before it, to name its section",
                        quoted(&heading.label)
                    );
                    self.refuse(BadInput::Form(why), content);
                }
                (Some(_), Section::Other) => {
                    self.state.added.titles = table::Titles::default();
                    self.state.added.preamble.forget_units();
                    self.note_passed();
                }
                (Some(_), Section::Wanted) => {}
            }
        }
    }

    /// Takes a line that is neither a header nor a row.
    fn read_title(&mut self, line: &str) {
        let (declaration, added) = (self.declaration, &mut self.state.added);
        if let Some(text) = added.preamble.unless_remark(declaration, line) {
            if !added.titles.read(declaration, line) {
                added.preamble.note_units(text);
            }
            added.preamble.note_name(declaration, text);
        }
    }

    /// A file that was rotated, or a pipe that is joined late, lacks the lines that were to be skipped. It tells whether this
    /// one looks like a row.
    fn check_skipped(&mut self, read_line: fn(&mut Pass<'_>, &str), line: &str) -> bool {
        let mut trial = Pass {
            state: &mut self.state.clone(),
            decoded: Decoded::default(),
            has_dated: false,
            names: Vec::new(),
            frame: None,
            ..*self
        };
        read_line(&mut trial, line);
        let is_read = trial.decoded.set_aside.is_empty() || !trial.decoded.rows.is_empty();
        let place = 1u64.checked_shl(self.state.lines_skipped).unwrap_or(0);
        if trial.has_dated && is_read {
            self.state.lines_skipped = self.declaration.skip_lines;
        } else if trial.decoded.rows.is_empty() {
            self.state.added.skipped_text |= if line.contains(char::is_alphabetic) { place } else { 0 };
        } else if self.state.added.skipped_text & place != 0 {
            let why = "it looks like a row, but stands where `skip_lines` has passed over text before";
            self.refuse(BadInput::Form(why.into()), line);
        }
        !trial.decoded.rows.is_empty()
    }

    /// Whether the line is blank, a comment, or one that the declaration leaves out.
    fn passes_over(&mut self, line: &str) -> bool {
        if self.state.lines_skipped < self.declaration.skip_lines {
            let ends_last_line = self.state.is_after_return && line == "\n";
            self.state.lines_skipped += u32::from(!ends_last_line);
            self.state.is_after_return = line.ends_with('\r');
            return true;
        }
        // DOS ends a file with the byte 26.
        let line = line.trim().trim_end_matches('\x1a');
        let is_ignored =
            |start: &String| line.starts_with(start) && !(start == "#" && is_failed_formula(line));
        line.is_empty() || self.declaration.ignore.iter().any(is_ignored)
    }

    /// A power cut leaves zeros in the place of rows, and the logger goes on behind them. One alone may be a part of UTF-16.
    fn after_zeros<'a>(&mut self, text: &'a str) -> &'a str {
        let (rest, is_hole) = (text.trim_start_matches('\0'), text.starts_with("\0\0\0\0"));
        if is_hole {
            self.decoded.lose(Kind::RAIN, None, Missing::Value);
        }
        if is_hole || rest.starts_with(['{', '[']) { rest } else { text }
    }

    /// Sets aside text of which no row can be made.
    fn refuse(&mut self, why: BadInput, text: &str) {
        self.decoded.refuse(SetAside::whole(why, text.as_bytes(), self.record.now_ms), text.as_bytes());
    }
}

/// Whether the first of a line's cells is a spreadsheet's error, such as `#N/A` or `#DIV/0!`.
fn is_failed_formula(line: &str) -> bool {
    let is_error =
        |cell: &str| cell.ends_with(['!', '?']) && !cell.contains(|it: char| it == ' ' || it.is_lowercase());
    line.starts_with("#N/A") || line.split_once([',', ';', '\t']).is_some_and(|(cell, _)| is_error(cell))
}

/// A hash that is stored, and so must never change.
pub(crate) fn digest(parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    let hash = hasher.finalize();
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
