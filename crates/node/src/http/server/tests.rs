//! The order of turns, with conversations that only count them.

use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::task::Poll;

use tokio::sync::mpsc::UnboundedReceiver;

use super::*;

const PLACES: u32 = 128;

struct Rig {
    server: Server,
    wakeups: UnboundedReceiver<ConnectionId>,
    answered: Arc<AtomicU64>,
}

impl Rig {
    fn new() -> Self {
        let (woken, wakeups) = unbounded_channel();
        let limits = Limits { connections: PLACES.try_into().unwrap(), ..Limits::default() };
        Self {
            server: Server::new(limits, Scope::Clients, Arc::default(), woken),
            wakeups,
            answered: Arc::default(),
        }
    }

    /// A client connects whose answer takes so many turns.
    fn connect(&mut self, host: u32, mut turns: u32) {
        let answered = self.answered.clone();
        let conversation = poll_fn(move |cx| {
            turns -= 1;
            if turns == 0 {
                answered.fetch_add(1, Relaxed);
                return Poll::Ready(());
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        });
        self.server.seat(IpAddr::from(host.to_be_bytes()), || conversation);
    }

    /// Returns how many have had their answers.
    fn give_turns(&mut self, count: u32) -> u64 {
        for _ in 0..count {
            std::iter::from_fn(|| self.wakeups.try_recv().ok()).for_each(|id| self.server.enqueue(id));
            self.server.give_turn();
        }
        self.answered.load(Relaxed)
    }
}

/// Twice as many come as there is time for. Each got a turn or two, and was then closed for a newcomer.
#[test]
fn a_crowd_that_comes_too_fast_does_not_waste_the_nodes_turns() {
    let (mut rig, mut answered) = (Rig::new(), 0);
    for _ in 0..2000 {
        rig.connect(1, 6);
        answered = rig.give_turns(3);
    }
    assert!(answered > 800, "{answered} were answered, in the time for 1,000");
}

#[test]
fn endless_requests_at_a_gauges_address_hold_it_up_only_for_their_openings() {
    let mut rig = Rig::new();
    (0..100).for_each(|_| rig.connect(1, u32::MAX));
    rig.connect(1, OPENING_TURNS);
    assert_eq!(rig.give_turns(101 * OPENING_TURNS), 1);
}

#[test]
fn a_panic_ends_its_own_connection_and_no_other() {
    let mut rig = Rig::new();
    rig.connect(1, 3);
    rig.server.seat(IpAddr::from([0, 0, 0, 2]), || async { panic!("in a handler") });
    assert_eq!((rig.give_turns(10), rig.server.connections.len()), (1, 0));
}
