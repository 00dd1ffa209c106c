//! Writes a list of hashes as hex strings: `#[serde(with = "tidewatch_proof::hex_list")]`.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Hash;

#[derive(Serialize, Deserialize)]
struct Hex(#[serde(serialize_with = "write::<64, _>", deserialize_with = "hex::deserialize")] Hash);

/// Writes at most `DIGITS / 2` bytes as one hex string. Entries and hashes are most of what a node
/// serves, and `hex::serialize` builds its string a character at a time.
pub(crate) fn write<const DIGITS: usize, S: Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let digits = &mut [0; DIGITS][..2 * bytes.len()];
    hex::encode_to_slice(bytes, digits).expect("there are two digits for each byte");
    serializer.serialize_str(str::from_utf8(digits).expect("hex is text"))
}

/// Writes the list.
pub fn serialize<S: Serializer>(hashes: &[Hash], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(hashes.iter().copied().map(Hex))
}

/// Reads the list.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Hash>, D::Error> {
    Ok(Vec::<Hex>::deserialize(deserializer)?.into_iter().map(|hash| hash.0).collect())
}
