//! Holds a gauge to what the lines above its rows say. None of their words need be known: a file is another station's if
//! a line has taken another's place, and a value is in doubt if they mention another unit.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::declaration::Declaration;
use super::name::{fold, label};
use super::prose;
use super::unit::Unit;

/// These bound the decoder's state. Further lines count as part of the last.
const LINES_MAX: usize = 48;
const QUOTE_BYTES_MAX: usize = 60;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Preamble {
    /// Hashes of the lines above the station's own rows.
    own: Vec<u16>,
    /// The lines since the last row.
    pending: Vec<u16>,
    /// What those say, and what holds for the rows.
    next: Title,
    title: Title,
    /// Whether an input or a header has begun since the last row, so that the pending lines are no mere remarks.
    is_due: bool,
    /// Whether the last line was a remark's label alone, so that the next is its value.
    is_under_remark: bool,
    /// The units that are mentioned, as [`Unit::bit`] gives them.
    units: u32,
    /// Whether rows have followed those, so that the next replaces those of its quantity.
    units_have_rows: bool,
    /// Whether both are of an earlier input, and so end with its header.
    is_old: bool,
    /// Hashes of the `remarks` and the `station` under which the lines were read.
    terms: [u32; 2],
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Title {
    standing: Standing,
    /// The first line that the station's own rows did not have, or its first word.
    line: String,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Standing {
    #[default]
    Absent,
    Own,
    Other,
    /// It has the declared `station`.
    Listed,
    /// It was read under another declaration, which the owner has since mended.
    Excused,
}

impl Preamble {
    pub(super) fn begin_input(&mut self) {
        (self.is_due, self.is_old, self.is_under_remark) = (true, true, false);
        (self.pending, self.next) = Default::default();
    }

    pub(super) fn begin_table(&mut self) {
        self.is_due = true;
        if std::mem::take(&mut self.is_old) {
            self.title = Title::default();
            self.units = if self.units_have_rows { 0 } else { self.units };
        }
    }

    pub(super) fn forget_units(&mut self) {
        self.units = 0;
    }

    /// A cure must work in the middle of a file, whose first lines are not read again.
    pub(super) fn mind(&mut self, declaration: &Declaration) {
        let terms = [&declaration.remarks.0, &declaration.station.texts.0]
            .map(|texts| if texts.is_empty() { 0 } else { label(texts.iter().map(|it| &**it)) });
        if terms[0] != self.terms[0] {
            self.units = 0;
        }
        if std::mem::replace(&mut self.terms, terms) != terms && self.title.standing != Standing::Absent {
            self.title.standing = Standing::Excused;
        }
    }

    /// Takes a line that does not state a unit outright.
    pub(super) fn note_units(&mut self, text: &str) {
        let units = prose::units(text);
        if !units.is_empty() && std::mem::take(&mut self.units_have_rows) {
            let is_kept = |old: &Unit| !self.is_old && !units.iter().any(|new| new.is_like(*old));
            self.units = Unit::among(self.units).filter(is_kept).map(Unit::bit).sum();
        }
        self.units = units.iter().fold(self.units, |all, unit| all | unit.bit());
    }

    /// Takes a line among the rows that is none, and counts only if a header follows.
    pub(super) fn read_name(&mut self, declaration: &Declaration, line: &str) {
        if let Some(text) = self.unless_remark(declaration, line) {
            self.note_name(declaration, text);
        }
    }

    /// The text of a line that counts.
    pub(super) fn unless_remark<'a>(&mut self, declaration: &Declaration, line: &'a str) -> Option<&'a str> {
        fn bare(text: &str) -> &str {
            text.trim_start_matches(|it: char| !it.is_alphanumeric())
        }
        let text = bare(line).trim_end();
        if text.is_empty() || std::mem::take(&mut self.is_under_remark) {
            return None;
        }
        let is_remark = declaration.remarks.0.iter().any(|start| text.starts_with(bare(start)));
        self.is_under_remark = is_remark && text.trim_end_matches([',', ';']).ends_with(':');
        (!is_remark).then_some(text)
    }

    pub(super) fn note_name(&mut self, declaration: &Declaration, text: &str) {
        if declaration.station.texts.0.iter().any(|name| has_name(text, name)) {
            self.next.standing = Standing::Listed;
        }
        let name = prose::name_in(text);
        if name.is_empty() {
            return;
        }
        let hash = fold(label([&*name]));
        if self.next.line.is_empty() && !self.own.contains(&hash) {
            // The owner needs its beginning, even if the whole may not be shown.
            let is_shown = quoted(text).contains(text);
            let start = text.split_whitespace().next().filter(|_| !is_shown).unwrap_or(text);
            self.next.line = start[..start.floor_char_boundary(QUOTE_BYTES_MAX)].into();
        }
        if self.pending.len() == LINES_MAX {
            self.pending[LINES_MAX - 1] = self.pending[LINES_MAX - 1].wrapping_add(hash);
        } else if !self.pending.contains(&hash) {
            self.pending.push(hash);
        }
    }

    /// Lines may come and go, but none may take another's place.
    pub(super) fn note_row(&mut self) {
        self.units_have_rows = true;
        let (lines, mut title) = (std::mem::take(&mut self.pending), std::mem::take(&mut self.next));
        if !std::mem::take(&mut self.is_due) || lines.is_empty() && title.standing == Standing::Absent {
            return;
        }
        let has_all = self.own.iter().all(|line| lines.contains(line));
        let is_own = has_all || lines.iter().all(|line| self.own.contains(line));
        if title.standing != Standing::Listed {
            title.standing = if is_own { Standing::Own } else { Standing::Other };
        }
        if has_all {
            self.own = lines;
        }
        self.title = title;
    }

    pub(super) fn standing(&self) -> Standing {
        self.title.standing
    }

    pub(super) fn check_title(&self) -> Result<(), String> {
        if self.title.standing != Standing::Other {
            return Ok(());
        }
        Err(format!(
            "{} above it may be another station's title: declare this one's name as `station`, or list the \
             beginning of that line in `remarks`",
            quoted(&self.title.line)
        ))
    }

    /// For a value that has no unit of its own. `others` are the kinds in its row.
    pub(super) fn check_unit(
        &self,
        declaration: &Declaration,
        kind: Kind,
        others: impl Iterator<Item = Kind> + Clone,
    ) -> Result<(), String> {
        let rule = declaration.rule(kind);
        if self.units == 0 || rule.unit.is_some_and(|unit| self.units & unit.bit() != 0) {
            return Ok(());
        }
        // One unit may be meant for all kinds, so only the owner can leave it to another.
        let is_anothers = |unit| {
            let mut theirs = others.clone().map(|other| declaration.rule(other).unit.or(Unit::of(other)));
            rule.unit.is_some() && theirs.any(|it| it == Some(unit))
        };
        Unit::among(self.units)
            .filter(|&unit| unit.measures(kind) && !is_anothers(unit))
            .try_for_each(|unit| rule.check_unit(kind, unit.name(), false))
            .map_err(|why| {
                format!("{why}, or if the line above it that says so means something else, list its beginning in `remarks`")
            })
    }
}

/// Whether the name's words stand in the text.
fn has_name(text: &str, name: &str) -> bool {
    let [text, name] = [text, name].map(|it| {
        let words = it.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
        Vec::from_iter(words.map(|word| word.trim_start_matches('0')))
    });
    !name.is_empty() && text.windows(name.len()).any(|words| words == name)
}
