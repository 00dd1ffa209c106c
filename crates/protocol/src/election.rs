//! Who writes in each lane.
//!
//! A lane's history is cut into *terms*. The first term's author is public. A timeout certificate ends a term, and
//! names the round in which the next one starts. The author of that term is whoever shows the best *ticket*: a BLS
//! signature on the lane and the term. Such a signature is unique, so it serves as a verifiable random function, and
//! nobody can know a node's ticket until that node shows it.
//!
//! A node's view only moves forward: to a later term, a later start or a better ticket. So gossip brings all nodes to
//! the same view, and nothing here bears on safety.

use tidewatch_proof::{NodeId, Params, Round};

use crate::tuning::{CANDIDATES, TERM_MS};
pub use crate::wire::ticket::{Office, Ticket};
use crate::wire::vertex::OVERLAP;
use crate::wire::vote::{Certificate, Lane, Statement, Term};

/// One lane's present term, with the evidence for it.
pub(crate) struct Election {
    params: Params,
    lane: Lane,
    office: Office,
    timeout_certificate: Option<Certificate>,
    ticket: Option<Ticket>,
}

impl Election {
    /// The first term of every lane, given its author.
    pub(crate) fn first(params: &Params, authors: Vec<NodeId>) -> Vec<Self> {
        let election = |(lane, author)| {
            let office = Office { term: 0, start: 0, author: Some(author) };
            Self { params: *params, lane, office, timeout_certificate: None, ticket: None }
        };
        (0..).zip(authors).map(election).collect()
    }

    pub(crate) fn office(&self) -> Office {
        self.office
    }

    /// The timeout certificate that ended the last term.
    pub(crate) fn timeout_certificate(&self) -> Option<&Certificate> {
        self.timeout_certificate.as_ref()
    }

    pub(crate) fn ticket(&self) -> Option<&Ticket> {
        self.ticket.as_ref()
    }

    /// The first round past the term. Each lane's terms have a length of their own, so that they seldom end together.
    pub(crate) fn end(&self) -> Round {
        let rounds = TERM_MS / u64::from(self.params.pace_ms);
        self.office.start + rounds + rounds * u64::from(self.lane) / u64::from(self.params.lanes)
    }

    /// Who may write in a round.
    pub(crate) fn author(&self, round: Round) -> Option<NodeId> {
        self.office.author.filter(|_| (self.office.start..self.end()).contains(&round))
    }

    /// Whether a timeout certificate for this term and round would be the latest.
    pub(crate) fn is_news(&self, term: Term, round: Round) -> bool {
        (term + 1, round + OVERLAP) > (self.office.term, self.office.start)
    }

    /// Takes a timeout certificate that is news. No node has entered the next term's first round yet, unless the
    /// slot that timed out has closed meanwhile.
    pub(crate) fn dismiss(&mut self, certificate: Certificate) {
        let &Statement::Timeout { term, round, .. } = certificate.statement() else { return };
        self.ticket.take_if(|ticket| ticket.term != term + 1);
        let author = self.ticket.as_ref().map(|ticket| ticket.holder);
        self.office = Office { term: term + 1, start: round + OVERLAP, author };
        self.timeout_certificate = Some(certificate);
    }

    /// Whether a ticket would win the present term. This costs a hash, so losing tickets cost next to nothing.
    pub(crate) fn is_won_by(&self, ticket: &Ticket) -> bool {
        let best = self.ticket.as_ref().map_or(CANDIDATES, |best| best.rank(&self.params));
        ticket.term > 0 && ticket.term == self.office.term && ticket.rank(&self.params) < best
    }

    /// Takes a valid ticket that wins.
    pub(crate) fn elect(&mut self, ticket: Ticket) {
        self.office.author = Some(ticket.holder);
        self.ticket = Some(ticket);
    }
}
