//! One file, checked as far as the roster alone allows.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_client::roster::Currency;
use tidewatch_proof::{Error, Receipt, Roster};

use crate::evidence::{self, Proved};
use crate::not_saved::NotSigned;
use crate::proofs::{Proof, parse_proofs};
use crate::restored::MaybeLost;
use crate::{Alert, Bounds, Doubts};

const INPUT_BYTES_MAX: u64 = 64 << 20;

/// One file, whose receipts are verified.
#[derive(Default)]
pub struct Input {
    /// What messages call it.
    pub name: String,
    /// Each with the bounds on when it was logged.
    pub receipts: Vec<(Receipt, Bounds)>,
    /// The document, if the file is an alert.
    pub alert: Option<Alert>,
    /// Its contents, if it is evidence.
    pub evidence: Option<Proved>,
    /// What is said of an alert whose readings were not saved.
    pub not_saved: Option<String>,
    /// What stands against its seals.
    pub doubts: Doubts,
    pub(crate) maybe_lost: MaybeLost,
    /// Whether it has a further proof, which only a later roster could bear out.
    pub is_unjudged: bool,
}

impl Input {
    /// Checks the text of a file, and fails if it is false.
    pub(crate) fn load(
        name: String,
        text: &str,
        roster: &Roster,
        currency: Currency,
    ) -> anyhow::Result<Self> {
        let load = || {
            if evidence::is_evidence(text.as_bytes()) {
                let proved = evidence::verify(text, roster)?;
                let seals = || proved.evidence.receipts().map(|it| &it.seal);
                let (doubts, maybe_lost) = (
                    Doubts::of(seals(), &proved.roster),
                    MaybeLost::of(proved.evidence.receipts(), &proved.roster),
                );
                return Ok(Self {
                    name: name.clone(),
                    evidence: Some(proved),
                    doubts,
                    maybe_lost,
                    ..Self::default()
                });
            }
            let is_xml = text.trim_start().starts_with('<');
            if is_xml && let not_saved @ Some(_) = crate::not_saved::verdict(&name, text, roster)? {
                return Ok(Self { name: name.clone(), not_saved, ..Self::default() });
            }
            let alert = is_xml.then(|| Alert::parse(&name, text)).transpose()?;
            let (proofs, logged) = match &alert {
                Some(Alert { received, .. }) => (
                    received.receipts.iter().map(|it| Proof::Bare(it.clone().into())).collect(),
                    (received.logged.iter().map(|it| Proof::Dated(it.clone().into())))
                        .chain(
                            received
                                .sealing
                                .iter()
                                .flat_map(|it| it.0.clone())
                                .map(|it| Proof::Bare(it.into())),
                        )
                        .collect(),
                ),
                None => (parse_proofs(text)?, Vec::new()),
            };
            ensure!(alert.is_some() || !proofs.is_empty(), "there is no receipt to verify");
            // One that cannot be judged must not hide a false one behind it.
            let (mut receipts, mut all, mut is_unjudged) = (Vec::new(), Vec::new(), false);
            for (proof, is_shown) in
                logged.iter().map(|it| (it, false)).chain(proofs.iter().map(|it| (it, true)))
            {
                let verified = judged(proof.verify(roster), currency)?;
                is_unjudged |= verified.is_none();
                all.extend(verified.iter().flat_map(|_| proof.receipts()));
                receipts.extend(verified.filter(|_| is_shown));
            }
            let doubts = Doubts::of(all.iter().map(|it| &it.seal), roster);
            let maybe_lost = MaybeLost::of(all.into_iter(), roster);
            Ok(Self {
                name: name.clone(),
                receipts,
                alert,
                doubts,
                maybe_lost,
                is_unjudged,
                ..Self::default()
            })
        };
        let input = judged(load(), currency).with_context(|| name.clone())?;
        Ok(input.unwrap_or(Self { name, is_unjudged: true, ..Self::default() }))
    }

    /// Whether nothing in it is left unchecked or in doubt.
    pub fn is_verified(&self) -> bool {
        self.alert.iter().all(Alert::is_verified) && self.not_saved.is_none() && self.doubts.is_empty()
    }

    /// Evidence brings its own roster along.
    pub(crate) fn roster_or(&self, given: &Arc<Roster>) -> Arc<Roster> {
        self.evidence.as_ref().map_or(given, |it| &it.roster).clone()
    }
}

/// `None` if the proof may hold under a later roster. A seal names its epoch, and only a quorum can show that there is no such.
fn judged<T>(outcome: anyhow::Result<T>, currency: Currency) -> anyhow::Result<Option<T>> {
    let may_hold = |error: &anyhow::Error| {
        error.is::<NotSigned>() && currency == Currency::Replaced
            || matches!(error.downcast_ref(), Some(Error::LaterEpoch(_))) && currency != Currency::Current
    };
    outcome.map(Some).or_else(|error| if may_hold(&error) { Ok(None) } else { Err(error) })
}

pub(crate) fn name_of(path: Option<&Path>) -> String {
    path.map_or("standard input".into(), |path| path.display().to_string())
}

/// The text of a file or of standard input, up to the length that its kind may have.
pub fn read(path: Option<&Path>) -> anyhow::Result<String> {
    let mut input: Box<dyn Read> = match path {
        Some(path) => Box::new(File::open(path).context("cannot open it")?),
        None => Box::new(io::stdin()),
    };
    let mut front = Vec::new();
    input.by_ref().take(64).read_to_end(&mut front)?;
    let bytes_max = if evidence::is_evidence(&front) { evidence::BYTES_MAX } else { INPUT_BYTES_MAX };
    let text = io::read_to_string(front.chain(input).take(bytes_max + 1))?;
    ensure!(text.len() as u64 <= bytes_max, "the input is over {} MiB", bytes_max >> 20);
    Ok(text.trim_start_matches('\u{feff}').into())
}
