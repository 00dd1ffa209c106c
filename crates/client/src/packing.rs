//! When a sensor signs its readings, and whether alone or in packs: a pure state machine.
//!
//! A reading that was signed alone can never be packed. So a sensor whose receipts have stopped signs nothing more, as in
//! Nagle's algorithm. The log could not take those readings before the earlier ones anyway.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_proof::{Entry, Pack, Payload, Reading, Signable};

/// A receipt is so late only in an outage. Held readings take one more trip through the log, which a slow spell should not cost.
const HOLD_AFTER: Duration = Duration::from_secs(8);
/// The client's widest window. Further entries would only queue behind it.
const UNSETTLED_MAX: usize = 2048;
/// So many readings at once are a backlog, though none was held.
const BACKLOG_READINGS_MIN: u64 = 64;

/// What to do with the readings that are not signed yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Signing {
    /// Sign each by itself.
    Alone,
    /// Sign them in packs.
    Packed,
    /// Keep them until a receipt has come.
    Held,
}

/// Decides that from the ages of a sensor's unsettled entries. It is for a sensor that stores its readings itself.
#[derive(Debug, Clone, Default)]
pub struct Pacer {
    signed_at: VecDeque<Duration>,
    has_held: bool,
}

impl Pacer {
    /// What to do with so many readings.
    pub fn signing(&self, now: Duration, readings: u64) -> Signing {
        if self.is_holding(now) {
            Signing::Held
        } else if self.has_held || readings >= BACKLOG_READINGS_MIN {
            Signing::Packed
        } else {
            Signing::Alone
        }
    }

    /// Notes that an entry has been handed in.
    pub fn signed(&mut self, now: Duration) {
        self.signed_at.push_back(now);
        self.has_held = false;
    }

    /// Notes that the oldest is settled.
    pub fn settled(&mut self, now: Duration) {
        self.has_held |= self.is_holding(now);
        self.signed_at.pop_front();
    }

    fn is_holding(&self, now: Duration) -> bool {
        self.signed_at.len() >= UNSETTLED_MAX
            || self.signed_at.front().is_some_and(|&oldest| now >= oldest + HOLD_AFTER)
    }
}

/// Keeps a sensor's readings in memory until they are due to be signed.
#[derive(Debug, Default)]
pub struct Packer {
    pacer: Pacer,
    unsigned: Vec<Reading>,
}

impl Packer {
    /// Takes the sensor's next reading.
    pub fn push(&mut self, reading: Reading) {
        self.unsigned.push(reading);
    }

    /// Signs what is due. Call it after pushing, and after [`Packer::settled`].
    pub fn poll(&mut self, now: Duration, sign: impl Fn(&dyn Signable) -> Entry) -> Vec<Entry> {
        if self.pacer.is_holding(now) { Vec::new() } else { self.flush(now, sign) }
    }

    /// Signs all that it has.
    pub fn flush(&mut self, now: Duration, sign: impl Fn(&dyn Signable) -> Entry) -> Vec<Entry> {
        let readings = std::mem::take(&mut self.unsigned);
        let packs = self.pacer.signing(now, readings.len() as u64) != Signing::Alone;
        let (mut entries, mut rest) = (Vec::new(), &readings[..]);
        while let [first, ..] = rest {
            let entry = match packs.then(|| Pack::of_first(rest)).flatten() {
                Some(pack) => sign(&pack),
                None => sign(&Payload::Reading(first.clone())),
            };
            rest = &rest[entry.reading_count()..];
            entries.push(entry);
            self.pacer.signed(now);
        }
        entries
    }

    /// Notes that one of its entries is settled.
    pub fn settled(&mut self, now: Duration) {
        self.pacer.settled(now);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use tidewatch_proof::SensorId;

    use super::*;

    /// Pushes these numbers, and returns how many readings each entry has that is then signed.
    fn signed(packer: &mut Packer, now: Duration, numbers: RangeInclusive<u64>) -> Vec<usize> {
        for number in numbers {
            let measurements = vec!["level=1.250".parse().unwrap()];
            packer.push(Reading { sensor: SensorId(0), number, time_ms: 2_000 * number, measurements });
        }
        packer.poll(now, |it| Entry::new(it, [0; 64]).unwrap()).iter().map(Entry::reading_count).collect()
    }

    #[test]
    fn readings_are_held_behind_a_late_one_and_packed_once_it_is_saved() {
        let (packer, healed) = (&mut Packer::default(), 10 * HOLD_AFTER);
        assert_eq!(signed(packer, Duration::ZERO, 1..=2), [1, 1]);
        assert!(signed(packer, HOLD_AFTER, 3..=9).is_empty());
        packer.settled(healed);
        assert!(signed(packer, healed, 10..=10).is_empty());
        packer.settled(healed);
        assert_eq!(signed(packer, healed, 11..=11), [9]);
        assert_eq!(signed(packer, healed, 12..=13), [1, 1]);
    }

    #[test]
    fn only_a_backlog_is_packed_while_receipts_come_in_time() {
        assert_eq!(signed(&mut Packer::default(), Duration::ZERO, 1..=63), [1; 63]);
        assert_eq!(signed(&mut Packer::default(), Duration::ZERO, 1..=91), [45, 45, 1]);
    }
}
