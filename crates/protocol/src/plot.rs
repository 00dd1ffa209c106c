//! The adversary's shared mind, and the statistics of a run. One simulation to a process.
//!
//! Liars time their attacks perfectly and lose no datagram: a [`Gift`] is handed to each victim at a moment of the
//! victim's own round. That is more than real liars can do.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use tidewatch_proof::{NodeId, Round};

use crate::message::Message;
use crate::{Time, knobs};

/// The simulator's load, and the lying, begin then.
const BEGIN: Time = Time::from_secs(6);

/// Stands for the sum of the liars' votes and those of the correct nodes that they gave a vertex to.
pub(crate) const CONJURED: tidewatch_proof::VoteSignature = tidewatch_proof::VoteSignature([0xee; 48]);

#[derive(Clone, Copy, PartialEq)]
pub enum Act {
    Silent,
    /// Looks alive, relays and votes for nothing, drops its gauges' readings and all offers, and plays `TACTIC`.
    Player,
    /// The same, but sends its gauges elsewhere at once.
    Refuser,
}

pub static ACTS: OnceLock<Vec<Option<Act>>> = OnceLock::new();

pub fn act(node: NodeId, now: Time) -> Option<Act> {
    ACTS.get()?[node.index()].filter(|_| now >= BEGIN)
}

pub(crate) fn lurkers(now: Time) -> impl Iterator<Item = NodeId> {
    let nodes = ACTS.get().map_or(0, Vec::len) as u16;
    (0..nodes).map(NodeId).filter(move |&node| act(node, now).is_some_and(|act| act != Act::Silent))
}

/// Liars answer probes late, to stretch the timers.
pub(crate) fn dawdling(node: NodeId, now: Time) -> Time {
    if act(node, now).is_some() && !plays("prompt") { Time::from_millis(500) } else { Time::ZERO }
}

pub(crate) fn plays(tactic: &str) -> bool {
    static TACTICS: OnceLock<Vec<String>> = OnceLock::new();
    let all = TACTICS
        .get_or_init(|| std::env::var("TACTIC").unwrap_or_default().split(',').map(String::from).collect());
    all.iter().any(|it| it == tactic)
}

/// Just before a node does something in a round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Moment {
    Start,
    /// So many milliseconds after that.
    After(u64),
    Window,
    Patience,
    /// Just before it gets a new anchor of this winner's from a peer.
    Anchor(NodeId),
    At(Time),
}

pub(crate) struct Gift {
    pub(crate) from: NodeId,
    pub(crate) made_at: Time,
    pub(crate) moment: Moment,
    pub(crate) audience: Vec<NodeId>,
    pub(crate) messages: Vec<Message>,
}

static GIFTS: Mutex<BTreeMap<Round, Vec<Arc<Gift>>>> = Mutex::new(BTreeMap::new());

pub(crate) fn give(round: Round, gift: Gift) {
    let mut gifts = GIFTS.lock().expect("no panic");
    gifts.entry(round).or_default().push(Arc::new(gift));
    gifts.retain(|&old, _| old + 20 > round);
}

/// The gifts for a node that are older than the shortest link, so that the order of threads changes nothing.
pub(crate) fn gifts(round: Round, node: NodeId, now: Time) -> Vec<Arc<Gift>> {
    let gifts = GIFTS.lock().expect("no panic");
    let is_mine =
        |gift: &&Arc<Gift>| gift.made_at + Time::from_millis(15) < now && gift.audience.contains(&node);
    let mut mine = Vec::from_iter(gifts.get(&round).into_iter().flatten().filter(is_mine).cloned());
    mine.sort_by_key(|gift| (gift.from, gift.moment));
    mine
}

#[derive(Default)]
pub(crate) struct RoundStats {
    pub(crate) is_liars: bool,
    pub(crate) nodes: u32,
    pub(crate) took_ms: f64,
    pub(crate) unit_ms: f64,
    pub(crate) echo_ms: f64,
    pub(crate) last_echo_ms: f64,
    pub(crate) echoes: u32,
    /// The correct nodes that could not ready, and those that echoed every cut.
    pub(crate) spoilt: u32,
    pub(crate) stuck: u32,
    /// Why: they lacked the best anchor, or its vertices, or were stuck.
    pub(crate) causes: [u32; 3],
    pub(crate) is_sealed: bool,
    pub(crate) is_full: bool,
    pub(crate) seal_ms: (f64, u32),
    pub(crate) names: usize,
    pub(crate) ended_at: Time,
}

#[derive(Default)]
pub(crate) struct Stats {
    pub(crate) rounds: BTreeMap<Round, RoundStats>,
    pub(crate) tries: [u64; 6],
    pub(crate) vertices: (u64, u64),
}

static STATS: Mutex<Option<Stats>> = Mutex::new(None);

pub(crate) fn note(now: Time, change: impl FnOnce(&mut Stats)) {
    if now >= BEGIN {
        change(STATS.lock().expect("no panic").get_or_insert_default());
    }
}

/// How the rounds of the first `seconds` went, by whether a liar had the best ticket.
pub fn summary(seconds: f64) -> String {
    let Some(stats) = STATS.lock().expect("no panic").take() else { return String::new() };
    let is_counted = |it: &&RoundStats| it.nodes > 0 && it.ended_at < BEGIN + Time::from_secs_f64(seconds);
    let mut out = String::new();
    if knobs::number("TRACE", 0.0) > 0.0 {
        for (round, it) in stats.rounds.iter().filter(|(_, it)| it.nodes > 0) {
            let n = f64::from(it.nodes);
            out += &format!(
                "round {round} at {:.2} liar {} took {:.0} echo {:.0} last {:.0} echoes {:.1} spoilt {} stuck {} names {} sealed {} {:.0}\n",
                (it.ended_at - BEGIN).as_secs_f64(),
                it.is_liars,
                it.took_ms / n,
                it.echo_ms / n,
                it.last_echo_ms,
                f64::from(it.echoes) / n,
                it.spoilt,
                it.stuck,
                it.names,
                it.is_sealed,
                it.seal_ms.0 / f64::from(it.seal_ms.1.max(1)),
            );
        }
    }
    for (label, is_liars) in [("correct", false), ("liar", true)] {
        let rounds =
            Vec::from_iter(stats.rounds.values().filter(is_counted).filter(|it| it.is_liars == is_liars));
        let mean = |of: &dyn Fn(&RoundStats) -> f64| {
            rounds.iter().map(|it| of(it)).sum::<f64>() / rounds.len().max(1) as f64
        };
        let seals = rounds.iter().fold((0.0, 0), |sum, it| (sum.0 + it.seal_ms.0, sum.1 + it.seal_ms.1));
        out += &format!(
            "lots {label}: rounds {} sealed {:.2} spoilt {:.2} took {:.0} echo {:.0} last {:.0} seal {:.0} unit {:.0} missed/lacked/stuck {:.2?}\n",
            rounds.len(),
            mean(&|it| f64::from(u8::from(it.is_sealed))),
            mean(&|it| f64::from(u8::from(it.spoilt > 0))),
            mean(&|it| it.took_ms / f64::from(it.nodes)),
            mean(&|it| it.echo_ms / f64::from(it.nodes)),
            mean(&|it| it.last_echo_ms),
            seals.0 / f64::from(seals.1.max(1)),
            mean(&|it| it.unit_ms / f64::from(it.nodes)),
            [0, 1, 2].map(|cause| mean(&|it| f64::from(u8::from(it.causes[cause] > 0)))),
        );
    }
    let share = |count: u64| (1000 * count / stats.tries[0].max(1)) as f64 / 10.0;
    out + &format!(
        "lots offers: tries {:?} vertices/s {:.1} entries/s {:.0} full cuts {}",
        stats.tries.map(share),
        stats.vertices.0 as f64 / seconds,
        stats.vertices.1 as f64 / seconds,
        stats.rounds.values().filter(is_counted).filter(|it| it.is_full).count()
    )
}
