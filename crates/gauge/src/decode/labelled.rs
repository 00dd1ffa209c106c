//! Lines in which each value follows its label, as in `Acc 0.30 mm, RInt 9.00 mmph`, `Rc=0.10M` or `R1234`.

use super::declaration::{Declaration, Field, Role, Selector};
use super::row::{Cell, Origin};
use super::unit::Unit;
use super::{BadInput, Pass};

pub(super) fn read(pass: &mut Pass<'_>, line: &str) {
    let declaration = pass.declaration;
    let mut cells = Vec::new();
    for field in &declaration.fields {
        let mut places = behind_label(field, line);
        let Some(rest) = places.next() else { continue };
        if places.next().is_some() {
            return pass.refuse(BadInput::Form(format!("it has the label {} twice", field.from)), line);
        }
        let cell = match field.role {
            Role::Value(_) => value(field.role, rest),
            role => Cell::new(role, rest.split([',', ';', '\t']).next().unwrap_or_default().trim()),
        };
        cells.push(Cell { has_decimal_comma: declaration.has_decimal_comma(), ..cell });
    }
    if cells.is_empty() {
        let why =
            "it has none of the declared labels: if that is as it should be, list its start in `ignore`";
        return pass.refuse(BadInput::Form(why.into()), line);
    }
    pass.take_row(cells, Origin::Other(&line));
}

/// `Acc 4.10 mm` may be the end of `EventAcc 4.10 mm`.
pub(super) fn begins_with_label(declaration: &Declaration, line: &str) -> bool {
    declaration.fields.iter().any(|field| line.starts_with(label(field)))
}

fn label(field: &Field) -> &str {
    match &field.from {
        Selector::Name(label) | Selector::Path(label, _) => label,
        Selector::Place(_) => unreachable!("a declaration of labels has no places"),
    }
}

/// What follows each place where the label stands as a word of its own.
fn behind_label<'a>(field: &Field, line: &'a str) -> impl Iterator<Item = &'a str> {
    line.match_indices(label(field)).filter_map(|(at, label)| {
        let rest = &line[at + label.len()..];
        let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
        // The digits of `R1234` are a value, but those of `T2=8.4` and `T2 8.4` belong to another label.
        let after_digits = rest.trim_start_matches(|letter: char| letter.is_ascii_digit());
        let is_value = after_digits.len() < rest.len()
            && !label.ends_with(|letter: char| letter.is_ascii_digit())
            && !after_digits
                .trim_start()
                .starts_with(|next: char| next.is_ascii_digit() || "=:+-_".contains(next));
        let is_alone = !line[..at].ends_with(is_word) && (!rest.starts_with(is_word) || is_value);
        is_alone.then(|| rest.trim_start_matches([' ', '\t', ':', '=']))
    })
}

fn value(role: Role, text: &str) -> Cell<'_> {
    let (word, rest) = first_word(text);
    let number = word.trim_end_matches(|letter: char| letter.is_alphabetic() || "°%/".contains(letter));
    let (number, unit) = match &word[number.len()..] {
        _ if number.is_empty() => (word, ""),
        "" => (number, first_word(rest.trim_start()).0),
        unit => (number, unit),
    };
    // A word behind the number may as well be the next label.
    let is_unit = Unit::named(unit).zip(role.kind()).is_some_and(|(unit, kind)| unit.measures(kind));
    Cell { unit: is_unit.then_some(unit), ..Cell::new(role, number) }
}

/// A comma before a digit does not end a word, so that `1,25` is never read as 1.
fn first_word(text: &str) -> (&str, &str) {
    let mut ends = text.match_indices([' ', '\t', ';', ',']);
    let end =
        ends.find(|(at, end)| *end != "," || !text[at + 1..].starts_with(|next: char| next.is_ascii_digit()));
    text.split_at(end.map_or(text.len(), |(at, _)| at))
}
