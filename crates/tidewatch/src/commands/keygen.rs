use std::fs::{self, DirBuilder};
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroU32;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use tidewatch_gauge::list::{Role, Station, plain_url};
use tidewatch_node::HTTP_DEFAULT;
use tidewatch_node::install::{PublicPart, node_seed_at, seed_at};
use tidewatch_proof::{
    ArchiveRecord, ArchiveSecret, HolderSecret, NodeRecord, NodeSecret, SensorRecord, SensorSecret,
    StatedKind, address, secret_file,
};

use super::roster::list;
use crate::output::{say, warn};

const NODE_CONFIG: &str = "node.toml";

/// Make this device's secret key, and print its public part for the roster
///
/// If the key file exists it is kept, and its public part is printed again.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    device: Device,
    /// How far down the river the device stands
    #[arg(long, global = true, default_value_t = 0.0, value_parser = parse_km)]
    km: f64,
}

#[derive(clap::Subcommand)]
enum Device {
    /// The keys of all the rows of a station list that belong to this machine
    ///
    /// It keeps them in this folder, as `node.key`, `holder.key` and `keys/NAME.key`. A node gets a `node.toml` too,
    /// unless it has one, or its row has a `url`.
    List {
        /// The list, as CSV
        list: PathBuf,
        /// This machine's name in the list's `machine` column. A node or person without one is its own machine
        /// [default: the gauges that have none]
        #[arg(long, value_name = "NAME")]
        machine: Option<String>,
    },
    /// A node's key
    Node {
        /// Where to keep the secret
        #[arg(long, default_value = "node.key", value_name = "FILE")]
        key: PathBuf,
        /// Where its peers will reach it, such as 10.0.0.7:7700. A host name is looked up now, once
        #[arg(long, value_name = "HOST:PORT", value_parser = look_up)]
        udp: Peer,
        /// Where clients will reach it [default: the same host, port 7700]
        #[arg(long, value_name = "URL", value_parser = parse_url)]
        http: Option<String>,
        /// What people call it. No other node may have this name
        #[arg(long, value_parser = parse_name)]
        name: Option<String>,
        /// The place whose links to the rest of the valley it shares with other nodes. Sites lie in the order of their --km
        #[arg(long, value_parser = parse_name)]
        site: Option<String>,
    },
    /// A sensor's key
    Sensor {
        /// Where to keep the secret
        #[arg(long, default_value = "sensor.key", value_name = "FILE")]
        key: PathBuf,
        /// What people call it. No other sensor may have this name
        #[arg(long, value_parser = parse_name)]
        name: String,
        /// Degrees north, in WGS 84
        #[arg(long, requires = "longitude", allow_negative_numbers = true)]
        latitude: Option<f64>,
        /// Degrees east
        #[arg(long, requires = "latitude", allow_negative_numbers = true)]
        longitude: Option<f64>,
        /// How many seconds apart its readings are expected. Without this, they are expected every 2 s
        #[arg(long)]
        period_s: Option<NonZeroU32>,
        /// All that it measures, such as level,rain,battery:3600. A number is that kind's own period in seconds
        #[arg(long, value_delimiter = ',')]
        kinds: Vec<StatedKind>,
        /// How many readings an hour it is entitled to [default: twenty times its rate, and at least 3600]
        #[arg(long)]
        allowance: Option<NonZeroU32>,
    },
    /// An officer's key, which signs that person's statements
    Officer {
        /// Where to keep the secret
        #[arg(long, default_value = "officer.key", value_name = "FILE")]
        key: PathBuf,
        /// The person's name. No other officer, and no sensor, may have it
        #[arg(long, value_parser = parse_name)]
        name: String,
    },
    /// An archive's key, with which it tells nodes what it holds
    Archive {
        /// Where to keep the secret
        #[arg(long, default_value = "archive.key", value_name = "FILE")]
        key: PathBuf,
        /// What people call it
        #[arg(long, value_parser = parse_name)]
        name: String,
        /// Where nodes will reach it
        #[arg(long, value_name = "URL", value_parser = parse_url)]
        http: String,
    },
    /// A key of the authority, which signs changes to the roster. Keep it off the network
    Holder {
        /// Where to keep the secret
        #[arg(long, default_value = "holder.key", value_name = "FILE")]
        key: PathBuf,
        /// Who holds it
        #[arg(long, value_parser = parse_name)]
        name: String,
    },
}

/// A host as it was given, and its address.
#[derive(Clone)]
struct Peer {
    host: String,
    address: SocketAddr,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let mut part = PublicPart::default();
        match self.device {
            Device::List { list, machine } => {
                let list = list::load(&list)?;
                let stations = list.of_machine(machine.as_deref()).map_err(anyhow::Error::msg)?;
                let kept = Vec::from_iter(stations.iter().map(|it| it.key_file()).filter(|it| it.exists()));
                kept.iter().try_for_each(|key| secret_file::read(key).map(drop))?;
                stations.iter().try_for_each(|station| add_station(station, &mut part))?;
                warn(format!("Keys made: {}. Keys kept: {}.", stations.len() - kept.len(), kept.len()));
            }
            Device::Archive { key, name, http } => part.archives.push(ArchiveRecord {
                name,
                key: ArchiveSecret::from_seed(seed_at(&key)?).public(),
                http,
            }),
            Device::Officer { key, name } => part
                .sensors
                .push(SensorRecord::of_officer(SensorSecret::from_seed(seed_at(&key)?).public(), name)),
            Device::Holder { key, name } => {
                part.holders.push(HolderSecret::from_seed(seed_at(&key)?).public(name))
            }
            Device::Sensor { key, name, latitude, longitude, period_s, kinds, allowance } => {
                let key = SensorSecret::from_seed(seed_at(&key)?).public();
                let mut record = SensorRecord {
                    latitude,
                    longitude,
                    period_s,
                    kinds,
                    ..SensorRecord::new(key, name, self.km)
                };
                record.allowance = Some(allowance.unwrap_or(record.allowance_for_periods()));
                record.check().map_err(anyhow::Error::msg)?;
                part.sensors.push(record);
            }
            Device::Node { key, udp, http, name, site } => {
                let default = || parse_url(&format!("http://{}:{}", udp.host, HTTP_DEFAULT.port()));
                let http = http.map_or_else(default, Ok).map_err(|why| anyhow!("give --http: {why}"))?;
                let keys = NodeSecret::from_seed(node_seed_at(&key)?).public();
                part.nodes.push(NodeRecord { name, keys, udp: udp.address, http, km: self.km, site });
            }
        }
        Ok(say(part.to_toml().trim_end())?)
    }
}

fn add_station(station: &Station, part: &mut PublicPart) -> anyhow::Result<()> {
    let (key, name) = (station.key_file(), station.name.clone());
    let folder = key.parent().expect("it is a file");
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .with_context(|| folder.display().to_string())?;
    match station.role {
        Role::Gauge | Role::Officer => {
            part.sensors.push(station.sensor(SensorSecret::from_seed(seed_at(&key)?).public()))
        }
        Role::Holder => part.holders.push(HolderSecret::from_seed(seed_at(&key)?).public(name)),
        Role::Node => {
            let udp = station.address.expect("a node's row has one");
            let keys = NodeSecret::from_seed(node_seed_at(&key)?).public();
            let mut node =
                NodeRecord { name: Some(name), keys, udp, http: plain_url(udp), km: 0.0, site: None };
            station.apply_to_node(&mut node);
            part.nodes.push(node);
            if station.url.is_none() && !Path::new(NODE_CONFIG).exists() {
                fs::write(NODE_CONFIG, format!("http = \"{udp}\"\n")).context(NODE_CONFIG)?;
            }
        }
    }
    Ok(())
}

/// The roster gets the address and not the name, so that nodes find each other when the name service is down.
fn look_up(text: &str) -> anyhow::Result<Peer> {
    let (host, _) = text.rsplit_once(':').context("give a host and a port, such as 10.0.0.7:7700")?;
    let found = text.to_socket_addrs()?;
    // Many systems give their own name a loopback address, which no peer can reach.
    let is_name = text.parse::<SocketAddr>().is_err() && host != "localhost";
    let address =
        found.filter(|address| !(is_name && address.ip().is_loopback())).min_by_key(SocketAddr::is_ipv6);
    let address =
        address.context("on this machine that name means loopback: give the address that peers use")?;
    address::check_udp(address).map_err(anyhow::Error::msg)?;
    Ok(Peer { host: host.into(), address })
}

fn parse_url(text: &str) -> Result<String, &'static str> {
    address::check_http(text).map(|()| text.into())
}

fn parse_name(text: &str) -> Result<String, &'static str> {
    SensorRecord::check_name(text).map(|()| text.into())
}

fn parse_km(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|km: &f64| km.is_finite()).ok_or("it must be a finite number")
}
