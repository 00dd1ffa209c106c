//! Tells when the quorum needs even the few nodes behind a [shared queue](crate::peers::bottleneck).
//!
//! It goes by votes alone. A node whose disk hangs, that is deaf, that is still fetching the log or that lies talks like
//! any other, and the quorum must do without it all the same. Certificates show who votes, but none come in a stall. So
//! while the quorum is *stuck*, though enough nodes are heard, every node may be needed. Afterwards each is *absent* until it has
//! signed some certificates.
//!
//! Liars must gain little by that. So a queue that holds up no more than f nodes is believed only for as long a wait as the
//! quorum's own votes show.

use tidewatch_proof::{NodeId, Signers};

use crate::Time;
use crate::tuning::*;
use crate::wire::vote::Topic;

#[derive(Default)]
pub(crate) struct Absences {
    /// For each node, the certificates of slots and the seals that it has yet to sign.
    owed: Vec<[u8; 2]>,
    /// When too few nodes for a quorum were last heard, or none promptly. A stall until then needs no other cause.
    parted_at: Time,
    is_stuck: bool,
    /// The signers of the last seal.
    sealers: Option<Signers>,
    /// How much longer the quorum takes to vote than its paths explain.
    delay: Time,
}

impl Absences {
    pub(crate) fn new(nodes: usize) -> Self {
        Self { owed: vec![[0; 2]; nodes], ..Self::default() }
    }

    /// Takes over what the last epoch knew. `seats` has each node's id there. A newcomer has yet to show that it votes.
    pub(crate) fn inherit(&mut self, old: &Self, seats: &[Option<NodeId>]) {
        let owed = |seat: &Option<NodeId>| seat.map_or([VOTES_OWED; 2], |id| old.owed[id.index()]);
        *self = Self { owed: seats.iter().map(owed).collect(), sealers: None, ..*old };
    }

    /// Notes how long rounds wait for their seals, how late the quorum's votes have been, and whether enough nodes for one are heard.
    pub(crate) fn watch(&mut self, stall: Time, delay: Time, is_joined: bool, now: Time) {
        if !is_joined {
            self.parted_at = now;
        }
        let is_stuck = is_joined && stall.min(now - self.parted_at) >= LIVE_FOR;
        // Votes that came while it was stuck may be what it had to wait for.
        if std::mem::replace(&mut self.is_stuck, is_stuck) != is_stuck {
            self.owed.fill([VOTES_OWED; 2]);
        }
        self.delay = if is_joined { delay } else { Time::ZERO };
    }

    /// Notes a new certificate. The log needs both kinds, and a node may be fit for only one.
    pub(crate) fn signed(&mut self, topic: Topic, signers: &Signers) {
        let kind = match topic {
            Topic::Slots(..) => 0,
            Topic::Seal(_) => 1,
            Topic::Timeout(_) | Topic::Tick(_) => return,
        };
        if let Topic::Seal(_) = topic {
            self.sealers = Some(signers.clone());
        }
        for signer in signers.iter() {
            let owed = &mut self.owed[signer.index()][kind];
            *owed = owed.saturating_sub(1);
        }
    }

    pub(crate) fn sealers(&self) -> impl Iterator<Item = NodeId> {
        self.sealers.iter().flat_map(Signers::iter)
    }

    pub(crate) fn parted_at(&self) -> Time {
        self.parted_at
    }

    pub(crate) fn is_absent(&self, node: NodeId) -> bool {
        self.owed[node.index()] != [0; 2]
    }

    pub(crate) fn count(&self) -> usize {
        self.owed.iter().filter(|&&owed| owed != [0; 2]).count()
    }

    /// The longest wait that is believed of nodes that are more than f only together with the absent.
    pub(crate) fn credit_with_absent(&self) -> Time {
        self.delay
    }

    /// The longest that is believed of a single node. It is enough to end the repeats that fill a queue.
    pub(crate) fn credit_of_one(&self) -> Time {
        if self.is_stuck { ROUND_WAIT } else { Time::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::vote::Stage;

    const ECHO: Topic = Topic::Slots(Stage::Echo, 1);

    fn absent(absences: &Absences) -> Vec<u16> {
        (0..absences.owed.len() as u16).filter(|&node| absences.is_absent(NodeId(node))).collect()
    }

    #[test]
    fn a_stall_counts_only_from_when_a_quorum_is_heard() {
        let (mut absences, outage) = (Absences::new(4), Time::from_secs(60));
        absences.watch(outage, Time::ZERO, false, outage);
        for (heard_for, is_stuck) in [(LIVE_FOR / 2, false), (LIVE_FOR, true)] {
            absences.watch(outage + heard_for, Time::ZERO, true, outage + heard_for);
            assert_eq!((!absences.credit_of_one().is_zero(), absences.count() == 4), (is_stuck, is_stuck));
        }
    }

    #[test]
    fn only_timely_votes_of_both_kinds_end_an_absence_and_a_new_epoch_does_not() {
        let mut absences = Absences::new(4);
        let sign = |absences: &mut Absences, topic, signers: &[u16]| {
            let signers = Signers::of(4, signers.iter().copied().map(NodeId));
            (0..VOTES_OWED).for_each(|_| absences.signed(topic, &signers));
        };
        absences.watch(LIVE_FOR, Time::ZERO, true, LIVE_FOR);
        [ECHO, Topic::Seal(1)].into_iter().for_each(|topic| sign(&mut absences, topic, &[0, 1, 2, 3]));
        absences.watch(Time::ZERO, Time::ZERO, true, LIVE_FOR);
        sign(&mut absences, ECHO, &[0, 1, 2]);
        sign(&mut absences, Topic::Seal(1), &[0, 1]);
        sign(&mut absences, Topic::Timeout(1), &[2, 3]);
        assert_eq!(absent(&absences), [2, 3]);

        let mut next = Absences::new(4);
        next.inherit(&absences, &[Some(NodeId(3)), Some(NodeId(1)), None, Some(NodeId(0))]);
        assert_eq!(absent(&next), [0, 2]);
    }
}
