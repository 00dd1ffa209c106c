//! What people decide, as statements in the log.
//!
//! An officer is a writer of the roster like any gauge, with a key, numbers and an allowance. A [`Statement`] is JSON, cut
//! into [`Sheet`]s that the nodes order like readings and never read. Only a [`Book`] gives them a meaning, and it is a pure
//! function of the officers' entries, their indices and log times, and the roster.

mod book;
mod corrections;
mod decision;
mod sheet;
mod statement;

pub use self::book::{Act, Book, Effect, Proposal, Suspension};
pub use self::corrections::{Correction, Corrections};
pub use self::decision::Decision;
pub use self::sheet::Sheet;
pub use self::statement::Statement;
