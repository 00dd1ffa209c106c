//! A simulated node's side of `/v1/sensors/ID?nonce=`: the same answers as over HTTP, as letters.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_client::api::SensorLast;
use tidewatch_proof::{FreshProof, NodeId, SensorId};
use tidewatch_protocol::{Engine, Input, Phase, Proved};
use tidewatch_store::Reader;

use super::post::{Content, Post};
use crate::gate::Question;

/// How long a question waits for its proof.
const PATIENCE: Duration = Duration::from_secs(6);
/// Liars tell gates the truth for this long, so that gates come to rely on them, and then all lie for as long.
const SPELL: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(super) struct Questions {
    /// Each with its gate's site, and when it came.
    waiting: Vec<(Question, NodeId, Duration)>,
    /// Whether the node has begun to lie.
    pub(super) is_liar: bool,
    /// A liar's last true answers.
    old: BTreeMap<SensorId, SensorLast>,
}

impl Questions {
    pub(super) fn take(&mut self, now: Duration, site: NodeId, question: Question, engine: &mut dyn Engine) {
        if engine.view(now).phase == Phase::Serving {
            engine.handle(now, Input::Nonce(question.nonce));
            self.waiting.push((question, site, now));
        }
    }

    /// Answers the questions whose nonces are proved, and lets go of those that have waited long enough.
    pub(super) fn follow_up(&mut self, now: Duration, proved: &Proved, log: &Reader, post: &mut Post) {
        for (question, site, came) in std::mem::take(&mut self.waiting) {
            match proved.proof_of(&question.nonce).and_then(|fresh| answer(log, question.sensor, fresh)) {
                Some(truth) => {
                    let answer = self.twist(now, &question, truth);
                    post.send_by_tcp(now, site, Content::Answer(Box::new((question, answer))));
                }
                None if now < came + PATIENCE => self.waiting.push((question, site, came)),
                None => {}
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

fn answer(log: &Reader, sensor: SensorId, fresh: FreshProof) -> Option<SensorLast> {
    let state = log.state_proof(sensor).ok()?;
    let last = state.state.last;
    let receipt = (last > 0).then(|| log.receipt(state.state.index)).transpose().ok()?;
    Some(SensorLast { sensor, last, receipt, state: Some(state), fresh: Some(fresh) })
}
