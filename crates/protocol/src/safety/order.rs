//! The ordering rule, which every node runs alone on the certificates that it happens to hold.
//!
//! A committed slot is kept and an empty one is skipped. Any other slot is in doubt, and takes as its
//! *anchor* the first slot of a later round that is not skipped. If the anchor is kept, the slot is
//! kept exactly when the anchor links it. If the anchor is undecided, so is the slot.
//!
//! Two nodes cannot differ. No vertex may omit a committed slot or link an empty one, so an anchor
//! never contradicts a certificate; and by induction from the later rounds, both find the same anchor.

use tidewatch_proof::Round;

pub use crate::wire::vertex::{Edges, OVERLAP};
pub use crate::wire::vote::Known;
use crate::wire::vote::{Lane, Lanes, Slot, all_lanes};

impl Edges {
    /// The edges of a new vertex, which link all that is certified. `None` while a round is not closed.
    pub fn choose(view: &impl View, round: Round, base: Round) -> Option<Self> {
        for earlier in rounds_before(round, base) {
            let known = view.known(earlier).filter(|known| known.is_closed(view.lanes()))?;
            if known.certified != 0 {
                return Some(Self { base, links: Some((earlier, known.certified)) });
            }
        }
        Some(Self { base, links: None })
    }

    /// Whether the certificates in view justify every link and every omission of a vertex in `round`.
    /// The viewer's own seal, `sealed`, vouches for `base` and excuses nothing above it.
    pub fn are_justified(&self, view: &impl View, round: Round, sealed: Round) -> bool {
        if self.vouched(round) > sealed {
            return false;
        }
        for earlier in rounds_before(round, self.base) {
            let Some(known) = view.known(earlier) else { return false };
            let linked = self.linked(earlier);
            if linked & !known.certified != 0 || linked | known.omittable() != all_lanes(view.lanes()) {
                return false;
            }
            if linked != 0 {
                return true;
            }
        }
        self.links.is_none()
    }

    /// The round up to which a certified vertex of `round` shows that a seal exists. Its edges say nothing of the two
    /// rounds before, so a base there is no reason to wait for their seals, and no proof of them either.
    pub(crate) fn vouched(&self, round: Round) -> Round {
        self.base.min(round.saturating_sub(OVERLAP))
    }

    fn linked(&self, round: Round) -> Lanes {
        self.links.filter(|&(linked, _)| linked == round).map_or(0, |(_, lanes)| lanes)
    }
}

/// What one node knows of the DAG.
pub trait View {
    /// The lanes in a round.
    fn lanes(&self) -> u8;
    /// The certificates held for a round, or `None` if there is nothing.
    fn known(&self, round: Round) -> Option<Known>;
    /// The edges of the slot's certified vertex, if that is held.
    fn edges(&self, slot: Slot) -> Option<Edges>;
}

/// What becomes of a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// Its entries go to the log.
    Keep,
    /// They do not.
    Skip,
    /// This node cannot tell yet.
    Wait,
}

/// The verdict on each slot of a round, in the round's order.
pub fn decide(view: &impl View, round: Round) -> Vec<(Lane, Verdict)> {
    let later = (round..).step_by(OVERLAP as usize).map_while(|round| Some((round, view.known(round)?)));
    let mut verdicts: Vec<_> = lane_order(round, view.lanes()).map(|lane| (lane, Verdict::Wait)).collect();
    let mut anchor = None;
    for (round, known) in later.collect::<Vec<_>>().into_iter().rev() {
        let judged = |lane| (lane, judge(Slot { round, lane }, known, anchor));
        verdicts = lane_order(round, view.lanes()).map(judged).collect();
        match verdicts.iter().find(|(_, verdict)| *verdict != Verdict::Skip) {
            Some(&(lane, Verdict::Keep)) => anchor = view.edges(Slot { round, lane }),
            Some(_) => anchor = None,
            None => {}
        }
    }
    verdicts
}

/// The fast path: the lanes that a round will keep if nothing goes wrong, which are all that are certified. `None`
/// unless the rest are empty, and none is passed.
///
/// This is a guess, which a quorum can make true. If q nodes have each readied all these vertices,
/// none of the slots can ever be passed. No vertex may then omit them, so the rule can only keep them.
pub fn fast_path(view: &impl View, round: Round) -> Option<Lanes> {
    let known = view.known(round)?;
    let is_plain =
        known.certified | known.empty == all_lanes(view.lanes()) && known.certified & known.passed == 0;
    is_plain.then_some(known.certified)
}

/// The order of a round's slots. It rotates, so that no lane is always the first anchor.
pub fn lane_order(round: Round, lanes: u8) -> impl Iterator<Item = Lane> {
    let first = (round / OVERLAP % Round::from(lanes)) as Lane;
    (0..lanes).map(move |place| (first + place) % lanes)
}

/// `anchor` is `None` while the slot's anchor is undecided, or its vertex is not held.
fn judge(slot: Slot, known: Known, anchor: Option<Edges>) -> Verdict {
    let bit = 1 << slot.lane;
    if known.committed & bit != 0 {
        return Verdict::Keep;
    }
    if known.empty & bit != 0 {
        return Verdict::Skip;
    }
    match anchor {
        // An anchor's silence below its base is no omission. The seal that it names settles the slot.
        Some(edges) if edges.base >= slot.round => Verdict::Wait,
        Some(edges) if edges.linked(slot.round) & bit != 0 => Verdict::Keep,
        Some(_) => Verdict::Skip,
        None => Verdict::Wait,
    }
}

fn rounds_before(round: Round, base: Round) -> impl Iterator<Item = Round> {
    std::iter::successors(round.checked_sub(OVERLAP), |round| round.checked_sub(OVERLAP))
        .take_while(move |&round| round > base)
}
