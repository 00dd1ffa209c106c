//! What the server and the handlers know of the client on one connection.
//!
//! Most clients do not log in, but a gauge shows what it is with every reading. A sensor *vouches* for the connection that
//! brought its newest entry, if that entry had a true signature and was not in the log, from where anyone could copy it.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, PoisonError};

use tidewatch_proof::{Entry, SensorId};
use tokio::sync::Semaphore;

use crate::heap::Account;

/// One address's reads that are with the disk's threads, or done and not yet taken. So addresses take turns there.
const DISK_READS_MAX: usize = 4;

tokio::task_local! {
    /// The client whose connection is being served.
    pub(crate) static CLIENT: Arc<Client>;
}

pub(crate) type ConnectionId = u64;

/// What the metrics tell of the server.
#[derive(Default)]
pub(crate) struct Counts {
    pub(crate) connections: AtomicU64,
    pub(crate) evicted: AtomicU64,
}

pub(crate) struct Client {
    pub(crate) address: IpAddr,
    pub(crate) disk: DiskShare,
    pub(crate) memory: Account,
    /// Whether it has read with a good token or certificate.
    pub(crate) has_login: AtomicBool,
    /// The sensors of new entries, until the server collects them.
    vouchers: Mutex<Vec<SensorId>>,
}

/// The permits to read the disk, which all connections from one address share.
#[derive(Clone)]
pub(crate) struct DiskShare {
    pub(crate) reads: Arc<Semaphore>,
    /// Held by the one search of history that may wait for its turn.
    pub(crate) search: Arc<tokio::sync::Mutex<()>>,
}

/// The address under which a peer is counted. One IPv6 host can use a whole /64.
pub(crate) fn address_of(peer: IpAddr) -> IpAddr {
    match peer.to_canonical() {
        IpAddr::V6(peer) => Ipv6Addr::from_bits(peer.to_bits() >> 64 << 64).into(),
        v4 @ IpAddr::V4(_) => v4,
    }
}

impl Client {
    pub(crate) fn new(address: IpAddr, disk: DiskShare) -> Self {
        Self {
            address,
            disk,
            memory: Account::default(),
            has_login: false.into(),
            vouchers: Mutex::default(),
        }
    }

    /// What was allocated while this client was served, and has not been freed.
    pub(crate) fn held_bytes(&self) -> usize {
        self.memory.bytes()
    }

    /// Notes an entry that has a true signature, is not in the log, and is about to go to the protocol's thread.
    pub(crate) fn note_new_entry(&self, entry: &Entry) {
        self.vouchers.lock().unwrap_or_else(PoisonError::into_inner).push(entry.sensor());
    }

    pub(crate) fn take_vouchers(&self) -> Vec<SensorId> {
        std::mem::take(&mut self.vouchers.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Default for DiskShare {
    fn default() -> Self {
        Self { reads: Arc::new(Semaphore::new(DISK_READS_MAX)), search: Arc::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_host_is_one_address_and_mapped_ipv4_hosts_are_not() {
        let of = |peer: &str| address_of(peer.parse().unwrap());
        assert_eq!(of("2001:db8::1"), of("2001:db8::ffff:2"));
        assert_ne!(of("2001:db8::1"), of("2001:db8:0:1::1"));
        assert_ne!(of("::ffff:192.0.2.1"), of("::ffff:192.0.2.2"));
    }
}
