//! The addresses that a roster may give a node. Every command that takes one checks it here, so that none
//! accepts what another cannot use.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use http::Uri;

use crate::redact;

const FORM: &str = "it must look like http://host:7700 or https://host:7700";

/// Checks an address at which peers are to reach a node.
pub fn check_udp(address: SocketAddr) -> Result<(), &'static str> {
    check_ip(address.ip())?;
    check_port(Some(address.port()))
}

/// Checks a URL at which clients are to reach a node. It may have a path, for a node behind a proxy.
pub fn check_http(url: &str) -> Result<(), &'static str> {
    let has_scheme = url.starts_with("http://") || url.starts_with("https://");
    let uri: Uri = url.parse().ok().filter(|_| has_scheme).ok_or(FORM)?;
    let authority = uri.authority().filter(|authority| !authority.host().is_empty()).ok_or(FORM)?;
    if authority.as_str().contains('@') {
        return Err("a roster is public, so it cannot hold a user or a password");
    }
    if redact::holds_seed(authority.host()) {
        return Err("its host looks like a secret key");
    }
    if url.contains(['?', '#']) {
        return Err("it cannot have a query or a fragment");
    }
    if authority.as_str() != authority.host() {
        check_port(authority.port_u16())?;
    }
    authority.host().trim_matches(['[', ']']).parse().map_or(Ok(()), check_ip)
}

fn check_ip(ip: IpAddr) -> Result<(), &'static str> {
    let ip = ip.to_canonical();
    if ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST {
        return Err("it must name one machine, as others reach it; the node's config says where it listens");
    }
    Ok(())
}

fn check_port(port: Option<u16>) -> Result<(), &'static str> {
    port.filter(|&port| port != 0).map(drop).ok_or("its port must be from 1 to 65535")
}
