//! A client's side of a connection.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use rustls::client::Resumption;
use rustls::pki_types::ServerName;
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::lookup::Resolver;
use crate::possession::Possession;
use crate::target::Target;
use crate::{FileError, HTTP_PROTOCOLS, Reloading, Stream, TlsFault, Token, files, provider, tcp};

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

static INSTALLED: OnceLock<Dialer> = OnceLock::new();

/// They are read at the first handshake that needs them. A system that has none trusts no server.
static SYSTEM_ROOTS: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    Arc::new(roots)
});

/// The files by which a client knows servers, and they know it.
#[derive(Clone, Default)]
pub struct Credentials {
    /// The CAs to trust in place of the system's, in PEM.
    pub ca: Option<PathBuf>,
    /// The client's certificate and its key, in PEM.
    pub identity: Option<(PathBuf, PathBuf)>,
    /// The client's token.
    pub token: Option<PathBuf>,
}

/// Makes connections. The default trusts the system's CAs, and has no certificate and no token.
#[derive(Clone, Default)]
pub struct Dialer(Arc<Parts>);

#[derive(Default)]
struct Parts {
    resolver: Resolver,
    roots: Option<Reloading<RootCertStore>>,
    identity: Option<Reloading<SingleCertAndKey>>,
    token: Option<Reloading<Token>>,
    trusts_any: bool,
}

impl Dialer {
    /// Reads the files, and follows their changes. `warn` hears of a change that cannot be used.
    pub fn new(credentials: Credentials, warn: fn(FileError)) -> Result<Self, FileError> {
        let Credentials { ca, identity, token } = credentials;
        let tell = move |outcome: Result<(), FileError>| outcome.unwrap_or_else(warn);
        let roots = ca.map(|ca| Reloading::start(vec![ca.clone()], move || files::roots(&ca), tell));
        let identity = identity.map(|(cert, key)| {
            Reloading::start(
                vec![cert.clone(), key.clone()],
                move || Ok(files::identity(&cert, &key)?.into()),
                tell,
            )
        });
        let token = token.map(|path| Reloading::start(vec![path.clone()], move || Token::load(&path), tell));
        Ok(Self(Arc::new(Parts {
            resolver: Resolver::default(),
            roots: roots.transpose()?,
            identity: identity.transpose()?,
            token: token.transpose()?,
            trusts_any: false,
        })))
    }

    /// One that takes **any server's certificate**, and has no login to give away. It is only for what is public and signed.
    pub fn anonymous() -> Self {
        Self(Arc::new(Parts { trusts_any: true, ..Parts::default() }))
    }

    /// The same, with the first of the tokens in a server's file in place of its own.
    pub fn with_first_of(&self, tokens: PathBuf) -> Result<Self, FileError> {
        let Parts { roots, identity, trusts_any, .. } = &*self.0;
        let token = Reloading::start(vec![tokens.clone()], move || Token::load_first(&tokens), drop)?;
        Ok(Self(Arc::new(Parts {
            resolver: Resolver::default(),
            roots: roots.clone(),
            identity: identity.clone(),
            token: Some(token),
            trusts_any: *trusts_any,
        })))
    }

    /// Makes it the one that this process uses. It is handed back if [`Self::installed`] has been settled already.
    pub fn install(self) -> Result<(), Self> {
        INSTALLED.set(self)
    }

    /// The one that was installed, or else the default.
    pub fn installed() -> &'static Self {
        INSTALLED.get_or_init(Self::default)
    }

    /// Whether it has a token or a certificate to show.
    pub fn has_login(&self) -> bool {
        self.0.identity.is_some() || self.0.token.is_some()
    }

    /// The token, unless it would cross a network in the clear on its way to this server.
    pub fn token_for(&self, target: &Target) -> Option<Arc<Token>> {
        self.0.token.as_ref().filter(|_| target.is_tls || is_local(&target.host)).map(Reloading::get)
    }

    /// Connects. [`TlsFault::of`] tells whether an error is of the handshake.
    pub async fn connect(&self, target: &Target) -> io::Result<Stream> {
        Ok(self.connect_offering(target, &[]).await?.0)
    }

    /// The same for HTTP. It also tells whether a handshake has shown that the server lacks HTTP/2.
    pub async fn connect_http(&self, target: &Target) -> io::Result<(Stream, bool)> {
        let (stream, chosen) = self.connect_offering(target, &HTTP_PROTOCOLS).await?;
        Ok((stream, target.is_tls && chosen.as_deref() != Some(HTTP_PROTOCOLS[0])))
    }

    async fn connect_offering(
        &self,
        target: &Target,
        protocols: &[&[u8]],
    ) -> io::Result<(Stream, Option<Vec<u8>>)> {
        let socket = tcp::connect(&self.0.resolver, target).await?;
        socket.set_nodelay(true)?;
        if !target.is_tls {
            return Ok((Box::new(socket), None));
        }
        let name = ServerName::try_from(target.bare_host().to_owned()).map_err(io::Error::other)?;
        let handshake = TlsConnector::from(Arc::new(self.config(protocols))).connect(name, socket);
        let stream = timeout(HANDSHAKE_TIME_MAX, Box::pin(handshake)).await?;
        let stream = stream.map_err(|error| TlsFault::of(&error).map_or(error, io::Error::other))?;
        let chosen = stream.get_ref().1.alpn_protocol().map(Vec::from);
        Ok((Box::new(stream), chosen))
    }

    /// Its side of TLS, for a library that makes connections by itself.
    pub fn tls(&self) -> ClientConfig {
        self.config(&[])
    }

    fn config(&self, protocols: &[&[u8]]) -> ClientConfig {
        let builder = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider has ciphers for both versions")
            .with_root_certificates(
                self.0.roots.as_ref().map_or_else(|| SYSTEM_ROOTS.clone(), Reloading::get),
            );
        let mut config = match &self.0.identity {
            Some(identity) => builder.with_client_cert_resolver(identity.get()),
            None => builder.with_no_client_auth(),
        };
        if self.0.trusts_any {
            config.dangerous().set_certificate_verifier(Arc::new(Possession::new()));
        }
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        config.resumption = Resumption::disabled();
        config
    }
}

/// Whether this host is the machine itself, so that what is sent to it crosses no network.
pub fn is_local(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
