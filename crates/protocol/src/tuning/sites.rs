//! What crosses the links between sites. The journal's `gossip-between-sites.md` has what other values cost.

/// The aggregators of a group to which a vote first goes, and the root aggregators in one sample. Their product is how often
/// a group's sum leaves its site.
pub(crate) const AGGREGATORS_OF_SITES: usize = 4;
pub(crate) const ROOT_AGGREGATORS_OF_SITES: usize = 3;

/// From this attempt on, counted from 0, a vote also goes straight to root aggregators, since liars may own the voter's site.
pub(crate) const STRAY_FROM_ATTEMPT: usize = 2;

/// The nodes of each site to which the maker of a certificate sends it, and those that pass it on to the next sites.
pub(crate) const SEEDS_OF_SITES: usize = 2;

/// The nodes of a site that first ask other sites for a vertex. They double with each request that brings nothing,
/// and while the quorum needs every site.
pub(crate) const SCOUTS: usize = 2;

/// Sites differ on who is live, so any of this many takes a shard from its author as a reach's first relay.
pub(crate) const FIRST_RELAY_CANDIDATES: usize = 3;

/// A site probes the panels as often as this many nodes would, and its other probes stay at home. But each node sends this
/// share abroad, which is as many as when it rests, since its timers follow those replies.
pub(crate) const PROBERS_OF_SITES: usize = 20;
pub(crate) const PROBES_ABROAD_MIN: f64 = 0.2;

/// While replies from home show its own link to be clear, a node surveys only so many of its panel. With a quarter dead and
/// 15% lost, one node in a hundred then gets no reply.
pub(crate) const BRIEF_SURVEY_PEERS: usize = 6;

/// With fewer sites than this, an author sends each shard to every site itself. Longer reaches would only add a hop.
pub(crate) const REACHES_FROM_SITES: usize = 4;
