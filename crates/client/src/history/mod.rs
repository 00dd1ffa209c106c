//! What some sensors reported in a span, read from nodes that are not trusted.

mod ahead;
mod fill;
mod gaps;
mod plan;
mod statements;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewatch_proof::{Entry, Evidence, History, Point, Receipt, SensorId, StateProof, Stretch, TimeSpan};

use self::fill::Filler;
pub use self::gaps::prove_early_gaps;
pub use self::plan::{Plan, plan_history, plan_stretches};
pub use self::statements::Statements;
use crate::api::{PastState, Side, path};
use crate::reader::{Needs, PATIENCE, unproven};
use crate::{ReadError, Reader, Verifier};

/// A liar can name states that lie far apart. So several nodes are asked before more numbers than this are read.
const TRUSTED_NUMBERS_MAX: u64 = 100_000;
/// The time proofs that are spread over one sensor's entries, at about 6 kB each.
const TIME_PROOFS_MAX: usize = 128;
/// So many sensors have such proofs of their own.
const OWN_TIMES_MAX: usize = 16;
const SENSORS_AT_ONCE: usize = 4;
const PROOFS_AT_ONCE: usize = 8;

/// What is kept of the entries that have been verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    /// All, so that others can verify the evidence too.
    Proof,
    /// Little more than those of the span.
    Span,
}

/// Takes verified entries as they come, in no order, so that none need be kept.
pub trait Digest: Send {
    /// Takes one that has something of the span.
    fn take(&mut self, entry: &Entry);
    /// Forgets all so far. They were not shown to be of the present log, and are read again.
    fn clear(&mut self);
}

/// A verified answer.
#[derive(Debug, Clone)]
pub struct Answered {
    /// The entries, and their proofs.
    pub evidence: Evidence,
    /// Whether it covers all that was saved before the question. That cannot be shown without a quorum.
    pub is_current: bool,
    /// Whether it has the readings that were dated over 26 hours ahead, too. That may take the word of f + 1 nodes.
    pub is_whole: bool,
}

impl Reader {
    /// All that these sensors reported in a span, wherever it is kept now.
    pub async fn history(
        &self,
        sensors: &[SensorId],
        span: TimeSpan,
        keep: Keep,
    ) -> Result<Answered, ReadError> {
        let mut answered = self.gather(sensors, span, Filler::new(self, span, keep)).await?;
        for History { stretches, times, .. } in &mut answered.evidence.histories {
            for stretch in stretches {
                let tied = self.tied_to(stretch.end.mark.seal.head);
                times
                    .extend(prove_early_gaps(&span, &stretch.entries, |index| tied.time_proof(index)).await?);
            }
        }
        Ok(answered)
    }

    /// The same for a `digest`, which gets the entries in place of the answer.
    pub async fn digest(
        &self,
        sensors: &[SensorId],
        span: TimeSpan,
        digest: &Mutex<dyn Digest>,
    ) -> Result<Answered, ReadError> {
        self.gather(sensors, span, Filler::new(self, span, Keep::Span).feeding(digest)).await
    }

    /// Adds proofs of when the entries of the span were in the log: for each of a few, or for a sample and the crests.
    ///
    /// A proof holds for all entries before its own. So many sensors share those of the first, one for each log time.
    pub async fn add_times(&self, Evidence { span, histories, .. }: &mut Evidence) -> Result<(), ReadError> {
        if histories.len() > OWN_TIMES_MAX {
            let mut lasts = BTreeMap::new();
            for dated in histories.iter().flat_map(|it| it.entries_in(span)) {
                lasts
                    .entry(dated.time)
                    .and_modify(|last| *last = dated.index.max(*last))
                    .or_insert(dated.index);
            }
            let sample = sample(lasts.into_values().collect(), OWN_TIMES_MAX * TIME_PROOFS_MAX);
            return self.add_times_at(&mut histories[0], sample).await;
        }
        for history in histories {
            let mut indices = sample(history.entries_in(span).map(|it| it.index).collect(), TIME_PROOFS_MAX);
            indices.extend(span.crests(history.entries()).iter().map(|it| it.index));
            self.add_times_at(history, indices).await?;
        }
        Ok(())
    }

    /// Adds such proofs for these indices of the log, as far as log time has moved on from them.
    pub async fn add_times_at(&self, history: &mut History, indices: BTreeSet<u64>) -> Result<(), ReadError> {
        let Some(last) = history.stretches.last() else { return Ok(()) };
        let tied = self.tied_to(last.end.mark.seal.head);
        let other = tied.clone().asking_the_next();
        let prove = async |index| match tied.time_proof(index).await? {
            proof if proof.later.is_some() => Ok(proof),
            _ => other.time_proof(index).await,
        };
        let proofs: Vec<_> = stream::iter(indices).map(prove).buffered(PROOFS_AT_ONCE).try_collect().await?;
        history.times.extend(proofs.into_iter().filter(|proof| proof.later.is_some()));
        history.times.sort_by_key(|proof| proof.receipt.index);
        Ok(())
    }

    /// A nonce waits for a round. So the log is read meanwhile, and what has come since is added.
    async fn gather(
        &self,
        sensors: &[SensorId],
        span: TimeSpan,
        filler: Filler<'_>,
    ) -> Result<Answered, ReadError> {
        let (epoch, mut filler) = (self.roster().params().epoch, filler);
        let (first, newest) = tokio::join!(self.known_histories(sensors, span, &filler), self.newest_mark());
        let fresh = newest.as_ref().ok().map(|mark| mark.seal.head);
        let tied = &fresh.map_or_else(|| self.clone(), |head| self.tied_to(head));
        filler.reader = tied;
        // The proof's roster may rule out a lost log that this was read from. A new log gets its first mark from the nonce.
        let holds =
            |it: &Receipt| self.roster().params().epoch == epoch || self.seals.seal(&it.seal).is_some();
        let stands = match (&first, fresh) {
            (Ok((all, ..)), Some(fresh)) => {
                let heads = all.iter().flat_map(History::receipts).map(|it| it.seal.head).collect();
                all.iter().flat_map(History::receipts).all(holds) && self.are_of_log(heads, fresh).await
            }
            _ => fresh.is_none(),
        };
        if !stands {
            filler.begin_again();
        }
        let (mut histories, marks, wholes) =
            if stands { first? } else { tied.known_histories(sensors, span, &filler).await? };
        let is_current = newest.is_ok();
        let as_of = newest.or_else(|why| marks.into_iter().max_by_key(|mark| mark.index).ok_or(why))?;
        for history in histories.iter_mut().filter(|it| it.check_reach(&span, &as_of).is_err()) {
            let last = history.stretches.last_mut().expect("a plan has a stretch");
            let end = tied.state_proof(history.sensor, as_of.index + 1).await?;
            let mut rest = Stretch::between(Some(std::mem::replace(&mut last.end, end.clone())), end);
            filler.fill(&mut rest).await?;
            last.entries.append(&mut rest.entries);
            let short = |why| ReadError { asked: 1, failed: 1, last: format!("{why}: try another node") };
            history.check_reach(&span, &as_of).map_err(short)?;
        }
        let changes = self.roster().transitions().cloned().collect();
        let is_whole = !wholes.contains(&false);
        Ok(Answered { evidence: Evidence { span, as_of, histories, changes }, is_current, is_whole })
    }

    async fn known_histories(
        &self,
        sensors: &[SensorId],
        span: TimeSpan,
        filler: &Filler<'_>,
    ) -> Result<(Vec<History>, Vec<Receipt>, Vec<bool>), ReadError> {
        let each = stream::iter(sensors.to_vec()).map(|sensor| self.known_history(sensor, &span, filler));
        each.buffered(SENSORS_AT_ONCE).try_collect().await
    }

    /// A sensor's history as far as one node's log goes, the mark at which that ends, and whether its [`Plan`] is whole.
    async fn known_history(
        &self,
        sensor: SensorId,
        span: &TimeSpan,
        filler: &Filler<'_>,
    ) -> Result<(History, Receipt, bool), ReadError> {
        let newest = self.state_proof(sensor, 0).await?;
        let plan = |needs| {
            let entry_at = move |index| async move { Ok(self.receipt(index).await?.entry) };
            plan_history(
                span,
                &newest,
                move |point, side| self.past_state(sensor, point, side, needs),
                entry_at,
                move |to| filler.ahead(sensor, span, to),
            )
        };
        let mut planned = plan(Needs::Any(PATIENCE)).await?;
        if planned.stretches.iter().map(Stretch::numbers).fold(0, u64::saturating_add) > TRUSTED_NUMBERS_MAX {
            planned = plan(Needs::Correct).await.unwrap_or(planned);
        }
        let Plan { mut stretches, is_whole } = planned;
        for stretch in &mut stretches {
            filler.fill(stretch).await?;
        }
        Ok((History { sensor, stretches, times: Vec::new() }, newest.mark, is_whole))
    }

    /// A sensor's state at a mark on one side of a point, as near to it as the nodes that are asked have any.
    async fn past_state(
        &self,
        sensor: SensorId,
        point: Point,
        side: Side,
        needs: Needs,
    ) -> Result<Option<StateProof>, ReadError> {
        let (is_after, (by, value)) = (side == Side::After, point.to_parts());
        let (path, side) = (
            path::PAST_STATE.replace("{sensor}", &sensor.to_string()),
            if is_after { "after" } else { "before" },
        );
        let query = &format!("{path}?side={side}&{by}={value}");
        let ask = |node| async move {
            let Some(proof) = self.http.get::<PastState>(node, query).await?.proof else {
                return if is_after { Err(unproven()) } else { Ok(None) };
            };
            let proof = StateProof { mark: self.checked(node, proof.mark).await?, ..proof };
            let fits = |mark| proof.sensor == sensor && point.is_before(proof.mark.index, &mark) == is_after;
            proof.verify_past_paths().is_ok_and(fits).then_some(Some(proof)).ok_or_else(unproven)
        };
        let (found, index) =
            (self.survey(needs, ask).await?.into_iter().flatten(), |it: &StateProof| it.mark.index);
        Ok(if is_after { found.min_by_key(index) } else { found.max_by_key(index) })
    }
}

/// At most so many, evenly spread, and the last among them.
fn sample(indices: Vec<u64>, most: usize) -> BTreeSet<u64> {
    indices.iter().rev().step_by(indices.len().div_ceil(most).max(1)).copied().collect()
}
