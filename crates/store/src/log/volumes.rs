//! The log's files, as checksummed frames of entries and cells of the index, and the list of damage.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewatch_proof::{Entry, Hash, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Floor;
use super::checkpoint::Checkpoint;
use super::layout::{Cell, Part};
use super::piece::{Piece, Place};
use super::tables::{ROW_SENSORS, Table, Tables};
use crate::checksum::{CHECKSUM_BYTES, Salt};
use crate::files::{File, Files};
use crate::geometry::Geometry;
use crate::job::Operations;

const OPEN_FILES_MAX: usize = 32;
/// Further damaged pieces are forgotten, and found again by a read or the scrub.
const DAMAGED_PIECES_MAX: usize = 1024;
/// A frame is the length of a piece's entries, the entries, and a checksum.
const LENGTH_BYTES: usize = 4;

#[derive(Debug)]
pub(super) struct Volumes {
    pub(super) files: Files,
    pub(super) geometry: Geometry,
    pub(super) tables: Tables,
    pub(super) counters: Counters,
    salt: Salt,
    floor: Mutex<Arc<Floor>>,
    /// The last opened is at the back.
    open_files: Mutex<VecDeque<((Part, u64), File)>>,
    damaged: Mutex<BTreeSet<u64>>,
}

/// Counts since the store was opened, but for `scrub_next`, which checkpoints carry over.
#[derive(Debug, Default)]
pub(super) struct Counters {
    pub(super) logged_bytes: AtomicU64,
    pub(super) mended_pieces: AtomicU64,
    pub(super) rebuilt_cells: AtomicU64,
    pub(super) scrubbed_pieces: AtomicU64,
    pub(super) scrub_next: AtomicU64,
}

/// Stretches of the files that were read in one call each, for a reader that needs many cells or frames of them.
#[derive(Debug, Default)]
pub(super) struct ReadAhead(Vec<Stretch>);

#[derive(Debug)]
struct Stretch {
    file: (Part, u64),
    start: u64,
    bytes: Vec<u8>,
}

/// A stored piece that passed its checksum.
#[derive(Debug)]
pub(super) struct Frame {
    wrapped: Vec<u8>,
    pub(super) end: u64,
}

impl Volumes {
    pub(super) fn new(files: &Files, network: &Hash, checkpoint: &Checkpoint, usual: Geometry) -> Self {
        let geometry = checkpoint.geometry(usual);
        Self {
            files: files.clone(),
            geometry,
            tables: Tables::new(geometry, &checkpoint.table_starts),
            counters: Counters::default(),
            salt: Salt::new(network),
            floor: Mutex::new(Arc::new(checkpoint.floor.clone())),
            open_files: Mutex::default(),
            damaged: Mutex::default(),
        }
    }

    pub(super) fn floor(&self) -> Arc<Floor> {
        Arc::clone(&self.floor.lock())
    }

    pub(super) fn set_floor(&self, floor: Arc<Floor>) {
        let mut damaged = self.damaged.lock();
        damaged.retain(|&piece| piece >= floor.piece);
        *self.floor.lock() = floor;
    }

    /// A file that has been removed takes its room for as long as it is open.
    pub(super) fn close_below(&self, volume: u64) {
        // The last close of a large file is slow, so it happens outside the lock.
        let mut open_files = self.open_files.lock();
        let (closed, kept): (VecDeque<_>, _) = open_files.drain(..).partition(|((_, of), _)| *of < volume);
        *open_files = kept;
        drop((open_files, closed));
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = Part> + use<> {
        [Part::Entries, Part::Index, Part::Roots, Part::States]
            .into_iter()
            .chain((1..self.tables.all().len()).map(Part::Table))
    }

    /// For a check that reads piece after piece. The page cache would hide rot for as long as a volume fits in it, so
    /// that is dropped at the volume's first piece.
    pub(super) fn begin_to_check(&self, piece: u64) {
        if self.geometry.starts_volume(piece) || piece == self.floor().piece {
            for file in self.parts().filter_map(|part| self.existing(part, self.geometry.volume_of(piece))) {
                _ = file.drop_cache();
            }
        }
    }

    /// If this fails, the reads that it should have served go to the disk, and so find out what is damaged.
    pub(super) fn read_ahead(&self, ahead: &mut ReadAhead, file: (Part, u64), range: Range<u64>) {
        let bytes = self.read(ahead, file, range.start, range.end.saturating_sub(range.start) as usize);
        ahead.0.extend(bytes.map(|bytes| Stretch { file, start: range.start, bytes }));
    }

    pub(super) fn read_frame(&self, ahead: &ReadAhead, piece: u64, start: u64) -> Option<Frame> {
        let file = (Part::Entries, self.geometry.volume_of(piece));
        let length = borsh::from_slice::<u32>(&self.read(ahead, file, start, LENGTH_BYTES)?).ok()? as usize;
        if length > PIECE_ENTRIES as usize * Entry::BYTES_MAX {
            return None;
        }
        let wrapped = self.read(ahead, file, start + LENGTH_BYTES as u64, length + CHECKSUM_BYTES)?;
        self.salt.at(piece).check(&wrapped)?;
        Some(Frame { end: start + (LENGTH_BYTES + wrapped.len()) as u64, wrapped })
    }

    /// Writes a full piece at `start`, and its summary.
    pub(super) fn write_piece(&self, number: u64, start: u64, piece: &Piece) -> io::Result<()> {
        let body = piece.entries().iter().map(Entry::bytes).collect::<Vec<_>>().concat();
        let mut frame = (body.len() as u32).to_le_bytes().to_vec();
        self.salt.at(number).wrap(&body, &mut frame);
        self.write(Part::Entries, self.geometry.volume_of(number), start, &frame)?;
        self.write_summary(number, start, piece)
    }

    pub(super) fn write_summary(&self, number: u64, start: u64, piece: &Piece) -> io::Result<()> {
        let summary = piece.summary(start..start + Frame::bytes(piece.entries()));
        self.write_cells(self.geometry.place_cell(number), &[Place::from(&summary)])?;
        self.write_cells(self.geometry.summary_cell(number), &[summary])
    }

    pub(super) fn is_intact(&self, cell: Cell) -> bool {
        self.read_cell::<()>(&ReadAhead::default(), cell).is_some()
    }

    /// The value at the front of a cell, if the cell is intact.
    pub(super) fn read_cell<T: BorshDeserialize>(&self, ahead: &ReadAhead, cell: Cell) -> Option<T> {
        let wrapped = self.read(ahead, (cell.part, cell.volume), cell.offset, cell.bytes as usize)?;
        T::deserialize(&mut self.cell_salt(cell).check(&wrapped)?).ok()
    }

    /// Writes cells that lie one after another, from `first` on.
    pub(super) fn write_cells<T: BorshSerialize>(&self, first: Cell, values: &[T]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for value in values {
            let cell = Cell { offset: first.offset + bytes.len() as u64, ..first };
            self.cell_salt(cell).wrap(&borsh::to_vec(value)?, &mut bytes);
        }
        self.write(first.part, first.volume, first.offset, &bytes)
    }

    /// Writes the last numbers of a table's sensors as of the end of `span`.
    pub(super) fn write_table(&self, table: &Table, span: u64, numbers: &[u64]) -> io::Result<()> {
        let row = |numbers: &[u64]| std::array::from_fn(|place| numbers.get(place).copied().unwrap_or(0));
        let rows: Vec<[u64; ROW_SENSORS]> = numbers.chunks(ROW_SENSORS).map(row).collect();
        self.write_cells(self.geometry.row_cell(table, span, 0), &rows)
    }

    pub(super) fn sync_volume(&self, volume: u64, job: &mut Operations) {
        let is_synced = |part| !matches!(part, Part::Roots | Part::States);
        for part in self.parts().filter(|&part| is_synced(part) && !self.is_dropped(volume)) {
            let unopened = || self.files.create_later(&part.file_name(volume));
            job.sync(&self.opened(part, volume).unwrap_or_else(unopened));
        }
    }

    /// Keeps the lowest, since mending a piece may be what shows where the next one starts.
    pub(super) fn report_damage(&self, piece: u64) {
        let mut damaged = self.damaged.lock();
        damaged.extend(Some(piece).filter(|&piece| piece >= self.floor().piece));
        if damaged.len() > DAMAGED_PIECES_MAX {
            damaged.pop_last();
        }
    }

    pub(super) fn report_mended(&self, piece: u64) {
        self.damaged.lock().remove(&piece);
        self.counters.mended_pieces.fetch_add(1, Relaxed);
    }

    pub(super) fn first_damaged(&self, from: u64) -> Option<u64> {
        self.damaged.lock().range(from..).next().copied()
    }

    pub(super) fn damaged_pieces(&self) -> u64 {
        self.damaged.lock().len() as u64
    }

    fn read(&self, ahead: &ReadAhead, file: (Part, u64), offset: u64, length: usize) -> Option<Vec<u8>> {
        let held = ahead.0.iter().filter(|stretch| stretch.file == file).find_map(|stretch| {
            stretch.bytes.get(offset.checked_sub(stretch.start)? as usize..)?.get(..length)
        });
        held.map(<[u8]>::to_vec).or_else(|| self.existing(file.0, file.1)?.read(offset, length))
    }

    fn cell_salt(&self, cell: Cell) -> Salt {
        self.salt.at(cell.volume).at(cell.offset)
    }

    fn existing(&self, part: Part, volume: u64) -> Option<File> {
        self.file(part, volume, |name| self.files.open(name).ok().flatten().ok_or(())).ok()
    }

    /// A repair that began before the floor rose must not bring a file back.
    fn write(&self, part: Part, volume: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_dropped(volume) {
            return Ok(());
        }
        self.file(part, volume, |name| self.files.create(name))?.write(offset, bytes)
    }

    fn is_dropped(&self, volume: u64) -> bool {
        volume < self.geometry.volume_of(self.floor().piece)
    }

    fn opened(&self, part: Part, volume: u64) -> Option<File> {
        self.open_files.lock().iter().rfind(|(key, _)| *key == (part, volume)).map(|(_, file)| file.clone())
    }

    fn file<E>(
        &self,
        part: Part,
        volume: u64,
        open: impl FnOnce(&str) -> Result<File, E>,
    ) -> Result<File, E> {
        if let Some(file) = self.opened(part, volume) {
            return Ok(file);
        }
        let file = open(&part.file_name(volume))?.replaceable();
        let mut open_files = self.open_files.lock();
        if open_files.len() == OPEN_FILES_MAX {
            open_files.pop_front();
        }
        open_files.push_back(((part, volume), file.clone()));
        Ok(file)
    }
}

impl Frame {
    /// The length of the frame that holds these entries.
    pub(super) fn bytes(entries: &[Entry]) -> u64 {
        (LENGTH_BYTES + entries.iter().map(|entry| entry.bytes().len()).sum::<usize>() + CHECKSUM_BYTES)
            as u64
    }

    /// The entries of the wanted writers, with their indices if the piece's first has `start`.
    pub(super) fn skim(&self, start: u64, is_wanted: impl Fn(SensorId) -> bool) -> Option<Vec<(u64, Entry)>> {
        let (mut rest, mut found) = (&self.wrapped[..], Vec::new());
        for index in start..start + PIECE_ENTRIES {
            let (writer, length) = Entry::skim(rest)?;
            let bytes = rest.split_off(..length)?;
            if is_wanted(writer) {
                found.push((index, Entry::parse(bytes).ok()?));
            }
        }
        Some(found)
    }

    pub(super) fn entries(&self) -> Option<Vec<Entry>> {
        let entries = Entry::parse_run(&self.wrapped[..self.wrapped.len() - CHECKSUM_BYTES]).ok()?;
        (entries.len() as u64 == PIECE_ENTRIES).then_some(entries)
    }
}
