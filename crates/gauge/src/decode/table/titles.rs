//! Units that stand above a table, as in `UNIT: ft` or `# Stage in feet`. They count where the header names none.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use crate::decode::declaration::{Declaration, Selector};
use crate::decode::unit::Unit;
use crate::decode::unit_field::{among, unit_in};

/// It bounds the decoder's state.
const UNITS_MAX: usize = 8;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::decode) struct Titles {
    units: Vec<String>,
    /// Whether rows have followed them, so that the next title or header is of another table.
    have_rows: bool,
}

impl Titles {
    /// Takes a line that is neither a header nor a row.
    pub(in crate::decode) fn read(&mut self, declaration: &Declaration, line: &str) {
        let units = units_in(declaration, line);
        if !units.is_empty() {
            self.begin_table();
        }
        for name in units.into_iter().map(|unit| unit.name().to_owned()) {
            if !self.units.contains(&name) && self.units.len() < UNITS_MAX {
                self.units.push(name);
            }
        }
    }

    pub(super) fn begin_table(&mut self) {
        if self.have_rows {
            *self = Self::default();
        }
    }

    pub(in crate::decode) fn note_row(&mut self) {
        self.have_rows = !self.units.is_empty();
    }

    /// `kinds` are all that are read from the row.
    pub(super) fn unit_of(&self, declaration: &Declaration, kind: Kind, kinds: &[Kind]) -> Option<Unit> {
        let units = Vec::from_iter(self.units.iter().filter_map(|name| Unit::named(name)));
        if units.is_empty() { None } else { among(declaration, units, kind, kinds) }
    }
}

/// Those behind the word "unit" or a value's name. One behind a number belongs to that, as in `Stage datum: 12 ft`.
fn units_in(declaration: &Declaration, line: &str) -> Vec<Unit> {
    // ZRXP writes its keys and their values as one word.
    let line = line.replace("CUNIT", " unit ");
    let words = line.split(|letter: char| letter.is_whitespace() || "#:=,;|()[]\"".contains(letter));
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let is_label = |word: &&str| {
        let word = word.to_lowercase();
        let mut values = declaration.fields.iter().filter(|field| field.role.kind().is_some());
        ["unit", "units", "uom"].contains(&&*word)
            || word.parse().is_ok_and(|kind| declaration.fields.is_empty() || declaration.values.contains_key(&kind))
            || values.any(|field| {
                matches!(&field.from, Selector::Name(name) if name.to_lowercase().rsplit(' ').next() == Some(&word))
            })
    };
    let rest = &words[words.iter().position(is_label).unwrap_or(words.len())..];
    let is_unit = |at: &usize| {
        rest[at - 1].contains(char::is_alphabetic)
            && (!rest[*at].eq_ignore_ascii_case("in") || at + 1 == rest.len())
    };
    (1..rest.len()).filter(is_unit).filter_map(|at| unit_in(rest[at], at == 1)).collect()
}
