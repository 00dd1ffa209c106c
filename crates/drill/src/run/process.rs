//! One life of one node, as the drill holds it.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;

use super::node::{self, Beat, Part, Situation};

/// A node's process. Dropping it kills the process, and waits until it is gone.
pub(super) struct Process {
    child: Child,
    log: PathBuf,
    told: Situation,
    beats: Arc<Beats>,
    paused_at: Option<Instant>,
}

/// The sum of a node's beats since it was last taken, through all its lives.
#[derive(Default)]
pub(super) struct Beats(Mutex<Sum>);

#[derive(Default)]
struct Sum {
    total: Beat,
    /// Time that the next beat will count as up, though the node was frozen.
    paused: Duration,
}

impl Process {
    /// Starts a node. It dies with the calling thread, so that thread must outlast it.
    pub(super) fn start(
        program: &Path,
        part: &Part,
        situation: Situation,
        beats: Arc<Beats>,
    ) -> io::Result<Self> {
        let log = part.config.with_extension("log");
        let mut child = Command::new(program)
            .arg(node::COMMAND)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&log)?)
            // Out of reach of the terminal's Ctrl-C, which is for the drill to act on.
            .process_group(0)
            .spawn()?;
        let (output, sum) = (child.stdout.take().map(BufReader::new), beats.clone());
        beats.lock().paused = Duration::ZERO;
        thread::spawn(move || {
            let lines = output.into_iter().flat_map(BufRead::lines).map_while(Result::ok);
            lines.filter_map(|line| serde_json::from_str(&line).ok()).for_each(|beat| sum.add(beat));
        });
        let process = Self { child, log, told: situation, beats, paused_at: None };
        process.write(part);
        process.write(&process.told);
        Ok(process)
    }

    /// Tells the node of a change. A frozen one reads nothing, so it is told when it wakes.
    pub(super) fn tell(&mut self, situation: Situation) {
        if self.paused_at.is_none() && situation != self.told {
            self.write(&situation);
            self.told = situation;
        }
    }

    pub(super) fn is_paused(&self) -> bool {
        self.paused_at.is_some()
    }

    /// Freezes or wakes the node. Once frozen, it writes nothing more.
    pub(super) fn set_paused(&mut self, paused: bool) -> io::Result<()> {
        if paused == self.is_paused() || self.child.try_wait()?.is_some() {
            return Ok(());
        }
        let pid = Pid::from_child(&self.child);
        if let Some(since) = self.paused_at.take() {
            self.beats.lock().paused += since.elapsed();
            return Ok(kill_process(pid, Signal::CONT)?);
        }
        self.paused_at = Some(Instant::now());
        Ok(kill_process(pid, Signal::STOP)?)
    }

    /// Waits until a node that was told to freeze has done so, or has died.
    pub(super) fn wait_until_still(&mut self) -> io::Result<()> {
        if self.child.try_wait()?.is_none() {
            let still = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&self.child)), still)?;
        }
        Ok(())
    }

    /// Sends SIGKILL without waiting, so that many can die at once.
    pub(super) fn kill(&mut self) {
        // It fails only for a process that is gone already.
        self.child.kill().ok();
    }

    /// How the node ended and what it said last, if it has ended.
    pub(super) fn last_words(&mut self) -> io::Result<Option<String>> {
        let Some(status) = self.child.try_wait()? else { return Ok(None) };
        let log = fs::read(&self.log)?;
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().filter(|line| !line.starts_with("note: run with")).collect();
        Ok(Some(format!("{status}: {}", lines[lines.len().saturating_sub(2)..].join(" "))))
    }

    fn write(&self, message: &impl Serialize) {
        let line = serde_json::to_string(message).expect("orders are plain data") + "\n";
        // A node that has died reads nothing. Its death is noticed elsewhere.
        self.child.stdin.as_ref().map(|mut input| input.write_all(line.as_bytes()));
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        self.child.wait().ok();
    }
}

impl Beats {
    pub(super) fn take(&self) -> Beat {
        std::mem::take(&mut self.lock().total)
    }

    fn add(&self, Beat { usage, lies, slips }: Beat) {
        let Sum { total, paused } = &mut *self.lock();
        total.lies += lies;
        total.slips.extend(slips);
        total.usage.up += usage.up.saturating_sub(std::mem::take(paused));
        total.usage.cpu += usage.cpu;
        total.usage.sent_bytes += usage.sent_bytes;
        total.usage.sent_packets += usage.sent_packets;
        total.usage.uplink_dropped_bytes += usage.uplink_dropped_bytes;
        total.usage.downlink_dropped_bytes += usage.downlink_dropped_bytes;
        total.usage.disk_bytes += usage.disk_bytes;
        total.usage.rss_bytes = total.usage.rss_bytes.max(usage.rss_bytes);
    }

    fn lock(&self) -> MutexGuard<'_, Sum> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
