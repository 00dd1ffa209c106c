use std::net::SocketAddr;
use std::path::PathBuf;

use tidewatch_node::HTTP_DEFAULT;
use tidewatch_node::install::{PublicPart, seed_at};

/// Make this device's secret key, and print its public part for the roster
///
/// If the key file exists it is kept, and its public part is printed again.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    device: Device,
    /// How far down the river the device stands
    #[arg(long, global = true, default_value_t = 0.0)]
    km: f64,
}

#[derive(clap::Subcommand)]
enum Device {
    /// A node's key
    Node {
        /// Where to keep the secret
        #[arg(long, default_value = "node.key", value_name = "FILE")]
        key: PathBuf,
        /// Where its peers will reach it, such as 10.0.0.7:7700
        #[arg(long, value_name = "ADDRESS")]
        udp: SocketAddr,
        /// Where clients will reach it [default: the same host, port 7700]
        #[arg(long, value_name = "URL")]
        http: Option<String>,
    },
    /// A sensor's key
    Sensor {
        /// Where to keep the secret
        #[arg(long, default_value = "sensor.key", value_name = "FILE")]
        key: PathBuf,
        /// What people call it
        #[arg(long)]
        name: String,
    },
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let part = match self.device {
            Device::Sensor { key, name } => PublicPart::of_sensor(seed_at(&key)?, name, self.km),
            Device::Node { key, udp, http } => {
                let http = http
                    .unwrap_or_else(|| format!("http://{}", SocketAddr::new(udp.ip(), HTTP_DEFAULT.port())));
                PublicPart::of_node(seed_at(&key)?, udp, http, self.km)
            }
        };
        print!("{}", part.to_toml());
        Ok(())
    }
}
