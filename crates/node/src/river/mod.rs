//! The river, for duty officers: how each gauge is reporting, and what the rules say.
//!
//! Nothing runs until somebody first asks. The `surveyor` then works on a thread of its own.

mod floods;
pub(crate) mod gauges;
mod lookout;
mod metrics;
mod minutes;
mod overview;
mod seeker;
pub(crate) mod surveyor;
