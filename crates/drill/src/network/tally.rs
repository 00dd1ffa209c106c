//! How many machines share one line of [`Backhauls`], while no datagram passes through a third machine.
//!
//! Each machine has its own copy of every queue, and decides the fate of its own nodes' datagrams. It tells the others how much
//! of each link's time those have taken, and they add that to their copies. Every byte that passes is charged in every copy,
//! so news that is late or lost can misplace a queue for a moment, but cannot widen a link.

use std::time::Duration;

use super::Backhauls;

/// News is due once it amounts to this much of some link's time, and a little more while that link has a long queue.
const NEWS: Duration = Duration::from_micros(500);
/// The least time between two tallies, and the most that any news waits.
const GAP_MIN: Duration = Duration::from_millis(5);
const GAP_MAX: Duration = Duration::from_millis(100);

/// The places of some directions, each with all the nanoseconds that one machine has taken of it. So the next makes up for one that is lost.
pub type Tally = Vec<(u16, u64)>;

/// What one machine has told the others, and heard from them.
#[derive(Debug)]
pub struct Tallies {
    /// By machine, and then by direction.
    known: Vec<Vec<Duration>>,
    me: usize,
    told_at: Duration,
}

impl Tallies {
    /// For the machine at this place among so many.
    pub fn new<T>(backhauls: &Backhauls<T>, (me, machines): (usize, usize)) -> Self {
        let known = vec![vec![Duration::ZERO; backhauls.directions.len()]; machines];
        Self { known, me, told_at: Duration::ZERO }
    }

    /// When the others must next be told, if there is news.
    pub fn deadline<T>(&self, backhauls: &Backhauls<T>, now: Duration) -> Option<Duration> {
        let machines = self.known.len() as u32;
        let directions = backhauls.directions.iter().zip(&self.known[self.me]);
        let gaps = directions.filter(|(it, told)| machines > 1 && it.used > **told).map(|(it, told)| {
            if it.used - *told >= NEWS + it.backlog(now) / (2 * machines) { GAP_MIN } else { GAP_MAX }
        });
        gaps.min().map(|gap| self.told_at + gap)
    }

    /// The news for all other machines. It is empty unless it is due.
    pub fn tell<T>(&mut self, backhauls: &Backhauls<T>, now: Duration) -> Tally {
        let mut tally = Tally::new();
        if self.deadline(backhauls, now).is_some_and(|due| due <= now) {
            self.told_at = now;
            for (place, (direction, told)) in
                (0..).zip(backhauls.directions.iter().zip(&mut self.known[self.me]))
            {
                if std::mem::replace(told, direction.used) < direction.used {
                    tally.push((place, direction.used.as_nanos() as u64));
                }
            }
        }
        tally
    }

    /// Takes what another machine told `at`.
    pub fn hear<T>(&mut self, backhauls: &mut Backhauls<T>, machine: usize, at: Duration, tally: &Tally) {
        for &(place, used) in tally {
            let (place, used) = (usize::from(place), Duration::from_nanos(used));
            let known = self.known.get_mut(machine).and_then(|it| it.get_mut(place));
            if let Some(known) = known.filter(|known| **known < used) {
                backhauls.charge(at, place, used - std::mem::replace(known, used));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::network::Way;
    use crate::network::tests::valley;

    const TICK: Duration = Duration::from_micros(500);

    /// The share of the datagrams that arrive, and their mean, p99 and longest wait in milliseconds. Four sites offer about
    /// `mbit` to the middle link for 4 s, all of it in the first `duty` of every 200 ms. Tallies take 1 to 4 ms, and one in
    /// twenty is lost.
    fn outcome(seed: u64, machines: usize, weather: &str, mbit: f64, duty: f64) -> (f64, [f64; 3]) {
        let network = valley(weather, "").0;
        let [mut traffic, mut luck] = [2 * seed + 1, 2 * seed + 2].map(ChaCha8Rng::seed_from_u64);
        let mut copies = Vec::from_iter((0..machines).map(|me| {
            let backhauls = Backhauls::new(4);
            (Tallies::new(&backhauls, (me, machines)), backhauls)
        }));
        let count = (4.0 * 3.0 * mbit * 1e6 / (8.0 * 648.0)) as usize;
        for _ in 0..count {
            let (place, round) = (traffic.random_range(0..40), traffic.random_range(0..20));
            let at = Duration::from_secs_f64(0.2 * (f64::from(round) + duty * traffic.random::<f64>()));
            let site = (place / 10) as u16;
            let way = Way {
                site,
                goal: (site + traffic.random_range(1..4)) % 4,
                bytes: traffic.random_range(40..1200),
            };
            copies[place * machines / 40].1.enter(at, way, at);
        }
        let (mut post, mut waits) =
            (BTreeMap::<u32, Vec<(usize, usize, Duration, Tally)>>::new(), Vec::new());
        for tick in 0..10_000 {
            let now = TICK * tick;
            for (from, to, at, tally) in post.remove(&tick).unwrap_or_default() {
                let (tallies, backhauls) = &mut copies[to];
                tallies.hear(backhauls, from, at, &tally);
            }
            for (me, (tallies, backhauls)) in copies.iter_mut().enumerate() {
                backhauls.run_until(&network, now, |through, at| waits.push((through - at).as_secs_f64()));
                let tally = tallies.tell(backhauls, now);
                for to in (0..machines).filter(|&to| to != me && !tally.is_empty()) {
                    if luck.random_bool(0.95) {
                        let news = (me, to, now + 2 * TICK, tally.clone());
                        post.entry(tick + luck.random_range(2..9)).or_default().push(news);
                    }
                }
            }
        }
        waits.sort_by(f64::total_cmp);
        let (mean, last) = (waits.iter().sum::<f64>() / waits.len() as f64, waits.len() - 1);
        (waits.len() as f64 / count as f64, [mean, waits[last * 99 / 100], waits[last]].map(|it| 1e3 * it))
    }

    #[test]
    fn forty_copies_drop_and_delay_what_one_queue_does() {
        for (cap, depth, mbit, duty) in [
            (20, 250, 6.0, 1.0),
            (20, 250, 15.0, 0.3),
            (20, 250, 40.0, 1.0),
            (2, 250, 12.0, 0.5),
            (20, 50, 30.0, 0.5),
        ] {
            let weather = format!("sites=4, backhaul_mbit={cap}, backhaul_queue_ms={depth}");
            for seed in 0..4 {
                let [one, forty] = [1, 40].map(|machines| outcome(seed, machines, &weather, mbit, duty));
                let both = format!("{weather}, offered {mbit} in {duty}: {one:.3?} and {forty:.3?}");
                println!("{both}");
                assert!((forty.0 / one.0 - 1.0).abs() < 0.05, "{both}");
                let is_near = |(one, forty): (f64, f64)| (forty - one).abs() < 3.0 + 0.1 * one;
                assert!(one.1.into_iter().zip(forty.1).all(is_near), "{both}");
            }
        }
    }
}
