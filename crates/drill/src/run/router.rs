//! The [backhauls](Backhauls) of a drill on real processes.
//!
//! Each machine has a router, which is a thread of the drill. It takes its own nodes' datagrams through its copy of the links,
//! and shares those with the other machines' by [tallies](Tallies). It sends a datagram straight to its receiver as soon as it
//! knows when that will be through, so its own lateness comes out of the scenario's delay.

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

use super::machines::Machines;
use super::stamp::{Label, Leads, Stamp, machine_time_us};
use crate::network::{Backhauls, Network, Offered, Tallies};
use crate::plan::Faults;
use crate::record::Routing;
use crate::scenario::Scenario;

/// How long an idle router sleeps before it looks whether it should end.
const NAP: Duration = Duration::from_millis(100);
/// The directions in one datagram of a tally.
const TALLY_LENGTH_MAX: usize = 100;
/// Asked of the kernel, which grants it only to root.
const SOCKET_BUFFER_BYTES: usize = 32 << 20;
/// A router reads all that has come before it moves the links on, unless that takes longer than this.
const READING_MAX: Duration = Duration::from_millis(20);

/// A hold on this machine's router, which ends with it.
pub(super) struct Router {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    port: u16,
    overruns: u64,
}

struct Shared {
    links: Mutex<Links>,
    is_ending: AtomicBool,
}

struct Links {
    network: Network,
    backhauls: Backhauls<Cargo>,
    routing: Routing,
}

struct Cargo {
    from: NodeId,
    port: u16,
    arrival: Option<(SocketAddr, Duration)>,
    datagram: Box<[u8]>,
}

/// What the router's thread has to itself.
struct Relay {
    socket: Udp,
    leads: Leads,
    tallies: Tallies,
    /// The other machines' routers.
    others: Vec<SocketAddr>,
    machine: u16,
    sites: usize,
    /// How far the links have been moved on.
    moved_to: Duration,
    stamped: Vec<u8>,
}

impl Router {
    /// Starts this machine's router.
    pub(super) fn start(scenario: &Scenario, machines: &Machines) -> io::Result<Self> {
        let (machine, count, sites) = (machines.index(), machines.count(), scenario.network.sites);
        let (port, mut others) = (machines.router().port(), machines.routers().to_vec());
        others.remove(machine);
        let (address, backhauls) = (machines.listen_at(port), Backhauls::new(sites));
        let tallies = Tallies::new(&backhauls, (machine, count));
        let links = Links { network: Network::new(scenario), backhauls, routing: Routing::default() };
        let shared = Arc::new(Shared { links: Mutex::new(links), is_ending: AtomicBool::new(false) });
        let (bound, is_bound) = std::sync::mpsc::channel();
        let theirs = shared.clone();
        let thread =
            thread::Builder::new().name("router".into()).spawn(move || match Udp::bind(address) {
                Err(error) => _ = bound.send(Err(error)),
                Ok(socket) => {
                    _ = bound.send(Ok(()));
                    // A link does not wait for a processor. Where these are not granted, the report shows what that cost.
                    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
                    _ = rustix::net::sockopt::set_socket_recv_buffer_size_force(
                        socket.socket(),
                        SOCKET_BUFFER_BYTES,
                    );
                    let (leads, machine) = (Leads::new(count), machine as u16);
                    let (moved_to, stamped) = Default::default();
                    Relay { socket, leads, tallies, others, machine, sites, moved_to, stamped }.run(&theirs);
                }
            })?;
        is_bound.recv().map_err(io::Error::other)??;
        Ok(Self { shared, thread: Some(thread), port, overruns: 0 })
    }

    pub(super) fn set_faults(&self, faults: &Faults) {
        self.shared.links.lock().network.set_faults(faults);
    }

    /// What it offered the links since this was last asked, and what it added of its own.
    pub(super) fn take_counts(&mut self) -> (Vec<Offered>, Routing) {
        let sockets = std::fs::read_to_string("/proc/net/udp").unwrap_or_default();
        let total = socket_drops(&sockets, self.port).unwrap_or(self.overruns);
        let lost = total - std::mem::replace(&mut self.overruns, total);
        let mut links = self.shared.links.lock();
        (links.backhauls.take_offered(), Routing { lost, ..std::mem::take(&mut links.routing) })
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
                let links = &mut *shared.links.lock();
                let now = machine_time();
                while self.receive(links) && machine_time() < now + READING_MAX {}
                self.pass_on(links, now);
                self.tell(&links.backhauls, now);
                links
                    .backhauls
                    .deadline()
                    .into_iter()
                    .chain(self.tallies.deadline(&links.backhauls, now))
                    .min()
            };
            self.socket.flush(Time::ZERO);
            let wait = deadline.map_or(NAP, |at| at.saturating_sub(machine_time()).min(NAP));
            let socket = self.socket.socket();
            _ = poll(&mut [PollFd::new(&socket, PollFlags::IN)], wait.try_into().ok().as_ref());
        }
    }

    /// Returns whether anything had come.
    fn receive(&mut self, Links { backhauls, routing, .. }: &mut Links) -> bool {
        let mut has_read = false;
        self.socket.receive(Time::ZERO, &mut |sender, mut datagram| {
            has_read = true;
            let Ok((stamp, label)) = <(Stamp, Label)>::deserialize(&mut datagram) else { return };
            let Some(due_us) = self.leads.due_us(&stamp) else { return };
            let due = Duration::from_micros(due_us.try_into().unwrap_or(0));
            match label {
                Label::Tally(tally) => {
                    routing.tallies.add(machine_time().saturating_sub(due));
                    self.tallies.hear(backhauls, stamp.machine.into(), due, &tally);
                }
                Label::Cargo { way, .. }
                    if way.is_over() || usize::from(way.site.max(way.goal)) >= self.sites => {}
                Label::Cargo { way, arrival } => {
                    // If its sender was held up, those that overtook it must not pass for a queue.
                    let at = due.max(self.moved_to);
                    let rest =
                        |delay_us: u32| Duration::from_micros(delay_us.into()).saturating_sub(at - due);
                    let arrival = arrival.map(|(to, delay_us)| (to, rest(delay_us)));
                    let cargo =
                        Cargo { from: stamp.from, port: sender.port(), arrival, datagram: datagram.into() };
                    backhauls.enter(at, way, cargo);
                }
            }
        });
        has_read
    }

    fn pass_on(&mut self, Links { network, backhauls, routing }: &mut Links, now: Duration) {
        self.moved_to = now;
        backhauls.run_until(network, now, |through, Cargo { from, port, arrival, datagram }| {
            let Some((to, delay)) = arrival else { return };
            let (due, now) = (through + delay, machine_time());
            routing.datagrams.add(now.saturating_sub(due));
            let stamp = Stamp::new(from, self.machine, due.saturating_sub(now));
            Stamp { port: Some(port), ..stamp }.write(None, &datagram, &mut self.stamped);
            self.socket.send(Time::ZERO, from, to, &self.stamped);
        });
    }

    fn tell(&mut self, backhauls: &Backhauls<Cargo>, now: Duration) {
        for part in self.tallies.tell(backhauls, now).chunks(TALLY_LENGTH_MAX) {
            let stamp = Stamp::new(NodeId(0), self.machine, Duration::ZERO);
            stamp.write(Some(&Label::Tally(part.to_vec())), &[], &mut self.stamped);
            self.others
                .iter()
                .for_each(|&other| self.socket.send(Time::ZERO, NodeId(0), other, &self.stamped));
        }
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
