//! Entries, as section 2 of `docs/formats.md` lays them out, and their short form on the link.

use crate::Keys;

const READING: u8 = 1;
const GAP: u8 = 2;
const PACK: u8 = 5;
/// The top bit of the first byte marks the short form.
const SHORT: u8 = 0x80;
/// The next says that each value has two bytes, and not one.
const WIDE: u8 = 0x40;
const MEASUREMENTS_MAX: usize = 16;
const GAP_LENGTH_MAX: u64 = 1 << 20;
const SIGNATURE_BYTES: usize = 64;

/// The longest entry: a reading of 16 measurements.
pub const ENTRY_BYTES_MAX: usize = 22 + 6 * MEASUREMENTS_MAX + SIGNATURE_BYTES;

/// `value` × 10^`exponent`, in the unit of its kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(C)]
pub struct Measurement {
    /// 1 is the level in metres. `docs/formats.md` lists the rest.
    pub kind: u8,
    /// The power of ten.
    pub exponent: i8,
    /// The digits.
    pub value: i32,
}

/// A payload and its signature.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    bytes: [u8; ENTRY_BYTES_MAX],
    length: u8,
}

/// A payload that has no signature yet.
pub(crate) struct Unsigned(Entry);

impl Entry {
    /// The entry at the start of `bytes`. Only its length is checked.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let payload_bytes = match (*bytes.first()?, usize::from(*bytes.get(21)?)) {
            (READING, count @ 1..=MEASUREMENTS_MAX) => 22 + 6 * count,
            (GAP, _) => 21,
            (PACK, length @ 65..=160) => 22 + length - SIGNATURE_BYTES,
            _ => return None,
        };
        Some(Self::of(&[bytes.get(..payload_bytes + SIGNATURE_BYTES)?]))
    }

    /// What to store and send.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    pub(crate) fn reading(
        sensor: u32,
        number: u64,
        time_ms: u64,
        measurements: &[Measurement],
    ) -> Option<Unsigned> {
        let count = Some(measurements.len()).filter(|count| (1..=MEASUREMENTS_MAX).contains(count))? as u8;
        let mut entry = Self::of(&[
            &[READING],
            &sensor.to_le_bytes(),
            &number.to_le_bytes(),
            &time_ms.to_le_bytes(),
            &[count],
        ]);
        for Measurement { kind, exponent, value } in measurements {
            entry.extend(&[*kind, exponent.cast_unsigned()]);
            entry.extend(&value.to_le_bytes());
        }
        Some(Unsigned(entry))
    }

    pub(crate) fn gap(sensor: u32, from: u64, to: u64) -> Unsigned {
        let to = to.min(from + (GAP_LENGTH_MAX - 1));
        Unsigned(Self::of(&[&[GAP], &sensor.to_le_bytes(), &from.to_le_bytes(), &to.to_le_bytes()]))
    }

    pub(crate) fn payload(&self) -> &[u8] {
        &self.bytes[..self.bytes().len() - SIGNATURE_BYTES]
    }

    pub(crate) fn is_gap(&self) -> bool {
        self.bytes[0] == GAP
    }

    /// Whether it is that sensor's reading of that number, or a pack or a gap over it.
    pub(crate) fn holds(&self, sensor: u32, number: u64) -> bool {
        self.bytes[1..5] == sensor.to_le_bytes() && (self.u64_at(5)..=self.last_number()).contains(&number)
    }

    /// The last number that it covers.
    pub(crate) fn last_number(&self) -> u64 {
        match self.bytes[0] {
            GAP => self.u64_at(13),
            PACK => self.u64_at(5).saturating_add(self.bytes[22].saturating_sub(1).into()),
            _ => self.u64_at(5),
        }
    }

    /// The same payload under the present key.
    pub(crate) fn signed_again(&self, keys: &impl Keys) -> Self {
        Unsigned(Self::of(&[self.payload()])).signed(keys)
    }

    /// The same reading under another number.
    pub(crate) fn renumbered(&self, number: u64) -> Unsigned {
        let payload = self.payload();
        Unsigned(Self::of(&[&payload[..5], &number.to_le_bytes(), &payload[13..]]))
    }

    /// The reading with only the low bits of its number, time and values, if it is so near to `base` that a node
    /// whose log ends thereabouts can work out the rest. Near is half of what those bits can span.
    pub(crate) fn shortened(&self, base: &Self) -> Option<Self> {
        let (payload, signature) = self.bytes().split_at(self.payload().len());
        let is_alike = [self.bytes[0], base.bytes[0]] == [READING; 2]
            && self.length == base.length
            && payload[3..5] == [0, 0];
        let is_near = |at, span| self.u64_at(at).abs_diff(base.u64_at(at)) < span;
        if !(is_alike && is_near(5, 1 << 4) && is_near(13, 1 << 14)) {
            return None;
        }
        let (measurements, mut change) = (payload[22..].as_chunks().0, 0);
        let value = |&[_, _, value @ ..]: &[u8; 6]| i32::from_le_bytes(value);
        for (own, old) in measurements.iter().zip(base.bytes[22..].as_chunks().0) {
            change =
                change.max(if own[..2] == old[..2] { value(own).abs_diff(value(old)) } else { u32::MAX });
        }
        let (form, width) = match change {
            0..0x40 => (SHORT, 1),
            0x40..0x4000 => (SHORT | WIDE, 2),
            _ => return None,
        };
        let mut short = Self::of(&[&[form | (payload[5] % WIDE)], &payload[1..3], &payload[13..15]]);
        measurements.iter().for_each(|measurement| short.extend(&measurement[2..][..width]));
        short.extend(signature);
        Some(short)
    }

    fn u64_at(&self, at: usize) -> u64 {
        u64::from_le_bytes(core::array::from_fn(|byte| self.bytes[at + byte]))
    }

    pub(crate) fn of(parts: &[&[u8]]) -> Self {
        let mut entry = Self { bytes: [0; ENTRY_BYTES_MAX], length: 0 };
        parts.iter().for_each(|part| entry.extend(part));
        entry
    }

    fn extend(&mut self, part: &[u8]) {
        self.bytes[self.length.into()..][..part.len()].copy_from_slice(part);
        self.length += part.len() as u8;
    }
}

impl Unsigned {
    pub(crate) fn signed(self, keys: &impl Keys) -> Entry {
        Entry::of(&[self.0.bytes(), &keys.sign(self.0.bytes())])
    }
}
