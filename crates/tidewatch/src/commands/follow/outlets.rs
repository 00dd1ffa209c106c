//! The options by which a follower serves other systems.

use std::collections::BTreeMap;
use std::env;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::ffi::OsStringExt;

use anyhow::{anyhow, ensure};
use tidewatch_follower::follow::{Modbus, Webhook};
use tidewatch_follower::postgres::Database;

const HEADING: &str = "PLCs, webhooks and databases";
/// Modbus's own, 502, needs privileges.
const MODBUS_PORT: u16 = 5020;

#[derive(clap::Args)]
pub(super) struct Outlets {
    /// Serve a heartbeat and each --register over Modbus TCP, which has no login [default: 127.0.0.1:5020]
    #[arg(long, help_heading = HEADING, value_name = "ADDRESS:PORT", num_args = 0..=1)]
    #[arg(default_missing_value = "127.0.0.1", value_parser = parse_address, requires_all = ["any_rules", "register"])]
    modbus: Option<SocketAddr>,
    /// Serve this rule at this Modbus address, from 1 up: 0 for unknown, 1 for clear, 2 for an alert. Repeat it for each rule
    #[arg(long, help_heading = HEADING, value_name = "NUMBER=RULE", value_delimiter = ',')]
    #[arg(value_parser = parse_register, requires = "modbus")]
    register: Vec<(u16, String)>,
    /// Post each alert and all-clear to this URL as JSON, until it answers 2xx. Give a secret one in the environment
    #[arg(long, help_heading = HEADING, value_name = "URL", requires_all = ["any_rules", "bookmark"])]
    #[arg(env = "TIDEWATCH_WEBHOOK", hide_env_values = true)]
    webhook: Option<String>,
    /// Put each reading into this database exactly once: `postgresql://user@host/database`. The password is PGPASSWORD
    #[arg(long, help_heading = HEADING, value_name = "URL")]
    postgres: Option<String>,
}

impl Outlets {
    pub(super) fn modbus(&self) -> anyhow::Result<Option<Modbus>> {
        let mut registers = BTreeMap::new();
        for (address, rule) in &self.register {
            ensure!(
                registers.insert(*address, rule.clone()).is_none(),
                "--register {address} is given twice"
            );
        }
        Ok(self.modbus.map(|address| Modbus { address, registers }))
    }

    // These two are not left to the parser of the command line, whose errors repeat the text.
    pub(super) fn webhook(&self) -> anyhow::Result<Option<Webhook>> {
        self.webhook
            .as_deref()
            .map(str::parse)
            .transpose()
            .map_err(|why| anyhow!("cannot use --webhook: {why}"))
    }

    pub(super) fn database(&self) -> anyhow::Result<Option<Database>> {
        let password = env::var_os("PGPASSWORD").map(OsStringExt::into_vec);
        let database = self.postgres.as_deref().map(|text| Database::new(text, password.as_deref()));
        database.transpose().map_err(|why| anyhow!("cannot use --postgres: {why}"))
    }
}

fn parse_address(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse()
        .or_else(|_| text.parse().map(|ip: IpAddr| (ip, MODBUS_PORT).into()))
        .or_else(|_| text.parse().map(|port: u16| (Ipv4Addr::LOCALHOST, port).into()))
        .or(Err("give one of this machine's IP addresses and a port, as in 192.168.1.20:5020"))
}

fn parse_register(text: &str) -> Result<(u16, String), &'static str> {
    let pair = text.split_once('=').and_then(|(address, rule)| Some((address.parse().ok()?, rule)));
    match pair {
        Some((0, _)) => Err("address 0 is the heartbeat's, so begin at 1"),
        Some((address, rule)) if !rule.is_empty() => Ok((address, rule.into())),
        _ => Err("give an address from 1 to 65535 and a rule's name, as in 1=close-the-gate"),
    }
}
