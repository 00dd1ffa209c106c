//! What a node answers a light follower, once any wait is over. It has no clock or thread, so the simulator runs it too.

use tidewatch_client::api::{PAGE_ENTRIES_MAX, UpdateQuery, Updated};
use tidewatch_proof::FreshProof;
use tidewatch_store::{Anchor, Interest, Leg, ReadError, Reader};

/// Up to this much [`work`], a follower counts as level, and is led straight to the newest mark.
const LEVEL_WORK_MAX: u64 = 1 << 21;

/// The entries that the follower is behind, times its sensors.
pub(super) fn work(log: &Reader, query: &UpdateQuery) -> u64 {
    query.from.map_or(0, |from| log.size().saturating_sub(from)).saturating_mul(query.sensors.len() as u64)
}

/// Whether a follower that would wait for an entry need not.
pub fn has_news(log: &Reader, query: &UpdateQuery) -> bool {
    let Ok((_, states)) = log.newest_anchor() else { return false };
    query.sensors.iter().any(|&sensor| Some(states.get(sensor).index) >= query.from)
}

/// The answer with a nonce's proof, or the one that reaches the newest mark. Otherwise the follower needs [`step`].
pub fn level(
    log: &Reader,
    query: &UpdateQuery,
    proof: Option<&FreshProof>,
) -> Result<Option<Updated>, ReadError> {
    let alone = proof.map(|proof| Updated::Proof(Box::new(proof.clone())));
    let Some(interest) = interest(query).filter(|it| it.from >= log.floor()) else { return Ok(alone) };
    if interest.from >= log.size() {
        return Ok(alone.or(Some(Updated::Nothing)));
    }
    if work(log, query) > LEVEL_WORK_MAX {
        return Ok(alone);
    }
    let update = log.update(&interest, &Leg::to(&log.newest_anchor()?, &query.sensors), proof)?;
    let is_whole = update.states.is_some() && update.nonce.is_some() == proof.is_some();
    Ok(is_whole.then(|| Updated::Update(Box::new(update))).or(alone))
}

/// The opening, or the update toward the next mark whose states are kept. An archive may have given a nearer opening.
pub fn step(log: &Reader, query: &UpdateQuery, archived: Option<Anchor>) -> Result<Updated, ReadError> {
    if let Some(from) = query.from {
        return along(log, query, &Leg::to(&log.anchor_from(from)?, &query.sensors));
    }
    let anchor = log.anchor_before(query.start.unwrap_or(u64::MAX)).or(archived);
    Ok(Updated::Update(Box::new(log.opening(&query.sensors, anchor.as_ref())?)))
}

/// The update toward a leg's end.
pub(super) fn along(log: &Reader, query: &UpdateQuery, leg: &Leg) -> Result<Updated, ReadError> {
    Ok(Updated::Update(Box::new(log.update(&interest(query).ok_or(ReadError::NotSealed)?, leg, None)?)))
}

fn interest(query: &UpdateQuery) -> Option<Interest> {
    let (from, limit) = (query.from?, query.limit.unwrap_or(u32::MAX).clamp(1, PAGE_ENTRIES_MAX) as usize);
    Some(Interest {
        sensors: query.sensors.clone(),
        from,
        start: query.start.unwrap_or(from),
        steps: query.steps,
        limit,
    })
}
