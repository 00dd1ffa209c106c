//! What a decoder remembers. It is stored as a version and then in Borsh, so a change to any type in it needs a new
//! version. A test holds the bytes of this one. Fields that are `retired` only keep their places in those.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use rust_decimal::Decimal;
use tidewatch_proof::Kind;

use super::constants::Constants;
use super::counter::{Counter, Doubt, First, Pause};
use super::json_broken::Opening;
use super::only::Matches;
use super::oversize::Oversize;
use super::preamble::Preamble;
use super::sdi12::{Commands, Exchange};
use super::section::Section;
use super::sent_again::Seen;
use super::table::{Table, Titles};
use super::totals::History;
use super::{Record, digest};
use crate::encode;

/// The most that [`Decoder::state`](super::Decoder::state) gives.
pub const STATE_BYTES_MAX: usize = 3072;
const VERSION: u8 = 1;
const DAY_MS: u64 = 86_400_000;
/// Past this, the topic that has been silent longest is forgotten. A reading has half as many values.
const RETAINED_TOPICS_MAX: usize = 32;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    /// Of the declared fields, without which the rest means nothing.
    fingerprint: u64,
    pub(super) lines_skipped: u32,
    /// Whether the last of those ended in a carriage return, whose newline may yet come.
    pub(super) is_after_return: bool,
    pub(super) table: Table,
    pub(super) exchange: Exchange,
    retired_trend: (Option<i64>, i64, u64),
    pub(super) counters: BTreeMap<Kind, Counter>,
    pub(super) retained: Retained,
    /// A hash of each kind's name in SenML.
    pub(super) instruments: BTreeMap<Kind, u32>,
    /// How many cells the last row of a table had.
    pub(super) last_width: u32,
    #[borsh(skip)]
    pub(super) added: Added,
}

/// It follows the rest, without the zeros at its end. So it can gain fields with no new version, if their defaults are
/// all zeros.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Added {
    pub(super) section: Section,
    pub(super) matches: Matches,
    /// A hash of the form of the last labelled line that had rain.
    pub(super) rain_line: u32,
    pub(super) doubts: BTreeMap<Kind, Doubt>,
    pub(super) titles: Titles,
    /// The width of a comment among the rows that may have been a wider header.
    pub(super) wider_comment: u32,
    pub(super) commands: Commands,
    /// How far a JSON document has come that was refused at its fault.
    pub(super) broken: Option<Oversize>,
    pub(super) opening: Opening,
    /// What one step of each counter was worth.
    pub(super) counted_in: BTreeMap<Kind, f32>,
    /// The skipped lines at whose places an earlier input had words, one bit for each.
    pub(super) skipped_text: u64,
    pub(super) rain_pause: Option<Pause>,
    /// For the last few tables of a file that has several, a hash of what names each, and its last row's width.
    pub(super) widths: Vec<(u32, u32)>,
    retired_near_999: BTreeMap<(Kind, u8), bool>,
    /// Of each value, a hash of the declared unit if the input has named that. The number beside its kind is 0.
    /// Under 1 and 2 are hashes of a `scale` that has no unit, and of the first unit that the input has named for it.
    pub(super) had_known_unit: BTreeMap<(Kind, u8), u16>,
    retired_suffixes_and_total: (BTreeMap<Kind, u8>, Option<Decimal>),
    /// Hashes of the place in the input and of the topic from which the counters' totals came, or 0 if that is not known.
    pub(super) counted_from: [u32; 2],
    retired_overlap: bool,
    /// False if `matches` may be of an earlier release, which compared all numbers by their value.
    compares_names: bool,
    retired_last_in_range: BTreeMap<(Kind, u8), f32>,
    pub(super) histories: BTreeMap<Kind, History>,
    /// A hash of what the first row had in the fields of `series`.
    pub(super) series: Option<u32>,
    /// The header's columns that are like each of the names in `marks::TELLING`, one bit for each.
    pub(super) telling_columns: [u64; 4],
    /// A hash of the filter that is subscribed to. Then hashes of each kind with a place that has named its station, and of
    /// that name.
    pub(super) stations: (u32, Vec<(u32, u32)>),
    /// The units that a line of JSON has stated for the rows behind it.
    pub(super) head_units: BTreeMap<Kind, String>,
    /// The header's columns that name a station, and their labels.
    pub(super) naming_columns: Vec<(u16, u32)>,
    /// What the last TOA5 header has called its station.
    pub(super) toa5_station: String,
    pub(super) retired_frames: Vec<(u32, u32)>,
    /// The time and the total of the last row of rain, if that was no newer than its counter.
    pub(super) old_total: Option<(u64, Decimal)>,
    pub(super) preamble: Preamble,
    pub(super) constants: Constants,
    /// Hashes of the header's first names. A column that tells of a row's quality has 0.
    pub(super) column_labels: Vec<u16>,
    /// The last few rows that had a frame number, newest first.
    pub(super) frames: Vec<Seen>,
    /// The header's column that has that number.
    pub(super) frame_column: Option<u16>,
    /// A hash of the serial number in the last TOA5 header, or 0.
    pub(super) toa5_serial: u32,
    /// Hashes of each counter's kind with a place that names its instrument, and of the name that its last total had there.
    pub(super) counted_by: Vec<(u32, u32)>,
    /// The day since 1970 of the last dated row.
    last_day: u16,
    /// The times of two totals of rain that followed each other, and were too far apart for one clock.
    pub(super) clock_leap_ms: (u64, u64),
    #[borsh(skip)]
    pub(super) first_totals: BTreeMap<Kind, First>,
}

impl State {
    pub(super) fn load(mut saved: &[u8], fingerprint: u64) -> Self {
        match <(u8, Self)>::deserialize(&mut saved) {
            Ok((VERSION, state)) if state.fingerprint == fingerprint => {
                let mut padded = saved.chain(io::repeat(0).take(STATE_BYTES_MAX as u64));
                Self { added: Added::deserialize_reader(&mut padded).unwrap_or_default(), ..state }
            }
            _ => Self { fingerprint, ..Self::default() },
        }
    }

    /// So that an `only` which has matched under an earlier release, and no longer does, is reported.
    pub(super) fn forget_old_matches(&mut self) {
        if !std::mem::replace(&mut self.added.compares_names, true) {
            self.added.matches = Matches::default();
        }
    }

    pub(super) fn save(&self) -> Vec<u8> {
        let mut added = encode(&self.added);
        added.truncate(added.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        [encode(&(VERSION, self)), added].concat()
    }

    pub(super) fn take_counters(&mut self, other: Self) {
        (self.counters, self.added.doubts) = (other.counters, other.added.doubts);
        (self.added.counted_in, self.added.counted_from) = (other.added.counted_in, other.added.counted_from);
        (self.added.histories, self.added.counted_by) = (other.added.histories, other.added.counted_by);
        (self.added.clock_leap_ms, self.added.first_totals) =
            (other.added.clock_leap_ms, other.added.first_totals);
    }

    pub(super) fn note_date(&mut self, time_ms: Option<u64>) {
        self.added.last_day =
            time_ms.and_then(|it| (it / DAY_MS).try_into().ok()).unwrap_or(self.added.last_day);
    }

    pub(super) fn last_date_ms(&self) -> u64 {
        u64::from(self.added.last_day) * DAY_MS
    }

    /// The owner has named another source, so nothing holds that was learned of the last.
    pub(super) fn forget_instrument(&mut self, subscription: u32) {
        let added = &mut self.added;
        if added.stations.0 != 0 {
            added.frames.clear();
            self.instruments.clear();
        }
        added.had_known_unit.retain(|&(_, place), _| place == 0);
        added.stations = (subscription, Vec::new());
        (added.preamble, added.constants, added.series) = Default::default();
    }

    pub(super) fn begin(&mut self) {
        self.lines_skipped = 0;
        self.is_after_return = false;
        self.table.begin();
        self.added.section = Section::default();
        self.added.titles.begin_input();
        self.added.preamble.begin_input();
        self.added.constants.begin_input();
        self.added.broken = None;
        self.added.old_total = None;
        self.added.head_units.clear();
        self.added.matches.begin();
        self.added.commands = Commands::default();
        self.exchange = Exchange::default();
    }
}

/// Hashes of each topic and of its last retained message that had no time, oldest first.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Retained(Vec<(u32, u32)>);

impl Retained {
    pub(super) fn has(&self, record: &Record<'_>) -> bool {
        Self::mark(record).is_some_and(|mark| self.0.contains(&mark))
    }

    pub(super) fn note(&mut self, record: &Record<'_>) {
        let Some(mark) = Self::mark(record) else { return };
        self.0.retain(|other| other.0 != mark.0);
        if self.0.len() >= RETAINED_TOPICS_MAX {
            self.0.remove(0);
        }
        self.0.push(mark);
    }

    fn mark(record: &Record<'_>) -> Option<(u32, u32)> {
        let topic = record.topic.filter(|_| record.is_retained)?;
        Some((digest(&[topic.as_bytes()]) as u32, digest(&[record.bytes]) as u32))
    }
}
