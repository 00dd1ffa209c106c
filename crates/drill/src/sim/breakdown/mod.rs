//! Splits each reading's wait by cause, along the critical path of the round that logged it.
//!
//! It reads only what can be seen from outside the protocol: the messages of correct nodes, the seals that they
//! serve, and what gauges hand in and get back. [`Trace`] collects those, and [`rounds`] draws each round's timeline.

mod rounds;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewatch_proof::{NodeId, Params, Receipt, Round, SensorId, Signers};
use tidewatch_protocol::vote::{Slot, Statement};

use self::rounds::Rounds;
use super::event::Event;
use super::post::Evidence;
use crate::record::Millis;
use crate::report::{Breakdown, Cause};

/// The readings that stand for the median and for the tail, as shares of all readings in order of their waits.
const MEDIAN_BAND: Range<f64> = 0.45..0.55;
const TAIL_BAND: Range<f64> = 0.982..0.998;

/// The times of a run's events. All are the world's, not the load's.
#[derive(Default)]
pub(super) struct Trace {
    readings: BTreeMap<(SensorId, u64), Reading>,
    /// When a correct node first saw each slot's vertex.
    written: BTreeMap<Slot, Duration>,
    /// When each node last received a repair for a round that it had not yet voted to seal.
    repaired: BTreeMap<Round, Times>,
    statements: BTreeMap<Statement, Votes>,
    /// The log's size after each round that a correct node voted to seal, and the nodes that voted so.
    heads: BTreeMap<Round, (u64, Times)>,
    /// When each node first served the seal of exactly this round.
    served: BTreeMap<Round, Times>,
}

struct Reading {
    signed: Duration,
    accepted: Option<Duration>,
    /// When its receipt came, and its index in the log.
    saved: Option<(Duration, u64)>,
}

/// The history of one statement.
#[derive(Default)]
struct Votes {
    cast: Times,
    /// When its first certificate was seen, and who had signed that.
    certified: Option<(Duration, Signers)>,
    /// When each node first had a certificate for it.
    held: Times,
}

/// A time for some of the nodes.
#[derive(Default)]
struct Times(Vec<Option<Duration>>);

impl Trace {
    /// Takes in a site's evidence. The load began at `origin`.
    pub(super) fn hear(&mut self, node: NodeId, origin: Duration, evidence: &Evidence, is_liar: bool) {
        match *evidence {
            Evidence::Signed(at, ref entry) => {
                let reading = Reading { signed: origin + at, accepted: None, saved: None };
                self.readings.insert((entry.sensor(), entry.number()), reading);
            }
            Evidence::Saved(at, Receipt { ref entry, index, .. }) => {
                for number in entry.key_number()..=entry.number() {
                    if let Some(reading) = self.readings.get_mut(&(entry.sensor(), number)) {
                        reading.saved.get_or_insert((origin + at, index));
                    }
                }
            }
            Evidence::Sealed(at, ref seal) if !is_liar => {
                self.served.entry(seal.head.round).or_default().of(node).get_or_insert(origin + at);
            }
            Evidence::Traced(at, ref event) => self.record(node, at, event.clone()),
            _ => {}
        }
    }

    fn record(&mut self, node: NodeId, at: Duration, event: Event) {
        match event {
            Event::Accepted(sensor, number) => {
                if let Some(reading) = self.readings.get_mut(&(sensor, number)) {
                    reading.accepted.get_or_insert(at);
                }
            }
            Event::Shard(slot) => _ = self.written.entry(slot).or_insert(at),
            Event::Repaired(slot) => {
                self.written.entry(slot).or_insert(at);
                if self.heads.get(&slot.round).is_none_or(|(_, voters)| voters.get(node).is_none()) {
                    *self.repaired.entry(slot.round).or_default().of(node) = Some(at);
                }
            }
            Event::Voted(statement) => {
                if let Statement::Seal(head) = statement {
                    // A vote may be a wrong guess, which later votes put right.
                    let (size, voters) = self.heads.entry(head.round).or_default();
                    *size = head.size;
                    voters.of(node).get_or_insert(at);
                }
                self.statements.entry(statement).or_default().cast.of(node).get_or_insert(at);
            }
            Event::Certificate(sum) => {
                let votes = self.statements.entry(sum.statement).or_default();
                votes.certified.get_or_insert((at, sum.signers));
                votes.held.of(node).get_or_insert(at);
            }
        }
    }

    /// The breakdown of the saved readings that were not signed at an excused time, if there are any.
    pub(super) fn breakdown(
        &self,
        params: &Params,
        is_excused: impl Fn(Duration) -> bool,
    ) -> Option<Breakdown> {
        let rounds = Rounds::new(self, params);
        let readings = self.readings.values().filter(|reading| !is_excused(reading.signed));
        let mut waits = Vec::from_iter(readings.filter_map(|reading| rounds.split(reading)));
        waits.sort_by_key(|wait| wait.spent.iter().sum::<Duration>());
        let mean = |band: Range<f64>| {
            let rank = |share: f64| share * waits.len() as f64;
            let band = &waits[rank(band.start) as usize..rank(band.end).ceil() as usize];
            let total = |cause| band.iter().map(|wait| wait.spent[cause as usize]).sum::<Duration>();
            let mean_ms = |cause| (total(cause).as_secs_f64() * 1e3 / band.len() as f64).round() as Millis;
            Cause::ALL.into_iter().map(|cause| (cause, mean_ms(cause))).collect()
        };
        (!waits.is_empty()).then(|| Breakdown { median: mean(MEDIAN_BAND), tail: mean(TAIL_BAND) })
    }
}

impl Times {
    fn get(&self, node: NodeId) -> Option<Duration> {
        *self.0.get(node.index())?
    }

    fn of(&mut self, node: NodeId) -> &mut Option<Duration> {
        self.0.resize(self.0.len().max(node.index() + 1), None);
        &mut self.0[node.index()]
    }

    /// The latest time among some nodes, or zero if none of them has one.
    fn latest(&self, nodes: &Signers) -> Duration {
        nodes.iter().filter_map(|node| self.get(node)).max().unwrap_or_default()
    }
}
