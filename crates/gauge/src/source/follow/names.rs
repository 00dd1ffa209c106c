//! The names that a followed file's earlier parts may have. Their rows put them in order.

use std::path::{Path, PathBuf};

/// A number in the middle of a name may be another logger's, as in `weir-2.csv`, unless it is as long as a date.
const DATE_DIGITS_MIN: usize = 8;
const MONTH_DIGITS_MIN: usize = 6;

/// Whether `other` is named as `weir.csv.1`, `weir.csv.old`, `weir.csv.2.backup` or `weir-2027-01-15.csv` is after `weir.csv`.
pub(super) fn is_rotation(path: &Path, other: &Path) -> bool {
    let [own, stem, other] = [path.file_name(), path.file_stem(), other.file_name()]
        .map(|name| name.unwrap_or_default().to_string_lossy());
    let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit() || b".-_T".contains(&byte));
    let is_day = |text: &str| {
        text.starts_with(['.', '-', '_'])
            && is_number(text)
            && digits(text) >= DATE_DIGITS_MIN
            && begins_with_date(text)
    };
    let is_ending = |text: &str| {
        text == ".old" || text.starts_with('.') && is_number(text.strip_suffix(".backup").unwrap_or(text))
    };
    let middle = other.strip_prefix(&*stem).and_then(|rest| rest.strip_suffix(&own[stem.len()..]));
    other.strip_prefix(&*own).is_some_and(|end| is_day(end) || is_ending(end)) || middle.is_some_and(is_day)
}

/// The name that a file has had, if it is compressed.
pub(super) fn uncompressed(path: &Path) -> Option<PathBuf> {
    let ending = path.extension()?;
    ["gz", "bz2", "xz", "zst", "lz4", "zip", "Z"]
        .iter()
        .any(|it| ending == *it)
        .then(|| path.with_extension(""))
}

/// Whether the names differ only in their dates, and that of `name` lies between the others.
pub(super) fn is_between(old: &str, name: &str, new: &str) -> bool {
    differ_in_date(old, new) && old < name && name < new && shape(name) == shape(old)
}

/// Whether `name` differs from two others only from the first number in which those differ to the last.
pub(super) fn is_of_series(old: &str, name: &str, new: &str) -> bool {
    let [old, name, new] = [old, name, new].map(|it| {
        Vec::from_iter(it.as_bytes().chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()))
    });
    let differs = |(one, other): (&&[u8], &&[u8])| one != other;
    let (Some(first), Some(last)) =
        (old.iter().zip(&new).position(differs), old.iter().zip(&new).rposition(differs))
    else {
        return false;
    };
    let is_free = |at: usize| {
        (first..=last).contains(&at) && old[at][0].is_ascii_digit() && name[at][0].is_ascii_digit()
    };
    name.len() == old.len() && (0..old.len()).all(|at| name[at] == old[at] || is_free(at))
}

/// Whether a date has begun where two names first differ.
pub(super) fn differ_in_date(old: &str, new: &str) -> bool {
    // What all names begin with may hold a logger's number.
    let shared =
        old.char_indices().zip(new.chars()).find(|((_, old), new)| old != new).map_or(0, |it| it.0.0);
    let is_date =
        |at: usize| !old[..at].ends_with(|it: char| it.is_ascii_digit()) && begins_with_date(&old[at..]);
    old.match_indices("20").any(|(at, _)| at <= shared && is_date(at))
}

/// Whether a file or folder may stand for `own` on another date. In a path that `has_calendar`, a bare year, month or day may.
pub(super) fn is_of_other_date(name: &str, own: &str, has_calendar: bool) -> bool {
    let is_month = |at: usize| {
        let month = own.get(at + 4..).unwrap_or_default().trim_start_matches(['-', '_', '.']).get(..2);
        own.get(at..at + 4).is_some_and(is_year)
            && month.and_then(|it| it.parse().ok()).is_some_and(|it: u8| (1..=12).contains(&it))
    };
    // What stands before the date may hold a logger's number.
    let date =
        own.rmatch_indices("20").find(|&(at, _)| is_month(at) && !own[..at].ends_with(char::is_numeric));
    let is_bare = has_calendar && (is_year(own) || is_two_digits(own));
    name == own
        || shape(name) == shape(own) && (is_bare || date.is_some_and(|(at, _)| name.starts_with(&own[..at])))
}

/// Whether a year's folder has a month's, or a name with that year. A folder such as `2001` alone may be a logger's.
pub(super) fn has_calendar(path: &Path) -> bool {
    let parts = Vec::from_iter(path.iter().map(|it| it.to_string_lossy()));
    parts.windows(2).any(|it| is_year(&it[0]) && (is_two_digits(&it[1]) || it[1].contains(&*it[0])))
}

fn is_two_digits(name: &str) -> bool {
    shape(name).split('.').next() == Some("00")
}

fn is_year(name: &str) -> bool {
    name.starts_with("20") && shape(name) == "0000"
}

fn shape(name: &str) -> String {
    name.replace(|it: char| it.is_ascii_digit(), "0")
}

/// Whether the first number in a name begins a month or a day.
fn begins_with_date(name: &str) -> bool {
    name.trim_start_matches(|it: char| !it.is_ascii_digit()).starts_with("20")
        && digits(name) >= MONTH_DIGITS_MIN
}

fn digits(text: &str) -> usize {
    text.bytes().filter(u8::is_ascii_digit).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_loggers_file_is_not_taken_for_a_rotated_one() {
        let is = |own, other| is_rotation(Path::new(own), Path::new(other));
        for end in [".csv.1", ".csv-20270115", ".csv.old", "_2027-01-15.csv", ".csv.backup", ".csv.2.backup"]
        {
            assert!(is_rotation(Path::new("weir.csv"), Path::new(&format!("weir{end}"))), "{end}");
        }
        for name in
            ["weir2.csv", "weir-2.csv", "weir-01646500.csv", "weir.csv.1.gz", "weir.csv.bak", "ford.csv.1"]
        {
            assert!(!is("weir.csv", name), "{name}");
        }
        assert!(!is("weir", "weir-2") && !is("weir1", "weir12") && !is("weir", "weir"));
    }

    #[test]
    fn a_link_has_passed_only_the_dates_between_its_two_targets() {
        assert!(is_between("w7-2026-12-31.csv", "w7-2027-01-01.csv", "w7-2027-01-02.csv"));
        assert!(!is_between("w7-2027-01-01.csv", "w7-2027-01-03.csv", "w7-2027-01-02.csv"));
        assert!(!is_between("w1-2027-01-01.csv", "w2-2027-01-01.csv", "w3-2027-01-01.csv"));
        assert!(!is_between("logger-1", "logger-2", "logger-3"));
    }
}
