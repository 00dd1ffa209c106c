//! A node's memory: whom it closes when it runs short, and what its count does not see.

use std::io::{BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::num::NonZeroU32;
use std::ops::Range;
use std::thread;

use tidewatch_proof::{Change, Entry, Kind, Measurement, Payload, Reading, Roster, SensorId, Valley};

use crate::crowds::{DATA, END_BOTH, END_HEADERS, HEADERS, PROMISED_BYTES_MAX, SETTINGS, frame};
use crate::harness::{PATIENCE, Site, eventually};
use crate::hoarders::{connect, fill_log, reading, runtime, submission};

const RESET: u8 = 3;
const PING: u8 = 6;
const WINDOW: u8 = 8;
const END_STREAM: u8 = 1;
const ACKNOWLEDGED: u8 = 1;

const SUBMIT: &str = "/v1/entries?wait_ms=0";

/// An HTTP/2 connection to node 0, which takes no byte of an answer's body unless it says so.
struct Link {
    stream: BufReader<TcpStream>,
    requests: u32,
}

#[test]
fn a_stolen_key_hides_nothing_that_its_client_holds() {
    let site = site_with_little_memory();
    let too_far_ahead = submission(&vec![reading(&site, 7, 1_000_000); 64]);
    hoard_and_hide(&site, &too_far_ahead, 400);
}

/// Each of these is allocated by the thread that reads the disk, and freed when the client has its answer.
#[test]
fn copies_of_old_entries_hide_nothing_that_a_stranger_holds() {
    let site = site_with_little_memory();
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: 1 }; 16];
    let long = |number| {
        let reading = Reading { sensor: SensorId(7), number, time_ms: 1, measurements: measurements.clone() };
        let network = site.valley.roster.params().network;
        site.valley.sensors[7].sign(&network, &Payload::Reading(reading)).expect("a sound reading")
    };
    let old: Vec<_> = (1..=64).map(long).collect();
    save(&site, &old);
    // A node keeps the newest 16,384 entries in memory.
    thread::scope(|scope| {
        for sensor in 1..=6 {
            let site = &site;
            scope.spawn(move || save(site, &Vec::from_iter((1..=3000).map(|at| reading(site, sensor, at)))));
        }
    });
    hoard_and_hide(&site, &submission(&old), 800);
}

#[test]
fn a_gauge_that_has_sent_many_readings_is_not_taken_for_a_hoarder() {
    let site = site_with_little_memory();
    let mut gauge = Link::new(&site, Ipv4Addr::new(127, 2, 0, 1));
    // Its sensor's first number never comes, so each copy is new to the log and vouches for the connection.
    let body = submission(&vec![reading(&site, 1, 2); 64]);
    (0..1000).for_each(|_| assert!(gauge.post(&body)));

    // A scrape waits for a roll call, and the crowd must gather before idle connections are closed.
    let mut crowd = Vec::new();
    while crowd.len() % 8 != 0 || metric(&site, "tidewatch_http_evicted_total") == 0.0 {
        let [.., high, low] = (crowd.len() as u32 + 1).to_be_bytes();
        let mut stranger = Link::new(&site, Ipv4Addr::new(127, 3, high, low));
        stranger.hoard("/v1/log?limit=64");
        crowd.push(stranger);
    }
    assert!(gauge.ping(&[]), "it was closed before {} strangers", crowd.len());
}

#[test]
fn a_stranger_that_leaves_gaps_in_the_heap_takes_no_node_past_its_memory() {
    let mut site = Site::start();
    save(&site, &Vec::from_iter((1..=2048).map(|number| reading(&site, 0, number))));
    let (from, heap_mb) =
        (Ipv4Addr::new(127, 3, 0, 1), || metric(&site, "tidewatch_heap_bytes") / 1_048_576.0);
    let is_kept = || metric(&site, "tidewatch_http_evicted_total") == 0.0;

    // Small requests fill the heap, and then four in five are withdrawn.
    let mut links: Vec<Link> = Vec::new();
    while heap_mb() < 77.0 && is_kept() {
        if links.last().is_none_or(|link| link.requests >= 7500) {
            links.push(Link::new(&site, from));
        }
        let link = links.last_mut().unwrap();
        for _ in 0..40 {
            let five: Vec<_> = (0..5).flat_map(|_| link.request("/v1/entries", Some("{"), 0)).collect();
            link.ping(&five);
        }
    }
    for link in &mut links {
        for first in (0..link.requests).step_by(5) {
            let reset = |at| frame(RESET, 0, 2 * at + 1, &8u32.to_be_bytes());
            link.ping(&Vec::from_iter((first + 1..first + 5).flat_map(reset)));
        }
    }
    // Pages do not fit in the gaps.
    let mut link = Link::new(&site, from);
    while heap_mb() < 79.0 && link.hoard("/v1/log") {}
    let peak = site.node(0).peak_bytes();
    assert!(peak < PROMISED_BYTES_MAX, "the node held {peak} bytes");
}

/// A hoarder takes most of the node's room, and posts `body` so many times. Small strangers then take the rest.
fn hoard_and_hide(site: &Site, body: &str, times: usize) {
    let mut hoarder = Link::new(site, Ipv4Addr::new(127, 2, 0, 1));
    let before = metric(site, "tidewatch_heap_bytes");
    while metric(site, "tidewatch_heap_bytes") < before + 4e6 {
        assert!(hoarder.hoard("/v1/log?limit=512"));
    }
    (0..times).for_each(|_| assert!(hoarder.post(body)));

    let mut crowd = Vec::new();
    while metric(site, "tidewatch_http_evicted_total") == 0.0 {
        let [.., high, low] = (crowd.len() as u32 + 1).to_be_bytes();
        let mut stranger = Link::new(site, Ipv4Addr::new(127, 3, high, low));
        stranger.hoard("/v1/log?limit=256");
        crowd.push(stranger);
    }
    assert!(!hoarder.ping(&[]), "others were closed before the hoarder");
}

/// Node 0 has 16 MB, of which it needs about 2 for itself, and a log with one page in it.
fn site_with_little_memory() -> Site {
    let mut site = Site::laid_out();
    let config = site.read("node-0/node.toml");
    assert!(config.contains("memory_mb = 80"), "{config}");
    site.write("node-0/node.toml", &config.replace("memory_mb = 80", "memory_mb = 16"));
    site.start_all();
    fill_log(&site);
    site
}

fn save(site: &Site, entries: &[Entry]) {
    let url = format!("http://{}/v1/entries?wait_ms=30000", site.address(0));
    for run in entries.chunks(64) {
        let is_saved = || ureq::post(&url).send(submission(run)).ok().filter(|answer| answer.status() == 200);
        eventually(|| "a run to be saved".into(), is_saved);
    }
}

/// The scraper's own connection may be closed, when the node is short of memory.
fn metric(site: &Site, name: &str) -> f64 {
    let scrape =
        || ureq::get(format!("http://{}/metrics", site.address(0))).call()?.into_body().read_to_string();
    let text = (0..20).find_map(|_| scrape().ok()).expect("the node answers");
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.expect("a known metric").parse().expect("a number")
}

impl Link {
    fn new(site: &Site, from: Ipv4Addr) -> Self {
        let stream = runtime().block_on(async { connect(from, site.address(0)).await?.into_std() });
        let mut stream = stream.expect("a connection");
        stream.set_nonblocking(false).and_then(|()| stream.set_nodelay(true)).expect("it is open");
        stream.set_read_timeout(Some(PATIENCE)).expect("it is open");
        let no_window = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
        let opening = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into(), no_window, window(0, 1 << 30)];
        _ = stream.write_all(&opening.concat());
        Self { stream: BufReader::new(stream), requests: 0 }
    }

    /// Has the node make an answer, and leaves it there. Like the others, it returns false if the link was closed.
    fn hoard(&mut self, path: &str) -> bool {
        let request = self.request(path, None, 0);
        self.exchange(&request, HEADERS, END_HEADERS)
    }

    /// Hands entries in, and takes the whole answer.
    fn post(&mut self, body: &str) -> bool {
        let request = self.request(SUBMIT, Some(body), END_STREAM);
        self.exchange(&[request, window(2 * self.requests - 1, 1 << 20)].concat(), DATA, END_STREAM)
    }

    fn ping(&mut self, frames: &[u8]) -> bool {
        self.exchange(&[frames, &frame(PING, 0, 0, &[0; 8])].concat(), PING, ACKNOWLEDGED)
    }

    /// The frames of a new request. Its body ends with these flags.
    fn request(&mut self, path: &str, body: Option<&str>, flags: u8) -> Vec<u8> {
        let stream = 2 * self.requests + 1;
        self.requests += 1;
        let head = |method| [&[method, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat();
        let Some(body) = body else { return frame(HEADERS, END_BOTH, stream, &head(0x82)) };
        let (first, last) = body.as_bytes().split_at(body.len() / 2);
        let parts = [(HEADERS, END_HEADERS, &head(0x83)[..]), (DATA, 0, first), (DATA, flags, last)];
        let parts = parts.into_iter().filter(|(.., bytes)| !bytes.is_empty());
        parts.flat_map(|(kind, flags, bytes)| frame(kind, flags, stream, bytes)).collect()
    }

    /// Sends frames, and reads up to one of this kind that has these flags.
    fn exchange(&mut self, frames: &[u8], kind: u8, flags: u8) -> bool {
        let mut head = [0; 9];
        if self.stream.get_mut().write_all(frames).is_err() {
            return false;
        }
        while self.stream.read_exact(&mut head).is_ok() {
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            if self.stream.read_exact(&mut body).is_ok() && head[3] == kind && head[4] & flags == flags {
                return true;
            }
        }
        false
    }
}

fn window(stream: u32, bytes: u32) -> Vec<u8> {
    frame(WINDOW, 0, stream, &bytes.to_be_bytes())
}

/// Each change of the whole list took 3 MB for good, and several times that while the file was read.
#[test]
fn a_node_needs_no_more_memory_after_many_changes_of_the_whole_station_list() {
    let mut site = Site::with_sensors(4, 4000);
    let mut valley = site.valley.clone().with_authority(&[1; 32], 1, None).expect("a sound authority");
    let mut log = Vec::new();
    let mut needs_after = |periods| {
        change_all_periods(&mut valley, &mut log, periods);
        restart_under(&mut site, &valley.roster);
        assert!(site.node(0).peak_bytes() < PROMISED_BYTES_MAX);
        // How many rosters are alive at once while they come into force is a race between threads. A start has no such race.
        restart_under(&mut site, &valley.roster);
        // How much of the program's own file is mapped depends on the kernel's cache.
        let peak = site.node(0).peak_bytes() - site.node(0).bytes_of("RssFile");
        (peak, metric(&site, "tidewatch_heap_bytes") as u64)
    };
    let (few, many) = (needs_after(60..63), needs_after(63..93));
    assert!(many.0 < few.0 + (10 << 20) && many.1 < few.1 + (5 << 20), "{few:?} bytes, and then {many:?}");
}

/// The allocator would keep the large blocks in which the station list was parsed and packed.
#[test]
fn a_node_gives_back_the_memory_in_which_it_has_read_changes_of_the_roster() {
    let mut site = Site::with_sensors(4, 4000);
    let mut valley = site.valley.clone().with_authority(&[1; 32], 1, None).expect("a sound authority");
    change_all_periods(&mut valley, &mut Vec::new(), 60..66);
    restart_under(&mut site, &valley.roster);
    let kept = site.node(0).bytes_of("RssAnon") as f64 - metric(&site, "tidewatch_heap_bytes");
    assert!(kept < 15e6, "it keeps {kept} bytes that it has freed");
}

#[test]
fn the_lists_of_all_gauges_take_little_more_memory_than_their_text() {
    let mut site = Site::with_sensors(4, 20_000);
    site.start_all();
    let readings = Vec::from_iter((0..20_000).map(|sensor| reading(&site, sensor, 1)));
    thread::scope(|scope| readings.chunks(2_500).for_each(|run| _ = scope.spawn(|| save(&site, run))));
    // Each is asked of another node, which has no freed memory to make it in.
    for (node, path) in [(0, "/v1/gauges"), (1, "/metrics/river")] {
        let address = site.address(node).to_string();
        let get = |path| {
            let answer = || ureq::get(format!("http://{address}{path}")).call().ok();
            eventually(|| format!("an answer to {path}"), || answer()?.into_body().read_to_string().ok())
        };
        // This has the node find each gauge's newest reading, which it then keeps.
        let has_all = || get("/v1/sensors").matches("time_ms").count() == readings.len();
        eventually(|| format!("node {node} to have every reading"), || has_all().then_some(()));
        let before = site.node(node).forget_peak();
        let (text, peak) = (get(path).len() as u64, site.node(node).peak_bytes());
        assert!(peak < before + 3 * text, "{path} has {text} bytes, and took {before} bytes to {peak}");
    }
}

fn change_all_periods(valley: &mut Valley, log: &mut Vec<Entry>, periods: Range<u32>) {
    for period_s in periods.map(NonZeroU32::new) {
        let mut wanted = valley.roster.file().clone();
        wanted.sensors.iter_mut().for_each(|record| record.period_s = period_s);
        let change = Change::between(&valley.roster, &wanted);
        valley.enact(&change, valley.roster.params().base() + 2, log).expect("a sound change");
    }
}

/// A node answers while it still works through the changes, so this waits for the last.
fn restart_under(site: &mut Site, roster: &Roster) {
    site.nodes[0] = None;
    site.write("roster.toml", &roster.to_toml());
    site.start_node(0);
    site.wait_for_status(0, |status| status.epoch == roster.params().epoch);
}
