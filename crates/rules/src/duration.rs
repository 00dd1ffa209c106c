//! Lengths of time as people write them, in a file or in an option.

use std::time::Duration;

/// Ten thousand years. That can be added to any clock's time, and its milliseconds fit any of our integers.
const LONGEST: Duration = Duration::from_secs(10_000 * 31_557_600);

/// Reads one such as `90s` or `1h 30m`. It refuses two forms that the library would give an unlikely meaning: `10M` as
/// ten months, and `1 30m` as 130 minutes.
pub fn parse(text: &str) -> Result<Duration, String> {
    let is_digit = |c: char| c.is_ascii_digit();
    let mut pairs = text.split_whitespace().zip(text.split_whitespace().skip(1));
    if text.contains('M') {
        return Err("`M` is unclear: write `m` for minutes, or else `months`".into());
    } else if pairs.any(|(first, next)| first.ends_with(is_digit) && next.starts_with(is_digit)) {
        return Err("each number needs a unit, as in 1h 30m".into());
    }
    // The library panics at some sums that overflow, so it gets one term at a time.
    let (mut sum, mut rest) = (Duration::ZERO, text);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let (term, later) = rest.split_at(rest[unit..].find(is_digit).map_or(rest.len(), |at| unit + at));
        // It takes a bare zero, which is no term.
        if term.trim() == "0" && term != text {
            return Err("each number needs a unit, as in 1h 30m".into());
        }
        sum = sum.saturating_add(humantime::parse_duration(term).map_err(|error| error.to_string())?);
        match later {
            _ if sum > LONGEST => return Err("that is over 10,000 years".into()),
            "" => return Ok(sum),
            _ => rest = later,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn plain_forms_keep_their_meaning() {
        let seconds =
            ["10m", "10 min", "1h 30m", "1.5h", "1month", "0"].map(|text| parse(text).map(|it| it.as_secs()));
        assert_eq!(seconds, [600, 600, 5_400, 5_400, 2_630_016, 0].map(Ok));
    }

    #[test]
    fn no_sum_of_extreme_terms_panics_and_any_that_is_taken_means_what_the_library_says() {
        let numbers =
            ["0", "1", "0.5", "500", "1000", "1000000000", "584542046090", "18446744073709551615", "", "1."];
        let units = ["s", "s", "ms", "ms", "ns", "µs", "h", "y", "", "é"];
        let (rng, mut taken) = (&mut StdRng::seed_from_u64(1), 0);
        for _ in 0..200_000 {
            let terms =
                (0..rng.random_range(1..5)).flat_map(|_| [&numbers[..], &["", " "], &units, &["", " "]]);
            let text = String::from_iter(terms.map(|choices| *choices.choose(rng).unwrap()));
            if let Ok(time) = parse(&text) {
                // The library refuses a sum whose nanoseconds overflow.
                assert!(
                    time <= LONGEST && humantime::parse_duration(&text).unwrap_or(time) == time,
                    "{text}"
                );
                taken += 1;
            }
        }
        assert!(taken > 10_000, "{taken}");
    }
}
