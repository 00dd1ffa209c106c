//! Which entries a node works on, decided before any signature is checked. The simulator's nodes use it too.
//!
//! A share is a stretch of a sensor's numbers past its last logged one, and no count of what was handed in. So a stranger
//! or a forger cannot use it up, and gauges behind one address do not compete for it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tidewatch_proof::{Entry, SensorId};

/// How long the engine's refusal stands. It is less than the time that clients are told to wait.
const REFUSAL_TIME: Duration = Duration::from_millis(500);

/// For each sensor, the first true entry that the engine has lately had no room for, as when its allowance is spent.
#[derive(Default)]
pub(crate) struct Refusals(HashMap<SensorId, (u64, Instant)>);

impl Refusals {
    pub(crate) fn note(&mut self, entry: &Entry, now: Instant) {
        if !self.covers(entry, now) {
            self.0.insert(entry.sensor(), (entry.number(), now + REFUSAL_TIME));
        }
    }

    /// Whether the engine would refuse this one too.
    pub(crate) fn covers(&self, entry: &Entry, now: Instant) -> bool {
        self.0.get(&entry.sensor()).is_some_and(|&(number, until)| entry.number() >= number && now < until)
    }
}

/// For each entry of a request, whether it is among the `share` entries that follow its sensor's `last` logged number.
pub fn within_share<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    share: Option<u32>,
    last: impl Fn(SensorId) -> u64,
) -> impl Iterator<Item = bool> {
    entries.scan(None, move |before: &mut Option<(&Entry, u64)>, entry| {
        let Some(share) = share else { return Some(true) };
        // An entry may stand for many numbers. Those before it are taken to be like it, unless the request shows them.
        let skipped = entry.first_number().saturating_sub(last(entry.sensor()).saturating_add(1));
        let guess = skipped / (entry.number() - entry.first_number()).saturating_add(1);
        let shown = before.filter(|(it, _)| it.sensor() == entry.sensor() && entry.follows(it.number()));
        let ahead = shown.filter(|_| skipped > 0).map_or(guess, |(_, ahead)| ahead.saturating_add(1));
        *before = Some((entry, ahead));
        Some(ahead < share.into())
    })
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Gap, Payload};

    use super::*;

    /// Each entry is its sensor, and its first and last number. Every sensor's last logged number is 10.
    fn taken(entries: &[(u32, u64, u64)], share: Option<u32>) -> Vec<bool> {
        let entry = |&(sensor, from, to): &(u32, u64, u64)| {
            Entry::new(&Payload::Gap(Gap { sensor: SensorId(sensor), from, to }), [0; 64]).unwrap()
        };
        within_share(Vec::from_iter(entries.iter().map(entry)).iter(), share, |_| 10).collect()
    }

    #[test]
    fn each_sensor_has_its_own_share_and_what_is_logged_takes_none_of_it() {
        let entries = [(0, 10, 10), (0, 11, 11), (0, 12, 12), (0, 13, 13), (1, 12, 12), (2, 13, 13)];
        assert_eq!(taken(&entries, Some(2)), [true, true, true, false, true, false]);
        assert_eq!(taken(&entries, None), [true; 6]);
    }

    #[test]
    fn an_entry_of_many_numbers_counts_once() {
        assert_eq!(taken(&[(0, 11, 5000), (0, 5001, 5001), (0, 5002, 5002)], Some(2)), [true, true, false]);
        assert_eq!(taken(&[(0, 31, 50), (1, 51, 70)], Some(2)), [true, false]);
    }
}
