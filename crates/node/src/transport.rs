//! How datagrams come and go.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{MsgFlags, MultiHeaders, recvmmsg};
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg, sockopt};
use tidewatch_proof::{Directory, NodeId};
use tidewatch_protocol::Time;

/// Longer datagrams are cut to this, and then fail their link tag. It is a little more than the
/// protocol sends, so that a transport built on [`Udp`] has room for a header.
const DATAGRAM_BYTES_MAX: usize = 1280;
/// Datagrams moved by one system call.
const BATCH: usize = 32;
/// Batches taken in before the protocol gets a turn, so that a flood cannot starve its timers.
const BATCHES_MAX: usize = 32;
/// Asked of the kernel, which cuts it to `net.core.rmem_max`: input piles up during a long step.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Carries whole datagrams, with no promise that they arrive. No method may block.
pub trait Transport {
    /// Queues a datagram.
    fn send(&mut self, now: Time, to: NodeId, datagram: &[u8]);

    /// Numbers the peers as this directory does from now on.
    fn set_directory(&mut self, directory: &Directory);

    /// Sends what is queued.
    fn flush(&mut self, now: Time);

    /// Hands over the datagrams that have arrived, or a bounded number of them.
    fn receive(&mut self, now: Time, deliver: &mut dyn FnMut(&[u8]));

    /// When to receive and flush again even though the socket is silent.
    fn deadline(&self) -> Option<Time> {
        None
    }

    /// What to watch for input.
    fn socket(&self) -> BorrowedFd<'_>;
}

/// One UDP socket, read and written in batches.
pub struct Udp {
    socket: UdpSocket,
    peers: Vec<SocketAddr>,
    queue: Vec<(SocketAddrAny, Range<usize>)>,
    queued_bytes: Vec<u8>,
    arrivals: Vec<[u8; DATAGRAM_BYTES_MAX]>,
    /// With no room for addresses: a peer is known by its key.
    arrival_headers: MultiHeaders<()>,
}

impl Udp {
    /// Listens at `address`, and sends to `peers`, which are in the directory's order.
    pub fn bind(address: SocketAddr, peers: Vec<SocketAddr>) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            socket,
            peers,
            queue: Vec::with_capacity(BATCH),
            queued_bytes: Vec::new(),
            arrivals: vec![[0; DATAGRAM_BYTES_MAX]; BATCH],
            arrival_headers: MultiHeaders::preallocate(BATCH, None),
        })
    }

    fn send_queue(&self) {
        let slices: Vec<_> =
            self.queue.iter().map(|(_, range)| [IoSlice::new(&self.queued_bytes[range.clone()])]).collect();
        let mut controls: Vec<_> = self.queue.iter().map(|_| SendAncillaryBuffer::default()).collect();
        let mut headers: Vec<_> = (self.queue.iter().zip(&slices).zip(&mut controls))
            .map(|(((to, _), slice), control)| MMsgHdr::new_with_addr(to, slice, control))
            .collect();

        let mut next = 0;
        while next < headers.len() {
            match sendmmsg(&self.socket, &mut headers[next..], SendFlags::empty()) {
                Ok(sent) => next += sent.max(1),
                Err(Errno::INTR) => {}
                // The uplink is full. To the protocol this is loss like any other.
                Err(Errno::AGAIN) => return,
                // One peer without a route must not cost the others their datagrams.
                Err(_) => next += 1,
            }
        }
    }

    /// Returns how many datagrams there were.
    fn receive_batch(&mut self, deliver: &mut dyn FnMut(&[u8])) -> usize {
        let mut slices: Vec<_> = self.arrivals.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
        let socket = self.socket.as_raw_fd();
        match recvmmsg(socket, &mut self.arrival_headers, &mut slices, MsgFlags::MSG_DONTWAIT, None) {
            Ok(batch) => batch.map(|arrival| deliver(arrival.iovs().next().unwrap_or_default())).count(),
            Err(_) => 0,
        }
    }
}

impl Transport for Udp {
    fn send(&mut self, now: Time, to: NodeId, datagram: &[u8]) {
        let Some(&address) = self.peers.get(to.index()) else { return };
        let start = self.queued_bytes.len();
        self.queued_bytes.extend_from_slice(datagram);
        self.queue.push((address.into(), start..self.queued_bytes.len()));
        if self.queue.len() == BATCH {
            self.flush(now);
        }
    }

    fn set_directory(&mut self, directory: &Directory) {
        self.peers = directory.peers().iter().map(|peer| peer.record.udp).collect();
    }

    fn flush(&mut self, _: Time) {
        self.send_queue();
        self.queue.clear();
        self.queued_bytes.clear();
    }

    fn receive(&mut self, _: Time, deliver: &mut dyn FnMut(&[u8])) {
        for _ in 0..BATCHES_MAX {
            if self.receive_batch(deliver) < BATCH {
                return;
            }
        }
    }

    fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;

    #[test]
    fn batches_arrive_whole_past_a_peer_that_cannot_be_reached() {
        let any_port = "127.0.0.1:0".parse().unwrap();
        let mut receiver = Udp::bind(any_port, vec![]).unwrap();
        let other_family = "[::1]:9".parse().unwrap();
        let mut sender =
            Udp::bind(any_port, vec![other_family, receiver.socket.local_addr().unwrap()]).unwrap();

        let mut sent: Vec<Vec<u8>> = (0..2 * BATCH + 5).map(|i| vec![i as u8; i * 17]).collect();
        for datagram in &sent {
            sender.send(Time::ZERO, NodeId(0), datagram);
            sender.send(Time::ZERO, NodeId(1), datagram);
        }
        sender.flush(Time::ZERO);

        let mut received = Vec::new();
        let patience = Time::from_secs(60).try_into().unwrap();
        while received.len() < sent.len() {
            assert_eq!(poll(&mut [PollFd::new(&receiver.socket, PollFlags::IN)], Some(&patience)), Ok(1));
            receiver.receive(Time::ZERO, &mut |datagram| received.push(datagram.to_vec()));
        }
        sent.sort();
        received.sort();
        assert_eq!(received, sent);
    }
}
