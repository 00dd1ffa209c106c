//! The way to the node that stands at each site, whichever that is by now.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewatch_client::{Http, SealCache};
use tidewatch_proof::NodeId;

use crate::plan::Seating;

/// What [`Places::reach`] calls its one node.
pub(super) const THERE: NodeId = NodeId(0);

#[derive(Clone)]
pub(super) struct Places {
    pub(super) seals: Arc<SealCache>,
    sites: usize,
    /// By URL.
    ways: Arc<Mutex<HashMap<String, Http>>>,
}

impl Places {
    pub(super) fn new(seals: Arc<SealCache>, sites: usize) -> Self {
        Self { seals, sites, ways: Arc::default() }
    }

    pub(super) fn seating(&self) -> Seating {
        Seating::new(&self.seals.roster(), self.sites)
    }

    /// A way to one node alone, so that no change of ids can pass another's answer off as this site's.
    pub(super) fn reach(&self, site: NodeId) -> Option<Http> {
        let roster = self.seals.roster();
        let node = roster.node(Seating::new(&roster, self.sites).seat(site)?)?;
        let new = || Http::of([node]).in_network(roster.params().network);
        Some(self.ways.lock().entry(node.http.clone()).or_insert_with(new).clone())
    }
}
