//! Readings that are not saved, on their way from gauges to followers through the nodes in reach of both.

mod nearby;

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidewatch_proof::{NodeId, SensorId, Unsealed};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

use self::nearby::keep_visiting;
use crate::Reader;
use crate::api::{Previewed, Previews, UNSEALED_PAGE_MAX, UNSEALED_SENSORS_MAX, UnsealedPage, path};

/// A node that has not answered by then counts as out of reach.
const ANSWER_WAIT: Duration = Duration::from_secs(4);
/// A node is then sent all previews again, since it may have restarted, or gained a follower.
const AFRESH_AFTER: Duration = Duration::from_secs(30);
const PAGE_BYTES_MAX: usize = 400 * UNSEALED_PAGE_MAX;

/// What a node has been sent.
struct Sent {
    since: Instant,
    last: Vec<Unsealed>,
    is_wanted: bool,
}

impl Reader {
    /// Keeps a few nodes supplied with a sensor's newest previews, for as long as it is polled.
    pub async fn send_ahead(&self, sensor: SensorId, newest: watch::Receiver<Vec<Unsealed>>) {
        let (sent, newest) = (&Mutex::new(BTreeMap::<NodeId, Sent>::new()), &newest);
        let visit = |node| async move {
            let last = newest.borrow().clone();
            let known = lock(sent).remove(&node).filter(|it| it.since.elapsed() < AFRESH_AFTER);
            let mut known =
                known.unwrap_or(Sent { since: Instant::now(), last: Vec::new(), is_wanted: true });
            let unsealed = Vec::from_iter(last.iter().filter(|it| !known.last.contains(it)).cloned());
            if known.is_wanted && !unsealed.is_empty() {
                let body = serde_json::to_vec(&Previews { unsealed }).expect("entries have a form in JSON");
                let answer = timeout(ANSWER_WAIT, self.http.post(node, path::UNSEALED, body.into())).await;
                let Ok(Ok(Previewed { wanted })) = answer else { return false };
                known.is_wanted = wanted;
            }
            lock(sent).insert(node, Sent { last, ..known });
            true
        };
        keep_visiting(self, &[sensor], || true, visit).await;
    }

    /// Passes on these sensors' unsealed readings, for as long as it is polled. They are truly signed, but may be of any
    /// age, and come more than once. While they are needed, it goes round more nodes than may lie, and otherwise round 32 at most.
    pub async fn listen_ahead(
        &self,
        sensors: &[SensorId],
        found: mpsc::Sender<Vec<Unsealed>>,
        is_needed: impl Fn() -> bool,
    ) {
        let mut query = format!("{}?", path::UNSEALED);
        if sensors.len() <= UNSEALED_SENSORS_MAX {
            query +=
                &format!("sensors={}", Vec::from_iter(sensors.iter().map(SensorId::to_string)).join(","));
        }
        let (cursors, query, found) = (&Mutex::new(BTreeMap::<NodeId, u64>::new()), &query, &found);
        let visit = |node| async move {
            let after = lock(cursors).remove(&node).map(|cursor| format!("&after={cursor}"));
            let wait = if after.is_some() { 2 * ANSWER_WAIT } else { ANSWER_WAIT };
            let query = format!("{query}{}", after.unwrap_or_default());
            let Ok(Ok(bytes)) = timeout(wait, self.http.get_at_most(node, &query, PAGE_BYTES_MAX)).await
            else {
                return false;
            };
            let page = serde_json::from_slice::<UnsealedPage>(&bytes).ok();
            let Some(page) = page.filter(|page| self.roster().check_unsealed(&page.unsealed)) else {
                return false;
            };
            lock(cursors).insert(node, page.cursor);
            page.unsealed.is_empty() || found.send(page.unsealed).await.is_ok()
        };
        keep_visiting(self, sensors, is_needed, visit).await;
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
