//! Making frames, passing them on, and taking them at their end.

use borsh::BorshDeserialize;
use tidewatch_proof::NodeId;

use super::contact::is_due;
use super::{Keyring, Mesh, Outgoing};
use crate::wire::encode;
use crate::wire::frame::{Frame, Hop, Note, RELAYED};
use crate::{Rejected, Time};

impl Mesh {
    /// Takes a [frame](super::is_frame) from anyone. Returns its source and its payload, if it has one for this node's engine.
    pub fn receive_frame<'a>(
        &mut self,
        now: Time,
        bytes: &[u8],
        keys: &dyn Keyring,
        opened: &'a mut Vec<u8>,
    ) -> Result<Option<(NodeId, &'a [u8])>, Rejected> {
        let frame = Frame::read(bytes)?;
        let (source, hop) = (frame.source, frame.hops[frame.next]);
        if Some(hop.node) != self.me || source.index() >= self.neighbours.len() {
            return Err(Rejected::Unauthentic);
        }
        let is_true = |counter| keys.inward_code(source, &frame.coded(counter)) == hop.code;
        let is_proved =
            self.contacts.get_mut(&source).is_some_and(|it| it.counters.take(hop.counter, is_true));
        if frame.next + 1 < frame.hops.len() {
            return if is_proved {
                self.pass_on(now, &frame, bytes).map(|()| None)
            } else {
                Err(Rejected::Unauthentic)
            };
        }
        let mut payload = match keys.open(frame.datagram, opened)? {
            (from, [RELAYED, rest @ ..]) if from == source => rest,
            _ => return Err(Rejected::Unauthentic),
        };
        let note = Note::deserialize(&mut payload).map_err(|_| Rejected::Malformed)?;
        if is_proved && matches!(note, Note::Ping { .. }) && !payload.is_empty() {
            self.neighbours.miss(source);
        }
        self.on_note(now, source, note, (&frame.way_back(), is_proved), keys);
        Ok(Some((source, payload)).filter(|_| !payload.is_empty()))
    }

    fn pass_on(&mut self, now: Time, frame: &Frame, bytes: &[u8]) -> Result<(), Rejected> {
        let later = frame.next + 1..frame.hops.len();
        let Some(next) = later.rev().find(|&at| self.neighbours.has(frame.hops[at].node)) else {
            return Ok(());
        };
        let own_rate = self.own_rate;
        if !self.contact(frame.source).carried.admit(bytes.len(), &own_rate, now) {
            return Err(Rejected::OverBudget);
        }
        let to = frame.hops[next].node;
        self.note_sent(to, now);
        self.forwarded_bytes += bytes.len() as u64;
        self.forwarded_at = Some(now);
        self.outgoing.push((to, Outgoing::Frame(Frame::passed_on(bytes, next))));
        Ok(())
    }

    /// If a relay has yet to say where this node's counters begin, it is asked that instead. That is no trial, since
    /// the way back of a pong is another's choice, who could have any relay blamed.
    pub(super) fn send_frame(
        &mut self,
        now: Time,
        to: NodeId,
        relays: &[NodeId],
        (note, payload): (&Note, &[u8]),
        keys: &dyn Keyring,
    ) {
        let Some(source) = self.me.filter(|_| relays.iter().all(|it| it.index() < self.neighbours.len()))
        else {
            return;
        };
        if let Some(at) =
            relays.iter().position(|relay| self.contacts.get(relay).is_none_or(|it| it.used.is_none()))
        {
            let (relay, pause) = (relays[at], self.tick * 2);
            if is_due(&mut self.contact(relay).count_at, now, pause) {
                self.send_note(now, relay, &relays[..at], &self.ping(now, relay), keys);
            }
            return;
        }
        let mut datagram = Vec::new();
        keys.wrap(to, &[&encode(&(RELAYED, note)), payload].concat(), &mut datagram);
        let hops = relays.iter().chain([&to]).map(|&node| Hop { node, counter: 0, code: 0 }).collect();
        let mut frame = Frame { source, hops, next: 0, datagram: &datagram };
        for at in 0..frame.hops.len() {
            let node = frame.hops[at].node;
            if let Some(used) = &mut self.contact(node).used {
                *used = used.wrapping_add(1);
                frame.hops[at] =
                    Hop { node, counter: *used as u16, code: keys.outward_code(node, &frame.coded(*used)) };
            }
        }
        self.outgoing.push((relays[0], Outgoing::Frame(frame.write())));
    }
}
