//! What a decoder remembers. It is stored as a version and then in Borsh, so a change to any type in it needs a new
//! version. A test holds the bytes of this one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use super::counter::Counter;
use super::sdi12::Exchange;
use super::section::Section;
use super::table::Table;
use super::time::Trend;
use super::{Record, digest};
use crate::encode;

/// The most that [`Decoder::state`](super::Decoder::state) gives.
pub const STATE_BYTES_MAX: usize = 1152;
const VERSION: u8 = 1;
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
    pub(super) trend: Trend,
    pub(super) counters: BTreeMap<Kind, Counter>,
    pub(super) retained: Retained,
    /// A hash of each kind's name in SenML.
    pub(super) instruments: BTreeMap<Kind, u32>,
    /// How many cells the last row of a table had.
    pub(super) last_width: u32,
    /// It follows the rest, and is left out if it is the default.
    #[borsh(skip)]
    pub(super) section: Section,
}

impl State {
    pub(super) fn load(mut saved: &[u8], fingerprint: u64) -> Self {
        match <(u8, Self)>::deserialize(&mut saved) {
            Ok((VERSION, state)) if state.fingerprint == fingerprint => {
                Self { section: borsh::from_slice(saved).unwrap_or_default(), ..state }
            }
            _ => Self { fingerprint, ..Self::default() },
        }
    }

    pub(super) fn save(&self) -> Vec<u8> {
        let section = if self.section == Section::default() { Vec::new() } else { encode(&self.section) };
        [encode(&(VERSION, self)), section].concat()
    }

    pub(super) fn begin(&mut self) {
        self.lines_skipped = 0;
        self.is_after_return = false;
        self.table.begin();
        self.section = Section::default();
        self.exchange = Exchange::default();
        self.trend = Trend::default();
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
