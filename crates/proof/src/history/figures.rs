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

/// The values among readings which come in any order, each with a note of the caller's.
#[derive(Debug, Clone, Default)]
pub struct Figures<T = ()>(BTreeMap<(Occasion, u64), (Measurement, bool, T)>);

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
    /// Whether the reading just before had another value for its occasion, as a bucket's further tip would.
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
    /// Takes a value of this reading.
    pub fn insert(&mut self, occasion: Occasion, reading: &Reading, value: Measurement, note: T) {
        self.0.entry((occasion, reading.number)).or_insert((value, reading.is_import(), note));
    }

    /// By gauge, kind and date, and each occasion's by their numbers.
    pub fn standing(self) -> impl Iterator<Item = Figure<T>> {
        let mut all = self.0.into_iter().peekable();
        let occasions = std::iter::from_fn(move || {
            let (occasion, mut own, mut before) = (all.peek()?.0.0, Vec::<Figure<T>>::new(), None);
            while let Some(((_, number), (value, is_import, note))) = all.next_if(|it| it.0.0 == occasion) {
                // An import's own rows can share a date too.
                let is_in_burst = before.replace(number).is_some_and(|it| it + 1 == number);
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
