//! All that a node knows to be certified: recent rounds with their vertices, the newest seal, and the terms.

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Round};

use crate::order::{Edges, Known, OVERLAP, View};
use crate::vertex::{Header, Vertex};
use crate::vote::{Certificate, Choice, Digest, Lane, Slot, Statement, Term};

/// For this many rounds after an author showed a false vertex, only its certified ones count as likely.
const DISTRUST_ROUNDS: Round = 64;

/// Certificates and checked vertices. It only gains knowledge, apart from pruning behind the seal.
pub(crate) struct Dag {
    lanes: u8,
    /// Rounds up to this one are forgotten.
    floor: Round,
    rounds: BTreeMap<Round, Level>,
    seal: Option<Certificate>,
    sealed: Round,
    dismissals: Vec<Option<Certificate>>,
    terms: Vec<Term>,
    /// For each lane, the round up to which its author is distrusted.
    distrusted: Vec<Round>,
    /// For each lane, the last round that its previous author can have entered in office.
    handovers: Vec<Round>,
    /// For each lane, the last round that this node could have entered when it learned of the dismissal.
    orphaned: Vec<Round>,
    /// For each lane, the newest term whose author has shown itself.
    spoken: Vec<Term>,
    /// Counts changes, so that the ordering rule runs only when its answer may be new.
    version: u64,
}

/// One round.
#[derive(Default)]
struct Level {
    known: Known,
    certified: BTreeMap<Lane, Digest>,
    certificates: Vec<Certificate>,
    vertices: Vec<(Digest, Vertex)>,
}

impl Dag {
    pub(crate) fn new(lanes: u8) -> Self {
        Self {
            lanes,
            floor: 0,
            rounds: BTreeMap::new(),
            seal: None,
            sealed: 0,
            dismissals: vec![None; lanes.into()],
            terms: vec![0; lanes.into()],
            distrusted: vec![0; lanes.into()],
            handovers: vec![0; lanes.into()],
            orphaned: vec![0; lanes.into()],
            spoken: vec![0; lanes.into()],
            version: 0,
        }
    }

    /// Whether a certificate for this statement would say something new.
    pub(crate) fn is_news(&self, statement: &Statement) -> bool {
        match statement {
            Statement::Slots { stage, round, choices } => {
                *round > self.floor && self.known_in(*round).is_news(*stage, choices)
            }
            Statement::Seal(head) => head.round > self.sealed,
            Statement::Dismiss { lane, term } => *term >= self.term(*lane),
        }
    }

    /// Whether votes for this statement are still worth sending. None are at or below the seal.
    pub(crate) fn is_open(&self, statement: &Statement) -> bool {
        self.is_news(statement)
            && !matches!(statement, Statement::Slots { round, .. } if *round <= self.sealed)
    }

    /// Adds a certificate that is news.
    pub(crate) fn add_certificate(&mut self, certificate: Certificate) {
        self.version += 1;
        match certificate.statement() {
            Statement::Slots { stage, round, choices } => {
                choices
                    .iter()
                    .for_each(|&(lane, choice)| self.distrust(Slot { round: *round, lane }, choice));
                let level = self.rounds.entry(*round).or_default();
                level.known.add(*stage, choices);
                for (lane, digest) in choices.iter().filter_map(|&(lane, choice)| Some((lane, choice?))) {
                    level.certified.entry(lane).or_insert(digest);
                }
                level.certificates.push(certificate);
            }
            Statement::Seal(head) => {
                self.sealed = head.round;
                self.seal = Some(certificate);
            }
            &Statement::Dismiss { lane, term } => {
                (self.terms[usize::from(lane)], self.distrusted[usize::from(lane)]) = (term + 1, 0);
                self.handovers[usize::from(lane)] = self.top() + OVERLAP;
                let closed = (self.sealed..).take_while(|&round| self.is_closed(round)).last();
                self.orphaned[usize::from(lane)] = closed.unwrap_or(self.sealed) + OVERLAP;
                self.dismissals[usize::from(lane)] = Some(certificate);
            }
        }
    }

    /// Adds a vertex whose entries have been checked.
    pub(crate) fn add_vertex(&mut self, vertex: Vertex) {
        self.version += 1;
        let spoken = &mut self.spoken[usize::from(vertex.header().slot.lane)];
        *spoken = vertex.header().term.max(*spoken);
        let level = self.rounds.entry(vertex.header().slot.round).or_default();
        level.vertices.push((vertex.header().digest(), vertex));
    }

    pub(crate) fn prune(&mut self, floor: Round) {
        if floor > self.floor {
            self.floor = floor;
            self.rounds = self.rounds.split_off(&(floor + 1));
        }
    }

    pub(crate) fn floor(&self) -> Round {
        self.floor
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// The round of the newest seal.
    pub(crate) fn sealed(&self) -> Round {
        self.sealed
    }

    pub(crate) fn seal(&self) -> Option<&Certificate> {
        self.seal.as_ref()
    }

    /// The highest round with any certificate.
    pub(crate) fn top(&self) -> Round {
        let highest = self.rounds.iter().rev().find(|(_, level)| !level.certificates.is_empty());
        highest.map_or(0, |(&round, _)| round).max(self.sealed)
    }

    pub(crate) fn term(&self, lane: Lane) -> Term {
        self.terms[usize::from(lane)]
    }

    /// Whether the lane's author is known. A successor is secret until it has written.
    pub(crate) fn is_revealed(&self, lane: Lane) -> bool {
        !crate::on!("TW_UNDERSTUDIES") || self.spoken[usize::from(lane)] >= self.term(lane)
    }

    pub(crate) fn terms(&self) -> &[Term] {
        &self.terms
    }

    /// Whether a header is of its lane's present term. Any other may be a decoy that nobody will echo.
    pub(crate) fn is_in_office(&self, header: &Header) -> bool {
        header.term == self.term(header.slot.lane)
    }

    /// Whether a header's author is in office, or may have been when it wrote.
    pub(crate) fn was_in_office(&self, header: &Header) -> bool {
        let Slot { round, lane } = header.slot;
        let is_previous = self.term(lane).checked_sub(1) == Some(header.term);
        self.is_in_office(header) || is_previous && round <= self.handovers[usize::from(lane)]
    }

    /// Whether a slot's round may have begun under an author that has since been dismissed.
    pub(crate) fn is_orphan(&self, slot: Slot) -> bool {
        slot.round <= self.orphaned[usize::from(slot.lane)]
    }

    /// The certificate that ended the lane's last term.
    pub(crate) fn dismissal(&self, lane: Lane) -> Option<&Certificate> {
        self.dismissals[usize::from(lane)].as_ref()
    }

    pub(crate) fn known_in(&self, round: Round) -> Known {
        self.known(round).unwrap_or_default()
    }

    pub(crate) fn is_closed(&self, round: Round) -> bool {
        round <= self.sealed || self.known_in(round).is_closed(self.lanes)
    }

    /// Whether a slot is empty or passed.
    pub(crate) fn is_omittable(&self, slot: Slot) -> bool {
        self.known_in(slot.round).omittable() >> slot.lane & 1 == 1
    }

    pub(crate) fn certificates(&self, round: Round) -> &[Certificate] {
        self.rounds.get(&round).map_or(&[], |level| &level.certificates)
    }

    /// The certificates that make votes for this statement needless.
    pub(crate) fn settling(&self, statement: &Statement) -> Vec<&Certificate> {
        match statement {
            Statement::Slots { stage, round, choices } if *round > self.sealed => {
                let mut shown = Known::default();
                let needed = |held: &&Certificate| {
                    let Statement::Slots { stage: its_stage, choices: its_choices, .. } = held.statement()
                    else {
                        return false;
                    };
                    let before = shown;
                    shown.add(*its_stage, its_choices);
                    choices
                        .iter()
                        .any(|&(lane, _)| before.is_open(*stage, lane) && !shown.is_open(*stage, lane))
                };
                self.certificates(*round).iter().filter(needed).collect()
            }
            Statement::Slots { .. } | Statement::Seal(_) => self.seal.iter().collect(),
            Statement::Dismiss { lane, .. } => self.dismissal(*lane).into_iter().collect(),
        }
    }

    /// The newest certificate after round `after` that bears this node's vote in a slot.
    pub(crate) fn vote_of(&self, node: NodeId, after: Round) -> Option<&Certificate> {
        let levels = self.rounds.iter().rev().take_while(|&(&round, _)| round > after);
        levels.flat_map(|(_, level)| &level.certificates).find(|held| held.sum().signers.contains(node))
    }

    /// The nodes whose echoes certified a slot's vertex.
    pub(crate) fn holders(&self, slot: Slot) -> Option<&tidewatch_proof::Signers> {
        let certifies = |held: &&Certificate| {
            matches!(held.statement(), Statement::Slots { stage: crate::vote::Stage::Echo, choices, .. }
                if choices.iter().any(|&(lane, choice)| lane == slot.lane && choice.is_some()))
        };
        self.certificates(slot.round).iter().find(certifies).map(|held| &held.sum().signers)
    }

    pub(crate) fn certified(&self, slot: Slot) -> Choice {
        self.rounds.get(&slot.round)?.certified.get(&slot.lane).copied()
    }

    /// The vertices held for a slot, in the order of their arrival.
    pub(crate) fn vertices(&self, slot: Slot) -> impl Iterator<Item = (Digest, &Vertex)> {
        let all = self.rounds.get(&slot.round).into_iter().flat_map(|level| &level.vertices);
        all.filter(move |(_, vertex)| vertex.header().slot == slot).map(|(digest, vertex)| (*digest, vertex))
    }

    pub(crate) fn certified_vertex(&self, slot: Slot) -> Option<&Vertex> {
        let certified = self.certified(slot)?;
        self.vertices(slot).find(|&(digest, _)| digest == certified).map(|(_, vertex)| vertex)
    }

    /// The vertex that a slot will probably keep. It is a guess, and steers only what is offered again.
    pub(crate) fn likely_vertex(&self, slot: Slot) -> Option<&Vertex> {
        if self.is_omittable(slot) {
            return None;
        }
        match self.certified(slot) {
            Some(_) => self.certified_vertex(slot),
            None if slot.round <= self.distrusted[usize::from(slot.lane)] => None,
            None => self.shown(slot).map(|(_, vertex)| vertex),
        }
    }

    /// The rounds after `round` of which anything is held.
    pub(crate) fn rounds_after(&self, round: Round) -> impl Iterator<Item = Round> + '_ {
        self.rounds.range(round + 1..).map(|(&round, _)| round)
    }

    /// The slots of a round, by lane.
    pub(crate) fn slots(&self, round: Round) -> impl Iterator<Item = Slot> + use<> {
        (0..self.lanes).map(move |lane| Slot { round, lane })
    }

    /// The vertex that the author in office has shown this node.
    fn shown(&self, slot: Slot) -> Option<(Digest, &Vertex)> {
        self.vertices(slot).find(|(_, held)| self.is_in_office(held.header()))
    }

    /// Distrusts an author that showed this node one vertex and a quorum another. If it lies to few, it is
    /// never dismissed, and could go on seeming to carry whatever they wait for.
    fn distrust(&mut self, slot: Slot, certified: Choice) {
        if self.shown(slot).zip(certified).is_some_and(|((shown, _), certified)| shown != certified) {
            self.distrusted[usize::from(slot.lane)] = slot.round + DISTRUST_ROUNDS;
        }
    }
}

impl View for Dag {
    fn lanes(&self) -> u8 {
        self.lanes
    }

    fn known(&self, round: Round) -> Option<Known> {
        self.rounds.get(&round).map(|level| level.known)
    }

    fn edges(&self, slot: Slot) -> Option<Edges> {
        self.certified_vertex(slot).map(|vertex| vertex.body.edges)
    }
}
