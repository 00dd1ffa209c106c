//! A simulated node's side of `/v1/sensors/ID?nonce=` and `/v1/updates`: the same answers as over HTTP, as letters.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_client::api::{Page, SensorLast, UpdateQuery, Updated};
use tidewatch_client::{Ask, Reply, Want};
use tidewatch_node::light_answers;
use tidewatch_proof::{FreshProof, Hash, NodeId, SensorId};
use tidewatch_protocol::{Engine, Input, Phase, Proved};
use tidewatch_store::{ReadError, Reader};

use super::post::{Asked, Content, Post};
use crate::follower::SPELL;
use crate::gate::Question;

/// How long a question waits for its proof.
const PATIENCE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Questions {
    /// Each with its asker's site, and when it came.
    waiting: Vec<(Asked, NodeId, Duration)>,
    /// Whether the node has begun to lie.
    pub(super) is_liar: bool,
    /// A liar's last true answers.
    old: BTreeMap<SensorId, SensorLast>,
}

impl Questions {
    pub(super) fn take(
        &mut self,
        now: Duration,
        site: NodeId,
        asked: Asked,
        engine: &mut dyn Engine,
        post: &mut Post,
    ) {
        if engine.view(now).phase != Phase::Serving {
            return asked.refuse(now, site, post);
        }
        if let Some(nonce) = asked.nonce() {
            engine.handle(now, Input::Nonce(nonce));
        }
        // A real follower cancels its last read.
        self.waiting.retain(|(other, ..)| other.reader().is_none() || other.reader() != asked.reader());
        self.waiting.push((asked, site, now));
    }

    /// Answers the questions whose wait is over, and lets go of those that have waited long enough.
    pub(super) fn follow_up(
        &mut self,
        now: Duration,
        proved: Option<&Proved>,
        log: &Reader,
        post: &mut Post,
    ) {
        for (asked, site, came) in std::mem::take(&mut self.waiting) {
            let fresh = asked.nonce().and_then(|nonce| proved?.proof_of(&nonce));
            let content = match &asked {
                Asked::Gate(question) => fresh
                    .and_then(|fresh| answer(log, question.sensor, fresh))
                    .map(|truth| Content::Answer(Box::new((*question, self.twist(now, question, truth))))),
                Asked::Follower(number, ask) => reply(log, &ask.want, fresh, now.saturating_sub(came))
                    .map(|reply| Content::Update(Box::new((*number, ask.clone(), reply.ok(), self.is_liar)))),
            };
            match content {
                Some(content) => post.send_by_tcp(now, site, content),
                None if now < came + PATIENCE => self.waiting.push((asked, site, came)),
                None => asked.refuse(now, site, post),
            }
        }
    }

    /// A liar gives an old state, with its old proof of freshness or with the new one.
    fn twist(&mut self, now: Duration, question: &Question, truth: SensorLast) -> SensorLast {
        if !self.is_liar {
            return truth;
        }
        let is_lying = now.as_secs() / SPELL.as_secs() % 2 == 1;
        match self.old.get(&truth.sensor).filter(|_| is_lying).cloned() {
            Some(old) if question.nonce[0] % 2 == 1 => old,
            Some(old) if old.last < truth.last => SensorLast { fresh: truth.fresh, ..old },
            Some(old) => old,
            None => {
                self.old.insert(truth.sensor, truth.clone());
                truth
            }
        }
    }
}

impl Asked {
    /// Ends a follower's request with an error. Gates pay those no heed.
    pub(super) fn refuse(self, now: Duration, site: NodeId, post: &mut Post) {
        if let Self::Follower(number, ask) = self {
            post.send_by_tcp(now, site, Content::Update(Box::new((number, ask, None, false))));
        }
    }

    fn nonce(&self) -> Option<Hash> {
        match self {
            Self::Gate(question) => Some(question.nonce),
            Self::Follower(_, Ask { want: Want::Update(query), .. }) => query.nonce.map(|nonce| nonce.0),
            Self::Follower(..) => None,
        }
    }

    /// The follower whose read it is.
    fn reader(&self) -> Option<usize> {
        match self {
            Self::Follower(number, ask) if ask.is_read() => Some(*number),
            _ => None,
        }
    }
}

/// `None` while the request waits.
fn reply(
    log: &Reader,
    want: &Want,
    fresh: Option<FreshProof>,
    waited: Duration,
) -> Option<Result<Reply, ReadError>> {
    let query =
        match *want {
            Want::Update(ref query) => query,
            Want::Page(from, limit) => {
                let found = log.range(from..from + u64::from(limit));
                return Some(found.map(|it| {
                    Reply::Page(Page { from, entries: it.entries, proof: it.proof, seal: it.seal })
                }));
            }
        };
    if query.nonce.is_some() != fresh.is_some() {
        return None;
    }
    if query.wait && !light_answers::has_news(log, query) {
        return (waited >= UpdateQuery::WAIT_MAX).then_some(Ok(Reply::Update(Updated::Nothing)));
    }
    let level = light_answers::level(log, query, fresh.as_ref()).transpose();
    Some(level.unwrap_or_else(|| light_answers::step(log, query, None)).map(Reply::Update))
}

fn answer(log: &Reader, sensor: SensorId, fresh: FreshProof) -> Option<SensorLast> {
    let state = log.state_proof(sensor).ok()?;
    let last = state.state.last;
    let receipt = (last > 0).then(|| log.receipt(state.state.index)).transpose().ok()?;
    Some(SensorLast { sensor, last, dropped: 0, receipt, state: Some(state), fresh: Some(fresh) })
}
