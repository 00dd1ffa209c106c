//! A rules file, and what makes one sound.

use std::collections::BTreeSet;

use serde::Deserialize;
use tidewatch_proof::{Roster, SensorId, Steps};

use crate::{Rule, Status, Take};

/// The contents of a rules file.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// The valley that they were written for. Another may well have gauges of the same names and ids.
    network: Option<String>,
    /// Who issues the alerts, such as `floods@valley.example`.
    pub sender: String,
    /// Whether the alerts are to be acted on.
    #[serde(default)]
    pub status: Status,
    /// The rules, in the file's order.
    #[serde(rename = "rule")]
    pub rules: Vec<Rule>,
    /// The file itself.
    #[serde(skip)]
    pub text: String,
}

/// What is wrong with a rules file.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RulesError(String);

impl Rules {
    /// Reads a rules file, and checks it against the roster.
    pub fn from_toml(text: &str, roster: &Roster) -> Result<Self, RulesError> {
        let mut file: Self = tidewatch_proof::redact::from_toml(text).map_err(RulesError)?;
        let is_odd = |c: char| !c.is_ascii_graphic() || ",<&".contains(c);
        if file.sender.is_empty() || file.sender.contains(is_odd) {
            return Err(RulesError("`sender` must be an identifier with no space, comma, < or &".into()));
        }
        let is_bound = file.network.is_some() || file.status == Status::Actual;
        if is_bound && file.network != Some(hex::encode(roster.params().network)) {
            return Err(RulesError("`network` must be the one that `tidewatch roster check` prints".into()));
        }
        let mut names = BTreeSet::new();
        for rule in &mut file.rules {
            let is_new = names.insert(rule.name.clone());
            let checked = if is_new { rule.check(roster) } else { Err("another rule has this name".into()) };
            checked.map_err(|why| RulesError(format!("rule `{}`: {why}", rule.name)))?;
        }
        Ok(Self { text: text.into(), ..file })
    }

    /// Fails if there is no rule, or one that can never raise an alert. Such rules are not to be proposed or approved.
    pub fn check_use(&self, roster: &Roster) -> Result<(), RulesError> {
        let futile =
            |rule: &Rule| Some(format!("rule `{}` can never alert: {}", rule.name, rule.futility(roster)?));
        let empty = self.rules.is_empty().then(|| "it has no [[rule]], so no gate could ever alert".into());
        empty.or_else(|| self.rules.iter().find_map(futile)).map_or(Ok(()), |why| Err(RulesError(why)))
    }

    /// All the gauges that they watch, unless a rule is over the whole valley.
    pub fn named_gauges(&self) -> Option<BTreeSet<SensorId>> {
        let named = self.rules.iter().flat_map(|rule| rule.gauges.keys().copied());
        self.rules.iter().all(|rule| !rule.enrolled.is_all).then(|| named.collect())
    }

    /// How closely they must see log time move. A rule on silence needs every outage of the valley.
    pub fn steps(&self) -> Steps {
        if self.rules.iter().any(|rule| rule.take == Take::Silence) { Steps::Fine } else { Steps::Coarse }
    }

    /// A notice for each gauge that they call by an earlier name.
    pub fn renamed(&self, roster: &Roster) -> BTreeSet<String> {
        let notice = |(id, name): (&SensorId, &String)| {
            let new = &roster.sensor(*id).filter(|it| it.name != *name)?.name;
            Some(format!(
                "gauge {id}, which the rules call `{name}`, is now called `{new}`: they go on watching it"
            ))
        };
        self.rules.iter().flat_map(|rule| &rule.gauges).filter_map(notice).collect()
    }
}
