//! Entries, as sections 2 and 3 of `docs/formats.md` lay them out.

use ed25519_dalek::{Signer, SigningKey};

const TAG: &[u8] = b"\x11tidewatch/1/entry";
const READING: u8 = 1;
const GAP: u8 = 2;
const MEASUREMENTS_MAX: usize = 16;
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
    length: usize,
}

/// A payload that has no signature yet.
pub(crate) struct Unsigned(Entry);

impl Entry {
    /// The entry at the start of `bytes`. Only its length is checked.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let payload_bytes = match (*bytes.first()?, usize::from(*bytes.get(21)?)) {
            (READING, count @ 1..=MEASUREMENTS_MAX) => 22 + 6 * count,
            (GAP, _) => 21,
            _ => return None,
        };
        Some(Self::of(&[bytes.get(..payload_bytes + SIGNATURE_BYTES)?]))
    }

    /// What to store and send.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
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

    pub(crate) fn gap(sensor: u32, number: u64) -> Unsigned {
        Unsigned(Self::of(&[&[GAP], &sensor.to_le_bytes(), &number.to_le_bytes(), &number.to_le_bytes()]))
    }

    pub(crate) fn payload(&self) -> &[u8] {
        &self.bytes[..self.length - SIGNATURE_BYTES]
    }

    pub(crate) fn is_gap(&self) -> bool {
        self.bytes[0] == GAP
    }

    /// Whether it is that sensor's reading of that number, or a gap over it.
    pub(crate) fn holds(&self, sensor: u32, number: u64) -> bool {
        let number_at = |at: usize| u64::from_le_bytes(core::array::from_fn(|byte| self.bytes[at + byte]));
        let last = number_at(if self.is_gap() { 13 } else { 5 });
        self.bytes[1..5] == sensor.to_le_bytes() && (number_at(5)..=last).contains(&number)
    }

    fn of(parts: &[&[u8]]) -> Self {
        let mut entry = Self { bytes: [0; ENTRY_BYTES_MAX], length: 0 };
        parts.iter().for_each(|part| entry.extend(part));
        entry
    }

    fn extend(&mut self, part: &[u8]) {
        self.bytes[self.length..][..part.len()].copy_from_slice(part);
        self.length += part.len();
    }
}

impl Unsigned {
    pub(crate) fn signed(self, key: &SigningKey, network: &[u8; 32]) -> Entry {
        // The tag and the network are shorter than a signature, so the message fits in an entry's room.
        let (message, mut entry) = (Entry::of(&[TAG, network, self.0.bytes()]), self.0);
        entry.extend(&key.sign(message.bytes()).to_bytes());
        entry
    }
}
