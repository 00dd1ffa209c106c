//! What has been read from a pipe, socket or port, until it is stored.
//!
//! No store can commit together with a `read`. So the kernel reads straight into this file, through a mapping, and no
//! kill falls in between. Reads are counted, and the store keeps the count, so the next start knows which to deliver
//! again. Usually the file holds one read, and is never synced. While the store takes nothing, more line up behind it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::io::Errno;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

use super::cursor::{boot, input_id};
use crate::annex::Annex;
use crate::arrival::{Age, Arrival};
use crate::{digest, encode, insist};

const FILE: &str = "intake";
/// A label takes this much, and each read begins at a multiple of it, so that no label spans two pages.
const LABEL_BYTES: usize = 64;
const PAGE_BYTES: usize = 4096;
/// The longest read that shares one page with its label and the blanks behind it.
pub(super) const PAGE_READ_BYTES: usize = PAGE_BYTES - 2 * LABEL_BYTES;
const MAGIC: [u8; 4] = *b"twi1";
/// Flags in the byte of a label's joint, for bytes that were not live.
const WAITED: u8 = 0x80;
const STORED: u8 = 0x20;
/// Earlier releases set this one if four more bytes followed.
const HAS_MORE: u8 = 0x40;
/// What stands where a read is about to go. No text in UTF-8 has it, so after a kill it shows where the read ended.
const BLANK: u8 = 0xff;
/// What is taken in advance. Half of it is kept for what a pipe holds at a stop.
const ROOM_BYTES: u64 = 256 << 10;
/// The most that lines up on the disk, and again in shared memory.
const BYTES_MAX: u64 = 32 << 20;

#[derive(Clone)]
pub(super) struct Intake {
    spool: u64,
    pub(super) path: PathBuf,
    /// How far the file, and the annex, hold reads that may not be stored.
    used_bytes: [u64; 2],
    has_room: bool,
}

/// All that is needed to decode a read again.
#[derive(Debug, Clone, Copy)]
pub(super) struct About {
    /// How many reads came before it.
    pub(super) serial: u64,
    pub(super) input: u64,
    pub(super) declaration: u64,
    pub(super) arrival: Arrival,
    pub(super) joint: Joint,
}

impl BorshSerialize for About {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let age = match self.arrival.age {
            Age::Live => 0,
            Age::Waited => WAITED,
            Age::Stored | Age::Sorted => STORED,
        };
        (self.serial, self.input, self.declaration, self.arrival.time_ms, self.joint as u8 | age)
            .serialize(writer)
    }
}

impl BorshDeserialize for About {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (serial, input, declaration, time_ms, flags) = <(_, _, _, _, u8)>::deserialize_reader(reader)?;
        if flags & HAS_MORE != 0 {
            u32::deserialize_reader(reader)?;
        }
        let age = match flags & (WAITED | STORED) {
            0 => Age::Live,
            WAITED => Age::Waited,
            _ => Age::Stored,
        };
        let joint = borsh::from_slice(&[flags & !(WAITED | STORED | HAS_MORE)])?;
        Ok(Self { serial, input, declaration, arrival: Arrival { time_ms, age }, joint })
    }
}

/// What lies between a read and the one before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Joint {
    Nothing,
    /// A named pipe was opened, which may have lost what it held.
    PipeOpened,
    /// A port was opened, and was silent for a while.
    PortOpened,
    /// A port's bytes are missing, up to what may be the middle of a row.
    WithinRow,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Extent {
    /// It is being read, in this run of the kernel.
    Open {
        boot: u64,
    },
    Closed {
        length: u32,
        checksum: u64,
    },
}

pub(super) struct Read {
    pub(super) about: About,
    /// None at the end of the input.
    pub(super) bytes: Vec<u8>,
    /// Whether a power cut or the disk may have changed them.
    pub(super) is_damaged: bool,
}

/// Room for one read.
pub(super) struct Slot {
    area: usize,
    file: File,
    mapping: Mapping,
}

impl Intake {
    /// With the reads from `stored` on, and an error if the file cannot be read.
    pub(super) fn open(folder: &Path, spool: u64, stored: u64) -> (Self, Vec<Read>, io::Result<()>) {
        let mut intake = Self { spool, path: folder.join(FILE), used_bytes: [0; 2], has_room: false };
        let (own, outcome) = match insist(|| read_in_pages(&intake.path, Err)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => (Vec::new(), Err(error)),
            own => (own.unwrap_or_default(), Ok(())),
        };
        let mut reads = BTreeMap::new();
        for (area, bytes) in [own, intake.annex().read().unwrap_or_default()].iter().enumerate() {
            let (found, end) = intake.reads_in(bytes, stored);
            intake.used_bytes[area] = end as u64;
            reads.extend(found);
        }
        (intake, reads.into_values().collect(), outcome)
    }

    /// The best copy of each read from `stored` on in a file's bytes, and where the last ends.
    pub(super) fn reads_in(&self, bytes: &[u8], stored: u64) -> (BTreeMap<u64, Read>, usize) {
        let (mut reads, mut end) = (BTreeMap::<u64, Read>::new(), 0);
        for at in (0..bytes.len()).step_by(LABEL_BYTES) {
            let Some(read) = self.parse(&bytes[at..]).filter(|read| read.about.serial >= stored) else {
                continue;
            };
            end = at + room_of(read.bytes.len() + 1);
            if reads.get(&read.about.serial).is_none_or(|other| other.is_damaged) {
                reads.insert(read.about.serial, read);
            }
        }
        (reads, end)
    }

    /// Takes room while there is some, but no more than an eighth of it. It tells whether that was all that it wants.
    fn take_room(&self) -> io::Result<bool> {
        let file = self.file(0)?;
        let (disk, size) = (rustix::fs::fstatvfs(&file)?, file.metadata()?.len());
        let share =
            if disk.f_blocks == 0 { ROOM_BYTES } else { disk.f_bavail.saturating_mul(disk.f_frsize) / 8 };
        blank(&file, size..share.min(ROOM_BYTES))?;
        Ok(share.max(size) >= ROOM_BYTES)
    }

    pub(super) fn is_used(&self) -> bool {
        self.used_bytes != [0; 2]
    }

    /// Whether [`Self::rewind`] has nothing to do.
    pub(super) fn is_rewound(&self) -> bool {
        !self.is_used() && self.has_room
    }

    /// Once all its reads are stored.
    pub(super) fn rewind(&mut self) {
        let [own, annexed] = std::mem::take(&mut self.used_bytes);
        if own > ROOM_BYTES / 2 {
            self.file(0).and_then(|file| file.set_len(ROOM_BYTES.min(file.metadata()?.len()))).ok();
        }
        if annexed > 0 && self.claim().and_then(|claim| claim.remove()).is_ok() {
            self.annex().remove().ok();
        }
        if !self.has_room {
            self.has_room = self.take_room().unwrap_or(false);
        }
    }

    /// Finds room for a read of up to `length` bytes. Only one that `cannot_wait` gets the last of it.
    pub(super) fn slot(&self, length: usize, cannot_wait: bool) -> Option<Slot> {
        let takes_all = cannot_wait || !self.is_used();
        let prepare = |area: usize| {
            let (file, at) = (self.file(area)?, self.used_bytes[area]);
            let end = at + room_of(length + 1) as u64;
            if end > BYTES_MAX {
                return Err(io::ErrorKind::StorageFull.into());
            }
            if !takes_all {
                blank(&file, file.metadata()?.len()..end + ROOM_BYTES / 2)?;
            }
            blank(&file, at..end)?;
            io::Result::Ok(Slot {
                area,
                mapping: Mapping::new(&file, at + LABEL_BYTES as u64, length)?,
                file,
            })
        };
        prepare(0).ok().or_else(|| takes_all.then(|| prepare(1).ok())?)
    }

    /// Reads from `input` into the slot.
    pub(super) fn fill(
        &mut self,
        Slot { area, file, mut mapping }: Slot,
        input: &File,
        about: About,
    ) -> io::Result<Read> {
        let at = self.used_bytes[area];
        file.write_all_at(&self.label(&about, &Extent::Open { boot: input_id(boot()) }), at)?;
        let mut bytes = vec![0; mapping.read(input)?];
        file.read_exact_at(&mut bytes, at + LABEL_BYTES as u64)?;
        let extent = Extent::Closed { length: bytes.len() as u32, checksum: digest(&[&bytes]) };
        let (mut copy, room) = (self.label(&about, &extent), room_of(bytes.len() + 1));
        file.write_all_at(&copy, at).ok();
        self.used_bytes[area] += room as u64;
        // Several rows are written twice, so that one rotten byte cannot cost them all.
        if area == 0 && lines_in(&bytes) > 1 {
            copy.resize(LABEL_BYTES, BLANK);
            copy.extend(&bytes);
            copy.resize(room, BLANK);
            let mut pages = copy.chunks(PAGE_BYTES).zip((self.used_bytes[0]..).step_by(PAGE_BYTES));
            if pages.all(|(page, at)| file.write_all_at(page, at).is_ok()) {
                self.used_bytes[0] += room as u64;
            }
        }
        Ok(Read { about, bytes, is_damaged: false })
    }

    /// What makes its reads survive a power cut. It may hang, so it is for another thread to call.
    pub(super) fn syncer(&self) -> impl FnOnce() + Send + use<> {
        let path = self.path.clone();
        move || {
            for path in [&path, &path.with_file_name(".")] {
                File::open(path).and_then(|file| file.sync_data()).ok();
            }
        }
    }

    fn label(&self, about: &About, extent: &Extent) -> Vec<u8> {
        self.sealed(&encode(&(about, extent)))
    }

    fn sealed(&self, fields: &[u8]) -> Vec<u8> {
        let checksum = digest(&[&[&self.spool.to_le_bytes(), fields].concat()]);
        [&MAGIC, fields, &checksum.to_le_bytes()].concat()
    }

    fn parse(&self, bytes: &[u8]) -> Option<Read> {
        let mut behind = bytes.strip_prefix(&MAGIC)?;
        let (about, extent) = <(About, Extent)>::deserialize(&mut behind).ok()?;
        let label = self.sealed(&bytes[MAGIC.len()..bytes.len() - behind.len()]);
        let rest = bytes.get(LABEL_BYTES..).filter(|_| bytes.starts_with(&label))?;
        let (bytes, is_sound) = match extent {
            Extent::Closed { length, checksum } => {
                let bytes = &rest[..rest.len().min(length as usize)];
                (bytes, digest(&[bytes]) == checksum)
            }
            Extent::Open { boot: then } => {
                // Noise on a line may hold blanks too, but hardly a label's length of them.
                let is_end =
                    |part: &&[u8]| part.iter().all(|&byte| byte == BLANK) || part.starts_with(&MAGIC);
                let room = rest.chunks(LABEL_BYTES).take_while(|part| !is_end(part)).map(<[u8]>::len).sum();
                (&rest[..=rest[..room].iter().rposition(|&byte| byte != BLANK)?], then == input_id(boot()))
            }
        };
        Some(Read { about, bytes: bytes.to_vec(), is_damaged: !is_sound })
    }

    fn file(&self, area: usize) -> io::Result<File> {
        match area {
            0 => File::options().read(true).write(true).create(true).truncate(false).open(&self.path),
            _ => self.claim()?.create().and_then(|_| self.annex().create()),
        }
    }

    /// An empty file that shows which folder has written the annex. A copy of the spool must leave it to the original.
    fn claim(&self) -> io::Result<Annex> {
        let folder = self.path.with_file_name(".").metadata()?;
        Ok(Annex::of(self.spool, &format!("{FILE}-{}-{}", folder.dev(), folder.ino())))
    }

    fn annex(&self) -> Annex {
        Annex::of(self.spool, FILE)
    }
}

/// How many lines have been read into the intake in `folder`, and are not stored.
pub(crate) fn count_lines(folder: &Path, spool: u64, stored: u64) -> u64 {
    let bytes = Vec::from_iter(Intake::open(folder, spool, stored).1.into_iter().flat_map(|read| read.bytes));
    lines_in(&bytes)
}

/// How many reads there have been, with those in the intake in `folder` that are not stored.
pub(crate) fn count_reads(folder: &Path, spool: u64, stored: u64) -> u64 {
    Intake::open(folder, spool, stored).1.last().map_or(stored, |read| read.about.serial + 1)
}

fn lines_in(bytes: &[u8]) -> u64 {
    let is_end = |byte| matches!(byte, b'\n' | b'\r');
    bytes.windows(2).filter(|pair| !is_end(pair[0]) && is_end(pair[1])).count() as u64
}

/// Linux caches a long write as one piece, and writes all of that back once a mapping has touched a byte of it.
fn blank(file: &File, bytes: std::ops::Range<u64>) -> io::Result<()> {
    let page =
        |at: u64| file.write_all_at(&[BLANK; PAGE_BYTES][..PAGE_BYTES.min((bytes.end - at) as usize)], at);
    bytes.clone().step_by(PAGE_BYTES).try_for_each(page)
}

/// So it does with what it reads ahead. A page that cannot be read gives zeros, if `on_error` allows that.
pub(super) fn read_in_pages(
    path: &Path,
    mut on_error: impl FnMut(io::Error) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random).ok();
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (page, at) in bytes.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
        file.read_exact_at(page, at).or_else(&mut on_error)?;
    }
    Ok(bytes)
}

/// Of a label and so many bytes.
fn room_of(length: usize) -> usize {
    LABEL_BYTES + length.next_multiple_of(LABEL_BYTES)
}

/// Some bytes of a file, mapped into memory. Only the kernel touches them, so a bad sector or a full disk gives an
/// error, and never a signal.
struct Mapping {
    address: usize,
    /// From the start of the first page to the wanted bytes, and to their end.
    wanted: std::ops::Range<usize>,
}

#[expect(unsafe_code, reason = "no other system call moves a port's bytes into a file in one step")]
impl Mapping {
    fn new(file: &File, at: u64, length: usize) -> io::Result<Self> {
        let before = at as usize % rustix::param::page_size();
        let (access, end) = (ProtFlags::READ | ProtFlags::WRITE, before + length);
        // SAFETY: The kernel chooses the address, so the mapping replaces no other.
        let start =
            unsafe { mmap(std::ptr::null_mut(), end, access, MapFlags::SHARED, file, at - before as u64)? };
        let mapping = Self { address: start.expose_provenance(), wanted: before..end };
        // A port's bytes would be lost if a page failed during the read. Linux before 5.14 cannot be asked.
        // SAFETY: This advice changes no contents, and the range is the mapping's own.
        match unsafe { madvise(start, end, Advice::LinuxPopulateWrite) } {
            Ok(()) | Err(Errno::INVAL) => Ok(mapping),
            Err(error) => Err(error.into()),
        }
    }

    fn read(&mut self, input: &File) -> io::Result<usize> {
        let start =
            std::ptr::with_exposed_provenance_mut::<MaybeUninit<u8>>(self.address + self.wanted.start);
        // SAFETY: These bytes are in the mapping, which lasts as long as `self`, and that is borrowed. The slice claims
        // nothing of its contents, and goes to the kernel alone.
        let bytes = unsafe { std::slice::from_raw_parts_mut(start, self.wanted.len()) };
        Ok(rustix::io::read(input, bytes)?.0.len())
    }
}

#[expect(unsafe_code, reason = "the mapping is made by hand")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: The mapping is this value's own, and no slice of it outlasts `read`.
        unsafe { munmap(std::ptr::with_exposed_provenance_mut(self.address), self.wanted.end) }.ok();
    }
}
