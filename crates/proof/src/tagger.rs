//! Tags by which a node tells a gauge from a stranger for the price of a hash. They never vouch for an entry.

use std::collections::HashMap;
use std::sync::Arc;

use sha2::{Digest, Sha256};
use tidewatch_ed25519::Key;

use crate::params::tagged;
use crate::{Roster, SensorId};

/// A tag names one of so many places, which bounds what a stolen key gains by naming them all.
const PLACES: u8 = 16;

/// A node's side of an X25519 agreement with each sensor.
pub struct Tagger {
    roster: Arc<Roster>,
    secret: [u8; 32],
    public: [u8; 32],
    /// Each is worked out once, so strangers can cause no more of that work than the roster has sensors.
    shared: HashMap<SensorId, [u8; 32]>,
}

impl Tagger {
    /// `secret` must be random, and serve nothing else.
    pub fn new(roster: Arc<Roster>, secret: [u8; 32]) -> Self {
        Self { roster, secret, public: Key::public_for_agreement(secret), shared: HashMap::new() }
    }

    /// Goes on under a later roster, with the same secret, so that gauges keep their tags.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        if !Arc::ptr_eq(&self.roster, &roster) {
            let key = |roster: &Roster, sensor| roster.sensor(sensor)?.active_key();
            self.shared.retain(|&sensor, _| key(&self.roster, sensor) == key(&roster, sensor));
            self.roster = roster;
        }
    }

    /// What a gauge needs, beside its own secret, to make the same tags.
    pub fn public(&self) -> [u8; 32] {
        self.public
    }

    /// If the sensor made this tag of an Echo value, the place in its own list of the node that it was made for. A liar can
    /// pass another node's challenge on, but cannot change that.
    pub fn addressee(&mut self, sensor: SensorId, echo: [u8; 8], tag: [u8; 8]) -> Option<u8> {
        let place = Some(tag[0]).filter(|&place| place < PLACES)?;
        let bound = Sha256::digest(tagged("tidewatch/2/place", &[&[place], &echo]));
        // As numbers, so that the time taken does not tell how many bytes agree.
        let difference =
            u64::from_le_bytes(self.tag(sensor, *bound.first_chunk()?)?) ^ u64::from_le_bytes(tag);
        (difference >> 8 == 0).then_some(place)
    }

    /// `None` if there is no such sensor.
    fn tag(&mut self, sensor: SensorId, echo: [u8; 8]) -> Option<[u8; 8]> {
        if !self.shared.contains_key(&sensor) {
            self.shared.insert(sensor, self.roster.sensor_key(sensor)?.agree(self.secret)?);
        }
        let hash = Sha256::digest(tagged("tidewatch/1/echo", &[&self.shared[&sensor], &echo]));
        Some(std::array::from_fn(|at| hash[at]))
    }
}
