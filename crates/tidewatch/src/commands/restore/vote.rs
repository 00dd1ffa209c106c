//! The nodes' votes for a restore's closing, and their sum.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use tidewatch_archive::Place;
use tidewatch_node::Node;
use tidewatch_proof::{ChangeText, Roster, Transition};
use tidewatch_restore::{Voter, Votes};

use crate::commands::roster::change_file::ChangeFile;
use crate::commands::roster::copy;
use crate::output::{say, warn};

const CHANGE: &str = "change.toml";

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
        copies.extend(copies.is_empty().then(|| CHANGE.into()));
        let (node, mut file) = (Node::load(&self.config)?, ChangeFile::load_all(&copies)?);
        let voter = Voter::new(node, file.text.clone(), &file.end)?;
        let (roster, id, head) = (voter.roster.clone(), voter.id, voter.head);
        let terms = file.successor(&roster)?.terms;
        file.check_signatures(&roster, terms)?;
        file.drop_spare_signatures(&roster);
        let order =
            file.signed(terms).context("nobody has signed the change: see `tidewatch roster sign`")?.order;
        let transition = voter.vote(&order, (archive, self.also.as_ref()), ignored, &super::teller()).await?;
        warn(format!("Node {id} holds all {} entries that are restored.", head.size));
        Ok(say(serde_json::to_string(&transition)?)?)
    }
}

impl SealArgs {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let roster = Roster::load(&self.roster)?;
        let mut votes = Vec::new();
        for path in &self.votes {
            let name = path.display();
            let text = fs::read(path).with_context(|| format!("cannot read {name}"))?;
            let vote: Transition = serde_json::from_slice(&text)
                .map_err(|_| anyhow!("{name} is not what this release's `tidewatch restore node` prints"))?;
            votes.push((name.to_string(), vote));
        }
        let is_sealed = votes.iter().all(|(_, vote)| has(&roster, &vote.text));
        let next = if is_sealed {
            let open = ChangeFile::load_all(&[CHANGE.into()]).ok().filter(|it| !it.end.is_empty());
            ensure!(
                open.is_none_or(|it| has(&roster, &it.text))
                    && roster.transitions().next_back().is_some_and(|it| it.text == votes[0].1.text),
                "these votes are for an earlier restore, which the roster has already. Give those that `tidewatch restore node` \
                 has printed for this one"
            );
            warn("The roster has this restore already, and stays as it is.");
            roster
        } else {
            let mut sum = Votes::new(&roster);
            votes.into_iter().try_for_each(|(name, vote)| sum.add(&name, vote))?;
            sum.join()?
        };
        copy::extend(&self.roster, &next)?;
        let (epoch, index) = (next.params().epoch, next.first_index());
        Ok(say(format!(
            "Roster {epoch} is in force from index {index}. Give every node {}, and start them.",
            self.roster.display()
        ))?)
    }
}

fn has(roster: &Roster, change: &ChangeText) -> bool {
    roster.transitions().any(|it| it.text == *change)
}
