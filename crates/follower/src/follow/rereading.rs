//! Reading the log again, when the rules' memory is not what the log gives: it is an earlier version's, or has lost
//! its archive. To go on with it for good would give documents that no other follower writes, and that `verify` refuses.
//!
//! That can take days, and no flood may wait for it. So the old memory serves the log's head until a new one has caught
//! up. The only documents that then follow are those that put right which alerts stand.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Entry;
use tokio::time::{sleep, timeout};

use super::bookmark::Bookmark;
use super::outputs::RETRY_AFTER;
use crate::pages::Pages;
use crate::rules::{Alert, Memory, Rules, Subject};
use crate::state::wall_ms;

/// The newest entries that are kept. Pages alone would always be a step behind a log that grows.
const RECENT_MAX: usize = 1 << 15;
/// If no more than so many entries are left at a start, the log's head waits for them, but only for so long.
const HEAD_START: (u64, Duration) = (50_000, Duration::from_secs(5));

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Rereading {
    /// The first index that the new memory has not seen.
    next: u64,
    /// The file of readings is this one's, so the old memory may forget its own at a restart.
    memory: Memory,
    /// Each subject's last document by it.
    last: BTreeMap<Subject, Alert>,
    /// The last entries that the old memory has seen.
    #[borsh(skip)]
    recent: VecDeque<Entry>,
}

impl Rereading {
    /// Takes the entries that the old memory has just seen.
    pub(super) fn note_recent(&mut self, entries: &[Entry]) {
        self.recent.extend(entries.iter().cloned());
        self.recent.drain(..self.recent.len().saturating_sub(RECENT_MAX));
    }

    fn apply(&mut self, rules: &Rules, entry: &Entry, now_ms: u64) {
        self.memory.behind_since_ms = Some(0);
        let alerts = rules.apply(&mut self.memory, self.next, entry, now_ms).into_iter();
        self.last.extend(alerts.map(|alert| ((alert.rule, alert.gauge), alert)));
        self.next += 1;
    }
}

/// The first of these entries, however many tries that takes. The follower itself says when nodes fail.
pub(super) async fn next_page(pages: &mut Pages, indices: Range<u64>) -> Vec<Entry> {
    loop {
        match pages.read(indices.clone()).await {
            Ok(entries) => return entries,
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

impl Bookmark {
    /// Begins a new memory, unless it is not known where the old one began. Returns what the operator should know.
    pub(super) fn start_rereading(&mut self) -> Option<String> {
        let (next, end) = self.start.zip(self.next).filter(|(start, end)| start < end)?;
        let mut memory = Memory::default();
        memory.unseen_ms = self.memory.unseen_ms;
        self.rereading = Some(Rereading { next, memory, last: BTreeMap::new(), recent: VecDeque::new() });
        Some(format!(
            "the rules read the log again from {next} to {end}, and go on with what they remember meanwhile"
        ))
    }

    /// The memory whose readings are kept in the file.
    pub(super) fn archived(&mut self) -> &mut Memory {
        self.rereading.as_mut().map_or(&mut self.memory, |it| &mut it.memory)
    }

    /// The indices that are still to be read again.
    pub(super) fn to_reread(&self) -> Option<Range<u64>> {
        Some(self.rereading.as_ref()?.next..self.next?)
    }

    /// Reads a short log again at once, so that the old memory need write no document at all.
    pub(super) async fn reread_if_short(
        &mut self,
        rules: &Rules,
        mut pages: Pages,
        notify: &(dyn Fn(String) + Sync),
    ) {
        let reread = async {
            while let Some(indices) = self.to_reread().filter(|it| it.end - it.start <= HEAD_START.0) {
                self.reread(rules, &next_page(&mut pages, indices).await, wall_ms(), notify);
            }
        };
        timeout(HEAD_START.1, reread).await.ok();
    }

    /// Takes the first entries of [`Self::to_reread`]. If the new memory can then catch up, it takes over.
    pub(super) fn reread(&mut self, rules: &Rules, entries: &[Entry], now_ms: u64, notify: &dyn Fn(String)) {
        let (Some(rereading), Some(end)) = (&mut self.rereading, self.next) else { return };
        entries.iter().for_each(|entry| rereading.apply(rules, entry, now_ms));
        let left = end - rereading.next;
        if let Some(mut it) = self.rereading.take_if(|it| left <= it.recent.len() as u64) {
            for entry in it.recent.split_off(it.recent.len() - left as usize) {
                it.apply(rules, &entry, now_ms);
            }
            self.take_over(rules, it, notify);
            notify(format!("the rules have read the log again, up to {end}"));
        }
    }

    /// `notify` hears of each alert that stands, and that the new memory cannot end since it never raised it.
    fn take_over(
        &mut self,
        rules: &Rules,
        Rereading { memory, last, .. }: Rereading,
        notify: &dyn Fn(String),
    ) {
        let mut before = self.memory.standing(rules);
        self.memory.give_way_to(memory);
        let now = self.memory.standing(rules);
        for (subject, alert) in last {
            // An all-clear from before an alert says nothing of that one.
            let is_news = match (before.get(&subject), now.get(&subject)) {
                (before, now @ Some(_)) => before != now,
                (before, None) => before.is_some_and(|raised| *raised < alert.at.index),
            };
            if is_news {
                before.remove(&subject);
                self.outbox.push(alert);
            }
        }
        for ((rule, _), index) in before.into_iter().filter(|(subject, _)| !now.contains_key(subject)) {
            let name = &rules.rules[rule].name;
            notify(format!(
                "the alert of {name} at index {index} gets no all-clear: these rules do not raise it"
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::{Payload, Reading, SensorId, Valley};

    use super::*;
    use crate::state::Answer;

    const MINUTE_MS: u64 = 60_000;

    fn entry(minute: u64, level: u32) -> Entry {
        let measurements = vec![format!("level={level}").parse().unwrap()];
        let reading = Reading { sensor: SensorId(0), number: 1, time_ms: MINUTE_MS * minute, measurements };
        Entry::new(&Payload::Reading(reading), [0; 64]).unwrap()
    }

    fn entries(levels: &[u32]) -> Vec<Entry> {
        (0..).zip(levels).map(|(minute, level)| entry(minute, *level)).collect()
    }

    /// The indices of the documents that follow, and the notices, if the old memory took the log for `believed`.
    /// The follower restarts after each entry, and loses its memory once more on the way.
    fn handover(believed: &[u32], log: &[u32]) -> (Vec<u64>, usize) {
        let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 3";
        let rules = Rules::from_toml(file, &Valley::new([1; 32], 4, 1).unwrap().roster).unwrap();
        let mut bookmark = Bookmark::new([0; 32], None, Some(0));
        (0..).zip(&entries(believed)).for_each(|(at, it)| _ = rules.apply(&mut bookmark.memory, at, it, 0));
        bookmark.next = Some(log.len() as u64);
        let (log, notices) = (entries(log), std::cell::Cell::new(0));
        let notify = |it: String| notices.set(notices.get() + usize::from(it.contains("no all-clear")));
        for part in [&log[..2], &log] {
            bookmark.start_rereading().unwrap();
            for (index, entry) in (0..).zip(part.chunks(1)) {
                assert_eq!(bookmark.to_reread(), Some(index..log.len() as u64));
                bookmark.reread(&rules, entry, 0, &notify);
                let archive = std::mem::take(&mut bookmark.archived().archive);
                bookmark = borsh::from_slice(&borsh::to_vec(&bookmark).unwrap()).unwrap();
                bookmark.archived().archive = archive;
            }
        }
        assert_eq!(bookmark.to_reread(), None);
        let send = || bookmark.outbox.start().inspect(|it| bookmark.outbox.sent(&it.alert));
        (std::iter::from_fn(send).map(|it| it.alert.at.index).collect(), notices.get())
    }

    #[test]
    fn the_only_documents_of_a_log_that_is_read_again_put_right_which_alerts_stand() {
        assert_eq!(handover(&[4, 1, 4, 1], &[4, 1, 4, 1]), (vec![], 0));
        assert_eq!(handover(&[4, 1, 4, 4], &[4, 1, 4, 4]), (vec![], 0));
        assert_eq!(handover(&[1, 1, 1, 1], &[1, 1, 4, 4]), (vec![2], 0), "an alert was missed");
        assert_eq!(handover(&[1, 4, 1, 1], &[1, 4, 4, 4]), (vec![1], 0), "an all-clear was false");
        assert_eq!(handover(&[1, 4, 4, 4], &[1, 4, 4, 1]), (vec![3], 0), "an all-clear was missed");
        assert_eq!(handover(&[4, 1, 1, 4], &[4, 1, 1, 1]), (vec![], 1), "an alert was false");
    }

    #[test]
    #[should_panic(expected = "the alert stands for ever")]
    fn known_issue_an_alert_that_only_the_old_memory_raised_gets_an_all_clear() {
        assert!(!handover(&[4, 1, 1, 4], &[4, 1, 1, 1]).0.is_empty(), "the alert stands for ever");
    }

    /// A follower of one gauge that sees each reading come into the log. Times are minutes.
    struct Witness {
        rules: Rules,
        bookmark: Bookmark,
        log: Vec<Entry>,
    }

    impl Witness {
        fn new(more: &str) -> Self {
            let rule = "name = 'r'\nkind = 'level'\nabove = 3\nsilent_after = '10m'";
            let roster = Valley::new([1; 32], 4, 1).unwrap().roster;
            let rules =
                Rules::from_toml(&format!("sender = 'a@b'\n[[rule]]\n{rule}\n{more}"), &roster).unwrap();
            Self { rules, bookmark: Bookmark::new([0; 32], None, Some(0)), log: Vec::new() }
        }

        fn see(&mut self, now: u64, dated: u64, level: u32) {
            let (index, entry) = (self.log.len() as u64, entry(dated, level));
            self.rules.apply(&mut self.bookmark.memory, index, &entry, now * MINUTE_MS);
            self.bookmark.next = Some(index + 1);
            self.log.push(entry);
        }

        /// Reads each entry again at the time that `now` gives.
        fn reread(&mut self, mut now: impl FnMut() -> u64) {
            self.bookmark.start_rereading().unwrap();
            for entry in self.log.chunks(1) {
                self.bookmark.reread(&self.rules, entry, now() * MINUTE_MS, &|_| ());
            }
        }

        fn answer(&self, now: u64) -> Answer {
            self.rules.states(&self.bookmark.memory, now * MINUTE_MS)["r"].answer
        }
    }

    #[test]
    fn a_dead_gauge_whose_last_reading_was_dated_ahead_is_not_clear_once_the_log_has_been_read_again() {
        let mut witness = Witness::new("");
        witness.see(100, 100, 1);
        witness.see(101, 160, 1);
        witness.reread(|| 162);
        assert_eq!(witness.answer(162), Answer::Unknown);
        witness.see(163, 163, 1);
        assert_eq!(witness.answer(163), Answer::Clear);
    }

    #[test]
    fn a_gauge_that_is_dead_by_the_steady_clock_is_not_clear_once_the_log_has_been_read_again() {
        let mut witness = Witness::new("");
        witness.see(100, 100, 1);
        // An hour passes, and the follower's clock is set back by as much.
        witness.bookmark.memory.set_steady_time(Duration::from_secs(3_600));
        witness.reread(|| 101);
        assert_eq!(witness.answer(101), Answer::Unknown);
    }

    #[test]
    fn a_pause_that_the_lag_does_not_show_ages_a_reading_from_a_catch_up_or_from_a_bookmark() {
        for is_restarted in [false, true] {
            let mut witness = Witness::new("");
            witness.bookmark.memory.behind_since_ms = Some(0);
            witness.see(100, 100, 1);
            if is_restarted {
                witness.bookmark = borsh::from_slice(&borsh::to_vec(&witness.bookmark).unwrap()).unwrap();
                witness.bookmark.memory.start_stopwatches(&witness.rules, 100 * MINUTE_MS);
            }
            witness.bookmark.memory.set_steady_time(Duration::from_secs(540));
            assert_eq!(witness.answer(109), Answer::Clear);
            witness.bookmark.memory.set_steady_time(Duration::from_secs(540 + 600));
            assert_eq!(witness.answer(109), Answer::Unknown, "a pause is hidden");
        }
    }

    #[test]
    fn a_flood_does_not_end_because_readings_that_were_dated_ahead_are_read_again_at_their_time() {
        let mut witness = Witness::new("");
        witness.see(100, 5_000, 4);
        witness.see(100, 160, 1);
        let mut times = [101, 160].into_iter();
        witness.reread(|| times.next().unwrap());
        assert_eq!(witness.answer(160), Answer::Alert);
    }

    #[test]
    fn to_read_the_log_again_never_turns_an_answer_to_clear_or_ends_an_alert() {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(1);
        let mut witnesses = ["", "hold = '3m'"].map(Witness::new);
        for round in 0..3_000 {
            let (witness, mut now) = (&mut witnesses[round % 2], 1_000);
            (witness.bookmark, witness.log) = (Bookmark::new([0; 32], None, Some(0)), Vec::new());
            for _ in 0..rng.random_range(1..12) {
                now += rng.random_range(0..4);
                let dated = now + [0, 0, 0, 0, 5, 20, 60, 3_000][rng.random_range(0..8)];
                witness.see(now, dated - 15 * u64::from(rng.random_bool(0.1)), rng.random_range(0..5));
            }
            let old = witness.bookmark.memory.clone();
            witness.reread(|| {
                now += rng.random_range(0..10);
                now
            });
            for now in now..now + 12 {
                let before = witness.rules.states(&old, now * MINUTE_MS)["r"].answer;
                let after = witness.answer(now);
                let is_safe = after == before || after == Answer::Alert || before == Answer::Clear;
                assert!(is_safe, "round {round}: {before:?} became {after:?}");
            }
        }
    }

    #[test]
    fn the_new_memory_catches_up_with_a_log_that_grows_during_every_page() {
        let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 3";
        let rules = Rules::from_toml(file, &Valley::new([1; 32], 4, 1).unwrap().roster).unwrap();
        let log = entries(&Vec::from_iter((0..200).map(|index| index / 7 % 5)));
        for first in 1..100 {
            let (mut bookmark, mut steady) = (Bookmark::new([0; 32], None, Some(0)), Memory::default());
            steady.behind_since_ms = Some(0);
            let mut follow = |bookmark: &mut Bookmark, count| {
                for index in (bookmark.next.unwrap()..).take(count) {
                    let entry = &log[index as usize];
                    let alerts = rules.apply(&mut bookmark.memory, index, entry, 0);
                    assert_eq!(alerts, rules.apply(&mut steady, index, entry, 0));
                    bookmark.rereading.iter_mut().for_each(|it| it.note_recent(std::slice::from_ref(entry)));
                    bookmark.next = Some(index + 1);
                }
            };
            follow(&mut bookmark, first);
            bookmark.start_rereading().unwrap();
            while let Some(Range { start, end }) = bookmark.to_reread() {
                follow(&mut bookmark, 3);
                bookmark.reread(&rules, &log[start as usize..end.min(start + 8) as usize], 0, &|_| ());
            }
            follow(&mut bookmark, 40);
            assert!(bookmark.outbox.start().is_none() && bookmark.memory.behind_since_ms.is_none());
            assert_eq!(borsh::to_vec(&bookmark.memory).unwrap(), borsh::to_vec(&steady).unwrap());
        }
    }
}
