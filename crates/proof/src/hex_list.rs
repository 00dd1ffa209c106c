//! Writes a list of hashes as hex strings: `#[serde(with = "tidewatch_proof::hex_list")]`.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Hash;

#[derive(Serialize, Deserialize)]
struct Hex(#[serde(serialize_with = "write::<64, _>", deserialize_with = "read_hash")] Hash);

/// Writes at most `DIGITS / 2` bytes as one hex string. Entries and hashes are most of what a node
/// serves and a client reads, so they go through `const_hex`, which uses the processor's vectors.
pub(crate) fn write<const DIGITS: usize, S: Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let digits = &mut [0; DIGITS][..2 * bytes.len()];
    const_hex::encode_to_slice(bytes, digits).expect("there are two digits for each byte");
    serializer.serialize_str(str::from_utf8(digits).expect("hex is text"))
}

/// Reads one hex string into the start of `buffer`, and returns the part that it filled.
pub(crate) fn read<'de, 'a, D: Deserializer<'de>>(
    deserializer: D,
    buffer: &'a mut [u8],
) -> Result<&'a [u8], D::Error> {
    deserializer.deserialize_str(Filler(buffer))
}

fn read_hash<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Hash, D::Error> {
    read(deserializer, &mut Hash::default())?
        .try_into()
        .map_err(|_| de::Error::custom("a hash is 64 hex digits"))
}

struct Filler<'a>(&'a mut [u8]);

impl<'a> de::Visitor<'_> for Filler<'a> {
    type Value = &'a [u8];

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "at most {} bytes in hex", self.0.len())
    }

    fn visit_str<E: de::Error>(self, digits: &str) -> Result<Self::Value, E> {
        if digits.len() > 2 * self.0.len() {
            return Err(E::invalid_length(digits.len(), &self));
        }
        // Sized by all the digits, so that a prefix of "0x" is refused.
        let bytes = &mut self.0[..digits.len() / 2];
        const_hex::decode_to_slice(digits, bytes).map_err(E::custom)?;
        Ok(bytes)
    }
}

/// Writes the list.
pub fn serialize<S: Serializer>(hashes: &[Hash], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(hashes.iter().copied().map(Hex))
}

/// Reads the list.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Hash>, D::Error> {
    Ok(Vec::<Hex>::deserialize(deserializer)?.into_iter().map(|hash| hash.0).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_is_exactly_64_hex_digits() {
        let is_hash = |digits: String| serde_json::from_value::<Hex>(digits.into()).is_ok();
        assert!(is_hash("aF".repeat(32)));
        let prefixed = |bytes| format!("0x{}", "ab".repeat(bytes));
        for digits in
            ["ab".repeat(31), "ab".repeat(33), "a".repeat(63), "ag".repeat(32), prefixed(31), prefixed(32)]
        {
            assert!(!is_hash(digits));
        }
    }
}
