//! Getting a statement saved, and learning what came of it.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{
    Book, Dated, Effect, Entry, LogTime, Receipt, SensorId, SensorSecret, Sheet, Statement, Suspension,
    secret_file,
};
use tokio::time::{sleep, timeout};

use super::{Minutes, words};
use crate::commands::connect::Connect;
use crate::commands::not_a_key;
use crate::output::{say, warn};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const LOOK_FIRST: &str = "look at `tidewatch officer log` before you say it again";

#[derive(clap::Args)]
pub(super) struct Signer {
    #[command(flatten)]
    connect: Connect,
    /// The officer's secret key
    #[arg(long, value_name = "FILE", env = "TIDEWATCH_OFFICER_KEY", default_value = "officer.key")]
    key: PathBuf,
    /// Write the statement's receipts to this new file, for `tidewatch verify`
    #[arg(long, value_name = "FILE", value_parser = not_a_key)]
    receipt: Option<PathBuf>,
    /// How long to wait for a quorum, and again for the receipts
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = tidewatch_rules::duration::parse)]
    timeout: Duration,
    /// Print the statement as JSON
    #[arg(long)]
    json: bool,
}

impl Signer {
    /// Signs what `draft` makes of the log so far, unless that would have no effect. It `asks` if it waits for the officer's answer.
    pub(super) async fn say(
        &self,
        asks: bool,
        draft: impl AsyncFnOnce(&Minutes, &Reader) -> anyhow::Result<Statement>,
    ) -> anyhow::Result<()> {
        if let Some(path) = self.receipt.as_ref().filter(|path| path.exists()) {
            bail!("{} exists, and may be an earlier receipt: give another --receipt", path.display());
        }
        ensure!(
            self.key.exists(),
            "there is no key at {}: name yours with --key or TIDEWATCH_OFFICER_KEY. A station list's is in keys/",
            self.key.display()
        );
        let secret = SensorSecret::from_seed(secret_file::read(&self.key)?);
        let reader = self.connect.reader(self.connect.roster()?, None)?.asking_those_that_answer().await;
        let mut minutes = self.minutes(&reader).await?;
        find_officer(&minutes, &secret)?;
        let statement = draft(&minutes, &reader).await?;
        // The quorum may have gone meanwhile, and a statement that waits for its return takes effect however late that is.
        if asks {
            minutes = self.minutes(&reader).await?;
        }
        let entries = sign(&minutes, find_officer(&minutes, &secret)?, &secret, &statement)?;
        let receipts = self.save(&reader, &entries).await?;
        let index = receipts.last().expect("a statement has a sheet").index;
        let written = self.write(&receipts);

        let unread =
            || format!("it is saved at index {index}, but what came of it could not be read: {LOOK_FIRST}");
        let statements = reader.statements_before(index + 1).await.with_context(unread)?;
        let Minutes { roster, acts, book, .. } = Minutes::of(&reader, &statements);
        let act = acts.iter().find(|it| it.index == index).with_context(unread)?;
        if let Effect::Void(why) = act.effect {
            bail!("it is saved at index {index}, but has no effect: {why}");
        }
        say(if self.json { words::json(&roster, act).to_string() } else { words::line(&roster, act) })?;
        if act.effect == Effect::Waits && !self.json {
            say(format!("It takes effect once another officer runs: tidewatch officer approve {index}"))?;
        }
        if let Statement::Resumption { gauge, .. } = statement
            && Suspension::cut_short(&book.suspensions_of(gauge), act.logged).next().is_some()
        {
            warn(
                "the gauge stays in doubt until another officer resumes it too, or its suspension would have run out",
            );
        }
        written
    }

    async fn minutes(&self, reader: &Reader) -> anyhow::Result<Minutes> {
        let mut failure = None;
        let Ok(minutes) = timeout(self.timeout, current(reader, &mut failure)).await else {
            let why = failure
                .map_or("no quorum of nodes has shown the log's present end and time".into(), |it| {
                    format!("the officers' statements cannot be read ({it})")
                });
            bail!("{why}, so nothing was signed: see `tidewatch status`");
        };
        Ok(minutes)
    }

    async fn save(&self, reader: &Reader, entries: &[Entry]) -> anyhow::Result<Vec<Receipt>> {
        let client = reader.client();
        let each = Vec::from_iter(entries.iter().map(|entry| (entry, client.submit(entry.clone()))));
        let all =
            try_join_all(each.into_iter().map(async |(entry, it)| reader.confirm(entry, it.await).await));
        let Ok(receipts) = timeout(self.timeout, all).await else {
            let why = client.state().trouble.map_or("no receipt came".into(), |trouble| trouble.to_string());
            bail!("still waiting: {why}. It may yet be saved, so {LOOK_FIRST}");
        };
        receipts.with_context(|| format!("refused. This key may be in use elsewhere, so {LOOK_FIRST}"))
    }

    fn write(&self, receipts: &[Receipt]) -> anyhow::Result<()> {
        let Some(path) = &self.receipt else { return Ok(()) };
        let lines = receipts.iter().map(|it| Ok(serde_json::to_string(it)? + "\n"));
        tidewatch_disk::durable::replace(path, lines.collect::<anyhow::Result<String>>()?.as_bytes())
            .with_context(|| format!("it is saved, but {} cannot be written", path.display()))
    }
}

/// Waits for a quorum, and for a new log to have a time. It notes the `failure` of the last read, if a quorum was there.
async fn current(reader: &Reader, failure: &mut Option<ReadError>) -> Minutes {
    loop {
        reader.ask_around().await;
        match reader.statements().await.map(|it| Minutes::of(reader, &it)) {
            Ok(minutes) if minutes.is_current && minutes.now != LogTime::NONE => return minutes,
            Err(error) if reader.newest().await.is_ok() => *failure = Some(error),
            _ => *failure = None,
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

fn find_officer(Minutes { roster, .. }: &Minutes, secret: &SensorSecret) -> anyhow::Result<SensorId> {
    let found = roster.find_sensor(&secret.public()).and_then(|id| Some((id, roster.sensor(id)?)));
    let (id, record) =
        found.context("the roster has no officer with this key: enrol it with `tidewatch roster add`")?;
    ensure!(
        record.officer,
        "this is the key of the gauge {:?}: make one with `tidewatch keygen officer`",
        record.name
    );
    ensure!(record.is_active(), "the officer {:?} is revoked", record.name);
    Ok(id)
}

fn sign(
    minutes: &Minutes,
    officer: SensorId,
    secret: &SensorSecret,
    statement: &Statement,
) -> anyhow::Result<Vec<Entry>> {
    let (Minutes { roster, book, end, now, .. }, bytes) = (minutes, statement.to_bytes()?);
    // A clock that is behind must not make it look held back. Its milliseconds still tell one try from the next.
    let own_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let time_ms = own_ms.max(now.unix_ms().unwrap_or(0) + own_ms % 1_000);
    let sheets = Sheet::cut(&bytes, officer, book.last_number(officer), time_ms);
    let entries =
        sheets.map(|sheet| secret.sign(&roster.params().network, &sheet)).collect::<Result<Vec<_>, _>>()?;

    let mut trial = Book::clone(book);
    for (index, entry) in (*end..).zip(entries.clone()) {
        if let Some(Effect::Void(why)) =
            trial.take(roster, &Dated { index, time: *now, entry }).map(|it| it.effect)
        {
            bail!("it would have no effect, so nothing was sent: {why}");
        }
    }
    Ok(entries)
}
