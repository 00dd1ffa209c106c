//! The rules at the log's head.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{Book, Cursor, LogTime, Roster};
use tidewatch_rules::{Alert, Rule, Standing, Watch};

use super::bookmark::{Bookmark, Told};
use super::cache::Cache;
use super::outbox::Outbox;
use super::rebuild::Rebuild;
use super::recall::add_recalled;
use crate::dating::Stretch;

/// The newest entries that are kept for a rebuild. Pages alone would always be a step behind a log that grows.
const RECENT_MAX: u64 = 1 << 15;
/// So many are kept while the rules can still take over at a switch.
const SINCE_SWITCH_MAX: u64 = 1 << 17;

#[derive(Default)]
pub(super) struct Watches {
    pub(super) all: Vec<Watch>,
    /// The names of those that stand in for a rebuild.
    stand_ins: Vec<String>,
    /// Those among them whose rebuild goes on from the cache.
    cached: Vec<String>,
    recent: VecDeque<Stretch>,
    switch: Option<Switch>,
    /// The log time at the head. A light rebuild may have passed over the mark that brought it.
    pub(super) time: LogTime,
}

/// How things stood where the log's rules changed. Rules that take over from there give every follower the same documents,
/// however long each has read back. So until then the stand-ins serve only the state.
struct Switch {
    start: u64,
    time: LogTime,
    /// By the stand-ins' names.
    told: BTreeMap<String, Standing>,
    /// Whether the log alone gives all documents up to it. It does not if it has cut an earlier take-over short.
    can_be_redone: bool,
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

    /// Notes that the stand-ins begin at a switch of the rules, with this log time.
    pub(super) fn note_switch(&mut self, start: u64, time: LogTime, can_be_redone: bool) {
        let stand_ins = self.all.iter().filter(|it| self.stand_ins.contains(&it.rule().name));
        let told = stand_ins.map(|it| (it.rule().name.clone(), it.standing())).collect();
        self.switch = self.is_rebuilding().then_some(Switch { start, time, told, can_be_redone });
    }

    /// Whether rules will take over at a switch, wherever the head is by then.
    pub(super) fn is_switching(&self) -> bool {
        self.switch.is_some()
    }

    /// Whether a follower that went back to before that switch would repeat all that this one has sent.
    pub(super) fn can_redo_switch(&self) -> bool {
        self.switch.as_ref().is_some_and(|it| it.can_be_redone)
    }

    /// Whether this rule's documents are a stand-in's, which a take-over at the switch would replace.
    pub(super) fn is_provisional(&self, rule: &str) -> bool {
        self.switch.as_ref().is_some_and(|it| it.told.contains_key(rule))
    }

    /// Whether a take-over at the switch would need too much of the log in memory, with the head at `next`.
    pub(super) fn is_far_from_switch(&self, next: u64) -> bool {
        self.switch.as_ref().is_some_and(|it| next > it.start + SINCE_SWITCH_MAX)
    }

    /// Takes word that the stand-ins' documents count.
    pub(super) fn forget_switch(&mut self) {
        self.switch = None;
    }

    pub(super) fn take(&mut self, stretch: &Stretch, mut raise: impl FnMut(&Rule, Alert)) {
        for watch in &mut self.all {
            stretch.run(watch, 0).into_iter().for_each(|alert| raise(watch.rule(), alert));
        }
        self.time = self.time.max(stretch.time);
        if self.is_rebuilding() {
            self.recent.push_back(stretch.clone());
        }
        if self.switch.is_none() {
            self.recent.drain(..self.recent.partition_point(|it| it.end() + RECENT_MAX < stretch.end()));
        }
    }

    /// Whether a rebuild is near enough to take over.
    pub(super) fn is_near(&self, rebuild: &Rebuild) -> bool {
        self.recent.front().is_none_or(|oldest| oldest.from <= rebuild.next)
    }

    /// Puts a rebuild's watches in the place of their stand-ins.
    pub(super) fn give_way_to(
        &mut self,
        mut rebuild: Rebuild,
        outbox: &Outbox,
        mut raise: impl FnMut(&Rule, Alert),
    ) {
        let mut switch = self.switch.take();
        if switch.is_none() {
            rebuild.take_rest();
        }
        let seen = self.recent.partition_point(|it| it.end() <= rebuild.next);
        self.recent.range(seen..).for_each(|stretch| rebuild.take(stretch));
        let (rest, time) =
            (rebuild.rest.unwrap_or_default(), switch.as_ref().map_or(self.time, |it| it.time));
        for mut heir in rebuild.heirs {
            let name = heir.watch_mut().rule().name.clone();
            let stand_in =
                self.all.iter_mut().find(|it| it.rule().name == name).expect("each rule has a watch");
            let told = switch.as_mut().and_then(|it| it.told.remove(&name));
            let told = told.unwrap_or_else(|| stand_in.standing());
            let (mut used, highs) = (outbox.used(&name), heir.highs().clone());
            let (mut watch, mut documents) = heir.succeed(told, time, &used);
            if let Some(recalled) = rebuild.recalled.remove(&name).filter(|_| switch.is_some()) {
                used.add_all(&documents);
                documents.extend(add_recalled(&mut watch, recalled, highs, time, &used));
            }
            documents.extend(rest.iter().flat_map(|stretch| stretch.run(&mut watch, 0)));
            if self.time > time {
                documents.extend(watch.pass(self.time));
            }
            documents.into_iter().for_each(|alert| raise(watch.rule(), alert));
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
