//! Taking rules and suspensions from the officers' statements, in evidence or at the nodes.

use std::sync::Arc;

use anyhow::bail;
use tidewatch_client::Statements;
use tidewatch_follower::recheck::Mismatch;
use tidewatch_proof::{Act, Book, Dated, History, Roster};
use tidewatch_rules::Rules;

use crate::alert::{Alert, Sources, recheck};

/// The officers' entries in the log's order, or why there are none.
type Entries = Result<Vec<Dated>, String>;

/// Checks alerts under a file of rules, and fails if any is false. Without a file it takes the log's rules, for an
/// alert whose rule they then had.
pub(crate) async fn check(
    mut alerts: Vec<&mut Alert>,
    (roster, file): (&Arc<Roster>, Option<&Rules>),
    sources: &Sources<'_>,
) -> anyhow::Result<()> {
    let Some(last) = alerts.iter().map(|it| it.received.claim.at.index).max() else { return Ok(()) };
    let entries = statements(roster, sources, last).await;
    if let Some(rules) = file {
        let book = book_at(roster, &entries, last);
        return recheck(alerts, (roster, rules, book.as_ref().map_err(|why| *why)), &[], sources).await;
    }
    let (versions, mut newest) = (versions_in(roster, &entries), None);
    for alert in alerts.iter_mut().filter(|it| !it.received.claim.is_of_earlier_rules()) {
        let mut refutation = judge(alert, roster, (&entries, &versions), sources).await;
        // A version that is not known here may have raised it, by reading back.
        if refutation == Some(false) {
            if newest.is_none() {
                newest = Some(current(sources).await);
            }
            if let Some(Some(entries)) = &newest {
                let known = (entries, &versions_in(roster, entries)[..]);
                refutation = judge(alert, roster, known, sources).await.map(|_| true);
            }
        }
        match (refutation, &mut alert.under) {
            (Some(true), Some(why)) => {
                bail!(
                    "{}: the alert is false. {why} If its follower ran a file, give that with --rules",
                    alert.name
                )
            }
            (Some(false), Some(why)) => {
                why.push_str(" Only a later version of them could, and no quorum has ruled that out.")
            }
            _ => {}
        }
    }
    Ok(())
}

/// A book forgets a gauge's oldest suspensions, so later ones must not push out those that matter.
fn book_at<'a>(roster: &Roster, entries: &'a Entries, index: u64) -> Result<Book, &'a String> {
    entries.as_ref().map(|all| Book::of(roster, all.iter().take_while(|it| it.index < index)).0)
}

/// Each with the first index that it serves. No follower can have run a version that cannot be read.
fn versions_in(roster: &Roster, entries: &Entries) -> Vec<(u64, Rules)> {
    let (_, acts) = Book::of(roster, entries.iter().flatten());
    let version = |act: &Act| Some((act.index + 1, Rules::from_toml(act.rules()?, roster).ok()?));
    acts.iter().filter_map(version).collect()
}

/// Tries each version that can have raised it. If all refute it, returns whether that holds for any later one too.
async fn judge(
    alert: &mut Alert,
    roster: &Arc<Roster>,
    (entries, versions): (&Entries, &[(u64, Rules)]),
    sources: &Sources<'_>,
) -> Option<bool> {
    let index = alert.received.claim.at.index;
    // A new version reads the recent log again, and so can raise an alert at a reading from before it.
    let begun = versions.partition_point(|(start, _)| *start <= index);
    let mut refusal = None;
    alert.under = None;
    let former = before_renaming(alert, &versions[..begun]);
    for place in (begun.saturating_sub(1)..versions.len()).chain(former) {
        let &(start, ref rules) = &versions[place];
        let book = book_at(roster, entries, index.max(start));
        let under = (roster, rules, book.as_ref().map_err(|why| *why));
        match recheck(vec![alert], under, &versions[..=place], sources).await {
            Ok(()) if alert.under.is_some() && !alert.is_verified() => {}
            Ok(()) => {
                alert.under = book_at(roster, entries, start)
                    .ok()
                    .map(|it| origin(&(sources.name_version)(roster, &it), start > index))
            }
            Err(why) => _ = refusal.get_or_insert(why),
        }
        if alert.is_verified() {
            break;
        }
    }
    if alert.under.is_some() {
        return None;
    }
    let why = entries.as_ref().err().cloned().or(refusal.as_ref().map(|why| why.root_cause().to_string()));
    alert.under = why.map(|why| format!("The log's own rules do not bear it out: {why}."));
    // Only a file can have had a rule that the log then lacked.
    let is_belied = !matches!(refusal?.downcast_ref()?, Mismatch::NoRule(_) | Mismatch::OtherVersion);
    let book = book_at(roster, entries, index).ok().filter(|_| is_belied && begun > 0)?;
    Some(sources.rule_out_later(alert, roster, &book, &versions[..begun]))
}

/// For an all-clear whose rule has another name in the last of these versions, the place of the last that had its own.
fn before_renaming(alert: &Alert, versions: &[(u64, Rules)]) -> Option<usize> {
    let claim = Some(&alert.received.claim).filter(|it| !it.clears.is_empty())?;
    let own = |(place, (_, all)): (usize, &(u64, Rules))| {
        Some((place, all.rules.iter().find(|it| it.name == claim.rule)?.condition()))
    };
    let (place, condition) = versions.iter().enumerate().rev().find_map(own)?;
    let (_, last) = versions[place + 1..].last()?;
    last.rules.iter().any(|it| it.condition() == condition).then_some(place)
}

fn origin(version: &str, is_later: bool) -> String {
    let later = if is_later { " That is after its reading, which new rules read again." } else { "" };
    format!("The rules are the log's {version}.{later}")
}

/// All up to this index at least.
async fn statements(roster: &Roster, sources: &Sources<'_>, index: u64) -> Entries {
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
            read.map(|it| in_order(&it))
                .map_err(|why| format!("the officers' statements cannot be read: {why}"))
        }
    }
}

/// The same up to the present, if a quorum shows that.
async fn current(sources: &Sources<'_>) -> Option<Entries> {
    let statements = sources.reader.as_ref()?.statements().await.ok()?;
    statements.is_current.then(|| Ok(in_order(&statements)))
}

fn in_order(Statements { histories, as_of, .. }: &Statements) -> Vec<Dated> {
    let all = histories.iter().flat_map(History::entries);
    let mut all = Vec::from_iter(all.filter(|it| it.index < as_of.index).cloned());
    all.sort_by_key(|it| it.index);
    all
}
