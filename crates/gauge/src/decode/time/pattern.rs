//! Times that are read by `strftime` patterns.

use jiff::civil::{DateTime, Time, date};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::TimeZone;

use super::{Written, offset_in, or_end_of_day};

/// This finds a pattern that lacks the year, has `%m` for `%M`, or has `%I` without `%p`.
pub(super) fn reads_its_own_times(pattern: &str) -> bool {
    let probe = date(2021, 11, 23).at(17, 0, 0, 0);
    let written = probe.to_zoned(TimeZone::UTC).and_then(|probe| jiff::fmt::strtime::format(pattern, &probe));
    let is_read = written.ok().and_then(|text| by_pattern(pattern, &text)).is_some_and(|(time, _)| {
        time.date() == probe.date() && (time == probe || time.time() == Time::midnight())
    });
    is_read && pattern.matches("%m").count() < 2
}

/// The different times that the patterns make of a text. `%Y` also takes `26`, which counts only if nothing else does.
pub(super) fn by_patterns(patterns: &[String], text: &str) -> Vec<Written> {
    let mut times = Vec::from_iter(patterns.iter().filter_map(|pattern| {
        or_end_of_day(&with_full_width(pattern, text)?, |text| by_pattern(pattern, text))
    }));
    let has_century = |(time, _): &(DateTime, _)| time.year() >= 100;
    if times.iter().any(has_century) {
        times.retain(has_century);
    }
    times.dedup();
    times
}

fn by_pattern(pattern: &str, text: &str) -> Option<Written> {
    // Some write `8:00a` for `8:00am`.
    let rest = if pattern.ends_with("%p") && text.ends_with(['a', 'p']) { "m" } else { "" };
    let fields = BrokenDownTime::parse(pattern, [text, rest].concat()).ok()?;
    let zone = match (fields.offset(), fields.iana_time_zone()) {
        (Some(offset), _) => Some(TimeZone::fixed(offset)),
        (None, Some(name)) => Some(TimeZone::get(name).ok()?),
        (None, None) => parts(pattern).find_map(|(_, literal)| zone_spelled_out(literal)),
    };
    Some((fields.to_datetime().ok()?, zone))
}

fn zone_spelled_out(literal: &str) -> Option<TimeZone> {
    match literal.trim() {
        "Z" | "z" => Some(TimeZone::UTC),
        text if matches!(text.as_bytes(), [b'+' | b'-', _, _, b':', _, _] | [b'+', _, _, _, _]) => {
            offset_in(&format!("UTC{text}")).map(TimeZone::fixed)
        }
        text => offset_in(text).map(TimeZone::fixed),
    }
}

/// Each field's letter, and the literal text behind it. Text before the first field has `%` for its letter.
fn parts(pattern: &str) -> impl Iterator<Item = (char, &str)> {
    pattern.split('%').enumerate().map(|(nth, part)| {
        let letter = part.char_indices().find(|(_, letter)| nth > 0 && letter.is_ascii_alphabetic());
        letter.map_or(('%', part), |(at, letter)| (letter, &part[at + 1..]))
    })
}

/// The pattern with a letter for each digit of its fields, `#` for a literal digit, and a blank for all else. It ends
/// where a field's digits cannot be foreseen.
fn layout(pattern: &str) -> String {
    let spelled = parts(pattern).map_while(|(letter, literal)| {
        let digits = match letter {
            'Y' | 'G' => "YYYY",
            'j' => "jjj",
            'y' | 'g' | 'C' => "yy",
            'm' => "mm",
            'd' | 'e' => "dd",
            'H' | 'I' | 'k' | 'l' => "HH",
            'M' => "MM",
            'S' => "SS",
            'F' => "YYYY mm dd",
            'D' => "mm dd yy",
            'T' => "HH MM SS",
            'R' => "HH MM",
            '%' | 'a' | 'A' | 'b' | 'B' | 'h' | 'p' | 'P' | 'n' | 't' => " ",
            _ => return None,
        };
        Some(digits.chars().chain(literal.chars().map(|it| if it.is_ascii_digit() { '#' } else { ' ' })))
    });
    spelled.flatten().collect()
}

/// Where fields touch, as in `%H%M`, only their widths part them, and the library would read `115` as 11:05.
/// Loggers write such a time of day as a number, so it gets its zeros back. Any other must have all its digits.
fn with_full_width(pattern: &str, text: &str) -> Option<String> {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    let (mut full, mut rest) = (String::new(), &*text);
    for fields in layout(pattern).split_whitespace() {
        let (before, from_run) = rest.split_at(rest.find(|it: char| it.is_ascii_digit())?);
        let run;
        (run, rest) = from_run.split_at(from_run.bytes().take_while(u8::is_ascii_digit).count());
        let do_touch = fields.bytes().any(|letter| letter != fields.as_bytes()[0]);
        let lacking = if do_touch { fields.len().saturating_sub(run.len()) } else { 0 };
        // Within a word, `1115` for `%H%M%S` more likely lacks its seconds.
        let may_lack_hour = before.is_empty() || before.ends_with(' ');
        let is_number =
            fields == "HHMM" || (run == "0" || !run.starts_with('0')) && (lacking < 2 || may_lack_hour);
        if lacking > 0 && !(fields.starts_with('H') && is_number) {
            return None;
        }
        full.extend([before, &"0".repeat(lacking), run]);
    }
    Some(full + rest)
}
