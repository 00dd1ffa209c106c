//! A file of evidence.

use std::sync::Arc;

use anyhow::{Context, bail};
use tidewatch_proof::{Evidence, Roster};

use crate::extra_field::extra_field;

/// The longest file that is written or verified: about a million entries.
pub const BYTES_MAX: u64 = 256 << 20;

/// Evidence that holds.
pub struct Proved {
    /// As the file has it.
    pub evidence: Evidence,
    /// The roster to which its changes lead.
    pub roster: Arc<Roster>,
}

/// Whether a file begins as evidence does, in any order of its fields.
pub(crate) fn is_evidence(bytes: &[u8]) -> bool {
    matches!(bytes.split(|&byte| byte == b'"').nth(1), Some(b"span" | b"as_of" | b"histories" | b"changes"))
}

pub(crate) fn verify(text: &str, roster: &Roster) -> anyhow::Result<Proved> {
    let evidence: Evidence = serde_json::from_str(text).context("the evidence is malformed")?;
    if let Some(field) = extra_field(&text.parse()?, &serde_json::to_value(&evidence)?) {
        bail!("the evidence has a field {field:?}, which no signature covers");
    }
    let roster = Arc::new(evidence.verify(roster).context("the evidence is false")?);
    Ok(Proved { evidence, roster })
}
