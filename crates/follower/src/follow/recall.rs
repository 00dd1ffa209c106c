//! Gauges that fell silent before all that a new or edited rule has read. One of them may have drowned in a flood.
//!
//! Their last readings may lie in the archives. So a take-over at a switch of the rules waits only briefly for them, and nothing
//! else does. Each start looks again, so nothing is kept either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Book, Entry, LogTime, Reading, SensorId};
use tidewatch_rules::{Alert, Rule, Take, Watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Following;
use crate::dating::Stretch;
use crate::lead_up::{last_before, lead_up};
use crate::succession::{Heir, Highs, Used};

const ASKED_AT_ONCE: usize = 4;
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// How many of a gauge's failure codes and imports are passed over, and in how many steps, each twice as long as the last.
const PASSED_MAX: usize = 1 << 16;
const STEPS_MAX: u32 = 16;

/// A rule, the index from which it has read the log, and the gauges of which it has read nothing.
pub(super) type Blind = (Rule, u64, BTreeSet<SensorId>);

#[derive(Default)]
pub(super) struct Recall {
    has_begun: bool,
    task: JoinSet<Vec<Heir>>,
}

impl Recall {
    /// Each has read only such gauges. Nothing is lost if the wait is cancelled.
    pub(super) async fn found(&mut self) -> Option<Vec<Heir>> {
        Some(self.task.join_next().await?.expect("no task panics"))
    }
}

impl Following {
    /// It begins once the rules have read the recent log.
    pub(super) fn start_recall(&mut self) {
        if self.recall.has_begun
            || self.dater.is_none()
            || self.watches.is_rebuilding()
            || self.desk.is_in_doubt()
        {
            return;
        }
        self.recall.has_begun = true;
        let first = self.bookmark.start;
        let late = self.watches.all.iter().filter(|it| it.start() > first && it.rule().take != Take::Silence);
        let blind = Vec::from_iter(late.map(|it| (it.rule().clone(), it.start(), it.unheard().collect())));
        if !blind.is_empty() {
            let book = self.desk.book.borrow().clone();
            self.recall.task.spawn(recall(self.follower.tied_reader(), blind, book, first));
        }
    }

    pub(super) fn take_recalled(&mut self, heirs: Vec<Heir>) {
        let (mut drafts, next) = (Vec::new(), *self.read.borrow());
        for mut heir in heirs {
            heir.watch_mut().heed(&self.desk.book.borrow());
            heir.watch_mut().reach(next);
            let name = heir.watch_mut().rule().name.clone();
            let Some(watch) = self.watches.all.iter_mut().find(|it| it.rule().name == name) else { continue };
            let high = BTreeSet::from_iter(heir.high());
            if !high.is_subset(&watch.unheard().collect()) {
                // One of them has reported since.
                self.recall.has_begun = false;
            } else {
                let used = self.bookmark.outbox.used(&name);
                let documents = add_recalled(watch, heir, Highs::new(), self.watches.time, &used);
                drafts.extend(documents.into_iter().map(|it| self.outputs.draft(watch.rule(), it)));
            }
        }
        self.note_news();
        self.post(drafts);
    }
}

/// Has a watch take over the high gauges of an heir that has read only gauges which it has not, and returns their documents.
/// If they complete an agreement, its alert is at the newest of their last high readings and the watch's own `highs`.
pub(super) fn add_recalled(
    watch: &mut Watch,
    heir: Heir,
    mut highs: Highs,
    time: LogTime,
    used: &Used,
) -> Vec<Alert> {
    if heir.high().next().is_none() {
        return Vec::new();
    }
    highs.extend(heir.highs().clone());
    let (recalled, mut documents) = heir.succeed(watch.standing(), time, used);
    watch.take_over(recalled.standing());
    highs.retain(|_, (at, _)| used.is_behind(None, *at));
    documents.extend(watch.raise_untold(&highs));
    documents.into_iter().map(|it| Alert { from: None, ..it }).collect()
}

/// What led up to a gauge's last valid reading for each of these rules, from the index `first` on and before the rule began.
async fn last_words(
    reader: &Reader,
    gauge: SensorId,
    mut blind: Vec<&Blind>,
    first: u64,
) -> Result<Vec<Stretch>, ReadError> {
    let reach_ms = blind.iter().map(|(rule, ..)| rule.reach_ms()).max().unwrap_or(0);
    let end = blind.iter().map(|(_, end, _)| *end).max().unwrap_or(0);
    let mut last = reader.last_known(gauge).await?.map(|it| it.index);
    if last >= Some(end) {
        last = last_before(reader, gauge, end).await?;
    }
    let (mut found, mut words, mut passed) = (Vec::new(), BTreeSet::new(), 0);
    for step in 0..STEPS_MAX {
        let Some(index) = last.filter(|it| *it >= first) else { break };
        let stretches = lead_up(reader, gauge, index, reach_ms.saturating_mul(1 << step)).await?;
        let live = |it: &Stretch| {
            Vec::from_iter(it.entries.iter().flat_map(Entry::readings).filter(|it| !it.is_import()))
        };
        let readings = Vec::from_iter(
            stretches.iter().flat_map(|it| live(it).into_iter().map(|reading| (it.from, reading))),
        );
        blind.retain(|(rule, end, _)| {
            let is_of_kind = |it: &Reading| it.measurements.iter().any(|it| it.kind == rule.kind);
            let is_word = |(index, it): &&(u64, Reading)| {
                index < end && is_of_kind(it) && rule.is_credible(it, LogTime::NONE)
            };
            let word = readings.iter().rfind(is_word).map(|it| it.0);
            words.extend(word.filter(|it| step > 0 || *it != index));
            // A gauge that measures only other kinds would be read from its beginning.
            word.is_none() && (readings.is_empty() || readings.iter().any(|it| is_of_kind(&it.1)))
        });
        let oldest = stretches.first().map_or(index, |it| it.from);
        passed += stretches.len();
        if step == 0 {
            found = stretches;
        }
        if blind.is_empty() || passed > PASSED_MAX {
            break;
        }
        last = last_before(reader, gauge, oldest).await?;
    }
    for index in words {
        found.extend(lead_up(reader, gauge, index, reach_ms).await?);
    }
    found.sort_by_key(|it| it.from);
    found.dedup_by_key(|it| it.from);
    Ok(found)
}

/// Runs each rule over what led up to the last readings of its unheard gauges, as far as that is from the index `first` on.
pub(super) async fn recall(reader: Reader, blind: Vec<Blind>, book: Book, first: u64) -> Vec<Heir> {
    let gauges = BTreeSet::from_iter(blind.iter().flat_map(|(.., gauges)| gauges).copied());
    let run = |(rule, ..): &Blind, stretches: &mut dyn Iterator<Item = &Stretch>, end: u64| {
        let mut stretches = stretches.filter(|it| (first..end).contains(&it.from)).peekable();
        let from = stretches.peek().map_or(end, |it| it.from);
        let mut watch = Watch::new(rule.clone(), from);
        watch.do_without_marks();
        watch.heed(&book);
        let mut heir = Heir::new(watch, from, u64::MAX);
        stretches.for_each(|it| heir.read(it, from));
        heir
    };
    // Only the histories of high gauges are kept, since thousands may be silent.
    let if_high = async |gauge: SensorId| loop {
        let own = blind.iter().filter(|it| it.2.contains(&gauge)).collect();
        let Ok(stretches) = last_words(&reader, gauge, own, first).await else {
            sleep(RETRY_AFTER).await;
            continue;
        };
        let is_high =
            |it: &Blind| it.2.contains(&gauge) && run(it, &mut stretches.iter(), it.1).high().count() > 0;
        break if blind.iter().any(is_high) { stretches } else { Vec::new() };
    };
    let asked = Vec::from_iter(gauges.into_iter().map(if_high));
    let all = stream::iter(asked).buffer_unordered(ASKED_AT_ONCE).concat().await;
    let all = BTreeMap::from_iter(all.iter().map(|it| (it.from, it)));
    let own = |it: &Blind| {
        let is_own = |stretch: &&Stretch| stretch.entries.iter().all(|entry| it.2.contains(&entry.sensor()));
        run(it, &mut all.values().copied().filter(is_own), it.1)
    };
    blind.iter().map(own).collect()
}
