//! A node's clock and its way to the network during one step.

use std::time::Duration;

use borsh::BorshDeserialize;
use tidewatch_proof::NodeId;
use tidewatch_protocol::envelope::Envelope;
use tidewatch_protocol::link::OVERHEAD_BYTES;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::{Standing, Wire};

use super::conduct::Conduct;
use crate::liars::letters::falsify;
use crate::network::Uplink;
use crate::sim::Traffic;
use crate::sim::breakdown::Event;
use crate::sim::meter::Meter;
use crate::sim::post::{Content, Crossing, Ends, Evidence, Post};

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
    pub(super) sent: &'a mut Sent,
    /// The node's number in the directory.
    pub(super) number: NodeId,
    /// Whether the node lies. A trick sees only its epoch's own messages, so its letters are falsified here.
    pub(super) is_lying: bool,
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
        uplink: &'a mut Uplink,
        sent: &'a mut Sent,
        post: &'a mut Post,
    ) -> Self {
        let began = (now, meter.spent());
        Self { meter, post, uplink, sent, number, is_lying: false, standing: None, began, queue: Vec::new() }
    }

    /// The step's start, and all the work since.
    pub(super) fn now(&self) -> Duration {
        let (at, spent) = self.began;
        at + (self.meter.spent() - spent)
    }
}

impl Wire for Line<'_> {
    fn send(&mut self, to: NodeId, payload: &[u8]) {
        assert!(to != self.number, "node {to} sends to itself");
        let lie = match Envelope::open(payload) {
            Ok(Envelope::Letter(letter)) if self.is_lying => {
                let Some(lie) = falsify(letter, self.sent.bytes) else { return };
                Some(lie)
            }
            _ => None,
        };
        let payload = lie.as_deref().unwrap_or(payload);
        self.meter.charge_datagram();
        self.sent.bytes += (payload.len() + OVERHEAD_BYTES) as u64;
        self.sent.packets += 1;
        let mut rest =
            if let Ok(Envelope::Messages(_, messages)) = Envelope::open(payload) { messages } else { &[] };
        while let before @ 1.. = rest.len()
            && let Ok(message) = Message::deserialize(&mut rest)
        {
            self.sent.traffic.count(&message, before - rest.len());
            let evidence = self.sent.conduct.as_mut().and_then(|conduct| conduct.watch(&message));
            self.post.evidence.extend(evidence);
            self.post.trace(self.now(), Event::sent(message));
        }
        self.queue.push((to, payload.into()));
    }

    fn note_standing(&mut self, standing: &Standing) {
        self.post.evidence.push(Evidence::Followed(standing.roster.clone()));
        self.standing = Some(standing.clone());
        let seat = standing.directory.peers().get(self.number.index()).and_then(|me| me.seat);
        if let Some((conduct, seat)) = self.sent.conduct.as_mut().zip(seat) {
            conduct.me = seat;
        }
    }

    fn flush(&mut self) {
        if self.queue.is_empty() {
            return;
        }
        let now = self.now();
        for (to, payload) in self.queue.drain(..) {
            let (ends, to) = (Ends { from: self.number, to }, self.post.homes[to.index()]);
            let (from, bytes) = (self.post.me, payload.len() + OVERHEAD_BYTES);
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
