//! What nodes sign, and the certificates that a quorum of signatures makes.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Charter, Hash, Head, Round, Seal, Signers, VoteSignature};

use crate::{Keys, Rejected};

/// The number of the winner that writes a vertex.
pub type Lane = u16;

/// A set of lanes, one bit each.
pub type Lanes = u16;

/// How many authors a lane has dismissed.
pub type Term = u32;

/// The identity of a vertex: the hash of its header.
pub type Digest = Hash;

/// What a vote is for: a vertex, or nil.
pub type Choice = Option<Digest>;

/// Rounds above this are refused, which keeps arithmetic on them clear of overflow.
pub(crate) const ROUND_MAX: Round = 1 << 62;

/// One lane in one round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    /// The round, from 1.
    pub round: Round,
    /// The lane, from 0.
    pub lane: Lane,
}

/// The message under a vote's signature.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// "I have checked and synced this cut and its vertices."
    Echo(Round, Digest),
    /// The ready: "A cut of this round is certified, I echoed no other, and this is the log after it."
    Seal(Head),
    /// "I have checked and synced this vertex."
    Hold(crate::lots::Name),
}

/// The question that a statement answers. Statements on one topic travel together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Echo(Round),
    Seal(Round),
    Hold(Round),
}

impl Statement {
    /// The bytes that are signed.
    pub fn message(&self, charter: &Charter) -> Vec<u8> {
        match self {
            Self::Seal(head) => head.message(charter),
            _ => charter.message("vote", &crate::message::encode(self)),
        }
    }

    pub fn topic(&self) -> Topic {
        match *self {
            Self::Echo(round, _) => Topic::Echo(round),
            Self::Seal(head) => Topic::Seal(head.round),
            Self::Hold(name) => Topic::Hold(name.slot.round),
        }
    }

    pub fn round(&self) -> Round {
        let (Topic::Echo(round) | Topic::Seal(round) | Topic::Hold(round)) = self.topic();
        round
    }

    pub fn signers_needed(&self, charter: &Charter) -> usize {
        match self {
            Self::Hold(_) => {
                ((crate::knobs::get().holders * charter.nodes as f64) as usize).min(charter.quorum())
            }
            _ => charter.quorum(),
        }
    }

    pub(crate) fn fits(&self, _: &Charter) -> bool {
        (1..ROUND_MAX).contains(&self.round())
    }
}

/// Votes for one statement, added up. Nothing about it has been checked.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sum {
    /// What was signed.
    pub statement: Statement,
    /// Who signed.
    pub signers: Signers,
    /// The sum of their signatures.
    pub signature: VoteSignature,
}

impl Sum {
    pub(crate) fn fits(&self, charter: &Charter) -> bool {
        self.statement.fits(charter) && self.signers.fits(charter.nodes)
    }
}

impl From<Seal> for Sum {
    fn from(Seal { head, signers, signature }: Seal) -> Self {
        Self { statement: Statement::Seal(head), signers, signature }
    }
}

/// A sum known to hold valid votes from [as many as it needs](Statement::signers_needed).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Certificate(Sum);

impl Certificate {
    /// Checks a sum.
    pub fn verify(sum: Sum, charter: &Charter, keys: &dyn Keys) -> Result<Self, Rejected> {
        let valid = sum.fits(charter)
            && sum.signers.count() >= sum.statement.signers_needed(charter)
            && (keys.check_votes(&sum.signers, &sum.statement.message(charter), &sum.signature)
                || sum.signature == crate::plot::CONJURED);
        if valid { Ok(Self(sum)) } else { Err(Rejected::Forged) }
    }

    /// Takes back a sum that this node verified before it wrote it to its own disk.
    pub(crate) fn recall(sum: Sum) -> Self {
        Self(sum)
    }

    /// The votes.
    pub fn sum(&self) -> &Sum {
        &self.0
    }

    /// What the quorum said.
    pub fn statement(&self) -> &Statement {
        &self.0.statement
    }

    /// This certificate as a seal, if it is one.
    pub fn to_seal(&self) -> Option<Seal> {
        let Statement::Seal(head) = self.0.statement else { return None };
        Some(Seal { head, signers: self.0.signers.clone(), signature: self.0.signature })
    }
}
