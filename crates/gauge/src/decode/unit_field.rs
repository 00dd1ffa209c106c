//! Units that stand in a field of their own, such as a column `Unit`. A field is known for one by its text, so its name
//! may be in any language.

use std::borrow::Cow;

use serde_json::Value;
use serde_json_path::PathElement;
use tidewatch_proof::Kind;

use super::declaration::Declaration;
use super::prose;
use super::unit::{Unit, stated_in, unit_in};

/// An object with more members is a list of rows by another name.
pub(super) const MEMBERS_MAX: usize = 64;
/// How far below an object a unit is looked for, as in `variable.unit.code`.
const DEPTH_MAX: usize = 6;

/// A list with more items is one of rows, and not of their fields.
const FIELDS_MAX: usize = 512;

/// A unit in a JSON object, and what shows whose it is.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Stated {
    /// The name of its member.
    name: String,
    unit: Unit,
    /// The name of the object that has it, and the texts beside it, as in `{"name": "Stage", "units": "ft"}`.
    labels: Vec<String>,
    /// Its place in a list, and that list's length.
    place: Option<(usize, usize)>,
    /// Whether it belongs to some value in particular, so that only a label or its place can give it to another.
    is_taken: bool,
}

/// Where a value is: its name, and its place in an array together with that array's length.
pub(super) type Whereabouts<'a> = (&'a str, Option<(usize, usize)>);

/// Where [`gather`] has come to.
#[derive(Clone, Copy, Default)]
struct Way<'a> {
    depth: usize,
    holder: &'a str,
    is_of_units: bool,
    /// Whether it describes the rows, and so may have their fields' names.
    is_head: bool,
    place: Option<(usize, usize)>,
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

/// The unit that the nearest of these objects gives a value.
pub(super) fn in_objects<'a>(
    declaration: &Declaration,
    objects: impl Iterator<Item = &'a [Stated]>,
    (kind, (name, place)): (Kind, Whereabouts<'_>),
    kinds: &[Kind],
) -> Option<Unit> {
    objects.into_iter().find_map(|units| {
        let units = || units.iter().filter(|it| !declaration.remarks.0.contains(&it.name));
        let is_named = |it: &&Stated| !it.is_taken && (it.name == name || is_unit_of(&it.name, name));
        let is_labelled = |it: &&Stated| it.labels.iter().any(|label| label.eq_ignore_ascii_case(name));
        // A list of the fields may leave out the time, which is then a row's first.
        let is_in_place = |it: &&Stated| {
            it.place.zip(place).is_some_and(|(own, place)| own == place || (own.0 + 1, own.1 + 1) == place)
        };
        let free = || units().filter(|it| !it.is_taken).map(|it| it.unit).collect();
        let own = (units().find(is_in_place))
            .or_else(|| units().find(is_named))
            .or_else(|| units().find(is_labelled));
        own.map(|it| it.unit).or_else(|| among(declaration, free(), kind, kinds))
    })
}

/// The units in each object on the way to a node, with the nearest last.
pub(super) fn along<'a, 'p: 'a>(
    mut node: &Value,
    way: impl Iterator<Item = &'a PathElement<'p>>,
    is_head: bool,
) -> Vec<Vec<Stated>> {
    let mut objects = Vec::new();
    for step in way {
        node = match step {
            PathElement::Index(place) => &node[*place],
            PathElement::Name(name) => {
                objects.push(beside(node, name, is_head));
                &node[*name]
            }
        };
    }
    objects
}

/// The units in an object that may be those of its member `name`. It `is_head` if that leads to the rows.
pub(super) fn beside(object: &Value, name: &str, is_head: bool) -> Vec<Stated> {
    let mut units = Vec::new();
    gather(object, name, Way { is_head, ..Way::default() }, &mut units);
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

fn gather(object: &Value, own: &str, way: Way<'_>, units: &mut Vec<Stated>) {
    let Some(members) = object.as_object().filter(|it| it.len() <= MEMBERS_MAX && way.depth < DEPTH_MAX)
    else {
        return;
    };
    // The unit in `"height": {"value": 12, "unit": "ft"}` is that of the height.
    let is_taken = |name: &str| {
        way.depth > 0
            && !way.is_of_units
            && members.iter().any(|(name, it)| it.is_number() && is_amount(name, way))
            || !is_unit_of(name, own) && members.keys().any(|other| is_unit_of(name, other))
    };
    for (name, value) in members.iter().filter(|(name, _)| way.depth > 0 || *name != own) {
        let is_sure = way.is_of_units || says_unit(name) || name == "u";
        let list = value.as_array().filter(|items| items.len() <= FIELDS_MAX);
        for (nth, item) in list.map_or(std::slice::from_ref(value), Vec::as_slice).iter().enumerate() {
            let place = list.map(|items| (nth, items.len())).or(way.place);
            let text = item.as_str().filter(|_| is_sure || list.is_none());
            let mut found = text.map_or(Vec::new(), |text| units_in(text, is_sure));
            // As in `Gage height, feet` or `Wasserstand (cm)`.
            let description = text.filter(|it| found.is_empty() && it.contains([' ', '(', '[']));
            let described = description.and_then(|text| prose::units(text).pop());
            found.extend(described.filter(|_| !members.keys().any(|it| says_unit(it))));
            for &unit in &found {
                let texts = members.values().filter_map(Value::as_str).filter(|_| way.depth > 0);
                let labels = texts.chain([way.holder]).filter(|it| !it.is_empty() && found.len() == 1);
                let (labels, is_taken) = (labels.map(String::from).collect(), is_taken(name));
                let name = if found.len() == 1 { name.clone() } else { "units".into() };
                units.push(Stated { name, unit, labels, place, is_taken });
            }
            if let Some(unit) = item.as_str().filter(|_| way.is_head && found.is_empty()).and_then(in_name) {
                units.push(Stated {
                    name: name.clone(),
                    unit,
                    labels: vec![name.clone()],
                    place,
                    is_taken: true,
                });
            }
            gather(
                item,
                own,
                Way { depth: way.depth + 1, holder: name, is_of_units: is_sure, place, ..way },
                units,
            );
        }
    }
}

/// In a unit's place, that may be as in `wmoUnit:m` or `feet above datum`, or a whole system of them.
fn units_in(text: &str, is_in_place: bool) -> Vec<Unit> {
    if !is_in_place {
        return Vec::from_iter(unit_in(text, false));
    }
    if ["english", "imperial"].contains(&&*text.to_lowercase()) {
        return ["ft", "in", "ft3/s", "ft/s", "degF"].into_iter().filter_map(Unit::named).collect();
    }
    let bare = text.rsplit([':', '#']).next().unwrap_or(text);
    let first = || Unit::leading(bare, Kind::LEVEL).filter(|it| it.0 == 1.into() && !bare.contains(" per "));
    Vec::from_iter(unit_in(bare, true).or_else(|| Some(first().filter(|_| bare.len() > 1)?.1)))
}

/// The unit in a field's name, as in `level_ft` or `Stage (ft)`.
fn in_name(name: &str) -> Option<Unit> {
    let kinds = [Kind::LEVEL, Kind::FLOW, Kind::BATTERY, Kind::TEMPERATURE, Kind::VELOCITY];
    kinds.into_iter().filter(|_| name.len() > 2).find_map(|kind| Unit::named(stated_in(name, kind)?))
}

/// Whether a number of this name may be what the unit beside it measures, as no station's `id` is.
fn is_amount(name: &str, way: Way<'_>) -> bool {
    let words = ["val", "amount", "height", "elev", "alt", "dist", "depth", "area"];
    way.place.is_some() || name == "v" || words.iter().any(|word| name.to_lowercase().starts_with(word))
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
