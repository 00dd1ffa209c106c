//! The [backhauls](Backhauls) of a drill on real processes.
//!
//! Their queues are shared by all nodes, so a datagram for another site goes through a router, which is a thread of the drill.
//! Each machine's router owns the links that leave the sites which begin on that machine. It passes a datagram on as soon as
//! it knows when that will be through, so the real trips take nothing from the scenario's delays.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use tidewatch_node::{Transport, Udp};
use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;

use super::stamp::{Label, Leads, Stamp, machine_time_us};
use crate::network::{Backhauls, Network, Offered};
use crate::plan::Faults;
use crate::scenario::Scenario;

/// How long an idle router sleeps before it looks whether it should end.
const NAP: Duration = Duration::from_millis(100);

/// A hold on this machine's router, which ends with it.
pub(super) struct Router {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    port: u16,
    overruns: u64,
}

struct Shared {
    links: Mutex<(Network, Backhauls<Cargo>)>,
    is_ending: AtomicBool,
}

struct Cargo {
    from: NodeId,
    source: SocketAddr,
    arrival: Option<(SocketAddr, u32)>,
    datagram: Box<[u8]>,
}

/// What the router's thread has to itself.
struct Relay {
    socket: Udp,
    leads: Leads,
    /// The address of each site's router, and this one's.
    routers: Vec<SocketAddr>,
    address: SocketAddr,
    machine: u16,
}

impl Router {
    /// Starts the router of the machine at this place among so many. The others know it as `address`.
    pub(super) fn start(
        scenario: &Scenario,
        (machine, machines): (usize, usize),
        [address, listen_at]: [SocketAddr; 2],
        routers: Vec<SocketAddr>,
    ) -> io::Result<Self> {
        let links = Mutex::new((Network::new(scenario), Backhauls::new(routers.len())));
        let shared = Arc::new(Shared { links, is_ending: AtomicBool::new(false) });
        let (bound, is_bound) = std::sync::mpsc::channel();
        let theirs = shared.clone();
        let thread =
            thread::Builder::new().name("router".into()).spawn(move || match Udp::bind(listen_at) {
                Err(error) => _ = bound.send(Err(error)),
                Ok(socket) => {
                    _ = bound.send(Ok(()));
                    Relay { socket, leads: Leads::new(machines), routers, address, machine: machine as u16 }
                        .run(&theirs);
                }
            })?;
        is_bound.recv().map_err(io::Error::other)??;
        Ok(Self { shared, thread: Some(thread), port: listen_at.port(), overruns: 0 })
    }

    pub(super) fn set_faults(&self, faults: &Faults) {
        self.shared.links.lock().0.set_faults(faults);
    }

    /// What its links were offered since this was last asked, and how many datagrams it lost by being too slow.
    pub(super) fn take_counts(&mut self) -> (Vec<Offered>, u64) {
        let sockets = std::fs::read_to_string("/proc/net/udp").unwrap_or_default();
        let total = socket_drops(&sockets, self.port).unwrap_or(self.overruns);
        (self.shared.links.lock().1.take_offered(), total - std::mem::replace(&mut self.overruns, total))
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        self.shared.is_ending.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

impl Relay {
    fn run(mut self, shared: &Shared) {
        while !shared.is_ending.load(Relaxed) {
            let deadline = {
                let (network, backhauls) = &mut *shared.links.lock();
                let now = machine_time();
                self.receive(backhauls);
                self.pass_on(network, backhauls, now);
                backhauls.deadline()
            };
            self.socket.flush(Time::ZERO);
            let wait = deadline.map_or(NAP, |at| at.saturating_sub(machine_time()).min(NAP));
            let socket = self.socket.socket();
            _ = poll(&mut [PollFd::new(&socket, PollFlags::IN)], wait.try_into().ok().as_ref());
        }
    }

    fn receive(&mut self, backhauls: &mut Backhauls<Cargo>) {
        self.socket.receive(Time::ZERO, &mut |sender, mut datagram| {
            let Ok((stamp, Label { way, arrival })) = <(Stamp, Label)>::deserialize(&mut datagram) else {
                return;
            };
            let Some(due_us) = self.leads.due_us(&stamp) else { return };
            if !way.is_over() && usize::from(way.site.max(way.goal)) < self.routers.len() {
                let source = stamp.source.unwrap_or(sender);
                let cargo = Cargo { from: stamp.from, source, arrival, datagram: datagram.into() };
                backhauls.enter(Duration::from_micros(due_us.try_into().unwrap_or(0)), way, cargo);
            }
        });
    }

    fn pass_on(&mut self, network: &Network, backhauls: &mut Backhauls<Cargo>, now: Duration) {
        let (is_here, mut stamped) = (|site| self.routers[usize::from(site)] == self.address, Vec::new());
        backhauls.run_until(
            network,
            now,
            is_here,
            |through, way, Cargo { from, source, arrival, datagram }| {
                let (to, due, label) = match (way.is_over(), arrival) {
                    (true, None) => return,
                    (true, Some((to, delay_us))) => {
                        (to, through + Duration::from_micros(delay_us.into()), None)
                    }
                    (false, _) => {
                        (self.routers[usize::from(way.site)], through, Some(Label { way, arrival }))
                    }
                };
                let stamp = Stamp::new(from, self.machine, due.saturating_sub(machine_time()));
                Stamp { source: Some(source), ..stamp }.write(label.as_ref(), &datagram, &mut stamped);
                self.socket.send(Time::ZERO, from, to, &stamped);
            },
        );
    }
}

fn machine_time() -> Duration {
    Duration::from_micros(machine_time_us().unsigned_abs())
}

/// The kernel lists a socket's address second, and its drops last.
fn socket_drops(sockets: &str, port: u16) -> Option<u64> {
    let is_ours =
        |line: &&str| line.split_whitespace().nth(1).is_some_and(|it| it.ends_with(&format!(":{port:04X}")));
    sockets.lines().find(is_ours)?.split_whitespace().last()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_overflows_a_socket_is_counted() {
        let [receiver, sender] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = receiver.local_addr().unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&receiver, 4096).unwrap();
        let drops = || socket_drops(&std::fs::read_to_string("/proc/net/udp").unwrap(), address.port());
        assert_eq!(drops(), Some(0));
        (0..100).for_each(|_| _ = sender.send_to(&[0; 1000], address).unwrap());
        assert!(drops() > Some(80), "{:?}", drops());
    }
}
