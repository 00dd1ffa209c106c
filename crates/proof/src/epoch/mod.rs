//! How a roster changes. `docs/formats.md` gives every byte.
//!
//! A [`Change`] is a text. The [`Authority`] signs an [`Order`] that names it, and the log takes that order like any
//! entry. The mark that follows ends the epoch, and its receipt is a [`Closing`]. With the text, that is a
//! [`Transition`], which [`Roster::follow`](crate::Roster::follow) takes from anyone.

mod authority;
mod change;
mod directory;
mod edition;
mod order;
mod packed;
mod past;
mod replaced;
mod staging;
mod text;
mod transition;
mod vote_keys;

pub use authority::{Authority, Holder, HolderSecret};
pub use change::{Change, Successor};
pub use directory::{Directory, Peer};
pub use edition::Edition;
pub use order::{Order, Purpose, Terms};
pub(crate) use past::Past;
pub use staging::{Staged, Staging};
pub use text::{ChangeText, TextId};
pub use transition::{Closing, Transition};
pub(crate) use vote_keys::VoteKeys;
