//! A line of JSON that describes the lines behind it, as `{"units":{"level":"ft"}}` does.

use serde_json::Value;
use serde_json::value::RawValue;
use tidewatch_proof::Kind;

use super::field::{Role, Selector};
use super::row::Cell;
use super::unit::Unit;
use super::{Pass, unit_field};

/// Takes the units of a line that has no value. With a time, or with a number where rows have no times, it is
/// another instrument's row.
pub(super) fn note_units(pass: &mut Pass<'_>, line: &RawValue) {
    if !unit_field::says_unit(line.get()) {
        return;
    }
    let Ok(line @ Value::Object(_)) = &serde_json::from_str::<Value>(line.get()) else { return };
    let declaration = pass.declaration;
    let mut fields = Vec::from_iter(declaration.fields.iter().map(|it| (it.role, it.from.clone())));
    if fields.is_empty() {
        let kinds = (0..=u8::MAX).map(Kind).filter_map(|kind| Some((Role::Value(kind), kind.name()?)));
        fields.extend(kinds.map(|(role, name)| (role, Selector::Name(name.into()))));
    }
    let is_there = |from: &Selector| match from {
        Selector::Place(_) => false,
        Selector::Name(name) => line.get(name).is_some(),
        Selector::Path(_, path) => !path.query(line).is_empty(),
    };
    let is_dated = fields.iter().any(|(role, _)| *role == Role::Time);
    if fields.iter().any(|(role, from)| (*role == Role::Time || role.kind().is_some()) && is_there(from))
        || !is_dated && line.as_object().is_some_and(|it| it.values().any(Value::is_number))
    {
        return;
    }
    let kinds = Vec::from_iter(fields.iter().filter_map(|(role, _)| role.kind()));
    let stated = unit_field::beside(line, "", true);
    for (role, from) in &fields {
        let Some(kind) = role.kind().filter(|&kind| Unit::of(kind).is_some()) else { continue };
        let name = match from {
            Selector::Name(name) | Selector::Path(name, _) => name.rsplit('.').next().unwrap_or_default(),
            Selector::Place(_) => "",
        };
        let unit =
            unit_field::in_objects(declaration, [&stated[..]].into_iter(), (kind, (name, None)), &kinds);
        pass.state.added.head_units.extend(unit.map(|unit| (kind, unit.name().into())));
    }
}

/// Gives them to the values that state none of their own.
pub(super) fn lend_units(pass: &Pass<'_>, cells: &mut [Cell<'_>]) {
    for cell in cells.iter_mut().filter(|cell| cell.unit.is_none() && cell.unit_field.is_none()) {
        let name = cell.role.kind().and_then(|kind| pass.state.added.head_units.get(&kind));
        cell.unit_field = name.and_then(|name| Unit::named(name)).map(Unit::name);
    }
}
