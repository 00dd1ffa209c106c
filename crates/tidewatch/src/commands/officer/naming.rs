//! Which alert an officer means. No statement can be taken back, so a slip is refused before it is signed.

use std::path::Path;

use anyhow::{Context, ensure};
use tidewatch_client::Reader;
use tidewatch_follower::cap::{Identifier, Tipped};
use tidewatch_proof::{SensorId, redact};
use tidewatch_rules::{Rule, Rules, Take};

use super::Minutes;

/// The name to sign. Rules are checked if the log has any, but not for a document's file, whose follower may run its own.
pub(super) async fn name_alert(minutes: &Minutes, reader: &Reader, given: &str) -> anyhow::Result<String> {
    let (roster, path) = (&minutes.roster, Path::new(given));
    let file = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".xml"));
    let (name, shown) = (file.unwrap_or(given), redact::quoted(file.unwrap_or(given)));
    let parse = |text: &str| Rules::from_toml(text, roster).ok().map(|it| it.rules);
    if let Some(identifier) = Identifier::parse(roster, name) {
        let versions = minutes.acts.iter().filter_map(|it| parse(it.rules()?));
        let rules = if path.is_file() { Vec::new() } else { versions.flatten().collect() };
        let cure =
            || format!("cannot take {shown} for an alert, so give its document's file or its rule's name");
        return check(minutes, reader, &identifier, rules).await.with_context(cure).map(|()| name.into());
    }
    let rules = minutes.book.rules().and_then(|(text, _)| parse(text));
    let names = Vec::from_iter(rules.iter().flatten().map(|rule| &*rule.name));
    if !names.contains(&name) {
        ensure!(!name.starts_with("tidewatch-"), "{shown} is no alert of this valley");
        ensure!(
            rules.is_none(),
            "{shown} is no alert's identifier, and none of the rules: {}",
            names.join(", ")
        );
    }
    Ok(name.into())
}

/// Fails if none of these `rules` can have raised it. If there are none, any rule may have.
async fn check(
    Minutes { roster, end, .. }: &Minutes,
    reader: &Reader,
    Identifier { rule, is_silence, tipped }: &Identifier<'_>,
    rules: Vec<Rule>,
) -> anyhow::Result<()> {
    let own = Vec::from_iter(rules.iter().filter(|it| it.name == *rule));
    ensure!(rules.is_empty() || !own.is_empty(), "the log has never had a rule {}", redact::quoted(rule));
    let any = |test: &dyn Fn(&Rule) -> bool| own.is_empty() || own.iter().any(|it| test(it));
    let is_gauge = |id: SensorId| roster.sensor(id).is_some_and(|it| !it.officer);
    match *tipped {
        Tipped::NotSaved(gauge) => {
            ensure!(is_gauge(gauge) && any(&|it| it.watches(gauge)), "its rule has no gauge {gauge}");
        }
        Tipped::At(index, row) => {
            ensure!(index < *end, "the log has not reached index {index}");
            let receipt =
                reader.receipt(index).await.with_context(|| format!("no node gives index {index}"))?;
            let reading = receipt.entry.readings().nth(row.into());
            let reading = reading.with_context(|| format!("index {index} holds no such reading"))?;
            let may_raise = |rule: &Rule| {
                let is_high =
                    |it| rule.take != Take::Latest || rule.figure(it) > rule.limits(reading.sensor).above;
                rule.watches(reading.sensor)
                    && (rule.take == Take::Silence) == *is_silence
                    && rule.measured(&reading).is_some_and(is_high)
            };
            ensure!(any(&may_raise), "the reading at index {index} raises no alert under its rule");
        }
    }
    Ok(())
}
