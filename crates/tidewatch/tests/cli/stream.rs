//! A real gauge that keeps a valley under load while a test changes it.

use std::io::Write;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidewatch_proof::{Receipt, Roster};

use crate::harness::{Program, Site, eventually};

const PERIOD: Duration = Duration::from_millis(10);

pub(crate) struct Stream {
    gauge: Program,
    stop: Sender<()>,
    /// Returns how many rows it has written.
    logger: JoinHandle<u64>,
}

impl Stream {
    /// The gauge has a copy of the roster as it is now, and must follow changes by itself.
    pub(crate) fn start(site: &Site, sensor: u32) -> Self {
        site.write("stream.toml", &site.read("roster.toml"));
        let ((rows, mut pipe), (stop, stopped)) = (std::io::pipe().expect("a pipe"), channel());
        let words = format!("gauge --roster stream.toml --key sensors/{sensor}.key --spool stream --json");
        let gauge = Program::spawn_on(&mut site.command(&words), rows);
        let logger = thread::spawn(move || {
            let mut count = 0;
            while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                count += 1;
                // A level of 999 would be set aside as a code for no value.
                writeln!(pipe, "{}", count % 900).expect("the gauge reads it");
            }
            count
        });
        let stream = Self { gauge, stop, logger };
        stream.wait_for_more();
        stream
    }

    /// Waits until further readings have been saved.
    pub(crate) fn wait_for_more(&self) {
        let enough = receipts(&self.gauge).len() + 50;
        let lines = || format!("more than {:#?}", self.gauge.lines().last());
        eventually(lines, || (receipts(&self.gauge).len() >= enough).then_some(()));
    }

    /// The longest time without a new receipt while this is done.
    pub(crate) fn longest_pause_in(&self, work: impl FnOnce()) -> Duration {
        thread::scope(|scope| {
            let (working, ended) = channel::<()>();
            let watch = scope.spawn(move || {
                let (mut count, mut since, mut longest) = (0, Instant::now(), Duration::ZERO);
                while ended.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                    longest = longest.max(since.elapsed());
                    if std::mem::replace(&mut count, self.gauge.lines().len()) < count {
                        since = Instant::now();
                    }
                }
                longest
            });
            work();
            drop(working);
            watch.join().expect("it does not panic")
        })
    }

    /// Ends the input. Each row must then have a true receipt, in order, and the nodes' logs must agree.
    pub(crate) fn check(mut self, site: &Site) {
        self.wait_for_more();
        drop(self.stop);
        let count = self.logger.join().expect("it does not panic");
        assert_eq!(self.gauge.exit_code(), Some(0), "{:#?}", self.gauge.lines().last());
        let (roster, mut receipts) =
            (Roster::load(&site.path("roster.toml")).expect("a roster"), receipts(&self.gauge));
        receipts.sort_by_key(|receipt| receipt.index);
        assert_eq!(
            Vec::from_iter(receipts.iter().flat_map(|it| it.entry.numbers())),
            Vec::from_iter(1..=count)
        );
        receipts.iter().for_each(|receipt| receipt.verify(&roster).expect("it holds"));
        let nodes = Vec::from_iter((0..roster.nodes().len()).map(|node| node.to_string()));
        site.run(&format!("audit --node {}", nodes.join(",")), "");
    }
}

fn receipts(gauge: &Program) -> Vec<Receipt> {
    gauge.lines().iter().filter_map(|line| serde_json::from_str(line).ok()).collect()
}
