//! Units that stand in a field of their own, such as a column `Unit`. A field is known for one by its text, so its name
//! may be in any language.

use std::borrow::Cow;

use serde_json::Value;
use serde_json_path::PathElement;
use tidewatch_proof::Kind;

use super::declaration::Declaration;
use super::unit::Unit;

/// An object with more members is a list of rows by another name.
const MEMBERS_MAX: usize = 64;
/// How far below an object a unit is looked for, as in `variable.unit.code`.
const DEPTH_MAX: usize = 3;

/// A unit in a JSON object, and the name of its member.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Stated {
    name: String,
    unit: Unit,
}

/// The unit that a row of a table gives the value at `place`. `kinds` are all that are read from the row.
pub(super) fn in_table(
    declaration: &Declaration,
    cells: &[Cow<'_, str>],
    (kind, place): (Kind, usize),
    kinds: &[Kind],
) -> Option<Unit> {
    let at = |at: usize| unit_in(cells.get(at)?, at == place + 1);
    let all = Vec::from_iter((0..cells.len()).filter_map(at));
    // A run of units may follow a run of values, and a capital behind a value may be its grade.
    let is_own = |unit: &Unit| {
        at(place + 2).is_none() && (unit.measures(kind) || all.len() == 1 && cells[place + 1].len() > 1)
    };
    at(place + 1).filter(is_own).or_else(|| among(declaration, all, kind, kinds))
}

/// The unit that the nearest of these objects gives the value that is called `name`.
pub(super) fn in_objects<'a>(
    declaration: &Declaration,
    objects: impl Iterator<Item = &'a [Stated]>,
    (kind, name): (Kind, &str),
    kinds: &[Kind],
) -> Option<Unit> {
    objects.into_iter().find_map(|units| {
        let own = units.iter().find(|it| it.name == name || is_unit_of(&it.name, name));
        own.map(|it| it.unit)
            .or_else(|| among(declaration, units.iter().map(|it| it.unit).collect(), kind, kinds))
    })
}

/// The units in each object on the way to a node, with the nearest last.
pub(super) fn along<'a, 'p: 'a>(
    mut node: &Value,
    way: impl Iterator<Item = &'a PathElement<'p>>,
) -> Vec<Vec<Stated>> {
    let mut objects = Vec::new();
    for step in way {
        node = match step {
            PathElement::Index(place) => &node[*place],
            PathElement::Name(name) => {
                objects.push(beside(node, name));
                &node[*name]
            }
        };
    }
    objects
}

/// The units in an object that may be those of its member `name`.
pub(super) fn beside(object: &Value, name: &str) -> Vec<Stated> {
    let mut units = Vec::new();
    gather(object, name, 0, false, &mut units);
    units
}

/// The array in an object that has a unit for each of the `rows` values of its member `name`.
pub(super) fn column_beside<'a>(
    object: &'a Value,
    name: &str,
    rows: usize,
    is_alone: bool,
) -> Option<&'a Vec<Value>> {
    let members = object.as_object().filter(|it| it.len() <= MEMBERS_MAX)?;
    let is_anyones = |own: &str| says_unit(own) && !members.keys().any(|other| is_unit_of(own, other));
    let mut own = members.iter().filter(|(own, _)| is_unit_of(own, name) || is_alone && is_anyones(own));
    own.find_map(|(_, units)| units.as_array().filter(|units| units.len() == rows))
}

fn gather(object: &Value, own: &str, depth: usize, is_of_units: bool, units: &mut Vec<Stated>) {
    let Some(members) = object.as_object().filter(|it| it.len() <= MEMBERS_MAX && depth < DEPTH_MAX) else {
        return;
    };
    // The unit in `"height": {"value": 12, "unit": "ft"}` is that of the height.
    let is_anothers = |name: &str| {
        depth > 0 && !is_of_units && members.values().any(Value::is_number)
            || !is_unit_of(name, own) && members.keys().any(|other| is_unit_of(name, other))
    };
    for (name, value) in members.iter().filter(|(name, _)| depth > 0 || *name != own) {
        let is_sure = is_of_units || says_unit(name) || name == "u";
        let items = value.as_array().filter(|_| is_sure).map_or(std::slice::from_ref(value), Vec::as_slice);
        let found = items.iter().take(MEMBERS_MAX).filter_map(|item| unit_in(item.as_str()?, is_sure));
        units.extend(found.filter(|_| !is_anothers(name)).map(|unit| Stated { name: name.clone(), unit }));
        gather(value, own, depth + 1, is_sure, units);
    }
}

pub(super) fn says_unit(name: &str) -> bool {
    ["unit", "uom"].iter().any(|word| name.to_lowercase().contains(word))
}

/// As `level_unit` and `unitOfLevel` are of `level`.
fn is_unit_of(name: &str, value: &str) -> bool {
    let (name, value) = (name.to_lowercase(), value.to_lowercase());
    let rest = name.strip_prefix(&value).or(name.strip_suffix(&value).filter(|_| value.len() > 2));
    !value.is_empty() && rest.is_some_and(says_unit)
}

/// Elsewhere than in a unit's place, one capital is more likely a flag, and `IN` a state.
pub(super) fn unit_in(text: &str, is_in_place: bool) -> Option<Unit> {
    let is_code = text == "IN" || text.len() == 1 && text != "m";
    Unit::named(text).filter(|_| !is_code || is_in_place && !["M", "c", "f", "k", "v"].contains(&text))
}

/// Of units that may be any value's: the expected one, or else one that fits and that no other kind accounts for.
pub(super) fn among(
    declaration: &Declaration,
    mut units: Vec<Unit>,
    kind: Kind,
    kinds: &[Kind],
) -> Option<Unit> {
    let expected = |kind| declaration.rule(kind).unit.or(Unit::of(kind));
    if let Some(own) = expected(kind).filter(|own| units.contains(own)) {
        return Some(own);
    }
    for other in kinds.iter().filter_map(|&other| expected(other)) {
        units.iter().position(|unit| *unit == other).map(|place| units.remove(place));
    }
    units.into_iter().find(|unit| unit.measures(kind))
}
