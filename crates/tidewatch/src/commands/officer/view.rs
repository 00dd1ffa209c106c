//! Reading what has been said. It needs no key.

use std::io::{self, Write};

use anyhow::Context;
use serde_json::json;
use tidewatch_follower::export::timestamp;
use tidewatch_proof::{Act, Effect, Statement, Suspension};

use super::{Minutes, words};
use crate::commands::connect::Connect;
use crate::commands::history::exit_unless_current;
use crate::commands::history::moment::{self, Moment};
use crate::output::say;

#[derive(clap::Subcommand)]
pub(super) enum View {
    /// Print the version of the rules, the gauges that are suspended, and the proposals that wait
    Status {
        /// Print it as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connect: Connect,
    },
    /// Print the officers' statements, with proof that none is left out
    Log {
        /// From this log time on: 12h for so long ago, 2027-01-07T18:00Z, or in local time 18:00 or 2027-01-07
        #[arg(long, value_name = "TIME", default_value = "24h")]
        since: Moment,
        /// Print each as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connect: Connect,
    },
    /// Print the rules file that is in force
    Rules {
        /// An earlier version instead
        #[arg(long = "at-version", value_name = "VERSION")]
        at_version: Option<usize>,
        #[command(flatten)]
        connect: Connect,
    },
    /// Print what a waiting proposal would change
    Show {
        /// Its index
        proposal: u64,
        #[command(flatten)]
        connect: Connect,
    },
}

impl View {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let (Self::Status { connect, .. }
        | Self::Log { connect, .. }
        | Self::Rules { connect, .. }
        | Self::Show { connect, .. }) = &self;
        let minutes = Minutes::read(connect).await?;
        let Minutes { roster, book, acts, .. } = &minutes;
        match self {
            Self::Status { json: true, .. } => say(status_json(&minutes))?,
            Self::Status { .. } => say(status(&minutes))?,
            Self::Log { since, json, .. } => {
                let since_ms = moment::unix_ms(&since.last_by(&jiff::Zoned::now()).context("--since")?);
                for act in acts.iter().filter(|it| it.logged.unix_ms().unwrap_or(it.time_ms) >= since_ms) {
                    say(if json { words::json(roster, act).to_string() } else { words::line(roster, act) })?;
                }
            }
            Self::Rules { at_version, .. } => {
                let (all, newest) =
                    (Vec::from_iter(acts.iter().filter_map(Act::rules)), book.version() as usize);
                let text = at_version.unwrap_or(newest).checked_sub(1).and_then(|place| all.get(place));
                let text = text.with_context(|| match newest {
                    0 => "the log has no rules yet: propose some with `tidewatch officer propose`".into(),
                    _ => format!("the versions run from 1 to {newest}"),
                })?;
                io::stdout().write_all(text.as_bytes())?;
            }
            Self::Show { proposal, .. } => say(words::proposal(roster, book, minutes.proposal(proposal)?))?,
        }
        exit_unless_current(minutes.is_current);
        Ok(())
    }
}

/// The suspensions that are in force, each with the statement that made it.
fn suspended(Minutes { book, acts, now, .. }: &Minutes) -> impl Iterator<Item = (&Suspension, &Act)> {
    let in_force = book.suspensions(0).filter(|it| book.suspension(it.gauge, *now) == Some(it));
    in_force.filter_map(|it| Some((it, acts.iter().rfind(|act| act.index == it.index)?)))
}

fn waiting(minutes: &Minutes) -> impl Iterator<Item = &Act> {
    let waits = |act: &&Act| act.effect == Effect::Waits && minutes.waiting().any(|it| it.index == act.index);
    minutes.acts.iter().filter(waits)
}

fn status(minutes: &Minutes) -> String {
    let Minutes { roster, book, .. } = minutes;
    let list = |acts: Vec<&Act>| match acts[..] {
        [] => " none".into(),
        _ => String::from_iter(acts.iter().map(|act| format!("\n{}", words::line(roster, act)))),
    };
    let on_duty = roster.officers().filter_map(|id| roster.sensor(id)).filter(|it| it.is_active());
    let officers = Vec::from_iter(on_duty.map(|it| words::plain(&it.name)));
    format!(
        "Officers: {}\nRules: {}\nSuspended:{}\nWaiting for a second officer:{}",
        if officers.is_empty() { "none".into() } else { officers.join(", ") },
        words::version(roster, book),
        list(suspended(minutes).map(|(_, act)| act).collect()),
        list(waiting(minutes).collect()),
    )
}

fn status_json(minutes: &Minutes) -> serde_json::Value {
    let Minutes { roster, book, end, is_current, .. } = minutes;
    let suspension = |(it, act): (&Suspension, &Act)| {
        let reason =
            if let Some(Statement::Suspension { reason, .. }) = &act.statement { reason } else { "" };
        json!({
            "sensor": it.gauge, "gauge": words::name(roster, it.gauge), "until": it.until.unix_ms().map(timestamp),
            "officer": words::name(roster, it.officer), "reason": reason, "index": it.index,
        })
    };
    json!({
        "index": end,
        "current": is_current,
        "rules": words::version_json(roster, book),
        "suspended": Vec::from_iter(suspended(minutes).map(suspension)),
        "waiting": Vec::from_iter(waiting(minutes).map(|act| words::json(roster, act))),
    })
}
