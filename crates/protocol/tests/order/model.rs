//! No two nodes decide a slot differently, in any DAG of a few slots.
//!
//! A *world* says which certificates exist. Liars write all its vertices, with any base and any links
//! that the real `Edges::are_justified` lets a correct node echo, whatever that node has sealed. A
//! *node* holds any of those certificates and any of those vertices, and runs the real `decide`
//! and `fast_path`.
//!
//! Vertices are chosen lazily. A run is forked only where the rule reads one, and remembered as the
//! edges that it *assumed*. Two runs are of one DAG if their assumptions do not clash.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use tidewatch_proof::Round;
use tidewatch_protocol::order::{Edges, Known, OVERLAP, Verdict, View, decide, fast_path};
use tidewatch_protocol::vote::{Lanes, Slot};

const CERTIFIED: u8 = 1;
const EMPTY: u8 = 2;
const COMMITTED: u8 = 4;
const PASSED: u8 = 8;

/// The most that can exist for one slot. Two quorums share a correct node, which echoes once and
/// readies once, and readies a vertex only if it is certified.
const FATES: [u8; 3] = [CERTIFIED | COMMITTED, CERTIFIED | PASSED, EMPTY | PASSED];

const SLOTS_MAX: usize = 6;

/// For each slot, which of its possible vertices was read, if any.
type Assumed = [Option<u8>; SLOTS_MAX];

/// A node that holds `rounds`, which are 3, 6, 9 and so on.
struct Node<'a> {
    lanes: u8,
    rounds: Vec<Known>,
    vertices: &'a [Vec<Edges>],
    assumed: Cell<Assumed>,
    /// The slots whose vertices the rule asked for in vain.
    missed: RefCell<Vec<usize>>,
}

#[test]
fn nodes_agree_in_two_lanes_of_three_rounds() {
    assert_eq!(check(2, 3, false), 71_705);
}

#[test]
fn nodes_agree_in_three_lanes_of_two_rounds() {
    assert_eq!(check(3, 2, false), 19_961);
}

#[test]
fn nodes_agree_in_one_lane_of_six_rounds() {
    assert_eq!(check(1, 6, false), 829_237);
}

/// Such a vertex is echoed with no seal at its base.
#[test]
fn nodes_agree_though_a_base_lies_past_the_round_that_its_vertex_builds_on() {
    assert_eq!([(2, 2), (1, 4)].map(|(lanes, rounds)| check(lanes, rounds, true)), [6225, 15_861]);
}

/// Checks the first round's slots in every world of this shape; any later round is the first of a
/// shorter one. Returns the number of DAGs, so that a check which has lost its reach fails too.
fn check(lanes: u8, rounds: usize, has_false_bases: bool) -> usize {
    let mut dags = 0;
    for_each_choice(&vec![FATES.to_vec(); usize::from(lanes) * rounds], |world| {
        let echoable = |nth| echoable(lanes, world, nth * OVERLAP, has_false_bases);
        let vertices = Vec::from_iter((1..=rounds as Round).map(echoable));
        let versions = |(slot, fate): (usize, u8)| {
            if fate & CERTIFIED == 0 { 1 } else { vertices[slot / usize::from(lanes)].len() }
        };
        dags += world.iter().copied().enumerate().map(versions).product::<usize>();

        let mut verdicts = vec![BTreeSet::new(); lanes.into()];
        for_each_choice(&Vec::from_iter(world.iter().map(|&fate| holdings(fate))), |held| {
            let node = Node::new(lanes, held, &vertices);
            node.explore([None; SLOTS_MAX], &[], &mut verdicts);
            node.guess(world, &mut verdicts);
        });
        for (lane, verdicts) in verdicts.iter().enumerate() {
            let assumptions = |wanted| {
                verdicts.iter().filter(move |(verdict, _)| *verdict == wanted).map(|(_, assumed)| assumed)
            };
            for keeper in assumptions(Verdict::Keep) {
                let skipper = assumptions(Verdict::Skip).find(|skipper| !clash(keeper, skipper));
                assert_eq!(skipper, None, "lane {lane} forks in {world:?} with {keeper:?} of {vertices:?}");
            }
        }
    });
    dags
}

/// Every set of edges that some correct node would echo in a round.
fn echoable(lanes: u8, world: &[u8], round: Round, has_false_bases: bool) -> Vec<Edges> {
    let checker = Node::new(lanes, world, &[]);
    let earlier = || (0..round).step_by(OVERLAP as usize);
    let links =
        || earlier().flat_map(|linked| (0..1 << lanes).map(move |mask| Some((linked, mask)))).chain([None]);
    let bases = earlier().chain((round + 1 - OVERLAP..round).filter(|_| has_false_bases));
    let all = bases.flat_map(|base| links().map(move |links| Edges { base, links }));
    let echoable = Vec::from_iter(
        all.filter(|edges| earlier().any(|sealed| edges.are_justified(&checker, round, sealed))),
    );
    for base in earlier() {
        let honest = Edges::choose(&checker, round, base).expect("every round of a world is closed");
        assert!(echoable.contains(&honest), "a correct author's {honest:?} are refused in {world:?}");
    }
    echoable
}

/// What a node may hold of a slot's certificates. A ready certificate proves the echo's too.
fn holdings(fate: u8) -> Vec<u8> {
    (0..=fate).filter(|&held| held & !fate == 0 && held != COMMITTED).collect()
}

fn clash(one: &Assumed, other: &Assumed) -> bool {
    one.iter().zip(other).any(|pair| matches!(pair, (Some(a), Some(b)) if a != b))
}

/// Calls `visit` with every way to choose one option from each list.
fn for_each_choice(lists: &[Vec<u8>], mut visit: impl FnMut(&[u8])) {
    let mut choice = vec![0; lists.len()];
    for mut number in 0..lists.iter().map(Vec::len).product() {
        for (chosen, list) in choice.iter_mut().zip(lists) {
            (*chosen, number) = (list[number % list.len()], number / list.len());
        }
        visit(&choice);
    }
}

impl<'a> Node<'a> {
    fn new(lanes: u8, held: &[u8], vertices: &'a [Vec<Edges>]) -> Self {
        let known = |round: &[u8]| {
            let with =
                |kind| (0..).zip(round).map(|(lane, held)| Lanes::from(held & kind != 0) << lane).sum();
            Known {
                certified: with(CERTIFIED),
                empty: with(EMPTY),
                committed: with(COMMITTED),
                passed: with(PASSED),
            }
        };
        let rounds = held.chunks(lanes.into()).map(known).collect();
        Self { lanes, rounds, vertices, assumed: Cell::default(), missed: RefCell::default() }
    }

    /// Counts what the fast path gives as a verdict, if a quorum could seal it. The q - f correct nodes
    /// of that quorum have readied each kept vertex, which leaves too few to pass its slot.
    fn guess(&self, world: &[u8], verdicts: &mut [BTreeSet<(Verdict, Assumed)>]) {
        let Some(kept) = fast_path(self, OVERLAP) else { return };
        let is_kept = |lane: usize| kept >> lane & 1 == 1;
        if (0..verdicts.len()).all(|lane| !is_kept(lane) || world[lane] & PASSED == 0) {
            for (lane, verdicts) in verdicts.iter_mut().enumerate() {
                verdicts
                    .insert((if is_kept(lane) { Verdict::Keep } else { Verdict::Skip }, [None; SLOTS_MAX]));
            }
        }
    }

    /// Runs the rule, and again with each vertex that it missed, but for those that stay `lacking`.
    fn explore(&self, assumed: Assumed, lacking: &[usize], verdicts: &mut [BTreeSet<(Verdict, Assumed)>]) {
        self.assumed.set(assumed);
        for (lane, verdict) in
            decide(self, OVERLAP).into_iter().filter(|&(_, verdict)| verdict != Verdict::Wait)
        {
            verdicts[usize::from(lane)].insert((verdict, assumed));
        }
        let missed = self.missed.take();
        // Nothing is decided by the first round's own edges.
        for (at, &slot) in missed
            .iter()
            .enumerate()
            .filter(|(_, slot)| !lacking.contains(slot) && **slot >= self.lanes.into())
        {
            for version in 0..self.vertices[slot / usize::from(self.lanes)].len() {
                let mut assumed = assumed;
                assumed[slot] = Some(version as u8);
                self.explore(assumed, &[lacking, &missed[..at]].concat(), verdicts);
            }
        }
    }
}

impl View for Node<'_> {
    fn lanes(&self) -> u8 {
        self.lanes
    }

    fn known(&self, round: Round) -> Option<Known> {
        self.rounds.get((round / OVERLAP).checked_sub(1)? as usize).copied()
    }

    fn edges(&self, slot: Slot) -> Option<Edges> {
        self.known(slot.round).filter(|known| known.certified >> slot.lane & 1 == 1)?;
        let nth = (slot.round / OVERLAP - 1) as usize;
        let place = nth * usize::from(self.lanes) + usize::from(slot.lane);
        let version = self.assumed.get()[place];
        self.missed.borrow_mut().extend(version.is_none().then_some(place));
        Some(self.vertices[nth][usize::from(version?)])
    }
}
