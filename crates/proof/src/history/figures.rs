//! Which values count in a crest, a series or a chart, and as what.
//!
//! A gauge signs a logger's correction as a further value of the same kind and date. So of those the last counts, by the
//! gauge's numbers, and a repeat counts once. Failure codes count for nothing, and officers' corrections apply to the rest.
//!
//! Rows without a time are dated on arrival, and a burst of them shares one millisecond. So only a date in whole seconds,
//! as loggers write them, can be corrected. At any other, each different value counts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::{Corrections, Kind, Measurement, Reading, SensorId};

/// What a gauge has one value for: a kind at a date, and a place among a reading's values of that kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Occasion {
    /// Whose.
    pub sensor: SensorId,
    /// What was measured.
    pub kind: Kind,
    /// When, by the gauge's clock.
    pub time_ms: u64,
    place: u8,
    /// The raw value's bits, unless it can be corrected.
    bits: u64,
}

/// The values that stand among readings which come in any order, each with a note from where it was first met.
#[derive(Debug, Clone, Default)]
pub struct Figures<T = ()>(BTreeMap<Occasion, (u64, Measurement, T)>);

impl Occasion {
    /// Whether a later value for this date replaces an earlier one.
    pub fn can_be_corrected(time_ms: u64) -> bool {
        time_ms.is_multiple_of(1_000)
    }

    /// Whether a value counts. An offset can mend a wrong datum, and makes no true value a failure code.
    pub fn counts(raw: &Measurement, corrected: &Measurement) -> bool {
        raw.is_possible() || corrected.is_possible()
    }

    /// A reading's values that count, as corrected, unless a later reading replaces them.
    pub fn all(reading: &Reading, corrections: &Corrections) -> impl Iterator<Item = (Self, Measurement)> {
        let (&Reading { sensor, time_ms, .. }, values) = (reading, reading.values());
        values.iter().enumerate().filter_map(move |(at, raw)| {
            let corrected = corrections.apply(sensor, time_ms, *raw)?;
            let place = values[..at].iter().filter(|it| it.kind == raw.kind).count() as u8;
            let bits = if Self::can_be_corrected(time_ms) { 0 } else { raw.to_f64().to_bits() };
            Self::counts(raw, &corrected)
                .then_some((Self { sensor, kind: raw.kind, time_ms, place, bits }, corrected))
        })
    }
}

impl<T> Figures<T> {
    /// Takes a value of the reading with this number.
    pub fn insert(&mut self, occasion: Occasion, number: u64, value: Measurement, note: T) {
        match self.0.entry(occasion) {
            Entry::Vacant(vacant) => _ = vacant.insert((number, value, note)),
            Entry::Occupied(known) => match known.into_mut() {
                (last, ..) if number < *last => {}
                (last, same, _) if same.to_f64() == value.to_f64() => *last = number,
                other => *other = (number, value, note),
            },
        }
    }

    /// By gauge, kind and date.
    pub fn standing(self) -> impl Iterator<Item = (Occasion, Measurement, T)> {
        self.0.into_iter().map(|(occasion, (_, value, note))| (occasion, value, note))
    }
}
