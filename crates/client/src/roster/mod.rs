//! Following a roster's changes, and putting one in force.

mod apply;
mod around;
mod canvass;
mod courier;
mod progress;
pub mod survey;

use std::time::Duration;

use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use tidewatch_proof::{Error, Hash, NodeId, Roster, Transition};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub use self::apply::{ApplyOptions, SignedChange, apply};
pub use self::courier::bring_up_to_date;
pub use self::progress::{ApplyError, Progress, Step};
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

/// What the nodes have shown of the newest roster that could be had.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Currency {
    /// A quorum of its nodes know of no later one.
    Current,
    /// Too few of them have answered to tell.
    Unshown,
    /// It has been replaced by one that could not be had. A node has shown its closing, or more nodes than may lie say so.
    Replaced,
}

/// The newest roster that a node says it has.
#[derive(Clone, Copy)]
struct Claim {
    epoch: u32,
    hash: Hash,
}

/// What has been heard from the nodes of one roster.
#[derive(Default)]
struct Heard {
    claims: Vec<Claim>,
    /// Whether one has proved that its epoch has ended.
    is_closed: bool,
}

impl Claim {
    fn is_known_to(self, roster: &Roster) -> bool {
        roster.edition(self.epoch).is_some_and(|it| it.hash == self.hash)
    }
}

/// The roster to which these changes lead from the valley's first.
pub fn after(roster: &Roster, changes: &[Transition]) -> Result<Roster, Error> {
    let is_start = roster.transitions().count() <= changes.len()
        && roster.transitions().zip(changes).all(|(own, other)| own.text == other.text);
    let start = if is_start { roster.clone() } else { roster.first() };
    let later = &changes[start.transitions().count()..];
    later.iter().try_fold(start, |roster, change| roster.follow(change))
}

/// Asks a roster's nodes for the roster that follows it. No liar can lead this astray.
pub async fn next(roster: &Roster) -> Next {
    next_noting(roster, None).await
}

/// The same, which notes what it hears as that comes.
async fn next_noting(roster: &Roster, heard: Option<&watch::Sender<Heard>>) -> Next {
    let params = roster.params();
    let http = &Http::of(roster.nodes()).in_network(params.network);
    let mut nodes = Vec::from_iter((0..params.nodes as u16).map(NodeId));
    nodes.shuffle(&mut rand::rng());
    let ask = |node| async move {
        let status = timeout(STATUS_TIME_MAX, http.roster_status(node)).await.ok()?.ok()?;
        let claim = Claim { epoch: status.epoch, hash: status.roster };
        heard.inspect(|it| it.send_modify(|heard| heard.claims.push(claim)));
        if claim.is_known_to(roster) {
            // A node that has yet to catch up may have forgotten a change.
            return status.serving.then_some(None);
        }
        // The closing is short, so it gets through where a long change does not.
        if let Some(heard) = heard.filter(|_| claim.epoch > params.epoch)
            && let Ok(Ok(closing)) = timeout(STATUS_TIME_MAX, http.closing(node, params.epoch)).await
        {
            heard.send_modify(|heard| heard.is_closed |= closing.verify(roster).is_ok());
        }
        timeout(TRANSITION_TIME_MAX, http.shown_by(node, roster, claim.epoch)).await.ok()?.map(Some)
    };
    let (mut answers, mut confirmations) = (stream::iter(nodes).map(ask).buffer_unordered(ASKED_AT_ONCE), 0);
    while confirmations < params.quorum()
        && let Some(answer) = answers.next().await
    {
        confirmations += usize::from(matches!(answer, Some(None)));
        if let Some(next) = answer.flatten() {
            return Next::Roster(Box::new(next));
        }
    }
    Next::Unknown { witnesses: confirmations }
}

/// Walks to the newest roster that can be had. Also returns how many of its nodes know of no later one.
pub async fn newest(mut roster: Roster) -> (Roster, usize) {
    loop {
        match next(&roster).await {
            Next::Roster(next) => roster = *next,
            Next::Unknown { witnesses: confirmations } => return (roster, confirmations),
        }
    }
}

/// The same walk, for a caller that must work with no node in reach. Each step gets only `patience`, unless a node has told of
/// a roster that is still lacking.
pub async fn newest_within(mut roster: Roster, patience: Duration) -> (Roster, Currency) {
    // The claims of each roster's nodes, with how many of those may lie.
    let mut claimed = Vec::<(Vec<Claim>, usize)>::new();
    loop {
        let (heard, params) = (watch::Sender::<Heard>::default(), roster.params());
        let lacking = |claims: &[Claim]| claims.iter().filter(|claim| !claim.is_known_to(&roster)).count();
        let given_up = async {
            sleep(patience).await;
            if lacking(&heard.borrow().claims) > 0 {
                sleep(TRANSITION_TIME_MAX).await;
            }
        };
        let next = tokio::select! {
            next = next_noting(&roster, Some(&heard)) => next,
            () = given_up => Next::Unknown { witnesses: 0 },
        };
        let Heard { claims, is_closed } = heard.send_replace(Heard::default());
        claimed.push((claims, params.faults()));
        let is_replaced = is_closed || claimed.iter().any(|(claims, liars)| lacking(claims) > *liars);
        match next {
            Next::Roster(next) => roster = *next,
            Next::Unknown { witnesses: confirmations } if confirmations >= params.quorum() => {
                return (roster, Currency::Current);
            }
            Next::Unknown { .. } => {
                return (roster, if is_replaced { Currency::Replaced } else { Currency::Unshown });
            }
        }
    }
}
