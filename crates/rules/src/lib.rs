//! Alert rules, as a pure function of their own gauges' entries, indices and log times. No clock is read.
//!
//! A reading has two times: its *date*, which only its gauge vouches for, and its *log time*, which the nodes agree on.
//! Those and the gauge's earlier readings give it a class:
//!
//! | Class | It is | Counts toward an alert | Counts toward `clear` |
//! |---|---|---|---|
//! | repeat | like an earlier reading in date and value | only if it may be of this moment | against, as if it were new |
//! | misdated | dated after its log time | at its date | against |
//! | stray | dated before an earlier sound reading | at its date | against, as a gap |
//! | sound | none of those | at its date | at its date |
//!
//! `history` gives the class, `flood` says whether a gauge is surely high, and `calm` whether it is surely low.
//! Between the two, `ebb` tells one flood from the next. A rule on `silence` needs none of these.
//! A [`Watch`] joins the gauges of one rule. Times are milliseconds since 1970.

mod absence;
mod calm;
mod crests;
pub mod dating;
pub mod duration;
mod ebb;
mod enrolled;
mod file;
mod flood;
mod gauge;
mod history;
mod moment;
mod pace;
mod quantity;
mod silence;
mod unsealed;
mod watch;
mod window;

pub use self::file::{Certainty, Rule, Rules, RulesError, Severity, Status, Take, Urgency, is_not_xml};
pub use self::moment::Moment;
pub use self::quantity::Millionths;
pub use self::watch::{Alert, Answer, EVIDENCE_MAX, Record, RuleState, Standing, Vote, Watch};

/// Documents name it. It steps whenever the same log would give other documents.
pub const VERSION: u32 = 6;
/// The earliest whose documents can be [derived again](Rule::as_of).
pub const VERSION_MIN: u32 = 3;

/// How far a right clock may be from log time.
const SLACK_MS: i64 = 60_000;
/// How far log time is behind the truth in a valley that is at work.
const LAG_MS: i64 = 10_000;
