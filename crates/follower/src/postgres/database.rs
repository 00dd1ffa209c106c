//! Where a database is, and connections to it. TLS is always verified, and only a local server goes without it unasked.

use std::error::Error as _;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewatch_net::{Dialer, is_local};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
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

    /// To the first host that answers in time. The connection ends with the set.
    pub(super) async fn connect(&self) -> Result<(Client, JoinSet<Result<(), Error>>), String> {
        let (mut places, mut failures) = (Vec::from_iter(0..self.0.get_hosts().len()), Vec::new());
        if self.0.get_load_balance_hosts() == LoadBalanceHosts::Random {
            places.shuffle(&mut rand::rng());
        }
        // A lone host has no other to make way for.
        let patience =
            self.0.get_connect_timeout().copied().filter(|_| places.len() > 1).unwrap_or(super::PATIENCE);
        for place in places {
            let tls = MakeRustlsConnect::new(Dialer::installed().tls());
            match timeout(patience, self.only(place).connect(tls)).await {
                Ok(Ok((client, connection))) => return Ok((client, JoinSet::from_iter([connection]))),
                Ok(Err(error)) => failures.push(explain(&error)),
                Err(_) => failures.push("it does not answer".into()),
            }
        }
        Err(failures.join("; and at its next host: "))
    }

    /// The settings for one host. The library's own limit of time ends once a socket is open, so a hung server would keep
    /// it from the next.
    fn only(&self, place: usize) -> Config {
        let (all, mut one) = (&self.0, Config::new());
        match &all.get_hosts()[place] {
            Host::Tcp(name) => one.host(name),
            Host::Unix(path) => one.host_path(path),
        };
        all.get_hostaddrs().get(place).map(|it| one.hostaddr(*it));
        all.get_ports().get(place).or(all.get_ports().first()).map(|it| one.port(*it));
        all.get_user().map(|it| one.user(it));
        all.get_password().map(|it| one.password(it));
        all.get_dbname().map(|it| one.dbname(it));
        all.get_options().map(|it| one.options(it));
        all.get_application_name().map(|it| one.application_name(it));
        all.get_connect_timeout().map(|it| one.connect_timeout(*it));
        all.get_tcp_user_timeout().map(|it| one.tcp_user_timeout(*it));
        all.get_keepalives_interval().map(|it| one.keepalives_interval(it));
        all.get_keepalives_retries().map(|it| one.keepalives_retries(it));
        one.keepalives(all.get_keepalives()).keepalives_idle(all.get_keepalives_idle());
        one.ssl_mode(all.get_ssl_mode()).ssl_negotiation(all.get_ssl_negotiation());
        one.target_session_attrs(all.get_target_session_attrs()).channel_binding(all.get_channel_binding());
        one.load_balance_hosts(all.get_load_balance_hosts());
        one
    }
}

/// The server's own words, if it had any.
pub(super) fn explain(error: &Error) -> String {
    match (error.as_db_error(), error.source().map(ToString::to_string)) {
        (Some(refusal), _) => refusal.message().into(),
        (None, Some(cause)) if cause.contains("invalid peer certificate") => format!(
            "{error}: {cause}. The server needs a certificate with its host as a subjectAltName and with CA:FALSE, \
             from the system's CAs or --ca, as docs/tls.md makes one"
        ),
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

#[test]
fn a_lone_host_keeps_every_setting() {
    let text = "host=a hostaddr=192.0.2.1 port=1 user=u dbname=d options=-cx connect_timeout=1 tcp_user_timeout=2 keepalives=0 \
        keepalives_idle=3 keepalives_interval=4 keepalives_retries=5 target_session_attrs=read-write channel_binding=require \
        sslnegotiation=direct load_balance_hosts=random";
    let database = Database::new(text, Some(b"word")).unwrap();
    assert_eq!(database.only(0), database.0);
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
