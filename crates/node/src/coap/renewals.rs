//! New Echo values for a gauge whose tag has spent its allowance.
//!
//! Whoever overhears a tag can repeat it from the gauge's address. But only the gauge can be the first to show one. So such
//! a port gets another Echo value each time that it has shown the tag of the last, and the last of its savings
//! are kept for those first requests.

use std::collections::HashMap;
use std::net::SocketAddr;

use tidewatch_proof::SensorId;

/// Which of a port's Echo values is meant. It is 0 for the one that every port has.
pub(super) type Serial = u64;

/// How a sender has shown that it is a sensor's gauge. Each way has its own earnings, so that whoever passes by one takes
/// nothing from the other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Pass {
    Known(SensorId),
    /// With the place of the node that its tag was made for.
    Tagged(SensorId, u8),
}

#[derive(Default)]
pub(super) struct Renewals {
    /// Each pass has one port at a time, which bounds their number.
    ports: HashMap<Pass, SocketAddr>,
    /// For each of them, the value whose tag has yet to be shown, and the one before.
    serials: HashMap<SocketAddr, [Serial; 2]>,
    last: Serial,
}

impl Renewals {
    pub(super) fn begin(&mut self, pass: Pass, peer: SocketAddr) {
        if let Some(earlier) = self.ports.insert(pass, peer).filter(|&earlier| earlier != peer) {
            self.serials.remove(&earlier);
        }
        if !self.serials.contains_key(&peer) {
            self.renew(peer);
        }
    }

    /// The value to give out.
    pub(super) fn newest(&self, peer: SocketAddr) -> Serial {
        self.serials.get(&peer).map_or(0, |it| it[0])
    }

    /// The values that prove this port.
    pub(super) fn valid(&self, peer: SocketAddr) -> impl Iterator<Item = Serial> + use<> {
        [0].into_iter().chain(self.serials.get(&peer).copied().into_iter().flatten())
    }

    /// Notes that a value's tag has been shown. Returns whether it is a renewed one, and was never shown before.
    pub(super) fn spend(&mut self, peer: SocketAddr, serial: Serial) -> bool {
        let is_first = serial != 0 && serial == self.newest(peer);
        if is_first {
            self.renew(peer);
        }
        is_first
    }

    fn renew(&mut self, peer: SocketAddr) {
        self.last += 1;
        self.serials.insert(peer, [self.last, self.newest(peer)]);
    }
}
