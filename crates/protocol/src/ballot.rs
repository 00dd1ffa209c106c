//! What this node votes in one round, and when it gives up.
//!
//! A vote for nil cannot be taken back, and where every correct node is needed, one such vote sinks a
//! slot. So a timer that runs out only makes the node *complain*, which binds it to nothing: it still
//! echoes the vertex if that comes. It gives up once the complaints have dismissed the author and left
//! the slot an *orphan*, and all nodes learn that at about one moment. A slow node thus delays a slot, and
//! no more. Only much longer timers vote nil unasked, so that every slot closes whatever went wrong.

use std::collections::BTreeMap;

use tidewatch_proof::{Head, Round};

use crate::Time;
use crate::aggregation::Aggregation;
use crate::context::Context;
use crate::dag::Dag;
use crate::order::Known;
use crate::signing::{Cues, Votes};
use crate::spread::{Sighting, Spread};
use crate::vote::{Choice, Lane, Lanes, Slot, Stage, Statement, Term, all_lanes};
use crate::wal::{Position, Record};

/// Retries that a seal gets, before the readies behind it are signed.
const SEAL_RETRIES: u32 = 8;

/// This node's part in one round.
#[derive(Default)]
pub(crate) struct Ballot {
    pub(crate) echo: Votes,
    pub(crate) ready: Votes,
    pub(crate) head: Option<Head>,
    /// When it chose that head, if in this life.
    pub(crate) head_at: Option<Time>,
    /// The records of that head, and of the newest echo or ready.
    pub(crate) head_record: Position,
    vote_record: Position,
    /// Statements that are due, and wait for their records to become durable.
    pub(crate) held: Vec<(Position, Statement)>,
    /// Set when the node becomes free to cast new votes here. Its timers run from then.
    pub(crate) opening: Option<Opening>,
    pub(crate) is_closed: bool,
    pub(crate) closed_at: Option<Time>,
    /// The lanes whose authors it has blamed for this round.
    blamed: Lanes,
    /// When the first vertex was echoed, and the lanes that then kept the others waiting.
    first_echo_at: Option<Time>,
    pub(crate) struck: Lanes,
    /// When it found each orphan.
    orphans: BTreeMap<Lane, Time>,
    /// The lanes in which nodes may differ, and whether they probably do.
    doubtful: Lanes,
    is_split: bool,
}

pub(crate) struct Opening {
    pub(crate) at: Time,
    pub(crate) terms: Vec<Term>,
}

/// What a vote depends on.
#[derive(Clone, Copy)]
pub(crate) struct Sight<'a> {
    pub(crate) dag: &'a Dag,
    pub(crate) spread: &'a Spread,
    /// The round up to which the order is known or foreseen.
    pub(crate) foreseen: Round,
}

/// What a step of voting leaves for others to do.
#[derive(Default)]
pub(crate) struct Findings {
    /// Slots whose author, in that term, has failed.
    pub(crate) failed: Vec<(Slot, Term)>,
    /// Slots whose vertex should have begun to arrive.
    pub(crate) awaited: Vec<Slot>,
}

/// One slot, as it stands.
#[derive(Clone, Copy)]
struct Case {
    slot: Slot,
    opened_at: Time,
    /// The first term that may have written it, and the present one.
    terms: [Term; 2],
    sightings: [Sighting; 2],
    certified: Choice,
    is_orphan: bool,
    /// Whether it is an orphan that has had its time.
    is_abandoned: bool,
    is_lie: bool,
    is_revealed: bool,
    /// Whether so many have readied nil that the slot can never be committed.
    is_forsaken: bool,
}

impl Ballot {
    pub(crate) fn votes(&mut self, stage: Stage) -> &mut Votes {
        if stage == Stage::Echo { &mut self.echo } else { &mut self.ready }
    }

    pub(crate) fn decide(&mut self, cx: &mut Context, stage: Stage, slot: Slot, choice: Choice) {
        let earlier = self.votes(stage).choices.insert(slot.lane, choice);
        assert!(earlier.is_none(), "a node votes once in each stage of a slot");
        self.vote_record = cx.wal.record(slot.round, &Record::Vote(stage, slot, choice));
    }

    /// Casts whichever votes can be decided now, and finds the authors that have failed.
    pub(crate) fn consider(
        &mut self,
        cx: &mut Context,
        (sight, gather): (Sight, &Aggregation),
        round: Round,
        findings: &mut Findings,
    ) {
        let known = sight.dag.known_in(round);
        for slot in sight.dag.slots(round) {
            let Some(case) = self.case(cx, (sight, gather), slot) else { return };
            let bit = 1 << slot.lane;
            self.doubtful |= if case.is_orphan || case.is_lie { bit } else { 0 };
            self.is_split |= case.is_lie || case.is_abandoned && case.sightings[0] == Sighting::Header;
            let mut failed = case.sightings[0] == Sighting::Lie || sight.dag.is_omittable(slot);
            if !self.echo.choices.contains_key(&slot.lane) {
                failed |= self.consider_echo(cx, (sight, gather), case, findings);
            }
            if self.echo.choices.contains_key(&slot.lane) {
                self.first_echo_at.get_or_insert(cx.now);
            } else if crate::on!("TW_RIVALS") && !case.is_orphan {
                // If all lanes lie, none is late beside another.
                let slack = cx.timers.retry().mul_f64(crate::knob!("TW_RIVALS", 0));
                let at_last = case.opened_at + cx.timers.retry() * 2;
                let pacemaker = self.first_echo_at.map_or(at_last, |at| at.min(at_last));
                self.struck |= if cx.is_due(pacemaker + slack) { bit } else { 0 };
            }
            if !self.ready.choices.contains_key(&slot.lane) && known.empty & bit == 0 {
                failed |= self.consider_ready(cx, gather, case);
            }
            failed |= is_in_limbo(cx, case, known);
            // Its author is gone already, and the successor was not to write there.
            failed &= !(has_prompt_nil() && case.is_orphan);
            if failed && self.blamed & bit == 0 && !self.is_bystander(slot.lane) {
                self.blamed |= bit;
                findings.failed.push((slot, case.terms[0]));
            }
        }
    }

    /// The statements that should be signed now: they are due, and their votes would survive a power cut.
    pub(crate) fn sign(&mut self, cx: &mut Context, sight: Sight, round: Round) -> Vec<Statement> {
        let cues = Cues {
            stage: Stage::Echo,
            known: sight.dag.known_in(round),
            opened_at: self.opening.as_ref().map_or(Time::ZERO, |opening| opening.at),
            hold: Time::ZERO,
            doubtful: self.doubtful,
            is_split: self.is_split,
        };
        let hold = self.ready_hold(cx, sight, round);
        for cues in [cues, Cues { stage: Stage::Ready, hold, is_split: false, ..cues }] {
            for choices in self.votes(cues.stage).sign(cx, cues) {
                self.held.push((self.vote_record, Statement::Slots { stage: cues.stage, round, choices }));
            }
        }
        let durable = self.held.extract_if(.., |(record, _)| cx.wal.is_durable(*record));
        durable.map(|(_, statement)| statement).collect()
    }

    fn case(&mut self, cx: &mut Context, (sight, gather): (Sight, &Aggregation), slot: Slot) -> Option<Case> {
        let Opening { at, terms } = self.opening.as_ref()?;
        let terms = [
            sight.spread.first_term(sight.dag, slot, terms[usize::from(slot.lane)]),
            sight.dag.term(slot.lane),
        ];
        let sightings = terms.map(|term| sight.spread.sighting(slot, term));
        let mut case = Case {
            slot,
            opened_at: *at,
            terms,
            sightings,
            certified: sight.dag.certified(slot),
            is_orphan: terms[0] != terms[1] || sight.dag.is_orphan(slot),
            is_lie: sightings.contains(&Sighting::Lie),
            is_forsaken: gather.poll(Stage::Ready, slot).is_some_and(|poll| poll.is_lost(&cx.charter)),
            is_revealed: sight.dag.is_revealed(slot.lane),
            is_abandoned: false,
        };
        if has_prompt_nil() {
            case.is_abandoned = case.is_orphan;
        } else if case.is_orphan {
            let orphaned_at = *self.orphans.entry(slot.lane).or_insert(cx.now);
            // A vertex may be on its way, if only the successor's, and a split costs more than waiting.
            let may_come =
                sightings.contains(&Sighting::Header) || orphaned_at < case.opened_at + cx.timers.silent();
            let grace = if may_come { cx.timers.grace() } else { Time::ZERO };
            case.is_abandoned = cx.is_due((case.opened_at + patience(cx, case)).max(orphaned_at + grace));
        }
        Some(case)
    }

    /// Whether a lane's vertex came, and another lane is the likely cause of whatever befell it.
    fn is_bystander(&self, lane: Lane) -> bool {
        self.doubtful != 0
            && self.doubtful >> lane & 1 == 0
            && self.echo.choices.get(&lane).is_some_and(Option::is_some)
    }

    /// Returns whether the author has failed.
    fn consider_echo(
        &mut self,
        cx: &mut Context,
        (Sight { dag, .. }, gather): (Sight, &Aggregation),
        case: Case,
        findings: &mut Findings,
    ) -> bool {
        let Case { slot, opened_at, terms, .. } = case;
        let mut vertices = dag.vertices(slot).filter(|(_, vertex)| terms.contains(&vertex.header().term));
        let sound = vertices.find(|(_, held)| held.body.edges.are_justified(dag, slot.round, dag.sealed()));
        if let Some((digest, _)) = sound.filter(|_| !case.is_lie) {
            self.decide(cx, Stage::Echo, slot, Some(digest));
            return false;
        }
        let is_lost = case.is_lie
            || case.is_forsaken
            || gather.poll(Stage::Echo, slot).is_some_and(|poll| poll.is_lost(&cx.charter));
        let is_late = cx.is_due(opened_at + patience(cx, case));
        let is_moot = case.is_abandoned || is_late && case.certified.is_some();
        if is_lost || is_moot || cx.is_due(opened_at + cx.timers.overdue()) {
            self.decide(cx, Stage::Echo, slot, None);
        } else if cx.is_due(opened_at + cx.timers.awaited()) {
            findings.awaited.push(slot);
        }
        (is_lost || is_late) && case.certified.is_none()
    }

    /// Returns whether the author has failed.
    fn consider_ready(&mut self, cx: &mut Context, gather: &Aggregation, case: Case) -> bool {
        let is_split = gather.poll(Stage::Echo, case.slot).is_some_and(|poll| poll.is_split(&cx.charter));
        let patience = if is_split { cx.timers.split() } else { cx.timers.lapsed() };
        let is_given_up = case.is_forsaken || cx.is_due(case.opened_at + patience);
        let is_hopeless = case.is_orphan
            && (case.is_lie || self.echo.outrun_at().is_some_and(|at| cx.is_due(at + cx.timers.grace() / 2)));
        if case.certified.is_some() || is_given_up || is_hopeless {
            self.decide(cx, Stage::Ready, case.slot, case.certified);
        }
        is_given_up && case.certified.is_none()
    }

    /// How long a round's readies wait for the seal that would make them needless. None will come while an
    /// earlier round's readies have been counted and left a slot in doubt.
    fn ready_hold(&self, cx: &Context, sight: Sight, round: Round) -> Time {
        let needs_anchor = |earlier: Round| {
            let known = sight.dag.known_in(earlier);
            known.committed | known.passed != 0
                && known.committed | known.empty != all_lanes(cx.charter.lanes)
        };
        let is_doubtful = (sight.dag.sealed() + 1..round).any(needs_anchor)
            || self.ready.choices.values().any(Option::is_none);
        match (is_doubtful, round <= sight.foreseen) {
            (true, _) => Time::ZERO,
            (false, true) => cx.timers.retry() * SEAL_RETRIES,
            (false, false) => cx.timers.retry() * SEAL_RETRIES / 2,
        }
    }
}

/// Whether orphans are given up at once. Successors then do not write in them.
pub(crate) fn has_prompt_nil() -> bool {
    crate::on!("TW_UNDERSTUDIES") || crate::on!("TW_PROMPT_NIL")
}

/// How long a vertex may take. The short timers are only for an author that shows no sign of life.
/// A successor writes at once or never.
fn patience(cx: &Context, Case { slot, opened_at, terms, sightings, is_revealed, .. }: Case) -> Time {
    let (author, halfway) = (cx.schedule.author(slot, terms[1]), cx.timers.silent() / 2);
    let is_alive = sightings.contains(&Sighting::Header)
        || is_revealed && terms[0] == terms[1] && cx.peers.is_heard_since(author, opened_at + halfway);
    match is_alive {
        true => cx.timers.late(),
        false if is_revealed && cx.peers.is_gone(author, cx.now) => halfway,
        false => cx.timers.silent(),
    }
}

/// Whether a slot stays certified but not committed, while another of its round is. It makes all wait for an anchor.
fn is_in_limbo(cx: &mut Context, case: Case, known: Known) -> bool {
    known.committed != 0
        && (known.certified & !known.committed) >> case.slot.lane & 1 == 1
        && cx.is_due(case.opened_at + cx.timers.lapsed() + cx.timers.late())
}
