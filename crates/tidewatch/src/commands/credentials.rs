//! The options by which a command knows nodes and brokers, and they know it.

use std::path::PathBuf;

use anyhow::anyhow;
use tidewatch_net::{Credentials, Dialer};

use crate::output::warn;

const HEADING: &str = "TLS and tokens";

// A command that makes connections. A doc comment here would take the place of its help.
#[derive(clap::Args)]
pub(crate) struct Online<Command: clap::Args> {
    #[command(flatten)]
    command: Command,
    /// Trust the CAs in this PEM file, for nodes and brokers [default: the system's]
    #[arg(long, global = true, help_heading = HEADING, value_name = "FILE")]
    #[arg(env = "TIDEWATCH_CA", hide_env_values = true)]
    ca: Option<PathBuf>,
    /// Show this client certificate to the nodes and brokers that ask for one
    #[arg(long, global = true, help_heading = HEADING, value_name = "FILE")]
    #[arg(env = "TIDEWATCH_CERT", hide_env_values = true)]
    cert: Option<PathBuf>,
    /// That certificate's key [default: in the same file]
    #[arg(long, global = true, help_heading = HEADING, value_name = "FILE", requires = "cert")]
    #[arg(env = "TIDEWATCH_CERT_KEY", hide_env_values = true, allow_hyphen_values = true)]
    cert_key: Option<PathBuf>,
    /// Read the log with the token in this file
    #[arg(long, global = true, help_heading = HEADING, value_name = "FILE")]
    #[arg(env = "TIDEWATCH_TOKEN_FILE", hide_env_values = true)]
    token_file: Option<PathBuf>,
}

impl<Command: clap::Args> Online<Command> {
    /// The command, once every connection of this process will use these options.
    pub(crate) fn ready(self) -> anyhow::Result<Command> {
        let identity = self.cert.map(|cert| (cert.clone(), self.cert_key.unwrap_or(cert)));
        let credentials = Credentials { ca: self.ca, identity, token: self.token_file };
        let dialer =
            Dialer::new(credentials, |error| warn(format!("{error}; what it held before stays in use")))?;
        dialer.install().map_err(|_| anyhow!("a connection was made before the credentials were read"))?;
        Ok(self.command)
    }
}
