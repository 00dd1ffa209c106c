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
/// A proof whose mark was skipped counts for so long after one whose mark was read. No valley is restored so quickly.
const TIE_HOLDS_FOR: Duration = Duration::from_secs(20);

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
        let tied_until = proofs.iter().rfind(|proof| self.has_read(proof))?.drawn_at + TIE_HOLDS_FOR;
        Some(proofs.iter().rfind(|it| it.index < next && it.drawn_at <= tied_until)?.drawn_at)
    }

    /// How many of the newest proofs, among those drawn after `since`, have marks that it has not read.
    pub(super) fn skipped_since(&self, proofs: &Proofs, since: Duration) -> usize {
        proofs.iter().rev().take_while(|proof| proof.drawn_at > since && !self.has_read(proof)).count()
    }

    fn has_read(&self, proof: &Proof) -> bool {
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

    /// A light follower has skipped the lost log's mark at that index, and the restored log has no later time yet.
    fn past_a_skipped_proof() -> (Held, Proofs) {
        let (mut held, mut proofs) = (Held::default(), Proofs::default());
        held.advance(Duration::from_secs(5), Head { round: 20, size: 100, root: [0; 32] });
        held.pass(Duration::from_secs(5), [(99, &mark(20, 90).to_entry())].into_iter());
        proofs.add(Duration::from_secs(4), 50, mark(9, 40));
        (held, proofs)
    }

    #[test]
    fn a_proof_from_another_log_does_not_count_among_marks_that_were_skipped() {
        let (held, mut proofs) = past_a_skipped_proof();
        assert_eq!(held.complete_at(&proofs, 100), None);
        proofs.add(Duration::from_secs(5), 99, mark(20, 90));
        for seconds in 6..60 {
            proofs.add(Duration::from_secs(seconds), 100 + seconds, mark(21, 99));
        }
        assert_eq!(held.complete_at(&proofs, 200), Some(Duration::from_secs(5) + TIE_HOLDS_FOR));
    }

    /// That proof keeps no view fresh, but neither is the fork reported. An honest valley can give the same marks.
    #[test]
    #[should_panic(expected = "no fork is seen")]
    fn known_issue_a_proof_from_another_log_is_refused_among_marks_that_were_skipped() {
        let (held, proofs) = past_a_skipped_proof();
        assert_eq!(held.complete_at(&proofs, 100), None);
        assert!(held.is_contradicted(&proofs), "no fork is seen");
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
