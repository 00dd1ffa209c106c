//! What crosses the links between sites. The journal's `gossip-between-sites.md` has what other values cost.

use std::time::Duration;

/// What a site may spend abroad each second on each kind of errand, times the square root of the number of sites.
pub(crate) const ERRAND_BYTES_PER_S: [f64; 4] = [150e3, 100e3, 100e3, 60e3];

/// A site can save that up for about this long, and a debt fades as fast.
pub(crate) const BUDGET_MEMORY: Duration = Duration::from_secs(1);

/// While the quorum needs every site and the links have room, the budgets go so many times as far.
pub(crate) const BARE_BUDGETS: usize = 8;

/// The aggregators of a group to which a vote first goes, and the root aggregators in one sample. Their product is how often
/// a group's sum leaves its site.
pub(crate) const AGGREGATORS_OF_SITES: usize = 4;
pub(crate) const ROOT_AGGREGATORS_OF_SITES: usize = 3;

/// From this attempt on, counted from 0, a vote also goes straight to root aggregators, since liars may own the voter's site.
pub(crate) const STRAY_FROM_ATTEMPT: usize = 2;

/// A vote that an aggregator at home has shown to be in its sum does so only in this attempt, in twice this one, and so on.
pub(crate) const TRUSTED_ATTEMPTS: usize = 6;

/// The nodes of each site to which the maker of a certificate sends it, and those that pass it on to the next sites.
pub(crate) const SEEDS_OF_SITES: usize = 2;

/// The nodes of a site that first ask other sites for a vertex. They double with each request that brings nothing,
/// and while the quorum needs every site.
pub(crate) const SCOUTS: usize = 2;

/// The first pause between two requests that the budget leaves free. Each later one is longer by as much.
pub(crate) const FREE_TRIP_PAUSE: Duration = Duration::from_millis(250);

/// The budget prices a request as if its vertex needed no more shards than this.
pub(crate) const PRICED_SHARDS_MAX: usize = 6;

/// Sites differ on who is live, so any of this many takes a shard from its author as a reach's first relay.
pub(crate) const FIRST_RELAY_CANDIDATES: usize = 3;

/// A site probes the panels as often as this many nodes would, and its other probes stay at home. But each node sends this
/// share abroad, which is as many as when it rests, since its timers follow those replies.
pub(crate) const PROBERS_OF_SITES: usize = 20;
pub(crate) const PROBES_ABROAD_MIN: f64 = 0.2;

/// While replies from home show its own link to be clear, a node surveys only so many of its panel. With a quarter dead and
/// 15% lost, one node in a hundred then gets no reply.
pub(crate) const BRIEF_SURVEY_PEERS: usize = 6;

/// If its site cannot afford even that, it asks this many.
pub(crate) const SURVEY_PEERS_MIN: usize = 3;

/// With fewer sites than this, an author sends each shard to every site itself. Longer reaches would only add a hop.
pub(crate) const REACHES_FROM_SITES: usize = 4;
