//! The `tidewatch` program. Each command is one small file; what it does lives in the crates below.

// They panic on a closed pipe: see `output`.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod commands;
mod output;
mod printer;

use std::env;
use std::process::ExitCode;

use clap::Parser;
use clap::error::{ContextKind, ContextValue};
use tidewatch_proof::redact;

#[global_allocator]
static HEAP: tidewatch_node::CountedHeap = tidewatch_node::CountedHeap;

/// One signed, agreed, ordered log for a valley's flood gauges.
#[derive(Parser)]
#[command(name = "tidewatch", version = env!("TIDEWATCH_VERSION"))]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    tidewatch_node::abort_on_panic();
    tidewatch_node::return_large_blocks();
    match Cli::try_parse().map(|cli| cli.command.run()) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => {
            output::warn(without_secrets(format!("error: {error:#}")));
            ExitCode::FAILURE
        }
        Err(usage) => explain_usage(usage),
    }
}

/// Prints help, or what is wrong with the command line.
fn explain_usage(mut usage: clap::Error) -> ExitCode {
    // In a broker's address that does not parse, there is no telling which part is the password.
    if usage.get(ContextKind::InvalidArg).is_some_and(|option| option.to_string().starts_with("--mqtt")) {
        usage.insert(ContextKind::InvalidValue, ContextValue::String("***".into()));
    }
    let text = usage.render().to_string();
    let masked = without_secrets(text.clone());
    // From `gate`, 0 means "clear". It must not come of a stray option, such as the `-h HOST` of Mosquitto's tools.
    if env::args_os().nth(1).is_some_and(|command| command == "gate") && env::args_os().len() > 3 {
        output::warn(masked.trim_end());
        return ExitCode::from(2);
    }
    if masked == text {
        usage.exit();
    }
    output::warn(masked.trim_end());
    ExitCode::from(usage.exit_code() as u8)
}

/// Errors repeat arguments, and a key or a broker's address may have been given in place of any of them.
fn without_secrets(message: String) -> String {
    let settings = env::vars_os().filter(|(name, _)| {
        ["TIDEWATCH_", "AWS_"].iter().any(|ours| name.to_string_lossy().starts_with(ours))
    });
    let inputs = env::args_os().chain(settings.map(|(_, value)| value));
    inputs.fold(message, |message, input| redact::without_secrets_of(&input.to_string_lossy(), &message))
}
