//! The signatures of small requests are checked together, since one alone costs seven times what it does in a batch.
//!
//! A request joins the next group, which is checked as soon as the thread has no further request to add. Only a node that
//! is handed over a thousand entries a second lets them gather, for a few milliseconds.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidewatch_proof::Entry;
use tidewatch_protocol::Keys;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::heap;

/// A request of so many entries is a good batch by itself, and a group of so many is checked at once.
const ALONE_ENTRIES_MIN: usize = 64;
const GROUP_ENTRIES_MAX: usize = 256;
/// Entries gather once they come more often than this, after a burst that is worth so long.
const CALM_GAP: Duration = Duration::from_millis(1);
const CALM_BURST: Duration = Duration::from_millis(200);
const GATHERING: Duration = Duration::from_millis(8);
/// A forgery has all of its group checked again. For so long after one, no groups are formed.
const WARY_FOR: Duration = Duration::from_millis(250);

pub(super) struct Groups<K> {
    state: Mutex<State<K>>,
    has_opened: Notify,
}

struct State<K> {
    open: Option<Group<K>>,
    /// When the entries so far would all have come, at the calm rate.
    calm_at: Instant,
    wary_until: Instant,
}

struct Group<K> {
    keys: Arc<K>,
    entries: Vec<Entry>,
    members: Vec<oneshot::Sender<()>>,
}

impl<K: Keys> Groups<K> {
    pub(super) fn new() -> Self {
        let state = State { open: None, calm_at: Instant::now(), wary_until: Instant::now() };
        Self { state: Mutex::new(state), has_opened: Notify::new() }
    }

    /// Whether these keys have found the entries true in a group. If not, the caller must check them itself.
    pub(super) async fn clear(&self, keys: &Arc<K>, entries: &[Entry]) -> bool {
        match heap::uncharged(|| self.join(keys, entries)) {
            Some(cleared) => cleared.await.is_ok(),
            None => false,
        }
    }

    /// Checks each group when it is due, for ever.
    pub(super) async fn run(&self) {
        loop {
            self.has_opened.notified().await;
            if self.state().calm_at > Instant::now() + CALM_BURST {
                sleep(GATHERING).await;
            }
            let mut members = 0;
            while let Some(now) = self.members().filter(|&now| now > members) {
                members = now;
                yield_now().await;
            }
            self.state().check();
        }
    }

    fn join(&self, keys: &Arc<K>, entries: &[Entry]) -> Option<oneshot::Receiver<()>> {
        let (mut state, now) = (self.state(), Instant::now());
        if !(1..ALONE_ENTRIES_MIN).contains(&entries.len()) || now < state.wary_until {
            return None;
        }
        state.calm_at = (state.calm_at.max(now) + CALM_GAP * entries.len() as u32).min(now + 2 * CALM_BURST);
        let group = state.open.get_or_insert_with(|| {
            self.has_opened.notify_one();
            Group { keys: keys.clone(), entries: Vec::new(), members: Vec::new() }
        });
        // The roster may have changed since the group opened.
        Arc::ptr_eq(&group.keys, keys).then_some(())?;
        let (member, cleared) = oneshot::channel();
        group.entries.extend_from_slice(entries);
        group.members.push(member);
        if group.entries.len() >= GROUP_ENTRIES_MAX {
            state.check();
        }
        Some(cleared)
    }

    fn members(&self) -> Option<usize> {
        self.state().open.as_ref().map(|group| group.members.len())
    }

    fn state(&self) -> MutexGuard<'_, State<K>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<K: Keys> State<K> {
    fn check(&mut self) {
        let Some(Group { keys, entries, members }) = self.open.take() else { return };
        if keys.check_entries(&entries) {
            // A member's client may have left.
            members.into_iter().for_each(|member| _ = member.send(()));
        } else {
            self.wary_until = Instant::now() + WARY_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tidewatch_proof::{Gap, Payload, SensorId, Valley};
    use tidewatch_protocol::RosterKeys;

    use super::*;

    /// The keys of a valley, and true entries of its sensor.
    fn valley(seed: u8, count: u64) -> (Arc<RosterKeys>, Vec<Entry>) {
        let Valley { roster, nodes, sensors, .. } = Valley::new([seed; 32], 4, 1).unwrap();
        let gap = |to| Payload::Gap(Gap { sensor: SensorId(0), from: to, to });
        let entries =
            (1..=count).map(|to| sensors[0].sign(&roster.params().network, &gap(to)).unwrap()).collect();
        (Arc::new(RosterKeys::new(roster.into(), nodes[0].clone())), entries)
    }

    /// Makes a request of each entry, all at once.
    async fn cleared(groups: &Groups<RosterKeys>, requests: &[(&Arc<RosterKeys>, &Entry)]) -> Vec<bool> {
        let all = requests.iter().map(|&(keys, entry)| groups.clear(keys, std::slice::from_ref(entry)));
        tokio::select! { verdicts = join_all(all) => verdicts, () = groups.run() => unreachable!() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_forgery_clears_nobody_in_its_group_and_groups_form_again_after_a_pause() {
        let (groups, (keys, entries), (_, forged)) = (Groups::new(), valley(1, 2), valley(2, 1));
        let honest = [(&keys, &entries[0]), (&keys, &entries[1])];
        assert_eq!(cleared(&groups, &honest).await, [true; 2]);
        assert_eq!(cleared(&groups, &[honest[0], (&keys, &forged[0]), honest[1]]).await, [false; 3]);
        assert_eq!(cleared(&groups, &honest).await, [false; 2]);
        sleep(WARY_FOR).await;
        assert_eq!(cleared(&groups, &honest).await, [true; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_entry_is_not_cleared_by_the_keys_of_another_roster() {
        let (groups, (old, entries), (new, _)) = (Groups::new(), valley(1, 2), valley(2, 0));
        assert_eq!(cleared(&groups, &[(&old, &entries[0]), (&new, &entries[1])]).await, [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn requests_wait_for_others_only_beyond_the_calm_rate() {
        let (groups, (keys, entries), began) = (Groups::new(), valley(1, 210), Instant::now());
        let requests = Vec::from_iter(entries.iter().map(|entry| (&keys, entry)));
        assert_eq!(
            (cleared(&groups, &requests[..190]).await, began.elapsed()),
            (vec![true; 190], Duration::ZERO)
        );
        assert_eq!((cleared(&groups, &requests[190..]).await, began.elapsed()), (vec![true; 20], GATHERING));
    }
}
