//! Reading the pages of waiting rows now and then. That mends a bad copy, so faults do not add up through a long outage.

use super::Spool;

/// So many pages are read at a time, while the gauge's input waits.
const BATCH_PAGES: usize = 64;

impl Spool {
    /// Whether any page has rows that wait.
    pub(super) fn needs_scrubbing(&self) -> bool {
        self.state.hot.queue.waiting() + self.state.hot.later.count() > self.state.hot.tail.len() as u64
    }

    /// Reads the next few of those pages, and of the index.
    pub(crate) fn scrub(&mut self) {
        let mut links = self.mirror.links();
        for logged in self.state.cold.leaves.iter().filter(|leaf| !self.state.hot.needs(&leaf.rows)) {
            links.remove(&logged.link);
        }
        self.mirror.drop_cache().ok();
        for &link in links.iter().cycle().skip(self.scrubbed).take(BATCH_PAGES.min(links.len())) {
            self.mirror.read(link).ok();
        }
        self.scrubbed = (self.scrubbed + BATCH_PAGES) % links.len().max(1);
    }
}
