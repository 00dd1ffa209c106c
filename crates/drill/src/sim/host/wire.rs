//! A node's clock and its way to the network during one step.

use std::time::Duration;

use borsh::BorshDeserialize;
use tidewatch_proof::NodeId;
use tidewatch_protocol::envelope::Envelope;
use tidewatch_protocol::mesh::{Mesh, Outgoing, frame_source, is_frame};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::{Standing, Wire};

use super::conduct::Conduct;
use crate::liars::letters::falsify;
use crate::liars::swallows;
use crate::network::{Uplink, Way};
use crate::scenario::Act;
use crate::sim::event::Event;
use crate::sim::meter::Meter;
use crate::sim::open_keys::{OpenKeys, datagram_bytes};
use crate::sim::post::{Content, Crossing, Ends, Evidence, Post};
use crate::sim::traffic::Traffic;
use crate::trace::kind;

/// What a node has sent, counted before any of it is lost.
#[derive(Default)]
pub(super) struct Sent {
    pub(super) bytes: u64,
    pub(super) packets: u64,
    pub(super) traffic: Traffic,
    /// Only for a node that is bound to keep its word.
    pub(super) conduct: Option<Conduct>,
}

pub(super) struct Line<'a> {
    pub(super) meter: &'a Meter,
    pub(super) post: &'a mut Post,
    uplink: &'a mut Uplink,
    mesh: &'a mut Mesh,
    pub(super) sent: &'a mut Sent,
    /// The node's number in the directory.
    pub(super) number: NodeId,
    /// Its act, if it lies. A trick sees only its epoch's own messages, so its letters and others' frames are dealt with here.
    pub(super) act: Option<Act>,
    /// The node's standing, if this step has changed it.
    pub(super) standing: Option<Standing>,
    /// The time and the processor time when the step began.
    began: (Duration, Duration),
    queue: Vec<(NodeId, Box<[u8]>)>,
}

impl<'a> Line<'a> {
    /// Begins a step.
    pub(super) fn new(
        (now, number): (Duration, NodeId),
        meter: &'a Meter,
        (uplink, mesh): (&'a mut Uplink, &'a mut Mesh),
        sent: &'a mut Sent,
        post: &'a mut Post,
    ) -> Self {
        let began = (now, meter.spent());
        Self { meter, post, uplink, mesh, sent, number, act: None, standing: None, began, queue: Vec::new() }
    }

    /// The step's start, and all the work since.
    pub(super) fn now(&self) -> Duration {
        let (at, spent) = self.began;
        at + (self.meter.spent() - spent)
    }

    /// Takes what has come from a neighbour. Returns whose payload it holds for the engine, if anyone's.
    pub(super) fn receive<'b>(
        &mut self,
        now: Duration,
        from: NodeId,
        bytes: &'b [u8],
        opened: &'b mut Vec<u8>,
    ) -> Option<(NodeId, &'b [u8])> {
        let keys = OpenKeys(self.number);
        match is_frame(bytes) {
            true => self.mesh.receive_frame(now, bytes, &keys, opened).ok()?,
            false => self.mesh.receive(now, from, bytes, &keys).ok()?.then_some((from, bytes)),
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        self.mesh.deadline()
    }

    fn way(&self, to: NodeId, payload: &[u8]) -> Way {
        self.post.network.way(self.post.me, self.post.homes[to.index()], datagram_bytes(payload))
    }

    fn transmit(&mut self, to: NodeId, bytes: Box<[u8]>) {
        self.meter.charge_datagram();
        self.sent.bytes += datagram_bytes(&bytes) as u64;
        self.sent.packets += 1;
        self.queue.push((to, bytes));
    }
}

impl Wire for Line<'_> {
    fn send(&mut self, to: NodeId, payload: &[u8]) {
        assert!(to != self.number, "node {to} sends to itself");
        let lie = match Envelope::open(payload) {
            Ok(Envelope::Letter(letter)) if self.act.is_some() => {
                let Some(lie) = falsify(letter, self.sent.bytes) else { return };
                Some(lie)
            }
            _ => None,
        };
        let payload = lie.as_deref().unwrap_or(payload);
        if !self.mesh.relay(self.now(), to, payload, &OpenKeys(self.number)) {
            self.transmit(to, payload.into());
        }
        let mut rest =
            if let Ok(Envelope::Messages(_, messages)) = Envelope::open(payload) { messages } else { &[] };
        let way = self.way(to, payload);
        let all = rest.len();
        while let before @ 1.. = rest.len()
            && let Ok(message) = Message::deserialize(&mut rest)
        {
            let bytes = before - rest.len();
            self.sent.traffic.count(kind(&message), bytes, way, bytes as f64 / all as f64);
            let evidence = self.sent.conduct.as_mut().and_then(|conduct| conduct.watch(&message));
            self.post.evidence.extend(evidence);
            self.post.trace(self.now(), Event::sent(message));
        }
    }

    fn note_standing(&mut self, standing: &Standing) {
        self.post.evidence.push(Evidence::Followed(standing.roster.clone()));
        self.standing = Some(standing.clone());
        self.mesh.set_directory(standing.directory.clone());
        let seat = standing.directory.peers().get(self.number.index()).and_then(|me| me.seat);
        if let Some((conduct, seat)) = self.sent.conduct.as_mut().zip(seat) {
            conduct.me = seat;
        }
    }

    fn flush(&mut self) {
        for (to, Outgoing::Payload(bytes) | Outgoing::Frame(bytes)) in
            self.mesh.step(self.now(), &OpenKeys(self.number))
        {
            let act = self.act.filter(|_| frame_source(&bytes).is_some_and(|source| source != self.number));
            if !act.is_some_and(|act| swallows(act, &bytes)) {
                let kind = if is_frame(&bytes) { "forwarded frame" } else { "ping, pong" };
                self.sent.traffic.count(kind, bytes.len(), self.way(to, &bytes), 1.0);
                self.transmit(to, bytes.into());
            }
        }
        if self.queue.is_empty() {
            return;
        }
        let now = self.now();
        for (to, payload) in self.queue.drain(..) {
            let (ends, to) = (Ends { from: self.number, to }, self.post.homes[to.index()]);
            let (from, bytes) = (self.post.me, datagram_bytes(&payload));
            let flight = self.uplink.send(&self.post.network, now, to, bytes);
            let way = self.post.network.way(from, to, bytes);
            if !way.is_over() {
                for (left, delivery) in flight.copies() {
                    let intact = delivery.filter(|delivery| delivery.flip_bit.is_none());
                    let arrival =
                        intact.map(|it| (to, it.at - left, Content::Datagram(ends, payload.clone())));
                    self.post.crossings.push((left, way, Crossing { from, arrival }));
                }
                continue;
            }
            let mut intact = flight.deliveries().filter(|arrival| arrival.flip_bit.is_none());
            let Some(first) = intact.next() else { continue };
            for copy in intact {
                self.post.send(now, to, copy.at, Content::Datagram(ends, payload.clone()));
            }
            self.post.send(now, to, first.at, Content::Datagram(ends, payload));
        }
    }
}
