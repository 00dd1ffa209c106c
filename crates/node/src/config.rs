//! A node's config file.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_proof::redact;

use crate::{Error, Result};

/// Where the API listens unless told otherwise: on loopback, for this machine alone.
pub const HTTP_DEFAULT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7700));

/// What is particular to one node. All that the nodes must agree on is in the roster.
///
/// Every key may be left out, and an unknown key is an error. In the file, paths start from its folder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The valley's roster.
    pub roster: PathBuf,
    /// The node's secret key, which also says which of the roster's nodes this is.
    pub secret: PathBuf,
    /// The folder of its journal and log.
    pub data: PathBuf,
    /// Where the API listens.
    pub http: SocketAddr,
    /// Where to listen for gauges that speak CoAP, if at all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coap: Option<SocketAddr>,
    /// Where to listen for peers, if not at the roster's address for this node, as behind a NAT.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub udp: Option<SocketAddr>,
    /// The operator's order to treat a lost journal as sound, at the risk of a fork.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub trust_lost_journal: bool,
    /// What clients may take.
    pub limits: Limits,
}

/// What HTTP clients may take of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections. To let in one more, the node closes one of the address that has most.
    pub connections: NonZeroU32,
    /// A connection is closed once it has taken no byte of an answer for this long.
    pub idle_s: NonZeroU32,
    /// Memory that the whole node may have allocated. Past it, connections are closed until there is room.
    pub memory_mb: NonZeroU32,
}

impl Config {
    /// The defaults, with the API at `http`.
    pub fn new(http: SocketAddr) -> Self {
        Self { http, ..Self::default() }
    }

    /// Reads a config file, and makes its paths start from the working folder.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        let mut config: Self = redact::from_toml(&text).map_err(Error::file(path))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        for path in [&mut config.roster, &mut config.secret, &mut config.data] {
            *path = folder.join(&*path);
        }
        Ok(config)
    }

    /// Writes a config file, with its paths as they are.
    pub fn save(&self, path: &Path) -> Result<()> {
        let text = toml::to_string(self).map_err(Error::file(path))?;
        std::fs::write(path, text).map_err(Error::file(path))
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            roster: "roster.toml".into(),
            secret: "node.key".into(),
            data: "data".into(),
            http: HTTP_DEFAULT,
            coap: None,
            udp: None,
            trust_lost_journal: false,
            limits: Limits::default(),
        }
    }
}

impl Limits {
    pub(crate) fn idle(&self) -> Duration {
        Duration::from_secs(self.idle_s.get().into())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        (self.memory_mb.get() as usize).saturating_mul(1 << 20)
    }
}

impl Default for Limits {
    fn default() -> Self {
        let positive = |value| NonZeroU32::new(value).unwrap_or(NonZeroU32::MIN);
        Self { connections: positive(2048), idle_s: positive(40), memory_mb: positive(80) }
    }
}
