use tidewatch_drill::demo::{self, Options};

/// Run a small valley on this machine, with a flood to watch and faults to try
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    options: Options,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        demo::run(&self.options)
    }
}
