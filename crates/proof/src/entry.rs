//! The log's leaves: what a sensor signs, what the authority orders, and what the nodes derive.
//!
//! ```text
//! reading  1 | sensor u32 | number u64 | time_ms u64 | count u8 | count × (kind u8, exponent i8, value i32) | signature
//! gap      2 | sensor u32 | from u64   | to u64      | signature
//! order    3 | 2^20 u32   | epoch u64  | 0 u64       | length u8 | body
//! mark     4 | 2^20+1 u32 | round u64  | time u64    | length u8 | body
//! pack     5 | sensor u32 | number u64 | time_ms u64 | length u8 | count u8 | rows | signature
//! sheet    6 | sensor u32 | number u64 | time_ms u64 | length u8 | place u16 | count u16 | bytes | signature
//! ```
//!
//! Integers are little-endian. Kinds from 128 on are reserved for further
//! entries that are framed like marks. Those never hold a reading, so they are the only unknown kinds that parse.

mod reading;

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::reading::Reading;
use crate::pack::Rows;
use crate::params::tagged;
use crate::sha256::{self, Message};
use crate::{Error, Hash, Kind, LogTime, Mark, Measurement, Result, SensorId, Sheet, hex_list, mark, merkle};

const READING: u8 = 1;
const GAP: u8 = 2;
const ORDER: u8 = 3;
pub(crate) const MARK: u8 = 4;
pub(crate) const PACK: u8 = 5;
pub(crate) const SHEET: u8 = 6;
const SKIPPABLE_MIN: u8 = 128;
const SENSOR_AT: usize = 1;
/// A reading's number, or a gap's `from`.
const FIRST_AT: usize = 5;
/// A reading's time, or a gap's `to`.
const SECOND_AT: usize = 13;
/// A reading's count, or the end of a gap.
const COUNT_AT: usize = 21;
pub(crate) const HEADER_BYTES: usize = COUNT_AT + 1;
const MEASUREMENT_BYTES: usize = 6;
pub(crate) const SIGNATURE_BYTES: usize = 64;
/// A reading of four measurements.
const INLINE_BYTES_MAX: usize = HEADER_BYTES + 4 * MEASUREMENT_BYTES + SIGNATURE_BYTES;
const CUT_SHORT: Error = Error::Entry("it is cut short");
const BAD_FRAME: Error = Error::Entry("its writer or its length does not fit its kind");
const BAD_COUNT: Error = Error::Entry("a reading holds 1 to 16 measurements");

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

/// What a sensor can say. It signs each alone, or several readings as a [`Pack`](crate::Pack).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payload {
    /// Measurements.
    Reading(Reading),
    /// Lost numbers.
    Gap(Gap),
}

/// What a sensor can sign into an entry.
pub trait Signable {
    /// The signed layout. [`Entry::parse`] judges its limits.
    fn encode(&self) -> Result<Vec<u8>>;
}

impl Signable for Payload {
    fn encode(&self) -> Result<Vec<u8>> {
        match self {
            Self::Gap(gap) => Ok(header(GAP, gap.sensor, gap.from, gap.to)),
            Self::Reading(reading) => {
                let mut bytes = header(READING, reading.sensor, reading.number, reading.time_ms);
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
/// Only a gauge's entries have [`Entry::payloads`]. An officer's are [sheets](Sheet), and the others have writers that are in no roster.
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
    pub fn new(payload: &dyn Signable, signature: [u8; 64]) -> Result<Self> {
        Self::parse(&[&payload.encode()?[..], &signature].concat())
    }

    /// The order to end an epoch, with this body.
    pub fn new_order(epoch: u64, body: &[u8]) -> Result<Self> {
        Self::framed(ORDER, SensorId::AUTHORITY, [epoch, 0], body)
    }

    pub(crate) fn framed(kind: u8, writer: SensorId, numbers: [u64; 2], body: &[u8]) -> Result<Self> {
        let length = u8::try_from(body.len()).map_err(|_| BAD_FRAME)?;
        Self::parse(&[&header(kind, writer, numbers[0], numbers[1])[..], &[length], body].concat())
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
        if entry.is_pack() {
            entry.rows().check(entry.reading_count())?;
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

    /// What its sensor says in it: a gap, or each of its readings. A mark or an order has none.
    pub fn payloads(&self) -> impl Iterator<Item = Payload> {
        self.gap().map(Payload::Gap).into_iter().chain(self.readings().map(Payload::Reading))
    }

    /// Its readings, oldest first.
    pub fn readings(&self) -> impl Iterator<Item = Reading> {
        let mut rows = self.is_pack().then(|| self.rows());
        self.numbers().take(self.reading_count()).map(move |number| {
            let (time_ms, measurements) = match &mut rows {
                Some(rows) => {
                    (rows.advance().expect("a pack is checked when it is made"), rows.measurements())
                }
                None => (u64::from_le_bytes(self.field(SECOND_AT)), self.lone_measurements()),
            };
            Reading { sensor: self.sensor(), number, time_ms, measurements }
        })
    }

    /// Its reading with this number.
    pub fn reading(&self, number: u64) -> Option<Reading> {
        self.readings().find(|reading| reading.number == number)
    }

    /// Whether it says all that another of its sensor's entries does.
    pub fn includes(&self, other: &Self) -> bool {
        let mut own = self.payloads();
        self.sheet() == other.sheet() && other.payloads().all(|payload| own.any(|it| it == payload))
    }

    /// Whether the two have different readings for one number.
    pub fn contradicts(&self, other: &Self) -> bool {
        let shared = self.first_number().max(other.first_number());
        let [own, others] = [self, other].map(|entry| entry.readings().skip_while(|it| it.number < shared));
        self.payload_bytes() != other.payload_bytes() && own.zip(others).any(|(own, other)| own != other)
    }

    /// How many readings it has.
    pub fn reading_count(&self) -> usize {
        match self.bytes()[0] {
            READING => 1,
            PACK => self.bytes()[HEADER_BYTES].into(),
            _ => 0,
        }
    }

    /// Its first reading's date, without the cost of decoding it.
    pub fn first_time_ms(&self) -> Option<u64> {
        self.has_readings().then(|| u64::from_le_bytes(self.field(SECOND_AT)))
    }

    /// Its last reading's date.
    pub fn time_ms(&self) -> Option<u64> {
        if !self.is_pack() {
            return self.first_time_ms();
        }
        let mut rows = self.rows();
        std::iter::from_fn(|| rows.advance()).last()
    }

    /// The gap, if it is one.
    pub fn gap(&self) -> Option<Gap> {
        self.is_gap().then(|| Gap { sensor: self.sensor(), from: self.first_number(), to: self.number() })
    }

    /// The sheet of an officer's statement, if it is one.
    pub fn sheet(&self) -> Option<Sheet<'_>> {
        let body = self.is_sheet().then(|| &self.payload_bytes()[HEADER_BYTES..])?;
        Sheet::read(self.sensor(), self.number(), u64::from_le_bytes(self.field(SECOND_AT)), body)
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

    /// Whether it is a reading, a pack, a gap or a sheet, all of which a writer of the roster signs.
    pub fn is_of_sensor(&self) -> bool {
        self.has_readings() || self.is_gap() || self.is_sheet()
    }

    /// Whether it is a sheet of an officer's statement.
    pub fn is_sheet(&self) -> bool {
        self.bytes()[0] == SHEET
    }

    /// Whether it is a reading or a pack.
    pub fn has_readings(&self) -> bool {
        matches!(self.bytes()[0], READING | PACK)
    }

    /// Whether it is a pack.
    pub fn is_pack(&self) -> bool {
        self.bytes()[0] == PACK
    }

    /// Whether it is a mark.
    pub fn is_mark(&self) -> bool {
        self.bytes()[0] == MARK
    }

    /// Whether it is a gap.
    pub fn is_gap(&self) -> bool {
        self.bytes()[0] == GAP
    }

    /// The first of its numbers.
    pub fn first_number(&self) -> u64 {
        u64::from_le_bytes(self.field(FIRST_AT))
    }

    /// The last of its numbers, which is the sensor's last once this is logged.
    pub fn number(&self) -> u64 {
        match self.bytes()[0] {
            GAP => u64::from_le_bytes(self.field(SECOND_AT)),
            PACK => self.first_number().saturating_add(self.reading_count() as u64).saturating_sub(1),
            _ => self.first_number(),
        }
    }

    /// All the numbers that it covers.
    pub fn numbers(&self) -> RangeInclusive<u64> {
        self.first_number()..=self.number()
    }

    /// The number that settles it: a pack's first, or a gap's last. Once the log has that, it holds this entry or never will.
    pub fn key_number(&self) -> u64 {
        u64::from_le_bytes(self.field(if self.is_gap() { SECOND_AT } else { FIRST_AT }))
    }

    /// Whether it may be appended when its sensor's last number is `last`.
    pub fn follows(&self, last: u64) -> bool {
        (self.first_number() - 1..self.key_number()).contains(&last)
    }

    /// Its hash as a leaf of the log.
    pub fn leaf(&self) -> Hash {
        merkle::leaf_hash(self.bytes())
    }

    /// The [`Entry::leaf`] of each, which is quicker than one by one.
    pub fn leaves(entries: &[Self]) -> Vec<Hash> {
        sha256::all(entries.iter().map(|entry| Message::new(0, [entry.bytes()])))
    }

    fn rows(&self) -> Rows<'_> {
        Rows::new(u64::from_le_bytes(self.field(SECOND_AT)), &self.payload_bytes()[HEADER_BYTES + 1..])
    }

    fn lone_measurements(&self) -> Vec<Measurement> {
        let (chunks, _) = self.payload_bytes()[HEADER_BYTES..].as_chunks::<MEASUREMENT_BYTES>();
        let measurements = chunks.iter().map(|&[kind, exponent, value @ ..]| Measurement {
            kind: Kind(kind),
            exponent: exponent.cast_signed(),
            value: i32::from_le_bytes(value),
        });
        measurements.collect()
    }

    fn body(&self, kind: u8) -> Option<&[u8]> {
        (self.bytes()[0] == kind).then(|| &self.bytes()[HEADER_BYTES..])
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.bytes()[at..].first_chunk().expect("an entry's length is checked when it is made")
    }
}

/// The start of an entry, up to its count or length.
pub(crate) fn header(kind: u8, writer: SensorId, first: u64, second: u64) -> Vec<u8> {
    [&[kind][..], &writer.0.to_le_bytes(), &first.to_le_bytes(), &second.to_le_bytes()].concat()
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
        (PACK, body) if body > SIGNATURE_BYTES && Entry::BODY_BYTES.contains(&body) => {
            Ok(HEADER_BYTES + body)
        }
        (SHEET, body) if body >= Sheet::BODY_BYTES_MIN && Entry::BODY_BYTES.contains(&body) => {
            Ok(HEADER_BYTES + body)
        }
        (PACK | SHEET, _) => Err(BAD_FRAME),
        (ORDER, body) => framed(SensorId::AUTHORITY, body),
        (MARK, ..mark::FIXED_BYTES) => Err(BAD_FRAME),
        (MARK | SKIPPABLE_MIN.., body) => framed(SensorId::LEDGER, body),
        _ => Err(Error::Entry("its kind is not one that this release can read")),
    }
}

/// A sensor's entry can be signed anew.
impl Signable for Entry {
    fn encode(&self) -> Result<Vec<u8>> {
        Ok(self.payload_bytes().to_vec())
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
        match (self.payloads().next(), self.mark()) {
            _ if self.is_pack() => write!(f, "Entry(pack of sensor {}, {:?})", self.sensor(), self.numbers()),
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
