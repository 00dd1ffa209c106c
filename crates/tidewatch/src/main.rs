//! The `tidewatch` program. Each command is one small file; what it does lives in the crates below.

mod commands;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static HEAP: tidewatch_node::CountedHeap = tidewatch_node::CountedHeap;

/// One signed, agreed, ordered log for a valley's flood gauges.
#[derive(Parser)]
#[command(name = "tidewatch", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match Cli::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
