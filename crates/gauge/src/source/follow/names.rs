//! The names that a followed file's earlier parts may have, and what they say of their order.

use std::cmp::Reverse;
use std::mem::discriminant;
use std::path::Path;

/// A number in the middle of a name may be another logger's, as in `weir-2.csv`, unless it is as long as a date.
const DATE_DIGITS_MIN: usize = 8;
const MONTH_DIGITS_MIN: usize = 6;

/// Of two of one kind, the greater is usually the later.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Date(Vec<u64>),
    /// As logrotate counts. Some loggers count the other way.
    Count(Reverse<u64>),
    /// As LoggerNet counts.
    Backup(u64),
    Unordered,
}

impl Rank {
    /// If `other` is named as `weir.csv.1`, `weir.csv.old`, `weir.csv.2.backup` or `weir-2027-01-15.csv` is after `weir.csv`.
    pub(super) fn of(path: &Path, other: &Path) -> Option<Self> {
        let [own, stem, other] = [path.file_name(), path.file_stem(), other.file_name()]
            .map(|name| name.unwrap_or_default().to_string_lossy());
        let is_number =
            |text: &str| text.bytes().all(|byte| byte.is_ascii_digit() || b".-_T".contains(&byte));
        let day = |text: &str| {
            let is_long =
                text.starts_with(['.', '-', '_']) && is_number(text) && digits(text) >= DATE_DIGITS_MIN;
            Self::date_in(text).filter(|_| is_long)
        };
        let ending = |text: &str| match text.strip_prefix('.')? {
            "old" => Some(Self::Unordered),
            "backup" => Some(Self::Backup(0)),
            count if is_number(count) => Some(match count.parse() {
                Ok(count) if digits(text) < MONTH_DIGITS_MIN => Self::Count(Reverse(count)),
                Ok(seconds) => Self::Date(vec![seconds]),
                Err(_) => Self::date_in(count).unwrap_or(Self::Unordered),
            }),
            count => count.strip_suffix(".backup")?.parse().ok().map(Self::Backup),
        };
        let middle = || day(other.strip_prefix(&*stem)?.strip_suffix(&own[stem.len()..])?);
        other.strip_prefix(&*own).and_then(|end| day(end).or_else(|| ending(end))).or_else(middle)
    }

    /// If the first number in a name begins a month or a day.
    pub(super) fn date_in(name: &str) -> Option<Self> {
        let numbers = name.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let first =
            numbers.clone().next().filter(|it| it.starts_with("20") && digits(name) >= MONTH_DIGITS_MIN)?;
        Some(if first.len() < 4 {
            Self::Unordered
        } else {
            Self::Date(numbers.flat_map(str::parse).collect())
        })
    }

    pub(super) fn is_like(&self, other: &Self) -> bool {
        discriminant(self) == discriminant(other) && *self != Self::Unordered
    }

    pub(super) fn is_after(&self, other: &Self) -> bool {
        self.is_like(other) && self > other
    }
}

fn digits(text: &str) -> usize {
    text.bytes().filter(u8::is_ascii_digit).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_loggers_file_is_not_taken_for_a_rotated_one() {
        let is = |own, other| Rank::of(Path::new(own), Path::new(other)).is_some();
        for name in ["weir.csv.1", "weir.csv-20270115", "weir.csv.old", "weir_2027-01-15.csv"] {
            assert!(is("weir.csv", name), "{name}");
        }
        for name in
            ["weir2.csv", "weir-2.csv", "weir-01646500.csv", "weir.csv.1.gz", "weir.csv.bak", "ford.csv.1"]
        {
            assert!(!is("weir.csv", name), "{name}");
        }
        assert!(!is("weir", "weir-2") && !is("weir1", "weir12"));
    }
}
