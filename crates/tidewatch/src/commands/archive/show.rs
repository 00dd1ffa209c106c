use anyhow::Context;
use serde_json::json;
use tidewatch_archive::Copier;
use tidewatch_follower::export::timestamp;
use tidewatch_proof::{Entry, Snapshot};

use super::Stored;
use crate::output::{say, warn};

/// Say how far an archive reaches
#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    stored: Stored,
    /// Print JSON, with each sensor's last number
    #[arg(long)]
    json: bool,
}

impl Args {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let copier = Copier::resume(self.stored.open().await?)
            .await
            .with_context(|| self.stored.archive.to_string())?;
        let (roster, snapshot) = (copier.archive().roster(), copier.snapshot());
        let (entries, whole, epoch) = (copier.stored(), copier.whole_size(), roster.params().epoch);
        if let Some(holes) = copier.archive().describe_holes(entries).await? {
            warn(format!("{}: {holes}", self.stored.archive));
        }
        let start = copier.archive().start();
        if !self.json {
            let late = if start > 0 { format!(" It lacks the first {start}.") } else { String::new() };
            let time = log_time(&snapshot)
                .map_or("that have no log time".into(), |time| format!("logged up to {time}"));
            return Ok(say(format!(
                "{entries} entries {time}, under roster {epoch}. {whole} are in whole segments.{late}"
            ))?);
        }
        let last = (0..).zip(roster.sensors()).map(|(id, sensor)| {
            json!({ "sensor": id, "name": sensor.name, "last": snapshot.last_number(tidewatch_proof::SensorId(id)) })
        });
        let sensors = Vec::from_iter(last);
        Ok(say(
            json!({ "start": start, "entries": entries, "whole": whole, "epoch": epoch, "log_time": log_time(&snapshot), "sensors": sensors }),
        )?)
    }
}

pub(super) fn log_time(snapshot: &Snapshot) -> Option<String> {
    snapshot.entries.first().and_then(Entry::mark)?.time.unix_ms().map(timestamp)
}
