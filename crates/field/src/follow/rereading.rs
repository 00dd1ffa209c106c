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
    use tidewatch_proof::{Payload, Reading, SensorId, Valley};

    use super::*;

    fn entries(levels: &[u32]) -> Vec<Entry> {
        let entry = |(minute, level): (u64, &u32)| {
            let measurements = vec![format!("level={level}").parse().unwrap()];
            let reading = Reading { sensor: SensorId(0), number: 1, time_ms: 60_000 * minute, measurements };
            Entry::new(&Payload::Reading(reading), [0; 64]).unwrap()
        };
        (0..).zip(levels).map(entry).collect()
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
