//! What an earlier release's spool holds, in the order in which it would have been logged. Reading changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde::de::IgnoredAny;
use tidewatch_proof::{Entry, Hash, Kind, Measurement, SensorId};

use super::bookmark;
use super::files::{Files, first_number, lines, records};
use super::origin::{Key, OldOrigin};
use crate::decode::{BadInput, Row, Sample};
use crate::delivery::{Message, Progress, Rows};
use crate::now_ms;
use crate::spool::Imported;

/// Among the imported files once nothing is left to do but delete them.
pub(super) const DONE: &str = "done";
/// Among them too, with the last number that is imported in place of a length.
const SIGNED: &str = "signed";
const SLOT_BYTES: usize = 192;
/// The entries of the last write, which may be torn in their own file.
const DRAFT: &str = "slots.part";
/// The reserve's part in shared memory.
const ANNEX: &str = "annex";

pub(crate) struct Old {
    pub(super) files: Files,
    note: Option<Note>,
    /// The files of entries, by their first numbers.
    segments: BTreeMap<u64, String>,
    draft: BTreeMap<u64, Entry>,
    pub(super) marks: BTreeMap<Key, Mark>,
    /// The checksums of the marked entries that are in their slots.
    stored: BTreeSet<u64>,
    /// Where each file first has the read that the bookmark calls pending, which is needed until the last commit.
    pending_at: BTreeMap<String, u64>,
}

pub(crate) struct Item {
    pub(crate) what: Imported,
    /// Its file, and where it ends there.
    pub(super) end: Option<(String, u64)>,
    /// About how many rows' room it takes.
    pub(super) weight: usize,
}

#[derive(Deserialize)]
struct Note {
    #[serde(with = "hex")]
    network: Hash,
    sensor: u32,
    settled: u64,
    logged: u64,
    #[serde(default)]
    signed: u64,
    /// The last reading that was to be signed again: its old number, and its new one.
    #[serde(default)]
    moved: Option<(u64, u64)>,
    /// Stretches of numbers that were passed over in bad sectors.
    #[serde(default)]
    unread: Vec<(u64, u64)>,
}

/// It was written before its message's entries.
#[derive(Deserialize)]
pub(super) struct Mark {
    digest: u64,
    /// For each row that was not known to be stored: its place in the message, and its entry's number and checksum.
    pub(super) doubtful: Vec<(usize, u64, u64)>,
}

#[derive(Deserialize)]
struct OldSample {
    time_ms: u64,
    measurements: Vec<OldMeasurement>,
}

#[derive(Deserialize)]
struct OldMeasurement {
    kind: Kind,
    exponent: i8,
    value: i32,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OldRows {
    Unnumbered(Vec<OldSample>),
    Reserved { samples: Vec<OldSample>, kept: String },
}

/// A record of rows that were not signed yet, or what is left of one.
pub(super) struct Unsigned {
    pub(super) origin: Option<OldOrigin>,
    pub(super) rows: Rows,
    end: (String, u64),
}

impl Old {
    /// `None` if the folder holds no such spool.
    pub(crate) fn read(folder: &Path) -> io::Result<Option<Self>> {
        let files = Files::list(folder)?;
        if !files.are_a_spool() {
            return Ok(None);
        }
        let text = String::from_utf8(files.read("progress")).unwrap_or_default();
        let is_sound = |(json, sum): &(&str, &str)| blake3::hash(json.as_bytes()).to_hex().as_str() == *sum;
        let note = text.trim_end().split_once('\n').filter(is_sound);
        let note = note.and_then(|(json, _)| serde_json::from_str::<Note>(json).ok());
        let segments =
            files.names.iter().filter_map(|name| Some((first_number(name)?, name.clone()))).collect();
        let mut draft = BTreeMap::from_iter(slots(&files.read(DRAFT)).flatten().map(|it| (it.number(), it)));
        // Those up to that number were synced, and may have been blanked since.
        draft.retain(|&number, _| number > note.as_ref().map_or(0, |note| note.signed.max(note.settled)));
        let marks = BTreeMap::<Key, Option<Mark>>::from_iter(records(&files.read("messages")));
        let marks = marks.into_iter().filter_map(|(key, mark)| Some((key, mark?))).collect();
        let pending = bookmark::pending_key(&files);
        let pending_at = ["unnumbered", "reserve"].map(|name| {
            let is_pending = |json: &[u8]| {
                serde_json::from_slice(json)
                    .is_ok_and(|(it, IgnoredAny): (OldOrigin, _)| Some(it.key) == pending)
            };
            let bytes = files.read(name);
            (
                name.into(),
                lines(&bytes).take_while(|(line, _)| !line.is_ok_and(is_pending)).last().map_or(0, |it| it.1),
            )
        });
        let pending_at = pending_at.into();
        let mut old = Self { files, note, segments, draft, marks, stored: BTreeSet::new(), pending_at };
        let marked = BTreeSet::from_iter(old.marked_slots());
        let entries = old.marked_segments().into_iter().flat_map(|first| old.entries(first));
        old.stored = entries
            .filter(|it| marked.contains(&(it.number(), checksum(it))))
            .map(|it| checksum(&it))
            .collect();
        Ok(Some(old))
    }

    pub(crate) fn owner(&self) -> Option<(Hash, SensorId)> {
        self.note.as_ref().map(|note| (note.network, SensorId(note.sensor)))
    }

    /// All that lies behind what is `done`.
    pub(crate) fn items(&self, done: BTreeMap<String, u64>) -> impl Iterator<Item = Item> {
        let counted = |what| Item { what, end: None, weight: 0 };
        let has_numbers = self.note.is_some() || !self.segments.is_empty();
        let logged = self.note.as_ref().map_or(0, |note| note.logged).max(self.settled());
        let last_slot = self
            .segments
            .last_key_value()
            .map(|(first, name)| first + slots(&self.files.read(name)).count() as u64 - 1);
        let used = self.note.as_ref().map(|note| note.signed).max(last_slot).unwrap_or(0);
        let (is_done, signed_done) = (done.contains_key(DONE), done.get(SIGNED).copied().unwrap_or(0));
        let unsigned = self.unsigned(&done).into_iter().map(|Unsigned { origin, mut rows, end }| {
            if let Some(missing) = origin.and_then(|origin| self.missing(origin)) {
                rows.rows = missing.iter().filter_map(|&place| rows.rows.get(place).cloned()).collect();
                rows.kept.clear();
            }
            let weight = rows.rows.len() + rows.kept.len() / 16;
            Item { what: Imported::Message(Message::new(rows, Progress::default())), end: Some(end), weight }
        });
        (has_numbers.then(|| counted(Imported::Logged(logged))).into_iter())
            .chain(self.forgotten_until().filter(|_| signed_done == 0).map(Imported::Forgotten).map(counted))
            .chain(self.signed(signed_done))
            .chain(has_numbers.then(|| counted(Imported::Used(used))))
            .chain(unsigned)
            .take_while(move |_| !is_done)
    }

    /// What is no row: the `messages` with the place in the input, the broker's topics, and refused rows that had no room.
    pub(super) fn last_items(&self, mut messages: Vec<Message>) -> Vec<Imported> {
        // Each holds a beginning of the same lines.
        let overflow = [self.files.read("skipped-overflow"), self.files.annexed("skipped-overflow")];
        let mut kept =
            String::from_utf8_lossy(overflow.iter().max_by_key(|it| it.len()).unwrap_or(&overflow[0]))
                .into_owned();
        if !kept.is_empty() && !kept.ends_with('\n') {
            kept += "(cut short)\n";
        }
        let progress = Progress { session: Some(self.files.read("topic")), ..Progress::default() };
        messages.push(Message::new(Rows { kept, ..Rows::default() }, progress));
        messages.into_iter().map(Imported::Message).collect()
    }

    /// Each file that has bytes at its start which will not be read again, and how many.
    pub(super) fn needless(&self, done: &BTreeMap<String, u64>) -> Vec<(String, u64)> {
        let last = done.get(SIGNED).copied().unwrap_or(0);
        let marked = BTreeSet::from_iter(self.marked_slots().map(|(number, _)| number));
        let slots = |(&first, name): (&u64, &String)| {
            let needed = marked.range(first..).next().map_or(last + 1, |&marked| marked.min(last + 1));
            (name.clone(), (needed - first) * SLOT_BYTES as u64)
        };
        let others = done.iter().filter(|(name, _)| self.files.names.contains(*name));
        let others = others.map(|(name, &bytes)| {
            (name.clone(), self.pending_at.get(name).map_or(bytes, |&at| at.min(bytes)))
        });
        self.segments.range(..=last).map(slots).chain(others).collect()
    }

    pub(super) fn remove(self) -> io::Result<Vec<PathBuf>> {
        self.files.remove()
    }

    /// The places of a message's rows that are in no slot. `None` if it was never marked, so that none is.
    pub(super) fn missing(&self, origin: OldOrigin) -> Option<Vec<usize>> {
        let mark = self.marks.get(&origin.key).filter(|mark| mark.digest == origin.digest)?;
        // A file of entries was deleted only once it was saved.
        let is_deleted = |number| self.segments.keys().next().is_some_and(|first| number < *first);
        let missing = mark
            .doubtful
            .iter()
            .filter(|(_, number, sum)| !self.stored.contains(sum) && !is_deleted(*number));
        Some(missing.map(|slot| slot.0).collect())
    }

    /// The rows that waited for a first number or for room, each message once, as its last record has it.
    pub(super) fn unsigned(&self, done: &BTreeMap<String, u64>) -> Vec<Unsigned> {
        let aside =
            self.files.names.iter().map(String::as_str).filter(|name| name.starts_with("unnumbered-"));
        let parts = aside.chain(["unnumbered", "reserve"]).map(|name| (name, self.files.read(name)));
        let parts = Vec::from_iter(parts.chain([(ANNEX, self.files.annexed("reserve"))]));
        let is_whole_elsewhere = |torn: &[u8]| {
            let has_it = |bytes: &[u8]| {
                bytes.split(|&byte| byte == b'\n').any(|it| it.len() > torn.len() && it.starts_with(torn))
            };
            parts.iter().any(|(_, bytes)| has_it(bytes))
        };
        let is_wiping = records::<Option<u64>>(&self.files.read("reserve-length")).first() == Some(&None);
        let mut all = Vec::new();
        for (name, bytes) in &parts {
            for (line, end) in lines(bytes).filter(|(_, end)| done.get(*name).is_none_or(|done| end > done)) {
                let (mut origin, mut rows) = (None, Rows::default());
                match line.map(serde_json::from_slice::<(OldOrigin, OldRows)>) {
                    Ok(Ok((own, old))) => (origin, rows) = (Some(own), old.into()),
                    Ok(Err(_)) => continue,
                    Err(torn) => {
                        let torn =
                            &torn[..torn.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
                        if torn.is_empty() || is_wiping && *name == "reserve" || is_whole_elsewhere(torn) {
                            continue;
                        }
                        rows.skip(
                            &format!("a record of the spool's file {name}"),
                            BadInput::Damaged,
                            torn,
                            now_ms(),
                        );
                    }
                }
                all.push(Unsigned { origin, rows, end: ((*name).into(), end) });
            }
        }
        let mut seen = BTreeSet::from_iter(records::<Key>(&self.files.read("numbered")));
        all.reverse();
        all.retain(|it| it.origin.is_none_or(|origin| seen.insert(origin.key)));
        all.reverse();
        all
    }

    /// The time of the first reading that is left, if earlier ones have been deleted.
    fn forgotten_until(&self) -> Option<u64> {
        let first = *self.segments.keys().next().filter(|&&first| first > 1)?;
        Some(self.entries(first).iter().find_map(sample_of)?.time_ms.min(now_ms()))
    }

    /// The entries above `done`.
    fn signed(&self, done: u64) -> impl Iterator<Item = Item> {
        let (settled, note) = (self.settled(), self.note.as_ref());
        let sample = |number| {
            self.entries(self.segment_of(number)?).iter().find(|it| it.number() == number).and_then(sample_of)
        };
        // The copy was made, and the original not yet blanked.
        let moved = note.and_then(|note| note.moved).filter(|&(from, to)| sample(from) == sample(to));
        let waits = move |number: u64| {
            let is_unread =
                note.is_some_and(|note| note.unread.iter().any(|&(from, to)| (from..=to).contains(&number)));
            (number > settled || is_unread) && moved.is_none_or(|(from, _)| from != number)
        };
        let entries = self.segments.keys().flat_map(|&first| self.entries(first));
        entries.filter(move |entry| entry.number() > done).filter_map(move |entry| {
            // Nothing says whether it brought its time along. If it did, it must be known when it comes again.
            let row = Row::new(sample_of(&entry)?, true);
            let what = if waits(entry.number()) {
                Imported::Signed(entry.number(), row)
            } else {
                Imported::Saved(row)
            };
            Some(Item { what, end: Some((SIGNED.into(), entry.number())), weight: 1 })
        })
    }

    /// The sound entries from `first` up to the next file's, lowest first. The draft has those that were torn.
    fn entries(&self, first: u64) -> Vec<Entry> {
        let next = self.segments.range(first + 1..).next().map_or(u64::MAX, |(next, _)| *next);
        let mut all = BTreeMap::from_iter(
            self.draft.range(first..next).map(|(number, entry)| (*number, entry.clone())),
        );
        let bytes = self.files.read(&self.segments[&first]);
        let own = (first..next).zip(slots(&bytes)).filter_map(|(number, slot)| Some((number, slot?)));
        all.extend(own.filter(|(number, entry)| entry.number() == *number));
        all.into_values().collect()
    }

    /// Files of entries were deleted only once they were settled, so without a note the first shows where to go on.
    fn settled(&self) -> u64 {
        self.note
            .as_ref()
            .map_or(self.segments.keys().next().map_or(0, |first| first - 1), |note| note.settled)
    }

    fn segment_of(&self, number: u64) -> Option<u64> {
        self.segments.range(..=number).next_back().map(|(first, _)| *first)
    }

    fn marked_slots(&self) -> impl Iterator<Item = (u64, u64)> {
        self.marks.values().flat_map(|mark| &mark.doubtful).map(|&(_, number, checksum)| (number, checksum))
    }

    fn marked_segments(&self) -> BTreeSet<u64> {
        self.marked_slots().filter_map(|(number, _)| self.segment_of(number)).collect()
    }
}

impl From<OldRows> for Rows {
    fn from(old: OldRows) -> Self {
        let (samples, kept) = match old {
            OldRows::Unnumbered(samples) => (samples, String::new()),
            OldRows::Reserved { samples, kept } => (samples, kept),
        };
        let measurement = |OldMeasurement { kind, exponent, value }| Measurement { kind, exponent, value };
        let row = |OldSample { time_ms, measurements }| {
            let measurements = measurements.into_iter().map(measurement).collect();
            Row::new(Sample { time_ms, measurements }, true)
        };
        Self { rows: samples.into_iter().map(row).collect(), kept, ..Self::default() }
    }
}

/// A slot is a checksum, an entry and zeros.
fn slots(bytes: &[u8]) -> impl Iterator<Item = Option<Entry>> {
    bytes.chunks(SLOT_BYTES).map(|slot| {
        let (sum, rest) = slot.split_first_chunk()?;
        let (entry, _) = Entry::parse_first(rest).ok()?;
        (u64::from_le_bytes(*sum) == checksum(&entry)).then_some(entry)
    })
}

fn checksum(entry: &Entry) -> u64 {
    let hash = entry.leaf();
    u64::from_le_bytes(std::array::from_fn(|at| hash[at]))
}

fn sample_of(entry: &Entry) -> Option<Sample> {
    entry
        .readings()
        .next()
        .map(|reading| Sample { time_ms: reading.time_ms, measurements: reading.measurements })
}
