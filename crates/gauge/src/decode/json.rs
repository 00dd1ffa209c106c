//! JSON: a row is an object or an array, and a field is a name, a place or a path (RFC 9535) within it.

use std::borrow::Cow;

use serde_json::Value;
use serde_json::value::RawValue;
use tidewatch_proof::redact::quoted;

use super::declaration::{Declaration, Format, Role, Selector};
use super::json_rows::items;
use super::row::{Cell, Origin};
use super::{BadInput, Pass, senml};

pub(super) fn read(pass: &mut Pass<'_>, text: &str) {
    let declaration = pass.declaration;
    let document: &RawValue = match serde_json::from_str(text) {
        Ok(document) => document,
        Err(error) => {
            if matches!(text, "[" | "{") && declaration.columns.is_none() {
                // The lines of a broken document follow one by one, and a number among them is no level.
                pass.state.table.doubt_at_head();
            }
            return pass.refuse(
                BadInput::Form(format!("it is not JSON, or begins a broken document: {error}")),
                text,
            );
        }
    };
    if declaration.format.map_or_else(|| senml::is_pack(document), |format| format == Format::Senml) {
        return senml::read(pass, document);
    }
    let rows = match declaration.rows.as_ref().map(|path| path.find(document)) {
        Some(Ok(rows)) => rows,
        Some(Err(error)) => return pass.refuse(BadInput::Form(error.to_string()), text),
        None => {
            let rows =
                items(document).filter(|rows| rows.iter().all(|row| row.get().starts_with(['{', '['])));
            rows.unwrap_or(vec![document]).into_iter().map(Cow::Borrowed).collect()
        }
    };
    if rows.is_empty() {
        return pass.refuse(BadInput::Form("it has no rows, or none where `rows` says".into()), text);
    }
    let mut dated = Vec::new();
    for row in &rows {
        match cells(declaration, row) {
            Ok(cells) => dated.extend(pass.date(cells, Origin::Other(row))),
            Err(why) => pass.set_aside(vec![BadInput::Form(why)], Origin::Other(row)),
        }
    }
    // Many services give the newest row first.
    dated.sort_by_key(|row| row.time_ms);
    for row in dated {
        if row.values.is_empty() {
            pass.set_aside(vec![BadInput::Form("it has none of the gauge's values".into())], row.origin);
        } else {
            pass.measure(&row, pass.record.now_ms);
        }
    }
}

fn cells(declaration: &Declaration, row: &RawValue) -> Result<Vec<Cell<'static>>, String> {
    let row = serde_json::from_str(row.get()).map_err(|error| error.to_string())?;
    if declaration.fields.is_empty() {
        own_cells(declaration, &row)
    } else {
        declared_cells(declaration, &row)
    }
}

/// An object whose names are `time` and the kinds'. Any other may be a unit, a series or the time, so it is passed
/// over only if the owner has listed the names that count.
fn own_cells(declaration: &Declaration, row: &Value) -> Result<Vec<Cell<'static>>, String> {
    let object = row.as_object().ok_or("it is no JSON object: declare where its values are")?;
    let listed = declaration.columns.as_ref();
    let mut cells = Vec::new();
    for (name, value) in object {
        match (Role::named(name), listed) {
            (Ok(role), _) if listed.is_none_or(|listed| listed.has(role)) || role == Role::Time => {
                cells.push(cell(declaration, role, value));
            }
            (Err(why), None) => {
                return Err(format!("{why}; or list the names to take in --columns, or declare them"));
            }
            _ => {}
        }
    }
    if listed.is_some_and(|listed| listed.has(Role::Time)) {
        cells.insert(0, Cell::new(Role::Time, ""));
    }
    Ok(cells)
}

fn declared_cells(declaration: &Declaration, row: &Value) -> Result<Vec<Cell<'static>>, String> {
    let mut cells = Vec::new();
    for field in &declaration.fields {
        let value = match &field.from {
            Selector::Place(place) => row.get(usize::from(*place)),
            Selector::Name(name) => row.get(name),
            Selector::Path(text, path) => path.query(row).at_most_one().map_err(|_| {
                format!(
                    "{} finds several values in one row: declare `rows`, or narrow the path",
                    quoted(text)
                )
            })?,
        };
        cells.extend(value.map(|value| cell(declaration, field.role, value)));
    }
    Ok(cells)
}

fn cell(declaration: &Declaration, role: Role, value: &Value) -> Cell<'static> {
    match value {
        Value::Null => Cell::new(role, ""),
        Value::String(text) => Cell {
            has_decimal_comma: declaration.has_decimal_comma(),
            ..Cell::new(role, text.trim().to_owned())
        },
        other => Cell::new(role, other.to_string()),
    }
}
