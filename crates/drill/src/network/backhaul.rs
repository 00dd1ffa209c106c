//! The links that join each site to the next, and that all nodes share.
//!
//! A datagram for another site leaves its sender's uplink, and then waits its turn at each link on the way. Its delay and its
//! loss come after the last of them, so even a datagram that never arrives has taken its share.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{HEADER_BYTES, Network, Queue, transmission_time};

/// How long a link remembers when it was idle.
const IDLE_MEMORY: Duration = Duration::from_secs(2);

/// What is left of a datagram's way: the site that it has reached, and its receiver's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Way {
    /// The site that it has reached.
    pub site: u16,
    /// The receiver's site.
    pub goal: u16,
    /// Its length, without IP and UDP headers.
    pub bytes: u16,
}

impl Way {
    /// Whether it has no link left to cross.
    pub fn is_over(&self) -> bool {
        self.site == self.goal
    }
}

/// What one link was offered in one direction, with headers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offered {
    /// All of it.
    pub bytes: u64,
    /// The part that found the queue full.
    pub dropped_bytes: u64,
}

/// Both directions of every link, and the datagrams on their way to one. Each carries a `T`.
#[derive(Debug)]
pub struct Backhauls<T> {
    /// Downstream and then upstream, for each link from the source on.
    pub(super) directions: Vec<Direction>,
    /// By when each reaches its next link, and then in the order in which they came.
    waiting: BTreeMap<(Duration, u64), Work<T>>,
    serial: u64,
}

#[derive(Debug)]
enum Work<T> {
    Datagram(Way, T),
    /// Time that another machine's datagrams have taken of the direction at this place.
    Charge(usize, Duration),
}

#[derive(Debug, Clone, Default)]
pub(super) struct Direction {
    queue: Queue,
    offered: Offered,
    /// All the time that this machine's datagrams have taken of it.
    pub(super) used: Duration,
    /// When it had nothing to do lately, as far as this machine knows.
    idle: VecDeque<Range<Duration>>,
}

impl Direction {
    /// How long a datagram would wait.
    pub(super) fn backlog(&self, now: Duration) -> Duration {
        self.queue.free_at.saturating_sub(now)
    }

    fn idle_until(&mut self, at: Duration) {
        if self.queue.free_at < at {
            while self.idle.pop_front_if(|span| span.end + IDLE_MEMORY < at).is_some() {}
            self.idle.push_back(std::mem::replace(&mut self.queue.free_at, at)..at);
        }
    }

    /// When the datagram is through, unless the queue is full.
    fn admit(&mut self, at: Duration, bytes: usize, (mbit, depth): (f64, Duration)) -> Option<Duration> {
        if mbit > 0.0 {
            self.idle_until(at);
        }
        let through = self.queue.admit(at, bytes, mbit, depth);
        self.offered.bytes += (bytes + HEADER_BYTES) as u64;
        match through {
            Some(_) => self.used += transmission_time(bytes, mbit),
            None => self.offered.dropped_bytes += (bytes + HEADER_BYTES) as u64,
        }
        through
    }

    /// News that comes late must not pass for a burst, so it first fills the times since `at` at which the link seemed idle.
    fn charge(&mut self, at: Duration, mut time: Duration) {
        self.idle_until(at);
        let first = self.idle.partition_point(|span| span.end <= at);
        for span in self.idle.range_mut(first..) {
            let filled = time.min(span.end - span.start.max(at));
            (span.end, time) = (span.end - filled, time - filled);
        }
        self.queue.free_at += time;
    }
}

impl<T> Backhauls<T> {
    /// The idle links between so many sites.
    pub fn new(sites: usize) -> Self {
        Self { directions: vec![Direction::default(); 2 * (sites - 1)], waiting: BTreeMap::new(), serial: 0 }
    }

    /// Takes a datagram that reaches its next link `at`.
    pub fn enter(&mut self, at: Duration, way: Way, cargo: T) {
        self.put(at, Work::Datagram(way, cargo));
    }

    /// Notes that another machine's datagrams took so much of a direction's time, from `at` on.
    pub(super) fn charge(&mut self, at: Duration, direction: usize, time: Duration) {
        self.put(at, Work::Charge(direction, time));
    }

    fn put(&mut self, at: Duration, work: Work<T>) {
        self.serial += 1;
        self.waiting.insert((at, self.serial), work);
    }

    /// When the next datagram reaches a link.
    pub fn deadline(&self) -> Option<Duration> {
        self.waiting.first_key_value().map(|(&(at, _), _)| at)
    }

    /// Queues all that reaches a link before `end`, in the order of time. A datagram comes out once it is in its last link's
    /// queue, with the time at which it is through.
    pub fn run_until(&mut self, network: &Network, end: Duration, mut come_out: impl FnMut(Duration, T)) {
        while let Some(first) = self.waiting.first_entry().filter(|first| first.key().0 < end) {
            match first.remove_entry() {
                ((at, _), Work::Charge(direction, time)) => self.directions[direction].charge(at, time),
                ((at, _), Work::Datagram(way, cargo)) => {
                    let next = if way.goal > way.site { way.site + 1 } else { way.site - 1 };
                    let link = usize::from(next.min(way.site));
                    let direction = &mut self.directions[2 * link + usize::from(next < way.site)];
                    match direction.admit(at, way.bytes.into(), network.backhaul(link)) {
                        None => {}
                        Some(through) if next == way.goal => come_out(through, cargo),
                        Some(through) => self.enter(through, Way { site: next, ..way }, cargo),
                    }
                }
            }
        }
    }

    /// What each link was offered since this was last asked: downstream and then upstream, from the source on.
    pub fn take_offered(&mut self) -> Vec<Offered> {
        self.directions.iter_mut().map(|direction| std::mem::take(&mut direction.offered)).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::network::tests::valley;

    const BYTES: u16 = (1000 - HEADER_BYTES) as u16;

    /// The Mbit/s that arrive of each flow from one site to another, when each offers about 8 for 10 s.
    fn carried<const N: usize>(
        weather: &str,
        events: &str,
        flows: [(u16, u16); N],
    ) -> ([f64; N], Vec<Offered>) {
        let (network, mut backhauls) = (valley(weather, events).0, Backhauls::new(4));
        let (mut rng, mut bits) = (ChaCha8Rng::seed_from_u64(1), [0.0; N]);
        for (flow, (site, goal)) in flows.into_iter().enumerate() {
            for _ in 0..10_000 {
                let at = Duration::from_secs_f64(rng.random_range(0.0..10.0));
                backhauls.enter(at, Way { site, goal, bytes: BYTES }, flow);
            }
        }
        backhauls.run_until(&network, Duration::MAX, |_, flow| bits[flow] += 8e3);
        (bits.map(|bits: f64| (bits / 1e7).round()), backhauls.take_offered())
    }

    #[test]
    fn flows_share_a_link_only_in_one_direction() {
        let weather = "sites=4, backhaul_mbit=10";
        assert_eq!(carried(weather, "", [(0, 1), (1, 0), (1, 3)]).0, [8.0; 3]);
        let (mbit, offered) = carried(weather, "", [(0, 2), (1, 3)]);
        // The flow that an earlier link has paced meets a full queue less often.
        assert_eq!(mbit, [6.0, 4.0]);
        assert_eq!(Vec::from_iter(offered.iter().map(|it| it.bytes / 1_250_000)), [8, 0, 16, 0, 4, 0]);
        assert_eq!(offered.iter().filter(|it| it.dropped_bytes > 0).count(), 1);
    }

    #[test]
    fn weather_at_a_site_narrows_both_its_links() {
        let events = "{at=0, do='weather', nodes='reach:0.3-0.31', backhaul_mbit=2}";
        assert_eq!(carried("sites=4", events, [(1, 0), (1, 2), (2, 3)]).0, [2.0, 2.0, 8.0]);
    }

    #[test]
    fn a_datagram_waits_no_longer_than_the_queue_at_each_link() {
        let network = valley("sites=4, backhaul_mbit=1, backhaul_queue_ms=80", "").0;
        let (mut backhauls, mut times) = (Backhauls::new(4), Vec::new());
        (0..50).for_each(|_| backhauls.enter(Duration::ZERO, Way { site: 3, goal: 0, bytes: BYTES }, ()));
        backhauls.run_until(&network, Duration::MAX, |at, ()| times.push(at.as_millis()));
        assert_eq!(times, Vec::from_iter((3..14).map(|turn| 8 * turn)));
    }

    #[test]
    fn late_news_of_another_machine_leaves_only_the_queue_that_it_would_have_left_in_time() {
        let (network, ms) = (valley("sites=4, backhaul_mbit=8", "").0, Duration::from_millis);
        for (taken, backlog) in [(80, 1), (120, 21)] {
            let mut backhauls = Backhauls::new(4);
            backhauls.enter(ms(1100), Way { site: 0, goal: 1, bytes: BYTES }, ());
            backhauls.run_until(&network, Duration::MAX, |_, ()| {});
            backhauls.charge(ms(1000), 0, ms(taken));
            backhauls.run_until(&network, Duration::MAX, |_, ()| {});
            assert_eq!(backhauls.directions[0].backlog(ms(1100)), ms(backlog));
        }
    }
}
