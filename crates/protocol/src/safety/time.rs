//! Log time: which ticks move it, and how a round takes them.
//!
//! A tick's certificate has a majority's votes, so at least one is a correct node's. That node had seen the tick's round
//! sealed, and its clock was then in the tick's period. So that round was sealed before the period ended, and whichever
//! round carries the certificate was sealed after it began. Neither bound depends on any delay.
//!
//! A later round's tick can still be the earlier by any time, if laggards signed the other. So a tick that goes far back only
//! puts the time in *doubt*. An era takes another, for a round since then: its signers had seen that time logged.

use tidewatch_proof::{LogTime, Mark, Params, Round};

use crate::Keys;
use crate::wire::vertex::Vertex;
use crate::wire::vote::{Certificate, Statement, Tick};

/// A tick that is further back than this leads to a new era. After a smaller step back, log time waits for the clocks.
const STEP_BACK_SECONDS: u64 = 60;

/// A log's time, and the round of the tick that set it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Dating {
    pub(crate) time: LogTime,
    pub(crate) dated: Round,
    /// The round that first carried a tick from far before that time. A mark has it as its hint.
    doubted: Option<Round>,
    /// Under protocol 1 there is no doubt, and one such tick begins an era.
    is_credulous: bool,
}

impl Dating {
    /// That of a log with this newest mark.
    pub(crate) fn of(params: &Params, mark: Option<&Mark>) -> Self {
        let first = Self { is_credulous: params.protocol == 1, ..Self::default() };
        mark.map_or(first, |mark| {
            let hint = mark.hint.as_slice().try_into().ok().filter(|_| !mark.is_closing);
            Self { time: mark.time, dated: mark.dated, doubted: hint.map(Round::from_le_bytes), ..first }
        })
    }

    /// The hint of a mark that closes no epoch.
    pub(crate) fn hint(self) -> Vec<u8> {
        self.doubted.map_or(Vec::new(), |round| round.to_le_bytes().into())
    }

    /// What a tick in this round would change it to. Each must name a later round than the last, so none can be replayed.
    fn after(self, tick: Tick, round: Round) -> Option<Self> {
        (tick.round > self.dated).then_some(())?;
        let era = match self.time.seconds() {
            Some(last) if tick.seconds.saturating_add(STEP_BACK_SECONDS) < last => match self.doubted {
                None if !self.is_credulous => return Some(Self { doubted: Some(round), ..self }),
                Some(doubted) if tick.round < doubted => return None,
                _ => self.time.era().checked_add(1)?,
            },
            Some(last) if tick.seconds <= last => return None,
            _ => self.time.era(),
        };
        Some(Self { time: LogTime::new(era, tick.seconds)?, dated: tick.round, doubted: None, ..self })
    }

    /// The same in a round that is yet to come.
    fn once_taken(self, tick: Tick) -> Option<Self> {
        self.after(tick, Round::MAX)
    }

    /// What a round that keeps these vertices changes it to.
    ///
    /// Only the first certificate that would move the time is checked, so false ones cost one pairing a round at most.
    /// The lanes take turns at being first.
    pub(crate) fn after_round(
        self,
        params: &Params,
        keys: &dyn Keys,
        round: Round,
        kept: &[&Vertex],
    ) -> Self {
        let mut carried = kept.iter().filter_map(|vertex| vertex.body.extras.as_ref()?.time.as_ref());
        let claim = carried.find_map(|votes| match votes.statement {
            Statement::Tick(tick) if tick.round < round => Some((self.after(tick, round)?, votes)),
            _ => None,
        });
        match claim {
            Some((next, votes)) if Certificate::verify(votes.clone(), params, keys).is_ok() => next,
            _ => self,
        }
    }
}

/// The certified tick that the log has yet to take.
#[derive(Default)]
pub(crate) struct Ticks {
    logged: Dating,
    waiting: Option<(Tick, Certificate)>,
}

impl Ticks {
    /// Whether a tick would move the log's time, also after the one that waits.
    pub(crate) fn is_news(&self, tick: Tick) -> bool {
        let next = self.waiting.as_ref().and_then(|&(waiting, _)| self.logged.once_taken(waiting));
        self.logged.once_taken(tick).is_some() && next.is_none_or(|next| next.once_taken(tick).is_some())
    }

    /// Takes the certificate of a tick that is news.
    pub(crate) fn add(&mut self, tick: Tick, certificate: Certificate) {
        self.waiting = Some((tick, certificate));
    }

    pub(crate) fn set_logged(&mut self, logged: Dating) {
        self.logged = logged;
        self.waiting.take_if(|&mut (tick, _)| logged.once_taken(tick).is_none());
    }

    pub(crate) fn logged(&self) -> Dating {
        self.logged
    }

    pub(crate) fn waiting(&self) -> Option<&Certificate> {
        self.waiting.as_ref().map(|(_, certificate)| certificate)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewatch_proof::{NodeId, Signers, Valley, VoteSignature};

    use super::*;
    use crate::RosterKeys;
    use crate::wire::vertex::{Body, Edges, Extras, Seat};
    use crate::wire::vote::{Aggregate, Slot};

    fn dating(era: u16, seconds: u64, dated: Round) -> Dating {
        Dating { time: LogTime::new(era, seconds).unwrap(), dated, ..Dating::default() }
    }

    #[test]
    fn a_tick_moves_the_time_on_or_begins_an_era() {
        let after = |round, seconds| dating(2, 1000, 7).after(Tick { round, seconds }, 9);
        assert_eq!(after(8, 1005), Some(dating(2, 1005, 8)));
        let doubted = Dating { doubted: Some(9), ..dating(2, 1000, 7) };
        assert_eq!(after(8, 935), Some(doubted));
        let next = |round, seconds| doubted.after(Tick { round, seconds }, 12);
        assert_eq!([next(8, 935), next(9, 935)], [None, Some(dating(3, 935, 9))]);
        assert_eq!(next(8, 1005), Some(dating(2, 1005, 8)), "a later time is not in doubt");
        assert_eq!([after(8, 1000), after(8, 940)], [None; 2], "a small step back is waited out");
        assert_eq!([after(7, 1005), after(7, 935)], [None; 2], "a tick cannot be replayed");
    }

    /// Earlier releases have sealed such rounds. `tidewatch status` fails until the valley has left this protocol.
    #[test]
    fn under_protocol_1_one_tick_begins_an_era_and_no_mark_has_a_doubt() {
        let params = Params { protocol: 1, ..Valley::new([1; 32], 4, 1).unwrap().roster.params() };
        let mark = Mark { time: LogTime::new(2, 1000).unwrap(), dated: 7, ..Mark::default() };
        let after = Dating::of(&params, Some(&mark)).after(Tick { round: 8, seconds: 935 }, 9).unwrap();
        assert_eq!((after.time, after.dated, after.hint()), (LogTime::new(3, 935).unwrap(), 8, vec![]));
    }

    /// The dating after round 9 among seven nodes, whose vertices carry ticks with so many signers claimed and true.
    fn after_round(carried: &[(Tick, u16, usize)]) -> Dating {
        let Valley { roster, nodes, .. } = Valley::new([1; 32], 7, 1).unwrap();
        let params = roster.params();
        let keys = RosterKeys::new(Arc::new(roster), Valley::node_secret(&[1; 32], NodeId(0)));
        let vertices = Vec::from_iter(carried.iter().map(|&(tick, claimed, signed)| {
            let statement = Statement::Tick(tick);
            let votes = Vec::from_iter(nodes.iter().map(|node| node.sign_vote(&statement.message(&params))));
            let signers = Signers::of(7, (0..claimed).map(NodeId));
            let time =
                Aggregate { statement, signers, signature: VoteSignature::sum(&votes[..signed]).unwrap() };
            let mut body = Body::new(Edges { base: 8, links: None }, Vec::new(), false);
            body.extras = Some(Extras { time: Some(time), ..Extras::default() });
            let seat = Seat { slot: Slot { round: 9, lane: 0 }, term: 0, author: NodeId(0) };
            Vertex::build(seat, body, 1.0, &params, &keys).0
        }));
        dating(0, 1000, 4).after_round(&params, &keys, 9, &Vec::from_iter(&vertices))
    }

    #[test]
    fn a_round_takes_only_a_tick_that_a_majority_has_signed_for_an_earlier_round() {
        let (tick, before) = (Tick { round: 8, seconds: 1005 }, dating(0, 1000, 4));
        assert_eq!(after_round(&[(tick, 4, 4)]), dating(0, 1005, 8));
        assert_eq!(after_round(&[(Tick { round: 3, seconds: 500 }, 4, 4), (tick, 4, 4)]), dating(0, 1005, 8));
        assert_eq!(after_round(&[(tick, 3, 3)]), before);
        assert_eq!(after_round(&[(tick, 4, 2)]), before);
        assert_eq!(after_round(&[(Tick { round: 9, ..tick }, 7, 7)]), before);
    }

    /// Liars can make up one tick with a few wrong clocks.
    #[test]
    #[should_panic(expected = "it is set back")]
    fn known_issue_one_tick_does_not_set_log_time_back_under_protocol_1() {
        let params = Params { protocol: 1, ..Valley::new([1; 32], 4, 1).unwrap().roster.params() };
        let mark = Mark { time: LogTime::new(2, 1000).unwrap(), dated: 7, ..Mark::default() };
        let after = Dating::of(&params, Some(&mark)).after(Tick { round: 8, seconds: 935 }, 9);
        assert!(after.is_none_or(|it| it.time == mark.time), "it is set back");
    }
}
