//! A whole valley in one folder, for trying Tidewatch on one machine. For a real one, see [`crate::install`].

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use tidewatch_proof::{NodeId, NodeSecret, Roster, SensorId, SensorSecret, Valley, secret_file};

use crate::{Config, Error, HTTP_DEFAULT, Result, install};

/// Browsers refuse port 10080 and many below it, and a node serves a page.
const PORTS: RangeInclusive<u16> = 10_081..=u16::MAX;

/// Where Linux says which ports it gives to outgoing connections, and what to assume on other systems.
const EPHEMERAL_PORTS_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const EPHEMERAL_PORTS_DEFAULT: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Where a valley's files are.
#[derive(Debug, Clone)]
pub struct Layout {
    folder: PathBuf,
}

impl Layout {
    /// The valley in `folder`, which need not exist yet.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into() }
    }

    /// The roster.
    pub fn roster(&self) -> PathBuf {
        self.folder.join("roster.toml")
    }

    /// A node's folder.
    pub fn node(&self, id: NodeId) -> PathBuf {
        self.folder.join(format!("node-{id}"))
    }

    /// A node's config.
    pub fn config(&self, id: NodeId) -> PathBuf {
        self.node(id).join("node.toml")
    }

    /// A node's journal and log.
    pub fn data(&self, id: NodeId) -> PathBuf {
        self.node(id).join(Config::default().data)
    }

    /// A sensor's secret.
    pub fn sensor_secret(&self, id: SensorId) -> PathBuf {
        self.sensors().join(format!("{id}.key"))
    }

    /// The secret of one of the authority's holders.
    pub fn holder_secret(&self, place: usize) -> PathBuf {
        self.folder.join(format!("holder-{place}.key"))
    }

    /// Writes the roster.
    pub fn write_roster(&self, roster: &Roster) -> Result<()> {
        fs::create_dir_all(&self.folder).map_err(Error::file(&self.folder))?;
        install::write_roster(roster, &self.roster())
    }

    /// Writes a node's config and secret, and gives it its first journal.
    pub fn write_node(
        &self,
        roster: &Roster,
        id: NodeId,
        secret: &NodeSecret,
        http: SocketAddr,
        coap: Option<SocketAddr>,
    ) -> Result<()> {
        let folder = self.node(id);
        let udp = roster.find_node(&secret.public()).is_none().then_some(http);
        let config = Config { roster: "../roster.toml".into(), coap, udp, ..Config::new(http) };
        fs::create_dir_all(&folder).map_err(Error::file(&folder))?;
        secret_file::create(&folder.join(&config.secret), &secret.seed()).map_err(Error::Named)?;
        crate::stamps::mark_new_key(&folder.join(&config.secret)).map_err(Error::file(&folder))?;
        config.save(&self.config(id))?;
        install::first_journal(roster, &secret.public(), &self.data(id))
    }

    /// Writes a sensor's secret.
    pub fn write_sensor(&self, id: SensorId, secret: &SensorSecret) -> Result<()> {
        fs::create_dir_all(self.sensors()).map_err(Error::file(&self.sensors()))?;
        secret_file::create(&self.sensor_secret(id), &secret.seed()).map(drop).map_err(Error::Named)
    }

    /// Writes everything. Each node's API listens where the roster says, if that is a plain address.
    pub fn write_valley(&self, valley: &Valley) -> Result<()> {
        self.write_roster(&valley.roster)?;
        for ((secret, record), id) in valley.nodes.iter().zip(valley.roster.nodes()).zip(0..) {
            let http = record.http.trim_start_matches("http://").parse().unwrap_or(HTTP_DEFAULT);
            self.write_node(&valley.roster, NodeId(id), secret, http, None)?;
        }
        for (place, secret) in valley.holders.iter().enumerate() {
            secret_file::create(&self.holder_secret(place), &secret.seed()).map_err(Error::Named)?;
        }
        valley.sensors.iter().zip(0..).try_for_each(|(secret, id)| self.write_sensor(SensorId(id), secret))
    }

    fn sensors(&self) -> PathBuf {
        self.folder.join("sensors")
    }
}

/// Loopback addresses that are free just now, for both UDP and TCP.
pub fn free_addresses(count: usize) -> io::Result<Vec<SocketAddr>> {
    // A port that was given out is still free until its node binds it. So each call goes on from where
    // the last one ended, and each process starts at random.
    static LAST: Mutex<Option<u16>> = Mutex::new(None);
    let mut last = LAST.lock().unwrap_or_else(PoisonError::into_inner);
    let ephemeral = fs::read_to_string(EPHEMERAL_PORTS_FILE).ok().and_then(|text| parse_ports(&text));
    let addresses: Vec<_> = ports_to_try(ephemeral.unwrap_or(EPHEMERAL_PORTS_DEFAULT), *last)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok())
        .take(count)
        .collect();
    if addresses.len() < count {
        return Err(io::Error::new(io::ErrorKind::AddrInUse, format!("there are not {count} free ports")));
    }
    *last = addresses.last().map(SocketAddr::port);
    Ok(addresses)
}

/// An outgoing connection may take an ephemeral port while its node is down, so those are the last resort.
fn ports_to_try(ephemeral: RangeInclusive<u16>, last: Option<u16>) -> impl Iterator<Item = u16> {
    let (risky, safe): (Vec<_>, Vec<_>) = PORTS.partition(|port| ephemeral.contains(port));
    [safe, risky].into_iter().flat_map(move |mut ports| {
        let after = |last| ports.partition_point(|&port| port <= last);
        let start = last.map_or_else(|| rand::random_range(0..=ports.len()), after);
        ports.rotate_left(start);
        ports
    })
}

fn parse_ports(text: &str) -> Option<RangeInclusive<u16>> {
    let (first, last) = text.trim().split_once(char::is_whitespace)?;
    Some(first.parse().ok()?..=last.trim().parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ephemeral_ports_are_tried_only_after_all_others() {
        let ephemeral = parse_ports("16384\t60999\n").unwrap();
        let ports: Vec<_> = ports_to_try(ephemeral.clone(), Some(16_382)).collect();
        assert_eq!(ports[..2], [16_383, 61_000]);
        assert!(ports.is_sorted_by_key(|port| ephemeral.contains(port)));
        assert_eq!(ports_to_try(1024..=65_535, None).count(), PORTS.count());
    }
}
