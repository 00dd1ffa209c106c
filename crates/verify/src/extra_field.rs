//! Finds a field of a proof that the verifier would not check.

use serde_json::Value;

pub(crate) fn extra_field<'a>(written: &'a Value, known: &Value) -> Option<&'a str> {
    if let (Value::Array(written), Value::Array(known)) = (written, known) {
        return written.iter().zip(known).find_map(|(written, known)| extra_field(written, known));
    }
    let mut fields = written.as_object()?.iter();
    fields
        .find_map(|(key, value)| known.get(key).map_or(Some(key.as_str()), |known| extra_field(value, known)))
}
