//! The signatures of requests are checked together, since one alone costs seven times what it does in a batch.
//!
//! A request joins the next group, which is checked as soon as the thread has no further request to add. Only a node that
//! is handed over a thousand entries a second lets them gather. The longer its checks take, the longer they do, since a
//! signature among thousands costs half of what it does among a hundred.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidewatch_proof::Entry;
use tidewatch_protocol::Keys;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use crate::{checkers, heap};

/// So many entries of one sensor are a good batch by themselves.
const ALONE_ENTRIES_MIN: usize = 64;
/// A request that finds so many in the group is checked in its sender's own turn.
const GROUP_ENTRIES_MAX: usize = 8192;
/// A group has a checker for each so many. One alone would hold a node to about 200,000 entries a second.
const CHECKER_ENTRIES_MIN: usize = 2048;
/// Entries gather once they come more often than this, after a burst that is worth so long.
const CALM_GAP: Duration = Duration::from_millis(1);
const CALM_BURST: Duration = Duration::from_millis(200);
/// They gather for so many times as long as the last check took, within these bounds. Clients take 70 ms for silence.
const GATHERING_CHECKS: u32 = 6;
const GATHERING_MIN: Duration = Duration::from_millis(8);
const GATHERING_MAX: Duration = Duration::from_millis(24);
/// A forgery has all of its group checked again. For so long after one, no groups are formed.
const WARY_FOR: Duration = Duration::from_millis(250);

pub(crate) struct Groups<K> {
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
    opened_at: Instant,
    keys: Arc<K>,
    entries: Vec<Entry>,
    members: Vec<oneshot::Sender<()>>,
}

impl<K: Keys + Send + Sync + 'static> Groups<K> {
    pub(crate) fn new() -> Self {
        let state = State { open: None, calm_at: Instant::now(), wary_until: Instant::now() };
        Self { state: Mutex::new(state), has_opened: Notify::new() }
    }

    /// Whether these keys have found the entries true in a group. If not, the caller must check them itself.
    pub(crate) async fn clear(&self, keys: &Arc<K>, entries: &[&Entry]) -> bool {
        match heap::uncharged(|| self.join(keys, entries)) {
            Some(cleared) => cleared.await.is_ok(),
            None => false,
        }
    }

    /// Checks each group when it is due, for ever.
    pub(crate) async fn run(&self) {
        let mut gathering = GATHERING_MIN;
        loop {
            self.has_opened.notified().await;
            let Some(opened_at) = self.state().open.as_ref().map(|group| group.opened_at) else { continue };
            if self.state().calm_at > Instant::now() + CALM_BURST {
                sleep_until(opened_at + gathering).await;
            }
            let mut members = 0;
            while let Some(now) = self.members().filter(|&now| now > members) {
                members = now;
                yield_now().await;
            }
            let began = Instant::now();
            self.check().await;
            gathering = (GATHERING_CHECKS * began.elapsed()).clamp(GATHERING_MIN, GATHERING_MAX);
        }
    }

    async fn check(&self) {
        let Some(Group { keys, entries, members, .. }) = self.state().open.take() else { return };
        if are_signed(keys, entries).await {
            // A member's client may have left.
            members.into_iter().for_each(|member| _ = member.send(()));
        } else {
            // Those who have joined the next group meanwhile must check their own, too.
            let mut state = self.state();
            (state.open, state.wary_until) = (None, Instant::now() + WARY_FOR);
        }
    }

    fn join(&self, keys: &Arc<K>, entries: &[&Entry]) -> Option<oneshot::Receiver<()>> {
        let (mut state, now) = (self.state(), Instant::now());
        let is_one_run = entries.first()?.sensor() == entries.last()?.sensor();
        if is_one_run && entries.len() >= ALONE_ENTRIES_MIN || now < state.wary_until {
            return None;
        }
        state.calm_at = (state.calm_at.max(now) + CALM_GAP * entries.len() as u32).min(now + 2 * CALM_BURST);
        let group = state.open.get_or_insert_with(|| {
            self.has_opened.notify_one();
            Group { opened_at: now, keys: keys.clone(), entries: Vec::new(), members: Vec::new() }
        });
        // The roster may have changed since the group opened.
        (Arc::ptr_eq(&group.keys, keys) && group.entries.len() < GROUP_ENTRIES_MAX).then_some(())?;
        let (member, cleared) = oneshot::channel();
        group.entries.extend(entries.iter().copied().cloned());
        group.members.push(member);
        Some(cleared)
    }

    fn members(&self) -> Option<usize> {
        self.state().open.as_ref().map(|group| group.members.len())
    }

    fn state(&self) -> MutexGuard<'_, State<K>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A large group goes to the checkers, which leaves this thread to the requests.
async fn are_signed<K: Keys + Send + Sync + 'static>(keys: Arc<K>, entries: Vec<Entry>) -> bool {
    if entries.len() < checkers::BATCH_ENTRIES_MIN {
        return keys.check_entries(&entries);
    }
    let has_ended = Arc::new(Notify::new());
    let (check, ended) = (Box::new(move |part: &[Entry]| keys.check_entries(part)), has_ended.clone());
    let threads = entries.len() / CHECKER_ENTRIES_MIN;
    let verdict = checkers::begin(entries, threads, check, Box::new(move || ended.notify_one()));
    has_ended.notified().await;
    verdict.get() == Some(&true)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tidewatch_proof::{Gap, Payload, SensorId, Valley};
    use tidewatch_protocol::RosterKeys;
    use tokio::time::sleep;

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
        let all = requests.iter().map(|(keys, entry)| groups.clear(keys, std::slice::from_ref(entry)));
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

    #[tokio::test]
    async fn a_large_group_is_bounded_and_one_forgery_in_it_clears_nobody() {
        let ((keys, entries), (_, forged)) = (valley(1, 1), valley(2, 1));
        let mut requests = vec![(&keys, &entries[0]); GROUP_ENTRIES_MAX + 9];
        let count = async |requests: &[(_, &Entry)]| {
            let groups = Groups::new();
            let members =
                Vec::from_iter(requests.iter().filter_map(|&(keys, entry)| groups.join(keys, &[entry])));
            let verdicts =
                tokio::select! { all = join_all(members) => all, () = groups.run() => unreachable!() };
            verdicts.iter().flatten().count()
        };
        assert_eq!(count(&requests).await, GROUP_ENTRIES_MAX);
        requests[4000].1 = &forged[0];
        assert_eq!(count(&requests).await, 0);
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
        assert_eq!(
            (cleared(&groups, &requests[190..]).await, began.elapsed()),
            (vec![true; 20], GATHERING_MIN)
        );
    }
}
