//! The whole segments before the first mark of a log that began under 0.1.0. Only their entries prove their snapshots.

use tidewatch_proof::Tip;

use crate::{Archive, Error, Result, Segment};

impl Archive {
    /// Checks the snapshots that no mark proves.
    pub async fn check_unmarked(&self) -> Result<()> {
        let why = "its snapshot does not follow from the entries";
        let size = self.end().await?.map_or(0, |end| end.tree.size());
        self.unmarked_tip(size).await?.1.map_or(Ok(()), |name| Err(Error::damaged(&name)(why)))
    }

    /// What those segments' entries come to, and the name of the first whose snapshot says otherwise.
    pub(crate) async fn unmarked_tip(&self, size: u64) -> Result<(Tip, Option<String>)> {
        let (mut tip, mut damaged) = (Tip::default(), None);
        // One that begins later does so with a mark.
        while self.start() == 0 && tip.tree.size() + self.segment_entries() <= size {
            let indices = self.whole_at(tip.tree.size());
            let Segment { snapshot, entries, .. } = self.read(indices.clone()).await?;
            let Some(snapshot) = snapshot.filter(|it| it.entries.is_empty()) else { break };
            tip.extend(&entries);
            if snapshot.sensors != tip.snapshot().sensors {
                damaged.get_or_insert(self.name(&indices));
            }
        }
        Ok((tip, damaged))
    }
}
