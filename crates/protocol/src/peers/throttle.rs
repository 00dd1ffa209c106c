//! Slows the log while [a queue that many nodes share](crate::peers::bottleneck) is full.
//!
//! A lower sending rate is no cure there. Votes would fill it by themselves, and leave no room for the shards that they
//! wait for. So the node makes less to send: it begins a round only when the last one is sealed. The queue then holds one
//! round at most, and the link itself sets the pace, whatever its rate. If one round is too much, vertices shrink.

use crate::Time;
use crate::tuning::*;

#[derive(Default)]
pub(crate) struct Throttle {
    /// Until when it is on, if it is.
    until: Option<Time>,
    /// The longest wait in it during this round.
    wait: Time,
    /// The bytes that a vertex may have behind a queue.
    room: f64,
}

impl Throttle {
    /// Whether there has lately been a queue.
    pub(crate) fn is_on(&self) -> bool {
        self.until.is_some()
    }

    pub(crate) fn step(&mut self, now: Time) {
        self.until.take_if(|until| now > *until);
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
        self.room = room.max(room_min as f64);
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
