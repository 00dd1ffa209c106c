//! The commands that take a change from its file into force, and a roster's file forward.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::ProgressBar;
use serde_json::json;
use tidewatch_client::roster::{self, ApplyError, ApplyOptions, Progress, Step};
use tidewatch_proof::{Error, HolderSecret, Order, Params, Roster, RosterFile, secret_file};

use super::change_file::ChangeFile;
use super::show::{describe, explain, tally};
use super::{RosterPath, copy, propose, words};
use crate::commands::connect::block_on;
use crate::output::{say, warn};

/// `apply` has neither failed nor finished: its change is in force, or may yet be.
const EXIT_UNFINISHED: i32 = 3;
/// Time for each follower, and each archive at its usual pace, to call twice.
const FAREWELL: Duration = Duration::from_secs(21);

#[derive(clap::Subcommand)]
pub(super) enum Enactment {
    /// Say in plain words what a change does, and who has signed it
    Show {
        /// The change
        #[arg(default_value = "change.toml")]
        change: PathBuf,
        #[command(flatten)]
        roster: RosterPath,
    },
    /// Show a change, and add a holder's signature to it. This needs no network
    Sign(Sign),
    /// Put a signed change in force, and bring the roster's file up to date. It is safe to run again
    ///
    /// It exits with 1 only if it has set nothing in motion, and with 3 if the change is undecided or unfinished.
    Apply(Apply),
    /// Bring a roster's file up to date, from any of its nodes that still runs
    Update {
        #[command(flatten)]
        roster: RosterPath,
    },
    /// Give an authority to a roster that has none. Every node must then be started with the new file
    Adopt {
        /// The public parts that `tidewatch keygen holder` printed
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        /// How many of them must sign a change [default: a majority]
        #[arg(long)]
        threshold: Option<u8>,
        #[command(flatten)]
        roster: RosterPath,
    },
}

#[derive(clap::Args)]
pub(super) struct Sign {
    /// The change
    #[arg(default_value = "change.toml")]
    change: PathBuf,
    /// The holder's secret key
    #[arg(long, default_value = "holder.key", value_name = "FILE")]
    key: PathBuf,
    /// Sign without being asked
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    roster: RosterPath,
}

#[derive(clap::Args)]
pub(super) struct Apply {
    /// The change, or the copies of it that holders have signed apart
    #[arg(default_value = "change.toml", value_name = "CHANGE")]
    copies: Vec<PathBuf>,
    /// The nodes beyond a quorum of the next roster that must be ready [default: half of those that may fail, if the
    /// nodes or the protocol change]
    #[arg(long, value_name = "COUNT")]
    spare: Option<usize>,
    /// Give up after this long without progress
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = tidewatch_rules::duration::parse)]
    timeout: Duration,
    #[command(flatten)]
    roster: RosterPath,
}

impl Enactment {
    pub(super) fn run(self, json: bool) -> anyhow::Result<()> {
        match self {
            Self::Show { change, roster } => {
                let (roster, mut file) = (roster.load()?, ChangeFile::load(&change)?);
                describe(&roster, &file.successor(&roster)?, &mut file, &change, json)
            }
            Self::Sign(sign) => sign.run(json),
            Self::Apply(apply) => block_on(apply.run(json)),
            Self::Update { roster: path } => block_on(async {
                let (roster, confirmations, saved) = update(&path).await?;
                saved?;
                let (epoch, quorum) = (roster.params().epoch, roster.params().quorum());
                ensure!(
                    confirmations >= quorum,
                    "the file has roster {epoch}, which may not be the newest: {confirmations} of its nodes serve under it, and {quorum} are needed"
                );
                Ok(super::report(&roster, &path.roster, json)?)
            }),
            Self::Adopt { parts, threshold, roster: path } => {
                let roster = path.load()?;
                ensure!(
                    roster.authority().is_none(),
                    "the roster has an authority, which alone can name another"
                );
                let authority = Some(propose::authority(&parts, threshold)?);
                let roster = Roster::new(RosterFile { authority, ..roster.file().clone() })?;
                copy::write(&path.roster, &roster.to_toml())?;
                Ok(super::report(&roster, &path.roster, json)?)
            }
        }
    }
}

impl Sign {
    fn run(self, json: bool) -> anyhow::Result<()> {
        let (roster, mut file) = (self.roster.load()?, ChangeFile::load(&self.change)?);
        let (successor, secret) =
            (file.successor(&roster)?, HolderSecret::from_seed(secret_file::read(&self.key)?));
        let authority = roster.authority().ok_or(Error::NoAuthority)?;
        let holder = authority
            .find(&secret)
            .with_context(|| format!("{} is no key of this roster's authority", self.key.display()))?;
        if !self.yes {
            ensure!(
                io::stdin().is_terminal(),
                "read the change with `tidewatch roster show`, and then give --yes"
            );
            warn(explain(&roster, &successor, &file, &self.change));
            warn(format!("Sign this as {:?}? Type yes:", authority.holders[holder].name));
            let answer = io::stdin().lines().next().transpose()?;
            ensure!(answer.is_some_and(|answer| answer.trim() == "yes"), "nothing was signed");
        }
        file.sign(&roster, &successor.terms, holder, &secret);
        file.save(&self.change)?;
        if self.yes || json {
            return describe(&roster, &successor, &mut file, &self.change, json);
        }
        Ok(say(tally(&roster, &file.check_signatures(&roster, successor.terms)?, &file))?)
    }
}

impl Apply {
    fn load(&self) -> anyhow::Result<ChangeFile> {
        let file = ChangeFile::load_all(&self.copies)?;
        ensure!(
            file.restored_at().is_none(),
            "{} RESTORES the valley, and would void the receipts of all that was saved since it was proposed. If the valley \
             runs, delete that file, and propose again whatever else it changes. Otherwise go on with `tidewatch restore node`",
            self.copies[0].display()
        );
        Ok(file)
    }

    async fn run(self, json: bool) -> anyhow::Result<()> {
        let mut file = self.load()?;
        let (roster, _, saved) = update(&self.roster).await?;
        let last = roster.transitions().next_back().filter(|last| last.text == file.text);
        // A change that is in motion is seen through, and the file is tried again at the end.
        if last.is_none() && !file.handed_in {
            saved?;
        }
        let terms = match last.and_then(|last| Order::of(&last.closing.order)) {
            Some(order) => order.terms,
            None => {
                let terms = file.successor(&roster)?.terms;
                file.check_signatures(&roster, terms).map(|_| terms)?
            }
        };
        let change =
            file.signed(terms).context("nobody has signed the change: see `tidewatch roster sign`")?;
        let (options, spinner) =
            (ApplyOptions { spare: self.spare, patience: self.timeout }, ProgressBar::new_spinner());
        let (mut told, mut blamed) = (None, None);
        let tell = |progress: &Progress| {
            if progress.step == Step::Ordering
                && !std::mem::replace(&mut file.handed_in, true)
                && let Err(why) = self.copies.iter().try_for_each(|path| ChangeFile::note_handed_in(path))
            {
                spinner.suspend(|| {
                    warn(format!(
                        "{why:#}. If this run is cut short, the next will not know that the order is out."
                    ))
                });
            }
            spinner.set_message(progress_line(progress));
            if progress.done >= progress.needed && told.replace(progress.step) != Some(progress.step) {
                spinner.suspend(|| warn(progress_line(progress)));
            }
            if !progress.laggards.is_empty() && blamed.replace(progress.step) != Some(progress.step) {
                let (line, laggards) = (progress_line(progress), progress.laggards.join("\n"));
                spinner.suspend(|| warn(format!("{line} Still waiting for:\n{laggards}")));
            }
        };
        let applied = roster::apply(roster, &change, options, tell).await;
        spinner.finish_and_clear();
        let (roster, trouble) = match applied {
            Ok(roster) => (roster, None),
            Err(ref why @ ApplyError::Stuck { in_force: Some(ref roster), .. }) => {
                (roster.clone(), Some(anyhow!("{why}")))
            }
            Err(why) if why.is_final() => return Err(why.into()),
            Err(why) if file.handed_in => unfinished(format!(
                "{why}\nUNDECIDED: the order has been handed in, and the change may come into force when the valley resumes. Apply it \
                 again to see it through."
            )),
            Err(why) => {
                bail!("{why}\nNothing has changed through this run, since the order was not handed in.")
            }
        };
        if let Some(why) = copy::extend(&self.roster.roster, &roster).err().or(trouble) {
            unfinished(format!(
                "{why:#}\nUNFINISHED: roster {} is in force from index {}. Keep any nodes that have left running, and apply \
                 the change again.",
                roster.params().epoch,
                roster.first_index()
            ));
        }
        if strands_clients(&roster) {
            bid_farewell(&roster).await;
        }
        Ok(announce(&roster, json)?)
    }
}

async fn bid_farewell(roster: &Roster) {
    let gauges = roster.sensors().iter().filter(|gauge| gauge.is_active());
    let longest =
        gauges.flat_map(|gauge| gauge.kinds.iter().filter_map(|it| it.period_s).chain(gauge.period_s)).max();
    warn(format!(
        "Clients can learn of this change only from the nodes that leave, so those get {} s to tell them. Keep them \
         running longer for any gauge or archive that calls less often{}, or give it the new roster by hand.",
        FAREWELL.as_secs(),
        longest.map_or(String::new(), |seconds| format!(" (the longest period is {seconds} s)"))
    ));
    tokio::time::sleep(FAREWELL).await;
}

/// Whether so few nodes of the last roster have stayed that all of them may be down or lying.
fn strands_clients(roster: &Roster) -> bool {
    let old = || roster.directory().peers().iter().filter(|peer| peer.last_seat.is_some());
    old().filter(|peer| peer.seat.is_some()).count()
        <= Params { nodes: old().count(), ..roster.params() }.faults()
}

fn unfinished(words: String) -> ! {
    warn(words);
    std::process::exit(EXIT_UNFINISHED)
}

/// The newest roster that can be had, how many of its nodes know of no later one, and whether it could be saved.
async fn update(path: &RosterPath) -> anyhow::Result<(Roster, usize, anyhow::Result<()>)> {
    let roster = path.load()?;
    let before = roster.hash();
    let (roster, confirmations) = roster::newest(roster).await;
    let saved = if roster.hash() == before { Ok(()) } else { copy::extend(&path.roster, &roster) };
    Ok((roster, confirmations, saved))
}

fn progress_line(&Progress { step, done, needed, copied: (copied, whole), .. }: &Progress) -> String {
    let what = match step {
        Step::Staging => "have the change",
        Step::CatchingUp => "of the next roster are ready",
        Step::Ordering => "serve under the next roster",
        Step::Releasing => "hold the whole log",
    };
    let copying = (done < needed && copied < whole)
        .then(|| format!(" The rest have {}% of the log.", 100 * u128::from(copied) / u128::from(whole)));
    format!("{done} nodes {what}, and {needed} are needed.{}", copying.unwrap_or_default())
}

fn announce(roster: &Roster, json: bool) -> io::Result<()> {
    let (epoch, first_index) = (roster.params().epoch, roster.first_index());
    let leavers = roster.directory().peers().iter().filter(|peer| peer.seat.is_none());
    let leavers = Vec::from_iter(leavers.filter_map(|peer| Some((peer.last_seat?, &peer.record))));
    if json {
        let released = Vec::from_iter(leavers.iter().map(|(_, record)| record));
        return say(json!({ "epoch": epoch, "first_index": first_index, "released": released }));
    }
    say(format!("Roster {epoch} is in force from index {first_index}."))?;
    leavers.iter().try_for_each(|(id, record)| {
        say(format!(
            "The old {}, at {}, is released: stop it, and destroy its key.",
            words::node_name(id.index(), record),
            record.udp
        ))
    })
}
