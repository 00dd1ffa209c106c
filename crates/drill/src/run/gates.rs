//! Clients that ask where the log ends, and whose answers are held against what was saved before they asked.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewatch_client::Http;
use tidewatch_proof::{NodeId, SensorId};
use tokio::time::{sleep, sleep_until};

use super::places::{Places, THERE};
use super::recorder::Recorder;
use crate::gate::{Gate, Question};
use crate::scenario::Scenario;

/// The pause between two questions of the plain reader.
const PLAIN_PAUSE: Duration = Duration::from_millis(500);
/// With fewer readings a second there is no plain reader, since its rounds would hide what a quiet valley costs.
const PLAIN_READINGS_MIN: u64 = 20;

pub(super) async fn run(mut gate: Gate, http: Http, places: Places, recorder: Recorder) {
    let ask = async |it: Question| {
        (it, http.proved_sensor(places.seating().nearest(it.draw.to), it.sensor, &it.nonce).await)
    };
    let mut answers = FuturesUnordered::new();
    while let Some(due) = gate.deadline() {
        let evidence = tokio::select! {
            () = sleep_until(recorder.instant(due).into()) => {
                let (questions, evidence) = gate.poll(recorder.now());
                answers.extend(questions.into_iter().map(&ask));
                evidence
            }
            Some((question, answer)) = answers.next() => {
                answer.ok().and_then(|answer| gate.hear(recorder.now(), &question, &answer))
            }
        };
        if let Some(evidence) = evidence {
            recorder.tell(|checker, _| evidence.tell(checker));
        }
    }
}

/// Asks these correct nodes in turn for last numbers, as `curl` would, and takes their word.
pub(super) async fn read_plainly(scenario: Scenario, nodes: Vec<NodeId>, places: Places, recorder: Recorder) {
    let load = &scenario.load;
    if load.sensors as u64 * 1_000 < PLAIN_READINGS_MIN * load.period_ms {
        return;
    }
    sleep_until(recorder.instant(Duration::ZERO).into()).await;
    for node in nodes.into_iter().cycle().take_while(|_| recorder.now() < scenario.duration()) {
        let (http, recorder) = (places.reach(node), recorder.clone());
        let (sensor, asked) = (SensorId(rand::random_range(0..load.sensors as u32)), recorder.now());
        // A node that is paused or cut off holds its question, and the next must not wait for that.
        tokio::spawn(async move {
            if let Some(http) = http
                && let Ok(answer) = http.sensor(THERE, sensor).await
            {
                recorder.tell(move |checker, _| checker.told_last(asked, sensor, answer.last));
            }
        });
        sleep(PLAIN_PAUSE).await;
    }
}
