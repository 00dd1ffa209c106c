//! Gauges that fell silent before all that a new or edited rule has read. One of them may have drowned in a flood.
//!
//! Their last readings may lie in the archives, so nothing waits for them. Each start looks again, so nothing is kept either.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Book, SensorId};
use tidewatch_rules::{Alert, Rule, Take, Watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Following;
use crate::dating::Stretch;
use crate::lead_up::lead_up;
use crate::succession::Heir;

const ASKED_AT_ONCE: usize = 4;
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// A rule, the index from which it has read the log, and the gauges of which it has read nothing.
type Blind = (Rule, u64, BTreeSet<SensorId>);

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
            } else if !high.is_empty() {
                let used = self.bookmark.outbox.used(&name);
                let (recalled, documents) = heir.succeed(watch.standing(), self.watches.time, &used);
                watch.take_over(recalled.standing());
                let draft = |it| self.outputs.draft(watch.rule(), Alert { from: None, ..it });
                drafts.extend(documents.into_iter().map(draft));
            }
        }
        self.note_news();
        self.post(drafts);
    }
}

/// Runs each rule over what led up to the last entries of its unheard gauges, as far as that is from the index `first` on.
async fn recall(reader: Reader, blind: Vec<Blind>, book: Book, first: u64) -> Vec<Heir> {
    let reach_ms = blind.iter().map(|(rule, ..)| rule.reach_ms()).max().unwrap_or(0);
    let gauges = BTreeSet::from_iter(blind.iter().flat_map(|(.., gauges)| gauges).copied());
    let last_of = async |gauge: SensorId| -> Result<Vec<Stretch>, ReadError> {
        match reader.last_known(gauge).await?.filter(|it| it.index >= first) {
            Some(last) => lead_up(&reader, gauge, last.index, reach_ms).await,
            None => Ok(Vec::new()),
        }
    };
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
        let Ok(stretches) = last_of(gauge).await else {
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
