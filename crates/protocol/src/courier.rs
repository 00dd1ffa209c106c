//! Getting a client's entries to an author. Once a round, a node sends all that no vertex carries to the best
//! winners of that round, and to twice as many of them at each further try. It remembers nobody.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, NodeId, Round};

use crate::context::Context;
use crate::dag::Dag;
use crate::ledger::{Ledger, in_order};
use crate::lots::{NAME_ROUNDS, Name};
use crate::message::Message;
use crate::pool::Pool;
use crate::{PAYLOAD_BYTES_MAX, knobs, plot};

/// The most entries of a sensor that are offered in one round.
const AHEAD_MAX: usize = 32;

/// `winners` are in the order of their tickets.
pub(crate) fn offer(
    cx: &mut Context,
    pool: &mut Pool,
    (dag, ledger): (&Dag, &Ledger),
    round: Round,
    winners: &[NodeId],
    is_seated: bool,
) -> Vec<Entry> {
    let knobs = knobs::get();
    let (tip_round, tip) = dag.tip();
    let ahead = dag.ancestry(tip_round, tip).take_while(|(_, cut)| cut.round > ledger.foreseen());
    let ahead = ahead.flat_map(|(_, cut)| &cut.vertices).filter_map(|name| dag.vertex(name));
    // A certified vertex will be named by the next correct winner, however long that takes.
    let is_likely = |name: &Name| {
        if is_seated {
            return name.slot.round + 1 >= round && winners.contains(&NodeId(name.slot.lane));
        }
        name.slot.round + if dag.is_held(name) { NAME_ROUNDS - 1 } else { knobs.carry } >= round
    };
    let loose = dag.loose(round.saturating_sub(NAME_ROUNDS)).filter(|(name, ..)| is_likely(name));
    let coming = Vec::from_iter(ahead.chain(loose.map(|(_, vertex, _)| vertex)));
    let mut parcels = BTreeMap::<NodeId, Vec<Entry>>::new();
    for sensor in Vec::from_iter(pool.runs().map(|(sensor, _)| sensor)) {
        let carried = in_order(coming.iter().flat_map(|vertex| vertex.entries_of(sensor)));
        let follow = |last, entry: &Entry| if entry.follows(last) { entry.number() } else { last };
        let last = carried.into_iter().fold(ledger.last_foreseen(sensor), follow);
        let Some(run) = pool.run_mut(sensor) else { continue };
        // A sensor's entries travel together, as the log takes none before its predecessor.
        let mut tries = None;
        for held in run.chain_mut(last).take(AHEAD_MAX) {
            let tries = *tries.get_or_insert(held.tries);
            plot::note(cx.now, |stats| stats.tries[held.tries.min(5) as usize] += 1);
            held.tries += 1;
            let copies = (knobs.copies << tries.min(4)).min(knobs.copies_max).min(winners.len());
            let (copies, turn) = if is_seated { (1, tries as usize) } else { (copies, 0) };
            let lanes = (knobs.lanes << tries.min(1)).max(copies).min(winners.len());
            for copy in 0..copies {
                parcels
                    .entry(winners[(sensor.index() + turn + copy * (lanes / copies)) % lanes])
                    .or_default()
                    .push(held.entry.clone());
            }
        }
    }
    let own = parcels.remove(&cx.me).unwrap_or_default();
    for (winner, entries) in parcels {
        let largest = entries.iter().map(|entry| entry.bytes().len()).max().unwrap_or(1);
        for chunk in entries.chunks((PAYLOAD_BYTES_MAX - 13) / largest) {
            let offer = Message::Offer(round, chunk.to_vec());
            cx.outbox.send(winner, &offer);
            if cx.lossy {
                cx.outbox.send_copy([winner], &offer);
            }
        }
    }
    own
}
