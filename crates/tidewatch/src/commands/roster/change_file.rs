//! The file that goes from holder to holder: a change's text, and the signatures so far.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_client::roster::SignedChange;
use tidewatch_disk::durable;
use tidewatch_proof::{
    Change, ChangeText, Error, HolderSecret, Order, Purpose, Roster, Staging, Successor, Terms,
    VoteSignature, redact,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChangeFile {
    pub(crate) text: ChangeText,
    /// Whether `apply` has given its order to a node, so that no later failure means that it will not come into force.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) handed_in: bool,
    /// For a restore, the end of its log. The text has the root, so nobody needs to sign this.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "hex")]
    pub(crate) end: Vec<u8>,
    #[serde(rename = "signature", default, skip_serializing_if = "Vec::is_empty")]
    signatures: Vec<Signature>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Signature {
    /// The holder's place in the authority.
    holder: usize,
    stage: VoteSignature,
    enact: VoteSignature,
}

impl ChangeFile {
    pub(crate) fn new(text: ChangeText) -> Self {
        Self { text, handed_in: false, end: Vec::new(), signatures: Vec::new() }
    }

    /// The same restore, with another change of the roster.
    pub(crate) fn restoring_with(self, text: &ChangeText) -> anyhow::Result<Self> {
        let (heads, nonces) = (Vec::from_iter(self.text.heads()), Vec::from_iter(self.text.nonces()));
        Ok(Self { end: self.end, ..Self::new(text.restoring(&heads, &nonces)?) })
    }

    pub(crate) fn load(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        redact::from_toml(&text).map_err(|why| anyhow!("{} is not a change: {why}", path.display()))
    }

    /// The copies of one change that holders have signed apart, as one.
    pub(crate) fn load_all(copies: &[PathBuf]) -> anyhow::Result<Self> {
        let mut file = Self::load(&copies[0])?;
        copies[1..].iter().try_for_each(|copy| file.merge(Self::load(copy)?)).map(|()| file)
    }

    pub(crate) fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = if path.exists() { durable::rewrite } else { durable::replace };
        write(path, toml::to_string(self)?.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(crate) fn note_handed_in(path: &Path) -> anyhow::Result<()> {
        Self { handed_in: true, ..Self::load(path)? }.save(path)
    }

    pub(crate) fn is_signed(&self) -> bool {
        !self.signatures.is_empty()
    }

    /// The date of the restore, if it is one.
    pub(crate) fn restored_at(&self) -> Option<u32> {
        Change::from_text(&self.text).ok()?.restored_at
    }

    /// What it leads to from this roster, or why it does not fit there.
    pub(crate) fn successor(&self, roster: &Roster) -> anyhow::Result<Successor> {
        Successor::new(roster, &self.text).map_err(|why| match why {
            Error::OtherEpoch { named, present } if named > present => {
                anyhow!("{why}: get the newer roster, by `tidewatch roster update` or from whoever made the change")
            }
            Error::OtherEpoch { named, .. } if roster.transition(named).is_some_and(|it| it.text == self.text) => {
                anyhow!("the change has been applied already, and made roster {}", named + 1)
            }
            Error::OtherEpoch { .. } => anyhow!("the change is stale: {why}. Delete it, and make it again"),
            _ => why.into(),
        })
    }

    pub(crate) fn sign(&mut self, roster: &Roster, terms: &Terms, holder: usize, secret: &HolderSecret) {
        let sign = |purpose| secret.sign(&roster.params().network, purpose, terms);
        let signature = Signature { holder, stage: sign(Purpose::Stage), enact: sign(Purpose::Enact) };
        if !self.signatures.contains(&signature) {
            self.signatures.retain(|it| it.holder != holder);
            self.signatures.push(signature);
        }
    }

    /// Keeps the first holders who are enough. A restore's closing holds their sum, so a further one must not change it.
    pub(crate) fn drop_spare_signatures(&mut self, roster: &Roster) {
        let mut holders = BTreeSet::new();
        self.signatures.retain(|it| holders.insert(it.holder));
        self.signatures.truncate(roster.authority().map_or(0, |it| it.threshold.into()));
    }

    /// Takes the signatures of another holder's copy.
    fn merge(&mut self, copy: Self) -> anyhow::Result<()> {
        ensure!(copy.text == self.text, "the files are not copies of one change");
        self.handed_in |= copy.handed_in;
        self.signatures.extend(copy.signatures);
        Ok(())
    }

    /// Drops the signatures that are not for these terms, as after an edit. Returns the names of those who have signed.
    pub(crate) fn check_signatures(&mut self, roster: &Roster, terms: Terms) -> anyhow::Result<Vec<String>> {
        let (authority, network) = (roster.authority().ok_or(Error::NoAuthority)?, roster.params().network);
        self.signatures.retain(|it| {
            [(Purpose::Stage, it.stage), (Purpose::Enact, it.enact)].into_iter().all(
                |(purpose, signature)| {
                    Order::sum(terms, [(it.holder, signature)])
                        .is_some_and(|order| authority.has_signed(&network, purpose, &order))
                },
            )
        });
        let signers = authority.holders.iter().enumerate();
        let signers = signers.filter(|(place, _)| self.signatures.iter().any(|it| it.holder == *place));
        Ok(signers.map(|(_, holder)| holder.name.clone()).collect())
    }

    /// The sums of its signatures, if it has any.
    pub(crate) fn signed(&self, terms: Terms) -> Option<SignedChange> {
        let sum = |part: fn(&Signature) -> VoteSignature| {
            Order::sum(terms, self.signatures.iter().map(|it| (it.holder, part(it))))
        };
        let staging = Staging { text: self.text.clone(), permit: sum(|it| it.stage)?.to_entry() };
        Some(SignedChange { staging, order: sum(|it| it.enact)? })
    }
}
