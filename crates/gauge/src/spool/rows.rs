//! Rows as they are stored, and the pages that hold them.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Kind, Measurement, Reading};

use super::mirror::{Draft, Mirror};
use super::page::{Link, PAGE_BYTES};
use crate::decode::{Row, Sample};

/// Flags in a row's count of values. The second says that its kinds are those of the row before it, and are left out.
const DATED: u8 = 0x80;
const SAME_KINDS: u8 = 0x40;
/// The row may be another station's. Why is not stored.
const DOUBTED: u8 = 0x20;

/// One with no values stands for readings that are known to be missing, and is signed as a gap.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Stored(pub(super) Row);

/// What the index says of a page of rows.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Leaf {
    pub(super) link: Link,
    /// Empty if the page was put together from logged rows, only so that they are known if they come again.
    pub(super) rows: Range<u64>,
    /// The times of its dated rows.
    pub(super) dated: Option<Span>,
}

/// Times in milliseconds since 1970, with both ends included.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Span {
    pub(super) first: u64,
    pub(super) last: u64,
}

impl Span {
    /// The least that holds `span` and all `times`.
    pub(super) fn widen(span: Option<Self>, times: impl IntoIterator<Item = u64>) -> Option<Self> {
        times.into_iter().fold(span, |span, time| {
            let Self { first, last } = span.unwrap_or(Self { first: time, last: time });
            Some(Self { first: first.min(time), last: last.max(time) })
        })
    }

    pub(super) fn contains(self, time: u64) -> bool {
        (self.first..=self.last).contains(&time)
    }
}

impl Stored {
    pub(super) const GAP: Self = Self(Row::new(Sample { time_ms: 0, measurements: Vec::new() }, false));
    /// Unlike that, it needs no gap if the log turns out to have its number.
    pub(super) const SIGNED_AND_LOST: Self =
        Self(Row::new(Sample { time_ms: 1, measurements: Vec::new() }, false));

    /// The time that it brought with it.
    pub(super) fn date(&self) -> Option<u64> {
        self.0.is_dated.then_some(self.0.sample.time_ms)
    }

    pub(super) fn is_import(&self) -> bool {
        self.0.sample.measurements.last() == Some(&Reading::IMPORT)
    }

    /// Without the word that marks an import.
    pub(super) fn values(&self) -> impl Iterator<Item = Measurement> {
        self.0.sample.measurements.iter().copied().filter(|it| *it != Reading::IMPORT)
    }

    fn kinds(&self) -> impl Iterator<Item = Kind> {
        self.0.sample.measurements.iter().map(|it| it.kind)
    }

    fn encode(&self, before: Option<&Self>) -> Vec<u8> {
        let Sample { time_ms, measurements } = &self.0.sample;
        let is_same = before.is_some_and(|before| before.kinds().eq(self.kinds()));
        let flags = (u8::from(self.0.is_dated) * DATED)
            | (u8::from(is_same) * SAME_KINDS)
            | (u8::from(self.0.doubt.is_some()) * DOUBTED);
        let mut bytes = Vec::from(time_ms.to_le_bytes());
        bytes.push(measurements.len() as u8 | flags);
        bytes.extend(self.kinds().filter(|_| !is_same).map(|kind| kind.0));
        for it in measurements {
            bytes.push(it.exponent.cast_unsigned());
            bytes.extend(it.value.to_le_bytes());
        }
        bytes
    }

    fn decode(reader: &mut impl io::Read, before: Option<&Self>) -> io::Result<Self> {
        let (time_ms, flags) = <(u64, u8)>::deserialize_reader(reader)?;
        let mut kinds = vec![0; usize::from(flags & !(DATED | SAME_KINDS | DOUBTED))];
        match before.filter(|_| flags & SAME_KINDS != 0) {
            Some(before) => kinds = before.kinds().map(|kind| kind.0).collect(),
            None => reader.read_exact(&mut kinds)?,
        }
        let measurement = |kind| {
            let (exponent, value) = BorshDeserialize::deserialize_reader(reader)?;
            Ok(Measurement { kind: Kind(kind), exponent, value })
        };
        let measurements = kinds.into_iter().map(measurement).collect::<io::Result<_>>()?;
        let doubt = (flags & DOUBTED != 0).then(String::new);
        Ok(Self(Row { doubt, ..Row::new(Sample { time_ms, measurements }, flags & DATED != 0) }))
    }
}

impl Leaf {
    /// Puts rows into as few pages as hold them. The first is the spool's row `first`, if they are still counted.
    pub(super) fn put_all(draft: &mut Draft<'_>, rows: &[Stored], mut first: Option<u64>) -> Vec<Self> {
        let put = |page: &[Stored]| {
            let rows = first.map_or(0..0, |first| first..first + page.len() as u64);
            first = first.and(Some(rows.end));
            Self {
                link: draft.put(&encode_rows(page)),
                rows,
                dated: Span::widen(None, page.iter().filter_map(Stored::date)),
            }
        };
        paged(rows).map(put).collect()
    }

    /// `None` if it is damaged in both files.
    pub(super) fn read(&self, mirror: &Mirror) -> io::Result<Option<Vec<Stored>>> {
        mirror.read(self.link)?.map(|page| read_rows(&mut &page[..])).transpose()
    }
}

pub(super) fn paged(mut rows: &[Stored]) -> impl Iterator<Item = &[Stored]> {
    std::iter::from_fn(move || {
        let mut bytes = size_of::<u32>();
        let fits = |row: &Vec<u8>| {
            bytes += row.len();
            bytes <= PAGE_BYTES
        };
        let count = encode_each(rows).take_while(fits).count();
        rows.split_off(..count).filter(|page| !page.is_empty())
    })
}

pub(super) fn write_rows(rows: &[Stored], writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(&encode_rows(rows))
}

pub(super) fn read_rows(reader: &mut impl io::Read) -> io::Result<Vec<Stored>> {
    let mut rows = Vec::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        rows.push(Stored::decode(reader, rows.last())?);
    }
    Ok(rows)
}

fn encode_rows(rows: &[Stored]) -> Vec<u8> {
    (rows.len() as u32).to_le_bytes().into_iter().chain(encode_each(rows).flatten()).collect()
}

fn encode_each(rows: &[Stored]) -> impl Iterator<Item = Vec<u8>> {
    rows.iter().enumerate().map(|(at, row)| row.encode(rows[..at].last()))
}
