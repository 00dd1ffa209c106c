//! Rules that read the log again, because they are new or edited, or their cache is behind or lost.
//!
//! No flood may wait long for that. So a stand-in, which knows only what the bookmark says, serves the log's head once the
//! rebuild has had its head start. It can alert later than other followers, so the rebuild then adds the documents that they have.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_client::{Event, FollowOptions, Follower, Reader};
use tidewatch_proof::{Book, Entry, LogTime};
use tidewatch_rules::{Rule, Standing, Take, Vote, Watch};
use tokio::sync::watch::Receiver;
use tokio::time::{sleep, timeout};

use super::officers::{self, Scope};
use super::outputs::{RETRY_AFTER, give_way};
use super::recall::recall;
use crate::dating::{Dater, Stretch};
use crate::pages::Pages;
use crate::succession::Heir;

/// So many entries are read at the least, for the sake of loggers that send old readings again.
const ENTRIES_MIN: u64 = 50_000;

const CITED_AT_ONCE: usize = 8;
/// How long a take-over at a switch waits for the last readings of silent gauges.
const RECALL_WAIT_MAX: Duration = Duration::from_secs(5);

pub(super) struct Rebuild {
    /// The first index that its watches have not seen.
    pub(super) next: u64,
    pub(super) heirs: Vec<Heir>,
    /// What it has read past a switch of the rules, and holds back. A take-over at the switch's own index gives every
    /// follower the same documents, wherever its head was.
    pub(super) rest: Option<Vec<Stretch>>,
    /// By the rules' names, what they make of the gauges that had fallen silent before all that they have read.
    pub(super) recalled: BTreeMap<String, Heir>,
    source: Source,
}

/// The log, and how the follower is getting on with its head.
pub(super) struct Source {
    reader: Reader,
    scope: Scope,
    book: Receiver<Book>,
    /// Whether the head waits for it, so that it need leave no room on the link.
    is_awaited: bool,
    pages: Pages,
    /// Where the stand-ins began, and where the head is.
    start: u64,
    head: Receiver<u64>,
    is_at_ease: Receiver<bool>,
}

impl Rebuild {
    pub(super) fn new(source: Source, next: u64, watches: Vec<Watch>) -> Box<Self> {
        Box::new(Self {
            next,
            heirs: watches.into_iter().map(|it| Heir::new(it, next, source.start)).collect(),
            rest: None,
            recalled: BTreeMap::new(),
            source,
        })
    }

    /// Begins as far back as these rules reach, but not before `start`. Each comes with what it has taken over. If a figure of
    /// that rests on a value that is no longer valid, they reach back from there.
    pub(super) async fn reaching_back(
        mut source: Source,
        start: u64,
        rules: Vec<(Rule, Standing)>,
    ) -> Box<Self> {
        let (end, reach_ms) =
            (source.start, rules.iter().map(|(rule, _)| rule.reach_ms()).max().unwrap_or(0));
        let mut from = end.saturating_sub(ENTRIES_MIN).max(start);
        let ruled_out = source.first_ruled_out(&rules, from).await;
        for anchor in [end].into_iter().chain(ruled_out.map(|index| index + 1)) {
            from = from.min(anchor.saturating_sub(1)).max(start);
            if from > start {
                let since_ms = source.time_before(anchor).await.saturating_sub(reach_ms as u64);
                while from > start && source.time_before(from).await > since_ms {
                    from = from.saturating_sub((anchor - from).div_ceil(2)).max(start);
                }
            }
        }
        let heirs = rules.into_iter().map(|(rule, _)| Heir::new(Watch::new(rule, from), from, end)).collect();
        Box::new(Self { next: from, heirs, rest: Some(Vec::new()), recalled: BTreeMap::new(), source })
    }

    /// Reads as far as the follower has by now.
    pub(super) async fn read_on(mut self: Box<Self>) -> Box<Self> {
        let (end, mut dater) = (*self.source.head.borrow(), Dater::new(self.next));
        if let Some(follower) = self.source.follower(self.next) {
            return self.follow(follower.knowing_size(end), dater, end).await;
        }
        while dater.end() < end {
            let page = self.source.read(dater.end(), end).await;
            let is_last = dater.end() + page.len() as u64 == end;
            dater.push(page, is_last).iter().for_each(|stretch| self.take(stretch));
        }
        self
    }

    /// Looks for the gauges that it has not heard from by the switch, and that its rules have not `told` of as high. What they
    /// have reported since then changes nothing, so the documents do not depend on the follower's pace.
    pub(super) async fn recall(
        mut self: Box<Self>,
        first: u64,
        told: BTreeMap<String, Standing>,
    ) -> Box<Self> {
        let watches = self.heirs.iter_mut().map(|it| &*it.watch_mut());
        let late = watches.filter(|it| it.start() > first && it.rule().take != Take::Silence);
        let blind = Vec::from_iter(late.map(|it| {
            let unheard = it.unheard().filter(|id| !told[&it.rule().name].high.contains_key(id));
            (it.rule().clone(), it.start(), unheard.collect())
        }));
        let book = self.source.book.borrow().clone();
        let search = recall(self.source.reader.clone(), blind, book, first);
        for mut heir in timeout(RECALL_WAIT_MAX, search).await.unwrap_or_default() {
            heir.watch_mut().reach(self.source.start);
            self.recalled.insert(heir.watch_mut().rule().name.clone(), heir);
        }
        self
    }

    async fn follow(mut self: Box<Self>, mut follower: Follower, mut dater: Dater, end: u64) -> Box<Self> {
        while self.next < end {
            let stretches = match follower.next().await {
                Event::Entries { entries, .. } => {
                    let is_last = dater.end() + entries.len() as u64 >= end;
                    dater.push(entries, is_last)
                }
                Event::Extract(extract) => Stretch::all_in(extract),
                _ => continue,
            };
            for mut stretch in stretches {
                stretch.entries.truncate(end.saturating_sub(stretch.from) as usize);
                if stretch.from < end {
                    self.take(&stretch);
                } else {
                    self.next = end;
                }
            }
        }
        self
    }

    pub(super) fn take(&mut self, stretch: &Stretch) {
        let start = self.source.start;
        match self.rest.as_mut().filter(|_| stretch.end() > start) {
            Some(rest) => {
                let mut before = stretch.clone();
                rest.push(before.split_off(start.max(self.next).clamp(stretch.from, stretch.end())));
                if stretch.from < start {
                    self.run(&before, self.next);
                }
            }
            None => self.run(stretch, self.next),
        }
        self.next = stretch.end();
    }

    /// Takes what it has held back, and holds back no more.
    pub(super) fn take_rest(&mut self) {
        self.rest.take().into_iter().flatten().for_each(|stretch| self.run(&stretch, 0));
    }

    fn run(&mut self, stretch: &Stretch, from: u64) {
        let roster = self.source.reader.roster();
        for heir in &mut self.heirs {
            heir.watch_mut().follow(&roster);
            heir.watch_mut().heed(&self.source.book.borrow());
            heir.read(stretch, from);
        }
    }
}

impl Source {
    pub(super) fn new(
        reader: Reader,
        (scope, book): (Scope, Receiver<Book>),
        is_awaited: bool,
        (start, head): (u64, Receiver<u64>),
        is_at_ease: Receiver<bool>,
    ) -> Self {
        Self { start, pages: Pages::new(reader.clone()), reader, scope, book, is_awaited, head, is_at_ease }
    }

    /// A follower of its own, unless it must read the whole log in pages that give way to the head.
    fn follower(&self, from: u64) -> Option<Follower> {
        let (reader, options) =
            (self.reader.clone(), FollowOptions { from: Some(from), ..FollowOptions::default() });
        (self.scope.is_some() || self.is_awaited).then(|| officers::follower(reader, options, &self.scope))
    }

    /// Where the earliest figure begins that cites an invalid value, if that is before `from`. An entry that no node gives
    /// counts as valid, so that its gauge stays high.
    async fn first_ruled_out(&self, rules: &[(Rule, Standing)], from: u64) -> Option<u64> {
        let mut cited = Vec::new();
        for (place, (_, told)) in rules.iter().enumerate() {
            for Vote { evidence, .. } in told.high.values() {
                let first = evidence.iter().copied().min().filter(|first| *first < from);
                cited.extend(evidence.iter().filter_map(|index| Some((first?, *index, place))));
            }
        }
        cited.sort_unstable();
        let look = |(first, index, place): (u64, u64, usize)| async move {
            let entry = self.reader.receipt(index).await.ok()?.entry;
            entry.readings().any(|it| !rules[place].0.is_credible(&it, LogTime::NONE)).then_some(first)
        };
        stream::iter(cited).map(look).buffered(CITED_AT_ONCE).filter_map(std::future::ready).next().await
    }

    /// A page, however many tries that takes. The follower itself says when nodes fail.
    async fn read(&mut self, from: u64, end: u64) -> Vec<Entry> {
        give_way(&self.pages, &mut self.is_at_ease).await;
        loop {
            match self.pages.read(from..end).await {
                Ok(entries) => return entries,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }

    /// About when the entries before `end` were logged. With no time among them, their middle date stands in. A wrong
    /// guess costs only readings, whose lack the rules allow for.
    async fn time_before(&mut self, end: u64) -> u64 {
        let entries = self.read(end.saturating_sub(self.pages.size()), end).await;
        let mut dates = Vec::from_iter(entries.iter().flat_map(Entry::readings).map(|it| it.time_ms));
        dates.sort_unstable();
        let marked = entries.iter().rev().find_map(|entry| entry.mark()?.time.unix_ms());
        marked.or(dates.get(dates.len() / 2).copied()).unwrap_or(0)
    }
}
