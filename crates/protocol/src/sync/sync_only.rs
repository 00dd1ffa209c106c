//! Sync-only mode: a node that is behind leaves the rounds, and only fetches the log.
//!
//! Peers push shards, votes and certificates at their own rates, and those take several times the bytes of the log. If they
//! fill a node's link, its fetch gets no more through than they do. So it stops voting and relaying, and its peers pass
//! over it as they do over a dead one. That takes no message, and is the same in a valley of any size.
//!
//! A node that lacks sealed rounds signs no newer seal, so each new seal shows a quorum without it. Once its peers answer
//! with no new seal, they may need it, and it goes back to the rounds.

use tidewatch_proof::Round;

use crate::Time;
use crate::context::Context;
use crate::tuning::{REPAIR_ROUND_TRIPS, SILENT_FOR, QUEUE_MIN};

#[derive(Default)]
pub(crate) struct SyncOnly {
    /// A sealed round that the log lacks, and since when.
    owed: Option<(Round, Time)>,
    /// While the mode is on, when the log was last found late.
    late_at: Option<Time>,
    left_at: Time,
    stay: Time,
}

/// Where a node stands in the valley.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    /// The newest round in its log.
    pub(crate) logged: Round,
    /// The round of the newest seal, and when that came.
    pub(crate) sealed: Round,
    pub(crate) sealed_at: Time,
    /// When the latest probe was sent that has had a reply.
    pub(crate) answered_at: Option<Time>,
    /// Whether it is too far behind to serve.
    pub(crate) is_far: bool,
}

impl SyncOnly {
    pub(crate) fn is_on(&self) -> bool {
        self.late_at.is_some()
    }

    /// Whether the log has lacked a seal for so long that the node should find out if its link has a queue.
    pub(crate) fn is_in_doubt(&self, cx: &Context) -> bool {
        let wait = cx.inflow.path() * REPAIR_ROUND_TRIPS + QUEUE_MIN * 2;
        !self.is_on() && !cx.inflow.has_queue(&cx.timers) && self.owed.is_some_and(|(_, since)| cx.now >= since + wait) && crate::knob("ASK", 1) == 1
    }

    /// Begins or ends the mode.
    pub(crate) fn step(&mut self, cx: &mut Context, standing: Standing) {
        let ms = |name, default| Time::from_millis(crate::knob(name, default).into());
        let Standing { logged, sealed, sealed_at, answered_at, is_far } = standing;
        if answered_at > Some(sealed_at + ms("STALL", 400) + cx.timers.pace() * 2) || crate::knob("SO", 1) == 0 {
            *self = Self::default();
            return;
        }
        self.owed.take_if(|&mut (round, _)| logged >= round);
        let wait = (cx.inflow.path() * REPAIR_ROUND_TRIPS).max(cx.inflow.retry(&cx.timers) * crate::knob("WR", 1)) + ms("WAIT", 200);
        let is_late = self.owed.is_some_and(|(_, since)| cx.is_due(since + wait));
        if is_late && (self.is_on() || is_far && crate::knob("FAR", 1) == 1 || cx.inflow.has_queue(&cx.timers)) {
            if !self.is_on() {
                self.stay = if cx.now < self.left_at + ms("AGAIN", 0) { (self.stay * 4).clamp(SILENT_FOR, Time::from_secs(10)) } else { ms("TAIL", 600) };
                if crate::knob("LOG", 0) > 0 { eprintln!("{:?} {} on lag {} path {:?} retry {:?}", cx.now, cx.me, sealed - logged, cx.inflow.path(), cx.inflow.retry(&cx.timers)); }
            }
            self.late_at = Some(cx.now);
        } else if self.owed.is_none() && self.late_at.take_if(|at| cx.is_due(*at + self.stay)).is_some() {
            self.left_at = cx.now;
            if crate::knob("LOG", 0) > 0 { eprintln!("{:?} {} off", cx.now, cx.me); }
        }
        if logged < sealed {
            self.owed.get_or_insert((sealed, cx.now));
        }
    }
}
