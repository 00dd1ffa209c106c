//! Passing on readings that are not saved, for a stretch of the river that is cut off.

use serde::{Deserialize, Serialize};
use tidewatch_proof::Unsealed;

/// The most unsealed entries of one sensor that a node holds, or takes at once.
pub const UNSEALED_EACH_MAX: usize = 16;
/// The most sensors that a follower can name.
pub const UNSEALED_SENSORS_MAX: usize = 256;
/// The most in one answer.
pub const UNSEALED_PAGE_MAX: usize = 4_096;

/// Whose unsealed readings are wanted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct UnsealedQuery {
    /// Up to 256 ids, with commas between; all sensors if left out.
    #[cfg_attr(feature = "openapi", param(pattern = "^[0-9]+(,[0-9]+)*$"))]
    pub sensors: Option<String>,
    /// The `cursor` of this node's last answer. It then waits up to 5 s for something newer.
    pub after: Option<u64>,
}

/// Readings that are not saved. Only their signatures can be checked, and a liar can pass old ones on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UnsealedPage {
    /// The last to have come is first.
    pub unsealed: Vec<Unsealed>,
    /// For the next request.
    pub cursor: u64,
}

/// A sensor's newest readings, sent ahead of its backlog.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Previews {
    /// Up to 16, oldest first.
    pub unsealed: Vec<Unsealed>,
}

/// What became of [`Previews`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Previewed {
    /// Whether a follower has lately asked for that sensor. If not, the node has dropped them: send it none for 30 s.
    pub wanted: bool,
}
