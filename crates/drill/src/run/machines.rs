//! Which machine runs which nodes, and at what addresses.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidewatch_proof::{NodeId, RosterFile, Valley};

use crate::scenario::Scenario;

/// A host's first port, unless its name carries another. It serves the bulletin and the router; the nodes take those after it, and then as many again for CoAP or newcomers.
const PORT_DEFAULT: u16 = 7800;

/// The machines of a drill, as one of them sees them. Each runs one stretch of the valley.
#[derive(Debug, Clone)]
pub struct Machines {
    /// Each machine's bulletin. Empty for a drill on one machine.
    hosts: Vec<SocketAddr>,
    index: usize,
    /// Each node's address, for UDP and HTTP both.
    addresses: Vec<SocketAddr>,
    /// Each node's address for CoAP. It listens there only if gauges have a radio link. Otherwise its successor may.
    coap: Arc<[SocketAddr]>,
    /// Each machine's router.
    routers: Vec<SocketAddr>,
}

impl Machines {
    /// This machine alone, on free loopback ports.
    pub fn alone(nodes: usize) -> Result<Self> {
        let mut addresses = tidewatch_node::free_addresses(2 * nodes + 1)?;
        let routers = addresses.split_off(2 * nodes);
        Ok(Self { hosts: Vec::new(), index: 0, coap: addresses.split_off(nodes).into(), addresses, routers })
    }

    /// The machine at `index` among `hosts`, each a `NAME` or `NAME:PORT`.
    pub fn among(hosts: &[String], index: usize, nodes: usize) -> Result<Self> {
        ensure!(index < hosts.len(), "there is no machine {index} among {} hosts: count from 0", hosts.len());
        ensure!(hosts.len() <= nodes, "{} hosts are too many for {nodes} nodes", hosts.len());
        let hosts = hosts.iter().map(|host| resolve(host)).collect::<Result<Vec<_>>>()?;
        let (mut addresses, mut coap) = (Vec::new(), Vec::new());
        for (machine, host) in hosts.iter().enumerate() {
            let count = share(machine, hosts.len(), nodes).len() as u16;
            for place in 1..=2 * count {
                let port =
                    host.port().checked_add(place).with_context(|| format!("too few ports follow {host}"))?;
                if place <= count { &mut addresses } else { &mut coap }
                    .push(SocketAddr::new(host.ip(), port));
            }
        }
        Ok(Self { routers: hosts.clone(), hosts, index, addresses, coap: coap.into() })
    }

    /// This machine's place in the list.
    pub fn index(&self) -> usize {
        self.index
    }

    /// How many machines there are.
    pub fn count(&self) -> usize {
        self.hosts.len().max(1)
    }

    /// The indices of this machine's nodes.
    pub fn here(&self) -> Range<usize> {
        share(self.index, self.count(), self.addresses.len())
    }

    /// This machine's nodes, cut into `count` stretches.
    pub(super) fn stretches(&self, count: usize) -> impl Iterator<Item = Range<usize>> {
        let Range { start, end } = self.here();
        (0..count)
            .map(move |part| share(part, count, end - start))
            .map(move |own| start + own.start..start + own.end)
    }

    /// The scenario's keys and roster, with these addresses.
    pub fn valley(&self, scenario: &Scenario) -> Result<Valley> {
        self.valley_with(scenario, |_| {})
    }

    /// The same, after `edit` has set its names and places.
    pub fn valley_with(&self, scenario: &Scenario, edit: impl FnOnce(&mut RosterFile)) -> Result<Valley> {
        Ok(scenario.valley(|file| {
            for (node, &address) in file.nodes.iter_mut().zip(&self.addresses) {
                (node.udp, node.http) = (address, format!("http://{address}"));
            }
            edit(file);
        })?)
    }

    /// The two addresses that a site's nodes take in turn.
    pub(crate) fn addresses(&self, site: NodeId) -> [SocketAddr; 2] {
        [self.addresses[site.index()], self.coap[site.index()]]
    }

    /// This machine's router.
    pub(super) fn router(&self) -> SocketAddr {
        self.routers[self.index]
    }

    /// Every machine's router.
    pub(super) fn routers(&self) -> &[SocketAddr] {
        &self.routers
    }

    pub(super) fn hosts(&self) -> &[SocketAddr] {
        &self.hosts
    }

    pub(super) fn listen_address(&self, node: NodeId) -> SocketAddr {
        self.listen_at(self.addresses[node.index()].port())
    }

    pub(super) fn coap_addresses(&self) -> Arc<[SocketAddr]> {
        self.coap.clone()
    }

    /// On every interface only if another machine must reach it: a machine's own name often means loopback to it.
    pub(crate) fn listen_at(&self, port: u16) -> SocketAddr {
        let is_local = self.hosts.iter().all(|host| host.ip().is_loopback());
        (if is_local { self.addresses[self.here().start].ip() } else { Ipv4Addr::UNSPECIFIED.into() }, port)
            .into()
    }
}

fn share(part: usize, parts: usize, nodes: usize) -> Range<usize> {
    part * nodes / parts..(part + 1) * nodes / parts
}

fn resolve(host: &str) -> Result<SocketAddr> {
    let found =
        if host.contains(':') { host.to_socket_addrs() } else { (host, PORT_DEFAULT).to_socket_addrs() };
    let mut found = found.with_context(|| format!("cannot find the host {host}"))?;
    found.find(SocketAddr::is_ipv4).with_context(|| format!("the host {host} has no IPv4 address"))
}
