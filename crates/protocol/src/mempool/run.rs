//! One sensor's waiting entries. A run may be thousands long, so nothing that is done often walks all of it.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::ops::Range;

use tidewatch_proof::{Entry, NodeId, Round};

use crate::Time;
use crate::tuning::ENTRY_EXPIRY;
use crate::wire::vote::{Lane, Lanes};

#[derive(Default)]
pub(crate) struct Run {
    /// Sorted by their keys. They nearly always join at the back, and leave at the front.
    entries: VecDeque<Waiting>,
    /// The number up to which the log could take these entries, one after another.
    reach: u64,
    /// Whether this node answers for any of them, or lately did.
    has_mine: bool,
    /// The most entries that a round has logged lately.
    per_round: usize,
    /// When the log last took one.
    served_at: Time,
}

/// An entry's key number, and whether it is a gap.
type Key = (u64, bool);

pub(crate) struct Waiting {
    key: Key,
    pub(crate) entry: Entry,
    /// Whether this node answers for getting it to an author.
    pub(crate) is_mine: bool,
    pub(crate) offer: Option<Offer>,
    pub(crate) since: Time,
}

/// Where an entry was last sent.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub(crate) lane: Lane,
    pub(crate) author: NodeId,
    pub(crate) sent_at: Time,
    /// The first round whose vertex should carry the entry, even if the author does not reply.
    pub(crate) due: Round,
    /// Sends since the author's last reply.
    pub(crate) unanswered: u32,
    /// The round in which the author said that it would carry the entry.
    pub(crate) taken_for: Option<Round>,
    /// The sensor's entries up to this number are logged, or have excused the author once already.
    pub(crate) spent: u64,
    /// The other lanes that have been offered it since.
    pub(crate) hedged: Lanes,
}

impl Run {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn per_round(&self) -> usize {
        self.per_round
    }

    pub(crate) fn has_mine(&self) -> bool {
        self.has_mine
    }

    /// The entries that this node answers for.
    pub(crate) fn mine(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|held| held.is_mine).map(|held| &held.entry)
    }

    /// The entry that is held in this one's place.
    pub(crate) fn rival(&self, entry: &Entry) -> Option<&Entry> {
        self.get(key(entry)).map(|held| &held.entry)
    }

    /// Whether this node answers for the entry that is held in this one's place.
    pub(crate) fn is_mine(&self, entry: &Entry) -> bool {
        self.get(key(entry)).is_some_and(|held| held.is_mine)
    }

    /// The offers of the entries that have this key number.
    pub(crate) fn offers_mut(&mut self, number: u64) -> impl Iterator<Item = &mut Offer> {
        let places = self.place((number, false))..self.place_after(number);
        self.entries.range_mut(places).filter_map(|held| held.offer.as_mut())
    }

    /// How far the log could go with these entries, from `last` on.
    pub(crate) fn reach(&self, last: u64) -> u64 {
        if last <= self.reach { self.reach } else { self.walk(last) }
    }

    /// The entries that the log would take, one after another, from `last` on.
    pub(crate) fn chain(&self, last: u64) -> impl Iterator<Item = &Waiting> {
        follow(self.entries.range(self.span(last)), last)
    }

    pub(crate) fn chain_mut(&mut self, last: u64) -> impl Iterator<Item = &mut Waiting> {
        follow(self.entries.range_mut(self.span(last)), last)
    }

    /// Adds an entry of a sensor whose last number is `last`. Of two readings for one number, the first stays.
    /// Of two gaps that end at one, the longer does, since the log takes it whenever it would the other.
    pub(crate) fn insert(&mut self, entry: Entry, last: u64, is_mine: bool, now: Time) {
        self.reach = self.reach(last);
        let extends = entry.follows(self.reach);
        let (key, at) = (key(&entry), self.place(key(&entry)));
        if self.entries.get(at).is_none_or(|held| held.key != key) {
            self.entries.insert(at, Waiting { key, entry: entry.clone(), is_mine, offer: None, since: now });
        }
        let held = &mut self.entries[at];
        held.is_mine |= is_mine;
        if entry.first_number() < held.entry.first_number() {
            (held.entry, held.offer, held.since) = (entry, None, now);
        }
        self.has_mine |= is_mine;
        if extends {
            self.reach = self.walk(self.reach);
        }
    }

    /// Drops the entries up to the log's last number, and returns how many. It is called once for each round.
    pub(crate) fn drop_logged(&mut self, last: u64, now: Time) -> usize {
        let logged = self.place_after(last);
        self.entries.drain(..logged);
        self.free_room(logged);
        self.reach = self.reach(last);
        self.per_round = logged.max(self.per_round * 7 / 8);
        self.served_at = if logged > 0 { now } else { self.served_at };
        logged
    }

    /// Since when an entry that this node answers for has been next in line, if one is.
    pub(crate) fn next_since(&self, last: u64) -> Option<Time> {
        self.chain(last).next().filter(|held| held.is_mine).map(|held| held.since.max(self.served_at))
    }

    /// Drops the entries that have waited in vain.
    pub(crate) fn drop_expired(&mut self, last: u64, now: Time) {
        let reach = self.reach(last);
        self.entries.retain(|held| now < held.since + ENTRY_EXPIRY || held.is_mine && held.key.0 <= reach);
        self.free_room(0);
        self.reach = self.walk(last);
        self.has_mine = self.entries.iter().any(|held| held.is_mine);
    }

    /// Where the chain from `last` lies. Past the reach, its end is not known.
    fn span(&self, last: u64) -> Range<usize> {
        self.place_after(last)..if last <= self.reach { self.place_after(self.reach) } else { self.len() }
    }

    fn get(&self, key: Key) -> Option<&Waiting> {
        self.entries.get(self.place(key)).filter(|held| held.key == key)
    }

    /// Where the entry with this key is, or would be. In a run without holes or packs, its number tells.
    fn place(&self, key: Key) -> usize {
        let first = self.entries.front().map_or(0, |held| held.key.0);
        let guess = key.0.saturating_sub(first).min(self.len() as u64) as usize;
        let is_right = match self.entries.get(guess) {
            Some(held) => held.key == key || guess == 0 && held.key > key,
            None => self.entries.back().is_none_or(|held| held.key < key),
        };
        if is_right { guess } else { self.entries.partition_point(|held| held.key < key) }
    }

    /// How many entries there are up to a number.
    pub(crate) fn place_after(&self, number: u64) -> usize {
        number.checked_add(1).map_or(self.len(), |next| self.place((next, false)))
    }

    /// The mempool counts only entries, so a run that was once long must not keep its room. As many as have just
    /// been `logged` will soon come again.
    fn free_room(&mut self, logged: usize) {
        if self.entries.capacity() > 3 * (self.len() + logged + 2) {
            self.entries.shrink_to(2 * self.len());
        }
    }

    fn walk(&self, last: u64) -> u64 {
        let later = self.entries.range(self.place_after(last)..);
        follow(later, last).last().map_or(last, |held| held.entry.number())
    }
}

fn follow<W: Borrow<Waiting>>(run: impl Iterator<Item = W>, mut last: u64) -> impl Iterator<Item = W> {
    run.filter(move |held| {
        let entry = &held.borrow().entry;
        let follows = entry.follows(last);
        last = if follows { entry.number() } else { last };
        follows
    })
}

fn key(entry: &Entry) -> Key {
    (entry.key_number(), entry.is_gap())
}
