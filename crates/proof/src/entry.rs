//! The log's leaves: what a sensor signs, what the authority orders, and what the nodes derive.
//!
//! ```text
//! reading  1 | sensor u32 | number u64 | time_ms u64 | count u8 | count × (kind u8, exponent i8, value i32) | signature
//! gap      2 | sensor u32 | from u64   | to u64      | signature
//! order    3 | 2^20 u32   | epoch u64  | 0 u64       | length u8 | body
//! mark     4 | 2^20+1 u32 | round u64  | time u64    | length u8 | body
//! ```
//!
//! Integers are little-endian. Kind 5 is reserved for packed readings. Kinds from 128 on are reserved for further
//! entries that are framed like marks. Those never hold a reading, so they are the only unknown kinds that parse.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::params::tagged;
use crate::{Error, Hash, Kind, LogTime, Mark, Measurement, Result, SensorId, hex_list, mark, merkle};

const READING: u8 = 1;
const GAP: u8 = 2;
const ORDER: u8 = 3;
pub(crate) const MARK: u8 = 4;
const SKIPPABLE_MIN: u8 = 128;
const SENSOR_AT: usize = 1;
/// A reading's number, or a gap's `from`.
const FIRST_AT: usize = 5;
/// A reading's time, or a gap's `to`.
const SECOND_AT: usize = 13;
/// A reading's count, or the end of a gap.
const COUNT_AT: usize = 21;
const HEADER_BYTES: usize = COUNT_AT + 1;
const MEASUREMENT_BYTES: usize = 6;
const SIGNATURE_BYTES: usize = 64;
/// A reading of four measurements.
const INLINE_BYTES_MAX: usize = HEADER_BYTES + 4 * MEASUREMENT_BYTES + SIGNATURE_BYTES;
const CUT_SHORT: Error = Error::Entry("it is cut short");
const BAD_FRAME: Error = Error::Entry("its writer or its length does not fit its kind");
const BAD_COUNT: Error = Error::Entry("a reading holds 1 to 16 measurements");

/// What a sensor measured at one moment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Reading {
    /// Who measured.
    pub sensor: SensorId,
    /// Its place in the sensor's own order, from 1.
    pub number: u64,
    /// Milliseconds since 1970 by the sensor's clock, which nobody checks.
    pub time_ms: u64,
    /// From 1 to [`Reading::MEASUREMENTS_MAX`] quantities.
    pub measurements: Vec<Measurement>,
}

impl Reading {
    /// The most measurements in one reading.
    pub const MEASUREMENTS_MAX: usize = 16;
}

/// A sensor's word that it can no longer supply some of its numbers, so that the log may go on past them.
/// Any of them that the log took before the gap keep their readings.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Gap {
    /// Whose numbers.
    pub sensor: SensorId,
    /// The first number that it gives up.
    pub from: u64,
    /// The last.
    pub to: u64,
}

impl Gap {
    /// The most numbers that one gap gives up, so that no mistake can use up a sensor's numbers.
    pub const LENGTH_MAX: u64 = 1 << 20;
}

/// All that a sensor can sign.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payload {
    /// Measurements.
    Reading(Reading),
    /// Lost numbers.
    Gap(Gap),
}

impl Payload {
    /// The signed layout. [`Entry::parse`] judges its limits.
    pub(crate) fn encode(&self) -> Result<Vec<u8>> {
        let start = |tag: u8, sensor: SensorId, first: u64, second: u64| {
            [&[tag][..], &sensor.0.to_le_bytes(), &first.to_le_bytes(), &second.to_le_bytes()].concat()
        };
        match self {
            Self::Gap(gap) => Ok(start(GAP, gap.sensor, gap.from, gap.to)),
            Self::Reading(reading) => {
                let mut bytes = start(READING, reading.sensor, reading.number, reading.time_ms);
                bytes.push(u8::try_from(reading.measurements.len()).map_err(|_| BAD_COUNT)?);
                for measurement in &reading.measurements {
                    bytes.extend([measurement.kind.0, measurement.exponent.cast_unsigned()]);
                    bytes.extend(measurement.value.to_le_bytes());
                }
                Ok(bytes)
            }
        }
    }
}

/// A well-formed leaf of the log, whose signature may yet be false. Cheap to clone; hex in JSON.
///
/// Only a sensor's entries have a [`Entry::payload`]. The others have writers that are in no roster.
#[derive(Clone, PartialEq, Eq, Hash)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String))]
#[cfg_attr(feature = "openapi", schema(pattern = "^([0-9a-fA-F]{2}){85,182}$"))]
pub struct Entry(Bytes);

/// A node handles thousands of entries a second, and nearly all are short. Holding those inline spares an
/// allocation each, and a cache miss at every use. The length alone decides the form, and spare bytes are zero.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Bytes {
    Inline([u8; INLINE_BYTES_MAX], u8),
    Shared(Arc<[u8]>),
}

impl From<&[u8]> for Bytes {
    fn from(bytes: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES_MAX];
        let Some(start) = inline.get_mut(..bytes.len()) else { return Self::Shared(bytes.into()) };
        start.copy_from_slice(bytes);
        Self::Inline(inline, bytes.len() as u8)
    }
}

impl Entry {
    /// The length of the longest entry.
    pub const BYTES_MAX: usize =
        HEADER_BYTES + Reading::MEASUREMENTS_MAX * MEASUREMENT_BYTES + SIGNATURE_BYTES;
    /// The length of the shortest entry, which is a gap.
    pub const BYTES_MIN: usize = COUNT_AT + SIGNATURE_BYTES;
    /// The highest number, which fits the signed integers of any language or database.
    pub const NUMBER_MAX: u64 = i64::MAX as u64;
    /// The lengths that the body of an order or a mark can have.
    pub const BODY_BYTES: RangeInclusive<usize> =
        Self::BYTES_MIN - HEADER_BYTES..=Self::BYTES_MAX - HEADER_BYTES;

    /// Joins a payload to a signature, without checking the signature.
    pub fn new(payload: &Payload, signature: [u8; 64]) -> Result<Self> {
        Self::parse(&[&payload.encode()?[..], &signature].concat())
    }

    /// The order to end an epoch, with this body.
    pub fn new_order(epoch: u64, body: &[u8]) -> Result<Self> {
        Self::framed(ORDER, SensorId::AUTHORITY, [epoch, 0], body)
    }

    pub(crate) fn framed(kind: u8, writer: SensorId, numbers: [u64; 2], body: &[u8]) -> Result<Self> {
        let (numbers, length) =
            (numbers.map(u64::to_le_bytes), u8::try_from(body.len()).map_err(|_| BAD_FRAME)?);
        Self::parse(&[&[kind][..], &writer.0.to_le_bytes(), numbers.as_flattened(), &[length], body].concat())
    }

    /// Reads exactly one entry.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        match Self::parse_first(bytes)? {
            (entry, []) => Ok(entry),
            _ => Err(Error::Entry("bytes follow its signature")),
        }
    }

    /// Reads entries laid end to end.
    pub fn parse_run(mut bytes: &[u8]) -> Result<Vec<Self>> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let (entry, rest) = Self::parse_first(bytes)?;
            entries.push(entry);
            bytes = rest;
        }
        Ok(entries)
    }

    /// Reads the entry at the start of `bytes`, and returns what follows it too.
    pub fn parse_first(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let length = length(bytes.first_chunk().ok_or(CUT_SHORT)?)?;
        let (own, rest) = bytes.split_at_checked(length).ok_or(CUT_SHORT)?;
        let entry = Self(own.into());
        let (first, last) = (entry.first_number(), entry.number());
        if first == 0 || last > Self::NUMBER_MAX {
            return Err(Error::Entry("numbers run from 1 to 2^63 - 1"));
        }
        if first > last || last - first >= Gap::LENGTH_MAX {
            return Err(Error::Entry("a gap covers 1 to 2^20 numbers"));
        }
        if entry.order_body().is_some() && entry.field(SECOND_AT) != [0; 8] {
            return Err(Error::Entry("an order has zeros after its epoch"));
        }
        Ok((entry, rest))
    }

    /// The writer and the length of the entry at the start of `bytes`, without the cost of reading it.
    pub fn skim(bytes: &[u8]) -> Option<(SensorId, usize)> {
        let header = bytes.first_chunk::<HEADER_BYTES>()?;
        let writer = SensorId(u32::from_le_bytes(*header[SENSOR_AT..].first_chunk()?));
        Some((writer, length(header).ok()?))
    }

    /// The payload and the signature.
    pub fn bytes(&self) -> &[u8] {
        match &self.0 {
            Bytes::Inline(bytes, length) => &bytes[..usize::from(*length)],
            Bytes::Shared(bytes) => bytes,
        }
    }

    /// A sensor's payload alone. Two of its entries say the same thing exactly when these are equal.
    pub fn payload_bytes(&self) -> &[u8] {
        &self.bytes()[..self.bytes().len() - SIGNATURE_BYTES]
    }

    /// A sensor's signature alone.
    pub fn signature(&self) -> [u8; 64] {
        self.field(self.bytes().len() - SIGNATURE_BYTES)
    }

    /// What its sensor signed. A mark or an order has no payload.
    pub fn payload(&self) -> Option<Payload> {
        if !self.is_of_sensor() {
            return None;
        }
        let sensor = self.sensor();
        let (first, second) = (self.first_number(), u64::from_le_bytes(self.field(SECOND_AT)));
        if self.is_gap() {
            return Some(Payload::Gap(Gap { sensor, from: first, to: second }));
        }
        let (chunks, _) = self.payload_bytes()[HEADER_BYTES..].as_chunks::<MEASUREMENT_BYTES>();
        let measurements = chunks.iter().map(|&[kind, exponent, value @ ..]| Measurement {
            kind: Kind(kind),
            exponent: exponent.cast_signed(),
            value: i32::from_le_bytes(value),
        });
        Some(Payload::Reading(Reading {
            sensor,
            number: first,
            time_ms: second,
            measurements: measurements.collect(),
        }))
    }

    /// A reading's date, without the cost of decoding it.
    pub fn time_ms(&self) -> Option<u64> {
        self.is_reading().then(|| u64::from_le_bytes(self.field(SECOND_AT)))
    }

    /// The reading, if it is one.
    pub fn reading(&self) -> Option<Reading> {
        match self.payload()? {
            Payload::Reading(reading) => Some(reading),
            Payload::Gap(_) => None,
        }
    }

    /// The mark, if it is one.
    pub fn mark(&self) -> Option<Mark> {
        let body = self.body(MARK)?;
        Mark::decode(self.number(), LogTime::from_bits(u64::from_le_bytes(self.field(SECOND_AT))), body)
    }

    /// The body, if it is an order. Its [`Entry::number`] is the epoch that it ends.
    pub fn order_body(&self) -> Option<&[u8]> {
        self.body(ORDER)
    }

    /// The sensor that it claims to come from, or else [`SensorId::AUTHORITY`] or [`SensorId::LEDGER`].
    pub fn sensor(&self) -> SensorId {
        SensorId(u32::from_le_bytes(self.field(SENSOR_AT)))
    }

    /// Whether it is a reading or a gap.
    pub fn is_of_sensor(&self) -> bool {
        self.is_reading() || self.is_gap()
    }

    /// Whether it is a reading.
    pub fn is_reading(&self) -> bool {
        self.bytes()[0] == READING
    }

    /// Whether it is a mark.
    pub fn is_mark(&self) -> bool {
        self.bytes()[0] == MARK
    }

    /// Whether it is a gap.
    pub fn is_gap(&self) -> bool {
        self.bytes()[0] == GAP
    }

    /// A reading's number, or a gap's `from`.
    pub fn first_number(&self) -> u64 {
        u64::from_le_bytes(self.field(FIRST_AT))
    }

    /// A reading's number, or a gap's `to`: the sensor's last number once this is logged.
    pub fn number(&self) -> u64 {
        u64::from_le_bytes(self.field(if self.is_gap() { SECOND_AT } else { FIRST_AT }))
    }

    /// Whether it may be appended when its sensor's last number is `last`.
    pub fn follows(&self, last: u64) -> bool {
        (self.first_number() - 1..self.number()).contains(&last)
    }

    /// Its hash as a leaf of the log.
    pub fn leaf(&self) -> Hash {
        merkle::leaf_hash(self.bytes())
    }

    fn body(&self, kind: u8) -> Option<&[u8]> {
        (self.bytes()[0] == kind).then(|| &self.bytes()[HEADER_BYTES..])
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.bytes()[at..].first_chunk().expect("an entry's length is checked when it is made")
    }
}

/// What a sensor's signature covers.
pub(crate) fn message(network: &Hash, payload: &[u8]) -> Vec<u8> {
    tagged("tidewatch/1/entry", &[network, payload])
}

/// The length of the entry that starts with these bytes.
fn length(header: &[u8; HEADER_BYTES]) -> Result<usize> {
    let framed = |writer: SensorId, body: usize| {
        let fits = header[SENSOR_AT..FIRST_AT] == writer.0.to_le_bytes() && Entry::BODY_BYTES.contains(&body);
        fits.then_some(HEADER_BYTES + body).ok_or(BAD_FRAME)
    };
    match (header[0], usize::from(header[COUNT_AT])) {
        (GAP, _) => Ok(Entry::BYTES_MIN),
        (READING, count @ 1..=Reading::MEASUREMENTS_MAX) => {
            Ok(HEADER_BYTES + count * MEASUREMENT_BYTES + SIGNATURE_BYTES)
        }
        (READING, _) => Err(BAD_COUNT),
        (ORDER, body) => framed(SensorId::AUTHORITY, body),
        (MARK, ..mark::FIXED_BYTES) => Err(BAD_FRAME),
        (MARK | SKIPPABLE_MIN.., body) => framed(SensorId::LEDGER, body),
        _ => Err(Error::Entry("its kind is not one that this release can read")),
    }
}

impl Ord for Entry {
    fn cmp(&self, other: &Self) -> Ordering {
        self.bytes().cmp(other.bytes())
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.payload(), self.mark()) {
            (Some(payload), _) => write!(f, "Entry({payload:?}, {}..)", hex::encode(&self.signature()[..4])),
            (_, Some(mark)) => {
                write!(f, "Entry(mark of round {}, {}..)", mark.round, hex::encode(&self.leaf()[..4]))
            }
            _ => write!(f, "Entry({})", hex::encode(self.bytes())),
        }
    }
}

impl BorshSerialize for Entry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.bytes())
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let invalid = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let header = <[u8; HEADER_BYTES]>::deserialize_reader(reader)?;
        let mut buffer = [0; Self::BYTES_MAX];
        let bytes = &mut buffer[..length(&header).map_err(invalid)?];
        bytes[..HEADER_BYTES].copy_from_slice(&header);
        reader.read_exact(&mut bytes[HEADER_BYTES..])?;
        Self::parse(bytes).map_err(invalid)
    }
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex_list::write::<{ 2 * Self::BYTES_MAX }, S>(self.bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(hex_list::read(deserializer, &mut [0; Self::BYTES_MAX])?)
            .map_err(serde::de::Error::custom)
    }
}
