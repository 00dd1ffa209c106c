//! Watches the wire for a correct node that contradicts itself.
//!
//! One double vote forks nothing unless liars happen to use it, so the logs alone would show it in
//! few runs. Here it shows in every run that it happens in. The watch outlives the node's process and
//! its disk. A vote that was signed but never sent binds nobody, and is not seen.

use std::collections::BTreeMap;

use tidewatch_proof::{Head, NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Digest, Statement};

use crate::sim::post::Evidence;

#[derive(Default)]
pub(super) struct Conduct {
    pub(super) decided: Round,
    rounds: BTreeMap<Round, (Vec<Digest>, Option<Head>)>,
}

impl Conduct {
    pub(super) fn new(_: NodeId, _: usize) -> Self {
        Self::default()
    }

    pub(super) fn note_wipe(&mut self) {}

    /// A node readies one head in a round at most, and none if it echoes two cuts there.
    pub(super) fn watch(&mut self, message: &Message) -> Option<Evidence> {
        let Message::Vote(statement, _) = message else { return None };
        if self.rounds.len() > 64 {
            self.rounds.pop_first();
        }
        let (echoes, ready) = self.rounds.entry(statement.round()).or_default();
        let is_wrong = match *statement {
            Statement::Echo(_, cut) if echoes.contains(&cut) => false,
            Statement::Echo(_, cut) => {
                echoes.push(cut);
                ready.is_some()
            }
            Statement::Hold(_) => false,
            Statement::Seal(head) => *ready.get_or_insert(head) != head || echoes.len() > 1,
        };
        is_wrong.then(|| Evidence::Misbehaved(format!("contradicts itself in round {}", statement.round())))
    }
}
