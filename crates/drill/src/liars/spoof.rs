//! `spoof`: behaves well toward nodes that are level, and misleads those that are not.
//!
//! It tells a starting node that the valley has hardly begun, to lower its fence, and shows it an old
//! seal. A hello may be lost, so it also shows that seal to a peer that speaks again after a silence.
//! It serves a peer's first piece of history truly, to be asked for more. After that each piece is
//! false, stale, cut off, or drips.

use std::collections::BTreeMap;

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::{Answer, Fragment, Message, Span};
use tidewatch_protocol::vote::{Aggregate, Statement};

use super::{Kit, Trick};

/// A peer is taken to have been away once it has said nothing for this long,
const ABSENCE: Time = Time::from_secs(2);
/// though it had been speaking so often that this many of its messages are missing. In a large valley most peers seldom speak.
const MISSED_MIN: u32 = 20;

#[derive(Default)]
pub(super) struct Spoof {
    /// When each peer was first and last heard, and how often.
    heard: BTreeMap<NodeId, (Time, Time, u32)>,
    oldest_seal: Option<Aggregate>,
    /// The piece that each peer was served truly.
    bait: BTreeMap<NodeId, Span>,
    /// The piece that was served last, by index, to be passed off as another.
    stale: BTreeMap<u8, Vec<u8>>,
}

impl Trick for Spoof {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        if self.has_returned(from, kit.now)
            && !kit.band.is_liar(from)
            && let Some(seal) = &self.oldest_seal
        {
            kit.send(from, &Message::Certificate(seal.clone()));
            kit.lied();
        }
        match message {
            Message::Certificate(sum @ Aggregate { statement: Statement::Seal(_), .. })
                if !kit.band.is_liar(from) =>
            {
                self.oldest_seal.get_or_insert_with(|| sum.clone());
                true
            }
            Message::Hello(hello) if !kit.band.is_liar(from) => {
                self.bait.remove(&from);
                self.oldest_seal.iter().for_each(|seal| kit.send(from, &Message::Certificate(seal.clone())));
                kit.send(
                    from,
                    &Message::Answer(Answer { nonce: hello.nonce, sound: true, sealed: 0, height: 0 }),
                );
                kit.lied();
                false
            }
            _ => true,
        }
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Fragment(fragment) if !kit.band.is_liar(to) => self.serve(kit, to, fragment),
            _ => kit.send(to, &message),
        }
    }
}

impl Spoof {
    /// Notes a peer's message, and returns whether it ends an absence.
    fn has_returned(&mut self, peer: NodeId, now: Time) -> bool {
        let (first, last, count) = self.heard.entry(peer).or_insert((now, now, 0));
        let (silence, usual_gap) = (now - *last, (*last - *first) / (*count).max(1));
        let has_returned = *count >= MISSED_MIN && silence >= ABSENCE.max(usual_gap * MISSED_MIN);
        (*last, *count) = (now, *count + 1);
        has_returned
    }

    fn serve(&mut self, kit: &mut Kit, to: NodeId, mut fragment: Fragment) {
        let (span, mut at) = (fragment.span, kit.now);
        if *self.bait.entry(to).or_insert(span) == span && span.end < span.size {
            self.stale.insert(fragment.index, fragment.bytes.clone());
            return kit.send(to, &Message::Fragment(fragment));
        }
        kit.lied();
        match (kit.band.draw("history", [to.0.into(), span.start]) * 4.0) as u8 {
            // Far enough into the first entry to leave it well-formed, so that only its proof fails.
            0 => fragment.bytes.iter_mut().skip(40).take(1).for_each(|byte| *byte ^= 1),
            1 => fragment.bytes = self.stale.get(&fragment.index).cloned().unwrap_or_default(),
            2 if fragment.index + 1 == fragment.count => return,
            2 => {}
            _ => at += kit.round_trip() * u32::from(fragment.index),
        }
        kit.send_at(at, to, &Message::Fragment(fragment));
    }
}
