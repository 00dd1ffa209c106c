//! What the promises about the log rest on: this node's votes and their write-ahead log, the certified DAG, the ordering
//! rule, and the sealed log. Nothing here sets a timer.

pub(crate) mod dag;
pub(crate) mod fence;
pub(crate) mod ledger;
pub mod order;
pub(crate) mod pool;
pub(crate) mod salvage;
mod stored;
pub(crate) mod time;
mod votes;
pub(crate) mod wal;

pub(crate) use self::votes::Safety;
