//! The commands, in the order that `--help` lists them.

mod audit;
mod backlog;
mod completions;
mod connect;
mod demo;
mod drill;
mod follow;
mod gate;
mod gauge;
mod init;
mod judge;
mod keygen;
mod node;
mod roster;
mod sim;
mod status;
mod submit;
mod tail;
mod verdict;
mod verify;

/// Each variant's help is the doc comment of its arguments.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Demo(demo::Args),
    Init(init::Args),
    Node(node::Args),
    Status(status::Args),
    Submit(submit::Args),
    Tail(tail::Args),
    Verify(verify::Args),
    Gauge(gauge::Args),
    Backlog(backlog::Args),
    Audit(audit::Args),
    Follow(follow::Args),
    Gate(gate::Args),
    Drill(drill::Args),
    Judge(judge::Args),
    Keygen(keygen::Args),
    Roster(roster::Args),
    Sim(sim::Args),
    Completions(completions::Args),
    #[command(name = tidewatch_drill::run::node::COMMAND, hide = true)]
    DrillNode,
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => args.run(),
            Self::Init(args) => args.run(),
            Self::Node(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Submit(args) => args.run(),
            Self::Tail(args) => args.run(),
            Self::Verify(args) => args.run(),
            Self::Gauge(args) => args.run(),
            Self::Backlog(args) => args.run(),
            Self::Audit(args) => args.run(),
            Self::Follow(args) => args.run(),
            Self::Gate(args) => args.run(),
            Self::Drill(args) => args.run(),
            Self::Judge(args) => args.run(),
            Self::Keygen(args) => args.run(),
            Self::Roster(args) => args.run(),
            Self::Sim(args) => args.run(),
            Self::Completions(args) => args.run(),
            Self::DrillNode => tidewatch_drill::run::node::main(),
        }
    }
}
