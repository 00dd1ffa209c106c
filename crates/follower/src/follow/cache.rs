//! All that the rules knew at some index, in `BOOKMARK.cache`.
//!
//! It only saves reading the log again, so one that is missing, damaged or of another version is passed over. It can
//! be as large as the rules' memory, so it is never held in memory whole. Its checksum comes last.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_rules::{Rule, Watch};

/// What some watches knew at one index.
#[derive(Default)]
pub struct Cache {
    /// Ties it to its bookmark, or to its log.
    pub id: u64,
    /// The first index that its watches have not seen.
    pub next: u64,
    /// The watches.
    pub watches: Vec<Watch>,
}

impl Cache {
    /// With the watches that are of these rules.
    pub fn read(path: &Path, rules: &[Rule]) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let length = file.metadata()?.len().saturating_sub(blake3::OUT_LEN as u64);
        if checksum(&file, length)? != <[u8; blake3::OUT_LEN]>::deserialize_reader(&mut file)? {
            return Err(io::ErrorKind::InvalidData.into());
        }
        file.rewind()?;
        let file = &mut BufReader::new(file);
        let (id, next, count) = <(u64, u64, u32)>::deserialize_reader(file)?;
        let watches = (0..count).filter_map(|_| Watch::restore(rules, file).transpose());
        Ok(Self { id, next, watches: watches.collect::<io::Result<_>>()? })
    }

    /// Returns its size.
    pub fn write(self, path: &Path) -> io::Result<u64> {
        let draft = path.with_added_extension("part");
        let written = self.write_draft(&draft).and_then(|length| fs::rename(&draft, path).map(|()| length));
        // Half of it must not keep a full disk from the bookmark.
        written.inspect_err(|_| _ = fs::remove_file(draft))
    }

    fn write_draft(self, path: &Path) -> io::Result<u64> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        let mut out = BufWriter::new(&file);
        (self.id, self.next, self.watches.len() as u32).serialize(&mut out)?;
        self.watches.into_iter().try_for_each(|watch| watch.snapshot(&mut out))?;
        let length = out.stream_position()?;
        (&file).write_all(checksum(&file, length)?.as_bytes())?;
        file.sync_all().map(|()| length)
    }
}

/// Of a file's first bytes. It leaves the file just after them.
fn checksum(mut file: &File, length: u64) -> io::Result<blake3::Hash> {
    file.rewind()?;
    Ok(blake3::Hasher::new().update_reader(file.take(length))?.finalize())
}
