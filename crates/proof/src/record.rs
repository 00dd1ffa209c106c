//! What a roster says of one device.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Kind, NodePublic, SensorPublic, StatedKind, bls};

pub(crate) const NAME_BYTES_MAX: usize = 255;

/// What everyone knows of a node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeRecord {
    /// What people call it.
    pub name: Option<String>,
    /// Its public keys.
    #[serde(flatten)]
    pub keys: NodePublic,
    /// Where its peers reach it.
    pub udp: SocketAddr,
    /// Where clients reach it, such as `http://10.0.0.7:8700`.
    pub http: String,
    /// How far down the river it stands.
    #[serde(default)]
    pub km: f64,
    /// The place whose links to the rest of the valley it shares with other nodes. See [`Sites`](crate::Sites).
    pub site: Option<String>,
}

/// What everyone knows of a sensor.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorRecord {
    /// Its public key.
    pub key: SensorPublic,
    /// What people call it.
    pub name: String,
    /// How far down the river it stands.
    #[serde(default)]
    pub km: f64,
    /// Whether it may write.
    #[serde(default, skip_serializing_if = "is_default")]
    pub status: SensorStatus,
    /// Whether it is a person, who signs statements and no readings. That never changes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub officer: bool,
    /// Degrees north, in WGS 84.
    pub latitude: Option<f64>,
    /// Degrees east.
    pub longitude: Option<f64>,
    /// How far apart its readings are expected.
    pub period_s: Option<NonZeroU32>,
    /// What it measures. If this is empty, the roster does not say.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kinds: Vec<StatedKind>,
    /// How many readings an hour it is entitled to.
    pub allowance: Option<NonZeroU32>,
}

/// Whether a sensor may write.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SensorStatus {
    /// The log takes what its key signs.
    #[default]
    Active,
    /// Its key logs nothing more. It keeps its id, and what it logged before.
    Revoked,
}

impl NodeRecord {
    pub(crate) fn check(&self) -> Result<(), &'static str> {
        self.name.iter().chain(&self.site).try_for_each(|name| SensorRecord::check_name(name))?;
        check_km(self.km)
    }

    /// Makes the dear checks of these nodes, which come with their ids: a pairing and a subgroup check for each.
    pub(crate) fn check_keys<'a>(nodes: impl Iterator<Item = (usize, &'a Self)>) -> Result<(), String> {
        let nodes = Vec::from_iter(nodes);
        nodes.iter().try_for_each(|&(id, node)| node.check_link_key(id))?;
        let claims =
            Vec::from_iter(nodes.iter().map(|(_, node)| (&node.keys.vote_key, &node.keys.possession)));
        bls::possession::first_unproved(&claims).map_or(Ok(()), |at| {
            Err(format!("node {} does not prove possession of its vote key", nodes[at].0))
        })
    }

    pub(crate) fn check_link_key(&self, id: usize) -> Result<(), String> {
        check_ed25519(self.keys.key, "node", id)
    }
}

impl SensorRecord {
    /// The readings an hour of a gauge that states no allowance: twenty times the usual rate, as in a great flood.
    pub const DEFAULT_ALLOWANCE: u32 = 36_000;
    /// What to expect of a gauge that states no period.
    pub const DEFAULT_PERIOD: Duration = Duration::from_secs(2);

    /// How far apart its values of this kind are expected: the kind's own period, or else the gauge's.
    pub fn period(&self, kind: Kind) -> Option<Duration> {
        let own = self.kinds.iter().find(|it| it.kind == kind).and_then(|it| it.period_s);
        own.or(self.period_s).map(|seconds| Duration::from_secs(seconds.get().into()))
    }

    /// Whether it measures this kind. It is `None` if the roster states no kinds.
    pub fn measures(&self, kind: Kind) -> Option<bool> {
        (!self.kinds.is_empty()).then(|| self.kinds.iter().any(|it| it.kind == kind))
    }

    /// An allowance that suits its quickest period: twenty times that rate, as in a great flood. It is at least one
    /// reading a second, since slow loggers speed up the most, and send each kind in a row of its own.
    pub fn allowance_for_periods(&self) -> NonZeroU32 {
        let periods = self.kinds.iter().map(|it| it.period_s.or(self.period_s));
        let quickest = periods.min().unwrap_or(self.period_s);
        let seconds = quickest.map_or(Self::DEFAULT_PERIOD.as_secs() as u32, NonZeroU32::get);
        NonZeroU32::new((20 * 3_600 / seconds).max(3_600)).expect("it is at least 3,600")
    }

    /// How many readings an hour it is entitled to.
    pub fn allowance_or_default(&self) -> u32 {
        self.allowance.map_or(Self::DEFAULT_ALLOWANCE, NonZeroU32::get)
    }

    /// An active gauge, of which nothing more is known.
    pub fn new(key: SensorPublic, name: String, km: f64) -> Self {
        let status = SensorStatus::Active;
        Self {
            key,
            name,
            km,
            status,
            officer: false,
            latitude: None,
            longitude: None,
            period_s: None,
            kinds: Vec::new(),
            allowance: None,
        }
    }

    /// An active officer. Its allowance is small, since all that a thief signs with its key is read again for ever.
    pub fn of_officer(key: SensorPublic, name: String) -> Self {
        Self { officer: true, allowance: NonZeroU32::new(360), ..Self::new(key, name, 0.0) }
    }

    /// Whether it may write.
    pub fn is_active(&self) -> bool {
        self.status == SensorStatus::Active
    }

    /// Its key, if it may write.
    pub fn active_key(&self) -> Option<SensorPublic> {
        self.is_active().then_some(self.key)
    }

    /// Checks all but its key.
    pub fn check(&self) -> Result<(), &'static str> {
        Self::check_name(&self.name)?;
        check_km(self.km)?;
        if BTreeSet::from_iter(self.kinds.iter().map(|it| it.kind)).len() < self.kinds.len() {
            return Err("a gauge may state each kind only once");
        }
        match (self.latitude, self.longitude) {
            (None, None) | (Some(-90.0..=90.0), Some(-180.0..=180.0)) => Ok(()),
            _ => Err("a place needs both a latitude from -90 to 90 and a longitude from -180 to 180"),
        }
    }

    pub(crate) fn check_key(&self, id: usize) -> Result<(), String> {
        check_ed25519(self.key.0, "sensor", id)
    }

    /// Checks a name, which will stand in exports and alerts.
    pub fn check_name(name: &str) -> Result<(), &'static str> {
        let fits = (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control);
        fits.then_some(()).ok_or("a name has 1 to 255 bytes, and no control characters")
    }
}

fn check_km(km: f64) -> Result<(), &'static str> {
    km.is_finite().then_some(()).ok_or("every km must be a finite number")
}

fn check_ed25519(key: [u8; 32], owner: &str, id: usize) -> Result<(), String> {
    if !tidewatch_ed25519::Key::new(key).is_sound() {
        return Err(format!("the key of {owner} {id} is not an Ed25519 key of prime order"));
    }
    Ok(())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
