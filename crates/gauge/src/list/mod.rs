//! A station list: one table of a valley's gauges, nodes and people, from which come its keys, its roster and its gauges'
//! configs. It is taken whole or not at all.

mod sheet;
mod station;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use tidewatch_proof::redact::quoted;

use self::sheet::{Mark, Row, Sheet, key_of};
use self::station::{COLUMNS, Cells, calibration, seems_to_calibrate};
pub use self::station::{Facts, Role, Station, plain_url};
use crate::settings::read_bytes;

/// To pass such a column over would sign wrong values.
const UNREAD_CALIBRATION: &str = "would change no value: title it just like `level.offset`, which is in metres, or \
                                  `rain.scale`, and give a unit in the declaration. Rename a column that means \
                                  something else";

/// A sound list.
#[derive(Debug)]
pub struct List {
    /// Its rows, in their order.
    pub stations: Vec<Station>,
    /// The titles of the columns that mean nothing here. One may be misspelt.
    pub unread: Vec<String>,
}

/// All that is wrong with a list, each with its line.
#[derive(Debug, Default, PartialEq)]
pub struct Faults(Vec<(usize, String)>);

impl List {
    /// Reads a file, and names it in an error.
    pub fn load(path: &Path) -> Result<Self, String> {
        let bytes =
            read_bytes(path).map_err(|why| format!("cannot read the list {}: {why}", path.display()))?;
        Self::parse(&bytes).map_err(|faults| faults.about(path))
    }

    /// Reads CSV.
    pub fn parse(bytes: &[u8]) -> Result<Self, Faults> {
        let Sheet { header, rows, separator } = Sheet::read(bytes)?;
        let (mut faults, keys) = (Faults::default(), Vec::from_iter(header.cells.iter().map(key_of)));
        let is_read = |key: &str| COLUMNS.contains(&key) || calibration(key).is_some();
        for (_, key) in keys.iter().enumerate().filter(|(at, key)| is_read(key) && keys[..*at].contains(key))
        {
            faults.add(header.line, format!("two columns mean `{key}`"));
        }
        let unread = header.cells.iter().zip(&keys).filter(|(_, key)| !key.is_empty() && !is_read(key));
        for (title, _) in unread.clone().filter(|(_, key)| seems_to_calibrate(key)) {
            faults.add(header.line, format!("{} {UNREAD_CALIBRATION}", quoted(title)));
        }
        if let Some(why) = misshapen(&header, keys.len()) {
            faults.add(header.line, why);
        } else if rows.is_empty() {
            faults.add(header.line, "no row follows the header");
        }
        let is_number =
            |key: &str| ["km", "latitude", "longitude"].contains(&key) || calibration(key).is_some();
        let numbers = rows.iter().flat_map(|row| texts(&keys, row)).filter(|(key, _)| is_number(key));
        let (mark, mut stations) = (Mark::of(numbers.map(|(_, text)| text), separator), Vec::new());
        for row in &rows {
            let station = match misshapen(row, keys.len()) {
                Some(why) => Err(vec![why]),
                None => Station::read(row.line, Cells { texts: texts(&keys, row), faults: Vec::new() }, mark),
            };
            match station {
                Ok(station) => stations.push(station),
                Err(all) => all.into_iter().for_each(|why| faults.add(row.line, why)),
            }
        }
        find_twins(&stations, &mut faults);
        let is_filled =
            |at: &usize| rows.iter().any(|row| row.cells.get(*at).is_some_and(|it| !it.is_empty()));
        let untitled = (0..keys.len()).filter(|at| keys[*at].is_empty()).filter(is_filled);
        let untitled = untitled.map(|at| format!("column {}, which has no title", at + 1));
        faults.or(Self { stations, unread: unread.map(|(title, _)| title.into()).chain(untitled).collect() })
    }

    /// The rows of one machine, or with `None` the gauges that name no machine. It fails if there are none.
    pub fn of_machine(&self, machine: Option<&str>) -> Result<Vec<&Station>, String> {
        let is_there =
            |it: &&Station| it.machine.as_deref().map(str::to_lowercase) == machine.map(str::to_lowercase);
        let found = Vec::from_iter(self.stations.iter().filter(is_there));
        match machine {
            _ if !found.is_empty() => Ok(found),
            Some(machine) => Err(format!("no row of the list has the machine {}", quoted(machine))),
            None => Err("every row of the list has a machine, so say which one this is".into()),
        }
    }
}

fn texts<'a>(keys: &'a [String], row: &'a Row) -> BTreeMap<&'a str, &'a str> {
    keys.iter().map(String::as_str).zip(&row.cells).filter(|(_, text)| !text.is_empty()).collect()
}

fn misshapen(row: &Row, columns: usize) -> Option<String> {
    if row.is_unclosed {
        return Some("a quotation mark is not closed".into());
    }
    let (cells, cure) = (row.cells.len(), "put quotation marks around a cell that holds the separator");
    (cells > columns).then(|| format!("it has {cells} cells, and the header {columns}: {cure}"))
}

/// Names that differ only in their case would share a key's file on some disks.
fn find_twins(stations: &[Station], faults: &mut Faults) {
    let mut firsts = BTreeMap::new();
    for station in stations {
        let role = if station.role == Role::Officer { Role::Gauge } else { station.role };
        let own = [
            ("name", Some(station.name.clone())),
            ("address", station.address.map(|it| it.to_string())),
            ("url", station.url.clone()),
            // A machine has one `node.key` and one `holder.key`.
            ("machine", station.machine.clone().filter(|_| role != Role::Gauge)),
            ("device", station.device.as_ref().map(|it| format!("{:?} {it}", station.machine))),
        ];
        for (what, text) in own.into_iter().filter_map(|(what, text)| Some((what, text?.to_lowercase()))) {
            let first = *firsts.entry((role, what, text)).or_insert(station.line);
            if first != station.line {
                faults.add(station.line, format!("it has the same `{what}` as line {first}"));
            }
        }
    }
}

impl Faults {
    fn of(line: usize, why: &str) -> Self {
        Self(vec![(line, why.into())])
    }

    /// Notes one more.
    pub fn add(&mut self, line: usize, why: impl Into<String>) {
        self.0.push((line, why.into()));
    }

    /// The value, unless there are any.
    pub fn or<T>(mut self, value: T) -> Result<T, Self> {
        self.0.sort_by_key(|(line, _)| *line);
        if self.0.is_empty() { Ok(value) } else { Err(self) }
    }

    /// As a message about the list's file.
    pub fn about(&self, path: &Path) -> String {
        format!("the list {} cannot be used:{self}", path.display())
    }
}

impl fmt::Display for Faults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(line, why)| write!(f, "\n  line {line}: {why}"))
    }
}
