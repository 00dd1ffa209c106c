//! Reading the journal back, and telling a torn tail from damage.
//!
//! Only the very last batch may be incomplete, and only if nothing shows that it was synced: no
//! later segment, no sector of a later batch, and no mark. Anything else is a loss.

use std::io;

use tidewatch_proof::Round;

use super::batch::{self, BatchNumber, SECTOR_BYTES, Sector};
use super::{Segment, Tip};
use crate::files::Files;

/// A journal that was found whole.
#[derive(Debug, Default)]
pub(super) struct Replay {
    pub(super) records: Vec<Vec<u8>>,
    pub(super) tip: Option<Tip>,
}

/// Reads every segment and notes its highest round. `None` if anything that was synced is gone.
pub(super) fn replay(
    files: &Files,
    segments: &mut [Segment],
    marked: BatchNumber,
) -> io::Result<Option<Replay>> {
    let mut replay = Replay::default();
    if segments.is_empty() && marked > 0 {
        return Ok(None);
    }
    for segment in segments {
        let Some(file) = files.open(&segment.name())? else { return Ok(None) };
        if segment.end.is_none() {
            file.settle()?;
        }
        let Some(bytes) = file.read(0, segment.bytes as usize) else { return Ok(None) };
        let sectors = batch::sectors(&bytes);
        let mut rest = sectors.as_slice();
        let mut next = segment.first;
        while let Some(records) = batch::take(&mut rest, next) {
            let highest: Option<Round> = records.iter().map(|(round, _)| *round).max();
            segment.highest_round = segment.highest_round.max(highest);
            replay.records.extend(records.into_iter().map(|(_, record)| record));
            next += 1;
        }
        let synced = segment.end.map_or(marked, |end| end - 1);
        if next <= synced || rest.iter().flatten().any(|sector| sector.batch > next) {
            return Ok(None);
        }
        if segment.end.is_none() {
            let offset = bytes.len() - rest.len() * SECTOR_BYTES;
            let torn_bytes = torn_sectors(rest, &bytes[offset..], next) * SECTOR_BYTES;
            if torn_bytes > 0 {
                // The torn batch's number will be used again, and two halves must not make a whole.
                file.write(offset as u64, &vec![0; torn_bytes])?;
                file.sync()?;
            }
            replay.tip = Some(Tip { file, offset: offset as u64, next });
        }
    }
    Ok(Some(replay))
}

/// How many sectors of the tail reach to the last that is neither blank nor from an earlier use.
fn torn_sectors(tail: &[Option<Sector>], bytes: &[u8], torn: BatchNumber) -> usize {
    let is_torn = |(sector, bytes): (&Option<Sector>, &[u8])| match sector {
        Some(sector) => sector.batch == torn,
        None => bytes != [0; SECTOR_BYTES],
    };
    tail.iter().zip(bytes.chunks_exact(SECTOR_BYTES)).rposition(is_torn).map_or(0, |last| last + 1)
}
