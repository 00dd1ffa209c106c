//! Whether the gap between the log and the newest seal is left to repair, or is fetched.

use tidewatch_proof::{Round, Seal};

use crate::Time;
use crate::context::Context;
use crate::safety::dag::Dag;
use crate::safety::order::OVERLAP;
use crate::sync::fetch::Fetch;
use crate::sync::retention::usual_floor;
use crate::tuning::{REPAIR_ROUND_TRIPS, ROUND_TRIP_FIRST, STUCK_AFTER};

pub(crate) struct Gap<'a> {
    pub(crate) dag: &'a Dag,
    /// The last round that the node has ordered.
    pub(crate) ordered: Round,
    /// Since when the log has been behind a seal, if it is.
    pub(crate) since: Option<Time>,
}

impl Gap<'_> {
    /// Makes the newest seal the fetch's target, or a further one, if the DAG will not bring the log there.
    pub(crate) fn steer(&self, cx: &mut Context, fetch: &mut Fetch, newest: &Seal) {
        if fetch.needs_target(cx.now) && self.since.is_some_and(|since| self.is_past_repair(cx, since)) {
            fetch.aim(cx, newest.clone());
        }
        if let Some(target) = fetch.target()
            && newest.head.size > target.size
            && fetch.has_room(cx)
            && self.is_out_of_reach(cx, target.round)
        {
            fetch.extend(cx, newest.clone());
        }
    }

    /// Whether a log that ends with this round is better brought on by a fetch than from the DAG.
    fn is_out_of_reach(&self, cx: &Context, last: Round) -> bool {
        let (dag, timers) = (self.dag, &cx.timers);
        let is_unseen = |&round: &Round| dag.slots(round).all(|slot| dag.vertices(slot).next().is_none());
        // Seals overtake the vertices of a round trip, and repair is quick for a few more. The log has them in fewer bytes.
        let overtaken = timers.round_trip().div_duration_f64(timers.pace()) as usize;
        last < dag.floor()
            || cx.is_sync_only
            || (last + 1..=dag.sealed()).filter(is_unseen).count() > overtaken + 2 * OVERLAP as usize
    }

    /// Whether to give up on the DAG for a seal that the log has lacked since then. A fetch keeps the node from voting for
    /// seals, so repair gets its round trips first, however many rounds the valley seals meanwhile.
    fn is_past_repair(&self, cx: &mut Context, since: Time) -> bool {
        // On a short path a fetch costs too little to put it off.
        let repair_time = cx.inflow.path().saturating_sub(ROUND_TRIP_FIRST) * REPAIR_ROUND_TRIPS;
        self.is_out_of_reach(cx, self.ordered)
            || cx.is_due(since + repair_time)
                && (self.ordered < usual_floor(&cx.params, self.dag)
                    || cx.is_due(since + cx.timers.vertex_timeout().min(STUCK_AFTER)))
    }
}
