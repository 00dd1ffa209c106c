//! The HTTP API that every node serves: its paths, limits and JSON types.
//!
//! A node speaks HTTP/1.1, and HTTP/2 without an upgrade, so that one connection can carry many
//! waiting requests. Bytes are hex strings. Any answer that is not 200 has a [`Problem`] as its body,
//! except that a well-formed [`Submission`] always gets a [`Submitted`]. A node that is not yet
//! serving answers 503 with `Retry-After` to all but [`path::STATUS`].
//!
//! Only what comes with a seal and a proof can be checked. The rest is one node's word, and says so.

pub mod archive;
mod frame;
mod gauges;
mod history;
mod pages;
mod read;
mod roster;
mod submit;
mod unsealed;
mod update;

pub use frame::*;
pub use gauges::*;
pub use history::*;
pub use pages::*;
pub use read::*;
pub use roster::*;
pub use submit::*;
pub use unsealed::*;
pub use update::*;

use serde::{Deserialize, Serialize};

/// The paths, as a router wants them, with the types that go in and come out.
pub mod path {
    /// `POST` a [`Submission`](super::Submission) with a [`SubmitQuery`](super::SubmitQuery), for a
    /// [`Submitted`](super::Submitted).
    ///
    /// With `Accept: application/x-ndjson` the answer is always 200, and comes as lines: one at once,
    /// which tells a sensor that its request arrived, then one whenever more entries are settled. It ends
    /// when none is waiting or being looked for, or the wait is over. Each line is a whole `Submitted`.
    pub const SUBMIT: &str = "/v1/entries";
    /// `GET` a [`Submitted`](super::Submitted) that has only the node's lag.
    pub const LAG: &str = "/v1/lag";
    /// `GET` with a [`LogQuery`](super::LogQuery), for a [`LogPage`](super::LogPage).
    pub const LOG: &str = "/v1/log";
    /// `GET` with a [`FollowQuery`](super::FollowQuery), for an endless stream of [`Page`](super::Page)s,
    /// one a line, each starting where the last ended. The first comes at once, and then one with every
    /// new seal, even if it has no entries.
    pub const FOLLOW: &str = "/v1/follow";
    /// `GET` with an [`UpdateQuery`](super::UpdateQuery), for an [`Updated`](super::Updated).
    pub const UPDATES: &str = "/v1/updates";
    /// `GET` a [`Receipt`](tidewatch_proof::Receipt); 404 if the log is not that long.
    pub const RECEIPT: &str = "/v1/receipts/{index}";
    /// `GET` a [`TimeProof`](tidewatch_proof::TimeProof); 404 if the log is not that long.
    pub const TIME: &str = "/v1/receipts/{index}/time";
    /// `GET` the [`Receipt`](tidewatch_proof::Receipt) of the last entry under the newest seal, which is a mark.
    pub const NEWEST_MARK: &str = "/v1/marks/newest";
    /// `GET` a [`StateProof`](tidewatch_proof::StateProof) under the newest seal; 404 if the roster has no such sensor.
    pub const STATE: &str = "/v1/sensors/{sensor}/state";
    /// `GET` with a [`GaugesQuery`](super::GaugesQuery), for [`Gauges`](super::Gauges).
    pub const GAUGES: &str = "/v1/gauges";
    /// `GET` every sensor's newest entry, as [`Readings`](super::Readings).
    pub const LATEST: &str = "/v1/sensors";
    /// `GET` with a [`SensorQuery`](super::SensorQuery), for a [`SensorLast`](super::SensorLast); 404 if the roster has no such sensor.
    pub const SENSOR: &str = "/v1/sensors/{sensor}";
    /// `GET` with a [`RecentQuery`](super::RecentQuery), for [`Readings`](super::Readings), oldest first.
    pub const RECENT: &str = "/v1/sensors/{sensor}/readings";
    /// `GET` with a [`HistoryQuery`](super::HistoryQuery), for a [`HistoryPage`](super::HistoryPage).
    pub const HISTORY: &str = "/v1/sensors/{sensor}/history";
    /// `GET` with an [`EntriesQuery`](super::EntriesQuery), for [`SensorEntries`](super::SensorEntries).
    pub const ENTRIES: &str = "/v1/sensors/{sensor}/entries";
    /// `GET` with a [`PastStateQuery`](super::PastStateQuery), for a [`PastState`](super::PastState).
    pub const PAST_STATE: &str = "/v1/sensors/{sensor}/past-state";
    /// `GET` with an [`AheadQuery`](super::AheadQuery), for [`Ahead`](super::Ahead).
    pub const AHEAD: &str = "/v1/sensors/{sensor}/ahead";
    /// `GET` with an [`UnsealedQuery`](super::UnsealedQuery), for an [`UnsealedPage`](super::UnsealedPage). `POST`
    /// [`Previews`](super::Previews), for a [`Previewed`](super::Previewed). Both are answered in every condition.
    pub const UNSEALED: &str = "/v1/unsealed";
    /// `GET` with a [`ConsistencyQuery`](super::ConsistencyQuery), for a [`Consistency`](super::Consistency).
    pub const CONSISTENCY: &str = "/v1/consistency";
    /// `GET` the [`Snapshot`](tidewatch_proof::Snapshot) at which a node's own log begins, in Borsh.
    pub const FLOOR: &str = "/v1/floor";
    /// `GET` with a [`Nonce`](super::Nonce), for a [`FreshProof`](tidewatch_proof::FreshProof) once a round has sealed it.
    pub const NONCE: &str = "/v1/nonces/{nonce}";
    /// `GET` a [`RosterStatus`](super::RosterStatus). The four paths below are answered in every condition too.
    pub const ROSTER: &str = "/v1/roster";
    /// `GET` the [`Transition`](tidewatch_proof::Transition) that ended an epoch; 404 if the node knows of none.
    pub const CHANGE: &str = "/v1/roster/changes/{epoch}";
    /// `GET` the proof alone that an epoch has ended.
    pub const CLOSING: &str = "/v1/roster/closings/{epoch}";
    /// `POST` the transition that ends the node's epoch, for a `RosterStatus`.
    pub const CHANGES: &str = "/v1/roster/changes";
    /// `POST` a [`Staging`](tidewatch_proof::Staging), for a `RosterStatus`.
    pub const STAGED: &str = "/v1/roster/staged";
    /// `POST` an [`OrderSubmission`](super::OrderSubmission), for a `RosterStatus`.
    pub const ORDER: &str = "/v1/roster/order";
    /// `POST` a [`Seal`](tidewatch_proof::Seal) that the nodes may have lost, for a `RosterStatus`.
    pub const SEALS: &str = "/v1/seals";
    /// `GET` a [`Status`](super::Status), among the further fields that a node shows to its operator.
    pub const STATUS: &str = "/v1/status";
}

/// The media type of an answer that comes as one JSON value a line.
pub const LINES: &str = "application/x-ndjson";

/// The header in which a node names its network, in hex. It tells a client with another roster why nothing verifies.
pub const NETWORK_HEADER: &str = "tidewatch-network";

/// The header in which a node names the epoch of its newest roster, from the second on.
pub const EPOCH_HEADER: &str = "tidewatch-epoch";

/// The header in which a node names the date of its roster's last restore, if there has been one.
pub const RESTORED_HEADER: &str = "tidewatch-restored";

/// The header in which a node that has just started names the round of its newest seal, and so asks for any later one.
pub const SEALED_HEADER: &str = "tidewatch-sealed";

/// What went wrong with a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Problem {
    /// A sentence for people.
    pub error: String,
    /// Whether the same request may succeed later.
    pub retry: bool,
}
