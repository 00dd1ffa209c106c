//! Where a roster's nodes stand.
//!
//! A drill knows **sites**: as many as its scenario has `nodes`, numbered down the valley. Faults, links, gauges and
//! liars belong to sites. The roster's ids are the same numbers only until a node is added or removed.

use std::sync::Arc;

use tidewatch_proof::{Directory, NodeId, Roster, Valley};

/// Turns one roster's ids into sites, and back.
#[derive(Clone)]
pub struct Seating {
    directory: Arc<Directory>,
    sites: usize,
}

impl Seating {
    /// For a valley of so many sites.
    pub fn new(roster: &Roster, sites: usize) -> Self {
        Self { directory: roster.directory().clone(), sites }
    }

    /// The site of each node, in the roster's order.
    pub fn sites(&self) -> impl Iterator<Item = NodeId> {
        self.directory.seated().iter().map(|&number| site_of(&self.directory, number, self.sites))
    }

    /// The site of the node that has this id.
    pub fn site(&self, seat: NodeId) -> Option<NodeId> {
        Some(site_of(&self.directory, *self.directory.seated().get(seat.index())?, self.sites))
    }

    /// The id of the node at a site, unless that is vacant.
    pub fn seat(&self, site: NodeId) -> Option<NodeId> {
        Some(self.nearest(site)).filter(|&seat| self.site(seat) == Some(site))
    }

    /// The id of the node that is nearest to a site.
    pub fn nearest(&self, site: NodeId) -> NodeId {
        if self.site(site) == Some(site) {
            return site;
        }
        let nearest = self.sites().zip(0..).min_by_key(|(other, _)| other.0.abs_diff(site.0));
        NodeId(nearest.map_or(0, |(_, seat)| seat))
    }

    /// What each site has, in the roster's order.
    pub fn by_seat<T: Copy>(&self, by_site: &[T]) -> Vec<T> {
        self.sites().map(|site| by_site[site.index()]).collect()
    }
}

/// The site of the node that has this number in the directory. Founders stand at the first sites, and a later node's
/// record gives its place.
pub fn site_of(directory: &Directory, number: NodeId, sites: usize) -> NodeId {
    if directory.is_founder(number) {
        return number;
    }
    NodeId((directory.peers()[number.index()].record.km / Valley::RIVER_KM * sites as f64) as u16)
}
