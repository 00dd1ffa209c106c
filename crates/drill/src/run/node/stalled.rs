//! The scenario's stalls, for the thread of a real node's protocol.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use tidewatch_node::{Clock, Transport};
use tidewatch_proof::{Directory, NodeId};
use tidewatch_protocol::Time;

use crate::stalls::Stalls;

/// A transport that wakes its thread as a stall begins, and keeps it asleep at the end of that turn.
pub(super) struct Stalled<T> {
    pub(super) inner: T,
    pub(super) stalls: Stalls,
    pub(super) clock: Clock,
}

impl<T: Transport> Transport for Stalled<T> {
    fn send(&mut self, now: Time, to: NodeId, address: SocketAddr, datagram: &[u8]) {
        self.inner.send(now, to, address, datagram);
    }

    fn set_directory(&mut self, directory: &Directory) {
        self.inner.set_directory(directory);
    }

    fn flush(&mut self, now: Time) {
        self.inner.flush(now);
        if self.stalls.next().is_some_and(|start| start <= now) {
            std::thread::sleep(self.stalls.end(now).saturating_sub(self.clock.now()));
        }
    }

    fn receive(&mut self, now: Time, deliver: &mut dyn FnMut(SocketAddr, &[u8])) {
        self.inner.receive(now, deliver);
    }

    fn deadline(&self) -> Option<Time> {
        self.inner.deadline().into_iter().chain(self.stalls.next()).min()
    }

    fn socket(&self) -> BorrowedFd<'_> {
        self.inner.socket()
    }
}
