//! Entries that wait for an author.

use std::time::Duration;

use tidewatch_proof::{Pack, Params, SensorRecord};

use super::{SENSOR_ENTRIES_MAX, is_heavy, raised_per_s};

// ---- Waiting entries: `mempool` ----

/// The most entries that wait at a node: a quarter of a second of the raised allowances, within a range. It bounds
/// memory, at about 220 bytes each, and any more are refused.
pub(crate) fn mempool_entries_max(params: &Params) -> usize {
    (raised_per_s(params) as usize / 4).clamp(65_536, 262_144)
}

/// The most of one sensor.
pub(crate) const RUN_ENTRIES_MAX: usize = 4096;
pub(crate) const RUN_NUMBERS_MAX: u64 = (RUN_ENTRIES_MAX * Pack::READINGS_MAX) as u64;

/// Once the mempool is half full, a sensor may hold only this many, so that the loud cannot crowd out the rest.
pub(crate) const FAIR_RUN_ENTRIES: usize = 8;

/// A node takes as many entries as the log drains from it in this time, or so many while vertices have room. A rush
/// brings one sensor's limit before its first round is sealed, and each refusal costs a gauge a second.
pub(crate) const QUEUE_TIME: Duration = Duration::from_secs(2);
pub(crate) fn queue_entries_min(params: &Params) -> usize {
    if is_heavy(params) { mempool_entries_max(params) / 2 } else { RUN_ENTRIES_MAX }
}

/// Sensors remembered as having signed two payloads for one number. It bounds memory, and any more go unreported.
pub(crate) const EQUIVOCATORS_MAX: usize = 256;

/// An entry that cannot be logged yet, or that no client waits for here, is dropped after this long.
pub(crate) const ENTRY_EXPIRY: Duration = Duration::from_secs(30);

/// How often all entries are looked at for that, since it takes a walk through all of them.
pub(crate) const EXPIRE_EVERY: Duration = Duration::from_secs(2);

/// The turns by which a lane favours its own sensors, so that authors with the same backlog carry different parts of
/// it.
pub(crate) const HEAD_START_TURNS: usize = 2;

/// Offers wait unchecked until there are this many or a vertex is due, since a batch is checked faster.
pub(crate) const OFFER_BATCH_ENTRIES: usize = 256;
/// So many such batches may wait for other threads to check them. Beyond that an author checks the oldest itself.
pub(crate) const OFFER_BATCHES_MAX: usize = 8;

// ---- What gauges are entitled to: `mempool/allowance` ----

/// The entries a second of a gauge whose record states no allowance.
pub(crate) const ALLOWANCE_PER_S: f64 = SensorRecord::DEFAULT_ALLOWANCE as f64 / 3600.0;

/// The least that all such gauges together may borrow beyond that, for the few that report far more often.
pub(crate) const POOL_PER_S_MIN: f64 = 500.0;

/// How long a gauge that keeps reporting can save its allowance up, and how long a silent one can.
pub(crate) const BURST_TIME: Duration = Duration::from_secs(30);
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(24 * 3600);
/// After a silence, a gauge keeps its savings for half as long, and for this long at most, whatever its readings' dates.
pub(crate) const DRAIN_TIME_MAX: Duration = Duration::from_secs(600);

/// It can save so many entries more, so that one which comes a little early passes, however small the allowance.
pub(crate) const SPARE_ENTRIES: f64 = 2.0;

/// How often a node draws up what the gauges have left: after a gap or a barred gauge's entry, and otherwise.
pub(crate) const BOOKS_PAUSE_MIN: Duration = Duration::from_secs(5);
pub(crate) const BOOKS_PAUSE_MAX: Duration = Duration::from_secs(600);

/// The bytes a second that rounds may carry beyond the allowances, which lying nodes can bring in past every door.
pub(crate) const EXCESS_BYTES_PER_S: f64 = 1.5e6;

// ---- Gauges that liars bring past the doors: `mempool/arrears` ----

/// How many days of its allowance a gauge is ahead when it begins to draw on a common tab, if it may borrow, when nodes stop
/// carrying its entries, and when they stop echoing them. Doors grant two at most: one that was saved up, and one on trust.
pub(crate) const SPILLED_MARGINS: f64 = 2.5;
pub(crate) const BARRED_MARGINS: f64 = 3.0;
pub(crate) const SHUNNED_MARGINS: f64 = 4.0;

/// Arrears are paid off this much faster than the allowance, so that a gauge which uses all of it gathers none.
pub(crate) const ARREARS_LEEWAY: f64 = 1.125;

// ---- Offering entries to authors: `mempool/forwarder` ----

/// The pause between repeats doubles after this many go unanswered, which loss alone seldom causes.
pub(crate) const SENDS_PER_DOUBLING: u32 = 6;

/// How long an author is shunned for leaving an entry out: if it may have had a reason, and if it had none.
pub(crate) const SHUN_EXCUSED: Duration = Duration::from_millis(600);
pub(crate) const SHUN_CENSOR: Duration = Duration::from_secs(60);

/// New entries are offered at once so many times in a row, and then eight times in a round trip.
pub(crate) const OFFERS_BURST: u32 = 24;

/// Entries offered in one pass, so that a backlog does not make a step long. The rest wait for a review, so a heavy
/// valley needs room for all that come in between two passes.
pub(crate) fn pass_entries_max(params: &Params) -> usize {
    if is_heavy(params) { 8192 } else { 512 }
}

/// A sensor's offers run ahead of the vertices by what the log takes of it in this many rounds, within a range. So a
/// backlog gathers speed for as long as authors have room, and once they do not, it is offered no faster than it is carried.
pub(crate) const AHEAD_ROUNDS: usize = 8;
pub(crate) const AHEAD_ENTRIES_MIN: usize = 2 * SERVED_ENTRIES;
pub(crate) const AHEAD_ENTRIES_MAX: usize = 4 * SENSOR_ENTRIES_MAX;

/// An author whose vertex carries this many new entries of a sensor is serving it, whatever it left for the next. So
/// the authors together owe a sensor no more before they count as censors.
pub(crate) const SERVED_ENTRIES: usize = 16;

/// The repeats that each new entry earns, and those that the whole valley earns each second besides. All offers
/// converge on a few authors, which unlimited repeats would flood.
pub(crate) const REPEATS_PER_ENTRY: f64 = 2.0;
pub(crate) const VALLEY_REPEATS_PER_S: f64 = 6000.0;

/// The repeats that a node can save up beyond those of its waiting entries, which bounds a burst after a quiet spell.
pub(crate) const REPEATS_SAVED_MAX: f64 = 32.0;
