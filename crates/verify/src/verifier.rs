//! Holding files against the valley's present log.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_client::Reader;
use tidewatch_client::roster::Currency;
use tidewatch_proof::{Book, Roster};
use tidewatch_rules::Rules;

use crate::alert::Sources;
use crate::evidence::is_evidence;
use crate::input::{name_of, read};
use crate::{Input, logged};

/// All that files are judged by.
pub struct Verifier<C> {
    /// The newest roster that could be had.
    pub roster: Arc<Roster>,
    /// What the nodes have shown of it.
    pub currency: Currency,
    /// Makes a reader under a roster. There is none if no node may be asked.
    pub connect: Option<C>,
    /// Where followers began whose documents do not say.
    pub from: u64,
    /// Says in words which version of the log's rules a book has in force.
    pub name_version: fn(&Roster, &Book) -> String,
}

impl<C: Fn(Arc<Roster>) -> anyhow::Result<Reader>> Verifier<C> {
    /// Reads files, or standard input for `None`, and fails if the roster shows one false.
    ///
    /// Evidence brings the changes of the roster along, so the other files are judged by the latest that any leads to.
    pub fn load(&mut self, paths: &[Option<&Path>]) -> anyhow::Result<Vec<Input>> {
        let (mut inputs, mut files) = (BTreeMap::new(), Vec::new());
        for (place, path) in paths.iter().copied().enumerate() {
            let (name, text) = (name_of(path), read(path).with_context(|| name_of(path))?);
            if is_evidence(text.as_bytes()) {
                inputs.insert(place, Input::load(name.clone(), &text, &self.roster, self.currency)?);
            }
            files.push((place, name, text));
        }
        let rosters = inputs.values().map(|it| it.roster_or(&self.roster));
        let latest = rosters.reduce(|latest, other| if other.outranks(&latest) { other } else { latest });
        self.roster = latest.unwrap_or(self.roster.clone());
        // A restore or a change that only other evidence has may void this.
        inputs.retain(|_, it| {
            let own = it.roster_or(&self.roster);
            self.roster.follows_from(&own) && own.params().restored_at == self.roster.params().restored_at
        });
        for (place, name, text) in files {
            if let Entry::Vacant(entry) = inputs.entry(place) {
                entry.insert(Input::load(name, &text, &self.roster, self.currency)?);
            }
        }
        Ok(inputs.into_values().collect())
    }

    /// Fails if retired keys have forged a seal, or if a restore has voided it. What the nodes cannot settle stays in doubt.
    pub async fn settle(&self, inputs: &mut [Input]) -> anyhow::Result<()> {
        self.refuse_the_forged(inputs).await?;
        self.refuse_the_lost(inputs).await?;
        inputs.iter_mut().for_each(|it| it.doubts.of_the_roster = self.currency == Currency::Replaced);
        Ok(())
    }

    async fn refuse_the_forged(&self, inputs: &mut [Input]) -> anyhow::Result<()> {
        let Some(connect) = &self.connect else { return Ok(()) };
        for input in inputs.iter_mut().filter(|input| !input.doubts.is_empty()) {
            let settle = async {
                let reader = connect(input.roster_or(&self.roster))?;
                input.doubts.settle(&reader).await
            };
            settle.await.with_context(|| input.name.clone())?;
            if !input.doubts.is_empty() {
                break;
            }
        }
        Ok(())
    }

    async fn refuse_the_lost(&self, inputs: &mut [Input]) -> anyhow::Result<()> {
        let mut may_ask = self.connect.as_ref();
        for input in inputs.iter_mut().filter(|it| !it.maybe_lost.is_empty()) {
            if let Some(connect) = may_ask {
                let roster = input.roster_or(&self.roster);
                let compare = async { input.maybe_lost.compare(&connect(roster)?, self.currency).await };
                let has_answer = compare.await.with_context(|| input.name.clone())?;
                may_ask = may_ask.filter(|_| has_answer);
            }
            if input.maybe_lost.needs_nodes && (may_ask.is_none() || self.currency != Currency::Current) {
                input.doubts.of_a_restore = true;
            }
        }
        Ok(())
    }

    /// Derives the alerts again, and fails if one is false. Without a way to load `rules`, it tries those in the log.
    pub async fn recheck(
        &self,
        inputs: &mut [Input],
        rules: Option<impl FnOnce(&Roster) -> anyhow::Result<Rules>>,
    ) -> anyhow::Result<()> {
        let (mut alerts, mut proved) = (Vec::new(), Vec::new());
        for Input { name, alert, evidence, doubts, .. } in
            inputs.iter_mut().filter(|input| input.not_saved.is_none())
        {
            let is_receipt = alert.is_none() && evidence.is_none();
            ensure!(rules.is_none() || !is_receipt, "{name}: this is a receipt, and not an alert");
            alerts.extend(alert);
            proved.extend(evidence.as_ref().filter(|_| doubts.is_empty()));
        }
        let roster = &self.roster;
        let rules = rules.map(|load| load(roster)).transpose()?;
        ensure!(
            rules.is_none() || !alerts.is_empty() || proved.is_empty(),
            "--rules needs an alert to check"
        );
        if alerts.is_empty() {
            return Ok(());
        }
        let sources = Sources {
            reader: self.connect.as_ref().map(|connect| connect(roster.clone())).transpose()?,
            evidence: proved.iter().map(|it| &it.evidence).collect(),
            from: self.from,
            name_version: self.name_version,
        };
        logged::check(alerts, (roster, rules.as_ref()), &sources).await
    }
}
