//! The commands, in the order that `--help` lists them.

mod completions;
mod connect;
mod follow;
mod init;
mod keygen;
mod node;
mod roster;
mod status;
mod submit;
mod tail;
mod verify;

/// Each variant's help is the doc comment of its arguments.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Init(init::Args),
    Node(node::Args),
    Status(status::Args),
    Submit(submit::Args),
    Tail(tail::Args),
    Verify(verify::Args),
    Follow(follow::Args),
    Keygen(keygen::Args),
    Roster(roster::Args),
    Completions(completions::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init(args) => args.run(),
            Self::Node(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Submit(args) => args.run(),
            Self::Tail(args) => args.run(),
            Self::Verify(args) => args.run(),
            Self::Follow(args) => args.run(),
            Self::Keygen(args) => args.run(),
            Self::Roster(args) => args.run(),
            Self::Completions(args) => args.run(),
        }
    }
}
