//! Bringing back a valley that has lost more journals than it can spare. `docs/restoring.md` has the steps.
//!
//! The nodes must not simply go on from the best log that is left, since their keys may have sealed more after it. So the only
//! thing that they sign there is the closing of that epoch, under the authority's order. Every seal of the lost stretch
//! contradicts that change on its face, and whoever follows the roster refuses it. The lost stretch may have had further
//! epochs, with the same keys. So the change is dated, and all later epochs begin at a round which those cannot have reached.
//!
//! Each node makes an [`Offer`]. A [`Plan`] finds the longest log in those and the archives, and gives the change that the authority
//! signs. Each [`Voter`] then votes for it, [`Votes`] joins a quorum, and each node [takes it up](take_up) at its next start.

mod changes;
mod date;
mod end;
mod fill;
mod folder;
mod held;
mod migrate;
mod notice;
mod offer;
mod plan;
mod source;
mod stopped_node;
mod survivors;
mod voter;
mod votes;

pub use self::folder::take_up;
pub use self::notice::Notice;
pub use self::offer::{Named, Offer};
pub use self::plan::{Plan, newest_roster};
pub use self::stopped_node::StoppedNode;
pub use self::voter::Voter;
pub use self::votes::Votes;
