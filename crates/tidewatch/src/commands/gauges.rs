use anyhow::{Context, anyhow};
use futures_util::{StreamExt, stream};
use tidewatch_client::Http;
use tidewatch_client::api::{Gauge, Gauges, Reporting, path};
use tidewatch_follower::export::{as_cell, timestamp};
use tidewatch_proof::{Kind, NodeId, SensorRecord};
use tokio::time::{Duration, sleep};

use super::connect::{Connect, block_on};
use crate::output::{say, warn};

/// A node has this long before the next is asked too.
const HEAD_START: Duration = Duration::from_secs(1);
const NODES_ASKED_MAX: usize = 8;
/// Room for the list of a valley of 100,000 gauges.
const ANSWER_BYTES_MAX: usize = 64 << 20;

/// List the gauges that are silent, late or unheard, each by its own period. It is one node's word
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    connect: Connect,
    /// List those that are on time or revoked too
    #[arg(long)]
    all: bool,
    /// Take the answer of a node whose log may be old, as in an outage
    #[arg(long)]
    stale: bool,
    /// How to print them
    #[arg(long, value_enum, default_value_t = Format::Table)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    #[value(alias = "text")]
    Table,
    Csv,
    /// An object a line
    Json,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        block_on(async {
            let (node, mut gauges) = self.ask().await?;
            let counts = Reporting::ALL.map(|state| {
                format!("{} {}", gauges.iter().filter(|it| it.state == state).count(), in_words(state))
            });
            gauges.retain(|gauge| self.all || gauge.state.is_overdue());
            let is_unpaced = |it: &Gauge| u64::from(it.period_s) == SensorRecord::DEFAULT_PERIOD.as_secs();
            let has_unstated = gauges.iter().any(|it| !it.overdue.is_empty() && is_unpaced(it));
            gauges.sort_by_key(|gauge| gauge.state);
            match self.format {
                Format::Table => table(&gauges).into_iter().try_for_each(say)?,
                Format::Csv => say(csv(&gauges)?.trim_end())?,
                Format::Json => gauges.iter().try_for_each(|it| say(serde_json::to_string(it)?))?,
            }
            warn(format!("{}, as node {node} sees it. Times are by the gauges' clocks.", counts.join(", ")));
            if self.stale {
                warn(
                    "While nothing is saved, working gauges fall silent too. Go by the times of their last readings.",
                );
            }
            if has_unstated {
                warn(
                    "A gauge with no period in the roster is expected every 2 s. State one with `tidewatch roster set-gauge --period-s`.",
                );
            }
            Ok(())
        })
    }

    /// The first answer of a few nodes, which are spread along the river since neighbours fail together.
    async fn ask(&self) -> anyhow::Result<(NodeId, Vec<Gauge>)> {
        let roster = self.connect.roster()?;
        let (home, nodes) = (self.connect.home(&roster, None)?, roster.nodes().len());
        let http = &if self.stale { Http::new(roster).taking_old_answers() } else { Http::new(roster) };
        let asked = nodes.min(NODES_ASKED_MAX);
        let ask_one = async |turn: usize| {
            let node = NodeId(((home.index() + turn * nodes / asked) % nodes) as u16);
            sleep(HEAD_START * turn as u32).await;
            let body = http.get_at_most(node, path::GAUGES, ANSWER_BYTES_MAX).await;
            let body = body.with_context(|| format!("node {node}"))?;
            anyhow::Ok((node, serde_json::from_slice::<Gauges>(&body)?.gauges))
        };
        let mut answers = stream::iter(0..asked).map(ask_one).buffer_unordered(asked);
        let mut failure = anyhow!("the roster has no nodes");
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => failure = error,
            }
        }
        let advice = if self.stale { "" } else { " with a current log (in an outage, try --stale)" };
        Err(failure.context(format!("none of {asked} nodes answered{advice}")))
    }
}

fn table(gauges: &[Gauge]) -> Vec<String> {
    let Some(width) = gauges.iter().map(|gauge| gauge.name.chars().count().max(5)).max() else {
        return Vec::new();
    };
    let line = |[name, state, age, period, level, time]: [&str; 6]| {
        let line = format!("{name:width$}  {state:7}  {age:>9}  {period:>9}  {level:>9}  {time}");
        // A node's words are not to steer the terminal.
        line.replace(char::is_control, " ")
    };
    let row = |gauge: &Gauge| {
        let cells = [
            gauge.age_s.map(span),
            level(gauge).map(|it| format!("{it:.2} m")),
            gauge.time_ms.map(timestamp),
        ];
        let [age, level, time] = cells.map(|cell| cell.unwrap_or("-".into()));
        let row =
            line([&gauge.name, &in_words(gauge.state), &age, &span(gauge.period_s.into()), &level, &time]);
        match gauge.overdue.join(", ").replace(char::is_control, " ") {
            kinds if kinds.is_empty() => row,
            kinds => format!("{row}  owes {kinds}"),
        }
    };
    let header = line(["gauge", "state", "age", "period", "level", "last reading"]);
    [header].into_iter().chain(gauges.iter().map(row)).collect()
}

fn csv(gauges: &[Gauge]) -> anyhow::Result<String> {
    let mut rows = csv::Writer::from_writer(Vec::new());
    rows.write_record(["sensor", "gauge", "state", "age_s", "period_s", "level", "time"])?;
    for it in gauges {
        let time = it.time_ms.map(timestamp);
        rows.serialize((it.sensor, as_cell(&it.name), it.state, it.age_s, it.period_s, level(it), time))?;
    }
    Ok(String::from_utf8(rows.into_inner()?)?)
}

fn level(gauge: &Gauge) -> Option<f64> {
    gauge.values.get(&Kind::LEVEL.to_string()).copied()
}

fn in_words(state: Reporting) -> String {
    state.to_string().replace('_', " ")
}

fn span(seconds: i64) -> String {
    match seconds.unsigned_abs() {
        0..120 => format!("{seconds} s"),
        120..7_200 => format!("{} min", seconds / 60),
        7_200..172_800 => format!("{} h", seconds / 3_600),
        _ => format!("{} days", seconds / 86_400),
    }
}
