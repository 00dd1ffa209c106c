//! `history --step`: a table of gauges' values, from readings that are verified and then dropped.

use std::io::{self, Write};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use tidewatch_follower::export::timestamp;
use tidewatch_follower::series::{Asked, Grid, Layout, Series, Stat};
use tidewatch_proof::{Book, Kind, TimeSpan};

use super::moment::{self, Moment};
use super::{Question, exit_unless_current};
use crate::output::warn;

#[derive(clap::Args)]
pub(super) struct Steps {
    /// Print a row for each step of this length, such as 15m, and a column for each gauge, as csv or json. --until then does not count
    #[arg(long, value_name = "TIME", value_parser = tidewatch_rules::duration::parse, conflicts_with_all = ["crest", "clock"])]
    pub(super) step: Option<Duration>,
    /// What stands for a step's values: least, mean, most or sum
    #[arg(long, default_value = "mean", requires = "step")]
    stat: Stat,
    /// Which kind of measurement the steps are of
    #[arg(long, default_value = "level", requires = "step")]
    kind: Kind,
    /// Take the values as the gauges signed them, without officers' corrections
    #[arg(long)]
    pub(super) raw: bool,
}

impl Steps {
    pub(super) async fn print(
        &self,
        question: &Question,
        step: Duration,
        layout: Layout,
    ) -> anyhow::Result<()> {
        let TimeSpan { since_ms, until_ms, logged_by_ms, .. } = question.span()?;
        let now = jiff::Zoned::now();
        // A table's end does not count, so that of a whole day is the next midnight.
        let start = question.since.last_by(&now)?;
        let is_day = question.until.as_ref().is_some_and(|it| it.is_day_from(&start));
        let dates = since_ms..until_ms.map_or(moment::unix_ms(&now), |ms| ms + u64::from(is_day));
        let (reader, sensors) = question.connect().await?;
        let is_rough = matches!(question.since, Moment::Ago(_));
        let book = if self.raw {
            Book::default()
        } else {
            reader.book().await.context("cannot read the corrections")?
        };
        let asked = Asked {
            sensors,
            corrections: book.corrections().clone(),
            kind: self.kind,
            stat: self.stat,
            dates,
            is_rough,
            step,
            layout,
        };
        let series = Series::new(asked, &reader.roster()).map_err(|why| anyhow!(why))?;
        let grid = Mutex::new(Grid::new(series.clone(), 0..series.rows()));
        let span = TimeSpan { logged_by_ms, ..series.span() };
        let pass =
            async || reader.digest(series.sensors(), span, &grid).await.context("cannot read the history");
        let answered = pass().await?;
        let mut is_whole = answered.is_whole;
        while grid.lock().unwrap_or_else(PoisonError::into_inner).needs_pass(u64::MAX) {
            let again = pass().await?;
            is_whole &= again.is_whole;
            ensure!(
                again.evidence.as_of.index >= answered.evidence.as_of.index,
                "the nodes gave less of the log the second time: try again"
            );
        }
        let (grid, mut out, mut text) =
            (grid.into_inner().unwrap_or_else(PoisonError::into_inner), io::stdout().lock(), Vec::new());
        for row in grid.rows() {
            grid.write(row, &mut text);
            if text.len() >= 1 << 16 || row + 1 == series.rows() {
                out.write_all(&std::mem::take(&mut text))?;
            }
        }
        let (from, index) =
            (timestamp(span.since_ms.saturating_sub(span.ahead_ms)), answered.evidence.as_of.index);
        warn(format!("verified: that covers the log from {from} to index {index}."));
        if !is_whole {
            warn("It may lack readings that were logged earlier, by a clock that was so far ahead.");
        }
        exit_unless_current(answered.is_current);
        Ok(())
    }
}
