//! Slows the log while [a queue that many nodes share](crate::peers::bottleneck) is full.
//!
//! A lower sending rate is no cure there. Votes would fill it by themselves, and leave no room for the shards that they
//! wait for. So the node makes less to send: it begins a round only when the last one is sealed. The queue then holds one
//! round at most, and the link itself sets the pace, whatever its rate. If one round is too much, vertices shrink.
//!
//! Most nodes of a large valley never measure the queue, and new authors are drawn from those. But all see the log stall. So
//! such a valley *resumes* from any stall behind the throttle, as TCP does after a timeout, or its backlog would fill the links
//! again. That ends once the certified vertices show that the backlog is gone, or that they have grown as large as they may.
//! On long paths it costs too much for a guess, and takes [late replies](crate::peers::late_replies) too.

use crate::Time;
use crate::tuning::*;

#[derive(Default)]
pub(crate) struct Throttle {
    /// Until when it is on, if it is.
    until: Option<Time>,
    /// Until when it resumes, if it does, and how far a backlog may put that off.
    resuming: Option<Time>,
    resuming_max: Time,
    /// Whether the last stall came soon after it had resumed from another. The rounds alone are then too much for the links.
    has_relapsed: bool,
    /// About the most that a lane has lately carried in a round, while the throttle was off.
    usual: f64,
    /// The longest wait in it during this round.
    wait: Time,
    /// The bytes that a vertex may have behind a queue.
    room: f64,
}

impl Throttle {
    pub(crate) fn is_on(&self) -> bool {
        self.has_queue() || self.is_resuming()
    }

    pub(crate) fn is_resuming(&self) -> bool {
        self.resuming.is_some()
    }

    /// Whether there has lately been a queue.
    pub(crate) fn has_queue(&self) -> bool {
        self.until.is_some()
    }

    pub(crate) fn step(&mut self, now: Time) {
        self.until.take_if(|until| now > *until);
        self.resuming.take_if(|until| now > *until);
    }

    pub(crate) fn on_stall(&mut self, now: Time) {
        if !self.is_resuming() {
            self.has_relapsed = now < self.resuming_max;
        }
        self.resuming_max = now + THROTTLED_FOR;
        self.resuming = Some(if self.has_relapsed { self.resuming_max } else { now + RESUMING_FOR });
    }

    /// Notes that most vertices of a round were full.
    pub(crate) fn on_backlog(&mut self, now: Time) {
        self.resuming = self.resuming.map(|until| until.max(now + RESUMING_FOR).min(self.resuming_max));
    }

    /// Notes that the links have no part in the last stall, or carry all that rounds can hold.
    pub(crate) fn end_resuming(&mut self) {
        (self.resuming, self.resuming_max) = Default::default();
    }

    pub(crate) fn on_queue(&mut self, wait: Time, now: Time) {
        (self.until, self.wait) = (Some(now + THROTTLED_FOR), self.wait.max(wait));
    }

    /// Notes that peers tell of a queue. Only they can find it to be a longer path, so this lasts little longer than their word.
    pub(crate) fn on_hearsay(&mut self, now: Time) {
        self.until = self.until.max(Some(now + THROTTLED_SURVEY_EVERY));
    }

    /// Notes that a round begins, and what a lane has lately carried in one. Room that is not used does not grow.
    pub(crate) fn note_round(&mut self, carried: usize, room_min: usize) {
        let growth = ROUND_WAIT.div_duration_f64(std::mem::take(&mut self.wait)).clamp(0.5, 1.25);
        let room = if self.is_on() { (self.room * growth).min(2.0 * carried as f64) } else { carried as f64 };
        self.usual = if self.is_on() { self.usual * growth.min(1.0) } else { room.max(self.usual * 0.9) };
        let start = if self.is_resuming() { self.usual / 2.0 } else { 0.0 };
        self.room = room.max(start).max(room_min as f64);
    }

    /// Forgets the queue.
    pub(crate) fn lift(&mut self) {
        self.until = None;
    }

    /// The most bytes of a vertex.
    pub(crate) fn room(&self) -> f64 {
        if self.is_on() { self.room } else { f64::MAX }
    }
}

#[test]
fn vertices_shrink_while_rounds_wait_long_and_grow_back_as_far_as_they_are_filled() {
    let mut throttle = Throttle::default();
    throttle.note_round(40_000, 8_000);
    let mut round = |wait: Time, carried: usize| {
        throttle.on_queue(wait, Time::ZERO);
        throttle.note_round(carried, 8_000);
        throttle.room() as usize / 1000
    };
    assert_eq!([(); 4].map(|()| round(ROUND_WAIT * 3, 40_000)), [20, 10, 8, 8]);
    assert_eq!([(); 4].map(|()| round(ROUND_WAIT / 3, 7_000)), [10, 12, 14, 14]);
    throttle.step(THROTTLED_FOR);
    assert!(throttle.is_on() && throttle.room() < 15_000.0);
    throttle.step(THROTTLED_FOR + Time::from_millis(1));
    assert!(!throttle.is_on() && throttle.room() > 1e9);
}

#[test]
fn hearsay_ends_soon_after_the_last_word_and_cuts_no_own_finding_short() {
    let is_on_later = |has_found: bool| {
        let mut throttle = Throttle::default();
        has_found.then(|| throttle.on_queue(ROUND_WAIT, Time::ZERO));
        throttle.on_hearsay(Time::ZERO);
        assert!(throttle.is_on());
        throttle.step(THROTTLED_FOR / 2);
        throttle.is_on()
    };
    assert_eq!([false, true].map(is_on_later), [false, true]);
}

/// The seconds for which a valley resumes from each of these stalls, if its vertices are full for so long after each.
#[cfg(test)]
fn resumed_for<const N: usize>(stalls_at: [u64; N], backlog_s: u64) -> [u64; N] {
    let mut throttle = Throttle::default();
    stalls_at.map(|at| {
        throttle.on_stall(Time::from_secs(at));
        let is_over = |&after: &u64| {
            throttle.step(Time::from_secs(at + after + 1));
            (after < backlog_s).then(|| throttle.on_backlog(Time::from_secs(at + after + 1)));
            !throttle.is_on()
        };
        (0..).find(is_over).unwrap()
    })
}

#[test]
fn resuming_lasts_as_long_as_the_backlog_and_longer_after_a_relapse_but_liars_cannot_make_it_last() {
    assert_eq!(resumed_for([100, 200, 210, 300], 0), [3, 3, 30, 3]);
    assert_eq!([8, 1000].map(|backlog_s| resumed_for([100], backlog_s)), [[11], [30]]);
}

#[test]
fn a_flood_resumes_with_vertices_of_half_their_size() {
    let mut throttle = Throttle::default();
    throttle.note_round(80_000, 8_000);
    throttle.on_stall(Time::ZERO);
    (0..5).for_each(|_| throttle.note_round(0, 8_000));
    assert_eq!(throttle.room(), 40_000.0);
}
