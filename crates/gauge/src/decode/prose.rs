//! What a text in any language shows by its shape: the units that it mentions, and the words of it that may be a name.

use jiff::civil::Date;
use jiff::fmt::strtime;

use super::unit::{Unit, unit_in};

const FLOWS: [(&str, &str); 3] = [
    ("cubic feet per second", "cfs"),
    ("cubic meters per second", "cms"),
    ("cubic metres per second", "cms"),
];
/// These are everyday words too, so they are units only at the end of a clause.
const HOMONYMS: [&str; 3] = ["in", "foot", "Ft"];

/// The units that have no amount. One that has, as in `Altitude: 120 m`, measures that amount.
pub(super) fn units(text: &str) -> Vec<Unit> {
    let text = FLOWS.iter().fold(text.to_owned(), |text, (words, unit)| text.replace(words, unit));
    // A unit is in Latin letters, and some scripts put no blank before it.
    let is_inner = |it: char| it.is_alphanumeric() && it < 'ɐ' || "./^°".contains(it);
    let mut found = Vec::new();
    for clause in text.split([',', ';', '(', ')', '[', ']', '"', '|', '\t']) {
        let words = clause.split(|it| !is_inner(it)).map(|word| word.trim_matches('.'));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        for (at, word) in words.iter().enumerate() {
            let (before, next) = (at.checked_sub(1).map(|at| words[at]), words.get(at + 1).copied());
            let has_amount = before.is_some_and(|it| is_number(it) && !is_fraction(it));
            // As the `mm` of `hh:mm` and `JJJJ-MM-TT`.
            let is_doubled = |it: &str| it.len() > 1 && it.bytes().all(|own| own == it.as_bytes()[0]);
            let is_pattern = is_doubled(word) && before.into_iter().chain(next).any(is_doubled);
            if has_amount || is_pattern || next == Some("per") || next.is_some() && HOMONYMS.contains(word) {
                continue;
            }
            // As in `Pegel/cm`, though not in `ft/h`.
            let behind = word.split_once('/').filter(|it| it.0.len() > 2 && Unit::named(it.0).is_none());
            found.extend(unit_in(behind.map_or(word, |it| it.1), false).filter(|unit| unit.converts()));
        }
    }
    found
}

/// One such as `15min` has its own unit already.
fn is_number(word: &str) -> bool {
    word.starts_with(char::is_numeric) && word.ends_with(char::is_numeric)
}

/// Whether it makes a finer unit of the one behind it, as in `0.01 ft` and `1/10 mm`.
fn is_fraction(word: &str) -> bool {
    word.strip_prefix("0.").is_some_and(|rest| rest.trim_start_matches('0') == "1")
        || word.starts_with("1/10")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|it: char| !it.is_alphanumeric() && !".:/-+%".contains(it));
    words.map(|word| word.trim_matches(['.', ':', '/', '-', '+'])).filter(|word| !word.is_empty())
}

/// Whether it is more than dates, times and amounts.
pub(super) fn has_name(text: &str) -> bool {
    if text.bytes().all(|it| it.is_ascii_alphanumeric()) {
        !is_figure(text)
    } else {
        !name_in(text).is_empty()
    }
}

/// Its words without dates, times, amounts and units. A whole number at the end stays, since stations have such numbers.
pub(super) fn name_in(text: &str) -> String {
    let pointed = with_points(text);
    let words = Vec::from_iter(words(&pointed));
    let is_calendar = |word: &str| ["%b", "%B", "%a", "%A"].iter().any(|it| strtime::parse(it, word).is_ok());
    let is_spelt_date = words.iter().any(|it| is_whole(it)) && words.iter().any(|it| is_calendar(it));
    let mut name = String::new();
    for (at, word) in words.iter().enumerate() {
        let is_counted = words.get(at + 1).is_some_and(|next| {
            next.starts_with(|it: char| it.is_lowercase() || it == '%') || Unit::named(next).is_some()
        });
        let is_amount = is_whole(word) && is_counted && word.len() < 7 && !word.starts_with("00");
        let is_of_date = is_spelt_date && (is_calendar(word) || is_whole(word) && word.len() <= 4);
        // A single capital may be a station's letter.
        let is_unit = unit_in(word, false).is_some() || at > 0 && words[at - 1].starts_with(char::is_numeric);
        // As `PM` and `CEST`.
        let is_of_time = word.len() <= 4
            && word.bytes().all(|it| it.is_ascii_uppercase())
            && words[at.saturating_sub(2)..at].iter().any(|it| it.contains(':') && is_figure(it));
        if !(is_amount
            || is_of_date
            || is_of_time
            || is_figure(word) && !(is_code(word) && self::words(text).any(|it| it == *word))
            || Unit::named(word).is_some_and(|_| is_unit))
        {
            name.extend([word, " "]);
        }
    }
    name.truncate(name.trim_end().len());
    name.to_lowercase()
}

/// With a point for each decimal comma.
fn with_points(text: &str) -> String {
    let is_digit = |at: usize| text.as_bytes().get(at).is_some_and(u8::is_ascii_digit);
    let is_mark = |at: usize| is_digit(at.wrapping_sub(1)) && is_digit(at + 1);
    text.char_indices().map(|(at, it)| if it == ',' && is_mark(at) { '.' } else { it }).collect()
}

pub(super) fn is_whole(word: &str) -> bool {
    word.bytes().all(|it| it.is_ascii_digit())
}

/// Whether it is three numbers, such as `12.209.0` or `54-001-1`, that are no date, no time and no grouped amount.
pub(super) fn is_code(word: &str) -> bool {
    let parts = word.split(['.', '-', '/']).map(|it| Some((it.len(), it.parse::<u32>().ok()?)));
    let parts: Option<Vec<_>> = parts.collect();
    let Some(&[first, second, third]) = parts.as_deref() else { return false };
    let is_day = |(digits, number): (usize, u32)| digits <= 2 && (1..=31).contains(&number);
    let is_date = is_day(second) && (is_day(first) || is_day(third));
    !is_date && !matches!((second, third), ((2, ..60), (2, ..60)) | ((3, _), (3, _)))
}

/// Whether it is a date, a time, a fraction or a number that ends in its unit.
fn is_figure(word: &str) -> bool {
    let (digits, rest) = word.split_at(word.find(|it: char| !it.is_ascii_digit()).unwrap_or(word.len()));
    let is_day = |day: &str| day.starts_with("20") && Date::strptime("%Y%m%d", day).is_ok();
    !digits.is_empty()
        && (rest.starts_with(['.', ':'])
            || rest.matches(['-', '/']).count() > 1
            || Unit::named(rest).is_some()
            || digits.get(..8).is_some_and(is_day))
}
