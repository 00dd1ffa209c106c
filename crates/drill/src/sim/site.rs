//! One node and the sensors, gates and followers wired to it: the unit that runs alone within a window.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::iter::once;
use std::time::Duration;

use super::coap::Caller;
use super::desk::Call;
use super::host::{Host, Input};
use super::open_keys::datagram_bytes;
use super::post::Asked;
use super::post::{Content, Ends, Evidence, Letter, Post};
use super::sensors::Sensors;
use crate::follower::Follower;
use crate::gate::Gate;

pub(super) struct Site {
    /// The node that clients reach.
    pub(super) host: Host,
    /// The one that is about to replace it, and then the one that it has replaced.
    pub(super) other: Option<Host>,
    pub(super) sensors: Sensors,
    pub(super) post: Post,
    gates: BTreeMap<usize, Gate>,
    followers: BTreeMap<usize, Follower>,
    agenda: BinaryHeap<Letter>,
    /// The datagrams in the downlink's queue, and when each will be through.
    queued: VecDeque<(Duration, Ends, Box<[u8]>)>,
}

impl Site {
    pub(super) fn new(
        host: Host,
        sensors: Sensors,
        gates: BTreeMap<usize, Gate>,
        followers: BTreeMap<usize, Follower>,
        post: Post,
    ) -> Self {
        Self {
            host,
            other: None,
            sensors,
            gates,
            followers,
            post,
            agenda: BinaryHeap::new(),
            queued: VecDeque::new(),
        }
    }

    /// Hands each of its nodes what the authority has for it.
    pub(super) fn tell_hosts(&mut self, now: Duration, mut inputs: impl FnMut(&Host) -> Vec<Input>) {
        for host in once(&mut self.host).chain(&mut self.other).filter(|host| host.standing().is_some()) {
            for input in inputs(host) {
                host.accept(now, input, &mut self.post);
            }
        }
    }

    pub(super) fn swap_hosts(&mut self) {
        if let Some(other) = &mut self.other {
            other.is_read = std::mem::take(&mut self.host.is_read);
            std::mem::swap(&mut self.host, other);
        }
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
            let datagram_at = self.queued.front().map_or(Duration::MAX, |(at, ..)| *at);
            let other_at = self.other.as_ref().map_or(Duration::MAX, Host::deadline);
            let asking_at = self
                .gates
                .values()
                .filter_map(Gate::deadline)
                .chain(self.followers.values().filter_map(Follower::deadline))
                .min()
                .map_or(Duration::MAX, |at| self.host.origin + at);
            let now = letter_at
                .min(asking_at)
                .min(other_at)
                .min(datagram_at)
                .min(signing_at)
                .min(self.host.deadline());
            if now >= end {
                return now.min(self.post.earliest);
            } else if let Some((_, ends, payload)) = self.queued.pop_front_if(|_| now == datagram_at) {
                if let Some(host) = once(&mut self.host)
                    .chain(&mut self.other)
                    .find(|host| host.number == ends.to && !host.is_vacant)
                {
                    host.accept(now, Input::Datagram(ends.from, payload), &mut self.post);
                }
            } else if now == letter_at {
                self.open_letter();
            } else if now == signing_at {
                self.sensors.sign(now, &mut self.post);
            } else if let Some(other) = self.other.as_mut().filter(|_| now == other_at) {
                other.wake(now, &mut self.post);
            } else if now == asking_at {
                self.poll_gates(now);
            } else {
                self.host.wake(now, &mut self.post);
            }
        }
    }

    fn poll_gates(&mut self, now: Duration) {
        for gate in self.gates.values_mut() {
            let (questions, evidence) = gate.poll(now - self.host.origin);
            self.post.evidence.extend(evidence.map(Evidence::Gate));
            for question in questions {
                let to = self.post.site(self.post.seating.nearest(question.draw.to));
                self.post.send_by_tcp(now, to, Content::Question(Box::new(Asked::Gate(question))));
            }
        }
        for (&number, follower) in &mut self.followers {
            let (asks, seen) = follower.poll(now - self.host.origin);
            self.post.evidence.extend(seen.map(Evidence::Follower));
            for ask in asks {
                let to = self.post.site(ask.to);
                self.post.send_by_tcp(now, to, Content::Question(Box::new(Asked::Follower(number, ask))));
            }
        }
    }

    fn open_letter(&mut self) {
        let Some(Letter { at, from, content, .. }) = self.agenda.pop() else { return };
        let post = &mut self.post;
        match content {
            Content::Datagram(ends, payload) => {
                let through = self.host.downlink.receive(&post.network, at, from, datagram_bytes(&payload));
                // If the cap has just been lifted, it must still not pass those that are queued.
                let last = self.queued.back().map_or(at, |(last, ..)| *last);
                self.queued.extend(through.map(|at| (at.max(last), ends, payload)));
            }
            Content::Request(sensor, request) => {
                self.host.accept(at, Input::Call(Call { site: from, sensor, request }), post);
            }
            Content::Reply(sensor, reply) => self.sensors.hear(at, sensor, *reply, post),
            Content::CoapRequest(sensor, datagram) => {
                self.host.accept(at, Input::Coap(Caller { site: from, sensor }, datagram), post);
            }
            Content::CoapAnswer(sensor, answer) => {
                self.sensors.hear_by_radio(at, sensor, from, *answer, post)
            }
            Content::Question(question) => self.host.accept(at, Input::Question(from, question), post),
            Content::Answer(letter) => {
                let (question, answer) = &*letter;
                let gate = self.gates.get_mut(&question.gate).expect("it has asked from here");
                post.evidence.extend(gate.hear(at - self.host.origin, question, answer).map(Evidence::Gate));
            }
            Content::Update(letter) => {
                let (number, ask, reply, is_liars) = *letter;
                let follower = self.followers.get_mut(&number).expect("it has asked from here");
                follower.hear(at - self.host.origin, &ask, reply, is_liars);
            }
            Content::Wake(sensor) => self.sensors.wake(at, sensor, post),
        }
    }
}
