//! The river, for duty officers: how each gauge is reporting, and what the rules say.
//!
//! Nothing runs until somebody first asks. The `surveyor` then works on a thread of its own.

mod alerts;
mod floods;
pub(crate) mod gauges;
mod lookout;
mod metrics;
pub(crate) mod minutes;
mod overview;
mod said;
mod seeker;
mod shift;
pub(crate) mod surveyor;
