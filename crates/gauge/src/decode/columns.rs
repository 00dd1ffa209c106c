//! Which cell of a row holds what, and the three ways to learn it: the gauge's own names, declared names and places.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Kind, Reading};

use super::field::{FIELDS_MAX, Field, ONE_OF_A_KIND, Role, Selector};
use super::texts::Texts;
use super::time::offset_in;
use super::unit::{bare_name, stated_in};

/// No known unit is longer. It bounds the decoder's state.
const UNIT_BYTES_MAX: usize = 13;

/// What each cell of a row holds, written like a header: `time,level,-,rain`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Deserialize)]
#[serde(try_from = "Texts")]
pub struct Columns {
    /// How many cells a row has, if that is known.
    pub(super) width: Option<u32>,
    /// Those that are read.
    pub(super) read: Vec<Column>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Column {
    pub(super) place: u16,
    pub(super) role: Role,
    /// The unit that the header states, or the zone for a time.
    pub(super) unit: Option<String>,
}

impl Column {
    pub(super) fn cell<'a>(&self, cells: &'a [Cow<'_, str>]) -> &'a str {
        cells.get(usize::from(self.place)).map_or("", |cell| cell)
    }

    pub(super) fn state_unit(&mut self, unit: Option<&str>) {
        if let Some(unit) = unit.map(str::trim).filter(|unit| !unit.is_empty() && self.role.kind().is_some())
        {
            self.unit = Some(unit[..unit.floor_char_boundary(UNIT_BYTES_MAX)].into());
        }
    }
}

impl Columns {
    pub(super) fn of(roles: &[Option<Role>]) -> Self {
        let read = (0..=u16::MAX)
            .zip(roles)
            .filter_map(|(place, role)| Some(Column { place, role: (*role)?, unit: None }));
        Self { width: Some(roles.len() as u32), read: read.collect() }
    }

    /// From a header in the gauge's own names, each of which may have a unit in brackets.
    pub(super) fn by_own_names(names: &[Cow<'_, str>]) -> Result<Self, String> {
        let role = |name: &Cow<'_, str>| match name.trim() {
            "-" => Ok(None),
            name if name.ends_with([')', ']'])
                && name.matches(['(', '[']).count() == 1
                && !name.contains(',') =>
            {
                Role::named(bare_name(name)).map(Some)
            }
            name => Role::named(name).map(Some),
        };
        let mut columns = Self::of(&names.iter().map(role).collect::<Result<Vec<_>, _>>()?);
        let values = columns.read.iter().filter_map(|column| column.role.kind()).count();
        if columns.read.is_empty() || values > Reading::MEASUREMENTS_MAX || columns.read.len() > FIELDS_MAX {
            return Err(format!("a reading holds 1 to 16 measurements, not {values}"));
        }
        columns.take_units(names);
        Ok(columns)
    }

    /// Finds the declared fields in a header. It also gives those that it lacks, or has twice.
    pub(super) fn by_fields<'a>(fields: &'a [Field], names: &[Cow<'_, str>]) -> (Self, Vec<&'a Field>) {
        let (mut read, mut lacking) = (Vec::new(), Vec::new());
        for field in fields {
            match place_of(&field.from, names) {
                Some(place) => read.push(Column { place, role: field.role, unit: None }),
                None => lacking.push(field),
            }
        }
        let mut columns = Self { width: (!names.is_empty()).then(|| width(names) as u32), read };
        columns.take_units(names);
        (columns, lacking)
    }

    pub(super) fn take_units(&mut self, names: &[Cow<'_, str>]) {
        for column in &mut self.read {
            column.state_unit(column.role.kind().and_then(|kind| stated_in(column.cell(names), kind)));
        }
        self.take_zone(names);
    }

    /// The first column of the time keeps the offset that any of them has over it.
    pub(super) fn take_zone(&mut self, names: &[Cow<'_, str>]) {
        let is_time = |column: &Column| column.role == Role::Time;
        let offset = self.read.iter().filter(|it| is_time(it)).find_map(|it| offset_in(it.cell(names)));
        if let Some((column, offset)) = self.read.iter_mut().find(|it| is_time(it)).zip(offset) {
            column.unit = Some(format!("UTC{offset}"));
        }
    }

    pub(super) fn has(&self, role: Role) -> bool {
        self.read.iter().any(|column| column.role == role)
    }

    /// Refuses a row with more cells or fewer, in which any may have moved to another's place.
    pub(super) fn check_width(&self, cells: &[Cow<'_, str>]) -> Result<(), String> {
        let last_read = || self.read.iter().map(|column| usize::from(column.place) + 1).max().unwrap_or(0);
        let least = self.width.map_or_else(last_read, |width| width as usize);
        if cells.len() >= least && (self.width.is_none() || width(cells) <= least) {
            return Ok(());
        }
        Err(format!("it has {} cells, for {least} columns", cells.len()))
    }

    /// Refuses a header that has one kind's name over the column of another, as `Rainfall` over levels.
    pub(super) fn check_kinds(&self, names: &[Cow<'_, str>]) -> Result<(), String> {
        for column in &self.read {
            let Some(own) = column.role.kind().and_then(Kind::name) else { continue };
            let name = column.cell(names).to_lowercase();
            let mut kinds = (0..=u8::MAX).filter_map(|code| Kind(code).name());
            // The `Batt` of `RainGauge_Batt` says what is measured.
            if !name.contains(&own[..3]) && kinds.any(|kind| name.starts_with(kind)) {
                let name = quoted(column.cell(names));
                return Err(format!(
                    "{name} stands over the column of {own}: if that is right, declare `{own}.from`"
                ));
            }
        }
        Ok(())
    }
}

/// A name is found without its unit if it is not found whole, and in another case if it is not found in its own.
fn place_of(selector: &Selector, names: &[Cow<'_, str>]) -> Option<u16> {
    let wanted = match selector {
        Selector::Place(place) => return Some(*place),
        Selector::Name(name) | Selector::Path(name, _) => name,
    };
    let places = |(is_exact, is_whole): (bool, bool)| {
        let fits =
            |name: &str| if is_exact { name == wanted } else { name.to_lowercase() == wanted.to_lowercase() };
        let found = names.iter().map(|name| fits(if is_whole { name.trim() } else { bare_name(name) }));
        Vec::from_iter((0..=u16::MAX).zip(found).filter_map(|(place, fits)| fits.then_some(place)))
    };
    let ways = [(true, true), (true, false), (false, true), (false, false)];
    match ways.into_iter().map(places).find(|places| !places.is_empty())?[..] {
        [place] => Some(place),
        _ => None,
    }
}

impl FromStr for Columns {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let columns = Self::by_own_names(&Vec::from_iter(text.split(',').map(Cow::from)))?;
        let mut kinds = BTreeSet::new();
        let are_distinct = columns.read.iter().filter_map(|it| it.role.kind()).all(|kind| kinds.insert(kind));
        if are_distinct { Ok(columns) } else { Err(ONE_OF_A_KIND.into()) }
    }
}

impl TryFrom<Texts> for Columns {
    type Error = String;

    fn try_from(names: Texts) -> Result<Self, String> {
        names.0.join(",").parse()
    }
}

/// How many there are, without the empty ones that a spreadsheet adds at the end.
pub(super) fn width(cells: &[Cow<'_, str>]) -> usize {
    cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1)
}
