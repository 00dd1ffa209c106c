//! A folder to work in, and the nodes that run from it.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use tidewatch_node::{Condition, Layout, NodeStatus, free_addresses};
use tidewatch_proof::{Receipt, Roster, Valley};

pub(crate) const TIDEWATCH: &str = env!("CARGO_BIN_EXE_tidewatch");
/// Only a broken test waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

/// Node N's config is `node-N/node.toml`, and it listens at `addresses[N]`.
pub(crate) struct Site {
    pub(crate) addresses: Vec<SocketAddr>,
    nodes: [Option<Child>; 4],
    folder: TempDir,
}

impl Site {
    pub(crate) fn empty() -> Self {
        Self {
            addresses: free_addresses(4).unwrap(),
            nodes: Default::default(),
            folder: TempDir::new().unwrap(),
        }
    }

    /// Four nodes, none of them started.
    pub(crate) fn laid_out() -> Self {
        let site = Self::empty();
        let valley = Valley::with(rand::random(), 4, 2, |file| {
            for (node, address) in file.nodes.iter_mut().zip(&site.addresses) {
                (node.udp, node.http) = (*address, format!("http://{address}"));
            }
        });
        Layout::new(site.path("")).write_valley(&valley.unwrap()).unwrap();
        site
    }

    pub(crate) fn running() -> Self {
        let mut site = Self::laid_out();
        site.start_all();
        site
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(crate) fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub(crate) fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub(crate) fn run(&self, line: &str) -> Output {
        Command::new(TIDEWATCH).current_dir(&self.folder).args(line.split(' ')).output().unwrap()
    }

    /// What a command prints, which must succeed.
    #[track_caller]
    pub(crate) fn says(&self, line: &str) -> String {
        let output = self.run(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// A command must fail in good order, with these words in its error.
    #[track_caller]
    pub(crate) fn refuses(&self, line: &str, words: &str) {
        let output = self.run(line);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && error.contains(words), "{line}: {error}");
    }

    /// Saves a reading of sensor 0, and checks its receipt.
    #[track_caller]
    pub(crate) fn save(&self) -> Receipt {
        let receipt = self.says("submit --roster roster.toml --key sensors/0.key --timeout 120s level=1.25");
        let receipt: Receipt = serde_json::from_str(&receipt).unwrap();
        receipt.verify(&Roster::load(&self.path("roster.toml")).unwrap()).unwrap();
        receipt
    }

    pub(crate) fn start(&mut self, id: usize) {
        self.start_as(id, &mut Command::new(TIDEWATCH));
    }

    /// What it writes goes to `node-N.log`.
    pub(crate) fn start_as(&mut self, id: usize, program: &mut Command) {
        program.current_dir(&self.folder).args(["node", "--config", &format!("node-{id}/node.toml")]);
        let log = File::create(self.path(&format!("node-{id}.log"))).unwrap();
        assert!(self.nodes[id].replace(program.stderr(log).spawn().unwrap()).is_none());
    }

    pub(crate) fn start_all(&mut self) {
        (0..4).for_each(|id| self.start(id));
        (0..4).for_each(|id| drop(self.await_condition(id, Condition::Healthy)));
    }

    pub(crate) fn signal(&mut self, id: usize, signal: &str) -> ExitStatus {
        let kill = format!("kill -{signal} {}", self.nodes[id].as_ref().unwrap().id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        self.await_exit(id)
    }

    pub(crate) fn await_exit(&mut self, id: usize) -> ExitStatus {
        let status = until(|| self.nodes[id].as_mut().unwrap().try_wait().unwrap());
        self.nodes[id] = None;
        status
    }

    #[track_caller]
    pub(crate) fn await_condition(&self, id: usize, condition: Condition) -> NodeStatus {
        self.await_status(id, |status| status.condition == condition)
    }

    #[track_caller]
    pub(crate) fn await_status(&self, id: usize, wanted: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        let ask = format!("status --json {}", self.addresses[id]);
        until(|| serde_json::from_slice(&self.run(&ask).stdout).ok().filter(&wanted))
    }

    /// What a node itself serves at a path.
    pub(crate) fn get(&self, id: usize, path: &str) -> Value {
        let response = ureq::get(format!("http://{}{path}", self.addresses[id])).call().unwrap();
        serde_json::from_reader(response.into_body().into_reader()).unwrap()
    }

    /// Every node must come to serve these entries, in this order, and no others.
    #[track_caller]
    pub(crate) fn await_logs(&self, receipts: &[Receipt]) {
        let entries: Vec<_> = receipts.iter().map(|receipt| &receipt.entry).collect();
        for id in 0..4 {
            self.await_status(id, |node| node.status.serving && node.status.log_size >= entries.len() as u64);
            assert_eq!(self.get(id, "/v1/log")["entries"], serde_json::json!(entries), "node {id}");
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for node in self.nodes.iter_mut().flatten() {
            let _ = node.kill().and_then(|()| node.wait());
        }
        for id in (0..4).filter(|_| std::thread::panicking()) {
            eprintln!("{}", fs::read_to_string(self.path(&format!("node-{id}.log"))).unwrap_or_default());
        }
    }
}

#[track_caller]
pub(crate) fn until<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(start.elapsed() < PATIENCE, "it never came about");
        std::thread::sleep(Duration::from_millis(100));
    }
}
