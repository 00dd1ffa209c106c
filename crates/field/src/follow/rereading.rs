//! Reading the log again, when the rules' memory is not what the log gives: it is an earlier version's, or has lost
//! its archive. To go on with it would give documents that no other follower writes, and that `verify` refuses.
//!
//! The documents of those entries are out already. So the only ones that follow are those that put right which alerts stand.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Entry;

use super::bookmark::Bookmark;
use crate::rules::{Alert, Rules, Subject};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Rereading {
    /// The first index that the new memory has not seen.
    pub(super) next: u64,
    /// By the memory that was given up: the index of each alert that had no all-clear.
    standing: BTreeMap<Subject, u64>,
    /// By the new one: each subject's last document.
    last: BTreeMap<Subject, Alert>,
}

impl Bookmark {
    /// Gives up the memory, unless it is not known where it began. Returns what the operator should know.
    pub(super) fn start_rereading(&mut self, rules: &Rules) -> Option<String> {
        let (start, end) = self.start.zip(self.next).filter(|(start, end)| start < end)?;
        let standing = self.rereading.take().map_or_else(|| self.memory.standing(rules), |it| it.standing);
        self.rereading = Some(Rereading { next: start, standing, last: BTreeMap::new() });
        let unseen_ms = std::mem::take(&mut self.memory).unseen_ms;
        self.memory.unseen_ms = unseen_ms;
        let escape = "If that takes too long, remove the bookmark, and start with `--from end`";
        Some(format!(
            "the rules read the log again from {start} to {end}, and say `unknown` meanwhile. {escape}"
        ))
    }

    /// The first index that the memory has not seen.
    pub(super) fn position(&self) -> Option<u64> {
        self.rereading.as_ref().map(|it| it.next).or(self.next)
    }

    /// Takes those of the entries that are being read again, and returns how many they are. After the last of all,
    /// `notify` hears of each alert that stands, and that the rules cannot end since they never raised it.
    pub(super) fn reread(
        &mut self,
        rules: &Rules,
        entries: &[Entry],
        now_ms: u64,
        notify: &dyn Fn(String),
    ) -> usize {
        let (Some(rereading), Some(end)) = (&mut self.rereading, self.next) else { return 0 };
        let from = rereading.next;
        for (index, entry) in (from..end).zip(entries) {
            let alerts = rules.apply(&mut self.memory, index, entry, now_ms).into_iter();
            rereading.last.extend(alerts.map(|alert| ((alert.rule, alert.gauge), alert)));
            rereading.next = index + 1;
        }
        let taken = (rereading.next - from) as usize;
        if let Some(Rereading { standing: mut before, last, .. }) =
            self.rereading.take_if(|it| it.next == end)
        {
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
        taken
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
        for part in [&log[..2], &log] {
            bookmark.start_rereading(&rules).unwrap();
            for entry in part.chunks(1) {
                assert_eq!(bookmark.reread(&rules, entry, 0, &|_| notices.set(notices.get() + 1)), 1);
                let archive = std::mem::take(&mut bookmark.memory.archive);
                bookmark = borsh::from_slice(&borsh::to_vec(&bookmark).unwrap()).unwrap();
                bookmark.memory.archive = archive;
            }
        }
        assert_eq!(bookmark.reread(&rules, &log, 0, &|_| ()), 0);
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
}
