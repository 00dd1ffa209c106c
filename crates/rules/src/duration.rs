//! Lengths of time as people write them, in a file or in an option.

use std::time::Duration;

/// Reads one such as `90s` or `1h 30m`. It refuses two forms that the library would give an unlikely meaning: `10M` as
/// ten months, and `1 30m` as 130 minutes.
pub fn parse(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_digit = |c: char| c.is_ascii_digit();
    let mut pairs = text.split_whitespace().zip(text.split_whitespace().skip(1));
    if text.contains('M') {
        Err("`M` is unclear: write `m` for minutes, or else `months`".into())
    } else if pairs.any(|(first, next)| first.ends_with(is_digit) && next.starts_with(is_digit)) {
        Err("each number needs a unit, as in 1h 30m".into())
    } else {
        Ok(time)
    }
}

#[test]
fn plain_forms_keep_their_meaning() {
    let seconds =
        ["10m", "10 min", "1h 30m", "1.5h", "1month"].map(|text| parse(text).map(|it| it.as_secs()));
    assert_eq!(seconds, [600, 600, 5_400, 5_400, 2_630_016].map(Ok));
}
