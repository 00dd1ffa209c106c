use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use tidewatch_archive::Archive;
use tidewatch_follower::export::{Format, Logged};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Dated, Entry, LogTime, Point};

use super::Stored;
use crate::commands::tail::find_sensor;
use crate::output::warn;

/// Print an archive's readings and gaps, verified, as `tidewatch tail` would. It needs no node
#[derive(clap::Args)]
pub(super) struct Args {
    #[command(flatten)]
    stored: Stored,
    /// Start at this index
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    from: u64,
    /// Print this sensor's entries only. That reads a small part of the archive
    #[arg(long, value_name = "ID|NAME")]
    sensor: Option<String>,
    /// Of those, print what was logged from this time on, such as 2027-01-07T18:00:00Z
    #[arg(long, value_name = "TIME", requires = "sensor", conflicts_with = "from", value_parser = parse_second)]
    since: Option<u64>,
    /// And up to this time
    #[arg(long, value_name = "TIME", requires = "sensor", value_parser = parse_second)]
    until: Option<u64>,
    /// text, json, csv or senml
    #[arg(long, default_value = "text")]
    format: Format,
}

impl Args {
    pub(super) async fn run(mut self) -> anyhow::Result<()> {
        let mut archive = self.stored.open().await?;
        if self.from < archive.start() {
            self.from = archive.start();
            warn(format!(
                "{}: it begins at index {}, so no earlier entry is printed",
                self.stored.archive, self.from
            ));
        }
        let place = || self.stored.archive.to_string();
        let end = archive.end().await.with_context(place)?.map(|end| end.tree).unwrap_or_default();
        // The roster is stored with the first segment.
        ensure!(
            end.size() > 0 || Archive::own_roster(&self.stored.archive).await.is_err(),
            "{}: it has had segments, and its storage lists none",
            place()
        );
        ensure!(
            self.from <= end.size(),
            "index {} is past the archive's end: it has {} entries",
            self.from,
            end.size()
        );
        archive.follow_changes().await.with_context(place)?;
        let roster = archive.roster().clone();
        let sensor = self.sensor.as_deref().map(|sensor| find_sensor(&roster, sensor)).transpose()?;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout());
        self.format.write_header(&mut out)?;
        let mut write = |index, entry: &Entry| {
            Logged::all(&roster, index, entry).try_for_each(|logged| self.format.write(&mut out, &logged))
        };
        if let Some(sensor) = sensor {
            // Each era may have its own share of the span, since the log's seconds fall when one begins.
            let (mut from, mut era) = (self.from, Some(0));
            while let Some(own) = era.take() {
                let start = self.start_in(own, &archive, &end).await.with_context(place)?;
                let mut runs = pin!(archive.history(sensor, start.max(from), &end));
                while let Some((run, reach)) = runs.try_next().await.with_context(place)? {
                    let mut wanted = run.iter().filter(|it| it.index >= from && self.wants(it));
                    wanted.try_for_each(|it| write(it.index, &it.entry))?;
                    from = run.last().map_or(from, |last| from.max(last.index + 1));
                    if reach.era() >= own && self.until.is_some_and(|until| reach.seconds() > Some(until)) {
                        era = reach.era().checked_add(1);
                        break;
                    }
                }
            }
        } else {
            let mut runs = pin!(archive.entries(self.from, &end));
            while let Some((start, entries)) = runs.try_next().await.with_context(place)? {
                (start..).zip(&entries).try_for_each(|(index, entry)| write(index, entry))?;
            }
        }
        Ok(out.flush()?)
    }

    async fn start_in(&self, era: u16, archive: &Archive, end: &Frontier) -> anyhow::Result<u64> {
        let before = self.since.unwrap_or(0).saturating_sub(1).max(era.min(1).into());
        let Some(time) = LogTime::new(era, before) else { return Ok(0) };
        Ok(archive.around(Point::Time(time), end.size()).await?[0].unwrap_or(0))
    }

    /// An entry with no log time is in no span of time.
    fn wants(&self, dated: &Dated) -> bool {
        let span = self.since.unwrap_or(0)..=self.until.unwrap_or(u64::MAX);
        let is_in_span = dated.time.seconds().is_some_and(|time| span.contains(&time));
        is_in_span || self.since.or(self.until).is_none()
    }
}

fn parse_second(text: &str) -> anyhow::Result<u64> {
    let time = humantime::parse_rfc3339(text).context("write a time in UTC, such as 2027-01-07T18:00:00Z")?;
    Ok(time.duration_since(UNIX_EPOCH)?.as_secs())
}
