use clap::CommandFactory;

use crate::output::say;

/// Print a script that completes commands and options in a shell
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The shell that will read the script
    shell: clap_complete::Shell,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        // The generator panics if its output fails, as a closed pipe does.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut crate::Cli::command(), "tidewatch", &mut script);
        Ok(say(String::from_utf8(script)?.trim_end())?)
    }
}
