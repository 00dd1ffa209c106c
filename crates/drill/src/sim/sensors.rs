//! The sensors of one site, each with the client's real policy, or with the firmware's if it has a radio link.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_client::api::Outcome;
use tidewatch_client::{Action, Packer, Request, RequestId, Submitter, UNSAVED_MAX, Verifier};
use tidewatch_proof::{Entry, NodeId, Params, SensorId};

use super::post::{Content, Evidence, Post, Reply};
use crate::load::{Greedy, Load, Submission};
use crate::plan::Faults;
use crate::radio::{Output, Radio, Radios};
use crate::scenario::Scenario;

/// How long a lying sensor listens for receipts.
const LIE_WAIT: Duration = Duration::from_secs(5);

pub(super) struct Sensors {
    pub(super) load: Load,
    /// When the load starts.
    origin: Duration,
    params: Params,
    seed: u64,
    verifier: Arc<dyn Verifier>,
    honest: BTreeMap<SensorId, Sensor>,
    radios: Option<Radios>,
    /// The honest sensors if there is a radio link, each with the earliest alarm that is on its way.
    by_radio: BTreeMap<SensorId, (Radio, Option<Duration>)>,
    greedy: Vec<Greedy>,
}

struct Sensor {
    packer: Packer,
    submitter: Submitter,
    /// What the submitter has no room for yet, as a gauge keeps it on disk. Its wait has begun all the same.
    spool: VecDeque<Entry>,
    /// The earliest alarm that is on its way.
    alarm: Option<Duration>,
}

/// Lies come back under this id, which no submitter uses.
const LIE: RequestId = RequestId(u64::MAX);

impl Sensors {
    pub(super) fn new(
        mut load: Load,
        origin: Duration,
        params: Params,
        seed: u64,
        verifier: Arc<dyn Verifier>,
        radios: Option<Radios>,
    ) -> Self {
        let (honest, by_radio) = Default::default();
        Self { greedy: load.take_greedy(), load, origin, params, seed, verifier, honest, radios, by_radio }
    }

    /// When the next reading is due.
    pub(super) fn deadline(&self) -> Duration {
        let dues = self.greedy.iter().filter_map(Greedy::deadline).chain(self.load.deadline());
        dues.min().map_or(Duration::MAX, |due| self.origin + due)
    }

    pub(super) fn set_faults(&mut self, now: Duration, faults: &Faults) {
        self.load.set_faults(now - self.origin, faults);
    }

    pub(super) fn enrol(&mut self, now: Duration, scenario: &Scenario, id: SensorId, home: NodeId) {
        self.load.enrol(now - self.origin, scenario, id, home);
    }

    /// Signs and submits what is due.
    pub(super) fn sign(&mut self, now: Duration, post: &mut Post) {
        let mut loaded = Vec::new();
        while let Some(submission) = self.load.poll(now - self.origin) {
            match submission {
                Submission::Honest { due, entry } => {
                    loaded.push(entry.sensor());
                    post.evidence.push(Evidence::Signed(due, entry.clone()));
                    self.push(entry, post);
                }
                Submission::Lie { to, entry } => {
                    let (sensor, entries) = (entry.sensor(), vec![entry]);
                    let request = Box::new(Request { id: LIE, ..Request::new(to, entries, LIE_WAIT) });
                    post.evidence.push(Evidence::Lied);
                    post.send_for_client(
                        now,
                        post.site(post.seating.nearest(to)),
                        Content::Request(sensor, request),
                    );
                }
            }
        }
        loaded.into_iter().for_each(|sensor| self.wake(now, sensor, post));
        for greedy in &mut self.greedy {
            if let Some(request) = greedy.poll(now - self.origin) {
                let to = post.site(post.seating.nearest(request.to));
                post.send_for_client(now, to, Content::Request(greedy.sensor(), request.into()));
            }
        }
    }

    pub(super) fn hear(&mut self, now: Duration, id: SensorId, reply: Reply, post: &mut Post) {
        if let Some(greedy) = self.greedy.iter_mut().find(|greedy| greedy.sensor() == id && reply.id != LIE) {
            let taken = greedy.answered(now - self.origin, reply.id, reply.line.as_ref());
            return post.evidence.push(Evidence::Greedy(taken));
        }
        let Some(sensor) = self.honest.get_mut(&id).filter(|_| reply.id != LIE) else {
            return self.keep_receipts(now, reply, post);
        };
        match reply.line {
            Some(line) => sensor.submitter.answered(now, reply.id, line, &*self.verifier),
            None => sensor.submitter.ended(now, reply.id),
        }
        self.wake(now, id, post);
    }

    pub(super) fn hear_by_radio(
        &mut self,
        now: Duration,
        id: SensorId,
        from: NodeId,
        answer: (Duration, Vec<u8>),
        post: &mut Post,
    ) {
        if let Some((radio, _)) = self.by_radio.get_mut(&id) {
            radio.hear(answer.0 - self.origin, from, answer.1);
        }
        self.wake(now, id, post);
    }

    /// Does what the sensor's policy wants done, and sets its alarm.
    pub(super) fn wake(&mut self, now: Duration, id: SensorId, post: &mut Post) {
        if let Some((radio, alarm)) = self.by_radio.get_mut(&id) {
            while let Some(output) = radio.poll(now - self.origin) {
                match output {
                    Output::Datagram(to, datagram) => {
                        post.send(now, to, now, Content::CoapRequest(id, datagram.into()))
                    }
                    Output::Evidence(evidence) => {
                        post.evidence.push(Evidence::Radio(now - self.origin, evidence))
                    }
                }
            }
            return set_alarm(now, id, alarm, radio.deadline().map(|deadline| self.origin + deadline), post);
        }
        let Some(Sensor { packer, submitter, spool, alarm }) = self.honest.get_mut(&id) else { return };
        submitter.set_params(&self.verifier.params().unwrap_or(self.params));
        loop {
            spool.extend(packer.poll(now, &**self.load.sign()));
            for entry in spool.drain(..spool.len().min(UNSAVED_MAX - submitter.unsaved())) {
                submitter.push(entry).expect("it has room");
            }
            let Some(action) = submitter.poll(now) else { break };
            if matches!(action, Action::Settled { .. }) {
                packer.settled(now);
            }
            match action {
                Action::Send(request) => {
                    post.send_for_client(now, post.site(request.to), Content::Request(id, request.into()));
                }
                Action::Cancel(_) => {}
                Action::Settled { result: Ok(receipt), .. } => {
                    post.evidence.push(Evidence::Saved(now - self.origin, receipt));
                }
                Action::Settled { entry, result: Err(why) } => {
                    post.evidence.push(Evidence::Refused(entry, why.to_string()));
                }
            }
        }
        set_alarm(now, id, alarm, submitter.deadline(), post);
    }

    fn push(&mut self, entry: Entry, post: &Post) {
        if let Some(radios) = self.radios.as_ref().filter(|_| entry.sensor().index() < self.params.sensors) {
            let new = || (radios.fit(entry.sensor()), None);
            return self.by_radio.entry(entry.sensor()).or_insert_with(new).0.record(&entry);
        }
        let seed = self.seed.rotate_left(32) ^ u64::from(entry.sensor().0);
        let new = || Sensor {
            packer: Packer::default(),
            submitter: Submitter::new(
                &self.verifier.params().unwrap_or(self.params),
                post.seating.nearest(post.me),
                seed,
            ),
            spool: VecDeque::new(),
            alarm: None,
        };
        let sensor = self.honest.entry(entry.sensor()).or_insert_with(new);
        if self.load.packs() {
            entry.readings().for_each(|reading| sensor.packer.push(reading));
        } else {
            sensor.spool.push_back(self.load.sign()(&entry));
        }
    }

    /// A liar's receipts are evidence too: two for one number would break a promise.
    fn keep_receipts(&self, now: Duration, reply: Reply, post: &mut Post) {
        let Some((outcomes, seal)) = reply.line.and_then(|line| Some((line.outcomes, line.seal?))) else {
            return;
        };
        for outcome in outcomes {
            if let Outcome::Saved(inclusion) = outcome
                && let Some(receipt) = self.verifier.receipt(inclusion.with_seal(seal.clone()))
            {
                post.evidence.push(Evidence::Saved(now - self.origin, receipt));
            }
        }
    }
}

/// Makes sure that the sensor is woken by its deadline. `alarm` is the earliest that is on its way.
fn set_alarm(
    now: Duration,
    id: SensorId,
    alarm: &mut Option<Duration>,
    deadline: Option<Duration>,
    post: &mut Post,
) {
    *alarm = alarm.filter(|&at| at > now);
    // A real timer is never exact, so a deadline that is already past cannot stop the clock.
    let deadline = deadline.map(|deadline| deadline.max(now + Duration::from_micros(100)));
    if let Some(deadline) = deadline.filter(|&deadline| alarm.is_none_or(|at| deadline < at)) {
        *alarm = Some(deadline);
        post.send(now, post.me, deadline, Content::Wake(id));
    }
}
