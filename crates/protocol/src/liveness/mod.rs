//! What keeps the log moving: when rounds start, when to vote and to complain, and who writes. A mistake here costs
//! time and nothing else, since every vote still has to pass [`crate::safety`].

pub(crate) mod ballot;
pub(crate) mod blame;
pub mod election;
pub(crate) mod lag;
pub(crate) mod pace;
pub(crate) mod timers;
pub(crate) mod voter;
