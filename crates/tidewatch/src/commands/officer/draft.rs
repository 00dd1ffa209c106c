//! From an officer's words on the command line to a statement.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidewatch_client::Reader;
use tidewatch_proof::{Correction, Kind, SensorId, Statement};
use tidewatch_rules::Rules;

use super::naming::name_alert;
use super::sign::Signer;
use super::{Minutes, words};
use crate::commands::follow::load_rules;
use crate::commands::history::moment::{self, Moment};
use crate::commands::tail::find_gauge;
use crate::output::warn;

#[derive(clap::Subcommand)]
pub(super) enum Draft {
    /// Acknowledge an alert. That changes no gate
    Ack {
        /// Its identifier, its document's file, or its rule's name
        alert: String,
        /// Anything further
        #[arg(long, default_value = "", hide_default_value = true)]
        note: String,
        #[command(flatten)]
        signer: Signer,
    },
    /// Record that a gate has been moved. That moves none
    Gate {
        /// What people call it
        gate: String,
        /// Where it now stands, such as closed, open or 40%
        position: String,
        /// The alert that this answers: its identifier, its document's file, or its rule's name
        #[arg(long)]
        alert: Option<String>,
        /// Anything further
        #[arg(long, default_value = "", hide_default_value = true)]
        note: String,
        #[command(flatten)]
        signer: Signer,
    },
    /// Put a note in the log
    Note {
        /// The words, in quotes
        text: String,
        #[command(flatten)]
        signer: Signer,
    },
    /// Take a gauge out of use for a time. The rules then have it in doubt, which alone never gives `clear`
    Suspend {
        /// Its name or id
        gauge: String,
        /// For how long from now, such as 2h. It replaces any earlier time
        #[arg(long = "for", value_name = "TIME", value_parser = tidewatch_rules::duration::parse)]
        time: Duration,
        #[command(flatten)]
        reasoned: Reasoned,
    },
    /// End a gauge's suspension early
    Resume {
        /// Its name or id
        gauge: String,
        #[command(flatten)]
        reasoned: Reasoned,
    },
    /// Propose a rules file as the next version of the rules
    Propose {
        /// The whole file. Begin with what `tidewatch officer rules` prints
        file: PathBuf,
        #[command(flatten)]
        reasoned: Reasoned,
    },
    /// Propose to correct or reject a gauge's values in a span. Raw values stay, and no rule is affected
    Correct(Correct),
    /// End a proposal of your own, so that nobody can approve it
    Withdraw {
        /// Its index
        proposal: u64,
        #[command(flatten)]
        signer: Signer,
    },
    /// Put another officer's proposal in force
    Approve {
        /// Its index, as `tidewatch officer status` lists it
        proposal: u64,
        /// Sign without asking, having read it with `tidewatch officer show`
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        signer: Signer,
    },
}

#[derive(clap::Args)]
pub(super) struct Reasoned {
    /// Why, for whoever reads the log
    #[arg(long)]
    reason: String,
    #[command(flatten)]
    signer: Signer,
}

#[derive(clap::Args)]
pub(super) struct Correct {
    /// The gauge's name or id
    gauge: String,
    /// Which of its values
    #[arg(long, default_value = "level")]
    kind: Kind,
    /// The span's start, by the gauge's dates: 12h for so long ago, 2027-01-07T18:00Z, or in local time 18:00 or 2027-01-07
    #[arg(long, value_name = "TIME")]
    since: Moment,
    /// Its end, which counts too
    #[arg(long, value_name = "TIME", default_value = "now")]
    until: Moment,
    /// What to add to each raw value, in its unit. It replaces earlier corrections there, so 0 undoes them
    #[arg(long, allow_negative_numbers = true, required_unless_present = "reject")]
    offset: Option<String>,
    /// Leave the values out instead
    #[arg(long, conflicts_with = "offset")]
    reject: bool,
    #[command(flatten)]
    reasoned: Reasoned,
}

impl Draft {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let signer = match &self {
            Self::Ack { signer, .. }
            | Self::Gate { signer, .. }
            | Self::Note { signer, .. }
            | Self::Withdraw { signer, .. }
            | Self::Approve { signer, .. } => signer,
            Self::Suspend { reasoned, .. }
            | Self::Resume { reasoned, .. }
            | Self::Propose { reasoned, .. }
            | Self::Correct(Correct { reasoned, .. }) => &reasoned.signer,
        };
        let asks = matches!(self, Self::Approve { yes: false, .. });
        signer.say(asks, async |minutes, reader| self.statement(minutes, reader).await).await
    }

    async fn statement(&self, minutes: &Minutes, reader: &Reader) -> anyhow::Result<Statement> {
        let roster = &minutes.roster;
        Ok(match self {
            Self::Ack { alert, note, .. } => Statement::Acknowledgement {
                alert: name_alert(minutes, reader, alert).await?,
                note: note.clone(),
            },
            Self::Gate { gate, position, alert, note, .. } => Statement::Movement {
                gate: gate.clone(),
                position: position.clone(),
                alert: match alert {
                    Some(alert) => Some(name_alert(minutes, reader, alert).await?),
                    None => None,
                },
                note: note.clone(),
            },
            Self::Note { text, .. } => Statement::Note { text: text.clone() },
            Self::Suspend { gauge, time, reasoned } => Statement::Suspension {
                gauge: find_gauge(roster, gauge)?,
                seconds: time.as_secs().try_into().unwrap_or(u32::MAX),
                reason: reasoned.reason.clone(),
            },
            Self::Resume { gauge, reasoned } => {
                Statement::Resumption { gauge: find_gauge(roster, gauge)?, reason: reasoned.reason.clone() }
            }
            Self::Propose { file, reasoned } => {
                let rules = load_rules(file, roster)?;
                rules.check_use(roster).with_context(|| format!("{} was not proposed", file.display()))?;
                let text = rules.text;
                ensure!(
                    minutes.book.rules().is_none_or(|(old, _)| *old != text),
                    "those rules are in force already"
                );
                Statement::Rules { text, reason: reasoned.reason.clone() }
            }
            Self::Correct(it) => Statement::Correction {
                correction: it.correction(find_gauge(roster, &it.gauge)?)?,
                reason: it.reasoned.reason.clone(),
            },
            Self::Withdraw { proposal, .. } => {
                Statement::Withdrawal { proposal: minutes.proposal(*proposal)?.digest }
            }
            Self::Approve { proposal, yes, .. } => approval(minutes, *proposal, *yes)?,
        })
    }
}

impl Correct {
    fn correction(&self, gauge: SensorId) -> anyhow::Result<Correction> {
        let now = jiff::Zoned::now();
        moment::check_one_span(&self.since, &self.until, &now)?;
        let since = self.since.last_by(&now).context("--since")?;
        let until = self.until.first_after(&since, &now).context("--until")?;
        let (since_ms, until_ms) = (moment::unix_ms(&since), moment::unix_ms(&until));
        Ok(Correction { gauge, kind: self.kind, since_ms, until_ms, offset: self.offset.clone() })
    }
}

fn approval(minutes: &Minutes, index: u64, is_read: bool) -> anyhow::Result<Statement> {
    let proposal = minutes.proposal(index)?;
    if let Statement::Rules { text, .. } = &proposal.statement {
        let rules = Rules::from_toml(text, &minutes.roster).context("no follower could run those rules")?;
        rules.check_use(&minutes.roster).context("those rules were not approved")?;
    }
    if !is_read {
        ensure!(
            io::stdin().is_terminal(),
            "read it with `tidewatch officer show {index}`, and then give --yes"
        );
        warn(format!(
            "{}\nApprove this? Type yes:",
            words::proposal(&minutes.roster, &minutes.book, proposal)
        ));
        let answer = io::stdin().lines().next().transpose()?;
        ensure!(answer.is_some_and(|answer| answer.trim() == "yes"), "nothing was signed");
    }
    Ok(Statement::Approval { proposal: proposal.digest })
}
