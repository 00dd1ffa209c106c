//! JSON: a row is an object or an array, and a field is a name, a place or a path (RFC 9535) within it.

use std::borrow::Cow;

use serde_json::Value;
use serde_json::value::RawValue;
use tidewatch_proof::redact::quoted;

use super::declaration::{Declaration, Field, Format, Role, Selector};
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
        Some(Ok(Some(rows))) => rows,
        Some(Ok(None)) => {
            return pass.refuse(BadInput::Form("it has no rows where `rows` says".into()), text);
        }
        Some(Err(error)) => return pass.refuse(BadInput::Form(error.to_string()), text),
        None if declaration.format.is_none() && items(document).is_some_and(|rows| rows.is_empty()) => {
            return pass.refuse(BadInput::Form("it has no rows".into()), text);
        }
        None => {
            let rows =
                items(document).filter(|rows| rows.iter().all(|row| row.get().starts_with(['{', '['])));
            rows.unwrap_or(vec![document]).into_iter().map(|row| (None, Cow::Borrowed(row))).collect()
        }
    };
    let mut dated = Vec::new();
    for (name, row) in &rows {
        match cells(declaration, name.as_deref(), row) {
            Ok(all) => {
                // What is kept of a row must be short, and have its time.
                let is_whole = all.len() == 1 && !declaration.fields.iter().any(|it| it.from.is_row_name());
                for cells in all {
                    let texts = || Vec::from_iter(cells.iter().map(|cell| &*cell.text)).join(" ");
                    let origin = if is_whole { Origin::Other(row) } else { Origin::Made(texts().into()) };
                    dated.extend(pass.date(cells, origin));
                }
            }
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

/// The cells of one row, or of several if its time is an array.
fn cells(
    declaration: &Declaration,
    name: Option<&str>,
    row: &RawValue,
) -> Result<Vec<Vec<Cell<'static>>>, String> {
    let row = serde_json::from_str(row.get()).map_err(|error| error.to_string())?;
    if declaration.fields.is_empty() {
        own_cells(declaration, &row).map(|cells| vec![cells])
    } else {
        declared_cells(declaration, &name.into(), &row)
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

fn declared_cells(
    declaration: &Declaration,
    name: &Value,
    row: &Value,
) -> Result<Vec<Vec<Cell<'static>>>, String> {
    let mut found = Vec::new();
    for field in &declaration.fields {
        let value = match &field.from {
            from if from.is_row_name() => Some(name),
            Selector::Place(place) => row.get(usize::from(*place)),
            Selector::Name(name) => row.get(name),
            Selector::Path(text, path) => path.query(row).at_most_one().map_err(|_| {
                let fix = "declare `rows`, narrow the path, or end it at the array of a whole column";
                format!("{} finds several values in one row: {fix}", quoted(text))
            })?,
        };
        found.extend(value.map(|value| (field, value)));
    }
    let Some(times) =
        found.iter().find_map(|(field, value)| value.as_array().filter(|_| field.role == Role::Time))
    else {
        return Ok(vec![found.iter().map(|(field, value)| cell(declaration, field.role, value)).collect()]);
    };
    // One series, zone or date may stand for all rows, but one value may not.
    let fits = |(field, value): &&(&Field, &Value)| {
        value.as_array().map_or(field.role.kind().is_none(), |column| column.len() == times.len())
    };
    if let Some((field, _)) = found.iter().find(|it| !fits(it)) {
        return Err(format!("{} is no array as long as that of the times", field.from));
    }
    let nth = |nth| {
        found.iter().map(move |(field, value)| cell(declaration, field.role, value.get(nth).unwrap_or(value)))
    };
    Ok((0..times.len()).map(|at: usize| nth(at).collect()).collect())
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
