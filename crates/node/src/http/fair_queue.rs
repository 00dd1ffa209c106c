//! Start-time fair queueing (Goyal, Vin and Cheng, 1996), which shares out the HTTP thread's time.
//!
//! Each flow has a tag, which moves on by the time that the flow uses, and the flow with the earliest tag is served
//! next. A flow that has been quiet starts from the present. So it waits for no backlog but its own, and the greedy
//! share what the modest leave.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Idle flows are not looked through until there are this many.
const FLOWS_UNSWEPT_MIN: usize = 1024;

/// Items that wait to be served, each in the flow that its key names.
pub(super) struct FairQueue<Key, Item> {
    /// The latest tag that has been served.
    now: Duration,
    flows: BTreeMap<Key, Flow<Item>>,
    /// The flows that have items, by tag and then by arrival.
    order: BTreeMap<(Duration, u64), Key>,
    arrivals: u64,
    flows_after_sweep: usize,
}

struct Flow<Item> {
    tag: Duration,
    items: VecDeque<Item>,
}

impl<Key: Ord + Copy, Item> FairQueue<Key, Item> {
    pub(super) fn new() -> Self {
        let (now, flows, order, arrivals, flows_after_sweep) = Default::default();
        Self { now, flows, order, arrivals, flows_after_sweep }
    }

    /// A flow that has been quiet starts `head_start` before the present. That shortens its wait, but does not add to its
    /// share while it stays busy.
    pub(super) fn push(&mut self, key: Key, item: Item, head_start: Duration) {
        let start = self.now.saturating_sub(head_start);
        let flow = self.flows.entry(key).or_insert(Flow { tag: start, items: VecDeque::new() });
        flow.items.push_back(item);
        if flow.items.len() == 1 {
            flow.tag = flow.tag.max(start);
            self.arrivals += 1;
            self.order.insert((flow.tag, self.arrivals), key);
        }
    }

    /// Puts a flow's newest item ahead of its others. Other flows lose nothing by that.
    pub(super) fn promote_last(&mut self, key: Key) {
        if let Some(flow) = self.flows.get_mut(&key)
            && let Some(item) = flow.items.pop_back()
        {
            flow.items.push_front(item);
        }
    }

    /// Takes the next item. Its flow stays out of the queue until it is charged, which must come before any push.
    pub(super) fn pop(&mut self) -> Option<(Key, Item)> {
        let Some(((tag, _), key)) = self.order.pop_first() else {
            // Nobody is waiting, so nobody is owed anything.
            self.flows.clear();
            return None;
        };
        self.now = self.now.max(tag);
        Some((key, self.flows.get_mut(&key)?.items.pop_front()?))
    }

    /// Charges a flow for the item that was just taken from it.
    pub(super) fn charge(&mut self, key: Key, cost: Duration) {
        let Some(flow) = self.flows.get_mut(&key) else { return };
        flow.tag += cost;
        if !flow.items.is_empty() {
            self.arrivals += 1;
            self.order.insert((flow.tag, self.arrivals), key);
        }
        if self.flows.len() > FLOWS_UNSWEPT_MIN.max(2 * self.flows_after_sweep) {
            self.flows.retain(|_, flow| flow.tag > self.now || !flow.items.is_empty());
            self.flows_after_sweep = self.flows.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves `count` items. Each takes as many milliseconds as it says.
    fn serve(queue: &mut FairQueue<char, u64>, count: usize) -> String {
        let serve_one = |_| {
            let (key, cost) = queue.pop()?;
            queue.charge(key, Duration::from_millis(cost));
            Some(key)
        };
        (0..count).filter_map(serve_one).collect()
    }

    #[test]
    fn flows_get_equal_time_whatever_their_items_cost() {
        let mut queue = FairQueue::new();
        (0..9).for_each(|_| queue.push('a', 3, Duration::ZERO));
        (0..9).for_each(|_| queue.push('b', 1, Duration::ZERO));
        assert_eq!(serve(&mut queue, 8), "abbbabbb");
    }

    #[test]
    fn a_newcomer_passes_a_backlog_but_gets_no_credit_for_its_absence() {
        let mut queue = FairQueue::new();
        (0..1000).for_each(|_| queue.push('a', 1, Duration::ZERO));
        serve(&mut queue, 500);
        (0..3).for_each(|_| queue.push('b', 1, Duration::ZERO));
        assert_eq!(serve(&mut queue, 6), "bababa");
    }

    #[test]
    fn a_flow_keeps_its_debt_while_it_is_idle() {
        let mut queue = FairQueue::new();
        queue.push('a', 3, Duration::ZERO);
        (0..9).for_each(|_| queue.push('b', 1, Duration::ZERO));
        assert_eq!(serve(&mut queue, 2), "ab");
        queue.push('a', 3, Duration::ZERO);
        assert_eq!(serve(&mut queue, 4), "bbab");
    }

    #[test]
    fn a_head_start_passes_other_newcomers_and_is_then_used_up() {
        let mut queue = FairQueue::new();
        (0..9).for_each(|_| queue.push('a', 5, Duration::ZERO));
        serve(&mut queue, 2);
        queue.push('b', 1, Duration::ZERO);
        (0..4).for_each(|_| queue.push('c', 1, Duration::from_millis(2)));
        assert_eq!(serve(&mut queue, 5), "ccbcc");
    }
}
