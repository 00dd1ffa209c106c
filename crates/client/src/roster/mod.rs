//! Following a roster's changes, and putting one in force.

mod apply;
mod courier;
mod progress;
mod tracker;

use std::time::Duration;

use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tidewatch_proof::{Hash, NodeId, Roster};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub use self::apply::{ApplyOptions, SignedChange, apply};
pub use self::courier::bring_up_to_date;
pub use self::progress::{ApplyError, Progress, Step};
pub(crate) use self::tracker::{Named, Tracker};
use crate::Http;

/// The nodes that are asked for a transition at once. Each may send megabytes.
const ASKED_AT_ONCE: usize = 16;
/// How long a node gets to say that it knows of a change, before another is asked in its place.
const STATUS_TIME_MAX: Duration = Duration::from_secs(3);

const TRANSITION_TIME_MAX: Duration = Duration::from_secs(60);

/// What the nodes of a roster say of its end.
#[derive(Debug)]
pub enum Next {
    /// This roster has replaced it, which one of them has proved.
    Roster(Box<Roster>),
    /// So many serve, and said that they know of no later one. If they are a quorum, there was none a moment ago.
    Unknown {
        /// How many.
        witnesses: usize,
    },
}

/// The newest roster that a node says it has.
#[derive(Clone, Copy)]
struct Claim {
    epoch: u32,
    hash: Hash,
}

impl Claim {
    fn is_known_to(self, roster: &Roster) -> bool {
        roster.edition(self.epoch).is_some_and(|it| it.hash == self.hash)
    }
}

/// Asks a roster's nodes for the roster that follows it. No liar can lead this astray.
pub async fn next(roster: &Roster) -> Next {
    next_noting(roster, &|_| {}).await
}

/// The same, which tells `note` of each node's claim as it comes.
async fn next_noting(roster: &Roster, note: &(impl Fn(Claim) + Sync)) -> Next {
    let params = roster.params();
    let http = &Http::of(roster.nodes()).in_network(params.network);
    let mut nodes = Vec::from_iter((0..params.nodes as u16).map(NodeId));
    nodes.shuffle(&mut rand::rng());
    let ask = |node| async move {
        let status = timeout(STATUS_TIME_MAX, http.roster_status(node)).await.ok()?.ok()?;
        let claim = Claim { epoch: status.epoch, hash: status.roster };
        note(claim);
        if claim.is_known_to(roster) {
            // A node that has yet to catch up may have forgotten a change.
            return status.serving.then_some(None);
        }
        timeout(TRANSITION_TIME_MAX, shown_by(http, node, roster, claim.epoch)).await.ok()?.map(Some)
    };
    let (mut answers, mut witnesses) = (stream::iter(nodes).map(ask).buffer_unordered(ASKED_AT_ONCE), 0);
    while witnesses < params.quorum()
        && let Some(answer) = answers.next().await
    {
        witnesses += usize::from(matches!(answer, Some(None)));
        if let Some(next) = answer.flatten() {
            return Next::Roster(Box::new(next));
        }
    }
    Next::Unknown { witnesses }
}

/// The first roster that [outranks](Roster::outranks) this one, among those that a node proves up to the epoch which it names.
/// That is the next, unless a restore has undone some of this one's changes.
async fn shown_by(http: &Http, node: NodeId, roster: &Roster, epoch: u32) -> Option<Roster> {
    let follow = async |roster: Roster| {
        let transition = http.transition(node, roster.params().epoch).await.ok()?;
        tokio::task::spawn_blocking(move || roster.follow(&transition).ok()).await.ok()
    };
    if epoch > roster.params().epoch
        && let Some(next) = follow(roster.clone()).await?
    {
        return Some(next);
    }
    let mut other = roster.first();
    while other.params().epoch < epoch && !other.outranks(roster) {
        other = follow(other).await??;
    }
    other.outranks(roster).then_some(other)
}

/// Walks to the newest roster that can be had. Also returns how many of its nodes know of no later one.
pub async fn newest(mut roster: Roster) -> (Roster, usize) {
    loop {
        match next(&roster).await {
            Next::Roster(next) => roster = *next,
            Next::Unknown { witnesses } => return (roster, witnesses),
        }
    }
}

/// The same walk, for a caller that must work with no node in reach. Each step gets only `patience`, unless a node has told of
/// a roster that is still lacking.
///
/// Also returns whether the result is in doubt: such a roster could not be had, and no quorum denies that there is one.
pub async fn newest_within(mut roster: Roster, patience: Duration) -> (Roster, bool) {
    let claims = watch::Sender::new(Vec::<Claim>::new());
    let note = |claim| claims.send_modify(|all| all.push(claim));
    loop {
        let lacks_one = || claims.borrow().iter().any(|claim| !claim.is_known_to(&roster));
        let given_up = async {
            sleep(patience).await;
            if lacks_one() {
                sleep(TRANSITION_TIME_MAX).await;
            }
        };
        let next = tokio::select! {
            next = next_noting(&roster, &note) => next,
            () = given_up => Next::Unknown { witnesses: 0 },
        };
        match next {
            Next::Roster(next) => roster = *next,
            Next::Unknown { witnesses } => {
                let is_in_doubt = lacks_one() && witnesses < roster.params().quorum();
                return (roster, is_in_doubt);
            }
        }
    }
}
