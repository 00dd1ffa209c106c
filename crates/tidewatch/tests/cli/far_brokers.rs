//! The export to a broker that is 60 ms away, and takes 20 unacknowledged messages from each connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde_json::Value;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::harness::{Site, eventually};
use crate::hoarders::{reading, submission};
use crate::mosquitto::Mosquitto;

const ONE_WAY: Duration = Duration::from_millis(30);
const GAUGES: u32 = 64;

/// Counts connections, and closes those past the `limit`.
async fn relay(
    listener: TcpListener,
    broker: SocketAddr,
    count: Arc<AtomicUsize>,
    limit: usize,
) -> io::Result<()> {
    loop {
        let near = listener.accept().await?.0;
        if count.fetch_add(1, Relaxed) < limit {
            let far = TcpStream::connect(broker).await?;
            near.set_nodelay(true).and(far.set_nodelay(true))?;
            let (near, far) = (near.into_split(), far.into_split());
            tokio::spawn(delay(near.0, far.1));
            tokio::spawn(delay(far.0, near.1));
        }
    }
}

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
    let (sent, mut in_flight) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut bytes = Vec::with_capacity(1 << 16);
        while from.read_buf(&mut bytes).await.is_ok_and(|size| size > 0) {
            sent.send((Instant::now() + ONE_WAY, bytes.split_off(0))).ok();
        }
    });
    while let Some((due, bytes)) = in_flight.recv().await {
        sleep_until(due).await;
        to.write_all(&bytes).await?;
    }
    Ok(())
}

/// Checks that each gauge's entries all arrive in order, and with no options in the log's.
/// Returns the number of connections, and the follower's notices.
fn export(each: u64, limit: usize, options: &str) -> (usize, Vec<String>) {
    let (mut site, runtime) = (Site::with_sensors(4, GAUGES as usize), Runtime::new().expect("a runtime"));
    site.start_all();
    for number in 1..=each {
        let body = submission(&Vec::from_iter((0..GAUGES).map(|gauge| reading(&site, gauge, number))));
        let post =
            || ureq::post(format!("http://{}/v1/entries", site.address(0))).content_type("application/json");
        eventually(|| "the readings to be taken".into(), || post().send(&body).ok());
    }
    let broker = Mosquitto::with_settings(&site, "far", "allow_anonymous true\nmax_queued_messages 100000");
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).expect("a free port");
    let (near, count) = (listener.local_addr().expect("it is bound"), Arc::new(AtomicUsize::new(0)));
    runtime.spawn(relay(listener, broker.address, count.clone(), limit));

    let (subscriber, follower) = (broker.subscribe(), site.spawn(&format!("follow --mqtt {near}{options}")));
    let entries =
        || Vec::from_iter(subscriber.lines().into_iter().filter(|it| it.starts_with("tidewatch/log/")));
    let all = || Some(entries()).filter(|it| it.len() as u64 >= each * u64::from(GAUGES));
    let (mut numbers, mut indices) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for line in eventually(|| format!("{} entries: {:#?}", entries().len(), follower.lines()), all) {
        let (topic, entry) = line.split_once(' ').expect("a topic and a message");
        let entry: Value = serde_json::from_str(entry).expect("JSON");
        indices.push(entry["index"].as_u64().expect("an integer"));
        numbers.entry(topic.to_owned()).or_default().extend(entry["number"].as_u64());
    }
    assert!(numbers.values().all(|it| it.iter().copied().eq(1..=each)), "{numbers:?}");
    assert!(!options.is_empty() || indices.is_sorted(), "{indices:?}");
    (count.load(Relaxed), follower.lines())
}

#[test]
fn by_default_a_far_broker_gets_the_logs_own_order() {
    export(4, usize::MAX, "");
}

#[test]
fn a_far_broker_gets_each_gauges_entries_in_order_over_many_connections() {
    let (connections, notices) = export(32, usize::MAX, " --spread");
    assert!(connections > 10, "{connections}: {notices:#?}");
}

#[test]
fn a_far_broker_that_takes_few_connections_misses_no_entry() {
    let (_, notices) = export(12, 3, " --spread");
    assert!(notices.iter().any(|it| it.contains("the export may fall behind")), "{notices:#?}");
}

#[test]
fn a_follower_names_a_broker_that_takes_only_qos_0_and_goes_on_once_it_takes_more() {
    let site = Site::start();
    let mut broker = Mosquitto::with_settings(&site, "lossy", "allow_anonymous true\nmax_qos 0");
    site.submit(0, "level=1");
    let mut follower = site.spawn(&format!("follow --rules rules.toml --mqtt {}", broker.address));
    follower.wait_for("the state does not go out: cannot publish: its Maximum QoS is 0");
    follower.wait_for("the export waits: cannot publish: its Maximum QoS is 0");

    site.write("lossy.conf", &site.read("lossy.conf").replace("max_qos 0", ""));
    broker.restart();
    broker.states().wait_for("ford-high");
}
