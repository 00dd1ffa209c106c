//! Taking rules and suspensions from the officers' statements, in evidence or at the nodes.

use std::sync::Arc;

use tidewatch_client::Statements;
use tidewatch_proof::{Act, Book, Dated, History, Roster};
use tidewatch_rules::Rules;

use crate::alert::{Alert, Sources, recheck};

/// Checks alerts under a file of rules, and fails if any is false. Without a file it tries the log's rules, which can bear an
/// alert out and cannot belie it, since its follower may have run a file.
pub(crate) async fn check(
    mut alerts: Vec<&mut Alert>,
    (roster, file): (&Arc<Roster>, Option<&Rules>),
    sources: &Sources<'_>,
) -> anyhow::Result<()> {
    let Some(last) = alerts.iter().map(|it| it.received.claim.at.index).max() else { return Ok(()) };
    let entries = statements(roster, sources, last).await;
    // A book forgets a gauge's oldest suspensions, so later ones must not push out those that matter.
    let book_at = |index: u64| {
        entries.as_ref().map(|all| Book::of(roster, all.iter().take_while(|it| it.index < index)).0)
    };
    if let Some(rules) = file {
        return recheck(alerts, (roster, rules, book_at(last).as_ref().map_err(|why| *why)), &[], sources)
            .await;
    }
    let (_, acts) = Book::of(roster, entries.iter().flatten());
    // No follower can have run a version that cannot be read.
    let version = |act: &Act| Some((act.index + 1, Rules::from_toml(act.rules()?, roster).ok()?));
    let versions = Vec::from_iter(acts.iter().filter_map(version));
    for alert in alerts.iter_mut().filter(|it| !it.received.claim.is_of_earlier_rules()) {
        let index = alert.received.claim.at.index;
        // A new version reads the recent log again, and so can raise an alert at a reading from before it.
        let first = versions.partition_point(|(start, _)| *start <= index).saturating_sub(1);
        let mut refusal = entries.as_ref().err().cloned();
        for (place, &(start, ref rules)) in versions.iter().enumerate().skip(first) {
            let book = book_at(index.max(start));
            let under = (roster, rules, book.as_ref().map_err(|why| *why));
            match recheck(vec![alert], under, &versions[..=place], sources).await {
                Ok(()) if alert.under.is_some() && !alert.is_verified() => {}
                Ok(()) => {
                    alert.under = book_at(start)
                        .ok()
                        .map(|it| origin(&(sources.name_version)(roster, &it), start > index))
                }
                Err(why) => _ = refusal.get_or_insert(format!("{:#}", why.root_cause())),
            }
            if alert.is_verified() {
                break;
            }
        }
        if alert.under.is_none() {
            alert.under = refusal.map(|why| format!("The log's own rules do not bear it out: {why}."));
        }
    }
    Ok(())
}

fn origin(version: &str, is_later: bool) -> String {
    let later = if is_later { " That is after its reading, which new rules read again." } else { "" };
    format!("The rules are the log's {version}.{later}")
}

/// All the officers' entries in the log's order, up to this index at least, or why there are none.
async fn statements(roster: &Roster, sources: &Sources<'_>, index: u64) -> Result<Vec<Dated>, String> {
    let evident = sources.evidence.iter().filter(|it| it.as_of.index >= index);
    let evident =
        evident.filter_map(|it| Some((it.as_of.index, it.statements(roster)?))).max_by_key(|(end, _)| *end);
    match (evident, &sources.reader) {
        (Some((_, entries)), _) => Ok(entries.into_iter().cloned().collect()),
        _ if roster.officers().next().is_none() => Ok(Vec::new()),
        (None, None) => {
            Err("they were not read, since --offline was given with no evidence that reaches it".into())
        }
        (None, Some(reader)) => {
            let read = reader.statements_before(index.saturating_add(1)).await;
            let Statements { histories, as_of, .. } =
                read.map_err(|why| format!("the officers' statements cannot be read: {why}"))?;
            let mut all = Vec::from_iter(
                histories.iter().flat_map(History::entries).filter(|it| it.index < as_of.index).cloned(),
            );
            all.sort_by_key(|it| it.index);
            Ok(all)
        }
    }
}
