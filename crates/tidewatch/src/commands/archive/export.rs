use std::io::{self, BufWriter, Write};
use std::pin::pin;

use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use tidewatch_follower::export::{Format, Logged};

use super::Stored;
use crate::commands::tail::find_sensor;

/// Print an archive's readings and gaps, verified, as `tidewatch tail` would. It needs no node
#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    stored: Stored,
    /// Start at this index
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    from: u64,
    /// Print this sensor's entries only
    #[arg(long, value_name = "ID|NAME")]
    sensor: Option<String>,
    /// text, json, csv or senml
    #[arg(long, default_value = "text")]
    format: Format,
}

impl Args {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let (archive, place) = (self.stored.open().await?, || self.stored.archive.to_string());
        let end = archive.end().await.with_context(place)?.map(|end| end.tree).unwrap_or_default();
        ensure!(
            self.from <= end.size(),
            "index {} is past the archive's end: it has {} entries",
            self.from,
            end.size()
        );
        let roster = archive.newest_roster().await.with_context(place)?;
        let sensor = self.sensor.as_deref().map(|sensor| find_sensor(&roster, sensor)).transpose()?;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout());
        self.format.write_header(&mut out)?;
        let mut runs = pin!(archive.entries(self.from, &end));
        while let Some((start, entries)) = runs.try_next().await.with_context(place)? {
            let wanted =
                (start..).zip(&entries).filter(|(_, entry)| sensor.is_none_or(|it| it == entry.sensor()));
            for logged in wanted.filter_map(|(index, entry)| Logged::new(&roster, index, entry)) {
                self.format.write(&mut out, logged)?;
            }
        }
        Ok(out.flush()?)
    }
}
