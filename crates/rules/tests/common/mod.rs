//! What several of these test programs need.

use tidewatch_proof::LogTime;
use tidewatch_rules::{Answer, Watch};

/// The answer if the rows of each sum are all that there were, and none was an extra one. No gate takes that on trust, but
/// all-clears do. So those two doubts must not pass for the one that a test looks for.
pub(crate) fn answer_on_trust(watch: &Watch, now: LogTime) -> Answer {
    let (state, agree) = (watch.state(now), watch.rule().agree.unwrap_or(1));
    if state.answer != Answer::Unknown {
        return state.answer;
    }
    let doubts = watch.doubted(now).filter_map(|gauge| watch.why_doubted(gauge, now));
    let (trusted, others): (Vec<_>, Vec<_>) =
        doubts.partition(|why| why.starts_with("has no period") || why.starts_with("repeats rows"));
    if !trusted.is_empty() && state.high.len() + others.len() < agree {
        Answer::Clear
    } else {
        Answer::Unknown
    }
}
