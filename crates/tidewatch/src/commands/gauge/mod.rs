mod output;
mod serve;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use clap::ArgGroup;
use futures_util::FutureExt;
use tidewatch_gauge::{Config, Settings};

use self::output::{Output, Voice};
use super::connect::{Connect, interrupted};
use super::roster::list;

/// So many gauges share a thread for their connections and signatures.
const GAUGES_PER_THREAD: usize = 256;
/// The most threads that wait for the disk.
const DISK_THREADS_MAX: usize = 32;

/// Sign values from standard input, a file, a serial port, MQTT or Modbus, and keep them on disk until they are saved
///
/// Each line or message is CSV, such as `1.25` or `level=1.25,rain=0.2`, JSON in the same names, or a SenML pack. For
/// any other output, give a declaration, and try it with --dry-run. The gauge ends once the input has ended and all is
/// saved, and it may be stopped at any moment.
#[derive(clap::Args)]
#[command(
    mut_arg("roster", |arg| arg.required(false).required_unless_present("dry_run")),
    mut_arg("key", |arg| arg.required_unless_present_any(["dry_run", "config"])),
    mut_arg("spool", |arg| arg.required_unless_present_any(["dry_run", "config"])),
    mut_arg("mqtt", |arg| arg.requires("topics")),
    group(ArgGroup::new("topics").args(["topic", "config"])),
)]
pub(crate) struct Args {
    #[command(flatten)]
    connect: Option<Connect>,
    #[command(flatten)]
    settings: Settings,
    /// Serve all the gauges that this file lists, each with the settings above
    #[arg(long, value_name = "FILE", conflicts_with_all = ["key", "spool", "declaration", "declare", "columns", "source", "growing", "import", "baud", "register", "poll", "unit_id", "pack"])]
    config: Option<PathBuf>,
    /// Only print what would be signed. It needs no key, spool or roster
    #[arg(long)]
    dry_run: bool,
    /// Print each receipt, or each reading of a dry run, as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let output = Arc::new(Output::new(self.json)?);
        let (gauges, fleet) = match &self.config {
            Some(path) => {
                let config = Config::load(path, self.settings.mqtt);
                let Config { gauges, fleet, unread } =
                    config.map_err(|why| anyhow!("the config {} cannot be used: {why}", path.display()))?;
                list::tell_unread(&unread);
                let named = |(name, settings)| (Voice::new(&output, Some(name)), settings);
                (gauges.into_iter().map(named).collect(), fleet)
            }
            None => (vec![(Voice::new(&output, None), self.settings)], None),
        };
        let fleet =
            fleet.map(|fleet| if self.dry_run { fleet.keeping_nothing() } else { Ok(fleet) }).transpose()?;
        tidewatch_node::allow_all_descriptors();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(gauges.len().div_ceil(GAUGES_PER_THREAD).min(cores))
            .max_blocking_threads(DISK_THREADS_MAX)
            .enable_all()
            .build()?;
        let outcome = runtime.block_on(async {
            let stop = interrupted()?.boxed().shared();
            let serve = async {
                match self.connect.filter(|_| !self.dry_run) {
                    Some(connect) => serve::sign_all(gauges, &connect, &stop).await,
                    None => serve::show_all(gauges, &stop).await,
                }
            };
            let outcome = match fleet {
                Some(fleet) => {
                    serve::beside(&fleet, Voice::new(&output, Some("(subscription)".into())), serve).await
                }
                None => serve.await,
            };
            output.finish(outcome, stop).await
        });
        runtime.shutdown_background();
        outcome
    }
}
