//! Runs gauges side by side. They share their connections to the valley, and one that fails stops no other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures_util::FutureExt;
use tidewatch_client::Reader;
use tidewatch_gauge::{Declaration, Error, Fleet, Gauge, Settings, blocking, dry_run};
use tidewatch_proof::{SensorSecret, secret_file};
use tokio::sync::{Mutex, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::output::{Stop, Voice};
use crate::commands::connect::Connect;

/// The first and the longest pause before a gauge of a config is started again.
const RESTART_PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));

/// How long a start waits for the nodes to tell of a newer roster.
const ROSTER_PATIENCE: Duration = Duration::from_secs(1);

const MOVED: &str = "a new spool would log its rows again, so put it back, or restart the gauge's process if it is renamed or lost";

/// All that it takes to start a gauge, as often as need be.
struct Job {
    voice: Voice,
    settings: Settings,
    /// These are read at each start, since a new file may be the cure. While one cannot be read, the last holds.
    declaration: Option<Declaration>,
    seed: Option<Seed>,
    /// Whether it has opened its spool before.
    has_spool: bool,
    owners: Owners,
    reader: Reader,
}

type Seed = [u8; 32];

/// The name of the gauge that has each key.
#[derive(Clone, Default)]
struct Owners(Arc<Mutex<BTreeMap<Seed, String>>>);

impl Owners {
    async fn claim(&self, seed: Seed, voice: &Voice) -> anyhow::Result<Seed> {
        let mut owners = self.0.lock().await;
        let owner = owners.entry(seed).or_insert_with(|| voice.name().into());
        ensure!(owner == voice.name(), "the gauges {owner} and {} have the same key", voice.name());
        Ok(seed)
    }
}

fn read_seed(settings: &Settings) -> anyhow::Result<Seed> {
    Ok(secret_file::read(settings.key.as_ref().context("it has no key")?)?)
}

pub(super) async fn sign_all(
    gauges: Vec<(Voice, Settings)>,
    connect: &Connect,
    stop: &Stop,
) -> anyhow::Result<()> {
    let (seeds, owners) =
        (Vec::from_iter(gauges.iter().map(|(_, it)| read_seed(it).ok())), Owners::default());
    for ((voice, _), seed) in gauges.iter().zip(&seeds) {
        if let Some(seed) = seed {
            owners.claim(*seed, voice).await?;
        }
    }
    let roster = match &gauges[..] {
        [(_, Settings { spool: Some(spool), .. })] => {
            connect.roster_remembering(&spool.join("roster-checked"))?
        }
        _ => connect.roster()?,
    };
    let keys = Vec::from_iter(seeds.iter().flatten().map(|&seed| SensorSecret::from_seed(seed).public()));
    // The roster's periods decide what becomes of a gauge's very first rows, before any receipt can tell of a change.
    let roster = connect.roster_with(connect.roster_within(roster, ROSTER_PATIENCE).await, &keys).await;
    let (reader, mut running) = (connect.reader(roster.clone(), None)?, JoinSet::new());
    for ((voice, settings), seed) in gauges.into_iter().zip(seeds) {
        let job = (|| {
            let sensor = seed.map(|seed| roster.find_sensor(&SensorSecret::from_seed(seed).public()));
            ensure!(sensor != Some(None) || is_started_again(&voice, &settings), Error::UnknownKey);
            let km = sensor.flatten().and_then(|id| roster.sensor(id)).map(|sensor| sensor.km);
            let reader = reader.asking_first(connect.home(&roster, km)?);
            Ok(Job {
                voice: voice.clone(),
                settings,
                declaration: None,
                seed,
                has_spool: false,
                owners: owners.clone(),
                reader,
            })
        })();
        let stop = stop.clone();
        running.spawn(async move { voice.conclude(async { job?.serve(stop).await }.await) });
    }
    wait_for(running).await
}

pub(super) async fn show_all(gauges: Vec<(Voice, Settings)>, stop: &Stop) -> anyhow::Result<()> {
    let mut running = JoinSet::new();
    for (voice, settings) in gauges {
        let stop = stop.clone();
        running.spawn(async move { voice.conclude(show(&voice, &settings, stop).await) });
    }
    wait_for(running).await
}

async fn show(voice: &Voice, settings: &Settings, stop: Stop) -> anyhow::Result<()> {
    let declaration = settings.declaration().map_err(|why| anyhow!(why))?;
    let mut printed = None;
    let print = |sample| match printed.insert(voice.show(&sample)) {
        Ok(()) => std::ops::ControlFlow::Continue(()),
        Err(_) => std::ops::ControlFlow::Break(()),
    };
    dry_run(settings.source(None)?, declaration, stop, print, |notice| voice.tell(&notice)).await?;
    match printed {
        None => voice.warn("nothing would be signed"),
        // A reader that has had enough, as `head` does, is no failure.
        Some(Err(error)) if error.kind() != std::io::ErrorKind::BrokenPipe => return Err(error.into()),
        Some(_) => {}
    }
    Ok(())
}

async fn wait_for(running: JoinSet<anyhow::Result<bool>>) -> anyhow::Result<()> {
    let outcomes = running.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    let failed = outcomes.iter().filter(|&&is_well| !is_well).count();
    ensure!(failed == 0, "{failed} of the {} gauges failed", outcomes.len());
    Ok(())
}

/// A gauge that runs alone is started again by its service manager. One of a config has only [`Job::serve`].
fn is_started_again(voice: &Voice, settings: &Settings) -> bool {
    voice.is_named() && settings.is_endless()
}

/// Runs a fleet's subscription for as long as its gauges are served.
pub(super) async fn beside(
    fleet: &Fleet,
    voice: Voice,
    gauges: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (end, ended) = oneshot::channel::<()>();
    let stop = ended.map(drop).boxed().shared();
    let listen = async {
        let mut restarts = Restarts::default();
        while let Err(error) = fleet.run(stop.clone(), |notice| voice.tell(&notice)).await {
            restarts.wait(error.into(), &voice, &stop).await?;
        }
        Ok(())
    };
    let (served, listened) = tokio::join!(gauges.inspect(|_| drop(end)), listen);
    served.and(listened)
}

/// The pauses of something that keeps failing.
struct Restarts {
    pause: Duration,
    started: Instant,
}

impl Default for Restarts {
    fn default() -> Self {
        Self { pause: RESTART_PAUSES.0, started: Instant::now() }
    }
}

impl Restarts {
    /// Waits until it is to be started again. After a stop, the error stands.
    async fn wait(&mut self, error: anyhow::Error, voice: &Voice, stop: &Stop) -> anyhow::Result<()> {
        if stop.peek().is_some() {
            return Err(error);
        }
        let pause = if self.started.elapsed() > RESTART_PAUSES.1 { RESTART_PAUSES.0 } else { self.pause };
        voice.warn(format!("it has failed, and starts again in {} s: {error:#}", pause.as_secs()));
        if timeout(pause, stop.clone()).await.is_ok() {
            return Err(error);
        }
        *self = Self { pause: RESTART_PAUSES.1.min(2 * pause), started: Instant::now() };
        Ok(())
    }
}

impl Job {
    async fn serve(mut self, stop: Stop) -> anyhow::Result<()> {
        let mut restarts = Restarts::default();
        loop {
            match self.run(stop.clone()).await {
                Err(error) if is_started_again(&self.voice, &self.settings) => {
                    restarts.wait(error, &self.voice, &stop).await?
                }
                outcome => return outcome,
            }
        }
    }

    async fn read_files(&mut self) -> anyhow::Result<(Seed, Declaration)> {
        let settings = self.settings.clone();
        let (seed, declaration) = blocking(move || (read_seed(&settings), settings.declaration())).await;
        let seed = seed.or_else(|error| self.seed.ok_or(error));
        let declaration = declaration.or_else(|why| self.declaration.clone().ok_or(why));
        let seed = self.owners.claim(seed?, &self.voice).await?;
        if let Some(old) = self.seed.replace(seed).filter(|old| *old != seed) {
            self.owners.0.lock().await.remove(&old);
        }
        Ok((seed, self.declaration.insert(declaration.map_err(|why| anyhow!(why))?).clone()))
    }

    async fn run(&mut self, stop: Stop) -> anyhow::Result<()> {
        let (seed, declaration) = self.read_files().await?;
        let (reader, secret, voice) =
            (self.reader.clone(), SensorSecret::from_seed(seed), self.voice.clone());
        if reader.roster().find_sensor(&secret.public()).is_none() {
            // Any node's answer leads to the newest roster, which may have the key.
            tokio::select! { _ = reader.longest() => {}, () = stop.clone() => {} }
        }
        let spool = self.settings.spool.clone().context("it has no spool")?;
        let has_spool = self.has_spool;
        let open = move || {
            ensure!(!has_spool || spool.try_exists()?, "{} is gone: {MOVED}", spool.display());
            let teller = voice.clone();
            let flush = move || voice.clone().flush().boxed();
            let opened = Gauge::open(reader, secret, &spool, move |notice| teller.tell(&notice), flush);
            opened.with_context(|| format!("cannot start on {}", spool.display()))
        };
        let opened = blocking(open).await;
        self.settings
            .note_revoked(opened.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(Error::Revoked))));
        let gauge = opened?;
        self.has_spool = true;
        if self.settings.pack {
            gauge.pack_backlogs();
        }
        let source = self.settings.source(Some(gauge.client_id()))?;
        Ok(gauge.run(source, declaration, stop).await?)
    }
}
