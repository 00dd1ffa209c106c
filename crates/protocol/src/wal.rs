//! The write-ahead log: records on their way to the journal, and the rule for when it is synced.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Head, Round};

use crate::Journal;
use crate::message::encode;
use crate::rejoin::Memory;
use crate::vertex::Vertex;
use crate::vote::{Choice, Lanes, Slot, Stage, Sum};

/// What the journal holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// A vote of this node's, which it must never contradict.
    Vote(Stage, Slot, Choice),
    /// A vertex that it has checked.
    Vertex(Vertex),
    /// A certificate that it has checked.
    Certificate(Sum),
    /// How much of its past this journal can speak for.
    Memory(Memory),
    /// The lanes that a sealed round kept. They may only have been foreseen, so the rule alone would not tell.
    Kept(Round, Lanes),
    /// The head that this node has voted to seal for a round.
    Head(Head),
}

/// Records that have not been written yet.
#[derive(Default)]
pub(crate) struct Wal {
    records: Vec<(Round, Vec<u8>)>,
    /// Whether the journal holds a vote, or a claim about its own past, that has not been synced.
    unsynced: bool,
    promised: bool,
}

impl Wal {
    /// Journals a record until `round` is pruned.
    pub(crate) fn record(&mut self, round: Round, record: &Record) {
        self.unsynced |= matches!(record, Record::Vote(..) | Record::Head(_) | Record::Memory(_));
        self.records.push((round, encode(record)));
    }

    /// Makes the next write sync every vote so far, with all that was recorded before it.
    pub(crate) fn promise(&mut self) {
        self.promised = true;
    }

    /// Writes the records, and syncs them if a promise rests on them. Returns whether it synced.
    pub(crate) fn write(&mut self, journal: &mut dyn Journal) -> io::Result<bool> {
        for (round, record) in self.records.drain(..) {
            journal.record(round, &record)?;
        }
        let must_sync = self.promised && self.unsynced;
        if must_sync {
            journal.sync()?;
            self.unsynced = false;
        }
        self.promised = false;
        Ok(must_sync)
    }
}
