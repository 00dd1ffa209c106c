//! A whole valley in one folder, for trying Tidewatch on one machine. For a real one, see [`crate::install`].

use std::fs;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use tidewatch_proof::{NodeId, NodeSecret, Roster, SensorId, SensorSecret, Valley, secret_file};

use crate::{Config, Error, HTTP_DEFAULT, Result, install};

/// Below the ports that the kernel hands out, so that no outgoing connection takes one while a node is down.
/// Browsers refuse port 10080 and many below it, and a node serves a page.
const PORTS: Range<u16> = 10_081..32_000;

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
    ) -> Result<()> {
        let folder = self.node(id);
        let config = Config { roster: "../roster.toml".into(), ..Config::new(http) };
        fs::create_dir_all(&folder).map_err(Error::file(&folder))?;
        secret_file::create(&folder.join(&config.secret), &secret.seed()).map_err(Error::Named)?;
        config.save(&self.config(id))?;
        install::first_journal(roster, id, &self.data(id))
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
            self.write_node(&valley.roster, NodeId(id), secret, http)?;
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
    let start = last.map_or_else(|| rand::random_range(PORTS), |last| last + 1);
    let addresses: Vec<_> = (start..PORTS.end)
        .chain(PORTS.start..start)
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
