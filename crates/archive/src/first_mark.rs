//! Where the log's first mark is. Each snapshot says so, but only the entries prove it.

use tidewatch_proof::Entry;

use crate::{Archive, Error, Result};

impl Archive {
    /// Checks that the snapshots name the true first mark.
    pub async fn check_first_mark(&self) -> Result<()> {
        let (size, step) = (self.end().await?.map_or(0, |end| end.tree.size()), self.segment_entries());
        let Some(first) = self.first_mark(size).await? else { return Ok(()) };
        for start in (first.max(self.start()) / step..size / step).map(|number| number * step) {
            if self.snapshot(start).await?.1.first_mark != Some(first) {
                let name = self.name(&self.whole_at(start));
                return Err(Error::damaged(&name)("its snapshot misplaces the log's first mark"));
            }
        }
        Ok(())
    }

    /// Its index, if it is in a whole segment among the first `size` entries. An archive that begins later has it from the nodes.
    pub(crate) async fn first_mark(&self, size: u64) -> Result<Option<u64>> {
        let step = self.segment_entries();
        if self.start() > 0 {
            return Ok(self.snapshot(self.start()).await?.1.first_mark);
        }
        // Only a log that began under 0.1.0 has it beyond the first segment.
        let (mut unsearched, mut probe) = (0..size / step, 0);
        while !unsearched.is_empty() {
            if self.snapshot(probe * step).await?.1.entries.is_empty() {
                unsearched.start = probe + 1;
            } else {
                unsearched.end = probe;
            }
            probe = unsearched.start.midpoint(unsearched.end);
        }
        if probe == size / step {
            return Ok(None);
        }
        let entries = self.read(self.whole_at(probe * step)).await?.entries;
        Ok(entries.iter().position(Entry::is_mark).map(|place| probe * step + place as u64))
    }
}
