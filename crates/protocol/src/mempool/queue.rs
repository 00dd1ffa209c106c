//! How much should wait at a node.
//!
//! A longer queue logs no more. Its entries only grow late, and their gauges then hand them to further nodes. So a node
//! takes what the log has lately drained from it in [`QUEUE_TIME`], in equal shares. The rest waits at the gauges.

use tidewatch_proof::Params;

use crate::Time;
use crate::safety::ledger::Room;
use crate::tuning::{QUEUE_TIME, mempool_entries_max, queue_entries_min};

#[derive(Default)]
pub(super) struct Queue {
    /// Its room is at least this while vertices are not crowded, and never more than that.
    least: usize,
    most: usize,
    /// The entries that the log has taken from here. Each fades with a time constant of [`QUEUE_TIME`].
    drained: f64,
    /// When the last round was logged, until when rounds count as busy and as crowded, and until when the queue as full.
    logged_at: Time,
    busy_until: Time,
    crowded_until: Time,
    full_until: Time,
    turn: Time,
}

impl Queue {
    pub(super) fn new(params: &Params) -> Self {
        Self { least: queue_entries_min(params), most: mempool_entries_max(params) / 2, ..Self::default() }
    }

    /// Notes a round that took `logged` entries from here, and left one that has been next in line for `turn`.
    pub(super) fn note_round(&mut self, logged: usize, room: Room, turn: Time, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.logged_at, now);
        self.drained = self.drained * QUEUE_TIME.div_duration_f64(QUEUE_TIME + elapsed) + logged as f64;
        if room == Room::Crowded {
            self.crowded_until = now + QUEUE_TIME / 2;
        }
        if matches!(room, Room::Crowded | Room::Busy) {
            (self.busy_until, self.turn) = (now + QUEUE_TIME / 2, turn);
        }
    }

    pub(super) fn turn(&self) -> Time {
        if self.logged_at < self.busy_until { self.turn } else { Time::ZERO }
    }

    /// Notes how many entries wait.
    pub(super) fn note_length(&mut self, length: usize, now: Time) {
        if length >= self.room() {
            self.full_until = now + QUEUE_TIME / 2;
        }
    }

    /// It is two at least, so that a sensor whose turn comes has its next entry waiting.
    pub(super) fn share(&self, sensors: usize) -> Option<usize> {
        (self.is_crowded() || self.logged_at < self.full_until).then(|| (self.room() / sensors.max(1)).max(2))
    }

    /// Until vertices are crowded the log could drain more, and the room grows with each round, as in TCP's slow start.
    fn room(&self) -> usize {
        let least = if self.is_crowded() { 0 } else { self.least };
        (self.drained as usize).clamp(least, self.most)
    }

    fn is_crowded(&self) -> bool {
        self.logged_at < self.crowded_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Context;

    /// That of a valley of 4,000 gauges.
    fn queue(allowed_per_s: u64) -> Queue {
        let params = Context::first_of_seven(Time::ZERO).params;
        Queue::new(&Params { sensors: 4000, allowance: 3600 * allowed_per_s, ..params })
    }

    #[test]
    fn a_heavy_valley_takes_a_rush_at_once_and_rations_it_when_rounds_are_crowded() {
        let mut queue = queue(440_000);
        queue.note_length(49_999, Time::ZERO);
        assert_eq!(queue.share(1000), None);
        queue.note_round(3000, Room::Crowded, Time::ZERO, Time::ZERO);
        assert_eq!(queue.share(1000), Some(3));
    }

    #[test]
    fn crowded_rounds_leave_each_sensor_its_part_of_two_seconds_of_the_log() {
        let (mut queue, mut rounds) = (queue(40_000), 1..);
        let mut log = |queue: &mut Queue, count, room| {
            for round in rounds.by_ref().take(count) {
                queue.note_round(100, room, Time::from_secs(4), Time::from_millis(100) * round);
            }
        };
        log(&mut queue, 200, Room::Plenty);
        assert_eq!((queue.share(100), queue.turn()), (None, Time::ZERO));
        log(&mut queue, 1, Room::Crowded);
        assert_eq!([100, 4000].map(|sensors| queue.share(sensors)), [Some(20), Some(2)]);
        assert_eq!(queue.turn(), Time::from_secs(4));
        log(&mut queue, 10, Room::Plenty);
        assert_eq!((queue.share(100), queue.turn()), (None, Time::ZERO));
    }

    #[test]
    fn a_burst_is_rationed_before_any_round_shows_what_the_log_can_take() {
        let mut queue = queue(40_000);
        queue.note_length(4095, Time::ZERO);
        assert_eq!(queue.share(1024), None);
        queue.note_length(4096, Time::ZERO);
        assert_eq!(queue.share(1024), Some(4));
    }
}
