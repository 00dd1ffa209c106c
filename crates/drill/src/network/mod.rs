//! The fate of each datagram: queued, lost, delayed, doubled or damaged.
//!
//! The sender decides its way across, from the [`Network`] that all share and an [`Uplink`] of its own. The
//! receiver then queues it in its [`Downlink`]. So real processes need no relay between them, but for the
//! [`Backhauls`] between sites.

mod backhaul;
mod tally;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::NodeId;

pub use self::backhaul::{Backhauls, Offered, Way};
pub use self::tally::{Tallies, Tally};
use crate::plan::{Fault, Faults};
use crate::scenario::{Act, Effect, Scenario, Weather, WeatherChange};

/// When TCP sends a segment, and sends it again while it is lost.
const TCP_TRIES_MS: [u64; 5] = [0, 200, 600, 1_400, 3_000];

/// A datagram that would wait longer than this for an uplink is dropped.
pub const QUEUE_MAX: Duration = Duration::from_millis(250);

/// The IPv4 and UDP headers, which take their share of a link too.
pub const HEADER_BYTES: usize = 28;

/// The state of every link.
#[derive(Debug, Clone)]
pub struct Network {
    seed: u64,
    usual: Weather,
    /// Each node's site.
    sites: Vec<u16>,
    /// For each node, what `weather` events have changed.
    changes: Vec<WeatherChange>,
    /// For each backhaul, the worst of those in the two sites that it joins.
    backhauls: Vec<WeatherChange>,
    cuts: Vec<Fault>,
}

impl Network {
    /// The scenario's usual weather, with no fault in force.
    pub fn new(scenario: &Scenario) -> Self {
        let changes = vec![WeatherChange::default(); scenario.nodes];
        let backhauls = vec![WeatherChange::default(); scenario.network.sites - 1];
        let sites = (0..scenario.nodes).map(|place| scenario.site_at(place)).collect();
        Self { seed: scenario.seed, usual: scenario.network, sites, changes, backhauls, cuts: Vec::new() }
    }

    /// Replaces the faults in force.
    pub fn set_faults(&mut self, faults: &Faults) {
        self.changes.fill(WeatherChange::default());
        self.backhauls.fill(WeatherChange::default());
        self.cuts.clear();
        for fault in faults.iter() {
            match &fault.effect {
                Effect::Cut { .. } | Effect::CutLinks { .. } => self.cuts.push(fault.clone()),
                Effect::Weather(change) => {
                    for node in &fault.nodes {
                        self.changes[node.index()] = self.changes[node.index()].worse(change);
                        let site = usize::from(self.site(*node));
                        for link in self.backhauls.iter_mut().take(site + 1).skip(site.saturating_sub(1)) {
                            *link = link.worse(change);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    /// The weather from one node to another: the worse of their two ends, on the sender's uplink.
    pub fn link(&self, from: NodeId, to: NodeId) -> Weather {
        let own = &self.changes[from.index()];
        let change = WeatherChange { uplink_mbit: own.uplink_mbit, ..own.worse(&self.changes[to.index()]) };
        change.applied_to(&self.usual)
    }

    /// The rate at which a node can receive, or 0 for no cap, and the depth of its queue.
    fn downlink(&self, node: NodeId) -> (f64, Duration) {
        let own = self.changes[node.index()].applied_to(&self.usual);
        (
            own.downlink_mbit.unwrap_or(own.uplink_mbit),
            Duration::from_micros((own.downlink_queue_ms * 1e3) as u64),
        )
    }

    /// The same for the backhaul that leads downstream from this site, in either direction.
    fn backhaul(&self, site: usize) -> (f64, Duration) {
        let Weather { backhaul_mbit, backhaul_queue_ms, .. } = self.backhauls[site].applied_to(&self.usual);
        (backhaul_mbit, Duration::from_secs_f64(backhaul_queue_ms / 1e3))
    }

    fn site(&self, node: NodeId) -> u16 {
        self.sites[node.index()]
    }

    /// The way over the backhauls for a datagram of this length.
    pub fn way(&self, from: NodeId, to: NodeId, bytes: usize) -> Way {
        Way { site: self.site(from), goal: self.site(to), bytes: bytes as u16 }
    }

    /// Whether any link on that way has a cap.
    pub fn is_capped(&self, way: Way) -> bool {
        (way.site.min(way.goal)..way.site.max(way.goal)).any(|link| self.backhaul(link.into()).0 > 0.0)
    }

    /// Whether nothing passes from one node to another.
    pub fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.cuts.iter().any(|cut| match (cut.effect, cut.hits(from), cut.hits(to)) {
            (_, false, false) => false,
            (Effect::CutLinks { share }, ..) => self.lot(cut.id, from, to) < share,
            (Effect::Cut { one_way: true }, inside, to_inside) => inside && !to_inside,
            (_, inside, to_inside) => inside != to_inside,
        })
    }

    /// The time that a sensor's request to `node` takes, or a reply from it. `None` if it is lost.
    pub fn client_trip(&self, home: NodeId, node: NodeId, rng: &mut impl Rng) -> Option<Duration> {
        if home == node {
            return Some(Duration::ZERO);
        }
        let weather = self.link(home, node);
        (!rng.random_bool(weather.loss)).then(|| self.delay(&weather, home, node, rng))
    }

    /// The same for a client that leaves it to TCP to repeat what is lost.
    pub fn tcp_trip(&self, home: NodeId, node: NodeId, rng: &mut impl Rng) -> Option<Duration> {
        TCP_TRIES_MS
            .into_iter()
            .find_map(|ms| Some(Duration::from_millis(ms) + self.client_trip(home, node, rng)?))
    }

    fn delay(&self, weather: &Weather, from: NodeId, to: NodeId, rng: &mut impl Rng) -> Duration {
        let [near, far] = weather.delay_ms;
        let ms = near
            + (far - near) * distance(from, to, self.changes.len())
            + weather.jitter_ms * rng.random::<f64>();
        Duration::from_nanos((ms * 1e6) as u64)
    }

    /// A number in 0..1 for a link under one fault, the same from either end.
    fn lot(&self, fault: usize, a: NodeId, b: NodeId) -> f64 {
        let words = [self.seed, fault as u64, a.min(b).0.into(), a.max(b).0.into()];
        let [a, b, c, d, ..] = *blake3::hash(words.map(u64::to_le_bytes).as_flattened()).as_bytes();
        f64::from(u32::from_le_bytes([a, b, c, d])) / 2f64.powi(32)
    }
}

/// How far apart two of so many nodes are: 0 for neighbours, and 1 for the valley's two ends.
pub(crate) fn distance(a: NodeId, b: NodeId, nodes: usize) -> f64 {
    f64::from(a.0.abs_diff(b.0).saturating_sub(1)) / (nodes - 2) as f64
}

/// A link's queue: first in, first out, and what finds it full is dropped.
#[derive(Debug, Clone, Default)]
struct Queue {
    /// When all that is in it will have left.
    free_at: Duration,
    dropped_bytes: u64,
}

impl Queue {
    /// When the datagram's last bit leaves, or `None` if the queue is full.
    fn admit(&mut self, now: Duration, bytes: usize, mbit: f64, depth: Duration) -> Option<Duration> {
        if mbit == 0.0 {
            return Some(now);
        }
        if self.free_at > now + depth {
            self.dropped_bytes += bytes as u64;
            return None;
        }
        self.free_at = self.free_at.max(now) + transmission_time(bytes, mbit);
        Some(self.free_at)
    }
}

fn transmission_time(bytes: usize, mbit: f64) -> Duration {
    let nanoseconds = if mbit == 0.0 { 0.0 } else { (bytes + HEADER_BYTES) as f64 * 8e3 / mbit };
    Duration::from_nanos(nanoseconds.ceil() as u64)
}

/// One node's way out of the network.
///
/// No protocol can serve a node whose link is jammed. So all that liars send to a correct node is held to
/// half of its link's rate, and half of its queue.
#[derive(Debug, Clone)]
pub struct Downlink {
    me: NodeId,
    queue: Queue,
    /// For each node, whether what it sends counts toward the liars' half.
    is_held_back: Vec<bool>,
    /// It only decides which of their datagrams go on to the real queue, and delays none.
    liars_half: Queue,
}

impl Downlink {
    /// An idle downlink, in a valley whose nodes have these acts.
    pub fn new(me: NodeId, acts: &[Option<Act>]) -> Self {
        let is_held_back = acts.iter().map(|act| act.is_some() && acts[me.index()].is_none()).collect();
        Self { me, queue: Queue::default(), is_held_back, liars_half: Queue::default() }
    }

    /// Takes a datagram that arrives `at`, and says when the node has it, unless it is dropped.
    pub fn receive(
        &mut self,
        network: &Network,
        at: Duration,
        from: NodeId,
        bytes: usize,
    ) -> Option<Duration> {
        let (mbit, depth) = network.downlink(self.me);
        if self.is_held_back.get(from.index()) == Some(&true) {
            self.liars_half.admit(at, bytes, mbit / 2.0, depth)?;
        }
        self.queue.admit(at, bytes, mbit, depth)
    }

    /// The least time that a datagram takes to pass.
    pub fn least_time(&self, network: &Network, bytes: usize) -> Duration {
        transmission_time(bytes, network.downlink(self.me).0)
    }

    /// The bytes that found the queue full since this was last asked. What liars sent past their half is not counted.
    pub fn take_dropped_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.queue.dropped_bytes)
    }
}

/// One node's way into the network.
#[derive(Debug, Clone)]
pub struct Uplink {
    me: NodeId,
    rng: ChaCha8Rng,
    queue: Queue,
    /// Those on the way to each peer.
    losses: Vec<Losses>,
}

/// What becomes of a datagram, if no backhaul holds it up.
#[derive(Debug, Clone, Copy, Default)]
pub struct Flight {
    /// When it has passed the uplink, unless that was full or there is no way to its receiver.
    left: Option<Duration>,
    deliveries: [Option<Delivery>; 2],
}

impl Flight {
    /// Each copy that sets out: when it does, and its arrival unless it is lost.
    pub fn copies(self) -> impl Iterator<Item = (Duration, Option<Delivery>)> {
        let [first, second] = self.deliveries;
        [Some(first), second.map(Some)].into_iter().filter_map(move |copy| self.left.zip(copy))
    }

    /// Its arrivals: none, one or two.
    pub fn deliveries(self) -> impl Iterator<Item = Delivery> {
        self.deliveries.into_iter().flatten()
    }
}

/// One arrival of a datagram.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Delivery {
    /// When it arrives.
    pub at: Duration,
    /// The bit that arrives flipped, if any.
    pub flip_bit: Option<usize>,
}

impl Delivery {
    /// Turns the datagram that was sent into the one that arrives.
    pub fn damage(&self, datagram: &mut [u8]) {
        if let Some(bit) = self.flip_bit
            && let Some(byte) = datagram.get_mut(bit / 8)
        {
            *byte ^= 1 << (bit % 8);
        }
    }
}

impl Uplink {
    /// An idle uplink. `start_count` gives each life of a node its own luck.
    pub fn new(scenario: &Scenario, me: NodeId, start_count: u64) -> Self {
        let rng = scenario.rng("uplink", start_count << 16 | u64::from(me.0));
        Self { me, rng, queue: Queue::default(), losses: vec![Losses::default(); scenario.nodes] }
    }

    /// Sends a datagram. One that is lost on the way has still taken its turn on the uplink.
    pub fn send(&mut self, network: &Network, now: Duration, to: NodeId, bytes: usize) -> Flight {
        let weather = network.link(self.me, to);
        let mut deliveries = [None; 2];
        let is_in_range = weather.neighbours.is_none_or(|most| self.me.0.abs_diff(to.0) <= most);
        let left = self.queue.admit(now, bytes, weather.uplink_mbit, QUEUE_MAX);
        let left = left.filter(|_| is_in_range && !network.is_cut(self.me, to));
        if let Some(left) = left
            && !self.loses(to, &weather)
        {
            let copies = 1 + usize::from(self.rng.random_bool(weather.duplicate));
            deliveries[..copies].fill_with(|| {
                let at = left + network.delay(&weather, self.me, to, &mut self.rng);
                let damaged = bytes > 0 && self.rng.random_bool(weather.corrupt);
                Some(Delivery { at, flip_bit: damaged.then(|| self.rng.random_range(0..bytes * 8)) })
            });
        }
        Flight { left, deliveries }
    }

    /// The bytes that found the queue full since this was last asked.
    pub fn take_dropped_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.queue.dropped_bytes)
    }

    fn loses(&mut self, to: NodeId, weather: &Weather) -> bool {
        self.losses[to.index()].draw(weather.loss, weather.loss_burst, &mut self.rng)
    }
}

/// The losses on one link, one way: whether the last datagram was lost.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Losses(Option<bool>);

impl Losses {
    /// Whether the next one is, by Gilbert's two-state chain. Runs are never shorter than chance alone makes them, so a
    /// `loss_burst` of 1 means independent losses, not that two in a row cannot happen.
    pub(crate) fn draw(&mut self, loss: f64, loss_burst: f64, rng: &mut impl Rng) -> bool {
        let stay = loss.max(1.0 - 1.0 / loss_burst);
        let odds = match self.0 {
            Some(true) if loss > 0.0 => stay,
            Some(false) if loss < 1.0 => loss * (1.0 - stay) / (1.0 - loss),
            _ => loss,
        };
        *self.0.insert(rng.random::<f64>() < odds)
    }
}
