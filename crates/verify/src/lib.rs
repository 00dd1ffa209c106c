//! How far files of receipts, evidence and alerts can be believed.
//!
//! An [`Input`] is one file, whose signatures and proofs hold under the roster. That may leave [`Doubts`], since retired keys
//! can forge a seal, and a restore can void one. A [`Verifier`] settles those against the present log, and derives alerts again.

mod alert;
pub mod evidence;
mod extra_field;
mod input;
mod logged;
mod not_saved;
mod proofs;
mod restored;
mod retired;
mod time;
mod verifier;

pub use self::alert::Alert;
pub use self::input::{Input, read};
pub use self::retired::{Doubts, Sealer};
pub use self::time::Bounds;
pub use self::verifier::Verifier;
