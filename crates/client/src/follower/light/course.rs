//! How far a light follower has come: what it asks for next, and what it makes of the answers.

use std::time::Duration;

use tidewatch_proof::{Cursor, Extract, Head, SensorId, Steps, Update};

use super::refill::Refill;
use crate::api::{Page, UpdateQuery};
use crate::follower::held::Held;
use crate::freshness::{Proof, Proofs};
use crate::{Event, Verifier};

/// The most entries that wait for the states that prove them. A longer stretch gets a [`Refill`].
const UNPROVED_MAX: usize = 1 << 20;

/// What to ask a node for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Want {
    /// An update, an opening or a nonce's proof.
    Update(UpdateQuery),
    /// So many whole entries from an index on. No chain holds those before the log's first mark, and only a page shows a fork, or a mark that was skipped.
    Page(u64, u32),
}

/// The answer is false, or is not what was asked for.
pub(super) struct Unproven;

pub(super) struct Course {
    sensors: Vec<SensorId>,
    pub(super) steps: Steps,
    /// The first index that has not been reported, once that is known.
    pub(super) next: Option<u64>,
    pub(super) cursor: Option<Cursor>,
    /// What one node has sent beyond the cursor, and has yet to prove.
    unproved: Option<Unproved>,
    refill: Option<Refill>,
    pub(super) held: Held,
    /// Whether an answer may have contradicted that.
    is_in_doubt: bool,
}

struct Unproved {
    cursor: Cursor,
    extract: Extract,
    /// Whether entries have been dropped from that, for lack of room.
    has_overflowed: bool,
}

impl Course {
    pub(super) fn new(sensors: Vec<SensorId>, next: Option<u64>) -> Self {
        Self {
            sensors,
            steps: Steps::Coarse,
            next,
            cursor: None,
            unproved: None,
            refill: None,
            held: Held::default(),
            is_in_doubt: false,
        }
    }

    /// Goes on from what an earlier follower had. A cursor of other sensors, or at another place, is of no use.
    pub(super) fn resume(&mut self, held: Option<Head>, cursor: Option<Cursor>) {
        let fits =
            |it: &Cursor| Some(it.next()) == self.next && it.sensors().eq(self.sensors.iter().copied());
        self.cursor = cursor.filter(fits);
        self.held = Held::resumed(held);
        self.is_in_doubt = held.is_some() && self.cursor.is_none();
    }

    /// Whether it has all that a log of this size holds.
    pub(super) fn has_reached(&self, size: u64) -> bool {
        self.unproved.is_none() && !self.is_in_doubt && self.base().is_some_and(|it| it.next() >= size)
    }

    /// Whether it has been led past this proof's mark, and so cannot tell yet whether the proof is of its own log.
    pub(super) fn has_skipped(&self, proof: &Proof) -> bool {
        self.has_reached(proof.index + 1) && !self.held.has_read(proof)
    }

    /// Whether another node could go on from here, with nothing lost.
    pub(super) fn is_settled(&self) -> bool {
        self.unproved.is_none() && self.cursor.as_ref().is_some_and(|it| Some(it.next()) >= self.next)
    }

    /// The request that leads on from here, and the cursor to check its answer with. If it can, it asks for a proof's mark too.
    pub(super) fn step(&self, limit: u32, proof: Option<&Proof>) -> (Want, Option<Cursor>) {
        if let Some(proof) = proof.filter(|it| self.has_skipped(it)) {
            return (Want::Page(proof.index, 1), None);
        }
        let unread = self.refill.as_ref().map(|it| it.next).or(self.next);
        let unmarked = unread.zip(self.cursor.as_ref().map(Cursor::next)).filter(|(next, end)| next < end);
        match (self.held.head().filter(|_| self.is_in_doubt), unmarked) {
            (Some(held), _) => (Want::Page(held.size.saturating_sub(1), 1), None),
            (_, Some((next, end))) => (Want::Page(next, (end - next).min(limit.into()) as u32), None),
            _ => {
                let base = self.unproved.as_ref().map(|it| &it.cursor).or(self.base());
                let query = self.query(base, limit);
                // An update has the last mark before its start, and no steps of log time before that.
                let is_near = |proof: &&Proof| {
                    Some(proof.index) >= self.next.max(query.from)
                        && base.is_some_and(|base| self.steps.spans(base.time(), proof.mark.time))
                };
                let start = proof.filter(is_near).map(|proof| proof.index + 1).or(query.start);
                (Want::Update(UpdateQuery { start, ..query }), base.cloned())
            }
        }
    }

    /// The proved cursor, unless whole entries must be read first.
    pub(super) fn base(&self) -> Option<&Cursor> {
        self.cursor.as_ref().filter(|it| Some(it.next()) <= self.next)
    }

    pub(super) fn query(&self, base: Option<&Cursor>, limit: u32) -> UpdateQuery {
        let (sensors, from) = (self.sensors.clone(), base.map(Cursor::next));
        let start = self.next.filter(|_| self.next != from);
        UpdateQuery {
            sensors,
            from,
            start,
            steps: self.steps,
            limit: from.and(Some(limit)),
            ..UpdateQuery::default()
        }
    }

    /// Drops what rests on one node's word. That includes an opening, since a liar would choose one from years ago.
    pub(super) fn change_node(&mut self) {
        self.unproved = None;
        self.cursor.take_if(|it| Some(it.next()) < self.next);
    }

    /// A follower that starts at the log's end takes no opening of a log shorter than `size`.
    pub(super) fn open(&mut self, now: Duration, opening: &Update, size: u64) -> Result<(), Unproven> {
        let cursor = Cursor::open(&self.sensors, opening).or(Err(Unproven))?;
        let is_first =
            opening.marks.last().and_then(|it| it.1.mark()).is_some_and(|it| it.previous.is_none());
        if !self.next.map_or(cursor.next() >= size, |next| cursor.next() <= next || is_first) {
            return Err(Unproven);
        }
        if *self.next.get_or_insert(cursor.next()) == cursor.next() {
            self.held.advance(now, head_at(&cursor, opening));
            self.held.pass(now, opening.marks.last().map(|(index, mark)| (*index, mark)).into_iter());
        }
        self.cursor = Some(cursor);
        Ok(())
    }

    /// Takes an update under a verified seal. It `goes_on` if it answers [`Self::step`].
    pub(super) fn take(
        &mut self,
        now: Duration,
        base: &Cursor,
        update: &Update,
        goes_on: bool,
    ) -> Result<Option<Event>, Unproven> {
        let next = self.next.ok_or(Unproven)?;
        let Ok((cursor, mut extract)) = base.after_steps(update, next, self.steps) else {
            self.is_in_doubt = self.held.head().is_some();
            return Err(Unproven);
        };
        let mut has_overflowed = false;
        if let Some(mut earlier) = self.unproved.take_if(|_| goes_on) {
            earlier.extract.entries.append(&mut extract.entries);
            (extract, has_overflowed) = (earlier.extract, earlier.has_overflowed);
        }
        extract.skip_to(next);
        if has_overflowed || update.states.is_none() && extract.entries.len() > UNPROVED_MAX {
            has_overflowed = true;
            extract.entries = Vec::new();
        }
        if update.states.is_none() {
            goes_on.then_some(()).ok_or(Unproven)?;
            self.unproved = Some(Unproved { cursor, extract, has_overflowed });
            return Ok(None);
        }
        if self.cursor.as_ref().is_some_and(|own| own.next() >= cursor.next()) {
            return Ok(None);
        }
        self.held.advance(now, head_at(&cursor, update));
        self.held.pass(now, extract.entries.iter().map(|it| (it.index, &it.entry)));
        self.next = Some(if has_overflowed { next } else { next.max(cursor.next()) });
        self.refill = has_overflowed.then(|| Refill::new(next, extract.time_before));
        self.cursor = Some(cursor);
        self.unproved = None;
        self.is_in_doubt = false;
        Ok((!extract.entries.is_empty()).then_some(Event::Extract(extract)))
    }

    pub(super) fn take_page(
        &mut self,
        now: Duration,
        (from, limit): (u64, u32),
        page: Page,
        proofs: &Proofs,
        verifier: &dyn Verifier,
    ) -> Result<Option<Event>, Unproven> {
        let is_whole = page.from == from && page.entries.len() == limit as usize;
        let seal = page.verify(verifier).filter(|_| is_whole).ok_or(Unproven)?;
        if std::mem::take(&mut self.is_in_doubt) {
            self.held.compare(&page);
            return Ok(None);
        }
        let Some(cursor) = &self.cursor else { return Ok(None) };
        if proofs.iter().any(|it| it.index == from && self.has_skipped(it)) {
            return self.held.look_back(now, &page, cursor.tree()).then_some(None).ok_or(Unproven);
        }
        page.is_in(cursor.tree()).then_some(()).ok_or(Unproven)?;
        match &mut self.refill {
            Some(refill) if refill.next == from => {
                let Some(extract) = refill.take(page.entries, &self.sensors) else { return Ok(None) };
                self.held.pass(now, extract.entries.iter().map(|it| (it.index, &it.entry)));
                self.next = Some(extract.end());
                self.refill.take_if(|_| extract.end() == cursor.next());
                Ok(Some(Event::Extract(extract)))
            }
            None if self.next == Some(from) => {
                self.next = Some(from + u64::from(limit));
                Ok(Some(Event::Entries { from, entries: page.entries, seal }))
            }
            _ => Ok(None),
        }
    }
}

/// The log up to a cursor, in the round of the update that has led there.
fn head_at(cursor: &Cursor, update: &Update) -> Head {
    Head { size: cursor.next(), root: cursor.root(), ..update.seal.head }
}
