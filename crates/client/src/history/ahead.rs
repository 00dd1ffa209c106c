//! Asking where a sensor has readings that were dated far ahead.
//!
//! Nothing sealed bounds the dates in a part of the log, so this rests on the nodes' words. Each correct node's whole answer
//! names every such reading. So among k whole answers, at least k - f name it, and an index that fewer name needs no search.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_proof::{SensorId, TimeSpan};
use tokio::time::{sleep, timeout};

use super::fill::Filler;
use crate::api::{AHEAD_PLACES_MAX, Ahead, path};
use crate::reader::{Needs, PATIENCE, unproven};

/// How long f + 1 nodes have to answer, unless they have failed to for another sensor.
const WAIT: Duration = Duration::from_secs(5);
/// How long further nodes have to outvote a place.
const OUTVOTE_WAIT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 32;

impl Filler<'_> {
    /// It is whole if a correct node's whole answer is among those that it rests on.
    pub(super) async fn ahead(&self, sensor: SensorId, span: &TimeSpan, to: u64) -> Ahead {
        let (reader, path) = (self.reader, path::AHEAD.replace("{sensor}", &sensor.to_string()));
        let until = span.until_ms.map(|ms| format!("&until_ms={ms}")).unwrap_or_default();
        let (query, heard) =
            (&format!("{path}?since_ms={}{until}&to={to}", span.since_ms), &Mutex::new(Vec::new()));
        let ask = |node| async move {
            let Ahead { places, is_whole } = reader.http.get(node, query).await?;
            if places.len() > AHEAD_PLACES_MAX || places.iter().any(|it| it[0] >= it[1] || it[1] > to) {
                return Err(unproven());
            }
            heard.lock().unwrap_or_else(PoisonError::into_inner).push(places.clone());
            is_whole.then_some(places).ok_or_else(unproven)
        };
        let wait = if self.lacks_indexes.load(Relaxed) { PATIENCE } else { WAIT };
        let Ok(Ok(first)) = timeout(wait, reader.survey(Needs::Correct, ask)).await else {
            self.lacks_indexes.store(true, Relaxed);
            let heard = heard.lock().unwrap_or_else(PoisonError::into_inner);
            return Ahead { places: named_by(1, &heard), is_whole: false };
        };
        let (mut places, faults) = (named_by(1, &first), reader.roster().params().faults());
        if !places.is_empty() {
            let all = stream::iter(reader.order()).map(ask).buffer_unordered(ASKED_AT_ONCE);
            let all = all.filter_map(|it| std::future::ready(it.ok())).take(2 * faults + 1);
            let all: Vec<_> = all.take_until(sleep(OUTVOTE_WAIT)).collect().await;
            if all.len() > faults + 1 {
                places = named_by(all.len() - faults, &all);
            }
        }
        Ahead { places, is_whole: true }
    }
}

/// The ranges of indices that at least so many answers name, in order.
fn named_by(count: usize, answers: &[Vec<[u64; 2]>]) -> Vec<[u64; 2]> {
    let mut edges = Vec::from_iter(answers.iter().flatten().flatten().copied());
    edges.sort_unstable();
    edges.dedup();
    let is_named = |index: u64| {
        answers.iter().filter(|places| places.iter().any(|it| (it[0]..it[1]).contains(&index))).count()
            >= count
    };
    let mut places = Vec::from_iter(edges.windows(2).filter(|it| is_named(it[0])).map(|it| [it[0], it[1]]));
    places.dedup_by(|next, kept| (next[0] == kept[1]).then(|| kept[1] = next[1]).is_some());
    places
}

#[cfg(test)]
mod tests {
    use super::named_by;

    #[test]
    fn a_liar_can_neither_hide_a_place_nor_add_one_among_three_answers() {
        let correct = [vec![[10, 20], [40, 41]], vec![[10, 12], [12, 30], [40, 41]]];
        assert_eq!(named_by(1, &[vec![], correct[0].clone()]), correct[0]);
        assert_eq!(named_by(2, &[&correct[..], &[vec![]]].concat()), correct[0]);
        assert_eq!(named_by(2, &[&correct[..], &[vec![[0, 99]; 2]]].concat()), [[10, 30], [40, 41]]);
    }
}
