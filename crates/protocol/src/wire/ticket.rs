//! What nodes tell each other about [who writes in a lane](crate::election).

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{NodeId, Params, Round, Signers, VoteSignature};

use super::encode;
use crate::wire::vote::{Lane, Term};
use crate::{Keys, Rejected};

/// A node's claim to a term.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// The lane.
    pub lane: Lane,
    /// The term.
    pub term: Term,
    /// The node that claims it.
    pub holder: NodeId,
    /// Its signature on the lane and the term, with its vote key.
    pub signature: VoteSignature,
}

impl Ticket {
    /// The ticket of the node that holds `keys`.
    pub fn draw(params: &Params, keys: &dyn Keys, holder: NodeId, lane: Lane, term: Term) -> Self {
        Self { lane, term, holder, signature: keys.sign_vote(&message(params, lane, term)) }
    }

    /// How many nodes can be expected to hold a better ticket. The lowest rank wins.
    pub fn rank(&self, params: &Params) -> f64 {
        let [a, b, c, d, e, f, ..] = *blake3::hash(&encode(self)).as_bytes();
        u64::from_le_bytes([a, b, c, d, e, f, 0, 0]) as f64 / (1u64 << 48) as f64 * params.nodes as f64
    }

    /// Checks the signature, at the cost of a pairing.
    pub(crate) fn verify(&self, params: &Params, keys: &dyn Keys) -> Result<(), Rejected> {
        let is_valid = self.holder.index() < params.nodes && {
            let signer = Signers::of(params.nodes, [self.holder]);
            keys.check_votes(&signer, &message(params, self.lane, self.term), &self.signature)
        };
        if is_valid { Ok(()) } else { Err(Rejected::Forged) }
    }
}

/// A lane's present term, as one node knows it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Office {
    /// The term's number.
    pub term: Term,
    /// Its first round. The lane's slots just before it are *orphans*: nobody waits for their vertices any more.
    pub start: Round,
    /// The author of its latest certified vertex, or until there is one, the holder of the best ticket that has been shown.
    pub author: Option<NodeId>,
}

/// Each epoch counts its terms from 0, so a ticket names it, or the last epoch's winners would win again. Journals hold
/// tickets of the first epoch that name none.
fn message(params: &Params, lane: Lane, term: Term) -> Vec<u8> {
    let epoch = if params.epoch > 1 { encode(&params.epoch) } else { Vec::new() };
    params.message("ticket", &[encode(&(lane, term)), epoch].concat())
}
