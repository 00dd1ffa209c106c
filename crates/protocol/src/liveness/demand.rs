//! Which rounds are worth beginning. A round costs every node some pairings and a hundred datagrams, so it needs a reason.
//!
//! - **The log is busy.** A seal that adds k readings asks for the k - 1 rounds after it. Every node sees the seals, so in
//!   a flood nothing more need be said.
//! - **An entry waits.** Its node *calls* the next round, and shows the entry. The call spreads as a certificate does.
//! - **Someone needs a new seal.** That is a call with no entry. Nobody can check its reason, so it is answered slowly.
//! - **A nonce waits.** Nobody can check that either, so only a ration of such calls is answered at once.
//!
//! This only chooses when a round begins. If every call is lost, it begins after [`HEARTBEAT`] all the same.

use tidewatch_proof::{Entry, Head, NodeId, Params, Round};

use crate::context::{Context, Progress};
use crate::mempool::{Mempool, Outlook};
use crate::safety::dag::Dag;
use crate::safety::ledger::Ledger;
use crate::tuning::{HEARTBEAT, PROMPT_ROUNDS_SAVED, prompt_round_pause, unsealed_rounds_max};
use crate::wire::message::Message;
use crate::{Time, aggregation};

#[derive(Default)]
pub(crate) struct Demand {
    /// The last round that needs no call.
    busy: Round,
    /// The last round that was called with an entry, and the last that was called with none.
    urgent: Round,
    called: Round,
    /// The last round that was called for nonces, and the time until which their ration is spent.
    prompt: Round,
    spent_until: Time,
    /// The last round that was to try the authors after a plea for nonces, and when it may begin.
    trial: (Round, Time),
    /// When the last call with an entry was made or heard.
    called_at: Time,
    /// What the newest seal signs.
    newest: Option<Head>,
    /// Whether a new seal has been asked of this node since its last step.
    wants_seal: bool,
}

impl Demand {
    pub(crate) fn new(newest: Option<Head>) -> Self {
        Self { newest, ..Self::default() }
    }

    /// Whether rounds follow each other with no calls.
    pub(crate) fn is_busy(&self, dag: &Dag) -> bool {
        self.busy > dag.sealed()
    }

    /// Whether a round should begin at the usual pace.
    pub(crate) fn is_urgent(&self, round: Round) -> bool {
        round <= self.busy.max(self.urgent)
    }

    /// Whether it should begin at all.
    pub(crate) fn is_called(&self, round: Round) -> bool {
        self.is_urgent(round) || round <= self.called
    }

    /// Whether anything waits for the unsealed rounds: an entry, a trial of the authors, or a new term.
    /// A call's entry may have been logged since, and the nodes that had
    /// logged it already have ignored that call. If they are authors, they have failed nobody.
    pub(crate) fn has_work(&self, mempool: &Mempool, dag: &Dag, ledger: &Ledger) -> bool {
        let slots = dag.rounds_after(ledger.applied()).flat_map(|round| dag.slots(round));
        let mut carried = slots.filter_map(|slot| dag.likely_vertex(slot)).flat_map(|it| &it.body.entries);
        self.is_busy(dag)
            || self.trial.0 > dag.sealed()
            || dag.elections().iter().any(|it| it.office().start > dag.sealed())
            || mempool.next(ledger).next().is_some()
            || carried.any(|entry| entry.follows(ledger.last(entry.sensor())))
    }

    /// Has the rounds up to this one begin at the usual pace.
    pub(crate) fn hurry(&mut self, round: Round) {
        self.busy = self.busy.max(round);
    }

    pub(crate) fn want_seal(&mut self) {
        self.wants_seal = true;
    }

    /// Takes a seal that is newer than all before.
    pub(crate) fn sealed(&mut self, params: &Params, head: &Head) {
        let (round, size) = self.newest.replace(*head).map_or((0, 0), |before| (before.round, before.size));
        // Any round may have ended with a mark, and a log begins with one.
        let marks = head.round.saturating_sub(round) + u64::from(size == 0);
        let added = head.size.saturating_sub(size).saturating_sub(marks);
        self.hurry(head.round + added.saturating_sub(1).min(unsealed_rounds_max(params)));
    }

    /// Takes a call that is news, and passes it on. Its entry has been checked.
    pub(crate) fn call(&mut self, cx: &mut Context, from: NodeId, round: Round, entry: Option<Entry>) {
        match entry {
            Some(_) => (self.urgent, self.called_at) = (round.max(self.urgent), cx.now),
            None => self.called = round,
        }
        aggregation::forward(cx, round, &Message::Call(round, entry), from, 0);
    }

    /// Takes a call for nonces, and passes it on if it is news.
    pub(crate) fn call_for_nonces(&mut self, cx: &mut Context, from: NodeId, round: Round) {
        if round > self.prompt && !self.is_urgent(round) {
            self.prompt = round;
            self.called = self.called.max(round);
            aggregation::forward(cx, round, &Message::NonceCall(round), from, 0);
        }
    }

    /// Lets a round begin then, whatever the ration. It never follows another such round, so liars can only double the rounds.
    pub(crate) fn try_authors(&mut self, round: Round, at: Time) {
        if round > self.trial.0 + 1 {
            self.trial = (round, at);
        }
    }

    /// When the ration lets a round begin, if nonces wait for it.
    pub(crate) fn prompt_at(&self, params: &Params, round: Round) -> Option<Time> {
        let pause = prompt_round_pause(params);
        if round == self.trial.0 {
            return Some(self.trial.1);
        }
        (round <= self.prompt)
            .then(|| (self.spent_until + pause).saturating_sub(PROMPT_ROUNDS_SAVED.max(pause)))
    }

    /// Notes that nonces have cut a rest short.
    pub(crate) fn spend_ration(&mut self, params: &Params, round: Round, now: Time) {
        if round != self.trial.0 {
            self.spent_until = self.spent_until.max(now) + prompt_round_pause(params);
        }
    }

    /// Calls the next round, if nobody has and this node has a reason to. It last began a round, or learned of a seal,
    /// at `active_at`. If its timers have been held for want of work, so are its peers', and they need the call even for
    /// a round that has had one.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        mempool: &Mempool,
        progress: &Progress,
        active_at: Time,
        is_held: bool,
    ) {
        let (next, wants_seal) = (progress.entered + 1, std::mem::take(&mut self.wants_seal));
        if self.is_urgent(next) && !is_held {
            return;
        }
        if let Some(entry) = self.left_out(cx, mempool, progress) {
            self.call(cx, cx.me, next, Some(entry));
        } else if !self.is_called(next) && (wants_seal || cx.is_due(active_at + HEARTBEAT)) {
            self.call(cx, cx.me, next, None);
        }
    }

    /// An entry that this node answers for, that no vertex carries, and that the last call came too early for or has
    /// not helped. A vertex does not count until its round has begun, or a liar could park the entry there.
    fn left_out(&self, cx: &mut Context, mempool: &Mempool, progress: &Progress) -> Option<Entry> {
        let mut runs = mempool.runs().filter(|(_, run)| run.has_mine()).peekable();
        runs.peek()?;
        let outlook = Outlook::up_to(progress.entered, progress.dag, progress.ledger);
        let mut uncarried = runs.filter_map(|(sensor, run)| run.chain(outlook.last(sensor)).next());
        let overdue_at = self.called_at + cx.timers.repair_delay();
        uncarried
            .find(|held| held.since > self.called_at || cx.is_due(overdue_at))
            .map(|held| held.entry.clone())
    }
}
