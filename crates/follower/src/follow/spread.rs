//! Entries for a broker that is far, over as many connections as it takes.
//!
//! A broker takes only so many unacknowledged messages from one connection: Mosquitto takes 20, which is a few hundred a
//! second at 60 ms. A lower QoS would lose entries, and several in one message would change the topics. So when one
//! connection would be slow, the gauges can be shared out among more. Each gauge's entries keep their order.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidewatch_proof::SensorId;
use tokio::time::{Instant, sleep};

use super::publisher::{Message, Publisher};
use super::{FollowError, Mqtt, Notify};

/// The round trips of one batch should take no longer than this.
const BATCH_TIME: Duration = Duration::from_millis(200);
/// A broker that is nearer than this keeps up on one connection, and so gets the log's own order.
const NEAR: Duration = Duration::from_millis(5);
const CONNECTIONS_MAX: usize = 64;
/// The most entries that are on one connection unacknowledged, and so ahead of an alert.
const ENTRIES_AT_ONCE: usize = 256;
/// What the broker refuses waits for somebody to change its settings.
const REFUSED_RETRY_AFTER: Duration = Duration::from_secs(30);

/// The connections beside the follower's own for entries.
pub(super) struct Spread {
    mqtt: Mqtt,
    further: Vec<Publisher>,
    /// When one of them last failed.
    failed_at: Option<Instant>,
}

impl Spread {
    pub(super) fn new(mqtt: Mqtt) -> Self {
        Self { mqtt, further: Vec::new(), failed_at: None }
    }

    /// Returns once the broker has them all. What a further connection fails to send goes over `first`.
    pub(super) async fn publish(
        &mut self,
        first: &Publisher,
        entries: Vec<(SensorId, Message)>,
        notify: &Notify,
    ) {
        let count = self.open_for(first, entries.len());
        let mut shares = vec![Vec::new(); count];
        for (sensor, message) in entries {
            shares[sensor.index() % count].push(message);
        }
        let tries = self.further.iter().zip(&shares[1..]).map(|(publisher, share)| attempt(publisher, share));
        let ((), outcomes) = tokio::join!(insist(first, &shares[0], notify), join_all(tries));
        let Some(place) = outcomes.iter().position(Result::is_err) else { return };
        // Dropping them ends their own retries, which would overtake later entries.
        self.further.truncate(place);
        if self.failed_at.replace(Instant::now()).is_none() {
            notify(format!(
                "the export may fall behind: the broker has failed its connection number {}",
                place + 2
            ));
        }
        for (_, share) in outcomes.iter().zip(&shares[1..]).filter(|(outcome, _)| outcome.is_err()) {
            insist(first, share, notify).await;
        }
    }

    /// How many connections so many entries get, the first included.
    fn open_for(&mut self, first: &Publisher, entries: usize) -> usize {
        let link = *first.link().borrow();
        let Some((round_trip, in_flight)) =
            link.round_trip.filter(|it| self.mqtt.spreads && *it > NEAR).zip(link.in_flight_max)
        else {
            return 1;
        };
        let each = usize::from(in_flight.max(1)) * (BATCH_TIME.div_duration_f32(round_trip) as usize).max(1);
        let wanted = entries.div_ceil(each).clamp(1, CONNECTIONS_MAX);
        if self.failed_at.is_none_or(|at| at.elapsed() > REFUSED_RETRY_AFTER) {
            let connect =
                |number| Publisher::connect(&self.mqtt, &format!(".log{number}"), Arc::new(drop)).ok();
            self.further.extend((self.further.len() + 2..=wanted).map_while(connect));
        }
        wanted.min(self.further.len() + 1)
    }
}

async fn insist(publisher: &Publisher, messages: &[Message], notify: &Notify) {
    for some in messages.chunks(ENTRIES_AT_ONCE) {
        while let Err(error) = publisher.publish(some).await {
            notify(format!("the export waits: {error}"));
            sleep(REFUSED_RETRY_AFTER).await;
        }
    }
}

async fn attempt(publisher: &Publisher, messages: &[Message]) -> Result<(), FollowError> {
    let mut link = publisher.link();
    tokio::select! {
        outcome = publisher.publish(messages) => outcome,
        _ = link.wait_for(|it| it.is_up == Some(false)) => Err(FollowError::Broker("it is away".into())),
    }
}
