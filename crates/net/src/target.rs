//! Whom a connection is for.

use std::net::IpAddr;
use std::time::Duration;

/// A server.
#[derive(Debug, Clone)]
pub struct Target {
    /// Its name or address, as a URL has it.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// Where to try if its name cannot be looked up, and never has been.
    pub likely_ip: Option<IpAddr>,
    /// Whether it speaks TLS.
    pub is_tls: bool,
    /// How long each of its addresses may take to accept a connection.
    pub patience: Duration,
}

impl Target {
    /// Without the brackets of an IPv6 address.
    pub(crate) fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }
}
