//! Units that stand above a table, as in `UNIT: ft` or `# Stage in feet`. They count where the header names none.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use crate::decode::declaration::Declaration;
use crate::decode::field::{Field, Selector};
use crate::decode::prose;
use crate::decode::unit::{Unit, unit_in};
use crate::decode::unit_field::among;

/// It bounds the decoder's state.
const UNITS_MAX: usize = 8;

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
    /// Takes a line that is neither a header nor a row, and tells whether it states a unit.
    pub(in crate::decode) fn read(&mut self, declaration: &Declaration, line: &str) -> bool {
        // ZRXP writes its keys and their values as one word.
        let line = line.replace("CUNIT", " unit ");
        let words = line.split(|letter: char| letter.is_whitespace() || "#:=,;|()[]\"".contains(letter));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let own = if let [word] = words[..] { kind_named(declaration, word) } else { None };
        let mut found = units_in(declaration, &words, std::mem::replace(&mut self.subject, own));
        // As in `Stage is given in metres`.
        let mut kinds = words.iter().filter_map(|word| kind_named(declaration, word));
        if let Some(kind) = kinds.next().filter(|&kind| found.is_empty() && kinds.all(|it| it == kind))
            && let [unit] = prose::units(&line)[..]
            && unit.measures(kind)
        {
            found.push((Some(kind), unit));
        }
        if found.is_empty() {
            return false;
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
        for new in found.into_iter().map(|(kind, unit)| (kind, unit.name().to_owned())) {
            if !self.units.contains(&new) && self.units.len() < UNITS_MAX {
                self.units.push(new);
            }
        }
        true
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

    /// Whether one of them does not say what it measures.
    pub(in crate::decode) fn are_vague(&self) -> bool {
        self.units.iter().any(|it| it.0.is_none())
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
