//! Which alert an officer means. No statement can be taken back, so a slip is refused before it is signed.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use tidewatch_client::Reader;
use tidewatch_follower::cap::{Identifier, Tipped};
use tidewatch_follower::lead_up::lead_up;
use tidewatch_follower::pages::Pages;
use tidewatch_proof::{Reading, SensorId, redact};
use tidewatch_rules::dating::Dater;
use tidewatch_rules::{Rule, Rules, Take, Watch};

use super::Minutes;

/// So many entries on either side of a reading are read again. A slip in one of the last digits lands within them.
const NEAR: u64 = 2_048;
/// How far from its log time a live reading is dated at most.
const TIMELY_MS: u64 = 60_000;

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
    minutes @ Minutes { roster, end, .. }: &Minutes,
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
            let possible = Vec::from_iter(own.iter().copied().filter(|it| may_raise(it)));
            ensure!(
                !is_calm(reader, &possible, &reading, (index, row)).await,
                "the reading at index {index} raises no alert under its rule"
            );
            // An edit can raise its alert at the newest reading of a flood.
            let is_edited = own.iter().any(|it| it.condition() != own[0].condition())
                && minutes.acts.iter().any(|it| it.index > index && it.rules().is_some());
            let rules =
                Vec::from_iter(own.iter().copied().filter(|it| may_raise(it) && !is_silence && !is_edited));
            if let Some(first) = raised_before(minutes, reader, &rules, reading.sensor, (index, row)).await {
                bail!("the reading at index {index} is of a flood that had its alert by index {first}");
            }
        }
    }
    Ok(())
}

/// The index of an earlier alert that still stood at this place under each of these rules, if the log near it shows one.
async fn raised_before(
    Minutes { book, end, .. }: &Minutes,
    reader: &Reader,
    rules: &[&Rule],
    gauge: SensorId,
    place: (u64, u8),
) -> Option<u64> {
    let (from, end) = (place.0.saturating_sub(NEAR), (*end).min(place.0 + NEAR));
    let (mut pages, mut dater, mut stretches) = (Pages::new(reader.clone()), Dater::new(from), Vec::new());
    while !rules.is_empty() && dater.dated_until() <= place.0 && dater.end() < end {
        stretches.extend(dater.push(pages.read(dater.end()..end).await.ok()?, false));
    }
    let earlier = |rule: &&Rule| {
        let mut watch = Watch::new((*rule).clone(), from);
        watch.heed(book);
        let all = stretches.iter().flat_map(|it| it.run(&mut watch, from));
        let last =
            all.filter(|it| it.gauge.is_none_or(|own| own == gauge) && it.at.place() <= place).last()?;
        (!last.is_all_clear() && last.at.place() < place && !watch.is_pending(place.0))
            .then_some(last.at.index)
    };
    rules.iter().map(earlier).min().flatten().filter(|_| dater.dated_until() > place.0)
}

/// Whether these rules all have windows, and the gauge's history shows that none finds it high at this reading. A reading
/// that was logged far from its date may belong to a window of any age.
async fn is_calm(reader: &Reader, rules: &[&Rule], reading: &Reading, place: (u64, u8)) -> bool {
    let Some(reach_ms) = rules.iter().map(|it| it.reach_ms()).max() else { return false };
    if rules.iter().any(|it| it.window_ms == 0) {
        return false;
    }
    let Ok(stretches) = lead_up(reader, reading.sensor, place.0, reach_ms).await else { return false };
    let logged_ms = stretches.last().and_then(|it| it.time.unix_ms());
    let is_calm_under = |rule: &&Rule| {
        let (mut watch, mut is_calm) = (Watch::new((*rule).clone(), 0), false);
        for stretch in &stretches {
            stretch.run_and_look(&mut watch, 0, |watch, _| {
                is_calm |=
                    watch.last().is_some_and(|at| at.place() == place) && watch.last_if_high().is_none();
            });
        }
        is_calm
    };
    logged_ms.is_some_and(|ms| ms.abs_diff(reading.time_ms) <= TIMELY_MS) && rules.iter().all(is_calm_under)
}
