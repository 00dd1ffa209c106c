//! Pings and pongs.

use tidewatch_proof::NodeId;

use super::contact::{Novelty, is_due};
use super::toll::resynchronised;
use super::{Keyring, Mesh, Outgoing};
use crate::Time;
use crate::tuning::{PING_LIFE, TRIAL_TICKS};
use crate::wire::encode;
use crate::wire::frame::{DIRECT, Map, Note};

impl Mesh {
    pub(super) fn ping(&self, now: Time, peer: NodeId) -> Note {
        Note::Ping {
            stamp: self.stamp_offset.wrapping_add(now.as_micros() as u64),
            map: self.chart.digest(peer),
        }
    }

    pub(super) fn ping_directly(&mut self, now: Time, peer: NodeId) {
        self.outgoing.push((peer, direct(&self.ping(now, peer))));
    }

    /// Sends a note by these relays, or directly if there are none.
    pub(super) fn send_note(
        &mut self,
        now: Time,
        to: NodeId,
        relays: &[NodeId],
        note: &Note,
        keys: &dyn Keyring,
    ) {
        match relays {
            [] => self.outgoing.push((to, direct(note))),
            _ => self.send_frame(now, to, relays, (note, &[]), keys),
        }
    }

    /// `relays` lead back to the note's sender. It `is_proved` if its frame had a new counter.
    pub(super) fn on_note(
        &mut self,
        now: Time,
        from: NodeId,
        note: Note,
        (relays, is_proved): (&[NodeId], bool),
        keys: &dyn Keyring,
    ) {
        let (tick, way) = (self.tick, usize::from(!relays.is_empty()));
        match note {
            Note::Nothing(_) => {}
            Note::Ping { stamp, map } => {
                if self.map.2 <= now {
                    let map = Map::new(self.neighbours.len(), |peer| self.neighbours.has(peer));
                    self.map = (map.clone(), map.digest(), now + tick / 2);
                }
                let is_news = map != self.map.1;
                let contact = self.contact(from);
                let novelty = contact.pings[way].take(stamp);
                let ration = if is_proved { Novelty::Proved } else { novelty } as usize;
                // Pongs use up this node's share of the relays.
                if relays.is_empty() || is_due(&mut contact.pong_at[ration], now, tick / 2) {
                    let is_told = is_news && is_due(&mut contact.map_at[ration], now, tick);
                    let counter = contact.counters.highest();
                    let pong = Note::Pong { stamp, counter, map: is_told.then(|| self.map.0.clone()) };
                    self.send_note(now, from, relays, &pong, keys);
                }
            }
            Note::Pong { stamp, counter, map } => {
                let sent = Time::from_micros(stamp.wrapping_sub(self.stamp_offset));
                let contact = self.contact(from);
                if sent > now || sent + PING_LIFE < now || Some(sent) <= contact.answered[way] {
                    return;
                }
                contact.answered[way] = Some(sent);
                (contact.used, contact.misses) = (Some(resynchronised(contact.used, counter)), 0);
                contact.search_at = now + tick * 2 * TRIAL_TICKS;
                if relays.is_empty() {
                    (contact.route, contact.trial) = (None, None);
                    self.neighbours.heard(from);
                } else {
                    self.on_answer(now, from, sent);
                }
                if let Some(map) = map {
                    self.chart.set_map(from, map);
                    self.search.0 |= now < self.wanted_until;
                }
            }
        }
    }
}

fn direct(note: &Note) -> Outgoing {
    Outgoing::Payload(encode(&(DIRECT, note)))
}
