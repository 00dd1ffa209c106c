//! Censorship that lasts as long as it can, for liars that hold every lane.
//!
//! A crowded round counts for only a thirteenth against its authors, and one entry of a sensor in such a round clears them.
//! So the liars carry most readings, and let each *victim* have one entry now and then. Pleas cost a lane only if they
//! keep coming. So after a few seconds of them the liars *relent*, carry all that waits, and then begin again.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, Round, SensorId};
use tidewatch_protocol::Time;
use tidewatch_protocol::vote::Slot;

use super::Kit;

/// One sensor in so many is a victim. With many more, the other sensors' readings would not keep the vertices crowded.
const VICTIM_EVERY: usize = 7;

/// The rounds from one of a victim's entries to the next. Nodes bear 39 crowded rounds without one.
const TURN_ROUNDS: Round = 27;

/// The liars relent once pleas have come for so long, and until none has come for so long.
const PLEAS_BORNE: Time = Time::from_millis(2500);
const CALM: Time = Time::from_millis(1500);

/// The entries that are kept of each victim. Correct nodes offer the rest again.
const KEPT_MAX: usize = 64;

/// The victims' entries that have been offered to any of the lying authors.
#[derive(Default)]
pub(super) struct Hoard {
    victims: BTreeMap<SensorId, Victim>,
    /// The first and the latest of the pleas that have kept coming.
    pleas: Option<(Time, Time)>,
}

#[derive(Default)]
struct Victim {
    carried: u64,
    waiting: BTreeMap<u64, Entry>,
}

impl Hoard {
    pub(super) fn hear_plea(&mut self, now: Time) {
        self.pleas = Some((self.pleaded_since(now).unwrap_or(now), now));
    }

    pub(super) fn withholds(&self, entry: &Entry, now: Time) -> bool {
        entry.sensor().index().is_multiple_of(VICTIM_EVERY) && !self.relents(now)
    }

    pub(super) fn add(&mut self, entry: &Entry) {
        let victim = self.victims.entry(entry.sensor()).or_default();
        if entry.number() > victim.carried {
            victim.waiting.insert(entry.number(), entry.clone());
        }
        if victim.waiting.len() > KEPT_MAX {
            victim.waiting.pop_last();
        }
    }

    /// The next entry of each victim whose turn this round is. While the liars relent, the lanes share out all entries.
    pub(super) fn release(&mut self, kit: &Kit, Slot { round, lane }: Slot) -> Vec<Entry> {
        if self.relents(kit.now) {
            let is_own =
                |sensor: &SensorId| sensor.index() % usize::from(kit.params.lanes) == usize::from(lane);
            let own = std::mem::take(&mut self.victims).into_iter().filter(|(sensor, _)| is_own(sensor));
            return own.flat_map(|(_, victim)| victim.waiting.into_values()).collect();
        }
        let is_due = |sensor: &SensorId| (round + Round::from(sensor.0)).is_multiple_of(TURN_ROUNDS);
        let next = |(_, victim): (_, &mut Victim)| {
            let (number, entry) = victim.waiting.pop_first()?;
            victim.carried = number;
            Some(entry)
        };
        self.victims.iter_mut().filter(|(sensor, _)| is_due(sensor)).filter_map(next).collect()
    }

    fn pleaded_since(&self, now: Time) -> Option<Time> {
        self.pleas.filter(|&(_, latest)| now < latest + CALM).map(|(first, _)| first)
    }

    fn relents(&self, now: Time) -> bool {
        self.pleaded_since(now).is_some_and(|first| now >= first + PLEAS_BORNE)
    }
}
