//! Texts that a declaration lists, and how a cell is compared with them.

use std::collections::BTreeMap;

use rust_decimal::Decimal;
use serde::Deserialize;
use toml::Value;

use super::number::number;

/// One text or number, or a list of them.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct Texts(pub(super) Vec<String>);

impl Texts {
    /// Numbers are compared by their value, so that -9999 is also `-9999.00`.
    pub(super) fn has(&self, text: &str) -> bool {
        self.has_words(text)
            || self.0.iter().any(|own| number(own).is_some_and(|own| Some(own) == number(text)))
    }

    /// Any blank is as good as another.
    fn has_words(&self, text: &str) -> bool {
        fn words(text: &str) -> impl Iterator<Item = &str> {
            text.split(|letter: char| letter.is_whitespace() || letter == '\0')
                .filter(|word| !word.is_empty())
        }
        self.0.iter().any(|own| words(own).eq(words(text)))
    }
}

impl TryFrom<Value> for Texts {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let text = |value| match value {
            Value::String(text) => Ok(text),
            Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Ok(value.to_string()),
            _ => Err("write a text or a number, or a list of them as in [-9999, \"ERR\"]"),
        };
        listed(value).into_iter().map(text).collect::<Result<_, _>>().map(Self)
    }
}

/// Fields, and the texts of which each must hold one.
pub(super) type Only = BTreeMap<String, Names>;

/// What a field must hold. These name stations, so `2.1` is not `2.10`. Only a whole number has other spellings, as `00044`.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct Names {
    pub(super) texts: Texts,
    numbers: Vec<Decimal>,
}

impl Names {
    pub(super) fn has(&self, text: &str) -> bool {
        self.texts.has_words(text)
            || !text.contains(['e', 'E']) && number(text).is_some_and(|it| self.numbers.contains(&it))
    }
}

impl TryFrom<Value> for Names {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let all = listed(value.clone());
        if all.iter().any(Value::is_float) {
            return Err("write a number that has decimals in quotes, just as the input has it");
        }
        let texts = Texts::try_from(value)?;
        let numbers = texts
            .0
            .iter()
            .filter_map(|it| it.parse::<i64>().ok().filter(|plain| plain.to_string() == *it))
            .map(Decimal::from)
            .collect();
        Ok(Self { texts, numbers })
    }
}

pub(super) fn listed(value: Value) -> Vec<Value> {
    if let Value::Array(values) = value { values } else { vec![value] }
}
