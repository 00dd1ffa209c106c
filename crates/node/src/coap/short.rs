//! The short form of a reading, which holds only the low bits of what changes. The rest comes from the sensor's
//! latest reading in the log, as QUIC does with packet numbers. A wrong guess fails the signature's check.

use tidewatch_proof::{Entry, Payload, SensorId};

/// The top bit of the first byte marks it. The next says that each value has two bytes, and not one.
const SHORT: u8 = 0x80;
const WIDE: u8 = 0x40;

pub(super) fn is_short(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|first| first & SHORT != 0)
}

/// The entry whose short form starts `bytes`, and what follows it.
pub(super) fn expand(bytes: &[u8], latest: impl Fn(SensorId) -> Option<Entry>) -> Option<(Entry, &[u8])> {
    let (&first, mut rest) = bytes.split_first()?;
    let mut next = |width| rest.split_off(..width).map(little_endian);
    let mut reading = latest(SensorId(next(2)? as u32))?.readings().last()?;
    reading.number = nearest(reading.number, first.into(), 6);
    reading.time_ms = nearest(reading.time_ms, next(2)?, 16);
    let width = if first & WIDE == 0 { 1 } else { 2 };
    for measurement in &mut reading.measurements {
        measurement.value = nearest(measurement.value as u64, next(width)?, 8 * width) as i32;
    }
    let (signature, rest) = rest.split_first_chunk()?;
    Some((Entry::new(&Payload::Reading(reading), *signature).ok()?, rest))
}

pub(super) fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// The number nearest to `base` that ends in the same `bits` as `low`.
fn nearest(base: u64, low: u64, bits: usize) -> u64 {
    let difference = low.wrapping_sub(base) << (64 - bits);
    base.wrapping_add_signed(difference.cast_signed() >> (64 - bits))
}
