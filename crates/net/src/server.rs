//! A server's side of TLS.
//!
//! The handshake only proves that a client holds the key of the certificate that it shows. Whether that certificate
//! is any good is asked apart, of a [`ClientCa`](crate::ClientCa). So a gauge whose certificate has expired can still hand in readings,
//! and a certificate can be judged again while its connection lasts.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use rustls::server::NoServerSessionStorage;
use rustls::sign::SingleCertAndKey;
use tokio_rustls::TlsAcceptor;
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::possession::Possession;
use crate::{Duplex, FileError, HTTP_PROTOCOLS, Stream, files, provider};

/// The most that a connection holds of encrypted answers: one record.
const UNSENT_BYTES_MAX: usize = 16 << 10;
/// The search for a path to the CA grows with the factorial of this, and a stranger chooses the certificates.
const INTERMEDIATES_MAX: usize = 3;

/// A server's certificate and key.
pub struct ServerTls {
    acceptor: TlsAcceptor,
    expiry_s: u64,
}

/// A certificate whose key a client holds, and its intermediates. Nothing else about them has been checked.
pub struct Chain {
    pub(crate) own: CertificateDer<'static>,
    pub(crate) intermediates: Vec<CertificateDer<'static>>,
}

impl ServerTls {
    /// Reads two PEM files. If it `asks_clients` for certificates, they may still come without.
    pub fn load(cert: &Path, key: &Path, asks_clients: bool) -> Result<Self, FileError> {
        let builder = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has ciphers for both versions");
        let builder = if asks_clients {
            builder.with_client_cert_verifier(Arc::new(Possession::new()))
        } else {
            builder.with_no_client_auth()
        };
        let identity = files::identity(cert, key)?;
        let end_s = |der: &[u8]| {
            Certificate::from_der(der)
                .map(|it| it.tbs_certificate.validity.not_after.to_unix_duration().as_secs())
        };
        let own_s = end_s(&identity.cert[0]).map_err(|error| FileError::at(cert, error))?;
        // Clients take some intermediates that this parser does not.
        let expiry_s = identity.cert.iter().filter_map(|link| end_s(link).ok()).fold(own_s, u64::min);
        let mut config = builder.with_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
        config.alpn_protocols = HTTP_PROTOCOLS.map(Vec::from).into();
        // No session is resumed, so nothing of a client outlasts its connection.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), expiry_s })
    }

    /// The Unix time at which the certificate expires.
    pub fn expiry_s(&self) -> u64 {
        self.expiry_s
    }

    /// Shakes hands. The caller limits the time.
    pub async fn accept(&self, socket: impl Duplex + 'static) -> io::Result<(Stream, Option<Chain>)> {
        let mut stream = self.acceptor.accept(socket).await?;
        let (_, session) = stream.get_mut();
        session.set_buffer_limit(Some(UNSENT_BYTES_MAX));
        let chain = session.peer_certificates().and_then(<[_]>::split_first).map(|(own, rest)| Chain {
            own: own.clone(),
            intermediates: rest.iter().take(INTERMEDIATES_MAX).cloned().collect(),
        });
        Ok((Box::new(stream), chain))
    }
}
