//! Numbers as loggers write them.

use std::borrow::Cow;

use rust_decimal::Decimal;
use tidewatch_proof::redact::quoted;

/// Reads a decimal exactly.
pub(super) fn number(text: &str) -> Option<Decimal> {
    // The library would also take `1_000`.
    text.parse::<f64>().ok()?;
    if text.contains(['e', 'E']) { Decimal::from_scientific(text).ok() } else { text.parse().ok() }
}

/// What loggers write for an instrument that did not answer.
pub(super) fn is_nan(text: &str) -> bool {
    let word = text.trim_start_matches(['-', '+']);
    let word = word.strip_suffix(')').and_then(|it| it.split_once('(')).map_or(word, |(name, _)| name);
    ["nan", "1.#ind", "1.#qnan", "1.#snan"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(word.trim_end_matches('0')))
}

/// Swaps commas and points if the decimal mark is a comma. The `1.234` of such a file is then no number, as it must
/// not be: its point may group thousands.
pub(super) fn with_point(text: &str, has_decimal_comma: bool) -> Cow<'_, str> {
    if !has_decimal_comma && text.is_ascii() {
        return text.into();
    }
    let plain = |letter| match letter {
        ',' if has_decimal_comma => '.',
        '.' if has_decimal_comma => ',',
        '\u{2212}' => '-',
        other => other,
    };
    text.chars().map(plain).collect()
}

/// Takes `sign` out of the whole part, if it stands between groups of three digits.
pub(super) fn ungrouped(text: &str, sign: char) -> Cow<'_, str> {
    let is_sign = |letter: char| letter == sign || sign == ' ' && letter.is_whitespace();
    let end = text.find(|letter: char| !is_sign(letter) && ".,".contains(letter)).unwrap_or(text.len());
    let mut groups = text[..end].trim_start_matches(['-', '+']).split(is_sign);
    let is_grouped =
        groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
            && groups.all(|group| group.len() == 3);
    if is_grouped { (text[..end].replace(is_sign, "") + &text[end..]).into() } else { text.into() }
}

pub(super) fn not_a_number(text: &str) -> String {
    let has_marks = text.contains([',', '.']) && number(&text.replace([',', '.'], "")).is_some();
    let has_word = number(text.trim_end_matches(char::is_alphabetic)).is_some() && number(text).is_none();
    let fix = match (has_marks, has_word) {
        (true, _) => ": declare its `decimal` mark, and any sign for `thousands`",
        (_, true) => ": if a label's value may end in that word, list the word in `ignore`",
        _ => "",
    };
    format!("{} is not a decimal number in range{fix}", quoted(text))
}
