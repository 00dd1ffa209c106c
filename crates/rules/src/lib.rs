//! Alert rules, as a pure function of their own gauges' entries, indices and log times. No clock is read.
//!
//! A reading has two times: its *date*, which only its gauge vouches for, and its *log time*, which the nodes agree on.
//! That is the earliest time at which it can have been saved, and `crest` and `suspended` allow for any later one.
//! How often a gauge reports is stated, by the roster or the rule, and `rule/terms` has what follows from that.
//!
//! `order` says whether a reading is in order, `high` whether it shows its gauge high, and `low` whether the gauge has
//! come down. Any new reading can show the first, but only those in order the second. A rule on `silence` needs none of
//! these. A [`Watch`] joins the gauges of one rule. Times are milliseconds since 1970.

mod agreement;
mod alert;
mod cap_codes;
mod crest;
pub mod dating;
mod doubt;
pub mod duration;
mod file;
mod gain;
mod gauge;
mod high;
mod lead;
mod low;
mod moment;
mod order;
mod packed;
mod quantity;
mod recent;
mod record;
mod rule;
mod silence;
mod suspended;
mod time;
mod unsealed;
mod watch;
mod window;

pub use self::alert::{Alert, Standing, Vote};
pub use self::cap_codes::{Certainty, Severity, Status, Urgency};
pub use self::file::{Rules, RulesError};
pub use self::moment::Moment;
pub use self::quantity::Millionths;
pub use self::record::Record;
pub use self::rule::{Limits, Rule, Take, is_not_xml};
pub use self::unsealed::Digest;
pub use self::watch::{Answer, EVIDENCE_MAX, RuleState, Watch};

/// Documents name it. It steps whenever the same log would give other documents.
pub const VERSION: u32 = 8;

/// How far a right clock may be from log time.
const SLACK_MS: i64 = 60_000;
/// How wrong a clock is taken to be at most, where a date is weighed against others.
const WRONG_MS_MAX: i64 = 24 * 3_600_000;
/// How far log time is behind the truth in a valley that is at work.
const LAG_MS: i64 = 10_000;
