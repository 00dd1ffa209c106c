//! The demo's gauges: the ordinary client, behind the same weather as the nodes.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use tidewatch_client::{Http, Request, SealCache, Transport};
use tidewatch_proof::{Entry, NodeId, Payload, Reading, SensorId, Valley};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::{SPARE_GAUGES, flood};
use crate::network::Network;
use crate::plan::Faults;
use crate::run::{since_1970, weathered_client};
use crate::scenario::Scenario;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A gauge with this many unsaved readings takes no more, so a valley left cut does not fill the memory.
const UNSAVED_MAX: usize = 300;

pub(super) struct Gauges {
    scenario: Scenario,
    valley: Valley,
    http: Http,
    seals: Arc<SealCache>,
    network: watch::Sender<Network>,
}

impl Gauges {
    pub(super) fn new(scenario: &Scenario, valley: Valley, http: Http, seals: Arc<SealCache>) -> Self {
        let network = watch::Sender::new(Network::new(scenario));
        Self { scenario: scenario.clone(), valley, http, seals, network }
    }

    pub(super) fn quorum(&self) -> usize {
        self.valley.roster.params().quorum()
    }

    /// Waits for the valley to serve, then sets every gauge but the spare ones reporting.
    pub(super) async fn run(self: Arc<Self>) {
        while self.http.page(NodeId(0), 0, 0).await.is_err() {
            sleep(ASK_AGAIN_AFTER).await;
        }
        let start = Instant::now();
        for id in SPARE_GAUGES..self.valley.sensors.len() {
            tokio::spawn(self.clone().report(SensorId(id as u32), start));
        }
    }

    pub(super) fn set_faults(&self, faults: &Faults) {
        self.network.send_modify(|network| network.set_faults(faults));
    }

    /// Has some gauge sign its first number anew, with another level, and show it to every node.
    /// Returns the gauge and its name.
    pub(super) fn tamper(&self) -> (SensorId, &str) {
        let sensor = SensorId(rand::random_range(SPARE_GAUGES..self.valley.sensors.len()) as u32);
        let lie = self.sign(sensor, 1, 0.0);
        for to in (0..).map(NodeId).take(self.scenario.nodes) {
            let request = Request::new(to, vec![lie.clone()], Duration::ZERO);
            tokio::spawn(self.http.submit(request).count());
        }
        (sensor, &self.valley.roster.sensors()[sensor.index()].name)
    }

    async fn report(self: Arc<Self>, sensor: SensorId, start: Instant) {
        let (http, seals) = (self.http.clone(), self.seals.clone());
        let home = tidewatch_proof::NodeId(self.scenario.home(sensor.index()) as u16);
        let (client, task) =
            weathered_client(&self.scenario, (sensor, home), http, seals, self.network.subscribe());
        tokio::spawn(task);
        let period = Duration::from_millis(self.scenario.load.period_ms);
        let mut ticks = interval_at(start + period.mul_f64(rand::random()), period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut number = 0;
        loop {
            ticks.tick().await;
            if client.state().unsaved < UNSAVED_MAX {
                number += 1;
                tokio::spawn(client.submit(self.sign(sensor, number, start.elapsed().as_secs_f64())));
            }
        }
    }

    fn sign(&self, sensor: SensorId, number: u64, seconds: f64) -> Entry {
        let Valley { roster, sensors, .. } = &self.valley;
        let measurements = flood::measure(roster.sensors()[sensor.index()].km, seconds);
        let reading = Reading { sensor, number, time_ms: since_1970().as_millis() as u64, measurements };
        let signed = sensors[sensor.index()].sign(&roster.params().network, &Payload::Reading(reading));
        signed.expect("the flood makes well-formed readings")
    }
}
