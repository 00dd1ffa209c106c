//! How a drill ends: with one log, at one moment, on every machine.
//!
//! All that the promises demand must happen while the liars are at work: every honest reading saved,
//! every correct node as far as the log had come by then, and every log read from its start. Only then
//! are the liars killed. They hold entries of lying sensors, which are valid, and can keep the log
//! growing with them for minutes, so that no two nodes are ever seen at the same size.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewatch_proof::NodeId;
use tokio::task::JoinHandle;

use super::{Conductor, TICK};
use crate::check::Checker;
use crate::record::Record;
use crate::run::sensor_thread::SensorThread;

/// How long the valley has to settle once the load has ended, not counting the reading of whole logs.
const SETTLE_PATIENCE: Duration = Duration::from_secs(120);
/// For how many ticks in a row all must be settled at one size, so that entries on their way are checked too.
const QUIET_TICKS: usize = 4;

/// A machine's note on how far the valley has come.
#[derive(Serialize, Deserialize)]
struct Note {
    /// The largest log that it has seen sealed, once it has all that it waits for.
    size: Option<u64>,
    out_of_time: bool,
}

/// How many entries have been read from each node.
type Places = BTreeMap<NodeId, u64>;

impl Conductor {
    /// Lets the valley settle, reads its logs, and returns what this machine saw.
    pub(in crate::run) fn conclude(mut self) -> Result<Record> {
        self.stage.progress.say("the load has ended: waiting for the valley to settle");
        let deadline = self.load_end + SETTLE_PATIENCE;
        let is_level = self.await_level(deadline)?;
        let time_left = deadline.saturating_sub(self.recorder.now());

        self.stage.progress.say("reading every correct node's whole log");
        let mut places = self.sources().into_iter().map(|node| (node, 0)).collect();
        self.read_on(&mut places)?;
        // A damaged log is mended from peers, so all nodes stay as they are until all machines have read.
        self.stage.bulletin.exchange("read".to_owned())?;

        let checker = if is_level {
            self.kill_liars()?;
            self.await_rest(places, self.recorder.now() + time_left)?
        } else {
            self.recorder.borrow().keep()
        };
        drop(self.stage);
        Ok(checker.finish())
    }

    /// Waits until every honest reading is saved, and then until every correct node serves all that
    /// was sealed by then. False if time ran out.
    fn await_level(&mut self, deadline: Duration) -> Result<bool> {
        let mut goal = None;
        loop {
            self.wait_until(self.next_tick)?;
            let all_handed_in =
                self.stage.sensors.iter().all(SensorThread::has_handed_in) && self.authority.is_done();
            let size = self.recorder.ask(|checker| {
                let is_level = goal.is_none_or(|size| checker.all_serve(size));
                (all_handed_in && checker.unsaved() == 0 && is_level).then(|| checker.progress().log_size)
            });
            let (sizes, out_of_time) = self.compare(size, deadline)?;
            if sizes.is_some() && goal.is_some() {
                return Ok(true);
            } else if out_of_time {
                return Ok(false);
            }
            goal = goal.or(sizes.and_then(|sizes| sizes.into_iter().max()));
        }
    }

    /// Reads on until all logs rest at one size, or time is up. The checker takes no evidence while the
    /// machines compare their notes, so the records end exactly as the last notes say.
    fn await_rest(&mut self, mut places: Places, deadline: Duration) -> Result<Checker> {
        let (mut last_size, mut quiet_ticks) = (None, 0);
        loop {
            self.wait_until(self.next_tick)?;
            self.read_on(&mut places)?;
            let loan = self.recorder.borrow();
            let size = Some(loan.checker.progress().log_size)
                .filter(|size| loan.checker.is_settled() && places.values().all(|place| place == size));
            let (sizes, out_of_time) = self.compare(size, deadline)?;
            let size = size.filter(|&own| sizes.is_some_and(|sizes| sizes.iter().all(|&size| size == own)));
            quiet_ticks = usize::from(size.is_some()) + if size == last_size { quiet_ticks } else { 0 };
            last_size = size;
            if quiet_ticks == QUIET_TICKS || out_of_time {
                return Ok(loan.keep());
            }
            loan.give_back();
        }
    }

    /// Every machine's size if each has one, and whether any is out of time.
    fn compare(&mut self, size: Option<u64>, deadline: Duration) -> Result<(Option<Vec<u64>>, bool)> {
        let notes =
            self.stage.bulletin.exchange(Note { size, out_of_time: self.recorder.now() > deadline })?;
        Ok((notes.iter().map(|note| note.size).collect(), notes.iter().any(|note| note.out_of_time)))
    }

    /// The correct nodes here. A machine that has none needs a log to hold its receipts against, too.
    fn sources(&self) -> Vec<NodeId> {
        let finishers = self.plan.finishers();
        let here =
            Vec::from_iter(finishers.iter().copied().filter(|node| self.stage.here.contains(&node.index())));
        if here.is_empty() { finishers.into_iter().take(1).collect() } else { here }
    }

    /// Reads each log from where it was left, to its end.
    fn read_on(&mut self, places: &mut Places) -> Result<()> {
        let read = |(&node, &from)| self.stage.runtime.spawn(self.readers.clone().read_from(node, from));
        let reads: Vec<_> = places.iter().map(read).collect();
        while !reads.iter().all(JoinHandle::is_finished) {
            self.wait_until(self.recorder.now() + TICK / 10)?;
        }
        for (place, read) in places.values_mut().zip(reads) {
            *place = self.stage.runtime.block_on(read)?;
        }
        Ok(())
    }

    fn kill_liars(&mut self) -> Result<()> {
        // Their last lies are counted, and so is one that has died unasked.
        self.tick()?;
        let liars = self.plan.liars();
        self.stage.fleet.retain(|node| liars[node.index()].is_none());
        Ok(())
    }
}
