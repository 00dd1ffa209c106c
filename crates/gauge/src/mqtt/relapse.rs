//! A broker that has gone back to an old state of the session, as after a crash.
//!
//! It sends again what was queued then, unmarked, and has lost what it has queued since. MQTT tells neither. But most
//! brokers count packet identifiers up through a session, and that count goes back too.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::habits::Habits;
use crate::delivery::Origin;

/// Four times what Mosquitto queues by default.
const REMEMBERED_MAX: usize = 4_096;

#[derive(Default)]
pub(super) struct Relapse {
    /// The identifiers and digests of the session's newest messages.
    remembered: VecDeque<(u16, u64)>,
    stage: Stage,
}

/// What a restarted gauge knows of the last queue that it drained, which is what a broker is likely to have saved.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Queued {
    first: u16,
    count: u16,
    /// A bit for each digest.
    digests: u64,
}

impl Queued {
    pub(super) fn note(&mut self, origin: Origin) {
        if origin.id.wrapping_sub(self.first) > self.count.saturating_add(1) {
            *self = Self { first: origin.id, ..Self::default() };
        }
        self.count = self.count.max(origin.id.wrapping_sub(self.first).saturating_add(1));
        self.digests |= 1 << (origin.digest % 64);
    }

    fn has(&self, origin: Origin) -> bool {
        origin.id.wrapping_sub(self.first) < self.count && self.digests & 1 << (origin.digest % 64) != 0
    }
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Live,
    /// The session is resumed, and has brought no new message yet.
    Resumed,
    /// The count has gone back, and the old queue may still be coming.
    Replaying,
}

impl Relapse {
    pub(super) fn reconnect(&mut self, has_session: bool, habits: &mut Habits) {
        self.stage = Stage::Resumed;
        if !has_session {
            (*self, habits.last_id) = (Self::default(), None);
        }
    }

    /// Notes a message that is no known repeat, and tells whether it shows that the broker has gone back.
    pub(super) fn hear(&mut self, origin: Origin, habits: &mut Habits) -> bool {
        // Some brokers begin at 1 on each connection.
        let has_gone_back = self.stage == Stage::Resumed
            && origin.id > 1
            && !habits.reuses_ids
            && habits.last_id.is_some_and(|last| last.wrapping_sub(origin.id) < u16::MAX / 2)
            && (!origin.is_repeat || self.has_had(origin));
        if has_gone_back {
            self.stage = Stage::Replaying;
        } else if !origin.is_repeat && self.stage == Stage::Resumed {
            self.stage = Stage::Live;
        }
        if has_gone_back || !origin.is_repeat {
            habits.last_id = Some(origin.id);
        }
        has_gone_back
    }

    /// Remembers a message, and tells whether it may be one of the old queue.
    pub(super) fn remember(&mut self, origin: Origin) -> bool {
        let may_be_old = self.stage == Stage::Replaying && self.has_had(origin);
        if !may_be_old {
            self.remembered.truncate(REMEMBERED_MAX);
            self.remembered.push_front((origin.id, origin.digest));
        }
        may_be_old
    }

    /// The same by what is stored.
    pub(super) fn replays(&self, queued: &Queued, origin: Origin) -> bool {
        self.stage == Stage::Replaying && queued.has(origin)
    }

    /// What was queued has come. New messages get the old identifiers too, and may well look alike.
    pub(super) fn end_replay(&mut self) {
        match self.stage {
            Stage::Replaying => *self = Self::default(),
            // The first message may yet show a crash, but is not of the queue.
            Stage::Resumed => self.remembered.clear(),
            Stage::Live => {}
        }
    }

    fn has_had(&self, origin: Origin) -> bool {
        self.remembered.contains(&(origin.id, origin.digest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tip_that_comes_after_a_resumed_session_has_fallen_idle_is_not_of_its_old_queue() {
        let (mut relapse, mut habits) = (Relapse::default(), Habits::read(""));
        let tip = Origin { id: 2, digest: 7, is_repeat: false };
        assert!(!relapse.hear(tip, &mut habits) && !relapse.remember(tip));
        relapse.reconnect(true, &mut habits);
        relapse.end_replay();
        assert!(relapse.hear(tip, &mut habits), "the crash leaves no gap");
        assert!(!relapse.remember(tip), "a new tip is set aside");
    }
}
