//! How far a change has come, and why it has come no further.

use std::sync::Arc;

use tidewatch_proof::Roster;

/// What is being waited for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A quorum of the present roster serves, and has the change on its disks.
    Staging,
    /// Enough of the next roster have the change, and have caught up.
    CatchingUp,
    /// A quorum of the next roster serves under it. This is first told just before the order is handed in, after which the
    /// change may come into force at any time.
    Ordering,
    /// Enough of the next roster hold the whole log of the nodes that have left.
    Releasing,
}

/// How far a change has come.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Progress {
    /// The step.
    pub step: Step,
    /// The nodes that have taken it.
    pub done: usize,
    /// How many must.
    pub needed: usize,
    /// The entries that the newcomers have copied between them, and would have with the whole log.
    pub copied: (u64, u64),
    /// Once it has stood still for some seconds: some of the nodes that it waits for, each with the reason.
    pub laggards: Vec<String>,
}

/// Why a change was not applied to the end.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    /// The change is stale, unsound or short of signatures.
    #[error("the change was refused, and nothing has changed: {0}")]
    Refused(tidewatch_proof::Error),
    /// A rival change ended the epoch.
    #[error("another change came into force first, so this one never will: propose and sign it again")]
    Overtaken,
    /// The log's time has passed the change's.
    #[error(
        "the change has expired, by the log's time: delete it, and propose and sign it again. If it is new, compare \
         this machine's clock with the nodes', or propose it with a longer `--valid-for`"
    )]
    Expired,
    /// The roster has a change that the valley has not.
    #[error(
        "the nodes hold another roster, so a restore has undone a change in this file. Run `tidewatch roster update` on a \
         copy from before that change, and propose and sign again whatever is missing"
    )]
    Undone,
    /// The order was kept back, since it would have waited in the nodes for the outage to end.
    #[error("no node finds a quorum of its peers voting, so the valley could not log the change now")]
    Stalled,
    /// Too few nodes took a step.
    #[error("{} of the {} nodes that are needed {}\n{}", .progress.done, .progress.needed, .progress.step.failure(), .progress.laggards.join("\n"))]
    Stuck {
        /// How far it came.
        progress: Progress,
        /// The next roster, if it is known to be in force.
        in_force: Option<Arc<Roster>>,
    },
}

impl ApplyError {
    /// Whether the change can never come into force, even if its order is out.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Stalled | Self::Stuck { .. })
    }
}

impl Step {
    fn failure(self) -> &'static str {
        match self {
            Self::Staging => "serve and have taken the change.",
            Self::CatchingUp => {
                "for the next roster are ready, so it would have no quorum, or too little to spare."
            }
            Self::Ordering => "serve under the next roster.",
            Self::Releasing => "hold the whole log.",
        }
    }
}
