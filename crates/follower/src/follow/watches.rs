//! The rules at the log's head.

use std::collections::{BTreeSet, VecDeque};

use tidewatch_proof::{Book, Cursor, LogTime, Roster};
use tidewatch_rules::{Alert, Rule, Standing, Take, Watch};

use super::bookmark::{Bookmark, Told};
use super::cache::Cache;
use super::outbox::Outbox;
use super::rebuild::{Found, Rebuild};
use crate::dating::Stretch;

/// The newest entries that are kept for a rebuild. Pages alone would always be a step behind a log that grows.
const RECENT_MAX: u64 = 1 << 15;

#[derive(Default)]
pub(super) struct Watches {
    pub(super) all: Vec<Watch>,
    /// The names of those that stand in for a rebuild.
    stand_ins: Vec<String>,
    /// Those among them whose rebuild goes on from the cache.
    cached: Vec<String>,
    recent: VecDeque<Stretch>,
    /// What the stand-ins are to take only if their rebuild is late.
    deferred: Vec<Stretch>,
    /// The log time at the head. A light rebuild may have passed over the mark that brought it.
    pub(super) time: LogTime,
}

/// The rules that must read the log again.
#[derive(Default)]
pub(super) struct Behind {
    /// Those that the cache has, with the index that it had reached.
    pub(super) cached: (u64, Vec<Watch>),
    /// The others, each with what it takes over from the bookmark.
    pub(super) unknown: Vec<(Rule, Standing)>,
}

impl Watches {
    /// For a follower that goes on at `next`.
    pub(super) fn open(rules: &[Rule], bookmark: &Bookmark, next: u64, mut cache: Cache) -> (Self, Behind) {
        let (mut watches, mut behind) = (Self::default(), Behind::default());
        cache.watches.retain(|_| cache.id == bookmark.id && cache.next <= next);
        behind.cached.0 = cache.next;
        for rule in rules {
            let mut watch = Watch::new(rule.clone(), next);
            let told = bookmark.told.get(&rule.name).map(|it| it.under(rule)).unwrap_or_default();
            match cache.watches.extract_if(.., |it| it.rule().name == rule.name).next() {
                Some(cached) if behind.cached.0 == next => watch = cached,
                Some(cached) => behind.cached.1.push(cached),
                None if bookmark.start < next => behind.unknown.push((rule.clone(), told.clone())),
                None => {}
            }
            watch.take_over(told);
            watches.all.push(watch);
        }
        let rebuilt =
            behind.cached.1.iter().map(Watch::rule).chain(behind.unknown.iter().map(|(rule, _)| rule));
        watches.stand_ins = rebuilt.map(|rule| rule.name.clone()).collect();
        watches.cached = behind.cached.1.iter().map(|it| it.rule().name.clone()).collect();
        watches.time =
            bookmark.cursor.as_ref().filter(|it| it.next() == next).map(Cursor::time).unwrap_or_default();
        (watches, behind)
    }

    /// The cache for this bookmark, which has reached `next`, unless another restart would still need the old one.
    pub(super) fn cache(&self, bookmark: &Bookmark, next: u64) -> Option<Cache> {
        let settled = self.all.iter().filter(|it| !self.stand_ins.contains(&it.rule().name));
        (!self.needs_cache()).then(|| Cache { id: bookmark.id, next, watches: settled.cloned().collect() })
    }

    /// The same for the rules that follow these, with the watches that can go on under them.
    pub(super) fn into_cache(self, bookmark: &Bookmark, next: u64, rules: &[Rule]) -> Cache {
        let settled = self.all.into_iter().filter(|it| !self.stand_ins.contains(&it.rule().name));
        Cache { id: bookmark.id, next, watches: settled.filter_map(|it| it.reworded(rules)).collect() }
    }

    pub(super) fn follow(&mut self, roster: &Roster, book: &Book) {
        for watch in &mut self.all {
            watch.follow(roster);
            watch.heed(book);
        }
    }

    /// Whether a rebuild that goes on from the cache is under way.
    pub(super) fn needs_cache(&self) -> bool {
        self.cached.iter().any(|name| self.stand_ins.contains(name))
    }

    pub(super) fn told(&self) -> impl Iterator<Item = (String, Told)> {
        self.all.iter().map(|it| (it.rule().name.clone(), Told::new(it.rule(), it.standing())))
    }

    pub(super) fn is_rebuilding(&self) -> bool {
        !self.stand_ins.is_empty()
    }

    pub(super) fn take(&mut self, stretch: &Stretch, mut raise: impl FnMut(&Rule, Alert)) {
        let deferred = std::mem::take(&mut self.deferred);
        for watch in self.all.iter_mut().filter(|it| self.stand_ins.contains(&it.rule().name)) {
            for stretch in deferred.iter().chain([stretch]) {
                stretch.run(watch, 0).into_iter().for_each(|alert| raise(watch.rule(), alert));
            }
        }
        self.take_settled(stretch, raise);
    }

    /// The same for entries that cannot wait for a rebuild's head start, since it has yet to begin. A stand-in that took them
    /// would raise alerts which other followers lack.
    pub(super) fn defer(&mut self, stretch: &Stretch, raise: impl FnMut(&Rule, Alert)) {
        self.deferred.push(stretch.clone());
        self.take_settled(stretch, raise);
    }

    fn take_settled(&mut self, stretch: &Stretch, mut raise: impl FnMut(&Rule, Alert)) {
        for watch in self.all.iter_mut().filter(|it| !self.stand_ins.contains(&it.rule().name)) {
            stretch.run(watch, 0).into_iter().for_each(|alert| raise(watch.rule(), alert));
        }
        self.time = self.time.max(stretch.time);
        if self.is_rebuilding() {
            self.recent.push_back(stretch.clone());
            self.recent.drain(..self.recent.partition_point(|it| it.end() + RECENT_MAX < stretch.end()));
        }
    }

    /// Whether a rebuild is near enough to take over.
    pub(super) fn is_near(&self, rebuild: &Rebuild) -> bool {
        self.recent.front().is_none_or(|oldest| oldest.from <= rebuild.next)
    }

    /// The only documents that follow are those that the stand-ins have missed, and those that put right which alerts stand.
    /// None takes an identifier that the `outbox` has used, since receivers would drop it as a repeat.
    pub(super) fn give_way_to(
        &mut self,
        mut rebuild: Rebuild,
        outbox: &Outbox,
        mut raise: impl FnMut(&Rule, Alert),
    ) {
        if self.deferred.is_empty() {
            rebuild.take_rest();
        }
        let rest = rebuild.rest.take().unwrap_or_default();
        let time = self.deferred.first().filter(|_| !rest.is_empty()).map_or(self.time, |it| it.time);
        let seen = self.recent.partition_point(|it| it.end() <= rebuild.next);
        self.recent.range(seen..).for_each(|stretch| rebuild.take(stretch));
        for (mut watch, Found { mut last, mut since_start, cited }) in rebuild.watches {
            if time != LogTime::NONE {
                last.extend(watch.pass(time).into_iter().map(|alert| (alert.gauge, alert)));
            }
            // A silence shares its place with the all-clear before it, under another identifier.
            let (name, is_silence) = (watch.rule().name.clone(), watch.rule().take == Take::Silence);
            let is_used = |alert: &Alert| !is_silence && outbox.has_used(&name, alert);
            // An alert whose all-clear has gone out under the stand-in's name would never end.
            let ended = since_start.iter().chain(last.values()).filter(|it| is_used(it));
            let ended = BTreeSet::from_iter(ended.flat_map(|it| &it.clears).map(|at| at.place()));
            since_start.retain(|it| !is_silence && !ended.contains(&it.at.place()));
            let stand_in =
                self.all.iter_mut().find(|it| it.rule().name == name).expect("each rule has a watch");
            let mut told = stand_in.standing();
            told.high.retain(|_, it| !cited.belies(it));
            for alert in since_start.iter().chain(last.values().filter(|it| it.is_all_clear())) {
                if !is_used(alert) && told.add(alert) {
                    raise(watch.rule(), alert.clone());
                }
            }
            for alert in watch.take_over(told).iter().filter_map(|it| last.remove(it)) {
                if is_used(&alert) { watch.withdraw(&alert) } else { raise(watch.rule(), alert) }
            }
            Vec::from_iter(watch.endings().filter(|it| is_used(it)).cloned())
                .iter()
                .for_each(|it| watch.withdraw(it));
            for stretch in &rest {
                stretch.run(&mut watch, 0).into_iter().for_each(|alert| raise(watch.rule(), alert));
            }
            *stand_in = watch;
            self.stand_ins.retain(|it| *it != name);
        }
        if !self.is_rebuilding() {
            self.settle();
        }
    }

    /// Lets any stand-ins stay for good.
    pub(super) fn settle(&mut self) {
        self.stand_ins.clear();
        self.recent = VecDeque::new();
    }
}
