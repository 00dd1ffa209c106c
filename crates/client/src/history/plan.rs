//! Choosing the stretches of the log that take in a span. Nodes and clients choose alike.

use tidewatch_proof::{Entry, Point, SpanClock, StateProof, Stretch, TimeSpan};

use crate::api::{Ahead, Side};

/// The stretches, still empty, that hold a sensor's readings of a span.
#[derive(Debug)]
pub struct Plan {
    /// In the log's order.
    pub stretches: Vec<Stretch>,
    /// Whether they take in every reading that was dated further ahead than the span allows for.
    pub is_whole: bool,
}

/// [`plan_stretches`], and the places that `ahead` names below an index.
///
/// If those may not be all, it also begins ever earlier while the sensor's last entry before a stretch is dated in the span or
/// after it. `entry_at` reads an index.
pub async fn plan_history<E, F, G, H>(
    span: &TimeSpan,
    newest: &StateProof,
    find: impl Fn(Point, Side) -> F,
    entry_at: impl Fn(u64) -> G,
    ahead: impl FnOnce(u64) -> H,
) -> Result<Plan, E>
where
    F: Future<Output = Result<Option<StateProof>, E>>,
    G: Future<Output = Result<Entry, E>>,
    H: Future<Output = Ahead>,
{
    let (mut span, mut stretches) = (*span, plan_stretches(span, newest, &find).await?);
    if span.clock == SpanClock::Log || !Stretch::skip_entries(&stretches) {
        return Ok(Plan { stretches, is_whole: true });
    }
    let Ahead { places, is_whole } = ahead(stretches.last().map_or(0, |it| it.indices().start)).await;
    while !is_whole && span.ahead_ms < span.since_ms {
        let mut is_short = false;
        for stretch in &stretches {
            if let index @ 1.. = stretch.first_state().index {
                is_short |= entry_at(index).await?.readings().any(|it| it.time_ms >= span.since_ms);
            }
        }
        if !is_short {
            break;
        }
        span.ahead_ms = span.ahead_ms.max(1).saturating_mul(2);
        stretches = plan_stretches(&span, newest, &find).await?;
    }
    for [from, to] in places {
        if !stretches.iter().map(Stretch::indices).any(|it| it.start <= from && to <= it.end) {
            let start = find(Point::Index(from), Side::Before).await?;
            let end = find(Point::Index(to - 1), Side::After).await?.unwrap_or_else(|| newest.clone());
            stretches.push(Stretch::between(start, end));
        }
    }
    let stretches = joined(stretches);
    Ok(Plan { is_whole: is_whole || !Stretch::skip_entries(&stretches), stretches })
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
    Ok(joined(stretches))
}

/// In order, and with those that overlap made one.
fn joined(mut stretches: Vec<Stretch>) -> Vec<Stretch> {
    stretches.sort_by_key(|stretch| stretch.indices().start);
    stretches.dedup_by(|next, kept| {
        let overlaps = next.indices().start <= kept.indices().end;
        // Whatever dates the later start dates the earlier too, and the lower time serves both eras.
        let time = |stretch: &Stretch| stretch.dating.as_ref().and_then(|it| Some(it.entry.mark()?.time));
        let is_lower = time(next).is_some_and(|own| time(kept).is_none_or(|other| own < other));
        if overlaps && kept.start.is_some() && is_lower {
            kept.dating = next.dating.take();
        }
        if overlaps && next.indices().end > kept.indices().end {
            kept.end = next.end.clone();
        }
        overlaps
    });
    stretches
}
