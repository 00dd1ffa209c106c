//! What one gauge is told: on the command line, or under the same names in a [`Config`](crate::Config).

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer};
use tidewatch_mqtt::{Broker, is_filter};

use crate::decode::Changes;
use crate::source::{Device, Every, Poll, Register};
use crate::{Columns, Declaration, Mailbox, Source, Subscription};

/// The longest declaration, config or list. A logger's data or a port may have been named by mistake.
const TEXT_BYTES_MAX: u64 = 16 << 20;

/// A gauge's key and spool, its input, and what that means.
#[derive(Clone, Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, expecting = "a gauge's settings, under a line such as [gauge.weir]")]
pub struct Settings {
    /// The sensor's secret key
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// The folder where readings wait; it is made if need be
    #[arg(long, value_name = "FOLDER")]
    pub spool: Option<PathBuf>,
    /// A file that says what the logger's output means: its format, times, columns and units
    #[arg(long, value_name = "FILE")]
    pub(crate) declaration: Option<PathBuf>,
    /// One key of a declaration, as in `level.unit=ft`. It may be given many times, and overrides the file
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(deserialize_with = "one")]
    pub(crate) declare: Vec<Changes>,
    /// What the cells of CSV hold, unless a header says: kinds, `time`, or `-` to ignore one [default: level]
    #[arg(long, value_name = "HEADER", allow_hyphen_values = true)]
    pub(crate) columns: Option<Columns>,
    /// Read this file to its end, in place of standard input
    #[arg(long, value_name = "FILE", group = "source")]
    pub(crate) file: Option<PathBuf>,
    /// Its logger only adds to that file, so go on behind what an earlier start has read
    #[arg(long, requires = "file", conflicts_with_all = ["follow", "port", "topic", "modbus"])]
    pub(crate) growing: bool,
    /// That file holds old records, so sign them as an import, which moves no gate
    #[arg(long, requires = "file", conflicts_with_all = ["growing", "follow", "port", "topic", "modbus"])]
    #[serde(skip)]
    import: bool,
    /// Read this file or named pipe as it grows, through rotation and truncation
    #[arg(long, value_name = "FILE", group = "source")]
    pub(crate) follow: Option<PathBuf>,
    /// Read this serial port, and open it again whenever it has been unplugged
    #[arg(long, value_name = "DEVICE", group = "source")]
    pub(crate) port: Option<PathBuf>,
    /// The port's speed [default: as it is set]
    #[arg(long, requires = "port")]
    pub(crate) baud: Option<u32>,
    /// Take values from this broker: `mqtt[s]://[user:password@]host[:port]`
    #[arg(long, value_name = "BROKER", env = "TIDEWATCH_GAUGE_MQTT", hide_env_values = true)]
    #[serde(deserialize_with = "broker")]
    pub mqtt: Option<Broker>,
    /// The topic to take them from
    #[arg(long, requires = "mqtt", group = "source")]
    pub(crate) topic: Option<String>,
    /// In a config, what the topic of all devices calls this one.
    #[arg(skip)]
    pub(crate) device: Option<String>,
    #[arg(skip)]
    #[serde(skip)]
    pub(crate) mailbox: Option<Mailbox>,
    /// Poll this sensor over Modbus TCP
    #[arg(long, value_name = "HOST[:PORT]", group = "source", requires_all = ["register", "poll"])]
    pub(crate) modbus: Option<Device>,
    /// Where that sensor has a value, as in `level=holding:0:i16`, with addresses from 0. Repeat it for each kind
    #[arg(long, value_name = "KIND=TABLE:ADDRESS:TYPE", requires = "modbus")]
    pub(crate) register: Vec<Register>,
    /// How often to poll it, such as 10s
    #[arg(long, value_name = "TIME", requires = "modbus")]
    pub(crate) poll: Option<Every>,
    /// Its unit id [default: 1]
    #[arg(long, value_name = "ID", requires = "modbus")]
    pub(crate) unit_id: Option<u8>,
    /// Sign a backlog as packs, which drain about ten times sooner. All programs that read the log must know of packs
    #[arg(long)]
    pub pack: bool,
}

impl Settings {
    /// Tells its fleet whether the gauge has found its key revoked, and so will take no messages.
    pub fn note_revoked(&self, is_revoked: bool) {
        self.mailbox.iter().for_each(|it| it.note_revoked(is_revoked));
    }

    /// Reads the declaration's file, and lays the other keys over it.
    pub fn declaration(&self) -> Result<Declaration, String> {
        let about = |why| match &self.declaration {
            Some(path) => format!("the declaration {} cannot be used: {why}", path.display()),
            None => format!("the declaration cannot be used: {why}"),
        };
        let text = self.declaration.as_deref().map(read_text).transpose().map_err(about)?.unwrap_or_default();
        let changes = self.declare.iter().cloned().fold(Changes::default(), Changes::and);
        let declaration = changes.apply_to(&text).map_err(about)?;
        match self.columns.clone() {
            Some(columns) => declaration.with_columns(columns).map_err(about),
            None => Ok(declaration),
        }
    }

    /// The input, which is standard input unless another is named. A broker keeps messages under the `client_id`.
    pub fn source(&self, client_id: Option<String>) -> io::Result<Source> {
        Ok(match self.clone() {
            Self { mailbox: Some(mailbox), .. } => Source::Device(mailbox),
            Self { topic: Some(topic), .. } if !is_filter(&topic) => {
                return Err(io::Error::other(
                    "the topic is malformed: `+` stands for a whole part, and `#` for all the last ones",
                ));
            }
            Self { topic: Some(topic), mqtt: Some(broker), .. } => {
                Source::Mqtt(Subscription { broker, client_id, topic })
            }
            Self { modbus: Some(device), poll: Some(every), register, unit_id, .. } => {
                Source::Modbus(Poll::new(device, unit_id.unwrap_or(1), register, every)?)
            }
            Self { follow: Some(path), .. } => Source::Follow(path),
            Self { port: Some(path), baud, .. } => Source::Port { path, baud },
            Self { file: Some(path), import: true, .. } => Source::Import(path),
            Self { file: Some(path), growing, .. } => Source::File { path, is_growing: growing },
            _ => Source::Open(io::stdin().as_fd().try_clone_to_owned()?.into()),
        })
    }

    /// Whether the input is read until the gauge is stopped.
    pub fn is_endless(&self) -> bool {
        self.topic.is_some()
            || self.device.is_some()
            || self.follow.is_some()
            || self.port.is_some()
            || self.modbus.is_some()
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, String> {
    String::from_utf8(read_bytes(path)?).map_err(|_| "it is not UTF-8 text: save it as that".into())
}

pub(crate) fn read_bytes(path: &Path) -> Result<Vec<u8>, String> {
    let mut bytes = Vec::new();
    match File::open(path).and_then(|file| file.take(TEXT_BYTES_MAX + 1).read_to_end(&mut bytes)) {
        Ok(length) if length as u64 > TEXT_BYTES_MAX => Err("it is longer than 16 MiB".into()),
        Ok(_) => Ok(bytes),
        Err(error) => Err(error.to_string()),
    }
}

fn one<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Changes>, D::Error> {
    Ok(vec![Changes::deserialize(deserializer)?])
}

pub(crate) fn broker<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Broker>, D::Error> {
    String::deserialize(deserializer)?.parse().map(Some).map_err(serde::de::Error::custom)
}
