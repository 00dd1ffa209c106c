use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tidewatch_client::{Answered, Keep, Reader};
use tidewatch_follower::evident::marks_of_silences;
use tidewatch_proof::{Evidence, Roster, SensorId};
use tidewatch_rules::{Rule, Rules, Take};
use tidewatch_verify::evidence::BYTES_MAX;

use super::report::Report;
use super::{Question, exit_unless_current};
use crate::commands::connect::block_on;
use crate::commands::not_a_key;
use crate::output::{say, warn};

/// Write one file that proves what gauges reported in a span, that none of it is left out, and when it was logged
///
/// A rule of the log stands for its gauges. The file also holds all that officers have said.
/// `tidewatch verify FILE` checks and prints it with no node, under any roster that the valley has had.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    question: Question,
    /// The file to write, which must not exist [default: standard output]
    #[arg(long, value_name = "FILE", value_parser = not_a_key)]
    out: Option<PathBuf>,
    /// Leave out what officers have said, and so their corrections too
    #[arg(long)]
    no_statements: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        if let Some(path) = self.out.as_ref().filter(|path| path.exists()) {
            bail!("{} exists, and may be earlier evidence: give another --out, or remove it", path.display());
        }
        block_on(async {
            let (question, rules) = self.question.with_gauges_of_rules().await?;
            let (reader, Answered { mut evidence, is_current, is_whole }) = question.ask(Keep::Proof).await?;
            reader.add_times(&mut evidence).await.context("cannot prove when it was logged")?;
            prove_silences(&reader, &mut evidence, &rules).await?;
            if !self.no_statements && reader.roster().officers().next().is_some() {
                let statements = reader.statements_as_of(evidence.as_of.clone()).await;
                evidence
                    .histories
                    .extend(statements.context("cannot read the officers' statements")?.histories);
            }
            let roster = reader.roster();
            evidence.changes = roster.transitions().cloned().collect();
            let text = serde_json::to_string(&evidence)?;
            ensure!(
                (text.len() as u64) < BYTES_MAX,
                "the file would be over {} MiB: name fewer gauges, a shorter span, or --logged-by",
                BYTES_MAX >> 20
            );
            match &self.out {
                Some(path) => tidewatch_disk::durable::replace(path, text.as_bytes())
                    .with_context(|| format!("cannot write {}", path.display()))?,
                None => say(text)?,
            }
            let mut report = Report::new(evidence, roster, Some(is_current));
            report.is_whole = is_whole;
            warn(report.summary());
            exit_unless_current(is_current);
            Ok(())
        })
    }
}

/// Adds the marks which show that the valley was at work while these rules' gauges were silent.
async fn prove_silences(reader: &Reader, evidence: &mut Evidence, rules: &[Rule]) -> anyhow::Result<()> {
    let mut marks = BTreeSet::new();
    for rule in rules.iter().filter(|it| it.take == Take::Silence) {
        let book = reader.book().await.context("cannot read the officers' statements")?;
        let own = marks_of_silences(reader, evidence, rule, &book).await;
        marks.extend(
            own.context("no node gives the log's marks: try again, or name the gauges in place of the rule")?,
        );
    }
    let Some(history) = evidence.histories.first_mut() else { return Ok(()) };
    reader.add_times_at(history, marks).await.context("cannot prove that the valley was at work")
}

impl Question {
    /// A name that is no gauge's may be that of a rule, in any version that the log has had. Those rules are returned too.
    async fn with_gauges_of_rules(mut self) -> anyhow::Result<(Self, Vec<Rule>)> {
        let is_gauge = |roster: &Roster, name: &String| {
            roster.gauges().any(|(id, it)| it.name == *name || name.parse() == Ok(id.0))
        };
        let roster = self.connect.roster()?;
        if self.gauges.iter().all(|name| is_gauge(&roster, name)) {
            return Ok((self, Vec::new()));
        }
        let reader = self.connect.reader(self.connect.newest_roster(roster).await, None)?;
        if reader.roster().officers().next().is_none() {
            return Ok((self, Vec::new()));
        }
        let statements = reader.statements().await.context("cannot read the log's rules")?;
        let roster = reader.roster();
        let (_, acts) = statements.read(&roster, u64::MAX);
        let versions = acts.iter().filter_map(|act| Rules::from_toml(act.rules()?, &roster).ok());
        let mut rules = Vec::from_iter(
            versions
                .flat_map(|it| it.rules)
                .filter(|it| self.gauges.contains(&it.name) && !is_gauge(&roster, &it.name)),
        );
        self.gauges.retain(|name| rules.iter().all(|it| it.name != *name));
        let is_named = |id: &SensorId| {
            self.gauges
                .iter()
                .any(|it| it.parse() == Ok(id.0) || roster.sensor(*id).is_some_and(|gauge| gauge.name == *it))
        };
        let more = BTreeSet::from_iter(
            rules.iter().flat_map(|it| it.gauges.keys().copied()).filter(|id| !is_named(id)),
        );
        self.gauges.extend(more.iter().map(|id| format!("+{id}")));
        rules.sort_by_cached_key(Rule::condition);
        rules.dedup_by_key(|it| it.condition());
        Ok((self, rules))
    }
}
