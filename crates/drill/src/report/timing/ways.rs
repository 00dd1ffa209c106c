//! A reading's wait, leg by leg.

use serde::{Deserialize, Serialize};

use super::rounds::Rounds;
use crate::record::{Fate, Millis, NEVER_MS, Record};
use crate::report::waits::tenths;
use crate::scenario::Scenario;
use crate::trace::{Moment, Phase, Trace, Way};

/// The mean milliseconds of some readings on each leg of their way. The legs add up to the wait.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Legs {
    /// From when they fell due until a correct node took them.
    pub to_node: Millis,
    /// Until it first offered them.
    pub to_offer: Millis,
    /// Until an offer reached a correct author.
    pub to_author: Millis,
    /// Until the round began whose vertex logged them.
    pub to_vertex: Millis,
    /// Until the median node held a certificate for each slot of that round.
    pub to_close: Millis,
    /// Until it had ordered the round.
    pub to_order: Millis,
    /// Until it held the seal.
    pub to_seal: Millis,
    /// Until the gauge had its receipt.
    pub to_receipt: Millis,
    /// How often each was offered.
    pub offers: f64,
    /// The rounds that began without it after a node had taken it.
    pub rounds_missed: f64,
    /// How many readings stand behind these figures.
    pub readings: usize,
}

struct Journey {
    legs: [Millis; 8],
    offers: u16,
    rounds_missed: usize,
}

/// For the tenth of the readings around the median wait, and for the slowest hundredth. Excused ones are left out.
pub(super) fn legs(trace: &Trace, scenario: &Scenario, records: &[Record], rounds: &Rounds) -> [Legs; 2] {
    let phases = [Phase::Closed, Phase::Ordered, Phase::Sealed];
    let ends = Vec::from_iter(
        rounds.all.iter().map(|it| phases.map(|phase| Some(it.began + it.median(phase)? as Moment))),
    );
    let is_excused = |fate: &Fate| {
        scenario.expect.excuse.iter().any(|&[from, to]| (from..to).contains(&(f64::from(fate.due) / 1e3)))
    };
    let journey = |fate: &Fate, way: &Way| {
        let place = rounds.all.partition_point(|round| round.size <= fate.index.into());
        let began = rounds.all.get(place)?.began;
        // What came after the round's beginning was a repeat, and a liar or an author itself had the reading before.
        let [accepted, offered, arrived] =
            [way.accepted, way.offered, way.arrived].map(|at| at.filter(|&at| at <= began));
        let ([closed, ordered, sealed], mut now) = (ends[place], fate.due);
        let legs = [accepted, offered, arrived, Some(began), closed, ordered, sealed, Some(Moment::MAX)].map(
            |end| {
                let end = (end.unwrap_or(0).max(0) as Millis).min(fate.saved).max(now);
                end - std::mem::replace(&mut now, end)
            },
        );
        let rounds_missed =
            rounds.all[..place].iter().rev().take_while(|it| it.began > accepted.unwrap_or(began)).count();
        Some(Journey { legs, offers: way.offers, rounds_missed })
    };
    // An honest sensor's numbers count from 1.
    let fates = records
        .iter()
        .flat_map(|it| &it.sensors)
        .flat_map(|(&sensor, fates)| (1..).map(move |number| (sensor, number)).zip(fates));
    let fates = fates.filter(|(_, fate)| fate.saved != NEVER_MS && !is_excused(fate));
    let mut journeys =
        Vec::from_iter(fates.filter_map(|(reading, fate)| journey(fate, trace.ways.get(&reading)?)));
    journeys.sort_by_key(|it| it.legs.iter().sum::<Millis>());
    let rank = |share: f64| share * journeys.len() as f64;
    [(0.45, 0.55), (0.99, 1.0)]
        .map(|(from, to)| Legs::mean(&journeys[rank(from) as usize..rank(to).ceil() as usize]))
}

impl Legs {
    fn mean(journeys: &[Journey]) -> Self {
        let mean = |of: &dyn Fn(&Journey) -> f64| {
            journeys.iter().map(of).sum::<f64>() / journeys.len().max(1) as f64
        };
        let [to_node, to_offer, to_author, to_vertex, to_close, to_order, to_seal, to_receipt] =
            std::array::from_fn(|leg| mean(&|it| it.legs[leg].into()).round() as Millis);
        Self {
            to_node,
            to_offer,
            to_author,
            to_vertex,
            to_close,
            to_order,
            to_seal,
            to_receipt,
            offers: tenths(mean(&|it| it.offers.into())),
            rounds_missed: tenths(mean(&|it| it.rounds_missed as f64)),
            readings: journeys.len(),
        }
    }

    /// The legs in order.
    pub fn all(&self) -> [Millis; 8] {
        let Self { to_node, to_offer, to_author, to_vertex, to_close, to_order, to_seal, to_receipt, .. } =
            *self;
        [to_node, to_offer, to_author, to_vertex, to_close, to_order, to_seal, to_receipt]
    }
}
