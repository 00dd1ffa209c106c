//! Where a database is, and connections to it. TLS is always verified, and only a local server goes without it unasked.

use std::error::Error as _;
use std::time::Duration;

use tidewatch_net::{Dialer, is_local};
use tokio::task::JoinSet;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config, Error};
use tokio_postgres_rustls::MakeRustlsConnect;

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(5);

/// A database, and the login for it.
pub struct Database(Config);

impl Database {
    /// From a connection string of either of libpq's forms, which must not hold the `password`. No error repeats the text.
    pub fn new(text: &str, password: Option<&[u8]>) -> Result<Self, &'static str> {
        let text = text.replace("verify-full", "require");
        let mut config: Config = text.parse().map_err(|_| {
            "write it as postgresql://user@host[:port]/database[?sslmode=verify-full|disable], and give a CA as --ca"
        })?;
        if config.get_password().is_some() {
            return Err(
                "every user of this machine can read a command line, so give the password as PGPASSWORD",
            );
        }
        if config.get_hosts().is_empty() {
            return Err("it names no host: a local socket is written as ?host=/run/postgresql");
        }
        let is_here = |host: &Host| !matches!(host, Host::Tcp(name) if !is_local(name));
        let is_here = config.get_hosts().iter().all(is_here)
            && config.get_hostaddrs().iter().all(|it| it.is_loopback());
        if config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(if is_here { SslMode::Disable } else { SslMode::Require });
        }
        if let Some(password) = password {
            config.password(password);
        }
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_WAIT_MAX);
        }
        if config.get_application_name().is_none() {
            config.application_name("tidewatch");
        }
        Ok(Self(config))
    }

    /// The connection ends with the set.
    pub(super) async fn connect(&self) -> Result<(Client, JoinSet<Result<(), Error>>), Error> {
        let (client, connection) = self.0.connect(MakeRustlsConnect::new(Dialer::installed().tls())).await?;
        Ok((client, JoinSet::from_iter([connection])))
    }
}

/// The server's own words, if it had any.
pub(super) fn explain(error: &Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(refusal), _) => refusal.message().into(),
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

#[test]
fn only_a_local_server_goes_without_tls_unasked() {
    for (text, mode) in [
        ("postgresql://feed@db.test/river", SslMode::Require),
        ("postgresql://feed@db.test/river?sslmode=prefer", SslMode::Require),
        ("host=localhost,db.test", SslMode::Require),
        ("host=localhost hostaddr=192.0.2.1", SslMode::Require),
        ("postgresql://feed@127.0.0.1/river?sslmode=verify-full", SslMode::Require),
        ("postgresql://feed@db.test/river?sslmode=disable", SslMode::Disable),
        ("postgresql://feed@[::1]/river", SslMode::Disable),
        ("postgresql:///river?host=/run/postgresql", SslMode::Disable),
    ] {
        assert_eq!(Database::new(text, None).unwrap().0.get_ssl_mode(), mode, "{text}");
    }
}
