//! JSON: a row is an object or an array, and a field is a name, a place or a path (RFC 9535) within it.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use serde_json::Value;
use serde_json::value::RawValue;
use serde_json_path::PathElement;
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::declaration::{Declaration, Format, Test};
use super::field::{Field, Role, Selector};
use super::json_around::Heads;
use super::json_members::{check_names, is_read, items};
use super::json_rows::Found;
use super::row::{Cell, Dated, Origin};
use super::row_path::RowPath;
use super::unit::{Unit, stated_in};
use super::unit_field::{self, Stated};
use super::{BadInput, Pass, json_broken, json_head, json_words, marks, name, senml, sent_again};

pub(super) fn read(pass: &mut Pass<'_>, text: &str) {
    let declaration = pass.declaration;
    let mended = OnceCell::new();
    let with_words = |_| serde_json::from_str(mended.get_or_init(|| json_words::in_quotes(text)));
    let document: &RawValue = match serde_json::from_str(text).or_else(with_words) {
        Ok(document) => document,
        Err(error) => {
            if matches!(text, "[" | "{") && declaration.columns.is_none() {
                // The lines of a broken document follow one by one, and a number among them is no level.
                pass.state.table.doubt_at_head();
            }
            json_broken::note(pass, text);
            return pass.refuse(
                BadInput::Form(format!("it is not JSON, or begins a broken document: {error}")),
                text,
            );
        }
    };
    if declaration.format.map_or_else(|| senml::is_pack(document), |format| format == Format::Senml) {
        return senml::read(pass, document);
    }
    let rows = match declaration.rows.as_ref().map(|path| path.find(declaration, document)) {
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
            Vec::from_iter(rows.unwrap_or(vec![document]).into_iter().map(Found::whole))
        }
    };
    if declaration.rows.is_none()
        && let [Found { row, .. }] = &rows[..]
    {
        json_head::note_units(pass, row);
    }
    name_marked_part(pass, &rows, text);
    let (mut dated, mut counts) = (Vec::new(), BTreeMap::<u64, u32>::new());
    for Found { name, row, around, heads, list, .. } in rows.iter().filter(|it| it.mark.is_none()) {
        match cells(pass, name.as_deref(), row, around, heads) {
            Ok((all, names)) => {
                // What is kept of a row must be short, and have its time.
                let is_whole = all.len() == 1 && !declaration.fields.iter().any(|it| it.from.is_row_name());
                for mut cells in all {
                    json_head::lend_units(pass, &mut cells);
                    let texts = || Vec::from_iter(cells.iter().map(|cell| &*cell.text)).join(" ");
                    let origin = if is_whole { Origin::Other(row) } else { Origin::Made(texts().into()) };
                    pass.names.clone_from(&names);
                    let Some(mut row) = pass.date(cells, origin) else { continue };
                    // The rows under one number are no repeats of each other.
                    if let Some(frame) = row.frame.as_mut().filter(|_| heads.has_frame(declaration)) {
                        *frame +=
                            &format!(" #{}", counts.entry(*list).and_modify(|it| *it += 1).or_default());
                    }
                    dated.push((*list, row));
                }
            }
            Err(why) => pass.set_aside(vec![BadInput::Form(why)], Origin::Other(row)),
        }
    }
    measure_in_order(pass, dated, text);
}

/// Takes a document's rows, each with what tells its list from the others.
fn measure_in_order(pass: &mut Pass<'_>, mut dated: Vec<(u64, Dated<'_>)>, text: &str) {
    let declaration = pass.declaration;
    // Many services give the newest row first.
    dated.sort_by_key(|(_, row)| row.time_ms);
    if let Some(kind) = of_two_series(&dated, declaration.rows.as_ref().is_some_and(RowPath::chooses)) {
        let why = format!("it has more than one series of {kind}: narrow `rows`, or choose one with `only`");
        return pass.refuse(BadInput::Form(why), text);
    }
    for (_, row) in dated {
        if row.values.is_empty() {
            pass.set_aside(vec![BadInput::Form("it has none of the gauge's values".into())], row.origin);
        } else {
            pass.measure(&row, pass.record.now_ms);
        }
    }
}

fn name_marked_part(pass: &mut Pass<'_>, rows: &[Found<'_>], text: &str) {
    if let Some(mark) = rows.iter().find_map(|it| it.mark.as_deref()) {
        let why = format!(
            "some rows are in a part that is marked as {}: leave it out of `rows`, or name that mark in a filter there",
            quoted(mark)
        );
        pass.refuse(BadInput::Form(why), text);
    }
}

/// A kind that several lists of rows have. They may be the pages of one series, unless their times interleave, or a
/// filter was meant to choose one of them. The rows are in the order of their times.
fn of_two_series(rows: &[(u64, Dated<'_>)], is_chosen: bool) -> Option<Kind> {
    let mut spans = BTreeMap::new();
    for (list, row) in rows {
        for kind in row.values.iter().filter_map(|cell| cell.role.kind()) {
            spans.entry((kind, list)).or_insert([row.time_ms; 2])[1] = row.time_ms;
        }
    }
    let mut spans = Vec::from_iter(spans.into_iter().map(|((kind, _), span)| (kind, span)));
    spans.sort_unstable();
    let mut pairs = spans.iter().zip(spans.iter().skip(1));
    pairs.find(|(one, next)| one.0 == next.0 && (is_chosen || next.1[0] < one.1[1])).map(|(one, _)| one.0)
}

/// The cells of one row, or of several if its time is an array, and the names of its station.
fn cells(
    pass: &mut Pass<'_>,
    name: Option<&str>,
    text: &RawValue,
    around: &[Vec<Stated>],
    heads: &Heads,
) -> Result<(Vec<Vec<Cell<'static>>>, Vec<name::Name>), String> {
    let declaration = pass.declaration;
    let row = serde_json::from_str(text.get()).map_err(|error| error.to_string())?;
    check_names(text, &|name| is_read(declaration, &row, name))?;
    if let Some(mark) = mark_of_trial(declaration, &row) {
        return Err(marks::refusal(mark));
    }
    let mut names = heads.names.clone();
    name::gather(declaration, &row, &[], None, &|name| is_read(declaration, &row, name), &mut names);
    let cells = if declaration.fields.is_empty() {
        vec![own_cells(declaration, &row, around)?]
    } else {
        declared_cells(declaration, &name.into(), &row, around, heads)?
    };
    if cells.iter().flatten().all(|cell| cell.role.kind().is_none()) && sent_again::has_no_payload(&row) {
        return Ok(Default::default());
    }
    let has_frames = pass.has_amounts() || declaration.conditions.iter().any(|it| it.test == Test::Frame);
    pass.frame = (cells.len() == 1 && has_frames).then(|| sent_again::in_json(&row)).flatten();
    Ok((cells, names))
}

/// The member by which a row, or an object on the way to a value, says that it is no measurement. One that the
/// declaration reads is the owner's to judge.
fn mark_of_trial<'a>(declaration: &Declaration, row: &'a Value) -> Option<&'a str> {
    row.as_object()?.iter().find_map(|(name, value)| match value {
        Value::Object(_) if is_read(declaration, &Value::Null, name) => mark_of_trial(declaration, value),
        _ => (marks::is_marking(name, value) && !is_read(declaration, &Value::Null, name)).then_some(&**name),
    })
}

/// An object whose names are `time` and the kinds'. Any other may be a unit, a series or the time, so it is passed
/// over only if the owner has listed the names that count.
fn own_cells(
    declaration: &Declaration,
    row: &Value,
    around: &[Vec<Stated>],
) -> Result<Vec<Cell<'static>>, String> {
    let object = row.as_object().ok_or("it is no JSON object: declare where its values are")?;
    let listed = declaration.columns.as_ref();
    let kinds = Vec::from_iter(object.keys().filter_map(|name| Role::named(name).ok()?.kind()));
    let mut cells = Vec::new();
    for (name, value) in object {
        match (Role::named(name), listed) {
            (Ok(role), _) if listed.is_none_or(|listed| listed.has(role)) || role == Role::Time => {
                let from = Selector::Name(name.clone());
                let units = role.kind().map(|kind| units(declaration, (kind, &from), row, around, &kinds));
                cells.push(cell(declaration, role, value, units.unwrap_or_default()));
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
    around: &[Vec<Stated>],
    heads: &Heads,
) -> Result<Vec<Vec<Cell<'static>>>, String> {
    let kinds = Vec::from_iter(declaration.fields.iter().filter_map(|field| field.role.kind()));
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
        let units =
            field.role.kind().map(|kind| units(declaration, (kind, &field.from), row, around, &kinds));
        found
            .extend(value.or(heads.field(field.role)).map(|value| (field, value, units.unwrap_or_default())));
    }
    let Some(times) =
        found.iter().find_map(|(field, value, _)| value.as_array().filter(|_| field.role == Role::Time))
    else {
        return Ok(vec![
            found.iter().map(|(field, value, units)| cell(declaration, field.role, value, *units)).collect(),
        ]);
    };
    // One series, zone or date may stand for all rows, but one value may not.
    let fits = |(field, value, _): &&(&Field, &Value, Units)| {
        value.as_array().map_or(field.role.kind().is_none(), |column| column.len() == times.len())
    };
    if let Some((field, ..)) = found.iter().find(|it| !fits(it)) {
        return Err(format!("{} is no array as long as that of the times", field.from));
    }
    let columns = Vec::from_iter(found.iter().map(|(field, ..)| {
        let (object, name) = holder(&field.from, row)?;
        unit_field::column_beside(object, name, times.len(), kinds.len() == 1)
    }));
    let nth = |nth: usize| {
        found.iter().zip(&columns).map(move |((field, value, [in_name, beside]), column)| {
            let own = column.and_then(|units| Unit::named(units[nth].as_str()?)).map(Unit::name);
            cell(declaration, field.role, value.get(nth).unwrap_or(value), [*in_name, own.or(*beside)])
        })
    };
    Ok((0..times.len()).map(|at: usize| nth(at).collect()).collect())
}

/// The object of which a field is a member, and its name there.
fn holder<'a>(from: &'a Selector, row: &'a Value) -> Option<(&'a Value, &'a str)> {
    match from {
        Selector::Place(_) => None,
        Selector::Name(name) => Some((row, name)),
        Selector::Path(_, path) => {
            let way = path.query_located(row).into_iter().next()?.to_location();
            let PathElement::Name(name) = way.last()? else { return None };
            Some((row.pointer(way.to_json_pointer().rsplit_once('/')?.0)?, *name))
        }
    }
}

/// What a value's name says of its unit, and what another field does.
type Units = [Option<&'static str>; 2];

fn units(
    declaration: &Declaration,
    (kind, from): (Kind, &Selector),
    row: &Value,
    around: &[Vec<Stated>],
    kinds: &[Kind],
) -> Units {
    let (name, within) = match from {
        Selector::Name(name) => (&**name, vec![unit_field::beside(row, name, false)]),
        Selector::Path(_, path) => path.query_located(row).first().map_or(("", Vec::new()), |node| {
            let name = node.location().iter().rev().find_map(|step| match step {
                PathElement::Name(name) => Some(*name),
                PathElement::Index(_) => None,
            });
            (name.unwrap_or_default(), unit_field::along(row, node.location().iter(), false))
        }),
        Selector::Place(_) => ("", Vec::new()),
    };
    let in_array = || {
        let texts = row.as_array()?.iter().map(|item| item.as_str().unwrap_or_default().into());
        let Selector::Place(place) = from else { return None };
        unit_field::in_table(declaration, &Vec::from_iter(texts), (kind, usize::from(*place)), kinds)
    };
    let place = match from {
        Selector::Name(_) => None,
        Selector::Place(place) => row.as_array().map(|items| (usize::from(*place), items.len())),
        Selector::Path(_, path) => path.query_located(row).first().and_then(|node| {
            let (way, pointer) = (node.location(), node.location().to_json_pointer());
            let place = way.last()?.as_index()?;
            Some((place, row.pointer(pointer.rsplit_once('/')?.0)?.as_array()?.len()))
        }),
    };
    let objects = around.iter().chain(&within).rev().map(Vec::as_slice);
    let in_name = stated_in(name, kind).filter(|_| name.len() > 1).and_then(Unit::named);
    [
        in_name,
        in_array().or_else(|| unit_field::in_objects(declaration, objects, (kind, (name, place)), kinds)),
    ]
    .map(|unit| unit.map(Unit::name))
}

fn cell(declaration: &Declaration, role: Role, value: &Value, [unit, unit_field]: Units) -> Cell<'static> {
    let cell = match value {
        Value::Null => Cell { is_null: true, ..Cell::new(role, "") },
        Value::String(text) => Cell {
            has_decimal_comma: declaration.has_decimal_comma(),
            ..Cell::new(role, text.trim().to_owned())
        },
        other => Cell::new(role, other.to_string()),
    };
    Cell { unit, unit_field, ..cell }
}
