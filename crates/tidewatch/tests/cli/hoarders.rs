//! Clients that try to keep gauges out, by holding a node's connections, its memory or its time.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewatch_client::api::Submission;
use tidewatch_client::{Client, Http, SealCache, Submitter};
use tidewatch_proof::{Entry, Kind, Measurement, NodeId, Payload, Reading, SensorId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until, timeout};

use crate::crowds::{DATA, END_BOTH, END_HEADERS, POST, PROMISED_BYTES_MAX, frame, requests};
use crate::harness::{PATIENCE, Program, Site};

/// More connections than a node takes by default.
const TOO_MANY: usize = 2200;
/// The sensor whose readings give attackers something to ask for.
const FILLER: u32 = 0;
const END_STREAM: u8 = 1;

struct Attack {
    name: &'static str,
    /// To each node. One that ends is made again.
    connections: usize,
    opening: Vec<u8>,
    /// Sent after the opening, twice a second.
    refrain: Vec<u8>,
    takes_answers: bool,
    lifetime: Duration,
}

/// The gauge makes a new connection for each reading and never tries again, so one refusal fails the test.
#[test]
fn no_crowd_of_clients_keeps_a_gauge_out() {
    tidewatch_node::allow_all_descriptors();
    let mut site = Site::start();
    let (runtime, mut number, mut failures) = (runtime(), 0, Vec::new());
    for attack in attacks(&site, &fill_log(&site)) {
        for addresses in [1, 100] {
            let _attackers = attack.launch(&[site.address(0)], addresses);
            let entries = [1, 2, 3].map(|later| reading(&site, 1, number + later));
            for entry in &entries {
                let from = Ipv4Addr::new(127, 2, 0, entry.number() as u8);
                let answer = runtime.block_on(submit_once(from, site.address(0), entry));
                if !answer.starts_with("HTTP/1.1 200") {
                    failures.push(format!("{} from {addresses}: {:?}", attack.name, answer.lines().next()));
                    break;
                }
                number += 1;
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    let peak = site.node(0).peak_bytes();
    assert!(peak < PROMISED_BYTES_MAX, "the node held {peak} bytes");
}

/// With no descriptor left, a node could neither take a gauge's connection nor start a file of its journal.
#[test]
fn a_node_with_fewer_descriptors_than_connections_keeps_some_for_gauges_and_its_disk() {
    let mut site = Site::laid_out();
    site.nodes[0] = Some(Program::spawn(&mut site.first_node_after("ulimit -n 200")));
    (1..4).for_each(|node| site.start_node(node));
    site.wait_until_serving();

    let _idle: Vec<_> = (0..300).map(|_| std::net::TcpStream::connect(site.address(0)).unwrap()).collect();
    let (from, entry) = (Ipv4Addr::new(127, 2, 0, 1), reading(&site, 1, 1));
    let answer = runtime().block_on(submit_once(from, site.address(0), &entry));
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    let metrics = ureq::get(format!("http://{}/metrics", site.address(0))).call().unwrap();
    let metrics = metrics.into_body().read_to_string().unwrap();
    let evicted = metrics.lines().find_map(|line| line.strip_prefix("tidewatch_http_evicted_total "));
    assert!(evicted.unwrap().parse::<u32>().unwrap() >= 200, "it waited for the idle to time out");
    site.node(0).wait_for("100 connections");
}

/// Attacks a valley of 13 nodes, and prints how long 400 gauges waited, each on a connection of its own.
/// `ATTACK` picks attacks by a part of their name.
#[test]
#[ignore = "a benchmark"]
fn waits_under_attack() {
    const NODES: usize = 13;
    const GAUGES: u32 = 400;
    /// So that it runs with 20,000 descriptors. The attacks with most connections then reach only eight nodes.
    const SOCKETS_MAX: usize = 17_600;
    tidewatch_node::allow_all_descriptors();
    let wanted = std::env::var("ATTACK").unwrap_or_default();
    for addresses in [1, 100] {
        let mut site = Site::with_sensors(NODES, 1 + 13 * GAUGES as usize);
        site.start_all();
        let nodes: Vec<_> = (0..NODES).map(|node| site.address(node)).collect();
        let all = attacks(&site, &fill_log(&site));
        for (at, attack) in (0..).zip(all).filter(|(_, attack)| attack.name.contains(&wanted)) {
            let attacked = NODES.min(SOCKETS_MAX / attack.connections.max(1));
            let attackers = attack.launch(&nodes[..attacked], addresses);
            let sensors = 1 + at * GAUGES..=(at + 1) * GAUGES;
            let mut waits = runtime().block_on(gauge_waits(&site, sensors, attacked));
            drop(attackers);
            waits.sort();
            let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].as_millis());
            let peak = (0..NODES).map(|node| site.node(node).peak_bytes() / 1_000_000).max();
            println!(
                "{addresses:3} addresses, {:28} p50 {p50:5} ms, p99 {p99:5} ms, peak {peak:?} MB",
                attack.name
            );
        }
    }
}

/// Each sensor reports four times, 2 s apart, at first to one of the first `homes` nodes. A wait is cut off at 8 s.
async fn gauge_waits(site: &Site, sensors: impl Iterator<Item = u32>, homes: usize) -> Vec<Duration> {
    let (roster, start) = (Arc::new(site.valley.roster.clone()), Instant::now());
    let seals = Arc::new(SealCache::new(roster.clone()));
    let mut waits = Vec::new();
    for sensor in sensors {
        let home = NodeId((sensor as usize % homes) as u16);
        let submitter = Submitter::new(&roster.params(), home, sensor.into());
        let client = Client::spawn(submitter, Arc::new(Http::new(roster.clone())), seals.clone());
        for number in 1..=4 {
            let due = start + Duration::from_millis(2000 * number - 5 * u64::from(sensor % 400));
            let (client, entry) = (client.clone(), reading(site, sensor, number));
            waits.push(async move {
                sleep_until(due.into()).await;
                if let Ok(outcome) = timeout(Duration::from_secs(8), client.submit(entry)).await {
                    outcome.expect("an honest reading is not refused for good");
                }
                due.elapsed()
            });
        }
    }
    join_all(waits).await
}

fn attacks(site: &Site, logged: &[Entry]) -> Vec<Attack> {
    let slow_bodies = {
        // It declares a length of 27,000 bytes.
        let heads = requests(256, END_HEADERS, &[POST, b"\x0f\x0d\x0527000"].concat(), &[]);
        [heads, (0..256).flat_map(|at| frame(DATA, 0, 2 * at + 1, b"{")).collect()].concat()
    };
    let gets = |path: &str| {
        let headers = [&[0x82, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat();
        requests(256, END_BOTH, &headers, &[])
    };
    let page = b"GET /v1/log HTTP/1.1\r\n\r\n";
    let forge = |number| {
        let payload = reading(site, FILLER, number).payloads().next().expect("it is a reading");
        Entry::new(&payload, logged[0].signature()).expect("it is well formed")
    };
    let forged = post(&Vec::from_iter((10_000..10_064).map(forge)), "keep-alive");
    // Its sensor's earlier numbers never come, so each request waits for as long as it may.
    let long_polls = {
        let body = submission(&[reading(site, FILLER, 600)]);
        let path = "/v1/entries?wait_ms=30000";
        let heads = requests(
            256,
            END_HEADERS,
            &[&[0x83, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat(),
            &[],
        );
        [heads, (0..256).flat_map(|at| frame(DATA, END_STREAM, 2 * at + 1, body.as_bytes())).collect()]
            .concat()
    };

    let attack = |name, connections, opening: &[u8], refrain: &[u8]| Attack {
        name,
        connections,
        opening: opening.into(),
        refrain: refrain.into(),
        takes_answers: true,
        lifetime: Duration::from_secs(7),
    };
    vec![
        attack("nothing", 0, b"", b""),
        attack("a few slow HTTP/2 bodies", 8, &slow_bodies, b""),
        attack("many slow HTTP/2 bodies", 200, &slow_bodies, b""),
        attack(
            "slow HTTP/1 bodies",
            TOO_MANY,
            b"POST /v1/entries HTTP/1.1\r\ncontent-length: 27000\r\n\r\n",
            b" ",
        ),
        attack("slow headers", TOO_MANY, b"GET /livez HTTP/1.1\r\nx: ", b"x"),
        attack("idle connections", TOO_MANY, b"", b""),
        Attack { takes_answers: false, ..attack("unread HTTP/1 answers", TOO_MANY, page, page) },
        attack("unread HTTP/2 answers", 200, &gets("/v1/log"), b""),
        attack("endless streams", 200, &gets("/v1/follow"), b""),
        attack("long polls with a stolen key", 200, &long_polls, b""),
        Attack { lifetime: Duration::ZERO, ..attack("reconnections", 200, b"", b"") },
        attack("forged entries", 1200, &forged, &forged),
        attack("replayed entries", 1200, b"", &post(&logged[..64], "keep-alive")),
    ]
}

impl Attack {
    /// Returns once every connection has been tried. The attack ends when the runtime is dropped.
    fn launch(&self, nodes: &[SocketAddr], addresses: usize) -> Runtime {
        let (attackers, (trying, mut tried)) = (runtime(), mpsc::channel::<()>(1));
        let script = Arc::new((self.opening.clone(), self.refrain.clone()));
        for at in 0..self.connections {
            for (&node, subnet) in nodes.iter().zip(0..) {
                let from = Ipv4Addr::new(127, 1, subnet, 1 + (at % addresses) as u8);
                let (script, mut trying) = (script.clone(), Some(trying.clone()));
                let Self { takes_answers, lifetime, .. } = *self;
                attackers.spawn(async move {
                    loop {
                        let stream = timeout(Duration::from_secs(2), connect(from, node)).await;
                        trying.take();
                        let began = Instant::now();
                        if let Ok(Ok(stream)) = stream {
                            _ = timeout(lifetime, pester(stream, &script.0, &script.1, takes_answers)).await;
                        }
                        sleep_until((began + lifetime.min(Duration::from_secs(1))).into()).await;
                    }
                });
            }
        }
        drop(trying);
        tried.blocking_recv();
        attackers
    }
}

/// Returns when the node hangs up.
async fn pester(mut stream: TcpStream, opening: &[u8], refrain: &[u8], takes_answers: bool) {
    let (mut answers, mut requests) = stream.split();
    let ask = async {
        let mut next = opening;
        while requests.write_all(next).await.is_ok() {
            next = refrain;
            sleep(Duration::from_millis(500)).await;
        }
    };
    let mut sink = tokio::io::sink();
    tokio::select! {
        () = ask => {}
        _ = tokio::io::copy(&mut answers, &mut sink), if takes_answers => {}
    }
}

pub(crate) async fn connect(from: Ipv4Addr, to: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    // A closed connection then frees its port at once.
    socket.set_zero_linger()?;
    socket.bind((from, 0).into())?;
    socket.connect(to).await
}

/// All that the node answers, or why it did not.
async fn submit_once(from: Ipv4Addr, to: SocketAddr, entry: &Entry) -> String {
    let exchange = async {
        let (mut stream, mut answer) = (connect(from, to).await?, String::new());
        stream.write_all(&post(std::slice::from_ref(entry), "close")).await?;
        stream.read_to_string(&mut answer).await.map(|_| answer)
    };
    timeout(PATIENCE, exchange).await.expect("an end to the wait").unwrap_or_else(|error| error.to_string())
}

pub(crate) fn post(entries: &[Entry], connection: &str) -> Vec<u8> {
    let body = submission(entries);
    let head = format!("connection: {connection}\r\ncontent-length: {}", body.len());
    format!("POST /v1/entries?wait_ms=30000 HTTP/1.1\r\n{head}\r\n\r\n{body}").into()
}

pub(crate) fn submission(entries: &[Entry]) -> String {
    serde_json::to_string(&Submission { entries: entries.to_vec() }).expect("it is JSON")
}

/// Saves enough readings to make a page of the log large, and returns them.
pub(crate) fn fill_log(site: &Site) -> Vec<Entry> {
    let entries: Vec<_> = (1..=512).map(|number| reading(site, FILLER, number)).collect();
    for run in entries.chunks(64) {
        let url = format!("http://{}/v1/entries?wait_ms=30000", site.address(0));
        assert_eq!(ureq::post(url).send(submission(run)).expect("an answer").status(), 200);
    }
    entries
}

pub(crate) fn reading(site: &Site, sensor: u32, number: u64) -> Entry {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: 1 }];
    let payload = Payload::Reading(Reading { sensor: SensorId(sensor), number, time_ms: 1, measurements });
    let network = site.valley.roster.params().network;
    site.valley.sensors[sensor as usize].sign(&network, &payload).expect("a sound reading")
}

pub(crate) fn runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().expect("a runtime")
}
