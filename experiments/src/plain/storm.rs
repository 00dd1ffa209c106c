//! The plain design under full load, with blind retries: each vote is resent on a fixed timer until
//! it is acknowledged, with no back-off and no budget.
//!
//! The links are those of the drill scenarios. The design is otherwise flattered: votes are packed
//! with no headers, carry no signatures, and cost no CPU and no disk.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Audiences, Phase, Tally, Version};
use crate::odds::Sample;

const READINGS_PER_MS: usize = 2;
const DELAY_MS: std::ops::RangeInclusive<usize> = 5..=25;
/// 50 Mbit/s.
const UPLINK_BYTES_PER_MS: usize = 6250;
const QUEUE_MS_MAX: usize = 250;
/// Twice the longest round trip, so that a quiet network never resends in vain.
const RETRY_MS: usize = 100;
/// The promise. A vote is given up at this age, which is all that bounds the storm.
const DEADLINE_MS: usize = 3000;
/// Each message names its reading in 12 bytes. An echo adds the reading, and a ready its hash.
const ACK_BYTES: usize = 12;
const VOTE_BYTES: [usize; 2] = [ACK_BYTES + 100, ACK_BYTES + 32];

#[derive(Clone, Copy)]
pub(crate) struct Weather {
    pub(crate) loss: f64,
    pub(crate) gone: usize,
}

/// What a live node saw, on average, after the warm-up.
pub(crate) struct Outcome {
    /// What it tried to send, before its queue or the network dropped any.
    pub(crate) offered_kb_per_s: f64,
    pub(crate) sends_per_vote: f64,
    /// The share of readings that it delivered within the deadline.
    pub(crate) timely: f64,
}

/// Runs for a warm-up of one deadline, `measured_ms`, and one deadline more, all under load.
pub(crate) fn run(sample: Sample, weather: Weather, measured_ms: usize) -> Outcome {
    let measured = DEADLINE_MS..DEADLINE_MS + measured_ms;
    let end_ms = measured.end + DEADLINE_MS;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut valley = Valley {
        sample,
        weather,
        audiences: Audiences::draw(sample, &mut random),
        random,
        now_ms: 0,
        events: vec![Vec::new(); end_ms + QUEUE_MS_MAX + RETRY_MS + DELAY_MS.end()],
        backlog_bytes: vec![0; sample.nodes],
        votes: Vec::new(),
        tallies: Vec::new(),
        delivered: vec![0; end_ms],
        traffic: vec![Traffic::default(); end_ms],
    };
    (0..end_ms).for_each(|_| valley.tick());

    let live_ms = ((sample.nodes - weather.gone) * measured_ms) as f64;
    let total = |count: fn(&Traffic) -> usize| {
        valley.traffic[measured.clone()].iter().map(count).sum::<usize>() as f64
    };
    Outcome {
        offered_kb_per_s: total(|traffic| traffic.bytes) / live_ms,
        sends_per_vote: total(|traffic| traffic.sends) / total(|traffic| traffic.votes),
        timely: valley.delivered[measured].iter().sum::<usize>() as f64 / live_ms / READINGS_PER_MS as f64,
    }
}

/// One vote on its way to one listener.
#[derive(Clone, Copy)]
struct Vote {
    reading: u32,
    cast_ms: u32,
    from: u16,
    to: u16,
    phase: Phase,
    heard: bool,
    acknowledged: bool,
}

/// Each holds an index into the votes.
#[derive(Clone, Copy)]
enum Event {
    Retry(u32),
    Arrive(u32),
    Acknowledge(u32),
}

#[derive(Clone, Default)]
struct Traffic {
    votes: usize,
    sends: usize,
    bytes: usize,
}

struct Valley {
    sample: Sample,
    weather: Weather,
    audiences: Audiences,
    random: ChaCha8Rng,
    now_ms: usize,
    /// By the millisecond in which they are due.
    events: Vec<Vec<Event>>,
    backlog_bytes: Vec<usize>,
    votes: Vec<Vote>,
    /// By reading, then by node.
    tallies: Vec<Vec<Tally>>,
    /// Timely deliveries, by the millisecond in which the reading was signed.
    delivered: Vec<usize>,
    /// By the millisecond.
    traffic: Vec<Traffic>,
}

impl Valley {
    fn tick(&mut self) {
        (0..READINGS_PER_MS).for_each(|_| self.submit());
        for event in std::mem::take(&mut self.events[self.now_ms]) {
            match event {
                Event::Retry(id) => self.send(id),
                Event::Arrive(id) => self.arrive(id),
                Event::Acknowledge(id) => self.votes[id as usize].acknowledged = true,
            }
        }
        for backlog in &mut self.backlog_bytes {
            *backlog = backlog.saturating_sub(UPLINK_BYTES_PER_MS);
        }
        self.now_ms += 1;
    }

    /// A sensor hands a reading to three live nodes, so that none is lost at the door.
    fn submit(&mut self) {
        let reading = self.tallies.len();
        self.tallies.push(vec![Tally::default(); self.sample.nodes]);
        for _ in 0..3 {
            let node = self.random.random_range(self.weather.gone..self.sample.nodes);
            if !std::mem::replace(&mut self.tallies[reading][node].echoed, true) {
                self.cast(reading as u32, node as u16, Phase::Echo);
            }
        }
    }

    fn cast(&mut self, reading: u32, from: u16, phase: Phase) {
        let (first, cast_ms) = (self.votes.len(), self.now_ms as u32);
        let vote = Vote { reading, cast_ms, from, to: 0, phase, heard: false, acknowledged: false };
        self.votes.extend(self.audiences.of(phase, from.into()).map(|to| Vote { to: to as u16, ..vote }));
        self.traffic[self.now_ms].votes += self.votes.len() - first;
        (first..self.votes.len()).for_each(|id| self.send(id as u32));
    }

    fn send(&mut self, id: u32) {
        let vote = self.votes[id as usize];
        if vote.acknowledged || self.now_ms >= vote.cast_ms as usize + DEADLINE_MS {
            return;
        }
        self.traffic[self.now_ms].sends += 1;
        self.transmit(vote.from, vote.to, VOTE_BYTES[vote.phase as usize], Event::Arrive(id));
        self.events[self.now_ms + RETRY_MS].push(Event::Retry(id));
    }

    fn arrive(&mut self, id: u32) {
        let vote = self.votes[id as usize];
        self.transmit(vote.to, vote.from, ACK_BYTES, Event::Acknowledge(id));
        if std::mem::replace(&mut self.votes[id as usize].heard, true) {
            return;
        }
        let tally = &mut self.tallies[vote.reading as usize][usize::from(vote.to)];
        let before = tally.delivered;
        let answers = tally.hear(self.sample, vote.phase, Version::First);
        let signed_ms = vote.reading as usize / READINGS_PER_MS;
        if tally.delivered != before && self.now_ms <= signed_ms + DEADLINE_MS {
            self.delivered[signed_ms] += 1;
        }
        answers.for_each(|phase| self.cast(vote.reading, vote.to, phase));
    }

    fn transmit(&mut self, from: u16, to: u16, bytes: usize, arrival: Event) {
        self.traffic[self.now_ms].bytes += bytes;
        let backlog = &mut self.backlog_bytes[usize::from(from)];
        let queued_ms = *backlog / UPLINK_BYTES_PER_MS;
        if queued_ms >= QUEUE_MS_MAX {
            return;
        }
        *backlog += bytes;
        if usize::from(to) >= self.weather.gone && !self.random.random_bool(self.weather.loss) {
            self.events[self.now_ms + queued_ms + self.random.random_range(DELAY_MS)].push(arrival);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_room_on_the_links_a_vote_is_sent_until_it_and_its_acknowledgement_both_arrive() {
        for loss in [0.0, 0.15] {
            let outcome = run(Sample { nodes: 8, size: 4 }, Weather { loss, gone: 0 }, 500);
            assert!((outcome.sends_per_vote - (1.0 - loss).powi(-2)).abs() < 0.02);
            assert!(outcome.timely > 0.9);
        }
    }
}
