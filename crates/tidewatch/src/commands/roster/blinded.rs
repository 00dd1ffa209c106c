//! The rules that can never say `clear` once gauges are revoked.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_proof::{NodeId, Roster, RosterFile, SensorId};
use tidewatch_rules::{Rule, Rules, Take};
use tokio::time::timeout;

use crate::commands::connect::block_on;
use crate::output::warn;

/// A stolen key must not wait long for nodes that do not answer.
const WAIT_MAX: Duration = Duration::from_secs(5);

/// Names those among the log's rules, for a change that leads to `next`.
pub(super) fn warn_of(roster: Roster, next: &RosterFile) -> anyhow::Result<()> {
    let was_active = |id: SensorId| roster.sensor(id).is_some_and(|it| it.is_active());
    let is_active = |id: SensorId| next.sensors.get(id.index()).is_some_and(|it| it.is_active());
    if roster.officers().next().is_none() || roster.gauges().all(|(id, _)| is_active(id) || !was_active(id)) {
        return Ok(());
    }
    block_on(async {
        let read = timeout(WAIT_MAX, logged_rules(Arc::new(roster.clone()))).await;
        match read.context("the nodes do not answer").and_then(|it| it) {
            Ok(rules) => {
                let blinded = rules.iter().filter(|it| is_blind(it, is_active) && !is_blind(it, was_active));
                for Rule { name, .. } in blinded {
                    warn(format!(
                        "The log's rule {name:?} will NEVER BE CLEAR after this change, which keeps its gates closed. Rekey the \
                         gauge, or have officers sign rules that leave it out."
                    ));
                }
            }
            Err(why) => warn(format!("The log's rules that this change touches are not known: {why:#}")),
        }
        Ok(())
    })
}

async fn logged_rules(roster: Arc<Roster>) -> anyhow::Result<Vec<Rule>> {
    let reader = Reader::new(Http::new(roster.clone()), Arc::new(SealCache::new(roster)), NodeId(0));
    let reader = reader.asking_those_that_answer().await;
    let (statements, roster) = (reader.statements_before(reader.longest().await?).await?, reader.roster());
    let (book, _) = statements.read(&roster, u64::MAX);
    Ok(book
        .rules()
        .map(|(text, _)| Rules::from_toml(text, &roster))
        .transpose()?
        .map_or(Vec::new(), |it| it.rules))
}

/// A revoked gauge may be high for all that a rule knows. One on silence leaves it out, unless too few would remain.
fn is_blind(rule: &Rule, is_active: impl Fn(SensorId) -> bool) -> bool {
    let (active, needed) = (rule.gauges.keys().filter(|id| is_active(**id)).count(), rule.agree.unwrap_or(1));
    rule.gauges.len() - active >= needed && (rule.take != Take::Silence || active < needed)
}
