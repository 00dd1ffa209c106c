//! Units that stand above a table, as in `UNIT: ft` or `# Stage in feet`. They count where the header names none.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use crate::decode::declaration::{Declaration, Field, Selector};
use crate::decode::unit::Unit;
use crate::decode::unit_field::{among, unit_in};

/// It bounds the decoder's state.
const UNITS_MAX: usize = 8;
/// How the words begin by which prose speaks of a kind.
const SUBJECTS: [(&str, Kind); 7] = [
    ("level", Kind::LEVEL),
    ("stage", Kind::LEVEL),
    ("height", Kind::LEVEL),
    ("rain", Kind::RAIN),
    ("precip", Kind::RAIN),
    ("flow", Kind::FLOW),
    ("discharge", Kind::FLOW),
];
const FLOWS: [(&str, &str); 3] = [
    ("cubic feet per second", "cfs"),
    ("cubic meters per second", "cms"),
    ("cubic metres per second", "cms"),
];

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::decode) struct Titles {
    /// Each with the kind that its title named, if any.
    units: Vec<(Option<Kind>, String)>,
    /// The kind whose name was all of the line before.
    subject: Option<Kind>,
    /// Whether rows have followed them, so that the next unit replaces those of its quantity.
    have_rows: bool,
    /// Whether they are of an earlier input, and so end with its header.
    are_old: bool,
}

impl Titles {
    /// Takes a line that is neither a header nor a row.
    pub(in crate::decode) fn read(&mut self, declaration: &Declaration, line: &str) {
        // ZRXP writes its keys and their values as one word.
        let line = line.replace("CUNIT", " unit ");
        let words = line.split(|letter: char| letter.is_whitespace() || "#:=,;|()[]\"".contains(letter));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let own = if let [word] = words[..] { kind_named(declaration, word) } else { None };
        let mut found = units_in(declaration, &words, std::mem::replace(&mut self.subject, own));
        let is_prose = found.is_empty();
        if is_prose {
            found.extend(in_prose(declaration, &line).map(|(kind, unit)| (Some(kind), unit)));
        }
        if found.is_empty() {
            return;
        }
        self.begin_table();
        if std::mem::take(&mut self.have_rows) {
            let is_replaced = |(of, name): &(Option<Kind>, String)| {
                found.iter().any(|(kind, unit)| match of.zip(*kind) {
                    Some((of, kind)) => of == kind,
                    None => Unit::named(name).is_some_and(|old| old.is_like(*unit)),
                })
            };
            self.units.retain(|old| !is_replaced(old));
        }
        // Prose may describe several columns of one kind, of which one is read.
        let is_expected = |(kind, name): &(Option<Kind>, String)| {
            let expected = kind.and_then(|kind| declaration.rule(kind).unit.or(Unit::of(kind)));
            *kind == found[0].0 && expected == Unit::named(name)
        };
        if is_prose && self.units.iter().any(is_expected) {
            return;
        }
        for new in found.into_iter().map(|(kind, unit)| (kind, unit.name().to_owned())) {
            if !self.units.contains(&new) && self.units.len() < UNITS_MAX {
                self.units.push(new);
            }
        }
    }

    pub(in crate::decode) fn begin_input(&mut self) {
        self.are_old = !self.units.is_empty();
    }

    pub(super) fn begin_table(&mut self) {
        if self.are_old {
            *self = Self::default();
        }
    }

    pub(in crate::decode) fn note_row(&mut self) {
        self.have_rows = !self.units.is_empty();
    }

    /// `kinds` are all that are read from the row.
    pub(in crate::decode) fn unit_of(
        &self,
        declaration: &Declaration,
        kind: Kind,
        kinds: &[Kind],
    ) -> Option<Unit> {
        let of = |kind| self.units.iter().filter(move |it| it.0 == kind).filter_map(|it| Unit::named(&it.1));
        of(Some(kind)).next_back().or_else(|| match &Vec::from_iter(of(None))[..] {
            [] => None,
            [unit] if kinds.len() == 1 && !unit.converts() => Some(*unit),
            units => among(declaration, units.into(), kind, kinds),
        })
    }
}

/// The kind that a word names, by its own name or the last word of its column's.
fn kind_named(declaration: &Declaration, word: &str) -> Option<Kind> {
    let word = word.to_lowercase();
    let is_named = |field: &&Field| matches!(&field.from, Selector::Name(name) if name.to_lowercase().rsplit(' ').next() == Some(&word));
    declaration.fields.iter().filter(is_named).find_map(|field| field.role.kind()).or(word.parse().ok())
}

/// A unit that follows a word for its kind, behind an "in" or a sign, as in `Gage height, feet` and `All levels are in cm`.
/// Behind a number it would be part of a remark, as in `A flood's stage is 12 ft`.
fn in_prose(declaration: &Declaration, line: &str) -> Option<(Kind, Unit)> {
    let line = FLOWS.iter().fold(line.to_owned(), |line, (words, unit)| line.replace(words, unit));
    let line = line.replace([',', ':', '=', '(', '['], " , ");
    let words = line.split(|letter: char| letter.is_whitespace() || "#;|)]\"".contains(letter));
    let words = Vec::from_iter(words.map(|word| word.trim_end_matches('.')).filter(|word| !word.is_empty()));
    let mut subject = None;
    for (at, word) in words.iter().enumerate() {
        let (is_due, next) = (at > 0 && [",", "in"].contains(&words[at - 1]), words.get(at + 1));
        let is_whole = next.is_none_or(|&next| next != "per" && (*word != "in" || next == ","));
        let unit = unit_in(word, next.is_none()).filter(|_| is_due && is_whole);
        if let Some(found) = subject.zip(unit).filter(|(kind, unit)| unit.measures(*kind)) {
            return Some(found);
        }
        let lower = word.to_lowercase();
        let by_field = SUBJECTS.iter().find(|(start, _)| lower.starts_with(start)).map(|it| it.1);
        subject = subject.or_else(|| kind_named(declaration, word)).or(by_field);
    }
    None
}

/// Those that stand straight behind a value's name or the word "unit", with at most an "in" between.
fn units_in(declaration: &Declaration, words: &[&str], subject: Option<Kind>) -> Vec<(Option<Kind>, Unit)> {
    let (mut found, mut kind, mut is_due) = (Vec::new(), subject, false);
    for (at, word) in words.iter().enumerate() {
        let is_last = at + 1 == words.len();
        match &*word.to_lowercase() {
            "unit" | "units" | "uom" => is_due = true,
            "in" if !is_last => {}
            _ if is_due && let Some(unit) = unit_in(word, is_last) => found.push((kind.take(), unit)),
            _ => {
                kind = kind_named(declaration, word);
                is_due = kind.is_some();
            }
        }
    }
    found
}
