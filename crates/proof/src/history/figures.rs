//! Which values count in a crest, a series or a chart, and as what.
//!
//! A gauge signs a logger's correction as a further value of the same kind and date, and so it does the rows of a clock that is
//! coarse or was set back. The log cannot tell them apart, so each of them *stands*, and can be a crest. Only an import says
//! that it is an old record, so only that replaces what was signed before it. A mean or a sum takes one value for each date,
//! which is the last by the gauge's numbers.
//!
//! A repeat counts once. Failure codes count for nothing, and officers' corrections apply to the rest.
//!
//! Rows without a time are dated on arrival, and a burst of them shares one millisecond. So only a date in whole seconds,
//! as loggers write them, can be corrected. At any other, each different value counts.

use std::collections::BTreeMap;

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

/// The values among readings, each with a note of the caller's. A burst that has other kinds in between shows only if they
/// come in their numbers' order, as in the log.
#[derive(Debug, Clone, Default)]
pub struct Figures<T = ()> {
    values: BTreeMap<(Occasion, u64), Taken<T>>,
    bursts: BTreeMap<SensorId, Burst>,
}

#[derive(Debug, Clone)]
struct Taken<T> {
    value: Measurement,
    is_import: bool,
    /// The number of the reading before it, not counting those of its date that have only other kinds.
    follows: Option<u64>,
    note: T,
}

/// A gauge's latest readings, as far back as they share a date and their numbers follow each other.
#[derive(Debug, Clone, Default)]
struct Burst {
    time_ms: u64,
    last: Option<u64>,
    last_by_kind: BTreeMap<Kind, u64>,
}

/// A value that stands.
#[derive(Debug, Clone)]
pub struct Figure<T> {
    /// What it is a value for.
    pub occasion: Occasion,
    /// As officers have corrected it.
    pub value: Measurement,
    /// The number of the first reading that had it.
    pub number: u64,
    /// That reading's note.
    pub note: T,
    /// Whether it voids its occasion's values of lower numbers.
    pub replaces: bool,
    /// Whether its kind's reading just before had another value for its occasion, as a bucket's further tip would.
    pub is_in_burst: bool,
    /// Whether it is the one that a mean or a sum takes.
    pub is_last: bool,
}

impl Occasion {
    /// Whether a later value for this date can be a correction of an earlier one.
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
    /// Takes a reading, and those of its values that are wanted. One with none may still be part of a burst.
    pub fn take(&mut self, reading: &Reading, values: impl Iterator<Item = (Occasion, Measurement)>, note: T)
    where
        T: Copy,
    {
        let (burst, before) = (self.bursts.entry(reading.sensor).or_default(), reading.number.checked_sub(1));
        if (burst.time_ms, burst.last) != (reading.time_ms, before) {
            burst.last_by_kind.clear();
        }
        for (occasion, value) in values {
            let follows = burst.last_by_kind.get(&occasion.kind).copied().or(before);
            let taken = Taken { value, is_import: reading.is_import(), follows, note };
            self.values.entry((occasion, reading.number)).or_insert(taken);
        }
        (burst.time_ms, burst.last) = (reading.time_ms, Some(reading.number));
        burst.last_by_kind.extend(reading.values().iter().map(|it| (it.kind, reading.number)));
    }

    /// By gauge, kind and date, and each occasion's by their numbers.
    pub fn standing(self) -> impl Iterator<Item = Figure<T>> {
        let mut all = self.values.into_iter().peekable();
        let occasions = std::iter::from_fn(move || {
            let (occasion, mut own, mut before) = (all.peek()?.0.0, Vec::<Figure<T>>::new(), None);
            while let Some(((_, number), taken)) = all.next_if(|it| it.0.0 == occasion) {
                let Taken { value, is_import, follows, note } = taken;
                // An import's own rows can share a date too, but it is no part of a burst of live ones.
                let is_in_burst = before
                    .replace((number, is_import))
                    .is_some_and(|(it, was_import)| Some(it) == follows && (was_import || !is_import));
                let replaces = is_import && !is_in_burst && Occasion::can_be_corrected(occasion.time_ms);
                let same = own.pop_if(|it| it.value.to_f64() == value.to_f64());
                own.retain(|_| !replaces);
                own.push(match same {
                    Some(same) if replaces => Figure { replaces, is_in_burst, ..same },
                    Some(same) => same,
                    None => Figure { occasion, value, number, note, replaces, is_in_burst, is_last: false },
                });
            }
            own.last_mut()?.is_last = true;
            Some(own)
        });
        occasions.flatten()
    }
}
