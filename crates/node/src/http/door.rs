//! Who may hold a connection, and who must give one up when memory runs short.
//!
//! Budgets bound what the handlers hold. The door bounds the rest, whatever it is: while the process is
//! over its limit nothing more is read from any client, and connections are closed until it is under.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use tokio::sync::{Notify, oneshot};

use crate::Limits;

/// Requests at once on an HTTP/2 connection from this machine, where a gateway may carry thousands of gauges.
const LOCAL_REQUESTS_MAX: u32 = 8192;
/// What clients may have even if the rest of the node is over the limit, so that it can still be asked why.
const ROOM_BYTES_MIN: usize = 8 << 20;
/// So many connections are let in however little room is left.
const FEW: u32 = 16;
/// How far below the limit closing stops, so that the next request does not start it again.
const SLACK_BYTES: usize = 2 << 20;

pub(super) struct Door {
    pub(super) limits: Limits,
    /// Connections that were not let in, or were closed for what they took.
    pub(super) turned_away: AtomicU64,
    heap_bytes: fn() -> usize,
    open: Mutex<Open>,
    short_of_room: Notify,
    seat_freed: Notify,
}

#[derive(Default)]
struct Open {
    total: u32,
    admitted: u64,
    /// Each address's seats, oldest first. To drop the sender is to close the connection.
    by_address: BTreeMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
    heap_bytes_max: usize,
    waiting_for_room: Vec<Waker>,
}

/// Ends when a connection must close at once.
pub(super) type Eviction = oneshot::Receiver<()>;

/// One connection's place, given back when it is dropped. Whatever holds memory for the client must hold this.
pub(super) struct Seat {
    pub(super) door: Arc<Door>,
    pub(super) requests_max: u32,
    address: IpAddr,
    number: u64,
}

impl Door {
    pub(super) fn new(limits: Limits, heap_bytes: fn() -> usize) -> Self {
        let (turned_away, open, short_of_room, seat_freed) = Default::default();
        Self { limits, turned_away, heap_bytes, open, short_of_room, seat_freed }
    }

    pub(super) fn connections(&self) -> u32 {
        self.open().total
    }

    /// This machine's own clients are spared the limits on one client: a proxy or a gateway speaks for many.
    pub(super) fn admit(self: &Arc<Self>, address: IpAddr, is_local: bool) -> Option<(Seat, Eviction)> {
        let mut open = self.open();
        let from_address = open.by_address.get(&address).map_or(0, BTreeMap::len) as u32;
        let crowding = from_address >= self.limits.connections_per_address.get() && !is_local;
        // To close a connection wastes the work done for it, so the last quarter is kept for those that are in.
        let is_tight = open.total > FEW && (self.heap_bytes)() > open.heap_bytes_max / 4 * 3;
        if crowding || (is_tight && from_address > 0) || open.total >= self.limits.connections.get() {
            self.turned_away.fetch_add(1, Relaxed);
            return None;
        }
        if open.total == 0 {
            // None of what is held now is held for a client.
            open.heap_bytes_max = self.limits.memory_bytes().max((self.heap_bytes)() + ROOM_BYTES_MIN);
        }
        let ((keep, eviction), number) = (oneshot::channel(), open.admitted);
        (open.total, open.admitted) = (open.total + 1, number + 1);
        open.by_address.entry(address).or_default().insert(number, keep);
        let requests_max =
            if is_local { LOCAL_REQUESTS_MAX } else { self.limits.requests_per_connection.get() };
        Some((Seat { door: self.clone(), requests_max, address, number }, eviction))
    }

    /// Ready unless memory is short. Ask before taking anything in from a client.
    pub(super) fn poll_room(&self, cx: &mut Context) -> Poll<()> {
        let mut open = self.open();
        if open.total == 0 || (self.heap_bytes)() <= open.heap_bytes_max {
            return Poll::Ready(());
        }
        open.waiting_for_room.push(cx.waker().clone());
        self.short_of_room.notify_one();
        Poll::Pending
    }

    pub(super) async fn room(&self) {
        poll_fn(|cx| self.poll_room(cx)).await;
    }

    /// Makes room whenever someone waits for it, for ever.
    pub(super) async fn keep_room(self: Arc<Self>) {
        loop {
            self.short_of_room.notified().await;
            while self.close_one() {
                self.seat_freed.notified().await;
            }
            let waiting = std::mem::take(&mut self.open().waiting_for_room);
            waiting.into_iter().for_each(Waker::wake);
        }
    }

    /// If memory is short, the address with the most connections loses its newest. A gauge has one, and
    /// no one connection from another machine can hold much. Returns whether any was closed.
    fn close_one(&self) -> bool {
        let mut open = self.open();
        if (self.heap_bytes)() + SLACK_BYTES <= open.heap_bytes_max {
            return false;
        }
        let newest =
            |(&address, seats): (_, &BTreeMap<u64, _>)| Some((seats.len(), *seats.keys().last()?, address));
        let Some((_, number, address)) = open.by_address.iter().filter_map(newest).max() else {
            return false;
        };
        open.vacate(address, number);
        self.turned_away.fetch_add(1, Relaxed);
        true
    }

    fn open(&self) -> MutexGuard<'_, Open> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Open {
    fn vacate(&mut self, address: IpAddr, number: u64) {
        let Some(seats) = self.by_address.get_mut(&address) else { return };
        seats.remove(&number);
        if seats.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut open = self.door.open();
        open.total -= 1;
        open.vacate(self.address, self.number);
        self.door.seat_freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    thread_local! {
        static HEAP_MB: Cell<usize> = const { Cell::new(0) };
    }

    fn door(limits: &str) -> Arc<Door> {
        Arc::new(Door::new(toml::from_str(limits).unwrap(), || HEAP_MB.get() << 20))
    }

    fn admit(door: &Arc<Door>, address: &str, tries: usize) -> Vec<(Seat, Eviction)> {
        (0..tries).filter_map(|_| door.admit(address.parse().unwrap(), address == "127.0.0.1")).collect()
    }

    fn has_room(door: &Door) -> bool {
        door.poll_room(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    #[test]
    fn one_address_cannot_take_every_seat() {
        let door = door("connections = 5\nconnections_per_address = 2");
        let greedy = admit(&door, "192.0.2.1", 9);
        assert_eq!(greedy.len(), 2);
        let local = admit(&door, "127.0.0.1", 9);
        assert_eq!(local.len(), 3);
        assert_eq!((greedy[0].0.requests_max, local[0].0.requests_max), (256, LOCAL_REQUESTS_MAX));
        drop((greedy, local));
        assert_eq!(admit(&door, "192.0.2.1", 9).len(), 2);
        assert!(door.open().by_address.is_empty());
    }

    #[test]
    fn when_memory_is_short_the_address_with_most_connections_loses_its_newest() {
        let door = door("memory_mb = 50");
        let mut seats: Vec<_> = [("192.0.2.1", 3), ("192.0.2.2", 1)]
            .iter()
            .flat_map(|(from, n)| admit(&door, from, *n))
            .collect();
        assert!(has_room(&door) && !door.close_one());

        HEAP_MB.set(51);
        assert!(!has_room(&door) && door.close_one() && door.close_one());
        let lost = seats.iter_mut().map(|(_, eviction)| eviction.try_recv() == Err(TryRecvError::Closed));
        assert_eq!(lost.collect::<Vec<_>>(), [false, true, true, false]);
    }

    #[test]
    fn when_memory_is_tight_only_a_new_address_gets_a_seat() {
        let door = door("memory_mb = 50");
        let _crowd = admit(&door, "192.0.2.1", 20);
        HEAP_MB.set(40);
        assert_eq!([admit(&door, "192.0.2.1", 9).len(), admit(&door, "192.0.2.2", 9).len()], [0, 1]);
    }

    #[test]
    fn a_node_that_is_over_its_limit_with_no_client_still_answers() {
        let door = door("memory_mb = 50");
        HEAP_MB.set(200);
        let _probe = admit(&door, "192.0.2.1", 1);
        assert!(has_room(&door));
        HEAP_MB.set(220);
        assert!(!has_room(&door));
    }
}
