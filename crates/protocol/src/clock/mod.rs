//! This node's part in log time: it keeps the time of day, votes for ticks, and notices authors that leave them out.
//! Nothing that saves a reading waits for any of this.

mod backing;
mod wall;

use tidewatch_proof::{LogTime, Round};

pub(crate) use self::backing::Backing;
pub(crate) use self::wall::WallClock;
use crate::Time;
use crate::aggregation::Aggregation;
use crate::context::Context;
use crate::safety::Safety;
use crate::safety::dag::Dag;
use crate::safety::time::Dating;
use crate::tuning::TICK_ROUNDS;
use crate::wire::vote::{Statement, Term, Tick};

/// Votes for ticks.
#[derive(Default)]
pub(crate) struct Ticker {
    /// The newest sealed round at which the clock has been read.
    round: Round,
    /// The vote that is being repeated, and until when.
    sending: Option<(Statement, Time)>,
    wait: Option<Wait>,
}

/// Since when certified ticks have waited for the log.
struct Wait {
    /// The log's time and the sum of the lanes' terms. The wait begins anew when either changes.
    under: (Dating, Term),
    since: Time,
    sealed: Round,
}

impl Ticker {
    /// Reads the clock after a new seal, and votes for its period if that would move the log's time.
    pub(crate) fn vote(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        safety: &Safety,
        aggregation: &mut Aggregation,
        since_1970: Option<Time>,
    ) {
        let round = dag.sealed() - if cx.is_busy { dag.sealed() % TICK_ROUNDS } else { 0 };
        // A wrong clock finds no majority, and must not go on asking for one while the valley rests.
        if let Some((vote, _)) = self.sending.take_if(|(_, until)| round > self.round || cx.now >= *until) {
            aggregation.withdraw(&vote);
        }
        if round > self.round
            && let Some(since_1970) = since_1970
        {
            self.round = round;
            let vote = Statement::Tick(Tick::at(round, since_1970.as_secs()));
            if vote.fits(&cx.params) {
                aggregation.cast(cx, dag, safety, &vote);
                self.sending = Some((vote, cx.now + LogTime::PERIOD / 2));
            }
        }
    }

    /// Whether all authors keep leaving certified ticks out. By then each lane has twice been the first of a round, and an
    /// author that missed the certificate has asked for it by repeating its vote.
    pub(crate) fn is_censored(&mut self, cx: &Context, dag: &Dag, logged: Round) -> bool {
        let terms = dag.elections().iter().fold(0, |sum: Term, it| sum.wrapping_add(it.office().term));
        let under = (dag.ticks.logged(), terms);
        let wait = self.wait.take().filter(|wait| wait.under == under);
        self.wait =
            dag.ticks.waiting().map(|_| wait.unwrap_or(Wait { under, since: cx.now, sealed: dag.sealed() }));
        self.wait.as_ref().is_some_and(|wait| {
            cx.now > wait.since + LogTime::PERIOD / 2 + cx.timers.inclusion_timeout()
                && logged > wait.sealed + 2 * Round::from(cx.params.lanes) + TICK_ROUNDS
        })
    }
}
