//! This machine's sensors: the ordinary client, over HTTP, behind the same weather as the nodes.

use std::collections::HashMap;
use std::iter::{from_fn, once};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_client::api::{Outcome, Submitted};
use tidewatch_client::{
    Answers, Client, Http, Refused, Request, SealCache, Sensor, Sign, Submitter, Transport, Verifier,
};
use tidewatch_proof::{Entry, NodeId, Reading, Receipt, SensorId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, sleep_until, timeout};

use super::places::Places;
use super::radios::RadioTasks;
use super::recorder::Recorder;
use crate::load::{Greedy, Load, Next, Submission, Timetable};
use crate::network::Network;
use crate::plan::{Forecast, Plan};
use crate::scenario::Scenario;

/// How long a lying sensor waits to see whether its lie earns a receipt.
const LIE_WAIT: Duration = Duration::from_secs(3);

/// The sensors of one stretch of the valley.
pub(super) struct Sensors {
    scenario: Scenario,
    http: Http,
    seals: Arc<SealCache>,
    recorder: Recorder,
    network: watch::Receiver<Network>,
    /// The way to each honest sensor's task.
    clients: HashMap<SensorId, mpsc::UnboundedSender<Reading>>,
    /// What takes the place of the clients if there is a radio link.
    radios: Option<RadioTasks>,
}

/// What the sensors are told of the plan.
pub(super) struct Cues {
    pub(super) forecast: watch::Sender<Forecast>,
    pub(super) network: watch::Sender<Network>,
}

/// What the authority's changes mean for a sensor.
pub(super) enum Errand {
    /// It has been enrolled, and is wired to this node.
    Enrol(SensorId, NodeId),
    /// It is to be revoked. The sender is dropped once it signs nothing more that is promised.
    Steal(SensorId, oneshot::Sender<()>),
}

/// The way to the sensors of each stretch.
#[derive(Default)]
pub(super) struct Errands(Vec<(Range<usize>, mpsc::UnboundedSender<Errand>)>);

impl Errands {
    pub(super) fn add(&mut self, stretch: Range<usize>) -> mpsc::UnboundedReceiver<Errand> {
        let (sender, inbox) = mpsc::unbounded_channel();
        self.0.push((stretch, sender));
        inbox
    }

    /// An errand that comes after the load's end is dropped.
    pub(super) fn send(&self, home: NodeId, errand: Errand) {
        if let Some((_, sender)) = self.0.iter().find(|(stretch, _)| stretch.contains(&home.index())) {
            sender.send(errand).ok();
        }
    }
}

/// One sensor's ways to the nodes.
#[derive(Clone)]
struct Paths {
    http: Http,
    places: Places,
    home: NodeId,
    network: watch::Receiver<Network>,
    rng: Arc<Mutex<ChaCha8Rng>>,
}

impl Cues {
    pub(super) fn new(scenario: &Scenario, plan: &Plan) -> Self {
        let forecast = watch::Sender::new(Forecast::new(plan.clone()));
        Self { forecast, network: watch::Sender::new(Network::new(scenario)) }
    }
}

impl Sensors {
    pub(super) fn new(
        scenario: &Scenario,
        http: Http,
        seals: Arc<SealCache>,
        recorder: Recorder,
        network: watch::Receiver<Network>,
        radios: Option<RadioTasks>,
    ) -> Self {
        Self { scenario: scenario.clone(), http, seals, recorder, network, clients: HashMap::new(), radios }
    }

    /// Hands in the load as it falls due, and returns once all is handed in. It needs a
    /// [`SensorThread`](super::sensor_thread::SensorThread).
    pub(super) async fn run(
        mut self,
        mut load: Load,
        mut forecasts: watch::Receiver<Forecast>,
        mut inbox: mpsc::UnboundedReceiver<Errand>,
    ) {
        for greedy in load.take_greedy() {
            tokio::spawn(flood(greedy, self.http.clone(), self.places(), self.recorder.clone()));
        }
        let (mut timetable, mut forecast) = (Timetable::new(load), forecasts.borrow_and_update().clone());
        loop {
            let due = match timetable.next(&forecast) {
                Next::At(due) => due,
                Next::Forecast if forecasts.changed().await.is_ok() => {
                    forecast = forecasts.borrow_and_update().clone();
                    Duration::ZERO
                }
                // A gauge may yet be enrolled here.
                Next::End if self.recorder.now() < self.scenario.duration() => self.scenario.duration(),
                Next::Forecast | Next::End => return,
            };
            tokio::select! {
                () = sleep_until(self.recorder.instant(due).into()) => {}
                Some(errand) = inbox.recv() => self.run_errand(errand, timetable.load()),
            }
            let mut last = None;
            while let Some(submission) = timetable.poll(self.recorder.now(), &forecast) {
                // A sensor gets its backlog all at once.
                let (Submission::Honest { entry, .. } | Submission::Lie { entry, .. }) = &submission;
                if last.replace(entry.sensor()) != Some(entry.sensor()) {
                    tokio::task::consume_budget().await;
                }
                match submission {
                    Submission::Honest { due, entry } => self.submit(due, entry, timetable.load().sign()),
                    Submission::Lie { to, entry } => self.lie(to, entry),
                }
            }
        }
    }

    fn places(&self) -> Places {
        Places::new(self.seals.clone(), self.scenario.nodes)
    }

    fn run_errand(&mut self, errand: Errand, load: &mut Load) {
        match errand {
            Errand::Enrol(sensor, home) => {
                load.enrol(self.recorder.now(), &self.scenario, sensor, home);
                self.start(sensor, home, load.sign());
            }
            Errand::Steal(sensor, _done) => load.steal(sensor),
        }
    }

    fn submit(&mut self, due: Duration, entry: Entry, sign: &Sign) {
        let (sensor, signed) = (entry.sensor(), entry.clone());
        self.recorder.tell(move |checker, _| checker.signed(due, &signed));
        if let Some(radios) = self.radios.as_mut().filter(|_| sensor.index() < self.scenario.load.sensors) {
            return radios.record(entry, &self.recorder);
        }
        if !self.clients.contains_key(&sensor) {
            let home = NodeId(self.scenario.home(sensor.index()) as u16);
            self.start(sensor, home, sign);
        }
        entry.readings().for_each(|reading| _ = self.clients[&sensor].send(reading));
    }

    fn start(&mut self, id: SensorId, home: NodeId, sign: &Sign) {
        let (http, seals, network) = (self.http.clone(), self.seals.clone(), self.network.clone());
        let (client, task) = weathered_client(&self.scenario, (id, home), http, seals, network);
        let (sensor, (sender, inbox)) = (Sensor::new(id, 0, sign.clone(), client), mpsc::unbounded_channel());
        tokio::task::spawn_local(task);
        tokio::task::spawn_local(hand_in(sensor, self.scenario.load.packs, inbox, self.recorder.clone()));
        self.clients.insert(id, sender);
    }

    /// Sends a lie once. Any true receipt that it earns is evidence like the rest.
    fn lie(&self, to: NodeId, entry: Entry) {
        self.recorder.tell(|checker, _| checker.fault("lying-sensor", 1));
        let to = self.places().seating().nearest(to);
        let request = Request::new(to, vec![entry], LIE_WAIT);
        let mut answers = self.http.submit(request);
        let (seals, recorder) = (self.seals.clone(), self.recorder.clone());
        tokio::spawn(timeout(2 * LIE_WAIT, async move {
            while let Some(Submitted { mut outcomes, seal, .. }) = answers.next().await {
                if let (
                    Some(Outcome::Saved(logged) | Outcome::Refused { logged: Some(logged), .. }),
                    Some(seal),
                ) = (outcomes.pop(), seal)
                    && let Some(receipt) = seals.of_any_age().receipt(logged.with_seal(seal))
                {
                    recorder.tell(move |checker, now| checker.receipt(now, &receipt));
                }
            }
        }));
    }
}

/// Runs an honest sensor until all its readings are settled.
async fn hand_in(
    mut sensor: Sensor,
    packs: bool,
    mut inbox: mpsc::UnboundedReceiver<Reading>,
    recorder: Recorder,
) {
    const WELL_FORMED: &str = "the load makes well-formed readings";
    loop {
        tokio::select! {
            Some(first) = inbox.recv() => {
                if packs {
                    let readings = once(first).chain(from_fn(|| inbox.try_recv().ok()));
                    sensor.record(readings.map(|it| (it.time_ms, it.measurements))).expect(WELL_FORMED);
                    continue;
                }
                let (entry, pending) = sensor.report(first.time_ms, first.measurements).expect(WELL_FORMED);
                let recorder = recorder.clone();
                tokio::spawn(async move { tell_result(&recorder, entry, pending.await) });
            }
            Some((entry, result)) = sensor.settled() => tell_result(&recorder, entry, result),
            else => return,
        }
    }
}

fn tell_result(recorder: &Recorder, entry: Entry, result: Result<Receipt, Refused>) {
    match result {
        Ok(receipt) => recorder.tell(move |checker, now| checker.receipt(now, &receipt)),
        Err(why) => recorder.tell(move |checker, _| checker.refused(&entry, &why.to_string())),
    }
}

/// Runs a greedy sensor to the load's end.
async fn flood(mut greedy: Greedy, http: Http, places: Places, recorder: Recorder) {
    while let Some(due) = greedy.deadline() {
        sleep_until(recorder.instant(due).into()).await;
        let Some(request) = greedy.poll(recorder.now()) else { continue };
        let (id, answers) =
            (request.id, http.submit(Request { to: places.seating().nearest(request.to), ..request }));
        // The answer is read to its end, since a stream that is dropped early has to be reset.
        let Ok(lines) = timeout(Greedy::PATIENCE, answers.collect::<Vec<_>>()).await else { continue };
        let taken = greedy.answered(recorder.now(), id, lines.first());
        recorder.tell(move |checker, _| checker.fault("greedy-sensor", taken));
    }
}

/// A sensor's client, whose ways to all but its own node suffer the network's weather, and its task.
pub(crate) fn weathered_client(
    scenario: &Scenario,
    (sensor, home): (SensorId, NodeId),
    http: Http,
    seals: Arc<SealCache>,
    network: watch::Receiver<Network>,
) -> (Client, impl Future<Output = ()> + use<>) {
    let mut rng = scenario.rng("client", sensor.0.into());
    let places = Places::new(seals.clone(), scenario.nodes);
    let params = seals.roster().params();
    let nearest = NodeId(places.seating().nearest(home).0 % params.nodes as u16);
    let submitter = Submitter::new(&params, nearest, rng.random());
    let paths = Paths { http, places, home, network, rng: Arc::new(Mutex::new(rng)) };
    Client::with_task(submitter, Arc::new(paths), seals)
}

impl Paths {
    /// Takes as long as the way between the sensor and `node`. False if the message was lost on it.
    async fn travel(&self, node: NodeId) -> bool {
        let trip = {
            let mut rng = self.rng.lock().unwrap_or_else(PoisonError::into_inner);
            self.network.borrow().client_trip(self.home, node, &mut *rng)
        };
        sleep(trip.unwrap_or_default()).await;
        trip.is_some()
    }
}

impl Transport for Paths {
    /// The request, each line of the answer, and its end each make the trip. What is lost leaves silence.
    fn submit(&self, request: Request) -> Answers {
        let (paths, node) = (self.clone(), self.places.seating().site(request.to).unwrap_or(self.home));
        if node == self.home {
            return self.http.submit(request);
        }
        let exchange = async move {
            if !paths.travel(node).await {
                return stream::pending().boxed();
            }
            let replies = paths.http.submit(request).map(Some).chain(stream::iter([None]));
            let arrivals = replies.filter_map(move |reply| {
                let paths = paths.clone();
                async move { paths.travel(node).await.then_some(reply) }
            });
            arrivals.chain(stream::pending()).scan((), |(), reply| std::future::ready(reply)).boxed()
        };
        exchange.flatten_stream().boxed()
    }
}
