//! Which peers this node can reach. A signature in a certificate shows only that a peer lived a while ago, so here
//! nothing counts but its own datagrams.
//!
//! A node *hails* an author whose vertex is overdue: it probes that author until any datagram comes from it. No liar can
//! keep a correct author from answering, so one that stays silent needs no more time.
//!
//! A pause looks like a death, though, and a change of author costs more than a short pause does. So once authors that
//! were given up have twice come back within their usual time, all get that time for a while. Liars gain no more.

use std::collections::BTreeMap;

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::PATIENT_FOR;

pub(crate) struct Contact {
    received_at: Vec<Option<Time>>,
    hails: BTreeMap<NodeId, Hail>,
    /// For each peer that was given up as silent, until when it would otherwise have been awaited.
    given_up: BTreeMap<NodeId, Time>,
    /// When one of those last came back in time.
    returned_at: Option<Time>,
    patient_until: Time,
}

/// When the first and the latest of the unanswered probes were sent.
struct Hail {
    first_at: Time,
    last_at: Time,
}

impl Contact {
    pub(crate) fn new(nodes: usize) -> Self {
        Self {
            received_at: vec![None; nodes],
            hails: BTreeMap::new(),
            given_up: BTreeMap::new(),
            returned_at: None,
            patient_until: Time::ZERO,
        }
    }

    /// Notes a datagram from a peer.
    pub(crate) fn received(&mut self, peer: NodeId, now: Time) {
        self.received_at[peer.index()] = Some(now);
        self.hails.remove(&peer);
        if self.given_up.remove(&peer).is_some_and(|until| now < until)
            && self.returned_at.replace(now).is_some_and(|at| now < at + PATIENT_FOR)
        {
            self.patient_until = now + PATIENT_FOR;
        }
    }

    /// Notes that a silent peer is not awaited until then, as one that lives would be.
    pub(crate) fn give_up(&mut self, peer: NodeId, until: Time) {
        self.given_up.insert(peer, until);
    }

    /// Whether silence has lately turned out to be a pause, and not just once.
    pub(crate) fn is_patient(&self, now: Time) -> bool {
        now < self.patient_until
    }

    pub(crate) fn received_at(&self, peer: NodeId) -> Option<Time> {
        self.received_at[peer.index()]
    }

    /// Hails these peers and no others, once in each `pause`. Returns those whose turn it is.
    pub(crate) fn hail(&mut self, peers: &[NodeId], pause: Time, now: Time) -> Vec<NodeId> {
        self.hails.retain(|peer, _| peers.contains(peer));
        let mut due = Vec::new();
        for &peer in peers {
            let hail = self.hails.get(&peer);
            if hail.is_none_or(|hail| now >= hail.last_at + pause) {
                let first_at = hail.map_or(now, |hail| hail.first_at);
                self.hails.insert(peer, Hail { first_at, last_at: now });
                due.push(peer);
            }
        }
        due
    }

    /// When a hail was last sent to the peer that has waited longest for its next.
    pub(crate) fn hailed_at(&self) -> Option<Time> {
        self.hails.values().map(|hail| hail.last_at).min()
    }

    /// Since when a peer has been hailed in vain.
    pub(crate) fn unanswered_since(&self, peer: NodeId) -> Option<Time> {
        self.hails.get(&peer).map(|hail| hail.first_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives an author up at this second, though it would have had two more, and hears from it after a pause.
    fn pause(contact: &mut Contact, at_s: u64, for_s: u64) -> Time {
        let (author, back_at) = (NodeId(1), Time::from_secs(at_s + for_s));
        contact.give_up(author, Time::from_secs(at_s + 2));
        contact.received(author, back_at);
        back_at
    }

    #[test]
    fn a_second_short_pause_makes_a_node_patient_for_a_while() {
        let mut contact = Contact::new(4);
        for (at_s, for_s, is_patient) in [(10, 1, false), (20, 3, false), (30, 1, true)] {
            let back_at = pause(&mut contact, at_s, for_s);
            assert_eq!(contact.is_patient(back_at), is_patient, "after the pause at {at_s} s");
        }
        assert!(contact.is_patient(Time::from_secs(30) + PATIENT_FOR));
        assert!(!contact.is_patient(Time::from_secs(31) + PATIENT_FOR));
    }
}
