//! Sending the newest rows ahead of a backlog, so that a siren which is cut off with its gauge still hears of a flood.

use std::time::Duration;

use tidewatch_client::api::UNSEALED_EACH_MAX;
use tidewatch_proof::Unsealed;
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
            let readings = self.with_spool(|spool| spool.newest_waiting(UNSEALED_EACH_MAX)).await;
            let previews =
                readings.into_iter().filter_map(|it| self.secret.sign_preview(&self.network, it).ok());
            sending.previews.send_replace(previews.collect());
            sending.newest = newest;
        }
    }
}
