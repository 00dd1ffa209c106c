//! What a node keeps of the log. `docs/archives.md` has the rules.
//!
//! Its [keeper] checks what the archives hold, and by that drops old entries, or [skips](skipper) to a snapshot.
//! None of this is on the protocol's thread.

mod keeper;
mod mend;
mod skipper;
mod unchecked;

pub(crate) use self::keeper::keep;
pub use self::unchecked::owe_all_checks;
