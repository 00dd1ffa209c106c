//! Lines in which each value follows its label, as in `Acc 0.30 mm, RInt 9.00 mmph`, `Rc=0.10M` or `R1234`.

use tidewatch_proof::Kind;

use super::declaration::Declaration;
use super::field::{Field, Role, Selector};
use super::row::{Cell, Origin};
use super::unit::Unit;
use super::{BadInput, Pass, digest};
use crate::encode;

pub(super) fn read(pass: &mut Pass<'_>, line: &str) {
    let declaration = pass.declaration;
    let mut cells = Vec::new();
    let kinds = Vec::from_iter(declaration.values.keys().copied());
    for field in &declaration.fields {
        let mut places = behind_label(field, line);
        let Some(rest) = places.next() else { continue };
        if places.next().is_some() {
            return pass.refuse(BadInput::Form(format!("it has the label {} twice", field.from)), line);
        }
        let cell = match field.role {
            Role::Value(kind) => {
                let in_title = pass.state.added.titles.unit_of(declaration, kind, &kinds).map(Unit::name);
                let cell = value(declaration, kind, rest);
                Cell { unit_field: in_title.filter(|_| cell.unit.is_none()), ..cell }
            }
            role => Cell::new(role, rest.split([',', ';', '\t']).next().unwrap_or_default().trim()),
        };
        cells.push(Cell { has_decimal_comma: declaration.has_decimal_comma(), ..cell });
    }
    if cells.is_empty() {
        pass.read_title(line);
        let why =
            "it has none of the declared labels: if that is as it should be, list its start in `ignore`";
        return pass.refuse(BadInput::Form(why.into()), line);
    }
    pass.state.added.titles.note_row();
    check_rain(pass, &cells, line);
    pass.take_row(cells, Origin::Other(&line));
}

/// A line that has lost its label for rain still has the other labels of the last line with rain, and as many numbers.
fn check_rain(pass: &mut Pass<'_>, cells: &[Cell<'_>], line: &str) {
    let others =
        Vec::from_iter(cells.iter().map(|cell| cell.role).filter(|role| role.kind() != Some(Kind::RAIN)));
    let numbers =
        line.split(|letter: char| !letter.is_ascii_digit() && letter != '.').filter(|it| !it.is_empty());
    let form = digest(&[&encode(&(&others, numbers.count() as u64))]) as u32;
    if others.len() < cells.len() {
        pass.state.added.rain_line = form;
    } else if form == pass.state.added.rain_line
        && [None, Some(Kind::RAIN)].iter().all(|&it| pass.is_wanted(it, cells))
    {
        pass.refuse(BadInput::Form("it has the form of a line with rain, but not that label".into()), line);
    }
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

fn value<'a>(declaration: &Declaration, kind: Kind, text: &'a str) -> Cell<'a> {
    let (role, (word, rest)) = (Role::Value(kind), first_word(text));
    let number = word.trim_end_matches(|letter: char| letter.is_alphabetic() || "°%/".contains(letter));
    let suffix = &word[number.len()..];
    // An unknown word may be a message, which has cut the value short.
    let is_unknown = suffix.len() > 1 && Unit::named(suffix).is_none();
    let (number, unit) = match suffix {
        _ if number.is_empty() => (word, None),
        _ if is_unknown && declaration.ignore.iter().any(|known| known == suffix) => (number, None),
        _ if is_unknown => (word, None),
        "" => (number, unit_at(declaration, role, rest.trim_start())),
        unit => (number, Some(unit)),
    };
    Cell { unit, ..Cell::new(role, number) }
}

/// A word behind the number may as well be the next label, as in `Level 4.2 V 12.6`.
fn unit_at<'a>(declaration: &Declaration, role: Role, text: &'a str) -> Option<&'a str> {
    let (word, rest) = first_word(text);
    let word = word.trim_matches(['(', ')', '[', ']']);
    let has_value =
        rest.trim_start().starts_with(|next: char| next.is_ascii_digit() || "=:+-.".contains(next));
    let is_label = has_value
        && (word.starts_with(char::is_uppercase)
            || declaration.fields.iter().any(|field| label(field) == word));
    (Unit::named(word)?.measures(role.kind()?) || !is_label).then_some(word)
}

/// A comma before a digit does not end a word, so that `1,25` is never read as 1.
fn first_word(text: &str) -> (&str, &str) {
    let mut ends = text.match_indices([' ', '\t', ';', ',']);
    let end =
        ends.find(|(at, end)| *end != "," || !text[at + 1..].starts_with(|next: char| next.is_ascii_digit()));
    text.split_at(end.map_or(text.len(), |(at, _)| at))
}
