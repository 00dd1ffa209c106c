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
    /// A file of the tokens that let a client read the API. With neither this nor [`Tls::client_ca`], anyone may.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<PathBuf>,
    /// The API's TLS, if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<Tls>,
    /// A listener that takes the page, the status, the metrics and the probes away from the API's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operators: Option<Operators>,
    /// The gates' rules file, for the page's alerts and warning levels, and for the river's metrics.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rules: Option<PathBuf>,
    /// What clients may take.
    pub limits: Limits,
}

/// The keys that earlier releases had, and what takes the place of each.
const RETIRED: &[(&str, &str)] = &[
    ("trust_lost_journal", "If too many journals are lost, restore the valley as docs/restoring.md says"),
    ("lost_archives", "A node now catches up from one archive by itself"),
];

/// A listener's TLS. The files are PEM, and are read again when they change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The node's certificate, and then any intermediates.
    pub cert: PathBuf,
    /// That certificate's key.
    pub key: PathBuf,
    /// The CAs whose certificates let a client read.
    pub client_ca: Option<PathBuf>,
    /// Those CAs' lists of revoked certificates.
    pub client_crl: Option<PathBuf>,
    /// Serves plain HTTP at the same port too, so that no client is cut off while a valley moves to TLS. It is off
    /// since it hides a client that has not moved. See `journal/decisions/tls.md`.
    #[serde(default)]
    pub allow_plain: bool,
}

/// The operators' listener. Its keys mean what they do for the API's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operators {
    /// Where it listens.
    pub http: SocketAddr,
    /// A file of the tokens that it takes.
    pub tokens: Option<PathBuf>,
    /// Its TLS.
    pub tls: Option<Tls>,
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
        let keys: toml::Table = redact::from_toml(&text).map_err(Error::file(path))?;
        if let Some((key, cure)) = RETIRED.iter().find(|(key, _)| keys.contains_key(*key)) {
            return Err(Error::file(path)(format!(
                "`{key}` is no longer a setting: remove that line. {cure}"
            )));
        }
        let mut config: Self = redact::from_toml(&text).map_err(Error::file(path))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        for path in config.paths() {
            *path = folder.join(&*path);
        }
        config.check().map_err(Error::file(path))?;
        Ok(config)
    }

    fn paths(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.roster, &mut self.secret, &mut self.data];
        paths.extend(&mut self.rules);
        let operators = self.operators.as_mut().map(|it| (&mut it.tokens, &mut it.tls));
        for (tokens, tls) in operators.into_iter().chain([(&mut self.tokens, &mut self.tls)]) {
            paths.extend(tokens);
            if let Some(Tls { cert, key, client_ca, client_crl, .. }) = tls {
                paths.extend([cert, key].into_iter().chain(client_ca).chain(client_crl));
            }
        }
        paths
    }

    /// Refuses keys that together would protect less than they seem to.
    fn check(&self) -> std::result::Result<(), &'static str> {
        let mut all = self.tls.iter().chain(self.operators.iter().flat_map(|it| &it.tls));
        if all.any(|tls| tls.client_crl.is_some() && tls.client_ca.is_none()) {
            return Err("`client_crl` needs `client_ca`");
        }
        let is_restricted = |tokens: &Option<PathBuf>, tls: &Option<Tls>| {
            tokens.is_some() || tls.as_ref().is_some_and(|tls| tls.client_ca.is_some())
        };
        let is_open = |it: &Operators| !it.http.ip().is_loopback() && !is_restricted(&it.tokens, &it.tls);
        if is_restricted(&self.tokens, &self.tls) && self.operators.as_ref().is_some_and(is_open) {
            return Err("anyone could read the log at `operators.http`: keep that on loopback, or set \
                        `operators.tokens` or `operators.tls.client_ca`");
        }
        Ok(())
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
            tokens: None,
            tls: None,
            operators: None,
            rules: None,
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

    /// Says so if a roster of so many sensors does not fit. Most of what they take is beyond the reach of the limit.
    pub(crate) fn alarm(&self, sensors: usize) -> Option<String> {
        const SENSORS_PER_MB: usize = 125;
        let needed_mb = sensors.div_ceil(SENSORS_PER_MB);
        (needed_mb > self.memory_mb.get() as usize).then(|| {
            format!(
                "The roster's {sensors} sensors are too many for this node's memory, so it may turn clients away: set \
                 `limits.memory_mb` to {needed_mb}, and give the node twice as much."
            )
        })
    }
}

impl Default for Limits {
    fn default() -> Self {
        let positive = |value| NonZeroU32::new(value).unwrap_or(NonZeroU32::MIN);
        Self { connections: positive(2048), idle_s: positive(40), memory_mb: positive(80) }
    }
}

#[test]
fn a_roster_that_is_too_large_is_told_of_with_a_limit_that_would_do() {
    let (usual, raised) =
        (Limits::default(), Limits { memory_mb: 320.try_into().unwrap(), ..Limits::default() });
    assert_eq!([usual.alarm(10_000), raised.alarm(40_000)], [None, None]);
    assert!(usual.alarm(40_000).is_some_and(|it| it.contains("`limits.memory_mb` to 320")));
}
