//! Pings and pongs.

use tidewatch_proof::NodeId;

use super::contact::is_due;
use super::toll::resynchronised;
use super::{Keyring, Mesh, Outgoing};
use crate::Time;
use crate::tuning::{PING_LIFE, TRIAL_TICKS};
use crate::wire::frame::{DIRECT, Map, Note};
use crate::wire::message::encode;

impl Mesh {
    pub(super) fn ping(&self, now: Time, peer: NodeId) -> Note {
        Note::Ping {
            stamp: self.stamp_offset.wrapping_add(now.as_micros() as u64),
            map: self.chart.digest(peer),
        }
    }

    pub(super) fn ping_directly(&mut self, now: Time, peer: NodeId) {
        self.outgoing.push((peer, Outgoing::Payload(encode(&(DIRECT, self.ping(now, peer))))));
    }

    /// `relays` lead back to the note's sender.
    pub(super) fn on_note(
        &mut self,
        now: Time,
        from: NodeId,
        note: Note,
        relays: &[NodeId],
        keys: &dyn Keyring,
    ) {
        match note {
            Note::Nothing => {}
            Note::Ping { stamp, map } => {
                if self.map.2 <= now {
                    let map = Map::new(self.neighbours.len(), |peer| self.neighbours.has(peer));
                    self.map = (map.clone(), map.digest(), now + self.tick / 2);
                }
                let (is_news, pause) = (map != self.map.1, self.tick);
                let contact = self.contact(from);
                let (counter, is_told) =
                    (contact.counters.highest(), is_news && is_due(&mut contact.map_at, now, pause));
                let pong = Note::Pong { stamp, counter, map: is_told.then(|| self.map.0.clone()) };
                match relays {
                    [] => self.outgoing.push((from, Outgoing::Payload(encode(&(DIRECT, pong))))),
                    _ => self.send_frame(now, from, relays, (&pong, &[]), keys),
                }
            }
            Note::Pong { stamp, counter, map } => {
                let sent = Time::from_micros(stamp.wrapping_sub(self.stamp_offset));
                let (stale, way) = (self.tick * 2 * TRIAL_TICKS, usize::from(!relays.is_empty()));
                let contact = self.contact(from);
                if sent > now || sent + PING_LIFE < now || Some(sent) <= contact.answered[way] {
                    return;
                }
                contact.answered[way] = Some(sent);
                (contact.used, contact.misses) = (Some(resynchronised(contact.used, counter)), 0);
                contact.search_at = now + stale;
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
