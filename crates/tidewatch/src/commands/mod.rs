//! The commands, in the order that `--help` lists them.

mod completions;

/// Each variant's help is the doc comment of its arguments.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Completions(completions::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Completions(args) => args.run(),
        }
    }
}
