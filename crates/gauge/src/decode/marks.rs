//! How a row says that it is no measurement, but a test, a forecast or a fault.

use serde_json::Value;
use tidewatch_proof::redact::quoted;

/// No station has such a name, so they count in any field.
const WORDS: [&str; 6] = ["simulated", "simulation", "synthetic", "forecast", "predicted", "prediction"];
/// Many a device is called `test`, so that word counts only in fields whose names end like these.
const GRADES: [&str; 8] = ["type", "status", "mode", "quality", "flag", "flags", "qualifier", "qualifiers"];

/// These count only in a field of just such a name, since a bad `battery_status` spoils no level.
const FAULTS: [&str; 6] = ["invalid", "bad", "error", "fault", "failed", "rejected"];

/// Whether it is one of those words.
pub(super) fn is_word(text: &str) -> bool {
    is_among(text, &WORDS)
}

fn is_among(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// The answer by which a field of this name marks its row: yes for `is_test` and `testMode`, and no for `valid`.
fn marking_answer(name: &str) -> Option<bool> {
    let name = name.to_lowercase();
    match name.trim_start_matches("is").trim_end_matches("mode").trim_matches(['_', ' ']) {
        "valid" | "validity" | "ok" | "good" => Some(false),
        word => {
            (["test", "invalid", "bad", "faulty", "failed"].contains(&word) || is_word(word)).then_some(true)
        }
    }
}

fn is_grade(name: &str) -> bool {
    let name = name.to_lowercase();
    GRADES.iter().any(|ending| name.ends_with(ending))
}

/// One name for each sort of field whose mark its text alone does not show.
pub(super) const TELLING: [&str; 4] = ["test", "valid", "type", "data type"];

/// Which of those a name is like.
pub(super) fn telling(name: &str) -> Option<&'static str> {
    let grade = is_grade(name).then_some(TELLING[if is_among(name, &GRADES) { 2 } else { 3 }]);
    marking_answer(name).map(|yes| TELLING[usize::from(!yes)]).or(grade)
}

/// Whether a field of this name marks its row by this text.
pub(super) fn is_mark(name: &str, text: &str) -> bool {
    is_word(text)
        || is_among(text, &["true", "1", "yes"]) && marking_answer(name) == Some(true)
        || is_among(text, &["false", "0", "no"]) && marking_answer(name) == Some(false)
        || is_among(text, &["test"]) && is_grade(name)
        || is_among(text, &FAULTS) && is_among(name, &GRADES)
}

/// The same for a member of a JSON object, which may be a list of flags, or `meta` with a mark inside.
pub(super) fn is_marking(name: &str, value: &Value) -> bool {
    match value {
        Value::String(text) => is_mark(name, text),
        Value::Bool(answer) => marking_answer(name) == Some(*answer),
        Value::Number(number) => {
            number.as_u64().is_some_and(|it| it <= 1 && marking_answer(name) == Some(it == 1))
        }
        Value::Array(flags) => is_grade(name) && flags.iter().any(|flag| is_marking(name, flag)),
        Value::Object(members) => {
            ["meta", "metadata", "flags", "tags"].contains(&name)
                && members.iter().any(|(name, value)| is_marking(name, value))
        }
        _ => false,
    }
}

/// Why a row with a mark in this field is set aside.
pub(super) fn refusal(field: &str) -> String {
    format!(
        "it is marked as a test, a forecast or a fault by {}: pass such rows over with `unless`, or take them \
         with `only`",
        quoted(field)
    )
}
