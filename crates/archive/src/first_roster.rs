//! An archive's copy of the first roster. Nothing signs its names and addresses, so its first line is a checksum of the rest.

use std::sync::Arc;

use tidewatch_proof::Roster;

use crate::objects::Objects;
use crate::{Error, Result};

pub(crate) const FIRST_ROSTER: &str = "first-roster.toml";
const LABEL: &str = "# BLAKE3 of the lines below: ";

pub(crate) fn encode(roster: &Roster) -> Vec<u8> {
    let text = roster.first().to_toml();
    format!("{LABEL}{}\n{text}", blake3::hash(text.as_bytes())).into()
}

/// It, and whether it has a checksum.
pub(crate) async fn read(objects: &Objects) -> Result<(Arc<Roster>, bool)> {
    let bytes = objects.read(FIRST_ROSTER).await?;
    let text = String::from_utf8_lossy(&bytes);
    let summed = text.strip_prefix(LABEL).map(|rest| rest.split_once('\n').unwrap_or_default());
    if summed.is_some_and(|(sum, rest)| sum != blake3::hash(rest.as_bytes()).to_hex().as_str()) {
        return Err(Error::damaged(FIRST_ROSTER)("it does not match its checksum"));
    }
    let roster = Roster::from_toml(&text).map_err(Error::damaged(FIRST_ROSTER))?;
    Ok((Arc::new(roster), summed.is_some()))
}
