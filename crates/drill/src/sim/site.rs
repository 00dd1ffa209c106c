//! One node and the sensors wired to it: the unit that runs alone within a window.

use std::collections::BinaryHeap;
use std::time::Duration;

use super::desk::Call;
use super::host::{Host, Input};
use super::post::{Content, Letter, Post};
use super::sensors::Sensors;

pub(super) struct Site {
    pub(super) host: Host,
    pub(super) sensors: Sensors,
    pub(super) post: Post,
    agenda: BinaryHeap<Letter>,
}

impl Site {
    pub(super) fn new(host: Host, sensors: Sensors, post: Post) -> Self {
        Self { host, sensors, post, agenda: BinaryHeap::new() }
    }

    /// Does all that is due before `end`. Returns the earliest time at which this site, or one that
    /// it has written to, has more to do.
    pub(super) fn run_until(&mut self, end: Duration) -> Duration {
        self.post.earliest = Duration::MAX;
        self.post.collect(&mut self.agenda);
        loop {
            self.post.collect_local(&mut self.agenda);
            let letter_at = self.agenda.peek().map_or(Duration::MAX, |letter| letter.at);
            let signing_at = self.sensors.deadline();
            let now = letter_at.min(signing_at).min(self.host.deadline());
            if now >= end {
                return now.min(self.post.earliest);
            } else if now == letter_at {
                self.open_letter();
            } else if now == signing_at {
                self.sensors.sign(now, &mut self.post);
            } else {
                self.host.wake(now, &mut self.post);
            }
        }
    }

    fn open_letter(&mut self) {
        let Some(Letter { at, from, content, .. }) = self.agenda.pop() else { return };
        let post = &mut self.post;
        match content {
            Content::Datagram(payload) => self.host.accept(at, Input::Datagram(from, payload), post),
            Content::Request(sensor, request) => {
                self.host.accept(at, Input::Call(Call { site: from, sensor, request }), post);
            }
            Content::Reply(sensor, reply) => self.sensors.hear(at, sensor, *reply, post),
            Content::Wake(sensor) => self.sensors.wake(at, sensor, post),
        }
    }
}
