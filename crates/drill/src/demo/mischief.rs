//! What the page's controls do to the valley.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tidewatch_client::Http;
use tidewatch_proof::{NodeId, Params, SensorId};

use super::authority::Authority;
use super::gauges::Gauges;
use super::sniper::{FREEZE, Sniper};
use super::terminal;
use crate::plan::{Fault, Faults};
use crate::run::Fleet;
use crate::scenario::{Act, Effect, Scenario};

/// The liars' acts, in the order in which they begin, and how to tell of each.
const LIES: [(Act, &str); 3] = [
    (Act::BadVotes, "sends false votes. Peers that catch it shun it for an hour"),
    (Act::Equivocate, "signs two versions of what it writes, and shows each to half of the valley"),
    (Act::Censor, "drops readings that it should carry"),
];

/// What a control asks for.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(tag = "do", rename_all = "kebab-case")]
pub(super) enum Order {
    /// Kill any node but the one that is being watched.
    Kill {
        watched: NodeId,
    },
    Cut,
    Lie,
    /// Freeze the authors again and again, but never the node that is being watched.
    Snipe {
        watched: NodeId,
    },
    Tamper,
    /// Revoke the key of the gauge that was last tampered with, or else of any.
    Revoke,
    /// Give the seat of another node than the watched one to a new node.
    Replace {
        watched: NodeId,
    },
    Heal,
}

/// What came of an order, in a sentence.
#[derive(Debug, Serialize)]
pub(super) struct Outcome {
    said: String,
}

pub(super) struct Mischief {
    fleet: Fleet,
    gauges: Arc<Gauges>,
    authority: Authority,
    tampered: Option<SensorId>,
    faults: Faults,
    nodes: usize,
    /// The nodes beyond a quorum.
    spare: usize,
    /// The nodes that can lie, in the order in which they begin, and how many have.
    liars: Vec<NodeId>,
    lying: usize,
    /// The liars of before a healing whose peers may have caught them, and so do not count their votes.
    shunned: BTreeSet<NodeId>,
    sniper: Option<Sniper>,
    /// Its strikes that are in force: their faults' ids, and when each ends.
    frozen: Vec<(usize, Instant)>,
}

/// Each node's act. There are f liars from the start, and they behave until they are told to begin.
pub(super) fn acts(scenario: &Scenario) -> Vec<Option<Act>> {
    let mut acts = vec![None; scenario.nodes];
    for (node, (act, _)) in liars(scenario).zip(LIES.iter().cycle()) {
        acts[node.index()] = Some(*act);
    }
    acts
}

impl Mischief {
    /// Starts the nodes.
    pub(super) fn start(
        scenario: &Scenario,
        mut fleet: Fleet,
        gauges: Arc<Gauges>,
        authority: Authority,
    ) -> Result<Self> {
        let faults = Faults::default();
        fleet.align(&faults)?;
        let (nodes, spare) = (scenario.nodes, scenario.nodes - gauges.quorum());
        let liars = liars(scenario).collect();
        Ok(Self {
            fleet,
            gauges,
            authority,
            tampered: None,
            faults,
            nodes,
            spare,
            liars,
            lying: 0,
            shunned: BTreeSet::new(),
            sniper: None,
            frozen: Vec::new(),
        })
    }

    pub(super) fn obey(&mut self, order: Order) -> Result<Outcome> {
        let said = match order {
            Order::Kill { watched } => self.kill(watched),
            Order::Cut => self.cut(),
            Order::Lie => self.add_liar(),
            Order::Snipe { watched } => self.set_sniper_loose(watched),
            Order::Tamper => {
                let (sensor, name) = self.gauges.tamper();
                self.tampered = Some(sensor);
                format!("{name} signed a second payload for a number. The log keeps the first.")
            }
            Order::Revoke => self.authority.revoke(self.tampered)?,
            Order::Replace { watched } => {
                let node = self.ids().filter(|it| *it != watched && !self.liars.contains(it)).last();
                self.authority.replace(node.unwrap_or(watched), &mut self.fleet, &self.faults)?
            }
            Order::Heal => self.heal(),
        };
        self.fleet.align(&self.faults)?;
        self.gauges.set_faults(&self.faults);
        terminal::say(&format!(">> {said}"));
        Ok(Outcome { said })
    }

    /// A node that ends unasked, as by the user's own `kill`, stays down until the valley is healed.
    pub(super) fn watch_over_nodes(&mut self) -> Result<()> {
        self.authority.tend(&mut self.fleet)?;
        for death in self.fleet.deaths()? {
            terminal::say(&format!(">> Node {} has ended, with {}", death.node, death.last_words));
            self.begin(Effect::Kill, vec![death.node]);
        }
        Ok(())
    }

    /// Wakes the sniper's victims whose time is up, and lets it strike if the valley can spare another node.
    pub(super) fn snipe(&mut self, http: &Http, params: Params) -> Result<()> {
        let is_lying = |node| self.is_suspect(node);
        let exposed =
            Vec::from_iter(self.ids().filter(|&node| {
                !self.faults.is_down(node) && !self.faults.is_paused(node) && !is_lying(node)
            }));
        let Some(sniper) = &mut self.sniper else { return Ok(()) };
        for (id, _) in self.frozen.extract_if(.., |&mut (_, until)| until <= Instant::now()) {
            self.faults.end(id);
        }
        if self.nodes - exposed.len() < self.spare
            && let Some(node) = sniper.aim(http, params, |node| exposed.contains(&node))
        {
            terminal::say(&format!(">> The sniper froze node {node}."));
            let id = self.begin(Effect::Pause, vec![node]);
            self.frozen.push((id, Instant::now() + FREEZE));
        }
        Ok(self.fleet.align(&self.faults)?)
    }

    /// It takes a node that cannot lie if there is one, so that the other control has liars left.
    fn kill(&mut self, watched: NodeId) -> String {
        let running = || self.ids().filter(|&node| node != watched && self.fleet.is_running(node));
        let correct = running().filter(|node| !self.liars.contains(node)).choose(&mut rand::rng());
        let Some(node) = correct.or_else(|| running().next()) else {
            return "Only the node that you are watching is left.".into();
        };
        self.begin(Effect::Kill, vec![node]);
        let down = self.ids().filter(|&node| self.faults.is_down(node)).count();
        let lying = self.ids().filter(|&node| self.is_suspect(node) && !self.faults.is_down(node)).count();
        let is_cut = self.faults.iter().any(|fault| matches!(fault.effect, Effect::Cut { .. }));
        format!("Killed node {node}. {}", toll(down, lying, is_cut, self.spare))
    }

    fn cut(&mut self) -> String {
        let (cut, half) = (Effect::Cut { one_way: false }, self.nodes / 2);
        if self.faults.iter().any(|fault| fault.effect == cut) {
            return "The valley is cut already.".into();
        }
        self.begin(cut, self.ids().skip(half).collect());
        format!("Cut the valley above node {half}. Neither side has a quorum, so readings wait.")
    }

    fn add_liar(&mut self) -> String {
        let Some(&node) = self.liars.get(self.lying) else {
            return format!("{} nodes can bear no more liars than {}.", self.nodes, self.lying);
        };
        let (_, lie) = LIES[self.lying % LIES.len()];
        self.fleet.begin_lying(node);
        self.lying += 1;
        format!("Node {node} now {lie}.")
    }

    fn set_sniper_loose(&mut self, watched: NodeId) -> String {
        self.sniper = Some(Sniper::new(watched));
        format!(
            "The sniper now freezes the authors as they come up, each for {} s, and as many at once as the valley can spare.",
            FREEZE.as_secs()
        )
    }

    fn heal(&mut self) -> String {
        (self.sniper, self.frozen) = (None, Vec::new());
        self.liars.iter().for_each(|&node| self.fleet.end_lying(node));
        let lies = self.liars[..self.lying].iter().zip(LIES.iter().cycle());
        self.shunned.extend(lies.filter(|(_, (act, _))| *act != Act::Censor).map(|(&node, _)| node));
        (self.faults, self.lying) = (Faults::default(), 0);
        let healed = "Healed: the links are back, the sniper is gone, and dead nodes and liars start again as correct ones.";
        let shunned = self
            .shunned
            .iter()
            .map(|node| format!(" Peers that have caught node {node} lying go on shunning it."));
        healed.to_owned() + &String::from_iter(shunned)
    }

    fn is_suspect(&self, node: NodeId) -> bool {
        self.liars[..self.lying].contains(&node) || self.shunned.contains(&node)
    }

    /// Returns the fault's id.
    fn begin(&mut self, effect: Effect, nodes: Vec<NodeId>) -> usize {
        let id = self.faults.iter().map(|fault| fault.id + 1).max().unwrap_or(0);
        self.faults.begin(Fault { id, effect, nodes, from: Duration::ZERO, until: Duration::MAX });
        id
    }

    fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..).map(NodeId).take(self.nodes)
    }
}

/// What the faults add up to. A liar may withhold its votes, or be shunned, so it cannot be counted on.
fn toll(down: usize, lying: usize, is_cut: bool, spare: usize) -> String {
    let liars = if lying == 0 { String::new() } else { format!(" and {lying} lying or shunned") };
    let outlook = match spare.checked_sub(down + lying) {
        _ if is_cut => "The valley is still cut, so readings wait".into(),
        Some(0) => "The valley can spare no more".into(),
        Some(more) => format!("The valley can spare {more} more"),
        None if down > spare => format!("The valley can spare only {spare}, so readings wait"),
        None => format!("The valley can spare only {spare}, so readings wait unless a liar's votes count"),
    };
    format!("That makes {down} down{liars}. {outlook}.")
}

/// Every third node, so that they are spread along the river.
fn liars(scenario: &Scenario) -> impl Iterator<Item = NodeId> {
    (2..).step_by(3).map(NodeId).take(scenario.faults())
}

#[cfg(test)]
mod tests {
    use super::toll;

    #[test]
    fn liars_and_cuts_count_against_what_can_be_spared() {
        assert_eq!(toll(1, 0, false, 3), "That makes 1 down. The valley can spare 2 more.");
        assert!(
            toll(2, 1, false, 3).ends_with("2 down and 1 lying or shunned. The valley can spare no more.")
        );
        assert!(toll(3, 1, false, 3).contains("readings wait"));
        assert!(toll(1, 0, true, 3).contains("readings wait"));
    }
}
