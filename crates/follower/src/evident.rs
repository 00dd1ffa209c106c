//! Evidence in place of the log, for rules to run over.
//!
//! A gauge's entries prove that it logged nothing for a time. But that is no silence if the valley was down, so a rule on
//! silence also needs the marks of that time. Evidence holds them as proofs of time. To leave any out puts the alert off.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewatch_client::{Event, FollowOptions, Follower, Reader};
use tidewatch_proof::{Book, Dated, Evidence, Extract, History, LogTime, SensorId, Steps};
use tidewatch_rules::{Rule, Watch};
use tokio::time::{Instant, timeout_at};

use crate::dating::Stretch;

/// The most marks that are proved for one rule, which are 11 hours of log time. Each takes about 4 kB.
const MARKS_MAX: usize = 4_096;
const PATIENCE: Duration = Duration::from_secs(30);

/// The part of the log in which verified evidence has all these gauges' entries, with the marks that it proves.
pub(crate) fn extract(evidence: &Evidence, gauges: impl Iterator<Item = SensorId>) -> Option<Extract> {
    let histories = BTreeMap::from_iter(evidence.histories.iter().rev().map(|it| (it.sensor, it)));
    let stretch = |gauge| histories.get(&gauge)?.stretches.last();
    let all = gauges.map(stretch).collect::<Option<Vec<_>>>()?;
    let from = all.iter().map(|it| it.indices().start).max()?;
    let end = all.iter().map(|it| it.indices().end).min()?;
    let marks = evidence.receipts().filter_map(|it| {
        Some(Dated { index: it.index, time: it.entry.mark()?.time, entry: it.entry.clone() })
    });
    // A version of the rules takes over at the log time of its approval.
    let sheets = evidence.histories.iter().flat_map(History::entries).filter(|it| it.entry.is_sheet());
    let mut entries =
        Vec::from_iter(all.iter().flat_map(|it| &it.entries).chain(sheets).cloned().chain(marks));
    entries.retain(|it| (from..=end).contains(&it.index));
    entries.sort_by_key(|it| it.index);
    entries.dedup_by_key(|it| it.index);
    Some(Extract { from, time_before: LogTime::NONE, entries })
}

/// The indices of the marks from each last reading to its alert of silence, for the newest such alerts in some evidence.
/// It is `None` if no node gives the log's marks.
pub async fn marks_of_silences(
    reader: &Reader,
    evidence: &Evidence,
    rule: &Rule,
    book: &Book,
) -> Option<BTreeSet<u64>> {
    let Some(mut extract) = extract(evidence, rule.gauges.keys().copied()) else {
        return Some(BTreeSet::new());
    };
    let (from, end) = (extract.from, extract.entries.last().map_or(0, |it| it.index));
    let marks = marks(reader, rule.gauges.keys().copied().take(1).collect(), from, end).await?;
    extract.entries.extend(marks.values().cloned());
    extract.entries.sort_by_key(|it| it.index);
    extract.entries.dedup_by_key(|it| it.index);

    let (mut watch, mut silences, mut needed) =
        (Watch::new(rule.clone(), from), VecDeque::new(), BTreeSet::new());
    watch.heed(book);
    for stretch in Stretch::all_in(extract) {
        for alert in stretch.run(&mut watch, from).iter().filter(|it| !it.is_all_clear()) {
            silences.push_front(alert.evidence.iter().fold(alert.at.index, |a, b| a.min(*b))..stretch.end());
        }
    }
    for silence in silences {
        let own = Vec::from_iter(marks.range(silence).map(|it| *it.0).filter(|it| !needed.contains(it)));
        if needed.len() + own.len() <= MARKS_MAX {
            needed.extend(own);
        }
    }
    Some(needed)
}

/// A mark for each step of log time. A light follower gives those, and needs some gauge to follow.
async fn marks(
    reader: &Reader,
    gauge: BTreeSet<SensorId>,
    from: u64,
    end: u64,
) -> Option<BTreeMap<u64, Dated>> {
    let options = FollowOptions { from: Some(from), ..FollowOptions::default() };
    let mut follower =
        Follower::light(reader.clone(), options, &gauge).in_steps(Steps::Fine).knowing_size(end + 1);
    let (mut marks, mut next, mut deadline) = (BTreeMap::new(), from, Instant::now() + PATIENCE);
    let mut time = LogTime::NONE;
    while next <= end {
        if let Event::Extract(Extract { entries, .. }) = timeout_at(deadline, follower.next()).await.ok()? {
            (next, deadline) = (entries.last().map_or(next, |it| it.index + 1), Instant::now() + PATIENCE);
            let is_step = |it: &Dated| it.entry.is_mark() && std::mem::replace(&mut time, it.time) != it.time;
            marks.extend(
                entries.into_iter().filter(|it| it.index <= end).filter(is_step).map(|it| (it.index, it)),
            );
        }
    }
    Some(marks)
}
