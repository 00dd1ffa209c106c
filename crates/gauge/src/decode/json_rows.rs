//! Finds the rows in a JSON document as pieces of its text. A tree of all its values would take twenty times its size.

use std::borrow::Cow;
use std::rc::Rc;

use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, from_str};
use serde_json_path::{JsonPath, LocatedNode};

use super::declaration::Path;
use super::json_members::{check_names, members};
use super::unit_field::{self, Stated};

/// A longer member beside the rows is data, and not a description of them.
const DESCRIPTION_BYTES_MAX: usize = 1 << 14;

/// A declaration's `rows`.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "String")]
pub(super) enum RowPath {
    /// As in `$.series[0].values[*]`.
    Plain(Vec<Step>),
    /// One with a filter, say. The library needs the tree for it.
    Other(JsonPath),
}

#[derive(Debug, Clone)]
pub(super) enum Step {
    Name(String),
    Place(usize),
    All,
}

impl TryFrom<String> for RowPath {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let Path(path) = text.clone().try_into()?;
        let is_name =
            |text: &str| !text.is_empty() && text.chars().all(|it| it.is_alphanumeric() || it == '_');
        let step = |text: &str| match text {
            "*" | "*]" => Some(Step::All),
            name if is_name(name) => Some(Step::Name(name.into())),
            other => other.strip_suffix(']')?.parse().ok().map(Step::Place),
        };
        let steps: Option<_> = text.split(['.', '[']).skip(1).map(step).collect();
        Ok(steps.map_or(Self::Other(path), Self::Plain))
    }
}

/// A row, its name if it is a member of an object, and the units in the objects around it, with the nearest last.
pub(super) type Found<'a> = (Option<String>, Cow<'a, RawValue>, Rc<[Vec<Stated>]>);

impl RowPath {
    /// `None` if the document lacks the place for rows. A list that is empty is no fault.
    pub(super) fn find<'a>(&self, document: &'a RawValue) -> serde_json::Result<Option<Vec<Found<'a>>>> {
        let (mut found, mut has_list) = (vec![(None, document, Rc::default())], false);
        let found: Vec<_> = match self {
            Self::Plain(steps) => {
                for step in steps {
                    has_list |= matches!(step, Step::All)
                        && found.iter().any(|it| items(it.1).is_some_and(|it| it.is_empty()));
                    found = Vec::from_iter(found.into_iter().flat_map(|(_, value, around)| {
                        let around = step.add_units(value, around);
                        step.take(value).into_iter().map(move |(name, row)| (name, row, around.clone()))
                    }));
                }
                found.into_iter().map(|(name, row, around)| (name, Cow::Borrowed(row), around)).collect()
            }
            Self::Other(path) => {
                let tree: Value = from_str(document.get())?;
                check_names(document, &|_| true).map_err(<serde_json::Error as serde::de::Error>::custom)?;
                let own = |node: LocatedNode<'_>| {
                    let name = node.location().last().and_then(|last| last.as_name()).map(String::from);
                    let around = unit_field::along(&tree, node.location().iter()).into_iter();
                    let around = around.filter(|units| !units.is_empty()).collect();
                    Ok((name, Cow::Owned(to_raw_value(node.node())?), around))
                };
                path.query_located(&tree).into_iter().map(own).collect::<serde_json::Result<_>>()?
            }
        };
        Ok((has_list || !found.is_empty()).then_some(found))
    }
}

impl Step {
    /// Adds the units that stand beside the member to which it leads.
    fn add_units(&self, value: &RawValue, around: Rc<[Vec<Stated>]>) -> Rc<[Vec<Stated>]> {
        let Self::Name(name) = self else { return around };
        let short = members(value)
            .into_iter()
            .filter(|(own, it)| own != name && it.get().len() <= DESCRIPTION_BYTES_MAX);
        let object = short.filter_map(|(name, it)| Some((name, from_str::<Value>(it.get()).ok()?))).collect();
        let units = unit_field::beside(&object, name);
        if units.is_empty() { around } else { around.iter().cloned().chain([units]).collect() }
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

/// `None` if it is no array.
pub(super) fn items(value: &RawValue) -> Option<Vec<&RawValue>> {
    from_str(value.get()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_finds_what_the_library_finds() {
        let document: &RawValue = from_str(r#"{"a":[{"b":[1,2]},{"b":{"c":3,"d":4}},5],"b":[6]}"#).unwrap();
        let paths =
            "$ $.* $[*] $[0] $.a[*].b[*] $.a[1].b.* $.a[7] $.a[-1] $.a[0,2] $..b $['a'][0] $.a[?@.b[0]].b";
        for text in paths.split(' ') {
            let paths = [text.to_owned().try_into().unwrap(), RowPath::Other(JsonPath::parse(text).unwrap())];
            let [own, library] = paths.map(|path| format!("{:?}", path.find(document).unwrap()));
            assert_eq!(own, library, "{text}");
        }
    }
}
