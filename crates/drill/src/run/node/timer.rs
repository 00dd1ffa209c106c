//! The clocks by which a real node is traced.

use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewatch_node::Transport;
use tidewatch_proof::{Directory, NodeId};
use tidewatch_protocol::Time;

use super::meter::Meter;
use crate::trace::tap::Clocks;
use crate::trace::{Moment, Spent};

/// An instant on the clock that all of a machine's processes share.
pub(in crate::run) fn moment_of(instant: Instant) -> Moment {
    let (now, clock) = (Instant::now(), read(ClockId::Monotonic));
    (clock + instant.saturating_duration_since(now))
        .saturating_sub(now.saturating_duration_since(instant))
        .as_millis() as Moment
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Times the thread that first asks it.
pub(super) struct Timer {
    meter: Arc<Meter>,
    schedstat: Option<Option<File>>,
}

impl Timer {
    pub(super) fn new(meter: Arc<Meter>) -> Self {
        Self { meter, schedstat: None }
    }

    /// The time for which the thread could have run, and had no core.
    fn core_wait_ns(&mut self) -> Option<u64> {
        let file = self.schedstat.get_or_insert_with(|| File::open("/proc/thread-self/schedstat").ok());
        let mut text = [0; 64];
        let length = file.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
    }
}

impl Clocks for Timer {
    fn moment(&self, _: Time) -> Moment {
        read(ClockId::Monotonic).as_millis() as Moment
    }

    fn spent(&mut self) -> Spent {
        let (running, sending) =
            (read(ClockId::ThreadCPUTime).as_micros() as u64, self.meter.sending_us.load(Relaxed));
        let waiting = self.core_wait_ns().unwrap_or(0) / 1000;
        [running.saturating_sub(sending), sending, waiting, self.meter.syncing_us.load(Relaxed)]
    }
}

/// A transport that counts the processor time in which its datagrams leave.
pub(super) struct Timed<T> {
    inner: T,
    meter: Arc<Meter>,
    has_queued: bool,
}

impl<T> Timed<T> {
    pub(super) fn new(inner: T, meter: Arc<Meter>) -> Self {
        Self { inner, meter, has_queued: false }
    }
}

impl<T: Transport> Transport for Timed<T> {
    fn send(&mut self, now: Time, to: NodeId, address: SocketAddr, datagram: &[u8]) {
        self.has_queued = true;
        self.inner.send(now, to, address, datagram);
    }

    fn set_directory(&mut self, directory: &Directory) {
        self.inner.set_directory(directory);
    }

    fn flush(&mut self, now: Time) {
        let began = std::mem::take(&mut self.has_queued).then(|| read(ClockId::ThreadCPUTime));
        self.inner.flush(now);
        if let Some(began) = began {
            self.meter
                .sending_us
                .fetch_add((read(ClockId::ThreadCPUTime) - began).as_micros() as u64, Relaxed);
        }
    }

    fn receive(&mut self, now: Time, deliver: &mut dyn FnMut(SocketAddr, &[u8])) {
        self.inner.receive(now, deliver);
    }

    fn deadline(&self) -> Option<Time> {
        self.inner.deadline()
    }

    fn socket(&self) -> BorrowedFd<'_> {
        self.inner.socket()
    }
}
