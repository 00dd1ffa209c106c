//! Finds the rows in a JSON document as pieces of its text. A tree of all its values would take twenty times its size.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, from_str};
use serde_json_path::JsonPath;

use super::declaration::Path;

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

impl RowPath {
    pub(super) fn find<'a>(&self, document: &'a RawValue) -> serde_json::Result<Vec<Cow<'a, RawValue>>> {
        match self {
            Self::Plain(steps) => {
                let mut found = vec![document];
                for step in steps {
                    found = found.into_iter().flat_map(|value| step.take(value)).collect();
                }
                Ok(found.into_iter().map(Cow::Borrowed).collect())
            }
            Self::Other(path) => {
                let tree: Value = from_str(document.get())?;
                path.query(&tree).into_iter().map(|row| to_raw_value(row).map(Cow::Owned)).collect()
            }
        }
    }
}

impl Step {
    fn take<'a>(&self, value: &'a RawValue) -> Vec<&'a RawValue> {
        let members = || from_str::<BTreeMap<String, &RawValue>>(value.get()).unwrap_or_default();
        match self {
            Self::Name(name) => Vec::from_iter(members().remove(name)),
            Self::Place(place) => Vec::from_iter(items(value).and_then(|items| items.get(*place).copied())),
            Self::All => items(value).unwrap_or_else(|| members().into_values().collect()),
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
