//! Whose votes count now. It is shown to operators as the margin, and the protocol never acts on it.
//!
//! Being heard shows nothing: a node that is deaf, fenced or catching up still talks. Only verified votes count,
//! and it takes two kinds, because a node can be fit for one and not the other. One that is fenced, or cannot get
//! vertices, still signs seals. One whose log is behind still echoes.
//!
//! A certificate closes as soon as it has a quorum, so the signers of a few seconds are added up. A node that is
//! always the slowest is in none of them, so now and then one of its own votes is verified instead. The count
//! can err low, and errs high only for those few seconds after a node has died or stopped voting.

use tidewatch_proof::{NodeId, Params, Round, Signers, VoteSignature};

use super::roll_call::RollCall;
use crate::Time;
use crate::context::Context;
use crate::safety::dag::Dag;
use crate::tuning::{LIVE_FOR, TURNOUT_ROUNDS, VERIFY_PAUSE};
use crate::wire::vote::{Stage, Statement};

pub(crate) struct Turnout {
    window: Time,
    /// For each node, its last echo of a vertex and its last vote for a seal.
    last: Vec<[LastVote; 2]>,
    verify_at: Time,
    pub(crate) roll_call: RollCall,
}

#[derive(Clone, Copy, Default)]
struct LastVote {
    round: Round,
    counts_until: Time,
}

impl Turnout {
    pub(crate) fn new(params: &Params) -> Self {
        let window = LIVE_FOR.max(Time::from_millis(params.pace_ms.into()) * TURNOUT_ROUNDS);
        Self {
            window,
            last: vec![Default::default(); params.nodes],
            verify_at: Time::ZERO,
            roll_call: RollCall::new(params.nodes),
        }
    }

    /// Takes verified votes. A round counts once, so a deaf node gains nothing by repeating its last vote.
    pub(crate) fn record(&mut self, statement: &Statement, signers: &Signers, now: Time) {
        // A timeout vote needs no sync, and passes any fence.
        let saw =
            if matches!(statement, Statement::Timeout { .. }) { RollCall::saw } else { RollCall::saw_vote };
        signers.iter().for_each(|signer| saw(&mut self.roll_call, signer, now));
        let Some((kind, round)) = kind_and_round(statement) else { return };
        for signer in signers.iter() {
            let last = &mut self.last[signer.index()][kind];
            if round > last.round {
                *last = LastVote { round, counts_until: now + self.window };
            }
        }
    }

    /// Takes a vote that came too late for its certificate, if none has lately spoken for its sender.
    pub(crate) fn on_vote(
        &mut self,
        cx: &Context,
        dag: &Dag,
        from: NodeId,
        statement: &Statement,
        signature: &VoteSignature,
    ) {
        let Some((kind, round)) = kind_and_round(statement) else { return };
        let last = self.last[from.index()][kind];
        let is_wanted = cx.now + self.window / 2 > last.counts_until && round > last.round.max(dag.floor());
        if !is_wanted || cx.now < self.verify_at || !statement.fits(&cx.params) || dag.is_open(statement) {
            return;
        }
        self.verify_at = cx.now + VERIFY_PAUSE;
        let signer = Signers::of(cx.params.nodes, [from]);
        if cx.keys.check_votes(&signer, &statement.message(&cx.params), signature) {
            self.record(statement, &signer, cx.now);
        }
    }

    /// Whether a node has lately both echoed a vertex and voted for a seal. Unless the valley has stalled, that
    /// includes the last rounds up to `sealed`, however long ago they were.
    pub(crate) fn is_voter(&self, node: NodeId, now: Time, sealed: Option<Round>) -> bool {
        let oldest = sealed.map_or(Round::MAX, |sealed| sealed.saturating_sub(TURNOUT_ROUNDS.into()) + 1);
        self.last[node.index()].iter().all(|vote| now < vote.counts_until || vote.round >= oldest)
    }

    /// How long a vote counts.
    pub(crate) fn window(&self) -> Time {
        self.window
    }
}

/// Which of the two kinds a statement is, as an index, if it is either.
fn kind_and_round(statement: &Statement) -> Option<(usize, Round)> {
    match statement {
        Statement::Slots { stage: Stage::Echo, round, choices } => {
            choices.iter().any(|(_, vertex)| vertex.is_some()).then_some((0, *round))
        }
        Statement::Seal(head) => Some((1, head.round)),
        Statement::Slots { .. } | Statement::Timeout { .. } | Statement::Tick(_) => None,
    }
}
