//! Sync-only mode: a node whose link or processor keeps it behind leaves the rounds, and only fetches the log.
//!
//! Peers push shards, votes and certificates at their own rates, and those take several times the bytes of the log. If they
//! fill a node's link, its fetch gets no more through than they do. So it stops voting and relaying, and its peers pass
//! over it as they do over a dead one. That takes no message, and is the same in a valley of any size.
//!
//! The same goes for a node that is short of processor time. In the rounds it checks the signature of every entry, while
//! an entry that it fetches costs only a hash.
//!
//! A node that lacks sealed rounds signs no newer seal, so each new seal shows a quorum without it. Only such a seal
//! begins the mode or prolongs it. When seals stop, the quorum may need the node, and it goes back to the rounds.

use crate::Time;
use crate::context::Context;
use crate::tuning::{REPAIR_ROUND_TRIPS, SAMPLE_LIFE, SILENT_FOR};
use crate::wire::message::Message;

#[derive(Default)]
pub(crate) struct SyncOnly {
    /// While the mode is on, when the last seal came that found the log late.
    late_at: Option<Time>,
    /// When it was last off.
    off_at: Time,
    /// The round trip without a queue. Pushes can keep one standing for any time, so a longer round trip is believed
    /// only while the log keeps up, or once it has outlasted them.
    path: Option<Time>,
}

/// Where a node stands in the valley.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    /// Since when its log has lacked a seal, or else since its last fetch.
    pub(crate) owed_since: Option<Time>,
    /// When the newest seal came.
    pub(crate) sealed_at: Time,
    /// Whether it lacks a vertex in most of the sealed rounds that it has yet to log. A path that has turned longer
    /// delays answers just as an overflowing queue does, but loses no more than before.
    pub(crate) lacks_most: bool,
    /// Whether it is too far behind to serve.
    pub(crate) is_far: bool,
}

impl SyncOnly {
    pub(crate) fn is_on(&self) -> bool {
        self.late_at.is_some()
    }

    /// Whether a message is left unread in this mode. Pushed shards save bytes, but cost more work than a fetch.
    pub(crate) fn ignores(&self, cx: &Context, message: &Message) -> bool {
        self.is_on()
            && (message.is_work() || message.shard_slot().is_some() && cx.timers.has_run_late(cx.now))
    }

    /// Begins or ends the mode. Returns whether the node should find out if its link has a queue.
    pub(crate) fn step(&mut self, cx: &mut Context, standing: Standing) -> bool {
        let Standing { owed_since, sealed_at, lacks_most, is_far } = standing;
        let path = self.path(cx, owed_since.is_none() && sealed_at == cx.now);
        let wait = time_to_repair(path);
        let mut is_in_doubt = false;
        if let Some(since) = owed_since {
            // Prompt answers rule out a queue, so liars cannot put a node out of the rounds by keeping vertices from it.
            let is_queued = !cx.inflow.is_clear_since(since, path, &cx.timers);
            let is_link_full = if self.is_on() || is_far {
                is_queued || cx.inflow.was_full_since(since)
            } else {
                is_queued && lacks_most && cx.inflow.is_uneven_since(since)
            };
            let behind_for = sealed_at.saturating_sub(since);
            if is_link_full && behind_for >= wait || self.is_overworked(cx, behind_for) {
                self.late_at = Some(sealed_at);
            }
            is_in_doubt = is_queued && cx.is_due(since + wait / 2);
        }
        // Its peers take this long to pass over it, and its queue to drain. One that is far behind could sign no seal
        // anyway, and on full links it hears of seals only now and then.
        let retries = if is_far { REPAIR_ROUND_TRIPS } else { 1 };
        let stay = SILENT_FOR + cx.timers.pace() * 2 + cx.inflow.retry(&cx.timers) * retries;
        self.late_at.take_if(|at| cx.is_due(*at + stay));
        is_in_doubt && !self.is_on()
    }

    /// Whether its processor keeps it behind. A flood makes all nodes a little late, so that counts only after twice the wait.
    fn is_overworked(&self, cx: &Context, behind_for: Time) -> bool {
        // Its own round trip includes its lateness.
        let wait = time_to_repair(cx.timers.trip.of_peers().min(cx.timers.round_trip()));
        (self.is_on() || behind_for >= wait) && cx.timers.is_out_of_step()
            || cx.timers.has_run_late(cx.now) && behind_for >= wait * 2
    }

    /// The round trip that answers are held against. Leaving the rounds is no cure for a delay that most peers have too.
    fn path(&mut self, cx: &Context, keeps_up: bool) -> Time {
        if !self.is_on() {
            self.off_at = cx.now;
        }
        let present = cx.inflow.path();
        let known = self
            .path
            .filter(|_| !keeps_up && cx.now < self.off_at + SAMPLE_LIFE)
            .map_or(present, |path| path.min(present));
        self.path = (!known.is_zero()).then_some(known);
        known.max(cx.timers.trip.of_peers().min(cx.timers.round_trip()))
    }
}

/// How long a log may lack a sealed round before the node leaves the rounds.
fn time_to_repair(path: Time) -> Time {
    path * REPAIR_ROUND_TRIPS + SILENT_FOR / 2
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::NodeId;

    use super::*;

    const TICK: Time = Time::from_millis(50);

    /// A node whose answers took 40 ms, and whose log has just fallen behind.
    fn laggard() -> (Context, SyncOnly, Standing) {
        let mut cx = Context::first_of_seven(Time::from_secs(10));
        (1..7).for_each(|peer| {
            cx.inflow.answered(NodeId(peer), cx.now - Time::from_millis(40), Time::ZERO, &cx.timers, cx.now)
        });
        let standing =
            Standing { owed_since: Some(cx.now), sealed_at: cx.now, lacks_most: true, is_far: false };
        (cx, SyncOnly::default(), standing)
    }

    /// Whether the mode is on after 1.5 s in which answers take so long.
    fn run(
        (cx, mode, standing): &mut (Context, SyncOnly, Standing),
        took_ms: u64,
        are_seals_coming: bool,
    ) -> bool {
        for peer in (1..7).cycle().take(30) {
            cx.now += TICK;
            cx.inflow.answered(
                NodeId(peer),
                cx.now - Time::from_millis(took_ms + 4 * u64::from(peer)),
                Time::ZERO,
                &cx.timers,
                cx.now,
            );
            if are_seals_coming {
                standing.sealed_at = cx.now;
            }
            mode.step(cx, *standing);
        }
        mode.is_on()
    }

    #[test]
    fn a_laggard_behind_a_queue_stays_out_of_the_rounds_only_while_they_are_sealed_without_it() {
        let mut node = laggard();
        assert_eq!([false, true, false].map(|seals| run(&mut node, 300, seals)), [false, true, false]);
    }

    #[test]
    fn a_laggard_whose_answers_are_prompt_stays_in_the_rounds() {
        assert!(!run(&mut laggard(), 40, true));
    }

    #[test]
    fn a_node_whose_path_has_turned_longer_stays_in_the_rounds() {
        let mut node = laggard();
        node.2.lacks_most = false;
        assert!(!run(&mut node, 600, true));
    }

    #[test]
    fn a_laggard_whose_steps_are_late_stays_out_of_the_rounds_only_while_they_are_sealed_without_it() {
        let mut node = laggard();
        let is_on = [false, true, false].map(|seals| {
            let cx = &mut node.0;
            cx.timers.stepped(cx.now - TICK * 6, cx.now);
            cx.timers.weigh_lateness(cx.inflow.path(), cx.now);
            run(&mut node, 40, seals)
        });
        assert_eq!(is_on, [false, true, false]);
    }
}
