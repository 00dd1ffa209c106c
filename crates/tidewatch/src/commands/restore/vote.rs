//! The nodes' votes for a restore's closing, and their sum.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use tidewatch_archive::Place;
use tidewatch_node::Node;
use tidewatch_proof::{Entry, Purpose, Roster, Signers, Transition, VoteSignature};
use tidewatch_protocol::{Log, reset_journal};
use tidewatch_store::Store;

use super::end::{End, grown};
use super::folder::{self, Note};
use super::{fill, propose, survivors};
use crate::commands::roster::change_file::ChangeFile;
use crate::commands::roster::copy;
use crate::output::{say, warn};

#[derive(clap::Args)]
pub(super) struct NodeArgs {
    /// The node's config file
    #[arg(long, short, default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
    /// An archive to fill the node's log from, if there is one. Then the signed change, or the copies of it that holders have
    /// signed apart [default: change.toml]
    #[arg(value_name = "ARCHIVE|CHANGE")]
    given: Vec<Place>,
    /// A second archive. Under a retention, an empty node then takes only what follows the newest snapshot that both hold
    #[arg(long, value_name = "ARCHIVE")]
    also: Option<Place>,
}

#[derive(clap::Args)]
pub(super) struct SealArgs {
    /// What `node` printed
    #[arg(required = true, value_name = "VOTE")]
    votes: Vec<PathBuf>,
    /// The valley's roster
    #[arg(long, default_value = "roster.toml", value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
}

impl NodeArgs {
    pub(super) async fn run(self, ignored: &[u16]) -> anyhow::Result<()> {
        let (mut copies, mut archive) = (Vec::new(), None);
        for given in &self.given {
            match given {
                Place::Folder(path) if path.is_file() || path.extension() == Some("toml".as_ref()) => {
                    copies.push(path.clone());
                }
                place => ensure!(archive.replace(place).is_none(), "give a second archive with --also"),
            }
        }
        copies.extend(copies.is_empty().then(|| "change.toml".into()));
        let (node, mut file) = (Node::load(&self.config)?, ChangeFile::load_all(&copies)?);
        let (end, head) = borsh::from_slice::<End>(&file.end)
            .ok()
            .zip(file.text.heads().last())
            .context("the change is not one that this release's `tidewatch restore propose` wrote")?;
        let roster = Arc::new(copy::after(&node.roster, &end.changes).context("the change")?);
        ensure!(
            roster.follows_from(&node.roster),
            "the change is for another roster than {}. If it has been applied, just start the node. Otherwise give this \
             node's roster to `tidewatch restore propose`, or that command's roster to this node",
            node.config.roster.display()
        );
        let id = roster
            .find_node(&node.secret.public())
            .context("the roster does not have this node, which joins as any newcomer does")?;
        let terms = file.successor(&roster)?.terms;
        file.check_signatures(&roster, terms)?;
        let order =
            file.signed(terms).context("nobody has signed the change: see `tidewatch roster sign`")?.order;
        order.verify(&roster, Purpose::Enact)?;
        end.clock.map_or(Ok(()), propose::check_date)?;
        let tree = end.tree();
        ensure!((tree.size(), tree.root()) == (head.size, head.root), "the change's `end` is damaged");
        let closing = end.closing(&roster, (head.round, &order), id, &node.secret)?;
        let transition = Transition { text: file.text, closing };

        let (disk, note) = Note::lock(&node)?;
        match note {
            Some(Note::Offered(nonce)) if transition.text.nonces().any(|it| it == nonce) => {}
            Some(Note::Voted(earlier, _)) if *earlier == transition => {}
            _ => bail!(
                "the change was not made from this node's present offer, so it may be one of an earlier try, and lack what \
                 {} holds. If a quorum of others can vote, do without this node. Otherwise delete the change, and begin \
                 again with `tidewatch restore offer`",
                node.config.data.display()
            ),
        }
        survivors::check(&roster, head.size, ignored).await?;
        let (mut store, _) = folder::open(&node, disk)?;
        if let Some(place) = archive {
            fill::from_archive((&mut store, &node.config.data), (place, self.also.as_ref()), &roster, &end)
                .await?;
        }
        let last = [transition.closing.order.clone(), transition.closing.mark.entry.clone()];
        let rest = [rest_of_log(&store, &end, &node)?, last.into()].concat();

        // The node must never vote in the old epoch again, whatever becomes of the restore.
        reset_journal(&mut store, None)?;
        tidewatch_node::install::declare_first_boot(&node, store)?;
        Note::Voted(Box::new(transition.clone()), Some(rest)).write(&node)?;
        warn(format!("Node {id} holds all {} entries that are restored.", head.size));
        Ok(say(serde_json::to_string(&transition)?)?)
    }
}

/// What leads from a node's log to the restored one. A node that lacks any of it must not vote, or the seal could outlive its log.
fn rest_of_log(store: &Store, end: &End, node: &Node) -> anyhow::Result<Vec<Entry>> {
    let (own, restored, data) = (store.frontier(), end.tree(), node.config.data.display());
    let carried = end.recent.iter().chain(&end.tail);
    let first = restored.size().saturating_sub(carried.clone().count() as u64);
    let known = own.size().checked_sub(first).with_context(|| {
        format!(
            "{data} lacks the entries from index {} to {first}, and a node votes only for a log that it holds. Run this again, \
             and name an archive that has them. To get them from a disk that is left, first run `tidewatch archive copy --once \
             --from-node CONFIG ARCHIVE` for its node. Or do without this node, if a quorum of others can vote",
            own.size()
        )
    })?;
    let rest = Vec::from_iter(carried.skip(known as usize).cloned());
    ensure!(
        grown(own, &rest) == restored,
        "FORK: {data} holds another log than the one that is restored. Move it away, and let the node fetch the log once the \
         others have been restored"
    );
    Ok(rest)
}

impl SealArgs {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let (roster, mut votes) = (Roster::load(&self.roster)?, Vec::<Transition>::new());
        let (params, mut signers) = (roster.params(), Signers::new(roster.params().nodes));
        for path in &self.votes {
            let name = path.display();
            let text = fs::read(path).with_context(|| format!("cannot read {name}"))?;
            let vote: Transition = serde_json::from_slice(&text)
                .map_err(|_| anyhow!("{name} is not what this release's `tidewatch restore node` prints"))?;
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
        }
        let signatures = Vec::from_iter(votes.iter().map(|vote| vote.closing.mark.seal.signature));
        let mut transition = votes.swap_remove(0);
        let seal = &mut transition.closing.mark.seal;
        seal.signers = signers;
        seal.signature = VoteSignature::sum(&signatures).context("the votes cannot be joined")?;
        let next = roster.follow(&transition)?;
        copy::extend(&self.roster, &next)?;
        let (epoch, index) = (next.params().epoch, next.first_index());
        Ok(say(format!(
            "Roster {epoch} is in force from index {index}. Give every node {}, and start them.",
            self.roster.display()
        ))?)
    }
}
