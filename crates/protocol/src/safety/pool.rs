//! Ordering what is left in journals, for a valley that has lost too many of them to go on.
//!
//! A node signs a seal only once the vertices and certificates that it comes from are in its journal. So while the disk of
//! one signer is left, the [`Ledger`] derives that head again, though the seal itself may be gone.
//!
//! With fewer disks left, no signer need be among them. What they hold is then ordered as it most likely was, and every
//! reading in it is kept that follows its gauge's last. Such a head may differ from one that was sealed, so a restore names
//! the heads that it has come to, and verifiers refuse any other.

use std::collections::BTreeMap;
use std::io;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Head, LogState, NodeId, Order, Params, Round, Seal, Signers, VoteSignature};

use crate::safety::dag::Dag;
use crate::safety::ledger::Ledger;
use crate::safety::wal::Record;
use crate::wire::encode;
use crate::wire::vertex::Vertex;
use crate::wire::vote::{Aggregate, Certificate, Stage, Statement};
use crate::{Keys, Log};

/// The rounds that follow a sealed log.
#[derive(Debug, Default)]
pub struct Pooled {
    /// The head after each.
    pub heads: Vec<Head>,
    /// What they append. An order counts only with a seal of its closing, so they end before one, in the middle of its round.
    pub entries: Vec<Entry>,
    /// The heads that the journals have seals of, oldest first.
    pub seals: Vec<Head>,
}

/// Certificates and vertices of one epoch, after some round.
struct Pool<'a> {
    params: &'a Params,
    keys: &'a dyn Keys,
    dag: Dag,
    seals: BTreeMap<Round, Seal>,
}

/// Logs the sealed rounds that a stopped node has only in its own journal, as its start would. Returns the records that
/// later rounds can be derived from.
pub fn replay_journal(
    params: &Params,
    keys: &dyn Keys,
    log: &mut dyn Log,
    mut records: Vec<Vec<u8>>,
) -> io::Result<Vec<Vec<u8>>> {
    let mut ledger = Ledger::new(params, log);
    let mut pool = Pool::new(params, keys, ledger.applied());
    for record in &records {
        match Record::decode(record)? {
            Record::Kept(round, lanes) if params.has_round(round) => ledger.recall(round, lanes),
            record if pool.round_of(&record).is_none() => {}
            Record::Vertex(vertex) => pool.dag.add_vertex(vertex),
            Record::Inherited(digest, vertex) => pool.dag.add_vertex_as(digest, vertex),
            Record::Certificate(aggregate) => pool.add(Certificate::recall(aggregate)),
            _ => {}
        }
    }
    for seal in pool.seals.values() {
        ledger.update(params, keys, &pool.dag, log, seal.head.round);
        ledger.apply(log, std::iter::once(seal))?;
    }
    pool.dag.prune(ledger.applied());
    records.retain(|bytes| match Record::decode(bytes) {
        Ok(Record::Inherited(..)) | Err(_) => false,
        Ok(record) => pool.round_of(&record).is_some(),
    });
    Ok(records)
}

/// Orders the records of any nodes' journals, on top of the log that a round has left. False records are passed over.
pub fn pool_journals<'a>(
    params: &Params,
    keys: &dyn Keys,
    (round, tree, state): (Round, &Frontier, &LogState),
    records: impl IntoIterator<Item = &'a Vec<u8>>,
) -> Pooled {
    let round = round.max(params.base());
    let (mut pool, mut ledger) = (Pool::new(params, keys, round), Ledger::after(params, round, state));
    records.into_iter().filter_map(|bytes| Record::decode(bytes).ok()).for_each(|record| pool.check(record));
    loop {
        ledger.update_after(params, keys, &pool.dag, (tree, state), Round::MAX);
        let next = ledger.speculated() + 1;
        if !pool.guess(&mut ledger, next) {
            break;
        }
    }
    let mut pooled = Pooled::default();
    for (head, entries) in ledger.tail() {
        let before_order = entries.iter().take_while(|entry| Order::of(entry).is_none());
        pooled.entries.extend(before_order.cloned());
        if tree.size() + (pooled.entries.len() as u64) < head.size {
            break;
        }
        pooled.heads.push(head);
    }
    Pooled { seals: pool.seals.values().map(|seal| seal.head).collect(), ..pooled }
}

impl<'a> Pool<'a> {
    fn new(params: &'a Params, keys: &'a dyn Keys, after: Round) -> Self {
        // The order does not depend on who is in office.
        let mut dag = Dag::new(params, vec![NodeId(0); params.lanes.into()]);
        dag.prune(after);
        Self { params, keys, dag, seals: BTreeMap::new() }
    }

    /// The round of a record that bears on the order of later rounds than the floor.
    fn round_of(&self, record: &Record) -> Option<Round> {
        let round = match record {
            Record::Vertex(vertex) | Record::Inherited(_, vertex) => vertex.header().slot.round,
            Record::Certificate(Aggregate { statement: Statement::Slots { round, .. }, .. }) => *round,
            Record::Certificate(Aggregate { statement: Statement::Seal(head), .. }) => head.round,
            _ => return None,
        };
        (round > self.dag.floor() && self.params.has_round(round)).then_some(round)
    }

    fn add(&mut self, certificate: Certificate) {
        match certificate.to_seal() {
            Some(seal) => _ = self.seals.insert(seal.head.round, seal),
            None => self.dag.add_certificate(certificate),
        }
    }

    /// Takes in a record that is news, if it is true.
    fn check(&mut self, record: Record) {
        match record {
            record if self.round_of(&record).is_none() => {}
            Record::Vertex(vertex) if self.is_new(&vertex) && self.is_true(&vertex) => {
                self.dag.add_vertex(vertex);
            }
            Record::Certificate(aggregate)
                if aggregate.fits(self.params) && self.dag.is_news(&aggregate.statement) =>
            {
                if let Ok(certificate) = Certificate::verify(aggregate, self.params, self.keys) {
                    self.add(certificate);
                }
            }
            _ => {}
        }
    }

    fn is_new(&self, vertex: &Vertex) -> bool {
        self.dag.vertices(vertex.header().slot).all(|(_, held)| held.header() != vertex.header())
    }

    fn is_true(&self, vertex: &Vertex) -> bool {
        let header = vertex.header();
        header.fits(self.params)
            && vertex.is_well_formed(self.params)
            && blake3::hash(&encode(&vertex.body)) == header.body
            && self.keys.check_header(header.author, &header.message(self.params), &vertex.signed.signature)
            && self.keys.check_entries(&vertex.body.entries)
    }

    /// Has a round that no rule can order keep each vertex that is here and that no quorum has given up. Where none is
    /// certified, that is the one of the latest term. Returns false if nothing is known of the round.
    fn guess(&mut self, ledger: &mut Ledger, round: Round) -> bool {
        if self.dag.rounds_after(round - 1).next() != Some(round) {
            return false;
        }
        // No guess may undo the rounds before it.
        for earlier in ledger.decided() + 1..round {
            ledger.recall(earlier, ledger.kept(earlier).expect("the tail reaches up to this round"));
        }
        let mut kept = 0;
        for slot in self.dag.slots(round) {
            let likeliest = self.dag.vertices(slot).max_by_key(|(digest, it)| (it.header().term, *digest));
            // The DAG keeps to the first digest that it was given for a slot, so this overrules no certificate.
            let choices = Vec::from_iter(likeliest.map(|(digest, _)| (slot.lane, Some(digest))));
            let statement = Statement::Slots { stage: Stage::Echo, round, choices };
            let (signers, signature) = (Signers::new(self.params.nodes), VoteSignature([0; 48]));
            self.dag.add_certificate(Certificate::recall(Aggregate { statement, signers, signature }));
            if self.dag.certified_vertex(slot).is_some() && !self.dag.is_omittable(slot) {
                kept |= 1 << slot.lane;
            }
        }
        ledger.recall(round, kept);
        true
    }
}
