//! Where a JSON document has its rows, as a declaration's `rows` says.

use serde::Deserialize;
use serde_json_path::JsonPath;

use super::field::Path;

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
    /// Whether it has a filter, which chooses among lists or rows.
    pub(super) fn chooses(&self) -> bool {
        matches!(self, Self::Other(path) if path.to_string().contains('?'))
    }
}
