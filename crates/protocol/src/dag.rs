//! The certified cuts, the newest seal, and the cuts and vertices that this node holds.

use std::collections::BTreeMap;

use tidewatch_proof::Round;

use crate::Time;
use crate::lots::{Cut, Name};
use crate::vertex::Vertex;
use crate::vote::{Certificate, Digest, Slot, Statement};

#[derive(Default)]
pub(crate) struct Dag {
    floor: Round,
    /// Each round's certified cuts, in the order of their arrival.
    certified: BTreeMap<Round, Vec<(Digest, Certificate)>>,
    held: BTreeMap<Name, Certificate>,
    cuts: BTreeMap<(Round, Digest), Cut>,
    vertices: BTreeMap<Name, (Vertex, Time)>,
    seal: Option<Certificate>,
    sealed: Round,
    version: u64,
}

impl Dag {
    /// A rival certificate is news too, as the next round may build on it.
    pub(crate) fn is_news(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Echo(round, cut) => {
                round + 1 >= self.top().max(self.sealed) && !self.is_certified(round, cut)
            }
            Statement::Seal(head) => head.round > self.sealed,
            Statement::Hold(name) => name.slot.round > self.floor && !self.is_held(&name),
        }
    }

    /// Whether votes for this statement are still worth sending.
    pub(crate) fn is_open(&self, statement: &Statement) -> bool {
        if let Statement::Hold(name) = statement {
            return name.slot.round + 3 > self.top() && self.is_news(statement);
        }
        statement.round() > self.sealed
            && !matches!(*statement, Statement::Echo(round, _) if round <= self.top())
    }

    pub(crate) fn add_certificate(&mut self, certificate: Certificate) {
        self.version += 1;
        match *certificate.statement() {
            Statement::Echo(round, cut) => self.certified.entry(round).or_default().push((cut, certificate)),
            Statement::Hold(name) => _ = self.held.insert(name, certificate),
            Statement::Seal(head) => (self.sealed, self.seal) = (head.round, Some(certificate)),
        }
    }

    pub(crate) fn add_vertex(&mut self, vertex: Vertex, now: Time) {
        self.version += 1;
        self.vertices
            .insert(Name { slot: vertex.header().slot, digest: vertex.header().digest() }, (vertex, now));
    }

    pub(crate) fn add_cut(&mut self, digest: Digest, cut: &Cut) {
        self.version += 1;
        self.cuts.entry((cut.round, digest)).or_insert_with(|| cut.clone());
    }

    pub(crate) fn prune(&mut self, floor: Round) {
        self.floor = floor;
        self.certified = self.certified.split_off(&(floor + 1));
        self.held.retain(|name, _| name.slot.round > floor);
        self.cuts.retain(|&(round, _), _| round > floor);
        self.vertices.retain(|name, _| name.slot.round > floor);
    }

    pub(crate) fn floor(&self) -> Round {
        self.floor
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn sealed(&self) -> Round {
        self.sealed
    }

    pub(crate) fn seal(&self) -> Option<&Certificate> {
        self.seal.as_ref()
    }

    /// The highest round with a certified cut, and the first such cut.
    pub(crate) fn tip(&self) -> (Round, Digest) {
        self.certified.last_key_value().map_or((0, [0; 32]), |(&round, all)| (round, all[0].0))
    }

    pub(crate) fn top(&self) -> Round {
        self.tip().0
    }

    pub(crate) fn tip_certificate(&self) -> Option<&Certificate> {
        self.certified.last_key_value().map(|(_, all)| &all[0].1)
    }

    pub(crate) fn certificate(&self, round: Round, cut: Digest) -> Option<&Certificate> {
        self.certified.get(&round)?.iter().find(|(digest, _)| *digest == cut).map(|(_, held)| held)
    }

    pub(crate) fn is_certified(&self, round: Round, cut: Digest) -> bool {
        round == 0 || self.certificate(round, cut).is_some()
    }

    /// The certificates that make votes for this statement needless.
    pub(crate) fn settling(&self, statement: &Statement) -> Option<&Certificate> {
        match statement {
            Statement::Echo(round, _) if *round <= self.top() => self.tip_certificate(),
            Statement::Hold(name) => self.held.get(name),
            _ => self.seal(),
        }
    }

    pub(crate) fn cut(&self, round: Round, digest: Digest) -> Option<&Cut> {
        self.cuts.get(&(round, digest))
    }

    /// A cut and its ancestors, newest first, as far as they are held.
    pub(crate) fn ancestry(&self, round: Round, digest: Digest) -> impl Iterator<Item = (Digest, &Cut)> {
        let first = self.cut(round, digest).map(|cut| (digest, cut));
        std::iter::successors(first, |(_, cut)| Some((cut.parent, self.cut(cut.round - 1, cut.parent)?)))
    }

    /// The tip's chain after a round, oldest first, or the newest cut of it that is missing.
    pub(crate) fn chain(&self, after: Round) -> Result<Vec<(Digest, &Cut)>, (Round, Digest)> {
        let tip = self.tip();
        let mut chain = Vec::from_iter(self.ancestry(tip.0, tip.1).take_while(|(_, cut)| cut.round > after));
        let below = chain.last().map_or(tip, |(_, cut)| (cut.round - 1, cut.parent));
        chain.reverse();
        if below.0 > after { Err(below) } else { Ok(chain) }
    }

    pub(crate) fn vertex(&self, name: &Name) -> Option<&Vertex> {
        self.vertices.get(name).map(|(vertex, _)| vertex)
    }

    /// The vertices held from a round on, and since when.
    pub(crate) fn vertices_from(&self, round: Round) -> impl Iterator<Item = (&Name, &Vertex, Time)> {
        let first = Name { slot: Slot { round, lane: 0 }, digest: [0; 32] };
        self.vertices.range(first..).map(|(name, (vertex, at))| (name, vertex, *at))
    }

    /// Whether a vertex has its certificate.
    pub(crate) fn is_held(&self, name: &Name) -> bool {
        self.held.contains_key(name)
    }

    /// The certified vertices from a round on that the tip's chain does not name.
    pub(crate) fn loose_held(&self, from: Round) -> impl Iterator<Item = &Name> {
        let (round, digest) = self.tip();
        let chain = self.ancestry(round, digest).take_while(|(_, cut)| cut.round >= from);
        let named = Vec::from_iter(chain.flat_map(|(_, cut)| &cut.vertices));
        let first = Name { slot: Slot { round: from, lane: 0 }, digest: [0; 32] };
        self.held.range(first..).map(|(name, _)| name).filter(move |name| !named.contains(name))
    }

    pub(crate) fn held_since(&self, name: &Name) -> Option<Time> {
        self.vertices.get(name).map(|&(_, since)| since)
    }

    /// Those of them that the tip's chain does not name.
    pub(crate) fn loose(&self, from: Round) -> impl Iterator<Item = (&Name, &Vertex, Time)> {
        let (round, digest) = self.tip();
        let chain = self.ancestry(round, digest).take_while(|(_, cut)| cut.round >= from);
        let named = Vec::from_iter(chain.flat_map(|(_, cut)| &cut.vertices));
        self.vertices_from(from).filter(move |(name, ..)| !named.contains(name))
    }
}
