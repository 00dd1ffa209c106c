//! Who lies, and whom each fault hits. The same scenario and the same key nodes give the same plan,
//! which is how several machines inject one set of faults with none in charge.

mod aim;
mod changes;
mod faults;
mod forecast;
mod seating;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tidewatch_proof::{NodeId, Params};

use crate::check;
use crate::scenario::{Act, Choice, Effect, Scenario};
pub use aim::PublicState;
pub use changes::{Newcomer, Planned, Registry};
pub use faults::{Fault, Faults};
pub use forecast::{Forecast, Turn};
pub use seating::{Seating, site_of};

/// The faults of one run, handed out in the order of time.
#[derive(Debug, Clone)]
pub struct Plan {
    scenario: Scenario,
    liars: Vec<Option<Liar>>,
    firings: Vec<Firing>,
    agenda: VecDeque<(Duration, Stage, usize)>,
    faults: Faults,
    /// The sites that have a node, once the changes so far are in force.
    seated: BTreeSet<NodeId>,
}

/// What one node does wrong on purpose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liar {
    /// How it lies.
    pub act: Act,
    /// When it starts to.
    pub from: Duration,
}

/// The next thing for a runner to do.
#[derive(Debug, Clone, PartialEq)]
pub enum Step {
    /// Keep a copy of every node's disk, since whom a roll-back will hit is not known yet.
    Snapshot {
        /// The [`Fault::id`] of that roll-back.
        id: usize,
    },
    /// A fault has come into force.
    Begin(Fault),
    /// A fault is over. Another may still hold some of its nodes.
    End(Fault),
}

/// One firing of an event.
#[derive(Debug, Clone)]
struct Firing {
    choice: Choice,
    /// Without nodes until it has begun.
    fault: Fault,
}

/// At one instant, old faults end before new ones choose their nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    End,
    Snapshot,
    Begin,
}

impl Plan {
    /// Deals out the liars. Without the valley's parameters, even those of `key:N` and `next:N` are drawn at random.
    pub fn new(scenario: &Scenario, params: Option<Params>) -> Self {
        let firings = firings(scenario);
        let mut plan = Self {
            scenario: scenario.clone(),
            liars: vec![None; scenario.nodes],
            agenda: agenda(&firings, scenario.duration()),
            firings,
            faults: Faults::default(),
            seated: (0..scenario.nodes as u16).map(NodeId).collect(),
        };
        for (index, group) in scenario.liars.iter().enumerate() {
            let from = Duration::from_secs_f64(group.from);
            let ranking = params.map_or(Vec::new(), aim::first_ranking);
            let nodes = plan.choose(group.nodes, &ranking, "liars", index);
            for (node, &act) in nodes.into_iter().zip(group.act.iter().cycle()) {
                plan.liars[node.index()] = Some(Liar { act, from });
            }
        }
        plan.seated.retain(|site| site.index() < scenario.founders());
        plan
    }

    /// The sites that have a node: now, and after each `add` and `remove` to come.
    pub fn rosters(&self) -> Vec<BTreeSet<NodeId>> {
        let (mut plan, mut rosters) = (self.clone(), vec![self.seated.clone()]);
        for &(_, stage, id) in &self.agenda {
            if stage == Stage::Begin && self.firings[id].fault.effect.resizes() {
                plan.resize(id);
                rosters.push(plan.seated.clone());
            }
        }
        rosters
    }

    /// The sites that have a correct node at the end. Each must then serve the whole log.
    pub fn finishers(&self) -> Vec<NodeId> {
        let last = self.rosters().pop().unwrap_or_default();
        last.into_iter().filter(|site| self.liars[site.index()].is_none()).collect()
    }

    /// The correct nodes on which `seen_ms` is measured. Their sites are never vacant.
    pub fn watched(&self) -> Vec<NodeId> {
        let rosters = self.rosters();
        let is_ever_vacant = |site| rosters.iter().any(|roster| !roster.contains(&site));
        check::watched(self.liars.len(), |site| self.liars[site.index()].is_some() || is_ever_vacant(site))
    }

    /// Each node's lie, if it has one.
    pub fn liars(&self) -> &[Option<Liar>] {
        &self.liars
    }

    /// When each liar begins.
    pub fn cues(&self) -> Vec<(Duration, NodeId)> {
        self.liars.iter().zip(0..).filter_map(|(liar, id)| Some((liar.as_ref()?.from, NodeId(id)))).collect()
    }

    /// Each node's act, if it has one.
    pub fn acts(&self) -> Vec<Option<Act>> {
        self.liars.iter().map(|liar| liar.map(|liar| liar.act)).collect()
    }

    /// The faults in force.
    pub fn faults(&self) -> &Faults {
        &self.faults
    }

    /// When the next step is due. None is due after the load's end.
    pub fn next_at(&self) -> Option<Duration> {
        self.agenda.front().map(|&(at, ..)| at)
    }

    /// The next step's choice, if that needs a [ranking](PublicState::ranking) of the key nodes.
    pub fn next_aim(&self) -> Option<Choice> {
        let &(_, stage, id) = self.agenda.front()?;
        Some(self.firings[id].choice).filter(|choice| stage == Stage::Begin && choice.is_aimed())
    }

    /// Takes the next step, whatever the time.
    pub fn advance(&mut self, key_nodes: &[NodeId]) -> Option<Step> {
        let (_, stage, id) = self.agenda.pop_front()?;
        Some(match stage {
            Stage::Snapshot => Step::Snapshot { id },
            Stage::Begin => {
                let Firing { choice, fault: Fault { effect, .. } } = self.firings[id];
                let mut nodes = match effect.resizes() {
                    true => self.resize(id),
                    false => self.choose(choice, key_nodes, "event", id),
                };
                nodes.sort_unstable();
                let fault = &mut self.firings[id].fault;
                fault.nodes = nodes;
                self.faults.begin(fault.clone());
                Step::Begin(fault.clone())
            }
            Stage::End => {
                self.faults.end(id);
                Step::End(self.firings[id].fault.clone())
            }
        })
    }

    /// Each firing in words, in the order of [`Fault::id`].
    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.firings.iter().map(|Firing { choice, fault }| {
            format!("the `{}` of {choice} nodes at {} s", fault.effect.name(), fault.from.as_secs_f64())
        })
    }

    /// Takes the first fit nodes of a shuffled valley, so that one node's absence changes one choice.
    fn choose(&self, choice: Choice, key_nodes: &[NodeId], purpose: &str, index: usize) -> Vec<NodeId> {
        let nodes = self.scenario.nodes;
        let mut order: Vec<_> = (0..nodes as u16).map(NodeId).collect();
        if let Some(stretch) = choice.stretch(nodes) {
            return order[stretch].to_vec();
        }
        order.shuffle(&mut self.scenario.rng(purpose, index as u64));
        if choice.is_aimed() {
            order.sort_by_cached_key(|node| {
                key_nodes.iter().position(|key| key == node).unwrap_or(usize::MAX)
            });
        }
        let is_fit = |node: NodeId| self.liars[node.index()].is_none() && !self.faults.is_absent(node);
        order.retain(|&node| self.seated.contains(&node) && is_fit(node));
        let size = self.seated.len();
        order.truncate(choice.count(size, (size.saturating_sub(1) / 3).saturating_sub(size - order.len())));
        order
    }

    /// Fills or vacates sites. It heeds no other fault, so every roster is known from the start.
    fn resize(&mut self, id: usize) -> Vec<NodeId> {
        let (choice, adds) = (self.firings[id].choice, self.firings[id].fault.effect == Effect::Add);
        let nodes = self.scenario.nodes;
        let sites = choice.stretch(nodes).unwrap_or(0..nodes).map(|site| NodeId(site as u16));
        let mut sites = Vec::from_iter(sites.filter(|site| self.seated.contains(site) != adds));
        sites.shuffle(&mut self.scenario.rng("event", id as u64));
        sites.truncate(choice.count(nodes, 0));
        self.seated = &self.seated ^ &sites.iter().copied().collect();
        sites
    }
}

fn firings(scenario: &Scenario) -> Vec<Firing> {
    // Whole microseconds, so that an end and a beginning which are meant to coincide do.
    let time = |seconds: f64| Duration::from_micros((seconds * 1e6).round() as u64);
    let end = scenario.duration();
    let mut firings = Vec::new();
    for event in &scenario.events {
        for repeat in 0..event.times.unwrap_or(1) {
            let from = time(event.at) + time(event.every.unwrap_or_default()) * repeat;
            let lasts = event.lasts.map(|lasts| time(lasts).max(Duration::from_micros(1)));
            let until = lasts.map_or(end, |lasts| end.min(from + lasts));
            let fault = Fault { id: firings.len(), effect: event.effect, nodes: Vec::new(), from, until };
            firings.push(Firing { choice: event.nodes, fault });
        }
    }
    firings
}

fn agenda(firings: &[Firing], end: Duration) -> VecDeque<(Duration, Stage, usize)> {
    let mut agenda = Vec::new();
    for Firing { fault, .. } in firings.iter().filter(|firing| firing.fault.from < end) {
        agenda.extend([(fault.from, Stage::Begin, fault.id), (fault.until, Stage::End, fault.id)]);
        if let Effect::RollBack { age } = fault.effect {
            agenda.push((fault.from.saturating_sub(Duration::from_secs_f64(age)), Stage::Snapshot, fault.id));
        }
    }
    agenda.sort_unstable();
    agenda.into()
}
