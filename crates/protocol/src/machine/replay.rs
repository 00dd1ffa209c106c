//! What a node's log and journal come to at its start.

use std::io;

use tidewatch_proof::{NodeId, Params, Round};

use super::fork::Forks;
use super::open_journal;
use super::shed::Named;
use crate::broadcast::Broadcast;
use crate::context::Context;
use crate::safety::Safety;
use crate::safety::dag::Dag;
use crate::safety::ledger::Ledger;
use crate::safety::wal::{Memory, Record};
use crate::sync::retention::usual_floor;
use crate::sync::seals::PendingSeals;
use crate::wire::vote::Certificate;
use crate::{Log, Recovered, Setup, Storage};

/// The parts of a node that outlast a restart.
pub(super) struct Replayed {
    pub(super) dag: Dag,
    pub(super) ledger: Ledger,
    pub(super) safety: Safety,
    pub(super) broadcast: Broadcast,
    pub(super) seals: PendingSeals,
    pub(super) forks: Forks,
    pub(super) memory: Memory,
}

/// Replays the journal on top of the log, in an epoch whose lanes begin with these authors.
pub(super) fn replay(
    cx: &mut Context,
    setup: &Setup,
    authors: Vec<NodeId>,
    storage: &dyn Storage,
    recovered: Recovered,
) -> io::Result<Replayed> {
    let (now, mut forks) = (cx.now, Forks::default());
    let (mut dag, mut safety) = (Dag::new(&cx.params, authors), Safety::default());
    let (mut ledger, mut broadcast) = (Ledger::new(&setup.params, storage), Broadcast::new());
    let (mut memory, records) = open_journal(recovered);
    resume_from_log(&mut dag, &cx.params, storage, &ledger);
    let (mut seals, named) = (PendingSeals::default(), Named::in_journal(&records)?);
    let mut newest = 0;
    for record in records {
        match Record::decode(&record)? {
            Record::Vote(stage, slot, choice) => safety.recall(stage, slot, choice),
            Record::Vertex(vertex) if named.wants(&dag, setup.me, vertex.header()) => {
                newest = newest.max(vertex.header().slot.round);
                cx.shares.add_data(vertex.header().entry_bytes.into());
                dag.add_vertex(vertex);
            }
            Record::Certificate(aggregate) if dag.is_news(&aggregate.statement) => {
                let certificate = Certificate::recall(aggregate);
                certificate.to_seal().into_iter().for_each(|seal| seals.recall(seal, &ledger, now));
                dag.add_certificate(certificate);
            }
            Record::Head(head) => safety.recall_head(head),
            Record::Fork(own, rival) => forks.recall(own, rival),
            Record::Memory(newer) => memory = newer,
            Record::Kept(round, lanes) => ledger.recall(round, lanes),
            Record::Ticket(it) if dag.election(it.lane).is_won_by(&it) => dag.add_ticket(it),
            Record::Inherited(digest, it) if it.header().slot.round > dag.floor() => {
                dag.add_vertex_as(digest, it)
            }
            Record::Vertex(_) | Record::Certificate(_) | Record::Ticket(_) => {}
            Record::Inherited(..) | Record::Void => {}
        }
    }
    // The first step forgets the older rounds, so nobody could ask for their shards.
    for slot in
        (usual_floor(&cx.params, &dag).max(dag.floor()) + 1..=newest).flat_map(|round| dag.slots(round))
    {
        dag.vertices(slot).for_each(|(_, vertex)| broadcast.recall(vertex, now));
    }
    safety.forget(if let Memory::Above(round) = memory { round } else { Round::MAX });
    Ok(Replayed { dag, ledger, safety, broadcast, seals, forks, memory })
}

/// Has the DAG go on from the log's seal. That of an earlier epoch is left out, since this one's keys cannot check it.
fn resume_from_log(dag: &mut Dag, params: &Params, log: &dyn Log, ledger: &Ledger) {
    if let Some(seal) = log.seal().filter(|seal| params.has_round(seal.head.round)) {
        dag.add_certificate(Certificate::recall(seal.clone().into()));
    }
    dag.prune(ledger.applied());
}
