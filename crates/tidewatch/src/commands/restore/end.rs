//! Where an archive ends, and the closing that follows it there.
//!
//! It may end in the middle of a round. That round's first entries are saved like any others, so the closing's mark dates them.

use anyhow::{Context, ensure};
use jiff::Timestamp;
use tidewatch_archive::{Archive, Copier};
use tidewatch_follower::export::timestamp;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{
    Closing, Head, LogState, Mark, NodeId, NodeSecret, Order, Receipt, Roster, Seal, Signers,
};

/// How far log time may be ahead of a clock that is right.
const LOG_TIME_AHEAD_S_MAX: u64 = 60;

pub(super) struct End {
    /// The log that is restored.
    pub(super) tree: Frontier,
    /// The index of its first mark.
    pub(super) first_mark: Option<u64>,
    state: LogState,
    mark: Mark,
}

impl End {
    pub(super) async fn of(archive: &Archive) -> anyhow::Result<Self> {
        let mut snapshot = Copier::resume(archive.clone()).await?.snapshot();
        // An order is the last entry of its round, and counts only with its closing mark.
        snapshot.entries.pop_if(|last| Order::of(last).is_some());
        let last =
            snapshot.entries.first().context("it has no mark, so no round in it is known to be whole")?;
        let mut tree = snapshot.before.clone();
        snapshot.entries.iter().for_each(|entry| tree.push(entry.leaf()));
        let (state, roster) = (snapshot.state_after(&tree)?, archive.roster());
        let mark = last.mark().context("its last mark is malformed")?;
        ensure!(
            mark.roster == roster.hash(),
            "it ends under another roster than number {}, which came into force at index {}. Use an archive that reaches further. \
             If there is none, take the later changes out of the roster and the archive's folder `changes`, and afterwards give \
             every client the new roster by hand",
            roster.params().epoch,
            roster.first_index()
        );
        Ok(Self { tree, first_mark: snapshot.first_mark, state, mark })
    }

    /// Its log time.
    pub(super) fn seconds(&self) -> Option<u64> {
        self.mark.time.seconds()
    }

    /// The date of a restore from here, which tells two restores apart. A clock that is behind the archive may be wrong, or
    /// the nodes' clocks may have been, and only the operator knows which.
    pub(super) fn date(&self, roster: &Roster, given: Option<Timestamp>) -> anyhow::Result<u32> {
        let now = Timestamp::now().as_second();
        let wished = given.map_or(now, Timestamp::as_second);
        ensure!(
            wished.saturating_add_unsigned(LOG_TIME_AHEAD_S_MAX) >= now,
            "that date has passed by this machine's clock, so an earlier try may have had it: give `--date now`"
        );
        let date = u32::try_from(wished.max(now));
        let date = date.ok().context("a restore's date must lie between 1970 and 2106")?;
        let (logged, last) = (self.seconds().unwrap_or(0), roster.params().restored_at);
        let [own, reached, earlier] =
            [date.into(), logged, last.into()].map(|seconds| timestamp(1000 * seconds));
        ensure!(
            date > last,
            "this restore would be dated {own}, and the valley's last one is dated {earlier}. Set the clock. If that one lay \
             ahead, add the time that has passed since it was made, and give the result as `--date`"
        );
        ensure!(
            given.is_some() || logged <= u64::from(date) + LOG_TIME_AHEAD_S_MAX,
            "this machine's clock says {own}, and the archive reaches to {reached}: set the clock. If it is right, and the \
             nodes' clocks were ahead, give `--date now`"
        );
        Ok(date)
    }

    /// What is restored and what may be missing, in plain words.
    pub(super) fn account(&self, roster: &Roster) -> String {
        let (size, round) = (self.tree.size(), self.mark.round);
        let time = self.mark.time.unix_ms().map_or("an unknown time".into(), timestamp);
        let (quorum, nodes) = (roster.params().quorum(), roster.params().nodes);
        format!(
            "The archive reaches to the log's first {size} entries, which were logged up to {time}.\n\
             MISSING is whatever the valley saved after that. Its gauges have had receipts for it, so they no longer hold it.\n\
             Those receipts, and any other under a seal from after round {round}, will be refused from now on.\n\
             Any later change of the roster is undone too, so revoke again whatever it revoked.\n\
             `tidewatch archive show --json` gives each gauge's last number that is restored, and `tidewatch audit` finds any damage.\n\
             The keys of {quorum} of the {nodes} nodes are needed."
        )
    }

    /// The end of the epoch in the next round, under one node's vote. Every node works out the same.
    pub(super) fn closing(
        &self,
        roster: &Roster,
        order: &Order,
        node: NodeId,
        secret: &NodeSecret,
    ) -> Closing {
        let (params, Mark { round, time, dated, .. }) = (roster.params(), self.mark.clone());
        let round = round.max(params.base()) + 1;
        let mark =
            Mark { round, time, dated, is_closing: true, roster: order.terms.roster, ..Mark::default() };
        let (mut state, mut tree, order) = (self.state.clone(), self.tree.clone(), order.to_entry());
        let mut entries = std::mem::take(&mut state.undated);
        let start = tree.size() - entries.len() as u64;
        entries.push(order.clone());
        state.end_round(start, &mut entries, mark, &params.network);
        let entry = entries.pop().expect("a round ends with its mark");
        tree.push(order.leaf());
        let index = tree.size();
        let path = merkle::inclusion_path(index, index + 1, |range| tree.peak(&range))
            .expect("it is the earlier tree's peaks");
        tree.push(entry.leaf());
        let head = Head { round, size: tree.size(), root: tree.root() };
        let seal = Seal {
            head,
            signers: Signers::of(params.nodes, [node]),
            signature: secret.sign_vote(&head.message(&params)),
        };
        Closing { order, mark: Receipt { entry, index, path, seal } }
    }
}
