//! Choosing the stretches of the log that take in a span. Nodes and clients choose alike.

use tidewatch_proof::{Entry, Point, SpanClock, StateProof, Stretch, TimeSpan};

use crate::api::Side;

/// The same as [`plan_stretches`], but it begins ever earlier while the sensor's last entry before a stretch is dated in
/// the span or after it. Its clock was then further ahead than the span allows for. `entry_at` reads an index.
pub async fn plan_history<E, F, G>(
    span: &TimeSpan,
    newest: &StateProof,
    find: impl Fn(Point, Side) -> F,
    entry_at: impl Fn(u64) -> G,
) -> Result<Vec<Stretch>, E>
where
    F: Future<Output = Result<Option<StateProof>, E>>,
    G: Future<Output = Result<Entry, E>>,
{
    let mut span = *span;
    loop {
        let (stretches, mut is_short) = (plan_stretches(&span, newest, &find).await?, false);
        for stretch in &stretches {
            let index = stretch.first_state().index;
            if span.clock == SpanClock::Gauge && span.ahead_ms < span.since_ms && index > 0 {
                is_short |= entry_at(index).await?.readings().any(|it| it.time_ms >= span.since_ms);
            }
        }
        if !is_short {
            return Ok(stretches);
        }
        span.ahead_ms = span.ahead_ms.max(1).saturating_mul(2);
    }
}

/// The stretches, still empty, that take in a span as far as the `newest` state. `find` gives a state beside a point.
pub async fn plan_stretches<E, F>(
    span: &TimeSpan,
    newest: &StateProof,
    find: impl Fn(Point, Side) -> F,
) -> Result<Vec<Stretch>, E>
where
    F: Future<Output = Result<Option<StateProof>, E>>,
{
    let mut stretches = Vec::<Stretch>::new();
    // Each era may have its own share of the span, since the log's seconds fall when one begins.
    for era in 0..=newest.time().era() {
        // A mark's own time shows only that it was sealed later. So the start is one that a mark before the span dates.
        let dating = find(Point::Time(span.start_in(era)), Side::Before).await?.map(|state| state.mark);
        let start = match dating.as_ref().and_then(|receipt| receipt.entry.mark()) {
            Some(mark) => find(Point::Round(mark.dated), Side::Before).await?,
            None => None,
        };
        let end = match span.end_in(era) {
            end if end < newest.time() => find(Point::Time(end), Side::After).await?,
            _ => None,
        };
        let end = end.unwrap_or_else(|| newest.clone());
        let end = start.clone().filter(|start| start.mark.index > end.mark.index).unwrap_or(end);
        stretches.push(Stretch { dating, ..Stretch::between(start, end) });
    }
    stretches.sort_by_key(|stretch| stretch.indices().start);
    stretches.dedup_by(|next, kept| {
        let overlaps = next.indices().start <= kept.indices().end;
        // Whatever dates the later start dates the earlier too, and the lower time serves both eras.
        let time = |stretch: &Stretch| stretch.dating.as_ref().and_then(|it| Some(it.entry.mark()?.time));
        if overlaps && next.start.is_some() && time(next) < time(kept) {
            kept.dating = next.dating.take();
        }
        if overlaps && next.indices().end > kept.indices().end {
            kept.end = next.end.clone();
        }
        overlaps
    });
    Ok(stretches)
}
