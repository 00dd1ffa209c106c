//! This machine's node processes, kept in line with the faults in force.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Result;
use rand::Rng;
use tidewatch_node::Layout;
use tidewatch_proof::{NodeId, Roster, Valley};
use tidewatch_store::TearableDisk;

use super::folder::{self, Scratch};
use super::machines::Machines;
use super::node::{Beat, Part, Situation, notes_folder};
use super::process::{Beats, Process};
use super::router::Router;
use crate::network::Offered;
use crate::plan::{Fault, Faults, Newcomer};
use crate::record::Routing;
use crate::scenario::{Act, Effect, Scenario};

/// For this long before a power cut no sync completes, so that it catches nodes in mid-write.
const POWER_FAILING: Duration = Duration::from_millis(50);

/// The nodes of one machine. It must stay on one thread, whose end they do not outlive.
pub struct Fleet {
    /// Declared first, so that the processes are gone before their folder.
    members: BTreeMap<NodeId, Member>,
    /// The nodes that are about to join, or to replace some of them. Faults strike both alike.
    newcomers: BTreeMap<NodeId, Member>,
    /// The sites whose liars have begun.
    lying: BTreeSet<NodeId>,
    /// How often a node has been started at each site.
    start_counts: BTreeMap<NodeId, u64>,
    program: PathBuf,
    layout: Layout,
    /// The same for every node, but for its config and start count.
    part: Part,
    faults: Faults,
    /// A valley of one site needs none.
    router: Option<Router>,
    scratch: Scratch,
}

struct Member {
    /// Its number in the directory, which names its folder.
    number: NodeId,
    process: Option<Process>,
    /// Its disk was full at some time in this life, which gives it the right to stop.
    lacked_room: bool,
    beats: Arc<Beats>,
}

impl Member {
    fn new(number: NodeId) -> Self {
        Self { number, process: None, lacked_room: false, beats: Arc::default() }
    }
}

/// A node that ended without being killed.
pub struct Death {
    /// Which node.
    pub node: NodeId,
    /// Whether a full disk explains it.
    pub lacked_room: bool,
    /// Its exit status, and the end of its log.
    pub last_words: String,
}

impl Fleet {
    /// Lays out this machine's nodes in `scratch`. The first [`Fleet::align`] starts them.
    pub fn new(
        scenario: &Scenario,
        valley: &Valley,
        machines: &Machines,
        acts: Vec<Option<Act>>,
        scratch: Scratch,
    ) -> Result<Self> {
        let layout = Layout::new(scratch.path());
        layout.write_roster(&valley.roster)?;
        let mut members = BTreeMap::new();
        for node in ids(machines.here()).take_while(|node| node.index() < scenario.founders()) {
            layout.write_node(
                &valley.roster,
                node,
                &valley.nodes[node.index()],
                machines.listen_address(node),
                scenario
                    .load
                    .link
                    .map(|_| machines.listen_at(machines.coap_addresses()[node.index()].port())),
            )?;
            members.insert(node, Member::new(node));
        }
        let machine = (machines.index(), machines.count());
        let part = Part {
            scenario: scenario.clone(),
            config: PathBuf::new(),
            site: NodeId(0),
            machine,
            start_count: 0,
            acts,
            router: (scenario.network.sites > 1).then(|| machines.router()),
            is_traced: false,
        };
        let router = part.router.map(|_| Router::start(scenario, machines));
        Ok(Self {
            members,
            newcomers: BTreeMap::new(),
            lying: BTreeSet::new(),
            start_counts: BTreeMap::new(),
            program: std::env::current_exe()?,
            layout,
            part,
            faults: Faults::default(),
            router: router.transpose()?,
            scratch,
        })
    }

    /// Has the correct nodes that start from now on put a trace in their beats, which must then be taken.
    pub(super) fn trace(&mut self) {
        self.part.is_traced = true;
    }

    /// The folder that holds the nodes' files.
    pub fn folder(&self) -> &std::path::Path {
        self.scratch.path()
    }

    /// Whether the node has a process here.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| member.process.is_some())
    }

    /// How often the node has been started here.
    pub(super) fn start_count(&self, node: NodeId) -> u64 {
        self.start_counts.get(&node).copied().unwrap_or(0)
    }

    /// Lays out a node that is to join. The next [`Fleet::align`] starts it.
    pub(crate) fn add_newcomer(
        &mut self,
        first: &Roster,
        newcomer: &Newcomer,
        address: SocketAddr,
    ) -> Result<()> {
        self.layout.write_node(first, newcomer.number, &newcomer.secret, address, None)?;
        self.newcomers.insert(newcomer.site, Member::new(newcomer.number));
        Ok(())
    }

    /// Kills the nodes that have left. A blank node may then know no live peer, so all are given the new roster.
    pub(crate) fn release_leavers(&mut self, roster: &Roster, vacated: &[NodeId]) -> io::Result<()> {
        if roster.params().seated_in == roster.params().epoch {
            let draft = self.layout.roster().with_extension("new");
            fs::write(&draft, roster.to_toml())?;
            fs::rename(draft, self.layout.roster())?;
        }
        self.members.append(&mut self.newcomers);
        self.retain(|site| !vacated.contains(&site));
        Ok(())
    }

    /// Tells a liar that its time has come, at the next [`Fleet::align`].
    pub fn begin_lying(&mut self, node: NodeId) {
        self.lying.insert(node);
    }

    /// Kills a liar, which the next [`Fleet::align`] starts as a correct node.
    pub fn end_lying(&mut self, node: NodeId) {
        if let Some(member) = self.members.get_mut(&node).filter(|_| self.lying.remove(&node)) {
            member.process = None;
        }
    }

    /// Kills for good all nodes but those that are to `stay`.
    pub fn retain(&mut self, stay: impl Fn(NodeId) -> bool) {
        self.members.retain(|&node, _| stay(node));
    }

    /// Kills, freezes, wakes and starts nodes as `faults` demand, and tells the rest what has changed.
    pub fn align(&mut self, faults: &Faults) -> io::Result<()> {
        self.faults = faults.clone();
        self.router.iter().for_each(|router| router.set_faults(faults));
        let mut dying = Vec::new();
        for (&node, member) in
            self.members.iter_mut().chain(&mut self.newcomers).filter(|(node, _)| faults.is_down(**node))
        {
            dying.extend(member.process.take().map(|process| (node, process)));
        }
        self.kill(dying);
        for (&node, member) in self.members.iter_mut().chain(&mut self.newcomers) {
            let situation = Situation { faults: felt_by(node, faults), lying: self.lying.contains(&node) };
            if let Some(process) = &mut member.process {
                member.lacked_room |= faults.is_disk_full(node);
                process.set_paused(faults.is_paused(node))?;
                process.tell(situation);
            } else if !(faults.is_down(node) || faults.is_paused(node) || faults.is_disk_full(node)) {
                let start_count = self.start_counts.entry(node).or_default();
                (self.part.config, self.part.site, self.part.start_count) =
                    (self.layout.config(member.number), node, *start_count);
                member.process =
                    Some(Process::start(&self.program, &self.part, situation, member.beats.clone())?);
                (*start_count, member.lacked_room) = (*start_count + 1, false);
            }
        }
        Ok(())
    }

    /// Does to the disks what a fault does, once [`Fleet::align`] has killed its nodes.
    pub fn damage(&mut self, fault: &Fault) -> io::Result<()> {
        for (&node, &Member { number, .. }) in self.members.iter().chain(&self.newcomers) {
            let (data, snapshot) = (self.layout.data(number), self.snapshot_folder(number, fault.id));
            let mut rng = self.part.scenario.rng("damage", (fault.id as u64) << 16 | u64::from(node.0));
            match fault.effect {
                Effect::RollBack { .. } if !fault.hits(node) => folder::remove(&snapshot)?,
                _ if !fault.hits(node) => {}
                // It had not taken its seat at the time.
                Effect::RollBack { .. } if !snapshot.exists() => {}
                Effect::PowerCut => TearableDisk::power_cut(&data, &notes_folder(&data), rng.random())?,
                Effect::Rot => folder::rot(&data, &mut rng)?,
                Effect::Wipe | Effect::RollBack { .. } => {
                    folder::remove(&notes_folder(&data))?;
                    folder::remove(&data)?;
                    if fault.effect == Effect::Wipe {
                        fs::create_dir(data)
                    } else {
                        fs::rename(snapshot, data)
                    }?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Copies each node's disk for a later roll-back. The node is frozen meanwhile, so that the copy
    /// is of one instant.
    pub fn snapshot(&mut self, id: usize) -> io::Result<()> {
        for node in self.members.keys().copied().collect::<Vec<_>>() {
            let number = self.members[&node].number;
            let (data, snapshot) = (self.layout.data(number), self.snapshot_folder(number, id));
            let mut process = self.members.get_mut(&node).and_then(|member| member.process.as_mut());
            if let Some(process) = &mut process {
                process.set_paused(true)?;
                process.wait_until_still()?;
            }
            folder::copy(&data, &snapshot)?;
            process.map_or(Ok(()), |process| process.set_paused(self.faults.is_paused(node)))?;
        }
        Ok(())
    }

    /// The nodes that have ended by themselves. The next [`Fleet::align`] starts them again if it may.
    pub fn deaths(&mut self) -> io::Result<Vec<Death>> {
        let mut deaths = Vec::new();
        for (&node, member) in self.members.iter_mut().chain(&mut self.newcomers) {
            if let Some(last_words) = member.process.as_mut().map_or(Ok(None), Process::last_words)? {
                member.process = None;
                deaths.push(Death { node, lacked_room: member.lacked_room, last_words });
            }
        }
        Ok(deaths)
    }

    /// What each node has used and done since the last call.
    pub fn take_beats(&self) -> Vec<(NodeId, Beat)> {
        self.members.iter().map(|(&node, member)| (node, member.beats.take())).collect()
    }

    /// What this machine offered the backhauls since the last call, and what its router added of its own.
    pub(super) fn take_backhauls(&mut self) -> (Vec<Offered>, Routing) {
        self.router.as_mut().map(Router::take_counts).unwrap_or_default()
    }

    fn kill(&self, mut dying: Vec<(NodeId, Process)>) {
        let mut power_fails = false;
        for (node, process) in &mut dying {
            if self.faults.is_losing_power(*node) {
                process.tell(Situation {
                    faults: felt_by(*node, &self.faults),
                    lying: self.lying.contains(node),
                });
                power_fails = true;
            }
        }
        if power_fails {
            thread::sleep(POWER_FAILING);
        }
        dying.iter_mut().for_each(|(_, process)| process.kill());
    }

    fn snapshot_folder(&self, node: NodeId, id: usize) -> PathBuf {
        self.layout.node(node).join(format!("snapshot-{id}"))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.members
            .values_mut()
            .chain(self.newcomers.values_mut())
            .filter_map(|member| member.process.as_mut())
            .for_each(Process::kill);
    }
}

pub(super) fn ids(indices: Range<usize>) -> impl Iterator<Item = NodeId> {
    indices.map(|index| NodeId(index as u16))
}

/// The faults that a node's shim, disk and clock need to know of.
fn felt_by(node: NodeId, faults: &Faults) -> Faults {
    let on_links =
        |effect| matches!(effect, Effect::Cut { .. } | Effect::CutLinks { .. } | Effect::Weather(_));
    let mut felt = Faults::default();
    faults
        .iter()
        .filter(|fault| on_links(fault.effect) || fault.hits(node))
        .for_each(|fault| felt.begin(fault.clone()));
    felt
}
