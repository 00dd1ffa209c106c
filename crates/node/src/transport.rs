//! How datagrams come and go.
//!
//! Each is sent by itself. Segmentation offload (GSO) is cheaper, but the host's queues and filters then drop a whole run of
//! shards together, and parity helps only against losses that are apart.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use rustix::net::sockopt;
use tidewatch_proof::{Directory, NodeId};
use tidewatch_protocol::Time;
use tidewatch_protocol::mesh::FRAME_BYTES_MAX;

/// Longer datagrams are cut to this, and then fail their link tag. It is a little more than the
/// protocol sends, so that a transport built on [`Udp`] has room for a header.
const DATAGRAM_BYTES_MAX: usize = FRAME_BYTES_MAX + 80;
/// Datagrams read by one system call.
const BATCH: usize = 32;
/// Datagrams that wait for a flush.
const QUEUE_MAX: usize = 256;
/// Batches taken in before the protocol gets a turn, so that a flood cannot starve its timers.
const BATCHES_MAX: usize = 32;
/// Asked of the kernel, which cuts it to `net.core.rmem_max`: input piles up during a long step.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Carries whole datagrams, with no promise that they arrive. No method may block.
pub trait Transport {
    /// Queues a datagram of at least one byte for a peer, which is at this address.
    fn send(&mut self, now: Time, to: NodeId, address: SocketAddr, datagram: &[u8]);

    /// Numbers the peers as this directory does from now on.
    fn set_directory(&mut self, _directory: &Directory) {}

    /// Sends what is queued.
    fn flush(&mut self, now: Time);

    /// Hands over the datagrams that have arrived, or a bounded number of them, each with its source.
    fn receive(&mut self, now: Time, deliver: &mut dyn FnMut(SocketAddr, &[u8]));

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
    /// When a failure to send may next raise the question whether its address is gone.
    doubt_at: Time,
    queue: Vec<(SocketAddr, Range<usize>)>,
    queued_bytes: Vec<u8>,
    arrivals: Box<[[u8; DATAGRAM_BYTES_MAX]; BATCH]>,
    arrival_headers: MultiHeaders<SockaddrStorage>,
}

impl Udp {
    /// Listens at `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self {
            socket: open(address)?,
            doubt_at: Time::ZERO,
            queue: Vec::new(),
            queued_bytes: Vec::new(),
            arrivals: Box::new([[0; DATAGRAM_BYTES_MAX]; BATCH]),
            arrival_headers: MultiHeaders::preallocate(BATCH, None),
        })
    }

    /// Listens at all of the machine's addresses, if it no longer has the one that the socket is bound to.
    fn outlive_address(&mut self) -> io::Result<()> {
        let own = self.socket.local_addr()?;
        if UdpSocket::bind((own.ip(), 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
        {
            let any = any_like(own);
            // The first frees the port, and serves in its place if another program then takes that.
            self.socket = open((any, 0).into())?;
            self.socket = open((any, own.port()).into())?;
        }
        Ok(())
    }

    /// Returns whether every datagram had a route.
    fn send_queue(&mut self) -> bool {
        let mut were_routed = true;
        for (to, range) in &self.queue {
            match self.socket.send_to(&self.queued_bytes[range.clone()], to) {
                Ok(_) => {}
                // The uplink is full. To the protocol this is loss like any other.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                // One peer without a route must not cost the others their datagrams.
                Err(_) => were_routed = false,
            }
        }
        were_routed
    }

    /// Returns how many datagrams there were.
    fn receive_batch(&mut self, deliver: &mut dyn FnMut(SocketAddr, &[u8])) -> usize {
        let mut slices = self.arrivals.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let socket = self.socket.as_raw_fd();
        let batch = recvmmsg(socket, &mut self.arrival_headers, &mut slices, MsgFlags::MSG_DONTWAIT, None);
        let mut count = 0;
        for arrival in batch.into_iter().flatten() {
            count += 1;
            if let Some(source) = arrival.address.as_ref().and_then(to_address) {
                deliver(source, arrival.iovs().next().unwrap_or_default());
            }
        }
        count
    }
}

fn open(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}

fn to_address(raw: &SockaddrStorage) -> Option<SocketAddr> {
    raw.as_sockaddr_in().map(|&it| it.into()).or_else(|| raw.as_sockaddr_in6().map(|&it| it.into()))
}

impl Transport for Udp {
    fn send(&mut self, now: Time, _: NodeId, address: SocketAddr, datagram: &[u8]) {
        let start = self.queued_bytes.len();
        self.queued_bytes.extend_from_slice(datagram);
        self.queue.push((address, start..self.queued_bytes.len()));
        if self.queue.len() == QUEUE_MAX {
            self.flush(now);
        }
    }

    fn flush(&mut self, now: Time) {
        if !self.send_queue() && self.doubt_at <= now {
            self.doubt_at = now + Time::from_secs(1);
            // The next failure to send tries again.
            _ = self.outlive_address();
        }
        self.queue.clear();
        self.queued_bytes.clear();
    }

    fn receive(&mut self, _: Time, deliver: &mut dyn FnMut(SocketAddr, &[u8])) {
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

/// What stands for all of a machine's addresses of the same family.
pub(crate) fn any_like(address: SocketAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;

    #[test]
    fn batches_arrive_whole_past_a_peer_that_cannot_be_reached() {
        let any_port = "127.0.0.1:0".parse().unwrap();
        let mut receiver = Udp::bind(any_port).unwrap();
        let other_family = "[::1]:9".parse().unwrap();
        let mut sender = Udp::bind(any_port).unwrap();

        let mut sent: Vec<Vec<u8>> = (0..2 * BATCH + 5).map(|i| vec![i as u8; 1 + i * 17]).collect();
        sent.extend((0..2 * BATCH + 5).map(|i| vec![i as u8; 100]));
        for datagram in &sent {
            sender.send(Time::ZERO, NodeId(0), other_family, datagram);
            sender.send(Time::ZERO, NodeId(1), receiver.socket.local_addr().unwrap(), datagram);
        }
        sender.flush(Time::ZERO);

        let mut received = Vec::new();
        let patience = Time::from_secs(60).try_into().unwrap();
        while received.len() < sent.len() {
            assert_eq!(poll(&mut [PollFd::new(&receiver.socket, PollFlags::IN)], Some(&patience)), Ok(1));
            receiver.receive(Time::ZERO, &mut |source, datagram| {
                assert_eq!(source, sender.socket.local_addr().unwrap());
                received.push(datagram.to_vec());
            });
        }
        sent.sort();
        received.sort();
        assert_eq!(received, sent);
    }

    /// With GRO, a socket gets what the host's queues and filters see.
    #[test]
    fn the_host_sees_each_datagram_of_a_run_apart() {
        use nix::sys::socket::{setsockopt, sockopt::UdpGroSegment};
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        // A kernel that lacks the option never joins datagrams for a socket.
        _ = setsockopt(&receiver, UdpGroSegment, &true);
        receiver.set_read_timeout(Some(Time::from_secs(60))).unwrap();
        let mut sender = Udp::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        (0..32).for_each(|_| sender.send(Time::ZERO, NodeId(0), receiver.local_addr().unwrap(), &[0; 1000]));
        sender.flush(Time::ZERO);
        assert_eq!(receiver.recv(&mut [0; 2000]).unwrap(), 1000);
    }

    #[test]
    fn a_socket_whose_address_is_gone_sends_from_another() {
        use rustix::net::{AddressFamily, SocketType, bind, socket};
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut sender = Udp::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        sender.socket = socket(AddressFamily::INET, SocketType::DGRAM, None).unwrap().into();
        sockopt::set_ip_freebind(&sender.socket, true).unwrap();
        bind(&sender.socket, &SocketAddr::from(([203, 0, 113, 77], 0))).unwrap();
        for _ in 0..2 {
            sender.send(Time::ZERO, NodeId(0), receiver.local_addr().unwrap(), b"tide");
            sender.flush(Time::ZERO);
        }
        receiver.set_read_timeout(Some(Time::from_secs(60))).unwrap();
        assert!(receiver.recv_from(&mut [0; 4]).unwrap().1.ip().is_loopback());
    }
}
