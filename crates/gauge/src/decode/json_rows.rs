//! Finds the rows in a JSON document as pieces of its text. A tree of all its values would take twenty times its size.

use std::borrow::Cow;
use std::rc::Rc;

use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, from_str};
use serde_json_path::{LocatedNode, PathElement};

use super::declaration::Declaration;
use super::field::{Role, Selector};
use super::json_around::Heads;
use super::json_members::{check_names, items, members};
use super::row_path::{RowPath, Step};
use super::unit_field::{self, Stated};
use super::{digest, marks};
use crate::encode;

/// A longer member beside the rows is data, and not a description of them.
const DESCRIPTION_BYTES_MAX: usize = 1 << 16;

/// A row of a document.
#[derive(Debug)]
pub(super) struct Found<'a> {
    /// Its name, if it is a member of an object.
    pub(super) name: Option<String>,
    pub(super) row: Cow<'a, RawValue>,
    /// The units in the objects around it, with the nearest last.
    pub(super) around: Rc<[Vec<Stated>]>,
    pub(super) heads: Rc<Heads>,
    /// What tells the list that it is in from the document's other lists.
    pub(super) list: u64,
    /// The name of a member around it that says that it is no measurement.
    pub(super) mark: Option<Rc<str>>,
}

impl<'a> Found<'a> {
    pub(super) fn whole(row: &'a RawValue) -> Self {
        Self {
            name: None,
            row: Cow::Borrowed(row),
            around: Rc::default(),
            heads: Rc::default(),
            list: 0,
            mark: None,
        }
    }
}

impl RowPath {
    /// `None` if the document lacks the place for rows. A list that is empty is no fault.
    pub(super) fn find<'a>(
        &self,
        declaration: &Declaration,
        document: &'a RawValue,
    ) -> serde_json::Result<Option<Vec<Found<'a>>>> {
        let (mut found, mut has_list) = (vec![(None, document, Around::default(), 0)], false);
        let found: Vec<_> = match self {
            Self::Plain(steps) => {
                for step in steps {
                    let is_all = matches!(step, Step::All);
                    has_list |= is_all && found.iter().any(|it| items(it.1).is_some_and(|it| it.is_empty()));
                    found = Vec::from_iter((0..).zip(found).flat_map(|(nth, (_, value, around, list))| {
                        let (around, list) =
                            (step.add_head(declaration, value, around), if is_all { nth } else { list });
                        step.take(value).into_iter().map(move |(name, row)| {
                            let chosen = name.as_deref().filter(|name| is_all && marks::is_word(name));
                            let around = (
                                around.0.clone(),
                                around.1.clone().or(chosen.map(Rc::from)),
                                around.2.clone(),
                            );
                            (name, row, around, list)
                        })
                    }));
                }
                let own = |(name, row, (around, mark, heads), list)| Found {
                    name,
                    row: Cow::Borrowed(row),
                    around,
                    heads,
                    list,
                    mark,
                };
                found.into_iter().map(own).collect()
            }
            Self::Other(path) => {
                let tree: Value = from_str(document.get())?;
                check_names(document, &|_| true).map_err(<serde_json::Error as serde::de::Error>::custom)?;
                let (mut last, mut mark, written) =
                    ((Vec::new(), Rc::<[_]>::default()), None, path.to_string());
                let mut heads = Rc::default();
                let own = |node: LocatedNode<'_>| {
                    let way = Vec::from_iter(node.location().iter());
                    let name = way.last().and_then(|last| last.as_name()).map(String::from);
                    let text =
                        |steps: &[&PathElement<'_>]| Vec::from_iter(steps.iter().map(ToString::to_string));
                    let list = text(&way[..way.iter().rposition(|step| step.is_index()).unwrap_or(0)]);
                    // The items of one array have the same around them.
                    if name.is_some() || last.0 != list || list.is_empty() {
                        mark = mark_along(declaration, &tree, &way, &written);
                        heads = heads_along(declaration, &tree, &way);
                        let around = unit_field::along(&tree, way.into_iter(), true).into_iter();
                        last.1 = around.filter(|units| !units.is_empty()).collect();
                        last.0 = if name.is_some() { Vec::new() } else { list.clone() };
                    }
                    let (row, list) = (Cow::Owned(to_raw_value(node.node())?), digest(&[&encode(&list)]));
                    Ok(Found {
                        name,
                        row,
                        around: last.1.clone(),
                        heads: heads.clone(),
                        list,
                        mark: mark.clone(),
                    })
                };
                path.query_located(&tree).into_iter().map(own).collect::<serde_json::Result<_>>()?
            }
        };
        Ok((has_list || !found.is_empty()).then_some(found))
    }
}

/// The units, the mark and the rest in the objects around a row.
type Around = (Rc<[Vec<Stated>]>, Option<Rc<str>>, Rc<Heads>);

fn heads_along(declaration: &Declaration, mut node: &Value, way: &[&PathElement<'_>]) -> Rc<Heads> {
    way.iter().fold(Rc::default(), |heads: Rc<Heads>, step| match step {
        PathElement::Index(place) => {
            node = &node[*place];
            heads
        }
        PathElement::Name(name) => {
            let object = node;
            node = &node[*name];
            heads.and(declaration, object, name)
        }
    })
}

/// The member of an object that marks all the rows under it. One that the `path` or the declaration names is
/// the owner's to judge.
fn mark_in(declaration: &Declaration, object: &Value, path: &str) -> Option<Rc<str>> {
    let mut members = object.as_object().filter(|it| it.len() <= unit_field::MEMBERS_MAX)?.iter();
    // Beside rows, a number under `forecast` is more likely a level.
    let is_mark =
        |name, value: &Value| !value.is_number() && marks::is_marking(name, value) && !path.contains(name);
    let is_condition = |name: &str| {
        let mut fields = declaration.fields.iter().filter(|it| matches!(it.role, Role::Condition(_)));
        fields.any(|it| matches!(&it.from, Selector::Name(own) if own == name))
    };
    members
        .find(|(name, value)| is_mark(name, value) && !is_condition(name))
        .map(|(name, _)| name.as_str().into())
}

fn mark_along(
    declaration: &Declaration,
    mut node: &Value,
    way: &[&PathElement<'_>],
    path: &str,
) -> Option<Rc<str>> {
    way.iter().find_map(|step| {
        let chosen = step.as_name().filter(|name| marks::is_word(name) && !path.contains(name));
        let mark = mark_in(declaration, node, path).or(chosen.map(Rc::from));
        node = match step {
            PathElement::Index(place) => &node[*place],
            PathElement::Name(name) => &node[*name],
        };
        mark
    })
}

impl Step {
    /// Adds what stands beside the member to which it leads.
    fn add_head(&self, declaration: &Declaration, value: &RawValue, (around, mark, heads): Around) -> Around {
        let Self::Name(name) = self else { return (around, mark, heads) };
        let short = members(value)
            .into_iter()
            .filter(|(own, it)| own != name && it.get().len() <= DESCRIPTION_BYTES_MAX);
        let object = short.filter_map(|(name, it)| Some((name, from_str::<Value>(it.get()).ok()?))).collect();
        let units = unit_field::beside(&object, name, true);
        let around = if units.is_empty() { around } else { around.iter().cloned().chain([units]).collect() };
        (around, mark.or_else(|| mark_in(declaration, &object, "")), heads.and(declaration, &object, name))
    }

    fn take<'a>(&self, value: &'a RawValue) -> Vec<(Option<String>, &'a RawValue)> {
        let (named, unnamed) = (|(name, value)| (Some(name), value), |value| (None, value));
        match (self, items(value)) {
            (Self::Name(name), _) => {
                members(value).into_iter().filter(|(own, _)| own == name).map(named).collect()
            }
            (Self::Place(place), items) => {
                Vec::from_iter(items.and_then(|it| it.get(*place).copied()).map(unnamed))
            }
            (Self::All, Some(items)) => items.into_iter().map(unnamed).collect(),
            (Self::All, None) => members(value).into_iter().map(named).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json_path::JsonPath;

    use super::*;

    #[test]
    fn a_path_finds_what_the_library_finds() {
        let document: &RawValue = from_str(r#"{"a":[{"b":[1,2]},{"b":{"c":3,"d":4}},5],"b":[6]}"#).unwrap();
        let paths =
            "$ $.* $[*] $[0] $.a[*].b[*] $.a[1].b.* $.a[7] $.a[-1] $.a[0,2] $..b $['a'][0] $.a[?@.b[0]].b";
        for text in paths.split(' ') {
            let paths = [text.to_owned().try_into().unwrap(), RowPath::Other(JsonPath::parse(text).unwrap())];
            let [own, library] = paths.map(|path| {
                let rows = path.find(&Declaration::default(), document).unwrap();
                format!("{:?}", rows.map(|rows| Vec::from_iter(rows.into_iter().map(|it| (it.name, it.row)))))
            });
            assert_eq!(own, library, "{text}");
        }
    }
}
