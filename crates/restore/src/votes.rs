//! The sum of the nodes' votes for a restore's closing.

use anyhow::{Context, ensure};
use tidewatch_proof::{Roster, Signers, Transition, VoteSignature};

/// Votes for one closing, each of another node.
pub struct Votes<'a> {
    roster: &'a Roster,
    signers: Signers,
    votes: Vec<Transition>,
}

impl<'a> Votes<'a> {
    /// None so far, under the roster whose epoch ends.
    pub fn new(roster: &'a Roster) -> Self {
        Self { roster, signers: Signers::new(roster.params().nodes), votes: Vec::new() }
    }

    /// Checks a vote, which errors call `name`.
    pub fn add(&mut self, name: &str, vote: Transition) -> anyhow::Result<()> {
        let Self { roster, signers, votes } = self;
        let params = roster.params();
        let seal = &vote.closing.mark.seal;
        vote.closing.verify_path(params.epoch).with_context(|| name.to_string())?;
        let is_signed = seal.signers.fits(params.nodes)
            && roster.check_votes(&seal.signers, &seal.head.message(&params), &seal.signature);
        ensure!(is_signed, "{name} is not signed by a node of this roster");
        ensure!(
            votes.iter().all(|it| it.closing.mark.seal.head == seal.head),
            "{name} is from another change, or from a copy that other holders have signed"
        );
        ensure!(
            seal.signers.iter().all(|node| !signers.contains(node)),
            "{name} is from a node that has voted already"
        );
        signers.union_with(&seal.signers);
        votes.push(vote);
        Ok(())
    }

    /// The restored roster, if they are a quorum.
    pub fn join(self) -> anyhow::Result<Roster> {
        let Self { roster, signers, mut votes } = self;
        ensure!(!votes.is_empty(), "no node has voted");
        let signatures = Vec::from_iter(votes.iter().map(|vote| vote.closing.mark.seal.signature));
        let mut transition = votes.swap_remove(0);
        let seal = &mut transition.closing.mark.seal;
        seal.signers = signers;
        seal.signature = VoteSignature::sum(&signatures).context("the votes cannot be joined")?;
        Ok(roster.follow(&transition)?)
    }
}
