mod acts;
pub(super) mod evidence;
pub(super) mod moment;
pub(super) mod report;
mod series;

use std::io::{self, BufWriter, Write};

use anyhow::{Context, bail, ensure};
use clap::builder::ArgPredicate;
use tidewatch_client::{Answered, Keep, Reader};
use tidewatch_follower::series::Layout;
use tidewatch_proof::{SensorId, SpanClock, TimeSpan};

use self::moment::Moment;
use self::report::{Format, Report};
use self::series::Steps;
use super::connect::{Connect, block_on};
use super::tail::find_gauge;
use crate::output::warn;

/// The exit code of a true answer that may lack the newest readings.
const EXIT_MAY_BE_OLD: i32 = 3;

/// Print what gauges reported in a span of time, and the crest, with proof that none is left out
///
/// It finds readings that were logged late or long before their dates, and those that only the archives hold.
/// While the valley has no quorum, it prints what the nodes have, warns, and exits with 3.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    question: Question,
    /// Print the crests and the summary alone
    #[arg(long)]
    crest: bool,
    /// A table has this machine's time zone, and the others have UTC
    #[arg(
        long,
        value_enum,
        default_value = "table",
        default_value_if("step", ArgPredicate::IsPresent, "csv")
    )]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    #[command(flatten)]
    steps: Steps,
}

#[derive(clap::Args)]
struct Question {
    #[command(flatten)]
    connect: Connect,
    /// Each gauge's name or id
    #[arg(required = true)]
    gauges: Vec<String>,
    /// The span's start: 12h for so long ago, 2027-01-07T18:00Z, or in local time 18:00, 2027-01-07 or 2027-01-07T18:00
    #[arg(long, value_name = "TIME", default_value = "24h")]
    since: Moment,
    /// Its end, which counts too [default: none]
    #[arg(long, value_name = "TIME")]
    until: Option<Moment>,
    /// Whose clock those times are by
    #[arg(long, value_enum, default_value = "gauge")]
    clock: Clock,
    /// Leave out what was logged later. The search for late readings otherwise goes on to the present
    #[arg(long, value_name = "TIME")]
    logged_by: Option<Moment>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Clock {
    /// The date that the gauge gave a reading
    Gauge,
    /// The time that the nodes had agreed on when they logged it
    Log,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let format = if self.json { Format::Json } else { self.format };
        if let Some(step) = self.steps.step {
            let layout = match format {
                Format::Csv => Layout::Csv,
                Format::Json => Layout::Json,
                Format::Table => bail!("--step gives csv or json"),
            };
            return block_on(self.steps.print(&self.question, step, layout));
        }
        block_on(async {
            let (reader, Answered { evidence, is_current, is_whole }) = self.question.ask(Keep::Span).await?;
            let mut report = Report::new(evidence, reader.roster(), Some(is_current));
            report.is_whole = is_whole;
            if !self.steps.raw && report.roster.officers().next().is_some() {
                let statements = reader.statements_as_of(report.evidence.as_of.clone()).await;
                let statements =
                    statements.context("cannot read the corrections: give --raw to do without")?;
                report.corrections = statements.read(&reader.roster(), u64::MAX).0.corrections().clone();
            }
            let mut out = BufWriter::with_capacity(1 << 16, io::stdout());
            // A reader that has had enough must still learn that the answer may be old.
            let written = report.write(&mut out, format, self.crest).and_then(|()| out.flush());
            exit_unless_current(is_current);
            Ok(written?)
        })
    }
}

impl Question {
    async fn ask(&self, keep: Keep) -> anyhow::Result<(Reader, Answered)> {
        let span = self.span()?;
        let (reader, sensors) = self.connect().await?;
        let answered = reader.history(&sensors, span, keep).await.context("cannot read the history")?;
        Ok((reader, answered))
    }

    async fn connect(&self) -> anyhow::Result<(Reader, Vec<SensorId>)> {
        let reader = self.connect.current_reader().await?;
        let sensors = self.gauges.iter().map(|gauge| find_gauge(&reader.roster(), gauge));
        let sensors = sensors.collect::<anyhow::Result<_>>()?;
        Ok((reader, sensors))
    }

    fn span(&self) -> anyhow::Result<TimeSpan> {
        let now = jiff::Zoned::now();
        let since = self.since.last_by(&now).context("--since")?;
        if let Some(until) = &self.until {
            moment::check_one_span(&self.since, until, &now)?;
        }
        let later = |moment: &Option<Moment>, name: &'static str| {
            let Some(moment) = moment else { return Ok(None) };
            let time = moment.first_after(&since, &now).context(name)?;
            ensure!(time >= since, "{name} is {time:.0}, which is before --since, {since:.0}");
            Ok(Some(moment::unix_ms(&time)))
        };
        let clock = match self.clock {
            Clock::Gauge => SpanClock::Gauge,
            Clock::Log => SpanClock::Log,
        };
        let span = TimeSpan::new(clock, moment::unix_ms(&since), later(&self.until, "--until")?);
        Ok(TimeSpan { logged_by_ms: later(&self.logged_by, "--logged-by")?, ..span })
    }
}

pub(super) fn exit_unless_current(is_current: bool) {
    if !is_current {
        warn("MAY BE OLD: no quorum answers, so newer readings may have been saved elsewhere.");
        std::process::exit(EXIT_MAY_BE_OLD);
    }
}
