//! Real processes that end with the test, and ways to wait for what they say.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Output, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewatch_client::api::Page;
use tidewatch_node::{Layout, NodeStatus, free_addresses};
use tidewatch_proof::{Entry, NodeId, Receipt, Roster, Valley};

/// Long enough for any machine: it only keeps a failing test from hanging.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);

/// Nodes, four unless a test says otherwise, and eight sensors, in a folder of their own.
pub(crate) struct Site {
    pub(crate) valley: Valley,
    pub(crate) nodes: Vec<Option<Program>>,
    folder: TempDir,
}

/// A running process, and the lines that it has written to either output.
pub(crate) struct Program {
    child: Child,
    lines: Arc<Mutex<Vec<String>>>,
    readers: Vec<thread::JoinHandle<()>>,
    /// How many lines [`Program::wait_for`] has gone past.
    passed: usize,
}

/// Tries until `attempt` gives something. `what` explains a failure.
pub(crate) fn eventually<T>(what: impl Fn() -> String, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {}", what());
        thread::sleep(Duration::from_millis(20));
    }
}

impl Site {
    pub(crate) fn start() -> Self {
        let mut site = Self::laid_out();
        site.start_all();
        site
    }

    /// With no node running.
    pub(crate) fn laid_out() -> Self {
        Self::of_size(4)
    }

    /// With so many nodes, and none running.
    pub(crate) fn of_size(nodes: usize) -> Self {
        Self::with_sensors(nodes, 8)
    }

    /// With so many nodes and sensors, and none running.
    pub(crate) fn with_sensors(nodes: usize, sensors: usize) -> Self {
        let addresses = free_addresses(nodes).expect("free ports");
        let seed = rand::random();
        println!("the valley's keys come from the seed {seed:?}");
        let valley = Valley::with(seed, nodes, sensors, |file| {
            for (node, address) in file.nodes.iter_mut().zip(addresses) {
                (node.udp, node.http) = (address, format!("http://{address}"));
            }
        });
        Self::of(valley.expect("a sound valley"))
    }

    /// With the same keys and first roster at other addresses, and no node running.
    pub(crate) fn twin(&self) -> Self {
        let addresses = free_addresses(self.nodes.len()).expect("free ports");
        let at = |node: NodeId| (addresses[node.index()], format!("http://{}", addresses[node.index()]));
        let mut valley = self.valley.clone();
        valley.roster = valley.roster.with_addresses(at);
        Self::of(valley)
    }

    fn of(valley: Valley) -> Self {
        let (nodes, folder) = (valley.nodes.len(), TempDir::new().expect("a folder"));
        Layout::new(folder.path()).write_valley(&valley).expect("room on the disk");
        let site = Self { valley, nodes: (0..nodes).map(|_| None).collect(), folder };
        site.write("rules.toml", include_str!("../../../../examples/rules.toml"));
        site
    }

    pub(crate) fn start_all(&mut self) {
        (0..self.nodes.len() as u16).for_each(|node| self.start_node(node));
        self.wait_until_serving();
    }

    pub(crate) fn node(&mut self, node: usize) -> &mut Program {
        self.nodes[node].as_mut().expect("it was started")
    }

    /// Where a node listens, for both UDP and HTTP.
    pub(crate) fn address(&self, node: usize) -> SocketAddr {
        self.valley.roster.nodes()[node].udp
    }

    /// What a node itself serves at a path.
    #[track_caller]
    pub(crate) fn get(&self, node: usize, path: &str) -> Value {
        let request = ureq::get(format!("http://{}{path}", self.address(node)));
        let response = request.config().http_status_as_error(false).build().call().expect("an answer");
        let status = response.status();
        let body = serde_json::from_reader(response.into_body().into_reader()).expect("JSON");
        assert!(status.is_success(), "node {node} answers {path} with {status}: {body}");
        body
    }

    pub(crate) fn wait_for_status(&self, node: usize, wanted: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        let status = || self.output(&format!("status --json {}", self.address(node)), "").stdout;
        let explain = || format!("node {node} to change from {}", String::from_utf8_lossy(&status()));
        eventually(explain, || serde_json::from_slice(&status()).ok().filter(&wanted))
    }

    /// Every node must come to serve these receipts' entries, in this order, and no others but marks.
    pub(crate) fn wait_for_logs(&self, receipts: &[Value]) {
        let entries: Value = receipts.iter().map(|receipt| receipt["entry"].clone()).collect();
        for node in 0..self.nodes.len() {
            let read = || self.readings_at(node).filter(|logged| logged.len() >= receipts.len());
            let logged = eventually(|| format!("node {node} to serve {entries}"), read);
            assert_eq!(
                Value::from_iter(logged.iter().map(|(_, entry)| json!(entry))),
                entries,
                "node {node}"
            );
        }
    }

    /// The sensors' entries with their indices, once some node serves at least `count` readings and gaps.
    pub(crate) fn readings(&self, count: usize) -> Vec<(u64, Entry)> {
        let logs = || (0..self.nodes.len()).filter_map(|node| self.readings_at(node));
        eventually(
            || format!("{count} readings"),
            || logs().find(|logged| logged.iter().flat_map(|(_, entry)| entry.payloads()).count() >= count),
        )
    }

    /// The index of the reading or gap at this place among them, from 0. Marks take up the indices between.
    pub(crate) fn index(&self, place: usize) -> u64 {
        self.readings(place + 1)[place].0
    }

    /// The places of the readings and gaps at these indices. That of a pack is its last reading's.
    pub(crate) fn places(&self, indices: &[u64]) -> Vec<usize> {
        let places_at = |node| {
            let logged = self.readings_at(node)?;
            let all =
                Vec::from_iter(logged.iter().flat_map(|(index, entry)| entry.payloads().map(move |_| index)));
            indices.iter().map(|index| all.iter().rposition(|at| *at == index)).collect()
        };
        eventually(|| format!("readings at {indices:?}"), || (0..self.nodes.len()).find_map(places_at))
    }

    fn readings_at(&self, node: usize) -> Option<Vec<(u64, Entry)>> {
        let mut entries = Vec::new();
        loop {
            let url = format!("http://{}/v1/log?from={}", self.address(node), entries.len());
            let request = ureq::get(url).header("cache-control", "max-stale");
            // The node may be paused.
            let response =
                request.config().timeout_global(Some(Duration::from_secs(2))).build().call().ok()?;
            let page: Page =
                serde_json::from_reader(BufReader::new(response.into_body().into_reader())).ok()?;
            entries.extend(page.entries);
            if entries.len() as u64 >= page.seal.head.size {
                return Some((0..).zip(entries).filter(|(_, entry)| entry.is_of_sensor()).collect());
            }
        }
    }

    pub(crate) fn start_node(&mut self, node: u16) {
        self.nodes[usize::from(node)] = Some(self.spawn(&format!("node --config node-{node}/node.toml")));
    }

    pub(crate) fn wait_until_serving(&self) {
        let runtime = tokio::runtime::Runtime::new().expect("a runtime");
        let http =
            tidewatch_client::Http::at(self.valley.roster.nodes().iter().map(|node| node.http.clone()));
        for node in (0..self.nodes.len() as u16).map(NodeId).filter(|node| self.nodes[node.index()].is_some())
        {
            let serving = || runtime.block_on(http.status(node)).ok().filter(|status| status.serving);
            let lines = || self.nodes[node.index()].as_ref().map(Program::lines);
            eventually(|| format!("node {node} to serve: {:#?}", lines()), serving);
        }
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(crate) fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).expect("the file is there")
    }

    pub(crate) fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).expect("room on the disk");
    }

    /// `tidewatch` with these words, in the site's folder and with its roster.
    pub(crate) fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewatch"));
        command.args(words.split(' ')).current_dir(&self.folder).env("TIDEWATCH_ROSTER", "roster.toml");
        command.envs(self.machine());
        command
    }

    /// Node 0, to be run from a shell after `prelude`.
    pub(crate) fn first_node_after(&self, prelude: &str) -> Command {
        let script = format!("{prelude}; exec \"$0\" node --config node-0/node.toml");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(&self.folder);
        command.envs(self.machine());
        command
    }

    /// The folders in which its nodes keep the stamps that belong to their machine.
    pub(crate) fn machine(&self) -> [(&'static str, PathBuf); 2] {
        [("CACHE_DIRECTORY", self.path("machine/cache")), ("RUNTIME_DIRECTORY", self.path("machine/run"))]
    }

    pub(crate) fn spawn(&self, words: &str) -> Program {
        Program::spawn(&mut self.command(words))
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub(crate) fn run(&self, words: &str, input: &str) -> String {
        let output = self.output(words, input);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).into()
    }

    /// Runs a command that must fail cleanly, and returns its complaint.
    pub(crate) fn fail(&self, words: &str, input: &str) -> String {
        let output = self.output(words, input);
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(1), &b""[..]), "{words}");
        String::from_utf8_lossy(&output.stderr).into()
    }

    /// Gets a reading saved, and returns its receipt, checked here too.
    pub(crate) fn submit(&self, sensor: u32, values: &str) -> Value {
        let receipt = self.run(&format!("submit --timeout 90s --key sensors/{sensor}.key {values}"), "");
        let typed: Receipt = serde_json::from_str(&receipt).expect("a receipt");
        let roster = Roster::load(&self.path("roster.toml")).expect("a sound roster");
        typed.verify(&roster).expect("the receipt verifies");
        serde_json::from_str(&receipt).expect("a receipt is JSON")
    }

    pub(crate) fn output(&self, words: &str, input: &str) -> Output {
        let mut child = piped(&mut self.command(words));
        // A command that refuses its arguments may end before its input has been written.
        if let Err(error) = child.stdin.take().expect("a pipe").write_all(input.as_bytes()) {
            assert_eq!(error.kind(), std::io::ErrorKind::BrokenPipe);
        }
        child.wait_with_output().expect("the command ends")
    }
}

impl Program {
    pub(crate) fn spawn(command: &mut Command) -> Self {
        let (mut program, out) = Self::spawn_with_output(command);
        program.collect(out);
        program
    }

    /// Its standard output is left for the caller to read, or not.
    pub(crate) fn spawn_with_output(command: &mut Command) -> (Self, ChildStdout) {
        let mut child = piped(command);
        let (out, err) = (child.stdout.take().expect("a pipe"), child.stderr.take().expect("a pipe"));
        let mut program = Self { child, lines: Arc::default(), readers: Vec::new(), passed: 0 };
        program.collect(err);
        (program, out)
    }

    /// Its standard input is the caller's, and may outlast it.
    pub(crate) fn spawn_on(command: &mut Command, input: impl Into<Stdio>) -> Self {
        let command = command.stdin(input).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().expect("it starts");
        let (out, err) = (child.stdout.take().expect("a pipe"), child.stderr.take().expect("a pipe"));
        let mut program = Self { child, lines: Arc::default(), readers: Vec::new(), passed: 0 };
        program.collect(out);
        program.collect(err);
        program
    }

    fn collect(&mut self, output: impl Read + Send + 'static) {
        let lines = self.lines.clone();
        let keep = move |line| lines.lock().expect("no panic holds it").push(line);
        self.readers
            .push(thread::spawn(|| BufReader::new(output).lines().map_while(Result::ok).for_each(keep)));
    }

    pub(crate) fn has_said(&self, text: &str) -> bool {
        self.lines.lock().expect("no panic holds it").iter().any(|line| line.contains(text))
    }

    pub(crate) fn lines(&self) -> Vec<String> {
        self.lines.lock().expect("no panic holds it").clone()
    }

    /// Waits for a line wherever it stands. Each output has its own reader, so lines of the two may change places.
    pub(crate) fn wait_until_said(&self, text: &str) {
        eventually(|| format!("`{text}` in {:#?}", self.lines()), || self.has_said(text).then_some(()));
    }

    /// The next line that contains `text`, after the last one that was waited for. If that was on the other output, the
    /// test must have caused this one since: see [`Program::wait_until_said`].
    pub(crate) fn wait_for(&mut self, text: &str) -> String {
        let find =
            || self.lines().into_iter().enumerate().skip(self.passed).find(|(_, line)| line.contains(text));
        let (at, line) = eventually(|| format!("`{text}` in {:#?}", self.lines()), find);
        self.passed = at + 1;
        line
    }

    /// The indices of the entries written as JSON, once that of `last` is among them.
    pub(crate) fn indices_up_to(&self, last: u64) -> Vec<u64> {
        let index = |line: &String| {
            serde_json::from_str::<Value>(&line[line.find("{\"index\"")?..]).ok()?["index"].as_u64()
        };
        let indices = || {
            Some(self.lines().iter().filter_map(index).collect::<Vec<_>>()).filter(|all| all.contains(&last))
        };
        eventually(|| format!("index {last} in {:#?}", self.lines()), indices)
    }

    /// The same by their [places](Site::index).
    pub(crate) fn places_up_to(&self, site: &Site, last: usize) -> Vec<usize> {
        site.places(&self.indices_up_to(site.index(last)))
    }

    pub(crate) fn type_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_mut().expect("a pipe"), "{line}").expect("the process reads it");
    }

    /// The most memory that it has held, by the kernel's count.
    pub(crate) fn peak_bytes(&self) -> u64 {
        self.bytes_of("VmHWM")
    }

    /// Lowers the peak to what the process holds, and returns that.
    pub(crate) fn forget_peak(&self) -> u64 {
        fs::write(format!("/proc/{}/clear_refs", self.child.id()), "5").expect("the process is ours");
        self.peak_bytes()
    }

    /// One of the kernel's figures of its memory.
    pub(crate) fn bytes_of(&self, figure: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).expect("it runs");
        let size =
            status.split_once(&format!("{figure}:")).and_then(|(_, rest)| rest.split_whitespace().next());
        1024 * size.and_then(|kibibytes| kibibytes.parse::<u64>().ok()).expect("Linux tells it")
    }

    pub(crate) fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).expect("the process is ours");
    }

    /// Asks the process to stop, and waits until it has done so cleanly.
    pub(crate) fn stop(&mut self) {
        self.signal(Signal::TERM);
        assert_eq!(self.exit_code(), Some(0), "{:#?}", self.lines());
    }

    /// Asks the process to stop unless it has ended, and gives its exit code.
    pub(crate) fn terminate(&mut self) -> Option<i32> {
        self.await_tracer();
        if !self.has_ended() {
            self.signal(Signal::TERM);
        }
        self.exit_code()
    }

    /// Its exit code, if it had ended by itself.
    pub(crate) fn kill(&mut self) -> Option<i32> {
        self.await_tracer();
        self.child.kill().ok();
        self.exit_code()
    }

    /// A `strace` that is ended before it has started its program leaves a child behind, which holds the outputs open.
    fn await_tracer(&mut self) {
        let name = format!("/proc/{}/comm", self.child.id());
        let is_tracer = || fs::read_to_string(&name).is_ok_and(|name| name == "strace\n");
        eventually(|| "strace to start".into(), || (self.has_ended() || !is_tracer()).then_some(()));
    }

    /// [Stops](Self::stop) a gauge that has skipped a row, which its exit code must show.
    pub(crate) fn stop_after_a_skip(&mut self) {
        self.signal(Signal::TERM);
        assert!(self.exit_code() == Some(1) && self.has_said("skipped 1 of"), "{:#?}", self.lines());
    }

    /// [Stops](Self::stop) a gauge before its file is saved, which its exit code must show.
    pub(crate) fn stop_unsaved(&mut self) {
        self.signal(Signal::TERM);
        assert!(self.exit_code() == Some(1) && self.has_said("it was stopped with"), "{:#?}", self.lines());
    }

    pub(crate) fn has_ended(&mut self) -> bool {
        self.child.try_wait().expect("it is ours").is_some()
    }

    /// Waits for the process to end, and for the last of its lines.
    pub(crate) fn exit_code(&mut self) -> Option<i32> {
        let status = eventually(|| "a process to end".into(), || self.child.try_wait().expect("it is ours"));
        self.readers.drain(..).for_each(|reader| reader.join().expect("reading does not panic"));
        status.code()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

fn piped(command: &mut Command) -> Child {
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    child.unwrap_or_else(|error| {
        panic!("cannot start {:?} (.ci/run installs what tests need): {error}", command.get_program())
    })
}
