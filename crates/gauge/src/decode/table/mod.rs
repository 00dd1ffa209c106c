//! CSV and TOA5: a line is a row, and the declaration or a header says what its cells hold.

mod cells;
mod header;
mod titles;

use std::borrow::Cow;
use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use tidewatch_proof::Kind;

use self::cells::split;
pub(super) use self::header::read_comment;
pub(super) use self::titles::Titles;
use super::columns::{Columns, width};
use super::declaration::{Declaration, Mark};
use super::field::ONE_OF_A_KIND;
use super::field::Role;
use super::name::{self, Name};
use super::number::number;
use super::row::{Cell, Origin};
use super::unit::Unit;
use super::{BadInput, Pass, digest, marks, unit_field};

/// So many tables of one file have their widths remembered.
const TABLES_MAX: usize = 4;

/// What the lines so far have shown of a table.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Table {
    header: Header,
    stage: Stage,
    /// The header's.
    separator: Option<u8>,
    /// That of the first number that could be read in one way only.
    mark: Option<Mark>,
    /// Of the last header, if it stood in a comment or had names that nobody has declared. Otherwise 0.
    names_digest: u32,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
enum Header {
    #[default]
    Absent,
    Read(Columns),
    /// One has come that cannot be followed.
    Unknown,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Stage {
    /// This input has had neither a header nor a row.
    #[default]
    Head,
    UnderNames,
    UnderUnits,
    Rows,
}

pub(super) fn read(pass: &mut Pass<'_>, line: &str) {
    // Spreadsheets write this above a table.
    if let Some(&[separator]) = line.strip_prefix("sep=").map(str::as_bytes) {
        pass.state.table.separator = Some(separator);
        return;
    }
    let declaration = pass.declaration;
    let separator = pass.state.table.separator(declaration);
    let cells = split(line, separator);
    if width(&cells) == 0 {
        return;
    }
    let is_own_form = declaration.fields.is_empty();
    let origin =
        if is_own_form && separator == b',' { Origin::Replayable(line) } else { Origin::Other(&line) };
    let outcome = if line.matches('\0').count() * 3 > line.len() {
        Err("it is full of zero bytes: if it is UTF-16, declare its `encoding`".into())
    } else if is_own_form && cells[..width(&cells)].iter().all(|cell| cell.contains('=')) {
        named_cells(&cells).map(|cells| pass.take_row(cells, origin.clone()))
    } else if header::read(pass, line, &cells) {
        Ok(())
    } else {
        read_row(pass, line, &cells, origin.clone())
    };
    if let Err(why) = outcome {
        pass.set_aside(vec![BadInput::Form(why)], origin);
    }
}

/// As in `level=1.25,rain=0.2`.
fn named_cells<'a>(cells: &'a [Cow<'_, str>]) -> Result<Vec<Cell<'a>>, String> {
    let named = cells.iter().filter_map(|cell| cell.split_once('='));
    let named = named.map(|(name, text)| Ok(Cell::new(Role::named(name)?, text.trim())));
    let cells = named.collect::<Result<Vec<_>, String>>()?;
    // A row that is given again from the skipped ones has the time at which it came in front of its own.
    let times = cells.iter().filter(|cell| cell.role == Role::Time).count();
    let mut kinds = BTreeSet::new();
    if times > 1 + usize::from(cells[0].role == Role::Time)
        || cells.iter().any(|cell| cell.text.contains('='))
    {
        return Err("it seems to be two rows that have run together".into());
    }
    if !cells.iter().filter_map(|cell| cell.role.kind()).all(|kind| kinds.insert(kind)) {
        return Err(format!("it may be two rows that have run together, and {ONE_OF_A_KIND}"));
    }
    Ok(cells)
}

fn read_row(
    pass: &mut Pass<'_>,
    line: &str,
    cells: &[Cow<'_, str>],
    origin: Origin<'_>,
) -> Result<(), String> {
    let declaration = pass.declaration;
    let columns = match by_topic(pass)? {
        Some(columns) => columns,
        None => {
            pass.state.table.columns(declaration).ok_or_else(|| without_header(declaration))?.into_owned()
        }
    };
    // Split at its comma, `1,5;0` would begin with a good value.
    if declaration.separator.is_none()
        && columns.read.iter().any(|column| column.cell(cells).contains([';', '\t']))
    {
        return Err("it has a semicolon or a tab within a cell: declare the `separator`".into());
    }
    if line.matches('"').count() % 2 == 1
        && columns.read.iter().any(|it| usize::from(it.place) + 1 >= cells.len())
    {
        return Err(
            "it has a quote that is not closed, so it is cut short or has a line break in a cell".into()
        );
    }
    match (columns.check_width(cells), &pass.state.table.header) {
        (Ok(()), _) => {}
        (Err(_), _) if is_of_other_table(pass, &columns, cells) => return Ok(()),
        (Err(why), Header::Absent) if declaration.fields.is_empty() => {
            let has_own_name = cells.iter().any(|cell| Role::named(cell).is_ok());
            let why = Columns::by_own_names(cells).err().filter(|_| has_own_name).unwrap_or(why);
            return Err(format!("{why}: say what they hold, with --columns or a declaration"));
        }
        (Err(why), _) => return Err(why),
    }
    check_growth(pass, &columns, cells)?;
    if cells.len() == pass.state.added.wider_comment as usize && columns.width < Some(cells.len() as u32) {
        return Err("it is as wide as a comment before it, which may be another header".into());
    }
    let (table, titles) = (&mut pass.state.table, &mut pass.state.added.titles);
    table.stage = Stage::Rows;
    titles.note_row();
    let kinds = Vec::from_iter(columns.read.iter().filter_map(|column| column.role.kind()));
    let row = columns.read.iter().map(|column| {
        let text = column.cell(cells);
        let has_decimal_comma =
            column.role.kind().is_some() && table.mark_of(declaration, text) == Mark::Comma;
        let unit_field = column.role.kind().and_then(|kind| {
            let in_title = || titles.unit_of(declaration, kind, &kinds).filter(|_| column.unit.is_none());
            unit_field::in_table(declaration, cells, (kind, column.place.into()), &kinds)
                .or_else(in_title)
                .map(Unit::name)
        });
        Cell { unit: column.unit.as_deref(), unit_field, has_decimal_comma, ..Cell::new(column.role, text) }
    });
    let row = Vec::from_iter(row);
    if let Some(place) = place_of_mark(pass, &columns, cells).filter(|_| pass.is_wanted(None, &row)) {
        return Err(marks::refusal(&format!("column {}", place + 1)));
    }
    pass.names = names(pass, &columns, cells);
    let has_numbers = matches!(pass.state.table.header, Header::Read(_)) && pass.has_amounts();
    let number = pass.state.added.frame_column.and_then(|place| cells.get(usize::from(place)));
    pass.frame = number.filter(|it| has_numbers && !it.is_empty()).map(ToString::to_string);
    pass.take_row(row, origin);
    Ok(())
}

/// What names a row's station, in the cells that the declaration does not read and above the header.
fn names(pass: &Pass<'_>, columns: &Columns, cells: &[Cow<'_, str>]) -> Vec<Name> {
    let (added, has_header) = (&pass.state.added, matches!(pass.state.table.header, Header::Read(_)));
    let is_unread = |place| has_header && columns.read.iter().all(|column| column.place != place);
    let naming = added.naming_columns.iter().filter(|it| is_unread(it.0));
    let in_cells = naming.filter_map(|&(place, label)| Name::new(label, cells.get(usize::from(place))?));
    let mut names = Vec::from_iter(in_cells.chain(Name::new(name::TOA5, &added.toa5_station)));
    for (place, cell) in (0..u16::MAX).zip(cells) {
        let is_known = columns.read.iter().any(|it| it.place == place)
            || has_header && added.naming_columns.iter().any(|it| it.0 == place);
        let label = added.column_labels.get(usize::from(place)).copied().filter(|_| has_header);
        let is_remark = |it: &String| Some(name::column_label(it)) == label || it.parse() == Ok(place + 1);
        if !is_known && label != Some(0) && !pass.declaration.remarks.0.iter().any(is_remark) {
            names.extend(Name::possible(label.map_or(u32::from(place) << 16, u32::from), cell));
        }
    }
    names
}

/// The cell that says that its row is no measurement. One that the declaration reads is the owner's to judge.
fn place_of_mark(pass: &Pass<'_>, columns: &Columns, cells: &[Cow<'_, str>]) -> Option<usize> {
    let has_header = matches!(pass.state.table.header, Header::Read(_));
    let name = |place: usize| {
        let mut names = marks::TELLING.into_iter().zip(pass.state.added.telling_columns);
        names.find(|(_, bits)| has_header && place < 64 && bits >> place & 1 == 1).map_or("", |it| it.0)
    };
    let is_read = |place| columns.read.iter().any(|column| usize::from(column.place) == place);
    (0..cells.len()).find(|&place| marks::is_mark(name(place), &cells[place]) && !is_read(place))
}

/// Where no header gives the width, the row before does. A logger that lost its power within a row's last value
/// writes the next row straight behind it, and the digits of the two then look like one number.
fn check_growth(pass: &mut Pass<'_>, columns: &Columns, cells: &[Cow<'_, str>]) -> Result<(), String> {
    let last = swap_width(pass, columns, cells) as usize;
    let is_one_table = columns.width.is_none() && pass.record.topic.is_none();
    let ended_in_value = columns.read.iter().any(|column| usize::from(column.place) + 1 == last);
    if is_one_table && ended_in_value && cells.iter().skip(last).any(|cell| number(cell).is_some()) {
        return Err(format!(
            "it has {} cells, and the row before it {last}, so it may be two rows run together",
            cells.len()
        ));
    }
    Ok(())
}

/// Notes a row's width, and gives that of the last row with the same texts for `only`, or 0.
fn swap_width(pass: &mut Pass<'_>, columns: &Columns, cells: &[Cow<'_, str>]) -> u32 {
    let last = std::mem::replace(&mut pass.state.last_width, cells.len() as u32);
    let texts = conditions(columns, cells);
    if texts.is_empty() {
        return last;
    }
    let mut kinds = columns.read.iter().filter_map(|it| it.role.kind());
    if !pass.is_wanted(None, &texts) || !kinds.any(|kind| pass.is_wanted(Some(kind), &texts)) {
        return 0;
    }
    let table = digest(&Vec::from_iter(texts.iter().map(|it| it.text.as_bytes()))) as u32;
    let widths = &mut pass.state.added.widths;
    let last = widths.extract_if(.., |it| it.0 == table).last().map_or(0, |it| it.1);
    widths.truncate(TABLES_MAX - 1);
    widths.insert(0, (table, cells.len() as u32));
    last
}

fn conditions<'a>(columns: &Columns, cells: &'a [Cow<'_, str>]) -> Vec<Cell<'a>> {
    let conditions = columns.read.iter().filter(|column| matches!(column.role, Role::Condition(_)));
    conditions.map(|column| Cell::new(column.role, column.cell(cells))).collect()
}

/// Some loggers write several tables to one file, each with its own width, and begin each row with its table's number.
fn is_of_other_table(pass: &Pass<'_>, columns: &Columns, cells: &[Cow<'_, str>]) -> bool {
    let is_named_first =
        columns.read.iter().all(|it| it.place == 0 || !matches!(it.role, Role::Condition(_)));
    cells.len() > 1 && is_named_first && !pass.is_wanted(None, &conditions(columns, cells))
}

/// A topic whose last part is a kind's name is a header of one column.
fn by_topic(pass: &Pass<'_>) -> Result<Option<Columns>, String> {
    let (Some(topic), Header::Absent) = (pass.record.topic, &pass.state.table.header) else {
        return Ok(None);
    };
    let is_open = pass.record.is_topic_open;
    let role =
        Role::named(topic.rsplit('/').next().unwrap_or_default()).ok().filter(|role| role.kind().is_some());
    match &pass.declaration.columns {
        _ if !pass.declaration.fields.is_empty() => Ok(None),
        Some(columns) if !is_open || columns.width != Some(1) => Ok(None),
        None if is_open && role.is_none() => Err(
            "its topic does not end in a kind's name: say what it carries, with --columns or a declaration"
                .into(),
        ),
        _ => Ok(role.map(|role| Columns::of(&[Some(role)]))),
    }
}

fn without_header(declaration: &Declaration) -> String {
    if !header::has_names(declaration) {
        return "it is under a header that is not understood: give --columns or a declaration".into();
    }
    let names = Vec::from_iter(declaration.fields.iter().map(|field| field.from.to_string())).join(", ");
    format!(
        "no header with {names} has come before it: check those names, the `format`, `skip_lines` and `comment`"
    )
}

/// The columns that the owner has given, if they need no header.
fn declared_columns(declaration: &Declaration) -> Option<Columns> {
    let has_places = !declaration.fields.is_empty() && !header::has_names(declaration);
    declaration.columns.clone().or_else(|| has_places.then(|| Columns::by_fields(&declaration.fields, &[]).0))
}

impl Table {
    pub(super) fn begin(&mut self) {
        self.stage = Stage::Head;
    }

    pub(super) fn is_under_names(&self) -> bool {
        self.stage == Stage::UnderNames
    }

    /// Whether this comment is the header that holds.
    pub(super) fn is_header(&self, declaration: &Declaration, comment: &str) -> bool {
        let names = comment.trim_start().strip_prefix(&declaration.comment);
        names.is_some_and(|names| digest(&[names.as_bytes()]) as u32 == self.names_digest)
    }

    /// The input begins with something that is no table.
    pub(super) fn doubt_at_head(&mut self) {
        if self.stage == Stage::Head {
            self.header = Header::Unknown;
        }
    }

    /// Takes over the header that a gauge of 0.1.0 had read.
    pub(super) fn adopt(&mut self, old: serde_json::Value) {
        #[derive(Deserialize)]
        enum OldColumn {
            Time,
            Ignored,
            Value(Kind),
        }
        if old["basis"] != "Input" {
            return;
        }
        let Ok(cells) = Vec::<OldColumn>::deserialize(&old["cells"]) else { return };
        let names = cells.into_iter().map(|cell| match cell {
            OldColumn::Time => "time".into(),
            OldColumn::Ignored => "-".into(),
            OldColumn::Value(kind) => kind.to_string().into(),
        });
        self.header = Columns::by_own_names(&Vec::from_iter(names)).map_or(Header::Unknown, Header::Read);
        self.stage = Stage::Rows;
    }

    /// Whether the line would give a wrong value if it had lost its beginning.
    pub(super) fn may_be_tail(&self, declaration: &Declaration, line: &str, last_width: u32) -> bool {
        let cells = split(line.trim_end_matches(['\n', '\r']), self.separator(declaration));
        let Some(columns) = self.columns(declaration).filter(|_| width(&cells) > 0) else { return false };
        let is_anchored = columns.width.is_some() || columns.read.iter().any(|it| it.role.kind().is_none());
        if !is_anchored && cells.len() != last_width as usize {
            return true;
        }
        columns.read.iter().filter(|column| column.place == 0).any(|column| match column.role {
            Role::Value(_) => cells[0].is_empty() || number(&cells[0].replace(',', ".")).is_some(),
            // Seconds since 1970 have had ten digits since 2001, and `3/11/2026` may have been the 13th.
            Role::Time => match number(&cells[0]) {
                Some(seconds) => seconds < 1_000_000_000.into(),
                None => cells[0].find(|letter: char| !letter.is_ascii_digit()) == Some(1),
            },
            Role::Zone | Role::Condition(_) => true,
        })
    }

    /// Whether the line has all its cells, and nothing in the last could change what is read from the others.
    pub(super) fn ends_unread(&self, declaration: &Declaration, line: &str) -> bool {
        let cells = split(line, self.separator(declaration));
        let is_unread = |columns: &Columns| {
            columns.width == Some(cells.len() as u32)
                && columns.read.iter().all(|column| usize::from(column.place) + 1 < cells.len())
        };
        !line.contains('=')
            && cells.last().is_some_and(|last| Unit::named(last).is_none())
            && self.columns(declaration).is_some_and(|columns| is_unread(&columns))
    }

    fn separator(&self, declaration: &Declaration) -> u8 {
        declaration.separator.or(self.separator).unwrap_or(if declaration.has_decimal_comma() {
            b';'
        } else {
            b','
        })
    }

    fn columns(&self, declaration: &Declaration) -> Option<Cow<'_, Columns>> {
        match &self.header {
            Header::Read(columns) => Some(Cow::Borrowed(columns)),
            Header::Absent if !header::has_names(declaration) => {
                let level = || Columns::of(&[Some(Role::Value(Kind::LEVEL))]);
                Some(Cow::Owned(declared_columns(declaration).unwrap_or_else(level)))
            }
            Header::Absent | Header::Unknown => None,
        }
    }

    /// Whether a number stands where a value should, as it does in no line of names or units.
    fn has_number(&self, declaration: &Declaration, cells: &[Cow<'_, str>]) -> bool {
        self.columns(declaration).is_some_and(|columns| {
            columns
                .read
                .iter()
                .any(|column| column.role.kind().is_some() && number(column.cell(cells)).is_some())
        })
    }

    /// The decimal mark by which to read a value. Unless it is declared, the first value that has one settles it for
    /// the table. `1,234` settles it only between semicolons, which are used because the comma is taken.
    fn mark_of(&mut self, declaration: &Declaration, text: &str) -> Mark {
        if let Some(mark) = declaration.decimal.or(self.mark) {
            return mark;
        }
        let separator = self.separator(declaration);
        if separator != b',' && number(&text.replace(',', ".")).is_some() {
            self.mark = match text.trim_start_matches(['-', '+']).split_once(',') {
                Some((whole, part)) => {
                    (separator == b';' || part.len() != 3 || whole == "0").then_some(Mark::Comma)
                }
                None => text.contains('.').then_some(Mark::Point),
            };
        }
        self.mark.unwrap_or(Mark::Point)
    }
}
