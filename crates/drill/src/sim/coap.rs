//! A simulated node's CoAP server. The node's own [`Endpoint`] reads each request and writes each answer.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tidewatch_client::api::Reason;
use tidewatch_node::coap::{Endpoint, Job, Verdict};
use tidewatch_node::refusal_reason;
use tidewatch_proof::{Entry, NodeId, SensorId};
use tidewatch_protocol::{Engine, Phase};
use tidewatch_store::Reader;

use super::post::{Content, Post};

/// Whom to answer.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub(super) site: NodeId,
    pub(super) sensor: SensorId,
}

pub(super) struct Coap {
    endpoint: Endpoint,
    log: Reader,
    /// The jobs that wait for a seal, and until when.
    waiting: Vec<(Caller, Job, Duration)>,
}

impl Coap {
    /// Each life of a node has its own `key`.
    pub(super) fn new(log: Reader, key: [u8; 32]) -> Self {
        Self { endpoint: Endpoint::new(log.clone(), key), log, waiting: Vec::new() }
    }

    pub(super) fn take(
        &mut self,
        now: Duration,
        caller: Caller,
        datagram: &[u8],
        engine: &mut dyn Engine,
        post: &mut Post,
    ) {
        let peer = SocketAddr::from((Ipv4Addr::from_bits(caller.sensor.0), 0));
        (self.endpoint.is_serving, self.endpoint.lag) =
            (engine.view(now).phase == Phase::Serving, engine.view(now).lag);
        let mut job = match self.endpoint.admit(now, peer, datagram) {
            Ok(job) => job,
            Err(answer) => return caller.answer(now, answer, post),
        };
        let verdict = match (self.hand_in(now, &mut job, engine), job.wait()) {
            (Some(reason), _) => Verdict::Refused(reason),
            (None, None) => {
                Verdict::Taken { is_logged: self.is_logged(last(&job)), lag: engine.view(now).lag }
            }
            (None, Some(wait)) => match self.receipt(&job) {
                Some(verdict) => verdict,
                None => {
                    caller.answer(now, job.acknowledge(), post);
                    return self.waiting.push((caller, job, now + wait));
                }
            },
        };
        caller.answer(now, self.endpoint.finish(now, &job, verdict), post);
    }

    /// Answers those whose entry is sealed, and those that have waited long enough.
    pub(super) fn follow_up(&mut self, now: Duration, engine: &dyn Engine, post: &mut Post) {
        for (caller, job, expires) in std::mem::take(&mut self.waiting) {
            let expired =
                || (expires <= now).then(|| Verdict::Taken { is_logged: false, lag: engine.view(now).lag });
            match self.receipt(&job).or_else(expired) {
                Some(verdict) => caller.answer(now, self.endpoint.finish(now, &job, verdict), post),
                None => self.waiting.push((caller, job, expires)),
            }
        }
    }

    /// Why the first entry that was refused was refused.
    fn hand_in(&self, now: Duration, job: &mut Job, engine: &mut dyn Engine) -> Option<Reason> {
        if engine.view(now).phase != Phase::Serving {
            return Some(Reason::NotReady);
        }
        let new = job.entries().iter().filter(|entry| !self.is_logged(entry)).cloned().collect();
        let refusal = engine.submit(now, new).into_iter().find_map(refusal_reason);
        refusal.or_else(|| job.take_unchecked(&self.log).iter().find_map(|entry| self.check_logged(entry)))
    }

    /// A real node checks the signature. Radio gauges are honest, so an entry is true if it is the one in the log.
    fn check_logged(&self, entry: &Entry) -> Option<Reason> {
        let index = self.log.find(entry.sensor(), entry.key_number()).transpose()?;
        match index.and_then(|index| self.log.receipt(index)) {
            Ok(receipt) => (receipt.entry != *entry).then_some(Reason::BadSignature),
            Err(_) => Some(Reason::NotReady),
        }
    }

    fn receipt(&self, job: &Job) -> Option<Verdict> {
        if job.wants_state() {
            return self
                .is_logged(last(job))
                .then_some(Verdict::Taken { is_logged: true, lag: self.endpoint.lag });
        }
        let number =
            if job.wants_latest() { self.log.last_number(job.sensor()) } else { last(job).key_number() };
        let index = self.log.find(job.sensor(), number).transpose()?;
        Some(match index.and_then(|index| self.log.receipt(index)) {
            Ok(receipt) if job.wants_latest() || receipt.entry == *last(job) => {
                Verdict::Logged(receipt.into())
            }
            // Radio gauges are honest, so this is a short form that was worked out wrongly. A real node checks its signature.
            Ok(_) => Verdict::Refused(Reason::BadSignature),
            Err(_) => Verdict::Refused(Reason::NotReady),
        })
    }

    fn is_logged(&self, entry: &Entry) -> bool {
        entry.key_number() <= self.log.last_number(entry.sensor())
    }
}

impl Caller {
    /// The gauge's own site decides what the link does to the answer, and counts it even if it is lost.
    fn answer(self, now: Duration, datagram: Option<Vec<u8>>, post: &mut Post) {
        if let Some(datagram) = datagram {
            post.send(now, self.site, now, Content::CoapAnswer(self.sensor, Box::new((now, datagram))));
        }
    }
}

fn last(job: &Job) -> &Entry {
    job.entries().last().expect("a job has an entry")
}
