//! Keeps the two sides of a valley in step, for twins that are too many to be done without.
//!
//! A side that finished a certificate first would show it to the other, and there would be no fork. So
//! a twin takes in the votes on a topic only once every correct node and every copy of every twin has
//! voted, and then both of its copies finish at the same moment. The correct nodes finish seals themselves,
//! so those votes wait until each has repeated its own, and has by then sent it to all of its side.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Topic;

use super::band::Side;

/// A slot's votes wait no longer, so that rounds go on. A seal's wait for much longer: a side that
/// has fallen behind never draws level while the other keeps sealing.
const SLOT_HELD: Time = Time::from_millis(500);
pub(super) const SEAL_HELD: Time = Time::from_secs(10);

const SEAL_SENDS: usize = 3;
const TOPICS_MAX: usize = 256;

pub(super) struct Lockstep {
    correct: usize,
    copies: usize,
    topics: VecDeque<Held>,
}

struct Held {
    topic: Topic,
    until: Time,
    /// How often each has voted.
    voters: BTreeMap<(NodeId, Side), usize>,
    votes: Vec<(NodeId, Message)>,
}

impl Lockstep {
    pub(super) fn new(correct: usize, copies: usize) -> Self {
        Self { correct, copies, topics: VecDeque::new() }
    }

    /// Notes the votes that a copy of a twin sends.
    pub(super) fn note(&mut self, now: Time, copy: (NodeId, Side), payload: &[u8]) {
        for message in Message::decode_all(payload).into_iter().flatten() {
            if let Message::Vote(statement, _) = message {
                self.held(now, statement.topic()).voters.insert(copy, 0);
            }
        }
    }

    /// Takes a correct node's message, and returns those that may now be heard.
    pub(super) fn pass(&mut self, now: Time, from: NodeId, message: Message) -> Vec<(NodeId, Message)> {
        let statement = match &message {
            Message::Vote(statement, _) => statement,
            // A sum would bring in the votes that are being held back.
            Message::Sum(_) | Message::Draft(_) => return Vec::new(),
            _ => return vec![(from, message)],
        };
        let (correct, copies, held) = (self.correct, self.copies, self.held(now, statement.topic()));
        *held.voters.entry((from, 0)).or_default() += 1;
        let vote = (from, message);
        if !held.votes.contains(&vote) {
            held.votes.push(vote);
        }
        let is_level = match held.topic {
            Topic::Seal(_) => held.voters.values().filter(|&&sends| sends >= SEAL_SENDS).count() == correct,
            _ => held.voters.len() == correct + copies,
        };
        if is_level || now >= held.until { std::mem::take(&mut held.votes) } else { Vec::new() }
    }

    fn held(&mut self, now: Time, topic: Topic) -> &mut Held {
        let at = self.topics.iter().position(|held| held.topic == topic).unwrap_or_else(|| {
            let until = now + if matches!(topic, Topic::Seal(_)) { SEAL_HELD } else { SLOT_HELD };
            self.topics.truncate(TOPICS_MAX - 1);
            self.topics.push_front(Held { topic, until, voters: BTreeMap::new(), votes: Vec::new() });
            0
        });
        &mut self.topics[at]
    }
}
