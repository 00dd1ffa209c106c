//! How a row says that it is no measurement, but a test or a forecast.

use serde_json::Value;
use tidewatch_proof::redact::quoted;

/// No station has such a name, so they count in any field.
const WORDS: [&str; 6] = ["simulated", "simulation", "synthetic", "forecast", "predicted", "prediction"];
/// Many a device is called `test`, so that word counts only in fields whose names end like these.
const GRADES: [&str; 8] = ["type", "status", "mode", "quality", "flag", "flags", "qualifier", "qualifiers"];

/// Whether it is one of those words.
pub(super) fn is_word(text: &str) -> bool {
    WORDS.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// Whether a field of this name says yes or no to such a word, as `is_test` and `testMode` do.
fn is_switch(name: &str) -> bool {
    let name = name.to_lowercase();
    let word = name.trim_start_matches("is").trim_end_matches("mode").trim_matches(['_', ' ']);
    word == "test" || is_word(word)
}

fn is_grade(name: &str) -> bool {
    let name = name.to_lowercase();
    GRADES.iter().any(|ending| name.ends_with(ending))
}

/// One name for each sort of field whose mark its text alone does not show.
pub(super) const TELLING: [&str; 2] = ["test", "type"];

/// Which of those a name is like.
pub(super) fn telling(name: &str) -> Option<&'static str> {
    if is_switch(name) { Some(TELLING[0]) } else { is_grade(name).then_some(TELLING[1]) }
}

/// Whether a field of this name marks its row by this text.
pub(super) fn is_mark(name: &str, text: &str) -> bool {
    is_word(text)
        || ["true", "1", "yes"].iter().any(|yes| yes.eq_ignore_ascii_case(text)) && is_switch(name)
        || text.eq_ignore_ascii_case("test") && is_grade(name)
}

/// The same for a member of a JSON object, which may be a list of flags, or `meta` with a mark inside.
pub(super) fn is_marking(name: &str, value: &Value) -> bool {
    match value {
        Value::String(text) => is_mark(name, text),
        Value::Bool(true) => is_switch(name),
        Value::Number(number) => number.as_u64() == Some(1) && is_switch(name),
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
        "it is marked as a test or a forecast by {}: pass such rows over with `unless`, or take them with `only`",
        quoted(field)
    )
}
