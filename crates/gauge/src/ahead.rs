//! Sending the newest rows ahead of a backlog, so that a siren which is cut off with its gauge still hears of a flood.

use std::time::Duration;

use tidewatch_client::api::UNSEALED_EACH_MAX;
use tidewatch_proof::{Hash, Pack, Reading, SensorSecret, Unsealed};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Gauge;

/// A row that has waited longer is late, by the valley's promise.
const LATE_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Ahead {
    /// The newest number at some moment, until the log has reached it.
    awaited: Option<(u64, Instant)>,
    sending: Option<Sending>,
}

struct Sending {
    newest: u64,
    previews: watch::Sender<Vec<Unsealed>>,
    _task: JoinSet<()>,
}

impl Gauge {
    /// To be called every second while rows wait.
    pub(crate) async fn send_ahead(&mut self, ahead: &mut Ahead) {
        let (logged, newest) = (self.counts.logged, self.counts.logged + self.counts.waiting);
        let reached = ahead.awaited.take_if(|(number, _)| *number <= logged);
        if reached.is_some_and(|(_, since)| since.elapsed() < LATE_AFTER) {
            ahead.sending = None;
        }
        if ahead.awaited.get_or_insert((newest, Instant::now())).1.elapsed() >= LATE_AFTER
            && ahead.sending.is_none()
        {
            let (reader, sensor, mut task) = (self.reader.clone(), self.sensor, JoinSet::new());
            let (previews, newest) = watch::channel(Vec::new());
            task.spawn(async move { reader.send_ahead(sensor, newest).await });
            ahead.sending = Some(Sending { newest: 0, previews, _task: task });
        }
        if let Some(sending) = ahead.sending.as_mut().filter(|it| it.newest != newest && !self.counts.is_new)
        {
            // Rows that come together are packed, since a sum needs them all and a node holds few previews.
            let previews = if newest.saturating_sub(sending.newest) > UNSEALED_EACH_MAX as u64 {
                let runs = self.with_spool(|spool| spool.newest_in_runs(UNSEALED_EACH_MAX)).await;
                runs.iter().filter_map(|run| sign(&self.secret, &self.network, run)).collect()
            } else {
                let readings = self.with_spool(|spool| spool.newest_waiting(UNSEALED_EACH_MAX)).await;
                let earlier = sending.previews.borrow().clone();
                extended(earlier, &readings, |run| sign(&self.secret, &self.network, run))
            };
            sending.previews.send_replace(previews);
            sending.newest = newest;
        }
    }
}

/// The preview of readings that fit in one entry.
fn sign(secret: &SensorSecret, network: &Hash, run: &[Reading]) -> Option<Unsealed> {
    match Pack::of_first(run) {
        Some(pack) => secret.sign_as_preview(network, &pack).ok(),
        None => secret.sign_preview(network, run.first()?.clone()).ok(),
    }
}

/// Previews that have all the `newest` readings. Earlier ones stay while there is room, since they may not have gone out yet.
fn extended(
    mut previews: Vec<Unsealed>,
    newest: &[Reading],
    sign: impl Fn(&[Reading]) -> Option<Unsealed>,
) -> Vec<Unsealed> {
    let held = Vec::from_iter(previews.iter().flat_map(|it| it.entry().readings()));
    previews.extend(newest.chunks(1).filter(|run| !held.contains(&run[0])).filter_map(sign));
    previews.sort_by_key(|it| it.entry().number());
    let surplus = previews.len().saturating_sub(UNSEALED_EACH_MAX);
    let is_old = |it: &mut Unsealed| it.entry().readings().all(|reading| !newest.contains(&reading));
    previews.extract_if(.., is_old).take(surplus).for_each(drop);
    previews
}

#[test]
fn a_pack_stays_among_the_previews_until_later_rows_need_its_place() {
    let (secret, mut rows) = (SensorSecret::from_seed([1; 32]), Vec::new());
    for number in 1..=60 {
        let (sensor, measurements) = (tidewatch_proof::SensorId(0), vec!["rain=1".parse().unwrap()]);
        rows.push(Reading { sensor, number, time_ms: 1_000 * number, measurements });
    }
    let sign = |run: &[Reading]| sign(&secret, &[0; 32], run);
    let mut previews = Vec::from_iter(sign(&rows[..30]));
    for end in 31..=60 {
        previews = extended(previews, &rows[end - UNSEALED_EACH_MAX..end], sign);
        let first = if end < 30 + UNSEALED_EACH_MAX { 0 } else { end - UNSEALED_EACH_MAX };
        assert_eq!(Vec::from_iter(previews.iter().flat_map(|it| it.entry().readings())), rows[first..end]);
    }
}
