//! The lines of a table that are no rows. They are told by their shape and by the names that were declared.

use std::borrow::Cow;

use super::cells::split;
use super::{Columns, Header, Stage};
use crate::decode::columns::Column;
use crate::decode::columns::width;
use crate::decode::declaration::{Declaration, Format};
use crate::decode::field::{Role, Selector};
use crate::decode::number::{is_nan, number};
use crate::decode::unit::{Unit, stated_in};
use crate::decode::{BadInput, Pass, Refusal, SetAside, digest, marks, name, sent_again};

/// What loggers print for a failed value, and nobody names a column.
const FAILURES: [&str; 12] =
    ["err", "error", "fail", "failed", "inf", "-inf", "n/a", "na", "none", "null", "ovf", "timeout"];

/// These bound the decoder's state.
const NAMING_COLUMNS_MAX: usize = 4;
const LABELS_MAX: usize = 48;
const STATION_BYTES_MAX: usize = 64;

/// Whether the line was a header or a part of one, and is dealt with.
pub(super) fn read(pass: &mut Pass<'_>, line: &str, cells: &[Cow<'_, str>]) -> bool {
    if cells.first().is_some_and(|first| first == "TOA5") {
        let name = cells.get(1).map_or("", |name| &name[..name.floor_char_boundary(STATION_BYTES_MAX)]);
        (pass.state.table.stage, pass.state.added.toa5_station) = (Stage::Head, name.into());
        pass.state.added.toa5_serial =
            cells.get(3).filter(|it| !it.is_empty()).map_or(0, |it| name::hash(it.bytes()));
        return true;
    }
    if pass.state.table.has_number(pass.declaration, cells) {
        return false;
    }
    let is_named = has_names(pass.declaration);
    let is_header = if is_named {
        by_declared_names(pass, line, cells) || units(pass, cells)
    } else {
        by_own_names(pass, line) || units(pass, cells) || by_other_names(pass, line)
    };
    if is_header {
        return true;
    }
    // A serial number may stand alone on its line, in the place of a time.
    let is_alone = is_named && width(cells) == 1 && pass.state.table.stage == Stage::Head;
    if is_alone || !has_time(pass, cells) {
        match pass.state.table.stage {
            // Files may have been joined.
            Stage::Rows => pass.state.added.preamble.read_name(pass.declaration, line),
            _ => pass.read_title(line),
        }
    }
    if is_named { preamble(pass, line, cells) } else { is_title(pass, line, cells) }
}

/// Agencies write their header, and its units, as the last lines of a comment. It must have every declared name. Among
/// rows it must also be as wide as they are, so that a remark does not pass for one. In an input that has had a
/// header on a line of its own, a comment is only a comment.
pub(in crate::decode) fn read_comment(pass: &mut Pass<'_>, line: &str) {
    let (declaration, table) = (pass.declaration, &pass.state.table);
    let is_wanted =
        declaration.format == Some(Format::Csv) && has_names(declaration) && !declaration.comment.is_empty();
    let Some(text) = line.trim_start().strip_prefix(&declaration.comment).filter(|_| is_wanted) else {
        return;
    };
    let width_of_rows =
        table.columns(declaration).filter(|_| table.stage != Stage::Head).and_then(|it| it.width);
    let may_be_header = table.stage == Stage::Head || table.names_digest != 0;
    let wider = &mut pass.state.added.wider_comment;
    let tries = separators(declaration).into_iter().filter(|_| may_be_header).filter_map(|separator| {
        let names = split(text, separator);
        let (columns, lacking) = Columns::by_fields(&declaration.fields, &names);
        let is_other_header = table.stage == Stage::Rows
            && !columns.read.is_empty()
            && names[..width(&names)].iter().all(|name| is_word(name));
        if is_other_header && columns.width > width_of_rows {
            *wider = columns.width.unwrap_or_default();
        }
        let fits = columns.width > Some(1) && width_of_rows.is_none_or(|width| columns.width == Some(width));
        (fits && (lacking.is_empty() || is_other_header)).then_some((lacking.len(), columns, separator))
    });
    match tries.min_by_key(|(lacking, ..)| *lacking) {
        Some((0, columns, separator)) => {
            follow(pass, columns, separator, text);
            pass.state.table.names_digest = digest(&[text.as_bytes()]) as u32;
        }
        Some(_) => pass.state.table.header = Header::Unknown,
        None if table.stage == Stage::UnderNames => {
            _ = units(pass, &split(text, table.separator(declaration)))
        }
        None => {}
    }
}

pub(super) fn has_names(declaration: &Declaration) -> bool {
    declaration.fields.iter().any(|field| !matches!(field.from, Selector::Place(_)))
}

/// Whether it begins as no number or time does.
pub(super) fn is_word(cell: &str) -> bool {
    let first = cell.chars().find(|letter| letter.is_alphanumeric() || *letter == '%');
    first.is_some_and(|first| !first.is_numeric()) && !is_nan(cell)
}

/// The declared separator, or else those that a header may show.
fn separators(declaration: &Declaration) -> Vec<u8> {
    declaration.separator.map_or_else(|| b",;\t|".into(), |separator| vec![separator])
}

fn follow(pass: &mut Pass<'_>, columns: Columns, separator: u8, line: &str) {
    let table = &mut pass.state.table;
    table.header = Header::Read(columns);
    table.separator = line.as_bytes().contains(&separator).then_some(separator);
    table.mark = None;
    table.stage = Stage::UnderNames;
    pass.state.added.titles.begin_table();
    pass.state.added.preamble.begin_table();
    pass.state.added.wider_comment = 0;
    let (names, mut telling) = (split(line, separator), [0; marks::TELLING.len()]);
    for (place, name) in (0..u64::BITS).zip(&names) {
        let names = marks::TELLING.map(|it| marks::telling(name) == Some(it));
        telling.iter_mut().zip(names).for_each(|(bits, is_so)| *bits |= u64::from(is_so) << place);
    }
    pass.state.added.telling_columns = telling;
    pass.state.added.frame_column =
        (0..=u16::MAX).zip(&names).find(|it| sent_again::is_number(it.1)).map(|it| it.0);
    let labels = names.iter().take(LABELS_MAX).map(|name| name::column_label(name));
    pass.state.added.column_labels = labels.collect();
    let naming = (0..=u16::MAX).zip(&names).filter(|(_, name)| name::is_naming(name));
    pass.state.added.naming_columns =
        naming.map(|(place, name)| (place, name::label([&**name]))).take(NAMING_COLUMNS_MAX).collect();
}

fn give_up(pass: &mut Pass<'_>, why: String, line: &str) {
    pass.state.table.header = Header::Unknown;
    pass.refuse(BadInput::Header(why), line);
}

fn by_own_names(pass: &mut Pass<'_>, line: &str) -> bool {
    if !pass.declaration.fields.is_empty() {
        return false;
    }
    for separator in separators(pass.declaration) {
        let names = split(line, separator);
        if let Ok(columns) = Columns::by_own_names(&names[..width(&names)]) {
            follow(pass, columns, separator, line);
            return true;
        }
    }
    false
}

fn by_declared_names(pass: &mut Pass<'_>, line: &str, cells: &[Cow<'_, str>]) -> bool {
    let fields = &pass.declaration.fields;
    let named = fields.iter().filter(|field| !matches!(field.from, Selector::Place(_))).count();
    let tries =
        separators(pass.declaration).into_iter().map(|it| (it, Columns::by_fields(fields, &split(line, it))));
    let Some((separator, (columns, lacking))) = tries.min_by_key(|(_, (_, lacking))| lacking.len()) else {
        return false;
    };
    // A preamble may have a column's name on a line of its own, and a row may have one in place of a value.
    if lacking.len() == named || !lacking.is_empty() && (columns.width == Some(1) || has_time(pass, cells)) {
        return false;
    }
    let names = Vec::from_iter(lacking.iter().map(|field| field.from.to_string())).join(" or ");
    let why = format!("the header has no column {names}, or more than one");
    let has_value = columns.read.iter().any(|column| column.role.kind().is_some());
    if !has_value || lacking.iter().any(|field| field.role.kind().is_none()) {
        give_up(pass, why, line);
        return true;
    }
    follow(pass, columns, separator, line);
    pass.state.table.names_digest = 0;
    if !lacking.is_empty() {
        for kind in lacking.iter().filter_map(|field| field.role.kind()) {
            pass.decoded.doubt(None, Refusal { kind: Some(kind), is_own: false, digest: None });
        }
        pass.decoded.set_aside.push(SetAside::whole(
            BadInput::Form(why),
            line.as_bytes(),
            pass.record.now_ms,
        ));
    }
    true
}

/// A row of units under the names. In TOA5 one more follows, which says how each value was sampled.
fn units(pass: &mut Pass<'_>, cells: &[Cow<'_, str>]) -> bool {
    let table = &mut pass.state.table;
    let Header::Read(columns) = &mut table.header else { return false };
    if !columns
        .read
        .iter()
        .map(|column| column.cell(cells))
        .all(|cell| is_word(cell) || matches!(cell, "" | "-"))
    {
        return false;
    }
    let is_toa5 = pass.declaration.format == Some(Format::Toa5);
    let bare = |cell: &'_ str| cell.trim_matches(['(', ')', '[', ']']).to_owned();
    let has_unit = |columns: &Columns| {
        columns.read.iter().any(|column| Unit::named(&bare(column.cell(cells))).is_some())
    };
    match table.stage {
        Stage::UnderNames if has_unit(columns) || is_toa5 => {
            for column in &mut columns.read {
                column.state_unit(
                    Some(&bare(column.cell(cells))).filter(|unit| *unit != "-").map(String::as_str),
                );
            }
            columns.take_zone(cells);
            table.stage = Stage::UnderUnits;
            true
        }
        Stage::UnderUnits => {
            table.stage = Stage::Rows;
            cells.first().is_some_and(|first| first.is_empty())
        }
        _ => false,
    }
}

/// Text above a header is passed over if it has too few numbers to be a row, however it were split. Above dated rows,
/// so is a setting such as `Offset: 0.00 cm`.
fn preamble(pass: &mut Pass<'_>, line: &str, cells: &[Cow<'_, str>]) -> bool {
    let table = &mut pass.state.table;
    // The last header does not hold under another, which has none of the names.
    if matches!(&table.header, Header::Read(columns) if are_names(columns, cells) && are_distinct(columns, cells))
    {
        table.header = Header::Unknown;
    }
    let numbers = line.split(|letter: char| !letter.is_ascii_digit()).filter(|digits| !digits.is_empty());
    let is_dated = pass.declaration.fields.iter().any(|field| field.role == Role::Time);
    table.stage == Stage::Head && (numbers.count() <= usize::from(is_dated) || is_dated && is_setting(line))
        || is_title(pass, line, cells)
}

/// Whether it stands above dated rows, has no time in their place, and nowhere has both a number and digits for a date.
fn is_title(pass: &Pass<'_>, line: &str, cells: &[Cow<'_, str>]) -> bool {
    let declaration = pass.declaration;
    let is_dated = declaration.fields.iter().any(|field| field.role == Role::Time);
    if !is_dated || pass.state.table.stage == Stage::Rows || has_time(pass, cells) {
        return false;
    }
    let digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
    let words = line.split(|letter: char| !letter.is_alphanumeric() && !".-/:%".contains(letter));
    let mut numbers = words
        .filter(|word| number(word.trim_start_matches(':').trim_end_matches(char::is_alphabetic)).is_some());
    numbers.all(|number| digits(line) - digits(number) < declaration.time.digits_min())
}

/// Whether the place of a row's time has what may be one.
fn has_time(pass: &Pass<'_>, cells: &[Cow<'_, str>]) -> bool {
    let is_time = |text: &str| {
        text.contains(char::is_numeric) && (!is_word(text) || pass.declaration.time.can_read(text))
    };
    let columns = pass.state.table.columns(pass.declaration);
    columns.is_some_and(|it| {
        it.read.iter().any(|column| column.role == Role::Time && is_time(column.cell(cells)))
    })
}

fn is_setting(line: &str) -> bool {
    let label = line.split_once(':').into_iter().chain(line.split_once(" =")).map(|(label, _)| label).min();
    label.is_some_and(|label| {
        label.trim_start_matches([' ', '\t', '"']).starts_with(char::is_alphabetic)
            && !label.trim().contains(|letter: char| letter.is_ascii_digit() || ",;\t|".contains(letter))
    })
}

/// A line of words that is as wide as the rows. It never changes what the owner has declared, but its units and
/// kinds must agree with that. If nothing is declared, nobody knows what the rows under it hold.
fn by_other_names(pass: &mut Pass<'_>, line: &str) -> bool {
    let table = &pass.state.table;
    let declared = super::declared_columns(pass.declaration);
    let is_declared = declared.is_some();
    let current = table.columns(pass.declaration).map(Cow::into_owned);
    let is_at_head = table.stage == Stage::Head || current.is_none();
    let Some(mut columns) = (if is_at_head { declared.or(current) } else { current }) else { return false };
    let splits = separators(pass.declaration).into_iter().enumerate();
    let splits = splits.filter(|(nth, separator)| *nth == 0 || line.as_bytes().contains(separator));
    let mut splits = splits.map(|(_, separator)| (separator, split(line, separator)));
    // A header may name further columns, which its rows leave out.
    let is_wider_header = |names: &[_]| is_at_head && are_words(&columns, names) && has_unit(&columns, names);
    let found = splits.find(|(_, names)| are_names(&columns, names) || is_wider_header(names));
    let Some((separator, names)) = found else { return false };

    let mut values =
        columns.read.iter().filter_map(|column| Some((column.role.kind()?, column.cell(&names))));
    let has_value = |name: &str| name.split([':', '=']).skip(1).any(|it| number(it.trim()).is_some());
    if values.any(|(kind, name)| pass.declaration.is_missing(kind, name) || is_declared && has_value(name)) {
        return false;
    }
    // A logger may print one word for a failed value. But if neither the owner nor a topic says what the rows hold,
    // the word may as well say that itself.
    let kinds = if pass.declaration.fields.is_empty() { columns.check_kinds(&names) } else { Ok(()) };
    let is_failure = |column: &Column| FAILURES.contains(&&*column.cell(&names).to_lowercase());
    let may_be_name = !columns.read.iter().all(is_failure)
        && (!is_declared || table.stage == Stage::Head && kinds.is_err())
        && !matches!(super::by_topic(pass), Ok(Some(_)));
    if !(are_distinct(&columns, &names) || has_unit(&columns, &names) || may_be_name) {
        return false;
    }
    if !is_declared {
        let why = Columns::by_own_names(&names).err().unwrap_or_default();
        give_up(pass, format!("{why}; or say what the columns hold, with --columns or a declaration"), line);
        return true;
    }
    if let Err(why) = kinds {
        give_up(pass, why, line);
        return true;
    }
    let names_digest = digest(&[line.as_bytes()]) as u32;
    columns.take_units(&names);
    if is_at_head || names_digest == table.names_digest {
        follow(pass, columns, separator, line);
        pass.state.table.names_digest = names_digest;
    } else {
        pass.state.table.header = Header::Read(columns);
        pass.refuse(BadInput::Form("it has words where the values should be".into()), line);
    }
    true
}

fn are_names(columns: &Columns, cells: &[Cow<'_, str>]) -> bool {
    columns.check_width(cells).is_ok() && are_words(columns, cells)
}

fn are_words(columns: &Columns, cells: &[Cow<'_, str>]) -> bool {
    columns.read.iter().all(|column| is_word(column.cell(cells)))
}

fn has_unit(columns: &Columns, names: &[Cow<'_, str>]) -> bool {
    columns.read.iter().filter_map(|column| Some((column.role.kind()?, column.cell(names)))).any(
        |(kind, name)| {
            stated_in(name, kind).is_some_and(|unit| unit.len() < name.len() && Unit::named(unit).is_some())
        },
    )
}

fn are_distinct(columns: &Columns, cells: &[Cow<'_, str>]) -> bool {
    columns.read.windows(2).any(|pair| pair[0].cell(cells) != pair[1].cell(cells))
}
