use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_archive::Server;
use tidewatch_net::Dialer;
use tidewatch_node::{Guard, Tls};
use tidewatch_proof::{ArchiveSecret, secret_file};
use tokio::net::TcpListener;

// How an archive is served. A doc comment here would take the place of the command's help.
#[derive(clap::Args)]
pub(super) struct Listen {
    /// Serve the archive to nodes here, so that they may drop what it holds
    #[arg(long, value_name = "ADDRESS:PORT", requires = "key", conflicts_with = "once")]
    http: Option<SocketAddr>,
    /// The archive's key, from `tidewatch keygen archive`
    #[arg(long, value_name = "FILE", requires = "http")]
    key: Option<PathBuf>,
    /// Serve it over TLS, with this certificate
    #[arg(long, value_name = "FILE", requires_all = ["http", "tls_key"])]
    tls_cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Serve only those who have one of the tokens in this file
    #[arg(long, value_name = "FILE", requires = "http")]
    tokens: Option<PathBuf>,
    /// Serve only those who have such a token, or a certificate from these CAs
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_client_ca: Option<PathBuf>,
    /// Those CAs' lists of revoked certificates
    #[arg(long, value_name = "FILE", requires = "tls_client_ca")]
    tls_client_crl: Option<PathBuf>,
}

impl Listen {
    /// The key that it will vouch with, if any.
    pub(super) fn secret(&self) -> anyhow::Result<Option<ArchiveSecret>> {
        Ok(self.key.as_deref().map(secret_file::read).transpose()?.map(ArchiveSecret::from_seed))
    }

    /// What reaches other archives. They take the nodes' tokens, as this one does, and a reader's is none of their business.
    pub(super) fn dialer(&self) -> Dialer {
        let own = Dialer::installed();
        self.tokens.clone().and_then(|it| own.with_first_of(it).ok()).unwrap_or_else(|| own.clone())
    }

    /// Begins to answer, if that is wanted.
    pub(super) async fn start(&self, server: &Arc<Server>) -> anyhow::Result<()> {
        let Some((address, secret)) = self.http.zip(self.secret()?) else { return Ok(()) };
        let is_open = self.tokens.is_none() && self.tls_client_ca.is_none() && !address.ip().is_loopback();
        ensure!(
            !(is_open && Dialer::installed().has_login()),
            "it reads the log with a token or a certificate, and would give it to anyone at {address}: add --tokens or --tls-client-ca"
        );
        let tls = self.tls_cert.clone().zip(self.tls_key.clone()).map(|(cert, key)| {
            let (client_ca, client_crl) = (self.tls_client_ca.clone(), self.tls_client_crl.clone());
            Tls { cert, key, client_ca, client_crl, allow_plain: false }
        });
        let guard = Guard::load(tls.as_ref(), self.tokens.as_ref())?;
        let listener =
            TcpListener::bind(address).await.with_context(|| format!("cannot listen at {address}"))?;
        tokio::spawn(guard.serve(listener, server.routes(secret).await?));
        Ok(())
    }
}
