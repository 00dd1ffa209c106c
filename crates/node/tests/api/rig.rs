//! One node in this process. Its engine holds every key of the valley, and so seals by itself, when let.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use tidewatch_client::api::{Submission, Submitted, path};
use tidewatch_node::{Config, Limits, Node, NodeStatus, Parts, Stop, free_addresses};
use tidewatch_proof::{
    Entry, FreshProof, Hash, Head, Kind, LogState, LogTime, Mark, Measurement, NodeId, NonceTree, Pack,
    Payload, Reading, Receipt, RosterFile, SensorId, Signable, Valley,
};
use tidewatch_protocol::{Engine, Input, Log, Phase, Proved, Refusal, Rejected, Status, Time, View, Wire};
use tidewatch_store::{MemoryDisk, Owner, Store};
use ureq::http::Response;

/// Only a broken test waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Rig {
    pub(crate) valley: Valley,
    pub(crate) address: SocketAddr,
    pub(crate) coap: SocketAddr,
    pub(crate) disk: MemoryDisk,
    script: Arc<Mutex<Script>>,
    stop: Stop,
    thread: Option<JoinHandle<tidewatch_node::Result<()>>>,
}

/// The engine's state, which tests change at will.
pub(crate) struct Script {
    pub(crate) status: Status,
    /// Whether there is a quorum.
    pub(crate) sealing: bool,
    pub(crate) lag: Time,
    pub(crate) share: Option<u32>,
    /// Whether a client has asked for a new seal.
    pub(crate) is_called: bool,
    /// How much of the log is under a synced seal, unless all is.
    pub(crate) kept_size: Option<u64>,
    /// How long a nonce takes to be proved, unless no peer answers.
    pub(crate) proof_takes: Option<Time>,
    /// What [`View::nonce_time`] says.
    pub(crate) nonce_time: Time,
    pub(crate) round_trip: Time,
    /// The nonces that wait, with the times at which they came, and how many have ever come.
    nonces: Vec<(Hash, Time)>,
    pub(crate) nonces_seen: usize,
    proved: Option<Arc<Proved>>,
    in_force_at: Option<(u32, Time)>,
    /// If the log has marks. Without them it holds just what a test puts there, and the proofs of nonces are made up.
    marks: Option<LogState>,
    pub(crate) log_time: LogTime,
    /// How often the engine has been handed a nonce.
    pub(crate) reminders: usize,
    pub(crate) refusal: Option<Refusal>,
    pub(crate) waiting: Vec<Entry>,
    /// Each payload that arrives is sent back.
    echoes: Vec<(NodeId, Vec<u8>)>,
}

struct Scripted {
    valley: Valley,
    store: Store,
    script: Arc<Mutex<Script>>,
    stepped_at: Time,
}

impl Rig {
    pub(crate) fn serving() -> Self {
        Self::with(Limits::default())
    }

    pub(crate) fn with_marks() -> Self {
        Self::with_marks_and(Config::default())
    }

    pub(crate) fn with_marks_and(config: Config) -> Self {
        Self::with_roster(config, |_| {})
    }

    pub(crate) fn with_roster(config: Config, edit: impl FnOnce(&mut RosterFile)) -> Self {
        let rig = Self::start_in(config, edit, Self::new_store);
        rig.script().marks = Some(LogState::default());
        rig
    }

    pub(crate) fn with(limits: Limits) -> Self {
        Self::with_store(limits, Self::new_store)
    }

    fn new_store(valley: &Valley, disk: MemoryDisk) -> Store {
        Store::create(disk, Owner::of(&valley.roster, NodeId(0))).unwrap()
    }

    pub(crate) fn with_store(limits: Limits, open: impl FnOnce(&Valley, MemoryDisk) -> Store) -> Self {
        Self::start(Config { limits, ..Config::default() }, open)
    }

    fn start(config: Config, open: impl FnOnce(&Valley, MemoryDisk) -> Store) -> Self {
        Self::start_in(config, |_| {}, open)
    }

    fn start_in(
        config: Config,
        edit: impl FnOnce(&mut RosterFile),
        open: impl FnOnce(&Valley, MemoryDisk) -> Store,
    ) -> Self {
        let addresses = free_addresses(5).unwrap();
        let valley = Valley::with([7; 32], 4, 3, |file| {
            for (node, address) in file.nodes.iter_mut().zip(&addresses) {
                (node.udp, node.http) = (*address, format!("http://{address}"));
            }
            edit(file);
        });
        let (valley, address, disk) = (valley.unwrap(), addresses[0], MemoryDisk::new());
        let coap = addresses[4];
        let first_path = if config.tokens.is_some() { path::LAG } else { path::LOG };
        let data = if config.data.is_absolute() { config.data.clone() } else { std::env::temp_dir() };
        let config = Config { http: address, coap: Some(coap), data, ..config };
        let node = Node::new(config, Arc::new(valley.roster.clone()), valley.nodes[0].clone()).unwrap();
        let store = open(&valley, disk.clone());

        let script = Script {
            status: well(),
            sealing: true,
            lag: Time::from_millis(250),
            share: None,
            is_called: false,
            kept_size: None,
            proof_takes: Some(Time::ZERO),
            nonce_time: Time::ZERO,
            round_trip: Time::ZERO,
            nonces: vec![],
            nonces_seen: 0,
            proved: None,
            in_force_at: None,
            marks: None,
            log_time: LogTime::NONE,
            reminders: 0,
            refusal: None,
            waiting: vec![],
            echoes: vec![],
        };
        let (script, stop, log) = (Arc::new(Mutex::new(script)), node.stopper(), store.reader());
        let engine =
            Scripted { valley: valley.clone(), store, script: script.clone(), stepped_at: Time::ZERO };
        let thread = thread::spawn(move || {
            let transport = Box::new(node.bind()?);
            node.run(Parts::new(transport, Box::new(engine), log))
        });
        let rig = Self { valley, address, coap, disk, script, stop, thread: Some(thread) };
        until(|| ureq::get(rig.url(first_path)).call().is_ok());
        rig
    }

    pub(crate) fn script(&self) -> MutexGuard<'_, Script> {
        self.script.lock().unwrap()
    }

    pub(crate) fn reading(&self, sensor: u32, number: u64, value: i32) -> Entry {
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value }];
        self.sign(
            sensor,
            &Payload::Reading(Reading { sensor: SensorId(sensor), number, time_ms: 1, measurements }),
        )
    }

    pub(crate) fn sign(&self, sensor: u32, payload: &dyn Signable) -> Entry {
        self.valley.sensors[sensor as usize % 3].sign(&self.valley.roster.params().network, payload).unwrap()
    }

    /// A pack of sensor 0's readings, which all have this value.
    pub(crate) fn pack(&self, numbers: std::ops::RangeInclusive<u64>, value: i32) -> Entry {
        let readings = numbers.flat_map(|number| self.reading(0, number, value).reading(number));
        self.sign(0, &Pack::of_first(&Vec::from_iter(readings)).unwrap())
    }

    /// Seals sensor 0's readings from 1 to `count`, without HTTP.
    pub(crate) fn fill(&self, count: u64) -> Vec<Entry> {
        let entries: Vec<_> = (1..=count).map(|number| self.reading(0, number, 0)).collect();
        self.script().waiting.extend(entries.clone());
        until(|| self.status().status.log_size >= count);
        entries
    }

    pub(crate) fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    pub(crate) fn get(&self, path: &str) -> Response<ureq::Body> {
        agent().get(self.url(path)).call().unwrap()
    }

    pub(crate) fn get_however_old(&self, path: &str) -> Response<ureq::Body> {
        agent().get(self.url(path)).header("cache-control", "no-cache, max-stale").call().unwrap()
    }

    pub(crate) fn post(&self, query: &str, accept: &str, body: &str) -> Response<ureq::Body> {
        agent()
            .post(self.url(&format!("{}{query}", path::SUBMIT)))
            .header("accept", accept)
            .send(body)
            .unwrap()
    }

    pub(crate) fn submit(&self, entries: &[Entry], wait_ms: u32) -> (u16, Submitted) {
        decode(self.post(&format!("?wait_ms={wait_ms}"), "*/*", &submission(entries)))
    }

    pub(crate) fn status(&self) -> NodeStatus {
        decode(self.get(path::STATUS)).1
    }

    /// Waits for the node to stop by itself.
    pub(crate) fn outcome(&mut self) -> tidewatch_node::Result<()> {
        self.thread.take().map_or(Ok(()), |thread| thread.join().unwrap())
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.stop.stop();
        self.outcome().unwrap();
    }
}

pub(crate) fn submission(entries: &[Entry]) -> String {
    serde_json::to_string(&Submission { entries: entries.to_vec() }).unwrap()
}

pub(crate) fn decode<T: DeserializeOwned>(response: Response<ureq::Body>) -> (u16, T) {
    let (code, text) = (response.status().as_u16(), response.into_body().read_to_string().unwrap());
    (code, serde_json::from_str(&text).unwrap_or_else(|error| panic!("{code} {text}: {error}")))
}

/// The values of an answer that comes as lines.
pub(crate) fn lines<T: DeserializeOwned>(response: Response<ureq::Body>) -> impl Iterator<Item = T> {
    let lines = io::BufRead::lines(io::BufReader::new(response.into_body().into_reader()));
    lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap())
}

#[track_caller]
pub(crate) fn until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "it never came about");
        thread::sleep(Duration::from_millis(5));
    }
}

fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_global(Some(PATIENCE)).build().into()
}

/// The status of a node with an empty log, in a valley where all is well.
pub(crate) fn well() -> Status {
    Status {
        log_time: Default::default(),
        clock_ms: None,
        phase: Phase::Serving,
        journal_lost: false,
        answers: 0,
        answers_needed: 3,
        peers_lost: 0,
        fence: None,
        reboot_wait_ms: 0,
        round: 0,
        sealed_round: 0,
        sealed_size: 0,
        log_size: 0,
        seal_age_ms: 0,
        stall_ms: 0,
        unsealed_ms: 0,
        disk_wait_ms: 0,
        waiting: 0,
        authors: vec![],
        terms: vec![],
        live: (0..4).map(NodeId).collect(),
        unanswering: vec![],
        voters: (0..4).map(NodeId).collect(),
        banned: vec![],
        equivocating_sensors: vec![],
        outsized_author: None,
        round_trip_ms: 0.0,
        patience: Default::default(),
        send_rate: 0.0,
        shard_yield: 1.0,
        shared_queue: None,
        dag: vec![],
    }
}

impl Scripted {
    fn seal(&mut self, script: &mut Script, mark: Mark) -> io::Result<()> {
        if let Some(marks) = &mut script.marks {
            let (start, mut entries) = (self.store.frontier().size(), std::mem::take(&mut script.waiting));
            marks.end_round(start, &mut entries, mark, &self.valley.roster.params().network);
            self.store.append(&entries, &Vec::from_iter(entries.iter().map(Entry::leaf)))?;
        }
        for entry in script.waiting.drain(..) {
            if entry.follows(self.store.last_number(entry.sensor())) {
                self.store.append(std::slice::from_ref(&entry), &[entry.leaf()])?;
            }
        }
        let (size, root) = (self.store.frontier().size(), self.store.frontier().root());
        let Status { sealed_round, sealed_size, log_size, .. } = &mut script.status;
        (*sealed_round, *sealed_size, *log_size) = (*sealed_round + 1, size, size);
        self.store.publish(self.valley.seal(Head { round: *sealed_round, size, root }))?;
        if self.store.poll_checkpoint()? { self.store.begin_checkpoint() } else { Ok(()) }
    }

    fn take(&self, entry: Entry) -> Result<(), Refusal> {
        let mut script = self.script.lock().unwrap();
        script.refusal.map_or(Ok(()), Err)?;
        self.valley.roster.sensor(entry.sensor()).ok_or(Refusal::UnknownSensor)?;
        if !self.valley.roster.check_entries(std::slice::from_ref(&entry)) {
            return Err(Refusal::BadSignature);
        }
        script.waiting.push(entry);
        Ok(())
    }
}

impl Engine for Scripted {
    fn receive(&mut self, _: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        self.script.lock().unwrap().echoes.push((from, payload.to_vec()));
        Ok(())
    }

    fn submit(&mut self, _: Time, entries: Vec<Entry>) -> Vec<Result<(), Refusal>> {
        entries.into_iter().map(|entry| self.take(entry)).collect()
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        let script = self.script.clone();
        let mut script = script.lock().unwrap();
        self.stepped_at = now;
        script.echoes.drain(..).for_each(|(to, payload)| wire.send(to, &payload));
        let takes = script.proof_takes.filter(|_| script.sealing || script.marks.is_none());
        let due = script.nonces.extract_if(.., |(_, came)| takes.is_some_and(|takes| *came + takes <= now));
        let tree = NonceTree::new(due.map(|(nonce, _)| nonce).collect());
        let nonces = tree.as_ref().map(NonceTree::root).unwrap_or_default();
        let mark = Mark {
            round: script.status.sealed_round + 1,
            time: script.log_time,
            nonces,
            roster: self.valley.roster.hash(),
            ..Mark::default()
        };
        if script.sealing {
            self.seal(&mut script, mark.clone())?;
        }
        if let Some((tree, seal)) = tree.zip(self.store.seal().cloned()) {
            let made_up = Receipt { entry: mark.to_entry(), index: 0, path: Vec::new(), seal };
            let mark = self.store.reader().sealed_states().map_or(made_up, |(mark, _)| mark);
            script.proved = Some(Arc::new(Proved { tree, proof: FreshProof { steps: Vec::new(), mark } }));
        }
        Ok(())
    }

    fn handle(&mut self, now: Time, input: Input) {
        let mut script = self.script.lock().unwrap();
        match input {
            Input::CallRoll(Some(_)) if script.proof_takes.is_none() => script.status.voters.truncate(1),
            Input::PollRoster(moment)
                if script.proof_takes.is_some_and(|it| now.saturating_sub(moment) >= it) =>
            {
                script.in_force_at = script.in_force_at.max(Some((1, moment)))
            }
            Input::WantSeal => script.is_called = true,
            Input::Nonce(nonce) => {
                script.reminders += 1;
                if script.nonces.iter().all(|&(held, _)| held != nonce) {
                    script.nonces.push((nonce, now));
                    script.nonces_seen += 1;
                }
            }
            _ => {}
        }
    }

    fn deadline(&self) -> Time {
        self.stepped_at + Duration::from_millis(10)
    }

    fn view(&self, _: Time) -> View {
        let script = self.script.lock().unwrap();
        View {
            wants_seal_after: None,
            ordered_size: 0,
            phase: script.status.phase,
            lag: script.lag,
            share: script.share,
            proved: script.proved.clone(),
            nonce_time: script.nonce_time,
            round_trip: script.round_trip,
            decided: Vec::new(),
            has_passed_fence: true,
            is_roll_open: false,
            in_force_at: script.in_force_at,
            counted_at: Time::MAX,
            kept_size: script.kept_size.unwrap_or(script.status.log_size),
            is_stopped: true,
        }
    }

    fn status(&self, _: Time) -> Status {
        let script = self.script.lock().unwrap();
        Status { waiting: script.echoes.len(), ..script.status.clone() }
    }
}
