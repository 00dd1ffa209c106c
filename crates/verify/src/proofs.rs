//! Receipts in JSON, with or without the proof of their log time.

use anyhow::{Context, bail};
use serde_json::{Deserializer, Value};
use tidewatch_proof::{Receipt, Roster, TimeProof, redact};

use crate::Bounds;
use crate::extra_field::extra_field;

/// What a file can hold for one entry.
pub(crate) enum Proof {
    Bare(Box<Receipt>),
    Dated(Box<TimeProof>),
}

impl Proof {
    fn receipt(&self) -> &Receipt {
        match self {
            Self::Bare(receipt) => receipt,
            Self::Dated(proof) => &proof.receipt,
        }
    }

    pub(crate) fn receipts(&self) -> Vec<&Receipt> {
        match self {
            Self::Bare(receipt) => vec![receipt],
            Self::Dated(proof) => proof.receipts().collect(),
        }
    }

    pub(crate) fn verify(&self, roster: &Roster) -> anyhow::Result<(Receipt, Bounds)> {
        let bounds = match self {
            Self::Bare(receipt) => {
                receipt.verify(roster).and(receipt.verify_mark(roster)).map(|()| Bounds::default())
            }
            Self::Dated(proof) => proof.verify(roster).map(|after| Bounds::new(after, proof.sealed_before())),
        };
        let receipt = self.receipt();
        Ok((
            receipt.clone(),
            bounds.with_context(|| format!("the receipt for index {} is false", receipt.index))?,
        ))
    }
}

/// A field that is no part of a proof is refused: whoever reads the file next would take it as verified.
pub(crate) fn parse_proofs(text: &str) -> anyhow::Result<Vec<Proof>> {
    const NO_PROOF: &str = "this is not a receipt or an alert, and nothing else carries a proof";
    let text = redact::expect_json_object(text).map_err(anyhow::Error::msg).context(NO_PROOF)?;
    let (mut values, mut start, mut proofs) =
        (Deserializer::from_str(text).into_iter::<Value>(), 0, Vec::new());
    while let Some(written) = values.next() {
        // It is read from the text again, since a `Value` hides a field that stands twice.
        let (written, text) = (written.context(NO_PROOF)?, &text[start..values.byte_offset()]);
        start = values.byte_offset();
        let (known, proof) = if written.get("receipt").is_some() {
            let proof: Box<TimeProof> = serde_json::from_str(text).context(NO_PROOF)?;
            (serde_json::to_value(&proof)?, Proof::Dated(proof))
        } else {
            let receipt: Box<Receipt> = serde_json::from_str(text).context(NO_PROOF)?;
            (serde_json::to_value(&receipt)?, Proof::Bare(receipt))
        };
        if let Some(field) = extra_field(&written, &known) {
            bail!(
                "the receipt for index {} has a field {field:?}, which no signature covers",
                proof.receipt().index
            );
        }
        proofs.push(proof);
    }
    Ok(proofs)
}
