//! Entries that wait for the log: those that clients handed to this node, and those offered to it as an author.

pub(crate) mod allowance;
mod arrears;
pub(crate) mod author;
pub(crate) mod forwarder;
pub(crate) mod orders;
mod queue;
mod run;
mod runs;

use std::collections::BTreeSet;

use tidewatch_proof::{Entry, Params, Round, SensorId};

use crate::mempool::orders::Orders;
use crate::mempool::queue::Queue;
use crate::mempool::run::{Run, Waiting};
use crate::mempool::runs::Runs;
use crate::safety::dag::Dag;
use crate::safety::ledger::{Ledger, Room, in_order};
use crate::tuning::*;
use crate::wire::vertex::Vertex;
use crate::{Refusal, Time};

/// Entries with valid signatures, by sensor and in order.
#[derive(Default)]
pub(crate) struct Mempool {
    runs: Runs,
    len: usize,
    capacity: usize,
    expire_at: Time,
    queue: Queue,
    /// A machine that is not told of these carries any order.
    orders: Option<Orders>,
    pub(crate) equivocators: BTreeSet<SensorId>,
}

/// The vertices that are on their way to the log, round by round. They tell what need not be sent again.
pub(crate) struct Outlook<'a> {
    ledger: &'a Ledger,
    rounds: Vec<Vec<&'a Vertex>>,
}

impl<'a> Outlook<'a> {
    pub(crate) fn new(dag: &'a Dag, ledger: &'a Ledger) -> Self {
        Self::up_to(Round::MAX, dag, ledger)
    }

    /// The same without the vertices of later rounds.
    pub(crate) fn up_to(last: Round, dag: &'a Dag, ledger: &'a Ledger) -> Self {
        let rounds = dag.rounds_after(ledger.speculated()).take_while(|&round| round <= last);
        let likely = |round| dag.slots(round).filter_map(|slot| dag.likely_vertex(slot)).collect();
        Self { ledger, rounds: rounds.map(likely).collect() }
    }

    /// What the sensor's last number will be if they are all kept.
    pub(crate) fn last(&self, sensor: SensorId) -> u64 {
        let by_round =
            self.rounds.iter().map(|round| in_order(round.iter().flat_map(|held| held.entries_of(sensor))));
        let follow = |last, entry: &Entry| if entry.follows(last) { entry.number() } else { last };
        by_round.flatten().fold(self.ledger.last_speculated(sensor), follow)
    }
}

impl Mempool {
    pub(crate) fn new(params: &Params) -> Self {
        Self { capacity: mempool_entries_max(params), queue: Queue::new(params), ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Whether this very entry is here, and so has a valid signature.
    pub(crate) fn holds(&self, entry: &Entry) -> bool {
        self.runs.get(entry.sensor()).and_then(|run| run.rival(entry)) == Some(entry)
    }

    /// Whether this very entry is here, and this node answers for it.
    pub(crate) fn answers_for(&self, entry: &Entry) -> bool {
        self.holds(entry) && self.runs.get(entry.sensor()).is_some_and(|run| run.is_mine(entry))
    }

    pub(crate) fn count_of(&self, sensor: SensorId) -> usize {
        self.runs.get(sensor).map_or(0, Run::len)
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = (SensorId, &Run)> {
        self.runs.iter()
    }

    pub(crate) fn run_mut(&mut self, sensor: SensorId) -> Option<&mut Run> {
        self.runs.get_mut(sensor)
    }

    /// While rounds are busy or crowded: how long a sensor waits for its next turn in a vertex.
    pub(crate) fn turn(&self) -> Time {
        self.queue.turn()
    }

    /// How many entries of one sensor should wait here, if the log or the node's memory is short of room.
    pub(crate) fn share(&self) -> Option<u32> {
        self.queue.share(self.runs.len()).map(|share| share as u32)
    }

    /// Each sensor's entry that the log could take next.
    pub(crate) fn next(&self, ledger: &Ledger) -> impl Iterator<Item = &Waiting> {
        self.runs().filter_map(|(sensor, run)| run.chain(ledger.last(sensor)).next())
    }

    /// Whether an entry is an order that this node does not carry.
    pub(crate) fn bars(&self, entry: &Entry) -> bool {
        entry.sensor() == SensorId::AUTHORITY && self.orders.as_ref().is_some_and(|orders| orders.bar(entry))
    }

    /// Takes the staged changes, and drops an order that is not for one of them. Returns whether they are news.
    pub(crate) fn set_orders(&mut self, orders: Orders, ledger: &Ledger) -> bool {
        if self.orders.as_ref() == Some(&orders) {
            return false;
        }
        let (writer, last) = (SensorId::AUTHORITY, ledger.last(SensorId::AUTHORITY));
        if self.runs.get(writer).is_some_and(|run| run.chain(last).any(|held| orders.bar(&held.entry))) {
            self.len -= self.count_of(writer);
            self.evict(writer);
            self.runs.update(|_, _| {});
        }
        self.orders = Some(orders);
        true
    }

    /// Whether there is room for an entry of a sensor whose last number is `last`.
    pub(crate) fn admits(&self, entry: &Entry, last: u64) -> Result<(), Refusal> {
        if self.bars(entry) {
            return Err(Refusal::NotReady);
        }
        let run = self.runs.get(entry.sensor());
        let (held, reach) = run.map_or((0, last), |run| (run.len(), run.reach(last)));
        // Entries behind a hole wait for this one, and must not keep it out.
        let held = run.filter(|_| entry.follows(reach)).map_or(held, |run| run.place_after(reach));
        let room = if self.len < self.capacity / 2 { RUN_ENTRIES_MAX } else { FAIR_RUN_ENTRIES };
        // Requests overtake each other, so an entry may be a vertex ahead of its predecessors.
        let early = (SENSOR_ENTRIES_MAX * entry.reading_count().max(1)) as u64;
        if run.is_some_and(|run| run.rival(entry).is_some()) || reach == last && entry.follows(last) {
            Ok(())
        } else if entry.number() > reach + early && !entry.follows(reach) {
            Err(Refusal::TooFarAhead { next: reach + 1 })
        } else if held >= room || self.len >= self.capacity {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    /// The same for an offer. It may run further ahead, as its predecessors may still be unchecked,
    /// or on their way in another lane.
    pub(crate) fn admits_offer(&self, entry: &Entry, last: u64) -> bool {
        match self.admits(entry, last) {
            Err(Refusal::TooFarAhead { .. }) => {
                let held = self.runs.get(entry.sensor()).map_or(0, Run::len);
                entry.number() <= last + RUN_NUMBERS_MAX
                    && held < RUN_ENTRIES_MAX
                    && self.len < self.capacity / 2
            }
            admitted => admitted.is_ok(),
        }
    }

    /// Adds an admitted entry with a valid signature.
    pub(crate) fn insert(&mut self, entry: Entry, last: u64, is_mine: bool, now: Time) {
        let run = self.runs.open(entry.sensor());
        let rival = run.rival(&entry);
        self.len += usize::from(rival.is_none());
        if rival.is_some_and(|rival| rival.contradicts(&entry)) && self.equivocators.len() < EQUIVOCATORS_MAX
        {
            self.equivocators.insert(entry.sensor());
        }
        run.insert(entry, last, is_mine, now);
        self.queue.note_length(self.len, now);
    }

    /// Drops all of a sensor's entries, just before a sweep.
    pub(crate) fn evict(&mut self, sensor: SensorId) {
        self.runs.get_mut(sensor).into_iter().for_each(|run| *run = Run::default());
    }

    /// Drops what has been logged, and now and then what has waited in vain.
    pub(crate) fn sweep(&mut self, ledger: &Ledger, room: Room, now: Time) {
        let is_thorough = now >= self.expire_at;
        if is_thorough {
            self.expire_at = now + EXPIRE_EVERY;
        }
        let (mut logged, mut next_since) = (0, now);
        self.len = 0;
        self.runs.update(|sensor, run| {
            logged += run.drop_logged(ledger.last(sensor), now);
            if matches!(room, Room::Crowded | Room::Busy) {
                next_since = next_since.min(run.next_since(ledger.last(sensor)).unwrap_or(now));
            }
            if is_thorough {
                run.drop_expired(ledger.last(sensor), now);
            }
            self.len += run.len();
        });
        self.queue.note_round(logged, room, now - next_since, now);
        self.queue.note_length(self.len, now);
    }

    /// The entries for a vertex: every sensor's next after its `last`, starting from `first`, then every sensor's second, and so on
    /// until the room is used. The sensors that `is_own` names get a start of two turns on the others.
    /// It leaves `first` at the sensor whose turn is next.
    pub(crate) fn pick(
        &self,
        last: impl Fn(SensorId) -> u64,
        first: &mut SensorId,
        is_own: impl Fn(SensorId) -> bool,
        mut bytes_left: usize,
    ) -> Vec<Entry> {
        let (later, earlier): (Vec<_>, Vec<_>) = self.runs.iter().partition(|(sensor, _)| *sensor >= *first);
        let runs = later.into_iter().chain(earlier);
        let chain_of = |(sensor, run)| Run::chain(run, last(sensor)).take(SENSOR_ENTRIES_MAX);
        let (own, others): (Vec<_>, Vec<_>) = runs.partition(|(sensor, _)| is_own(*sensor));
        let (mut chains, mut picked) = (Vec::from_iter(own.into_iter().map(chain_of)), Vec::new());
        for turn in 0.. {
            if turn == HEAD_START_TURNS {
                chains.splice(..0, others.iter().copied().map(chain_of));
            } else if turn > HEAD_START_TURNS && chains.is_empty() {
                break;
            }
            chains.retain_mut(|chain| {
                let next =
                    chain.next().map(|held| &held.entry).filter(|entry| entry.bytes().len() <= bytes_left);
                next.inspect(|entry| bytes_left -= entry.bytes().len())
                    .inspect(|&entry| picked.push(entry))
                    .is_some()
            });
        }
        *first = picked.last().map_or(*first, |last| SensorId(last.sensor().0 + 1));
        in_order(picked.into_iter()).into_iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Gap, Kind, Measurement, Payload, Reading};

    use super::*;

    fn mempool() -> Mempool {
        Mempool::new(&crate::context::Context::first_of_seven(Time::ZERO).params)
    }

    fn reading(number: u64) -> Entry {
        reading_of(0, number)
    }

    fn reading_of(sensor: u32, number: u64) -> Entry {
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
        let reading = Reading { sensor: SensorId(sensor), number, time_ms: 0, measurements };
        Entry::new(&Payload::Reading(reading), [0; 64]).unwrap()
    }

    /// From a random start each time, some sensors would need a quarter more rounds than the rest to drain.
    #[test]
    fn the_next_vertex_begins_with_the_first_sensor_that_had_no_turn() {
        let (mut mempool, mut first) = (mempool(), SensorId(1));
        (0..3).for_each(|sensor| mempool.insert(reading_of(sensor, 1), 0, true, Time::ZERO));
        let mut pick = || {
            let picked = mempool.pick(|_| 0, &mut first, |_| true, 2 * reading(1).bytes().len());
            Vec::from_iter(picked.iter().map(|entry| entry.sensor().0))
        };
        assert_eq!([pick(), pick(), pick()], [[1, 2], [0, 1], [0, 2]]);
    }

    /// A hole once took a request for each of its entries, and the log of an overloaded valley fell to a tenth.
    #[test]
    fn entries_behind_a_hole_do_not_keep_it_from_being_filled() {
        let mut mempool = mempool();
        for (sensor, number) in (0..90).flat_map(|sensor| (6..400).map(move |number| (sensor, number))) {
            mempool.insert(reading_of(sensor, number), 0, true, Time::ZERO);
        }
        for number in 1..6 {
            assert_eq!(mempool.admits(&reading(number), 0), Ok(()));
            mempool.insert(reading(number), 0, true, Time::ZERO);
        }
        assert_eq!(mempool.admits(&reading(400), 0), Err(Refusal::Overloaded));
    }

    /// The firmware begins a gap where a node says that the log ends, so a liar can get two.
    #[test]
    fn two_gaps_that_end_at_one_number_accuse_no_sensor() {
        let mut mempool = mempool();
        for from in [5, 3] {
            let gap = Payload::Gap(Gap { sensor: SensorId(0), from, to: 9 });
            mempool.insert(Entry::new(&gap, [0; 64]).unwrap(), 2, true, Time::ZERO);
        }
        assert_eq!(mempool.runs.get(SensorId(0)).unwrap().reach(2), 9);
        assert!(mempool.equivocators.is_empty());
    }

    #[test]
    fn an_offer_may_run_a_whole_backlog_ahead_but_no_further() {
        let mempool = mempool();
        assert_eq!(mempool.admits(&reading(1024), 0), Err(Refusal::TooFarAhead { next: 1 }));
        assert!(mempool.admits_offer(&reading(1024), 0));
        assert!(!mempool.admits_offer(&reading(RUN_NUMBERS_MAX + 1), 0));
    }

    #[test]
    fn offers_that_run_ahead_hold_at_most_4096_entries_of_a_sensor() {
        let mut mempool = mempool();
        for entry in (2_000..RUN_NUMBERS_MAX).step_by(20).map(reading) {
            if mempool.admits_offer(&entry, 0) {
                mempool.insert(entry, 0, true, Time::ZERO);
            }
        }
        assert_eq!(mempool.len(), 4096);
    }
}
