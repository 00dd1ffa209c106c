//! A node whose reads and writes of the disk do not return.

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tidewatch_client::api::{LINES, Outcome, Problem, Reason, SensorLast, Submitted, path};
use tidewatch_node::{Condition, Limits};
use tidewatch_proof::{Entry, Gap, Head, NodeId, Payload, SensorId, Valley};
use tidewatch_protocol::Log;
use tidewatch_store::{Disk, DiskFile, Job, MemoryDisk, Owner, Store};

use crate::rig::{PATIENCE, Rig, decode, lines, submission, until};

/// One entry short of four pieces.
const OLD_ENTRIES: u64 = 2047;

#[derive(Debug, Default)]
struct Faults {
    reads_hang: AtomicBool,
    /// Reads that hang already go on doing so.
    later_reads_pass: AtomicBool,
    /// Each read takes 0.7 s.
    reads_are_very_slow: AtomicBool,
    writes_hang: AtomicBool,
    reads_are_slow: AtomicBool,
    hung_calls: AtomicUsize,
}

/// Lets all calls go on when it is dropped, so that a test which fails can end.
#[derive(Default)]
struct Switch(Arc<Faults>);

#[derive(Debug)]
struct Hanging<T>(T, Arc<Faults>);

impl Faults {
    fn wait_while(&self, hangs: &AtomicBool) {
        self.hung_calls.fetch_add(hangs.load(SeqCst).into(), SeqCst);
        while hangs.load(SeqCst) {
            thread::sleep(Duration::from_millis(5));
        }
    }
}

impl Drop for Switch {
    fn drop(&mut self) {
        self.0.reads_hang.store(false, SeqCst);
        self.0.reads_are_slow.store(false, SeqCst);
        self.0.reads_are_very_slow.store(false, SeqCst);
        self.0.writes_hang.store(false, SeqCst);
    }
}

impl Hanging<MemoryDisk> {
    /// Only the log's volumes hang, since the rig's engine takes its checkpoints on its own thread.
    fn wrap(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        if name.starts_with("log-") { Arc::new(Hanging(file, self.1.clone())) } else { file }
    }
}

impl Disk for Hanging<MemoryDisk> {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.0.open(name)?.map(|file| self.wrap(name, file)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(name, self.0.create(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl DiskFile for Hanging<Arc<dyn DiskFile>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if !self.1.later_reads_pass.load(SeqCst) {
            self.1.wait_while(&self.1.reads_hang);
        }
        if self.1.reads_are_slow.load(SeqCst) {
            thread::sleep(Duration::from_millis(100));
        }
        if self.1.reads_are_very_slow.load(SeqCst) {
            thread::sleep(Duration::from_millis(700));
        }
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.wait_while(&self.1.writes_hang);
        self.0.write_at(offset, bytes)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.0.drop_cache()
    }
}

pub(crate) fn old_entry(valley: &Valley, number: u64) -> Entry {
    let gap = Gap { sensor: SensorId(0), from: number, to: number };
    valley.sensors[0].sign(&valley.roster.params().network, &Payload::Gap(gap)).unwrap()
}

/// A node whose old entries are behind reads that hang, until the second value is dropped.
pub(crate) fn with_hung_reads() -> (Rig, impl Sized) {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    (rig, switch)
}

/// A node that has been restarted, so that even the newest whole pieces are on its disk alone.
fn restarted(limits: Limits) -> (Rig, Switch) {
    restarted_with(limits, OLD_ENTRIES)
}

fn restarted_with(limits: Limits, size: u64) -> (Rig, Switch) {
    restarted_as(limits, size, |store| store)
}

fn restarted_as(limits: Limits, size: u64, equip: fn(Store) -> Store) -> (Rig, Switch) {
    let switch = Switch::default();
    let rig = Rig::with_store(limits, |valley, disk| {
        let params = valley.roster.params();
        let mut store = Store::create(disk.clone(), Owner::numbered(&params, NodeId(0))).unwrap();
        let entries = Vec::from_iter((1..=size).map(|number| old_entry(valley, number)));
        store.append(&entries, &Vec::from_iter(entries.iter().map(Entry::leaf))).unwrap();
        let head = Head { round: 1, size, root: store.frontier().root() };
        store.publish(valley.seal(head)).and_then(|()| store.begin_checkpoint()).unwrap();
        equip(Store::open(Hanging(disk, switch.0.clone()), Owner::numbered(&params, NodeId(0))).unwrap().0)
    });
    (rig, switch)
}

/// Gives a store a thread for each kind of job, as a real node does.
fn with_threads(store: Store) -> Store {
    let runner = || {
        let (jobs, queue) = mpsc::channel();
        thread::spawn(|| queue.into_iter().for_each(Job::run));
        jobs
    };
    store.with_runners(runner(), runner(), runner()).with_log_runners(runner(), runner(), runner())
}

/// Sends a request, and leaves its answer unread.
fn ask(rig: &Rig, path: &str) -> TcpStream {
    let mut stream = TcpStream::connect(rig.address).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    stream
}

#[test]
fn hung_reads_hold_up_nothing_that_needs_no_disk_and_not_the_stop() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let _hung = [0, 512, 1024].map(|from| ask(&rig, &format!("/v1/log?from={from}")));
    until(|| switch.0.hung_calls.load(SeqCst) >= 2);

    assert_eq!(rig.submit(&[rig.reading(1, 1, 0)], 30_000).0, 200);
    let paths = [
        "/openapi.json",
        "/metrics",
        "/v1/sensors/1",
        "/v1/receipts/2047",
        "/v1/log?from=2047",
        path::LATEST,
    ];
    // Sensor 0 must have an entry since the restart for the last of these.
    assert_eq!(rig.submit(&[old_entry(&rig.valley, OLD_ENTRIES + 1)], 30_000).0, 200);
    for path in paths {
        assert_eq!(rig.get(path).status(), 200, "{path}");
    }
    assert_eq!(rig.submit(&[old_entry(&rig.valley, 1)], 1000).0, 503);

    let (stopped, stop) = mpsc::channel();
    thread::spawn(move || {
        drop(rig);
        stopped.send(())
    });
    assert_eq!(stop.recv_timeout(PATIENCE), Ok(()));
}

#[test]
fn a_body_that_waits_for_a_hung_disk_is_freed_when_its_client_leaves() {
    const BODY_BYTES: usize = 1 << 20;
    let resident_bytes = || {
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
        pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * rustix::param::page_size()
    };
    let (rig, _switch, _strangers) = busy_with_strangers();
    let (before, body) = (resident_bytes(), " ".repeat(BODY_BYTES));
    for [_, _, high, low] in (1..=200u32).map(u32::to_be_bytes) {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&std::net::SocketAddr::from(([127, 1, high, low], 0)).into()).unwrap();
        socket.set_send_buffer_size(16 << 10).unwrap();
        socket.connect(&rig.address.into()).unwrap();
        let mut stream = TcpStream::from(socket);
        write!(
            stream,
            "POST {} HTTP/1.1\r\nHost: node\r\nContent-Length: {BODY_BYTES}\r\n\r\n{body}",
            path::CHANGES
        )
        .unwrap();
        // Connections take turns, so the rest of the body is read meanwhile.
        (0..5).for_each(|_| _ = rig.get(path::LAG));
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        // The node closes its end once it has read all, and has seen that the client is gone.
        _ = io::copy(&mut stream, &mut io::sink());
    }
    assert!(resident_bytes() < before + 100 * BODY_BYTES);
}

#[test]
fn a_read_that_hangs_is_refused_before_its_connection_is_closed() {
    let (rig, switch) = restarted(Limits { idle_s: 12.try_into().unwrap(), ..Limits::default() });
    switch.0.reads_hang.store(true, SeqCst);
    let (code, problem) = decode::<Problem>(rig.get("/v1/receipts/0"));
    assert!(code == 503 && problem.retry && problem.error.contains("disk"), "{problem:?}");
}

/// A node whose log is on its disk alone, and whose threads for strangers' reads are all taken.
fn busy_with_strangers() -> (Rig, Switch, [TcpStream; 3]) {
    let (rig, switch) = restarted_with(Limits::default(), OLD_ENTRIES + 1);
    switch.0.reads_hang.store(true, SeqCst);
    let strangers = [0, 512, 1024].map(|from| ask(&rig, &format!("/v1/log?from={from}")));
    until(|| switch.0.hung_calls.load(SeqCst) >= 2);
    switch.0.later_reads_pass.store(true, SeqCst);
    (rig, switch, strangers)
}

#[test]
fn a_gauges_old_receipt_waits_for_no_strangers_read() {
    let (rig, _switch, _strangers) = busy_with_strangers();
    assert_eq!(rig.submit(&[old_entry(&rig.valley, 1)], 20_000).0, 200);
}

#[test]
fn a_gauges_last_number_waits_for_no_strangers_read() {
    let (rig, _switch, _strangers) = busy_with_strangers();
    let response = rig.get("/v1/sensors/0");
    assert_eq!(response.status(), 200);
    let SensorLast { last, receipt, .. } = decode(response).1;
    assert_eq!(last, OLD_ENTRIES + 1);
    receipt.unwrap().verify(&rig.valley.roster).unwrap();
}

/// Nobody asks: the scrub's read is the one that hangs.
#[test]
fn a_node_is_not_healthy_while_a_read_hangs() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let until_it_is = |condition| {
        until(|| {
            thread::sleep(Duration::from_millis(100));
            rig.status().condition == condition
        })
    };
    until_it_is(Condition::DiskStuck);
    drop(switch);
    until_it_is(Condition::Healthy);
}

#[test]
fn a_first_line_comes_at_once_though_a_read_hangs() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let (began, body) = (Instant::now(), submission(&[old_entry(&rig.valley, 1)]));
    lines::<Submitted>(rig.post("?wait_ms=2000", LINES, &body)).next().unwrap();
    assert!(began.elapsed() < Duration::from_secs(2), "the first line waited for the disk");
}

/// The read ends just after the first line, with nearly all of the wait still to come.
#[test]
fn an_old_receipt_comes_in_a_later_line_once_a_slow_read_ends() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let body = submission(&[old_entry(&rig.valley, 1)]);
    let mut lines = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &body));
    let first = lines.next().unwrap();
    drop(switch);
    let outcomes = Vec::from_iter([first].into_iter().chain(lines).flat_map(|line| line.outcomes));
    assert!(outcomes.iter().any(Outcome::has_proof), "no line had the receipt: {outcomes:?}");
}

/// A busy machine can make one read seem to hang, which brings the line early. So it is asked for three times.
#[test]
fn a_first_line_comes_at_once_though_reads_are_slow() {
    let (rig, switch) = restarted_with(Limits::default(), 12_288);
    switch.0.reads_are_slow.store(true, SeqCst);
    let entries = Vec::from_iter((1..12_288).step_by(512).map(|number| old_entry(&rig.valley, number)));
    for _ in 0..3 {
        let began = Instant::now();
        lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &submission(&entries))).next().unwrap();
        let took = began.elapsed();
        assert!(took < Duration::from_secs(2), "the first line waited for the disk: {took:?}");
    }
}

#[test]
fn a_receipt_at_hand_is_not_held_to_the_end_of_the_wait_for_a_hung_read() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let (began, entries) = (Instant::now(), [1, OLD_ENTRIES].map(|number| old_entry(&rig.valley, number)));
    let outcomes = rig.submit(&entries, 6000).1.outcomes;
    assert!(outcomes[0] == Outcome::refused(Reason::Overloaded) && outcomes[1].has_proof());
    assert!(began.elapsed() < Duration::from_secs(6), "the receipt waited for the disk");
}

#[test]
fn a_slow_disk_gives_its_old_receipt_in_a_later_line() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_are_very_slow.store(true, SeqCst);
    let entry = old_entry(&rig.valley, 1);
    let body = submission(std::slice::from_ref(&entry));
    let last = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &body)).last().unwrap();
    let [Outcome::Saved(logged)] = &last.outcomes[..] else { panic!("no receipt came: {last:?}") };
    assert_eq!(logged.entry, entry);
    logged.clone().with_seal(last.seal.unwrap()).verify(&rig.valley.roster).unwrap();
}

#[test]
fn a_search_that_stalls_holds_up_no_new_receipt_and_gives_its_own_under_its_own_seal() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let body = submission(&[old_entry(&rig.valley, 1), rig.reading(1, 1, 0)]);
    let mut lines = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &body));
    let mut receipt_of = |place: usize| {
        let line = lines.find(|line| line.outcomes[place].has_proof()).expect("no receipt came");
        let Outcome::Saved(logged) = line.outcomes[place].clone() else { panic!("{line:?}") };
        logged.with_seal(line.seal.unwrap()).verify(&rig.valley.roster).unwrap();
    };
    receipt_of(1);
    drop(switch);
    receipt_of(0);
    assert_eq!(lines.next(), None);
}

#[test]
fn lines_end_with_the_wait_though_a_read_hangs() {
    let (rig, _switch) = with_hung_reads();
    let body = submission(&[old_entry(&rig.valley, 1)]);
    let lines = lines::<Submitted>(rig.post("?wait_ms=2000", LINES, &body));
    assert_eq!(Vec::from_iter(lines.map(|line| line.outcomes)), [[Outcome::refused(Reason::Overloaded)]]);
}

#[test]
fn an_answer_with_no_receipt_at_hand_gives_a_disk_that_has_gone_on_the_whole_wait() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_are_very_slow.store(true, SeqCst);
    let entries = [1, 2].map(|number| old_entry(&rig.valley, number));
    let began = Instant::now();
    let (code, _) = rig.submit(&entries, 2000);
    assert!(code == 200 || began.elapsed() >= Duration::from_secs(2), "a slow disk was given up early");
}

/// The tries together last several times as long as one search.
#[test]
fn a_client_whose_wait_is_shorter_than_the_search_gets_its_receipt_by_asking_again() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_are_very_slow.store(true, SeqCst);
    let entries = [old_entry(&rig.valley, 1)];
    assert!((0..8).any(|_| rig.submit(&entries, 0).0 == 200), "no try had the receipt");
}

/// The scan ends while the client is away, and the disk then hangs, so only what was kept can answer it.
#[test]
fn what_was_found_for_a_client_that_left_is_proved_under_the_seal_of_its_next_try() {
    let (rig, switch) = restarted(Limits::default());
    switch.0.reads_hang.store(true, SeqCst);
    let entry = old_entry(&rig.valley, 1);
    assert_eq!(rig.submit(std::slice::from_ref(&entry), 0).0, 503);
    switch.0.reads_hang.store(false, SeqCst);
    // Scans take turns, so this one's answer shows that the first has ended.
    assert_eq!(rig.submit(&[old_entry(&rig.valley, 2)], 30_000).0, 200);
    assert_eq!(rig.submit(&[rig.reading(1, 1, 0), rig.reading(1, 2, 0)], 30_000).0, 200);
    switch.0.reads_hang.store(true, SeqCst);
    let Submitted { outcomes, seal, .. } = rig.submit(&[entry], 0).1;
    let ([Outcome::Saved(logged)], Some(seal)) = (&outcomes[..], seal) else { panic!("{outcomes:?}") };
    assert_eq!(seal.head.size, OLD_ENTRIES + 2);
    logged.clone().with_seal(seal).verify(&rig.valley.roster).unwrap();
}

/// The next entry fills a piece. A store without threads leaves the writing to the protocol's.
fn held_up_by_a_write(equip: fn(Store) -> Store) -> (Rig, Switch) {
    let (rig, switch) = restarted_as(Limits::default(), OLD_ENTRIES, equip);
    switch.0.writes_hang.store(true, SeqCst);
    let entry = rig.reading(1, 1, 0);
    rig.script().waiting.push(entry);
    until(|| switch.0.hung_calls.load(SeqCst) > 0);
    (rig, switch)
}

#[test]
fn a_log_that_stands_still_behind_a_hung_write_is_not_served() {
    let (rig, switch) = held_up_by_a_write(|store| store);
    assert_eq!(rig.submit(&[rig.reading(2, 1, 0)], 1000).0, 503);
    until(|| rig.get_however_old("/v1/sensors/1").status() == 503);
    assert_eq!(rig.submit(&[rig.reading(2, 1, 0)], 30_000).1.outcomes, [Outcome::refused(Reason::NotReady)]);
    drop(switch);
    until(|| rig.get("/v1/sensors/1").status() == 200);
}

#[test]
fn a_write_that_blocks_does_not_hold_up_the_protocols_thread() {
    let (rig, _switch) = held_up_by_a_write(with_threads);
    assert!(rig.get("/v1/status").status() == 200, "the protocol's thread waits for the disk");
}
