use std::io::{self, BufWriter, Write};

use anyhow::Context;
use tidewatch_client::{Event, FollowOptions, Follower};
use tidewatch_field::export::{Format, Logged};

use super::connect::{Connect, block_on};
use crate::output::warn;

/// Print the end of the log, verified, and go on as it grows
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    connect: Connect,
    /// Start this many entries before the end
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 10)]
    lines: u64,
    /// Start at this index instead
    #[arg(long, value_name = "INDEX", conflicts_with = "lines")]
    from: Option<u64>,
    /// Stop at the log's present end
    #[arg(long)]
    once: bool,
    /// Print this sensor's entries only
    #[arg(long, value_name = "ID")]
    sensor: Option<u32>,
    /// text, json, csv or senml
    #[arg(long, default_value = "text")]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        block_on(self.tail())
    }

    async fn tail(self) -> anyhow::Result<()> {
        let roster = self.connect.roster()?;
        let reader = self.connect.reader(roster.clone(), None)?;
        let (from, end) = match self.from {
            Some(from) if !self.once => (from, u64::MAX),
            from => {
                let size = reader.newest().await.context("cannot learn where the log ends")?.size;
                (from.unwrap_or(size.saturating_sub(self.lines)), if self.once { size } else { u64::MAX })
            }
        };
        let format = if self.json { Format::Json } else { self.format };
        let mut out = BufWriter::new(io::stdout());
        format.write_header(&mut out)?;
        let mut follower =
            Follower::new(reader, FollowOptions { from: Some(from), ..FollowOptions::default() });
        let mut stale = false;
        while follower.position() < Some(end) {
            match follower.next().await {
                Event::Entries { from, entries, .. } => {
                    for (index, entry) in (from..end).zip(&entries) {
                        if self.sensor.is_none_or(|sensor| sensor == entry.sensor().0) {
                            format.write(&mut out, Logged { roster: &roster, index, entry })?;
                        }
                    }
                    out.flush()?;
                }
                Event::Stale(why) => {
                    stale = true;
                    warn(format!("STALE: {why}"));
                }
                Event::Fresh if std::mem::take(&mut stale) => warn("fresh again"),
                Event::Fresh | Event::Left { .. } => {}
            }
        }
        Ok(out.flush()?)
    }
}
