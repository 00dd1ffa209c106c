//! All that leaves a site: letters to other sites, and evidence for the checker.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use tidewatch_client::api::{SensorLast, Submitted};
use tidewatch_client::{Ask, Request, RequestId};
use tidewatch_proof::{Entry, Head, NodeId, Receipt, Roster, Round, Seal, SensorId};
use tidewatch_protocol::Rejected;
use tidewatch_protocol::envelope::Envelope;
use tidewatch_protocol::message::Message;

use super::event::Event;
use crate::check::Sightings;
use crate::gate::{self, Question};
use crate::liars::Band;
use crate::network::{Network, Way};
use crate::plan::Seating;
use crate::radio;
use crate::scenario::Scenario;

pub(super) enum Asked {
    Gate(Question),
    /// With its number.
    Follower(usize, Ask),
}

/// Links that are given as faster than this take this long.
const LOOKAHEAD_MIN: Duration = Duration::from_micros(200);

/// Something that reaches a site at a certain time.
pub(super) struct Letter {
    pub(super) at: Duration,
    pub(super) from: NodeId,
    serial: u64,
    pub(super) content: Content,
}

pub(super) enum Content {
    /// For the node. One that was damaged on the way never arrives: its link tag would be wrong.
    Datagram(Ends, Box<[u8]>),
    /// For the node.
    Request(SensorId, Box<Request>),
    /// For a sensor.
    Reply(SensorId, Box<Reply>),
    /// For the node: a datagram that has crossed a gauge's radio link.
    CoapRequest(SensorId, Box<[u8]>),
    /// For a gauge's radio link: when the node sent a datagram, and the datagram.
    CoapAnswer(SensorId, Box<(Duration, Vec<u8>)>),
    /// For the node, from a gate or a follower.
    Question(Box<Asked>),
    /// For the follower with this number, with whether the node lies.
    Update(Box<(usize, Ask, Option<tidewatch_client::Reply>, bool)>),
    /// For a gate.
    Answer(Box<(Question, SensorLast)>),
    /// A sensor's own alarm.
    Wake(SensorId),
}

/// The numbers of a datagram's sender and receiver in the directory. A site has two nodes while one replaces the other.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub(super) from: NodeId,
    pub(super) to: NodeId,
}

/// A datagram on its way over the backhauls: its sender's place, and its receiver's with the delay that is still to come, unless it is lost.
pub(super) struct Crossing {
    pub(super) from: NodeId,
    pub(super) arrival: Option<(NodeId, Duration, Content)>,
}

/// A line of a node's answer, or without one the answer's end.
pub(super) struct Reply {
    pub(super) id: RequestId,
    pub(super) line: Option<Submitted>,
}

/// What a client or a reader saw at a site, or what showed on its node's wire.
pub(super) enum Evidence {
    Signed(Duration, Entry),
    Lied,
    /// A node took so many new readings from a greedy sensor.
    Greedy(u64),
    Saved(Duration, Receipt),
    Refused(Entry, String),
    Radio(Duration, radio::Evidence),
    Gate(gate::Evidence),
    Follower(Sightings),
    Sealed(Duration, Seal),
    Served(u64, Vec<Entry>),
    /// The node has moved on to this roster.
    Followed(Arc<Roster>),
    /// What the node did, though it is correct.
    Misbehaved(String),
    /// The node decided on this log.
    Ordered(Head),
    /// The node voted for this log, which it may only have ordered on the fast path after the round that it had decided.
    Voted(Head, Round),
    /// The node voted to pass a slot of this round.
    Doubted(Round),
    /// The node took this peer for a liar.
    Accused(NodeId, Rejected),
    /// Something happened that bears on how long readings wait.
    Traced(Duration, Event),
}

/// Each site's letters that it has not collected yet.
pub(super) type Mailboxes = Arc<[Mutex<Vec<Letter>>]>;

/// One site's means to send.
pub(super) struct Post {
    pub(super) me: NodeId,
    pub(super) network: Arc<Network>,
    /// The site of each node, by its number in the directory.
    pub(super) homes: Arc<[NodeId]>,
    /// The roster that clients go by.
    pub(super) seating: Seating,
    pub(super) evidence: Vec<Evidence>,
    /// What has left for the backhauls in this window, and when.
    pub(super) crossings: Vec<(Duration, Way, Crossing)>,
    /// Who lies, if this is a correct node's site in a run that is traced.
    pub(super) tracing: Option<Arc<Band>>,
    /// The earliest arrival of all that was posted since this was last reset.
    pub(super) earliest: Duration,
    mailboxes: Mailboxes,
    lookahead: Duration,
    serial: u64,
    rng: ChaCha8Rng,
    /// Letters to this very site.
    local: Vec<Letter>,
}

impl Post {
    pub(super) fn new(
        scenario: &Scenario,
        (me, seating): (NodeId, Seating),
        network: Arc<Network>,
        mailboxes: Mailboxes,
    ) -> Self {
        Self {
            me,
            network,
            homes: seating.sites().collect(),
            seating,
            evidence: Vec::new(),
            crossings: Vec::new(),
            tracing: None,
            earliest: Duration::MAX,
            mailboxes,
            lookahead: lookahead(scenario),
            serial: 0,
            rng: scenario.rng("client trips", me.0.into()),
            local: Vec::new(),
        }
    }

    /// The site of the node that has this id in the clients' roster.
    pub(super) fn site(&self, seat: NodeId) -> NodeId {
        self.seating.site(seat).expect("clients ask only the nodes of their roster")
    }

    /// Posts a letter at `now` that arrives `at`.
    pub(super) fn send(&mut self, now: Duration, to: NodeId, at: Duration, content: Content) {
        self.serial += 1;
        let letter = Letter { at, from: self.me, serial: self.serial, content };
        if to == self.me {
            return self.local.push(letter);
        }
        let at = at.max(now + self.lookahead);
        self.earliest = self.earliest.min(at);
        self.mailboxes[to.index()].lock().push(Letter { at, ..letter });
    }

    /// Sends a request or a reply between a sensor's site and a node's. Returns when it arrives, unless it is lost.
    pub(super) fn send_for_client(
        &mut self,
        now: Duration,
        to: NodeId,
        content: Content,
    ) -> Option<Duration> {
        let at = now + self.network.client_trip(self.me, to, &mut self.rng)?;
        self.send(now, to, at, content);
        Some(if to == self.me { at } else { at.max(now + self.lookahead) })
    }

    /// The same for a client that leaves it to TCP to repeat what is lost.
    pub(super) fn send_by_tcp(&mut self, now: Duration, to: NodeId, content: Content) {
        if let Some(took) = self.network.tcp_trip(self.me, to, &mut self.rng) {
            self.send(now, to, now + took, content);
        }
    }

    /// Notes an event for the breakdown of waits.
    pub(super) fn trace(&mut self, now: Duration, event: Option<Event>) {
        if self.tracing.is_some() {
            self.evidence.extend(event.map(|event| Evidence::Traced(now, event)));
        }
    }

    /// Notes the events in a payload that the node has accepted.
    pub(super) fn trace_received(&mut self, now: Duration, from: NodeId, payload: &[u8]) {
        let Some(is_from_liar) = self.tracing.as_ref().map(|band| band.is_liar(from)) else { return };
        let Ok(Envelope::Messages(_, payload)) = Envelope::open(payload) else { return };
        for message in Message::decode_all(payload).into_iter().flatten() {
            self.trace(now, Event::received(message, is_from_liar));
        }
    }

    /// Hands over what other sites have sent.
    pub(super) fn collect(&mut self, agenda: &mut impl Extend<Letter>) {
        agenda.extend(self.mailboxes[self.me.index()].lock().drain(..));
    }

    /// Hands over what this site has sent itself.
    pub(super) fn collect_local(&mut self, agenda: &mut impl Extend<Letter>) {
        if !self.local.is_empty() {
            agenda.extend(self.local.drain(..));
        }
    }
}

/// The least time in which anything gets from one site to another, in any weather of the scenario.
pub(super) fn lookahead(scenario: &Scenario) -> Duration {
    scenario.least_delay().max(LOOKAHEAD_MIN)
}

/// The earliest letter is the greatest, so that a heap gives it first.
impl Ord for Letter {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.from, other.serial).cmp(&(self.at, self.from, self.serial))
    }
}

impl PartialOrd for Letter {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Letter {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Letter {}
