//! The scenario file: a valley, its load, its faults and what is expected of it. `docs/drills.md`
//! describes each key.

mod choice;
mod event;
mod limits;
mod link;
#[cfg(test)]
mod tests;
mod weather;

use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tidewatch_proof::{RosterFile, Valley, redact};

pub use choice::Choice;
pub use event::{Act, Effect, Event, LiarGroup};
pub use link::{Delay, Link};
pub use weather::{Weather, WeatherChange};

/// One drill, as its file describes it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// What the report calls it.
    pub name: String,
    /// How many nodes lie along the valley.
    pub nodes: usize,
    /// How many of them, from upstream, are in the first roster, if not all. The other sites are vacant.
    pub founders: Option<usize>,
    /// How the nodes are shared among the network's `sites`, from upstream, if not equally.
    pub site_shares: Option<Vec<usize>>,
    /// The share of the nodes whose site the roster names, if not all.
    pub named_share: Option<f64>,
    /// Whether the river runs from the first roster's last node to its first, so that it lists the sites against their order.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub listed_upstream: bool,
    /// How long the load lasts.
    pub seconds: f64,
    /// Fixes the keys, the load, the faults and every choice of nodes.
    #[serde(default = "default::<_, 1>")]
    pub seed: u64,
    /// The roster's lanes, if not the default.
    pub lanes: Option<u8>,
    /// The roster's pace, if not the default.
    pub pace_ms: Option<u32>,
    /// The keys that the command line replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overridden: Vec<String>,
    /// The sensors.
    pub load: Load,
    /// The usual weather on every link.
    #[serde(default)]
    pub network: Weather,
    /// The short stalls that nodes suffer all the time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stalls: Vec<Stalling>,
    /// The nodes that lie.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub liars: Vec<LiarGroup>,
    /// The faults.
    #[serde(default, rename = "event", skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<Event>,
    /// The limits that the run must keep, beside the promises.
    #[serde(default)]
    pub expect: Expect,
}

/// What the sensors do.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// How many are spread along the valley, hot, lying and greedy ones included.
    pub sensors: usize,
    /// The time between two readings of one sensor.
    #[serde(default = "default::<_, 2000>")]
    pub period_ms: u64,
    /// Where in the period each sensor signs.
    #[serde(default)]
    pub phase: Phase,
    /// Measurements in a reading.
    #[serde(default = "default::<_, 2>")]
    pub values: usize,
    /// Whether sensors pack the readings that have waited. Lying and greedy ones then use packs too.
    #[serde(default = "yes")]
    pub packs: bool,
    /// A stretch of sensors that report faster.
    pub hot: Option<Hot>,
    /// How many have been tampered with.
    #[serde(default)]
    pub lying_sensors: usize,
    /// How many others have had their keys stolen, and sign valid readings as fast as a node takes them.
    #[serde(default)]
    pub greedy_sensors: usize,
    /// How many gates are spread along the valley. Each keeps one sensor's last number proved fresh.
    #[serde(default)]
    pub gates: usize,
    /// How many light followers are spread along it. Each follows three sensors, drawn from all.
    #[serde(default)]
    pub followers: usize,
    /// The honest sensors' radio link. Without one they speak HTTP, and are wired to their own node.
    pub link: Option<Link>,
}

/// Where in the period each sensor signs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// Each at its own moment.
    #[default]
    Spread,
    /// All at once.
    Aligned,
}

/// Neighbouring sensors that report faster than the rest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hot {
    /// How many.
    pub sensors: usize,
    /// Their period.
    pub period_ms: u64,
}

/// Moments in which a node does nothing, as on a core that it shares. Each node has its own.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stalling {
    /// The share of the time that they take.
    pub share: f64,
    /// The shortest and the longest.
    pub ms: [f64; 2],
    /// The stretch of the valley that suffers them.
    #[serde(default = "everywhere")]
    pub reach: [f64; 2],
}

/// The limits of a run. One that is left out does not apply.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    /// The 99th percentile of the wait until saved, and of the wait until seen.
    pub p99_ms: Option<f64>,
    /// The same for the wait until seen alone, for gauges that put off their receipts.
    pub seen_p99_ms: Option<f64>,
    /// The 99th percentile of both waits in the worst 10 s, and in the worst twentieth of the valley.
    pub worst_p99_ms: Option<f64>,
    /// Spans of signing time, in seconds, whose readings may be late but must still be saved.
    pub excuse: Vec<[f64; 2]>,
    /// The time from a node's return until it is level.
    pub catch_up_s: Option<f64>,
    /// The memory of any correct node.
    pub rss_mb: Option<f64>,
    /// The mean send rate of the correct nodes.
    pub sent_kb_per_s: Option<f64>,
    /// Their mean processor time.
    pub cpu_ms_per_s: Option<f64>,
    /// Their mean rate of writing to disk.
    pub disk_kb_per_s: Option<f64>,
    /// The longest stall.
    pub stall_ms: Option<f64>,
    /// The second at which a quorum comes together after an outage. The next two limits need it.
    pub quorum_at: Option<f64>,
    /// The time from then until the first reading that waited is saved.
    pub resume_ms: Option<f64>,
    /// The time from that until all of them are.
    pub drain_ms: Option<f64>,
    /// The longest wait until saved.
    pub longest_ms: Option<f64>,
    /// What sensors whose own node lies add to the 99th percentile of that wait.
    pub lying_home_ms: Option<f64>,
    /// The greatest age that any gate's view reaches.
    pub view_age_ms: Option<f64>,
    /// The 99th percentile of the wait until a reading has reached a light follower.
    pub followed_p99_ms: Option<f64>,
    /// The mean traffic of such a follower.
    pub follower_kbit_per_s: Option<f64>,
    /// The bytes on the sensors' radio links, for each reading.
    pub link_bytes_per_reading: Option<f64>,
    /// The most that any link between two sites is offered in one direction, on average.
    pub backhaul_mbit: Option<f64>,
}

/// Replacements for keys of the file. The report names those that were used.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct Overrides {
    /// Use this many nodes, whatever the file says
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Use this many sensors
    #[arg(long, value_name = "N")]
    pub sensors: Option<usize>,
    /// Keep the load up for this long
    #[arg(long, value_name = "N")]
    pub seconds: Option<f64>,
    /// Use this seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Give each round this many lanes
    #[arg(long, value_name = "N")]
    pub lanes: Option<u8>,
    /// Start rounds about this far apart
    #[arg(long, value_name = "MS")]
    pub pace_ms: Option<u32>,
}

/// Why a scenario cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file could not be read.
    #[error("cannot read {}", .0.display())]
    Unreadable(PathBuf, #[source] std::io::Error),
    /// It is not TOML, lacks a key, or has an unknown one.
    #[error("this is not a scenario: {0}")]
    Malformed(String),
    /// It holds a value that TOML cannot.
    #[error(transparent)]
    Unwritable(#[from] toml::ser::Error),
    /// A value makes no sense.
    #[error("{0}")]
    Invalid(String),
}

impl Scenario {
    /// Reads and checks a file.
    pub fn read(path: &Path, overrides: &Overrides) -> Result<Self, ScenarioError> {
        let text = std::fs::read_to_string(path).map_err(|e| ScenarioError::Unreadable(path.into(), e))?;
        Self::parse(&text, overrides)
    }

    /// Parses and checks the text of a file.
    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self, ScenarioError> {
        let mut scenario: Self = redact::from_toml(text).map_err(ScenarioError::Malformed)?;
        let table = redact::from_toml(text).map_err(ScenarioError::Malformed)?;
        event::refuse_unknown_keys(&table, &scenario.events)?;
        let names = &mut scenario.overridden;
        if let Some(nodes) = overrides.nodes {
            scenario.load.followers =
                scenario.load.followers.saturating_mul(nodes).div_ceil(scenario.nodes.max(1));
        }
        replace(&mut scenario.nodes, overrides.nodes, "nodes", names);
        replace(&mut scenario.load.sensors, overrides.sensors, "sensors", names);
        replace(&mut scenario.seconds, overrides.seconds, "seconds", names);
        replace(&mut scenario.seed, overrides.seed, "seed", names);
        replace(&mut scenario.lanes, overrides.lanes.map(Some), "lanes", names);
        replace(&mut scenario.pace_ms, overrides.pace_ms.map(Some), "pace_ms", names);
        scenario.validate()?;
        Ok(scenario)
    }

    /// A file that parses to this scenario.
    pub fn to_toml(&self) -> Result<String, ScenarioError> {
        Ok(toml::to_string(self)?)
    }

    /// f: the most nodes that may lie.
    pub fn faults(&self) -> usize {
        self.nodes.saturating_sub(1) / 3
    }

    /// The size of the first roster.
    pub fn founders(&self) -> usize {
        self.founders.unwrap_or(self.nodes)
    }

    /// Whether any site is ever vacant.
    pub fn resizes(&self) -> bool {
        self.founders() < self.nodes || self.events.iter().any(|event| event.effect.resizes())
    }

    /// Its keys and first roster, after `edit` has set addresses, names or places.
    pub fn valley(&self, edit: impl FnOnce(&mut RosterFile)) -> tidewatch_proof::Result<Valley> {
        let valley = Valley::with(self.key_seed(), self.founders(), self.load.sensors, |file| {
            file.lanes = self.lanes.unwrap_or(file.lanes);
            file.pace_ms = self.pace_ms.unwrap_or(file.pace_ms);
            for (site, node) in file.nodes.iter_mut().enumerate() {
                let place = if self.listed_upstream { self.nodes - 1 - site } else { site };
                (node.km, node.site) = (Valley::km(place, self.nodes), self.site_name(site));
            }
            edit(file);
        });
        valley?.with_authority(&self.key_seed(), 1, None)
    }

    /// What the roster calls the site of the node at this place.
    pub(crate) fn site_name(&self, place: usize) -> Option<String> {
        let named = |places: usize| (places as f64 * self.named_share.unwrap_or(1.0)) as usize;
        (self.network.sites > 1 && named(place + 1) > named(place))
            .then(|| format!("site-{}", self.site_at(place)))
    }

    /// Which of the network's sites the node at this place stands in.
    pub(crate) fn site_at(&self, place: usize) -> u16 {
        let Some(shares) = &self.site_shares else { return (place * self.network.sites / self.nodes) as u16 };
        let mut left = place * shares.iter().sum::<usize>() / self.nodes;
        shares.iter().map_while(|&share| left.checked_sub(share).map(|rest| left = rest)).count() as u16
    }

    /// How long the load lasts.
    pub fn duration(&self) -> Duration {
        Duration::from_secs_f64(self.seconds)
    }

    /// The least time that a datagram takes from one node to another, in any of its weather.
    pub fn least_delay(&self) -> Duration {
        let changes = self.events.iter().filter_map(|event| match event.effect {
            Effect::Weather(change) => change.delay_ms,
            _ => None,
        });
        Duration::from_secs_f64(changes.map(|[near, _]| near).fold(self.network.delay_ms[0], f64::min) / 1e3)
    }

    /// The node nearest to a sensor, which it is wired to.
    pub fn home(&self, sensor: usize) -> usize {
        (2 * sensor + 1) * self.nodes / (2 * self.load.sensors)
    }

    /// A stream of random numbers for one purpose. Streams are independent, so drawing more from one
    /// changes nothing else in the run.
    pub fn rng(&self, purpose: &str, index: u64) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(self.derive(purpose, index))
    }

    /// The seed of all the valley's keys.
    pub fn key_seed(&self) -> [u8; 32] {
        self.derive("keys", 0)
    }

    fn derive(&self, purpose: &str, index: u64) -> [u8; 32] {
        let material = [&self.seed.to_le_bytes(), &index.to_le_bytes(), purpose.as_bytes()].concat();
        blake3::derive_key("tidewatch drill seed", &material)
    }
}

fn everywhere() -> [f64; 2] {
    [0.0, 1.0]
}

fn yes() -> bool {
    true
}

fn default<T: From<u16>, const VALUE: u16>() -> T {
    VALUE.into()
}

fn replace<T>(value: &mut T, with: Option<T>, name: &str, names: &mut Vec<String>) {
    if let Some(with) = with {
        *value = with;
        names.push(name.into());
    }
}
