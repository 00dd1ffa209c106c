//! `flood`: fills its link with what costs its peers most: requests, replays and junk.
//!
//! Nothing in the flood is a provable forgery, since a ban would make it cheap to ignore. Each burst
//! goes to one correct node, and the authors get more than their share.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};
use tidewatch_proof::NodeId;
use tidewatch_protocol::election::Office;
use tidewatch_protocol::link::OVERHEAD_BYTES;
use tidewatch_protocol::message::{Hello, Message, Probe, Span, Want};
use tidewatch_protocol::order::Known;
use tidewatch_protocol::vote::Slot;
use tidewatch_protocol::{PAYLOAD_BYTES_MAX, PIECE_ENTRIES, Time};

use super::{Kit, Trick};

const BURST_PERIOD: Time = Time::from_millis(10);

/// The odds that a burst goes to an author.
const AUTHOR_ODDS: f64 = 0.1;

/// The messages kept for replay.
const HEARD_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Flood {
    heard: VecDeque<Vec<u8>>,
    burst_at: Time,
}

impl Trick for Flood {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        let is_replayable =
            matches!(message, Message::Shard(..) | Message::Bare(_) | Message::Certificate(_) | Message::Offer(_));
        if is_replayable && !kit.band.is_liar(from) {
            self.heard.truncate(HEARD_MAX - 1);
            self.heard.push_front(message.encode());
        }
        true
    }

    /// It keeps asking for what it needs to stay level, and spends nothing on helping.
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        if matches!(
            message,
            Message::Want(_)
                | Message::Probe(_)
                | Message::RollCall(_)
                | Message::Hello(_)
                | Message::Fetch(..)
        ) {
            kit.send(to, &message);
        }
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        if kit.now >= self.burst_at {
            self.burst_at = (self.burst_at + BURST_PERIOD).max(kit.now + BURST_PERIOD / 2);
            self.burst(kit);
        }
        self.burst_at
    }
}

impl Flood {
    fn burst(&self, kit: &mut Kit) {
        let author = kit
            .status
            .authors
            .choose(&mut kit.rng)
            .and_then(Option::as_ref)
            .filter(|&&author| !kit.band.is_liar(author));
        let author = author.filter(|_| kit.rng.random_bool(AUTHOR_ODDS));
        let Some(&victim) = author.or(kit.band.correct().choose(&mut kit.rng)) else { return };
        let mut bytes_left = kit.band.link_bytes_per_s() * BURST_PERIOD.as_secs_f64();
        while bytes_left > 0.0 {
            let payload = self.payload(kit);
            bytes_left -= (payload.len() + OVERHEAD_BYTES) as f64;
            kit.send_bytes(victim, payload);
            kit.lied();
        }
    }

    /// A datagram as full as it can be of one message, or of noise.
    fn payload(&self, kit: &mut Kit) -> Vec<u8> {
        let message = match kit.rng.random_range(0..3) {
            0 => Some(request(kit).encode()),
            1 => self.heard.get(kit.rng.random_range(0..HEARD_MAX)).cloned(),
            _ => None,
        };
        if let Some(message) = message {
            return message.repeat(PAYLOAD_BYTES_MAX / message.len());
        }
        let mut noise = vec![0; PAYLOAD_BYTES_MAX];
        kit.rng.fill_bytes(&mut noise);
        noise
    }
}

/// A few bytes that ask for as many as a request can.
fn request(kit: &mut Kit) -> Message {
    let (round, size, lanes) = (kit.status.sealed_round, kit.status.log_size, kit.params.lanes);
    match kit.rng.random_range(0..4) {
        0 => {
            let slot = Slot { round, lane: kit.rng.random_range(0..lanes) };
            Message::Want(Want { slot, digest: None, count: u16::MAX, first: 0, held: Vec::new() })
        }
        1 if size > 0 => {
            let start = kit.rng.random_range(0..size) / PIECE_ENTRIES * PIECE_ENTRIES;
            Message::Fetch(Span { start, end: size.min(start + PIECE_ENTRIES), size }, u128::MAX)
        }
        2 => Message::Hello(Hello { nonce: kit.rng.random(), sealed: 0, top: 0, voted: 0 }),
        _ => {
            let (offices, known) = (vec![Office::default(); lanes.into()], vec![Known::default(); 8]);
            Message::Probe(Probe { nonce: 0, sealed: 0, offices, from: round.saturating_sub(4), known })
        }
    }
}
