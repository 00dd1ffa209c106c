//! The links that join each site to the next, and that all nodes share.
//!
//! A datagram for another site leaves its sender's uplink, and then waits its turn at each link on the way. Its delay and its
//! loss come after the last of them, so even a datagram that never arrives has taken its share.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{HEADER_BYTES, Network, Queue};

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
    directions: Vec<(Queue, Offered)>,
    /// By when each reaches its next link, and then in the order in which they came.
    waiting: BTreeMap<(Duration, u64), (Way, T)>,
    serial: u64,
}

impl<T> Backhauls<T> {
    /// The idle links between so many sites.
    pub fn new(sites: usize) -> Self {
        Self { directions: vec![Default::default(); 2 * (sites - 1)], waiting: BTreeMap::new(), serial: 0 }
    }

    /// Takes a datagram that reaches its next link `at`.
    pub fn enter(&mut self, at: Duration, way: Way, cargo: T) {
        self.serial += 1;
        self.waiting.insert((at, self.serial), (way, cargo));
    }

    /// When the next datagram reaches a link.
    pub fn deadline(&self) -> Option<Duration> {
        self.waiting.first_key_value().map(|(&(at, _), _)| at)
    }

    /// Queues all that reaches a link before `end`, in the order of time. A datagram comes out, with the time at which it is
    /// through, once its way is over or has led to a site for which `is_here` is false.
    pub fn run_until(
        &mut self,
        network: &Network,
        end: Duration,
        is_here: impl Fn(u16) -> bool,
        mut come_out: impl FnMut(Duration, Way, T),
    ) {
        while let Some(first) = self.waiting.first_entry().filter(|first| first.key().0 < end) {
            let ((at, _), (way, cargo)) = first.remove_entry();
            let next = if way.goal > way.site { way.site + 1 } else { way.site - 1 };
            let link = usize::from(next.min(way.site));
            let (queue, offered) = &mut self.directions[2 * link + usize::from(next < way.site)];
            let ((mbit, depth), bytes) = (network.backhaul(link), usize::from(way.bytes));
            offered.bytes += (bytes + HEADER_BYTES) as u64;
            let way = Way { site: next, ..way };
            match queue.admit(at, bytes, mbit, depth) {
                None => offered.dropped_bytes += (bytes + HEADER_BYTES) as u64,
                Some(through) if way.is_over() || !is_here(next) => come_out(through, way, cargo),
                Some(through) => self.enter(through, way, cargo),
            }
        }
    }

    /// What each link was offered since this was last asked: downstream and then upstream, from the source on.
    pub fn take_offered(&mut self) -> Vec<Offered> {
        self.directions.iter_mut().map(|(_, offered)| std::mem::take(offered)).collect()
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
        backhauls.run_until(&network, Duration::MAX, |_| true, |_, _, flow| bits[flow] += 8e3);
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
        backhauls.run_until(&network, Duration::MAX, |_| true, |at, _, ()| times.push(at.as_millis()));
        assert_eq!(times, Vec::from_iter((3..14).map(|turn| 8 * turn)));
    }

    /// That is how many machines share one line of links.
    #[test]
    fn links_that_are_split_between_two_owners_carry_just_the_same() {
        let network = valley("sites=4, backhaul_mbit=3, backhaul_queue_ms=20", "").0;
        for seed in 0..20 {
            let arrivals = |owner: fn(u16) -> usize| {
                let mut rng = ChaCha8Rng::seed_from_u64(seed);
                let (mut owners, mut arrivals) = ([Backhauls::new(4), Backhauls::new(4)], Vec::new());
                for number in 0..2000 {
                    let (site, at) = (rng.random_range(0..4), Duration::from_secs_f64(rng.random()));
                    let (goal, bytes) = ((site + rng.random_range(1..4)) % 4, rng.random_range(40..1200));
                    owners[owner(site)].enter(at, Way { site, goal, bytes }, number);
                }
                while let Some((at, me)) = (0..2).filter_map(|me| Some((owners[me].deadline()?, me))).min() {
                    let (mut out, end) = (Vec::new(), at + Duration::from_nanos(1));
                    owners[me].run_until(
                        &network,
                        end,
                        |site| owner(site) == me,
                        |a, b, c| out.push((a, b, c)),
                    );
                    for (at, way, number) in out {
                        match way.is_over() {
                            true => arrivals.push((number, at)),
                            false => owners[owner(way.site)].enter(at, way, number),
                        }
                    }
                }
                BTreeMap::from_iter(arrivals)
            };
            let whole = arrivals(|_| 0);
            assert!((500..1900).contains(&whole.len()), "{} arrived", whole.len());
            assert_eq!(arrivals(|site| usize::from(site >= 2)), whole);
        }
    }
}
