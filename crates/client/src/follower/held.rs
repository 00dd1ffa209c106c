//! The head that a follower's log must pass through, and the signs that the valley has another log.
//!
//! A valley that is restored from an archive or from backups proves nonces as well as ever, but for a log that may lack what the
//! follower has read. Each sign here takes two verified seals that no one log can have, so no f liars can feign it.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Head, Mark, Roster};

use crate::api::Page;
use crate::freshness::{Proof, Proofs};

/// The marks that are remembered. They reach back further than a proof that can still make a view fresh.
const MARKS_MAX: usize = 1_024;

#[derive(Default)]
pub(super) struct Held {
    /// Its round may be that of a later seal, if that vouched for it.
    head: Option<Head>,
    /// A moment by which it was sealed, or `None` if that was before the follower's start.
    since: Option<Duration>,
    /// The head's own tree, once a page has shown it.
    tree: Option<Frontier>,
    has_other_root: bool,
    /// The newest marks that have been read, oldest first.
    marks: VecDeque<Passed>,
}

struct Passed {
    index: u64,
    mark: Mark,
    /// A moment by which it was sealed.
    at: Duration,
}

impl Passed {
    /// Whether its log can have this proof's mark, which is no further on.
    fn admits(&self, proof: &Proof) -> bool {
        let can_precede = Some(proof.index) <= self.mark.previous && proof.mark.time <= self.mark.time;
        proof.drawn_at <= self.at
            && if proof.index == self.index { proof.mark == self.mark } else { can_precede }
    }
}

impl Held {
    /// What an earlier follower held.
    pub(super) fn resumed(head: Option<Head>) -> Self {
        Self { head, ..Self::default() }
    }

    pub(super) fn head(&self) -> Option<Head> {
        self.head
    }

    /// Takes a proof's head if none is held, since a follower's start can rest on it before anything is read.
    pub(super) fn begin(&mut self, now: Duration, head: Head) {
        if self.head.is_none() {
            self.advance(now, head);
        }
    }

    /// Takes a head that has been verified by `now`, unless the held one reaches as far.
    pub(super) fn advance(&mut self, now: Duration, head: Head) {
        if self.head.is_none_or(|held| held.size < head.size) {
            self.head = Some(head);
            self.since = Some(now);
            self.tree = None;
        }
    }

    /// Takes entries that have been verified by `now`, with their indices.
    pub(super) fn pass<'a>(&mut self, now: Duration, entries: impl Iterator<Item = (u64, &'a Entry)>) {
        for (index, mark) in entries.filter_map(|(index, entry)| Some((index, entry.mark()?))) {
            self.marks.drain(..(self.marks.len() + 1).saturating_sub(MARKS_MAX));
            self.marks.push_back(Passed { index, mark, at: now });
        }
    }

    /// Takes the verified page of a proof's mark that was skipped. Returns whether it settles the matter, by being of the
    /// log that has this tree or by contradicting that.
    pub(super) fn look_back(&mut self, now: Duration, page: &Page, tree: &Frontier) -> bool {
        let is_ours = page.is_in(tree);
        match page.entries.first().and_then(Entry::mark) {
            _ if !is_ours && page.seal.head.size < tree.size() => return false,
            Some(mark) if is_ours => {
                let place = self.marks.partition_point(|it| it.index < page.from);
                self.marks.insert(place, Passed { index: page.from, mark, at: now });
            }
            _ => self.has_other_root = true,
        }
        true
    }

    /// Returns whether a verified page agrees with the head, as far as it shows.
    pub(super) fn compare(&mut self, page: &Page) -> bool {
        if let Some(head) = self.head
            && let Some(tree) = page.tree_at(head.size)
        {
            self.has_other_root |= tree.root() != head.root;
            self.tree = Some(tree);
        } else if let Some(tree) = &self.tree {
            self.has_other_root |=
                page.seal.head.size >= tree.size() && self.lies_beyond(page) && !page.is_in(tree);
        }
        !self.has_other_root
    }

    /// Whether a page has entries, and they end short of the head.
    pub(super) fn lies_beyond(&self, page: &Page) -> bool {
        let end = page.from + page.entries.len() as u64;
        !page.entries.is_empty() && self.head.is_some_and(|head| end < head.size)
    }

    /// Whether a verified page may be of another log though [`Self::compare`] finds no fault with it.
    pub(super) fn cannot_judge(&self, page: &Page) -> bool {
        let sealed = page.seal.head;
        self.lies_beyond(page)
            && self.head.is_some_and(|head| (head.size, head.root) != (sealed.size, sealed.root))
            && self.tree.as_ref().is_none_or(|tree| sealed.size < tree.size() && !page.is_in(tree))
    }

    /// Whether a page or a nonce has shown another log. No mark under the head is of a later round, or holds a later nonce.
    /// A mark beyond the head counts only once the follower has read that far. A liar may have led it there through another
    /// log, so it must also fit the next mark that was read.
    pub(super) fn is_contradicted(&self, proofs: &Proofs) -> bool {
        let Some(head) = self.head else { return false };
        let is_later = |proof: &Proof| proof.mark.round > head.round || Some(proof.drawn_at) > self.since;
        let next_read =
            |proof: &Proof| self.marks.get(self.marks.partition_point(|it| it.index < proof.index));
        let is_foreign = |proof: &Proof| {
            proof.index < head.size && is_later(proof) || next_read(proof).is_some_and(|it| !it.admits(proof))
        };
        self.has_other_root || proofs.iter().any(is_foreign)
    }

    /// The latest moment at which all saved entries are proved to have had an index below `next`, for a follower that
    /// skips marks. Only a proof whose own mark it has read shows that it is on the valley's present log.
    pub(super) fn complete_at(&self, proofs: &Proofs, next: u64) -> Option<Duration> {
        Some(proofs.iter().rfind(|it| it.index < next && self.has_read(it))?.drawn_at)
    }

    pub(super) fn has_read(&self, proof: &Proof) -> bool {
        let place = self.marks.binary_search_by_key(&proof.index, |it| it.index);
        place.is_ok_and(|place| self.marks[place].mark == proof.mark)
    }

    /// Whether its epoch has ended short of it.
    pub(super) fn is_cut_off(&self, roster: &Roster) -> bool {
        self.head.is_some_and(|head| {
            let end = roster.transition(roster.epoch_of_seal(head.round));
            end.is_some_and(|end| end.closing.size() < head.size)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidewatch_proof::{Change, LogTime, Seal, Valley, merkle};

    use super::*;

    #[test]
    fn a_page_under_the_head_passes_only_with_the_heads_own_entries() {
        const SHARED: u64 = 5;
        let seal = Valley::new([0; 32], 4, 1).unwrap().seal(Head { round: 1, size: 0, root: [0; 32] });
        let page = |is_lost: bool, range: Range<u64>, size| {
            let entry = |index| mark(u64::from(is_lost && index >= SHARED) + 1, index).to_entry();
            let root = |range: Range<u64>| merkle::root(&Vec::from_iter(range.map(|it| entry(it).leaf())));
            let proof = merkle::range_proof(range.clone(), size, |it| Some(root(it))).unwrap();
            let seal = Seal { head: Head { round: 1, size, root: root(0..size) }, ..seal.clone() };
            Page { from: range.start, entries: range.map(entry).collect(), proof, seal }
        };
        for size in 2..14 {
            let last = page(false, size - 1..size, size);
            for range in (1..size).flat_map(|end| (0..end).map(move |from| from..end)) {
                for (sealed, is_lost) in (range.end..18).flat_map(|it| [(it, false), (it, true)]) {
                    let mut held = Held::resumed(Some(last.seal.head));
                    let page = page(is_lost, range.clone(), sealed);
                    assert_eq!(held.cannot_judge(&page), page.seal.head != last.seal.head);
                    assert!(held.compare(&last));
                    if held.cannot_judge(&page) {
                        assert!(sealed < size);
                    } else if held.compare(&page) {
                        assert!(!is_lost || range.end <= SHARED);
                    } else {
                        assert!(is_lost && size.min(sealed) > SHARED);
                    }
                }
            }
        }
    }

    #[test]
    fn a_mark_under_the_head_contradicts_it_only_with_a_later_nonce_or_round() {
        let mut held = Held::default();
        held.advance(Duration::from_secs(5), Head { round: 20, size: 100, root: [0; 32] });
        let contradicts = |(drawn_s, index, round)| {
            let mut proofs = Proofs::default();
            proofs.add(Duration::from_secs(drawn_s), index, Mark { round, ..Mark::default() });
            held.is_contradicted(&proofs)
        };
        assert_eq!([(4, 50, 10), (5, 99, 20), (6, 100, 21), (4, 100, 21)].map(contradicts), [false; 4]);
        assert_eq!([(6, 50, 10), (6, 99, 20), (4, 99, 21)].map(contradicts), [true; 3]);
    }

    #[test]
    fn a_proof_must_fit_the_next_mark_that_was_read() {
        let mark = |previous, seconds| Mark {
            round: 9,
            previous: Some(previous),
            time: LogTime::from_bits(seconds),
            ..Mark::default()
        };
        let mut held = Held::default();
        held.advance(Duration::from_secs(9), Head { round: 20, size: 100, root: [0; 32] });
        held.pass(Duration::from_secs(5), [(50, &mark(40, 500).to_entry())].into_iter());
        let contradicts = |(drawn_s, index, previous, seconds)| {
            let mut proofs = Proofs::default();
            proofs.add(Duration::from_secs(drawn_s), index, mark(previous, seconds));
            held.is_contradicted(&proofs)
        };
        assert_eq!([(4, 50, 40, 500), (4, 40, 30, 500), (6, 60, 50, 505)].map(contradicts), [false; 3]);
        assert_eq!(
            [(4, 50, 41, 500), (4, 45, 30, 500), (4, 30, 20, 505), (6, 30, 20, 500)].map(contradicts),
            [true; 4]
        );
    }

    fn mark(round: u64, previous: u64) -> Mark {
        Mark { round, previous: Some(previous), ..Mark::default() }
    }

    /// The lost log and the restored one have the same rounds and times, so only the marks themselves tell them apart.
    #[test]
    fn a_proof_whose_mark_was_skipped_counts_only_once_that_is_looked_up_and_else_shows_the_fork() {
        let seal = Valley::new([0; 32], 4, 1).unwrap().seal(Head { round: 1, size: 0, root: [0; 32] });
        let mark = |is_lost: bool, index: u64| Mark {
            nonces: [is_lost.into(); 32],
            ..mark(index + 1, index.max(1) - 1)
        };
        let page = |is_lost, index: u64, size| {
            let entry = |index| mark(is_lost, index).to_entry();
            let root = |range: Range<u64>| merkle::root(&Vec::from_iter(range.map(|it| entry(it).leaf())));
            let proof = merkle::range_proof(index..index + 1, size, |it| Some(root(it))).unwrap();
            let seal = Seal { head: Head { round: size, size, root: root(0..size) }, ..seal.clone() };
            Page { from: index, entries: vec![entry(index)], proof, seal }
        };
        for (reads_lost, shows_lost) in [(false, false), (true, true), (true, false)] {
            let (mut held, mut proofs, last) = (Held::default(), Proofs::default(), page(reads_lost, 9, 10));
            let (now, tree) = (Duration::from_secs(5), last.tree_at(10).unwrap());
            held.advance(now, last.seal.head);
            held.pass(now, (9..).zip(&last.entries));
            proofs.add(Duration::from_secs(4), 5, mark(false, 5));
            assert_eq!((held.complete_at(&proofs, 10), held.is_contradicted(&proofs)), (None, false));

            assert!(!held.look_back(now, &page(!reads_lost, 5, 7), &tree), "a shorter log shows nothing");
            assert!(held.look_back(now, &page(shows_lost, 5, 12), &tree));
            assert_eq!(held.complete_at(&proofs, 10), (!reads_lost).then_some(Duration::from_secs(4)));
            assert_eq!(held.is_contradicted(&proofs), reads_lost);
        }
    }

    #[test]
    fn a_closing_cuts_off_only_a_longer_head_of_its_own_epoch() {
        let mut valley = Valley::new([0; 32], 4, 1).unwrap().with_authority(&[0; 32], 1, None).unwrap();
        let end = valley.enact(&Change::to(&valley.roster), 100, &mut Vec::new()).unwrap().closing.size();
        let is_cut_off = |(round, size)| {
            Held::resumed(Some(Head { round, size, root: [0; 32] })).is_cut_off(&valley.roster)
        };
        let heads = [(101, end - 1), (101, end), (valley.roster.params().base() + 1, end + 1), (50, end + 1)];
        assert_eq!(heads.map(is_cut_off), [false, false, false, true]);
    }
}
