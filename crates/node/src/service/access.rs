//! Who may ask a listener for what. `docs/tls.md` describes it.

use std::future::pending;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::{AppendHeaders, IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use tidewatch_client::api::path;
use tidewatch_net::{Chain, ClientCa, FileError, Reloading, ServerTls, TokenDigest, Tokens};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::client::CLIENT;
use crate::Tls;
use crate::failure::Failure;

/// How often a connected client's certificate is checked again, in case it has expired.
const RECHECK_EVERY: Duration = Duration::from_secs(60);
const TROUBLES_EVERY: Duration = Duration::from_secs(2);

/// One listener's certificate, and the credentials that it takes.
pub(crate) struct Access {
    pub(crate) tls: Option<Reloading<ServerTls>>,
    refuses_plain: bool,
    client_ca: Option<Reloading<ClientCa>>,
    tokens: Option<Reloading<Tokens>>,
}

/// What one connection has shown.
pub(crate) struct Visitor {
    access: Arc<Access>,
    is_plain: bool,
    /// Its certificate, or why that is no good.
    certificate: Option<Result<Chain, String>>,
    /// The good tokens that it has sent. A proxy's connection carries those of many clients.
    tokens: Mutex<Vec<TokenDigest>>,
}

impl Access {
    /// Reads the files, and follows their changes.
    pub(crate) fn load(
        tls: Option<&Tls>,
        tokens: Option<&PathBuf>,
        node: Option<[u8; 32]>,
    ) -> Result<Self, FileError> {
        let identity = tls.cloned().map(|Tls { cert, key, client_ca, .. }| {
            let paths = vec![cert.clone(), key.clone()];
            follow("certificate", paths, move || ServerTls::load(&cert, &key, client_ca.is_some()))
        });
        let client_ca = tls.and_then(|tls| Some((tls.client_ca.clone()?, tls.client_crl.clone())));
        let client_ca = client_ca.map(|(ca, crl)| {
            let paths = crl.iter().chain([&ca]).cloned().collect();
            follow("clients' CA or revocation list", paths, move || ClientCa::load(&ca, crl.as_deref()))
        });
        let tokens = tokens.cloned().map(|path| {
            follow("list of tokens", vec![path.clone()], move || Tokens::load(&path, node.as_ref()))
        });
        Ok(Self {
            tls: identity.transpose()?,
            refuses_plain: tls.is_some_and(|tls| !tls.allow_plain),
            client_ca: client_ca.transpose()?,
            tokens: tokens.transpose()?,
        })
    }

    /// Whether a reader needs a token or a certificate.
    pub(crate) fn is_restricted(&self) -> bool {
        self.client_ca.is_some() || self.tokens.is_some()
    }

    /// Sentences on the revocation lists that keep clients out, or soon will.
    pub(crate) fn troubles(&self) -> impl Iterator<Item = String> {
        self.client_ca.iter().flat_map(|ca| ca.get().troubles())
    }

    /// Logs each of those as it comes up.
    pub(crate) async fn warn_of_troubles(self: Arc<Self>) {
        let mut told = Vec::new();
        while self.client_ca.is_some() {
            let before = std::mem::replace(&mut told, self.troubles().collect());
            told.iter().filter(|it| !before.contains(it)).for_each(|trouble| warn!("{trouble}"));
            sleep(TROUBLES_EVERY).await;
        }
    }

    /// The scheme of the listener's URL.
    pub(crate) fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }
}

fn follow<T: Send + Sync + 'static>(
    what: &'static str,
    paths: Vec<PathBuf>,
    load: impl Fn() -> Result<T, FileError> + Send + 'static,
) -> Result<Reloading<T>, FileError> {
    Reloading::start(paths, load, move |outcome| match outcome {
        Ok(()) => info!("The new {what} is in use."),
        Err(error) => warn!("The new {what} cannot be used, so the old one stays: {error}"),
    })
}

impl Visitor {
    pub(crate) fn plain(access: Arc<Access>) -> Self {
        Self { access, is_plain: true, certificate: None, tokens: Mutex::default() }
    }

    pub(crate) fn over_tls(access: Arc<Access>, chain: Option<Chain>) -> Self {
        let check = |(chain, ca): (Chain, &Reloading<ClientCa>)| ca.get().check(&chain).map(|()| chain);
        let certificate = chain.zip(access.client_ca.as_ref()).map(check);
        Self { is_plain: false, certificate, ..Self::plain(access) }
    }

    /// The answer to a request that is not let through.
    pub(crate) fn refusal<B>(&self, request: &Request<B>) -> Option<Response> {
        if self.is_plain && self.access.refuses_plain {
            let why = "this port speaks TLS: its URL must begin with https://";
            return Some(Failure::lasting(StatusCode::UPGRADE_REQUIRED, why).into_response());
        }
        if !self.access.is_restricted() || is_open(request) {
            return None;
        }
        let header = request.headers().get(AUTHORIZATION);
        if matches!(self.certificate, Some(Ok(_))) || header.and_then(|it| self.take_token(it)).is_some() {
            CLIENT.with(|client| client.has_login.store(true, Relaxed));
            return None;
        }
        let why = match (header, &self.certificate, &self.access.tokens) {
            (_, Some(Err(why)), _) => format!("this node does not take that client certificate: {why}"),
            (_, _, None) => "this node is read only with a client certificate (--cert)".into(),
            (Some(_), ..) => "this node does not take that token".into(),
            (None, ..) => {
                "this node is read only with a token (--token-file), which is sent only over https".into()
            }
        };
        let schemes = ["Bearer realm=\"tidewatch\"", "Basic realm=\"tidewatch\""];
        let challenges = AppendHeaders(schemes.map(|scheme| (WWW_AUTHENTICATE, scheme)));
        Some((challenges, Failure::lasting(StatusCode::UNAUTHORIZED, why)).into_response())
    }

    fn take_token(&self, header: &HeaderValue) -> Option<()> {
        let (token, known) = (token_in(header)?, self.access.tokens.as_ref()?);
        let mut used = self.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        known.get().contains(&token).then(|| {
            if !used.contains(&token) {
                used.push(token);
            }
        })
    }

    /// Ready once something that let the connection in is good no longer. It must then end, since its streams never do.
    pub(crate) async fn revoked(&self) {
        tokio::select! {
            () = self.token_revoked() => {}
            () = self.certificate_revoked() => {}
        }
    }

    async fn token_revoked(&self) {
        let Some(tokens) = &self.access.tokens else { return pending().await };
        let used = || self.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        tokens.until(|known| !used().iter().all(|token| known.contains(token))).await;
    }

    async fn certificate_revoked(&self) {
        let (Some(Ok(chain)), Some(ca)) = (&self.certificate, &self.access.client_ca) else {
            return pending().await;
        };
        while timeout(RECHECK_EVERY, ca.until(|ca| ca.check(chain).is_err())).await.is_err() {}
    }
}

/// What needs no credentials: all that a gauge with a spool asks, so that no lapse of them stops readings, and probes.
/// Nodes have no login at each other, and must be able to show a peer the changes that it has missed.
fn is_open<B>(request: &Request<B>) -> bool {
    match (request.method(), request.uri().path()) {
        (&Method::POST, path) => matches!(path, path::SUBMIT | path::UNSEALED | path::SEALS | path::CHANGES),
        (_, path::LAG | path::ROSTER | "/livez" | "/readyz") => true,
        (_, path) => path.starts_with(path::CHANGES) || is_signed_question(request.uri()),
    }
}

/// Whether it asks for a sensor's last number with that sensor's signature, which the handler checks.
fn is_signed_question(uri: &axum::http::Uri) -> bool {
    let sensor = uri.path().strip_prefix(path::SENSOR.trim_end_matches("{sensor}"));
    sensor.is_some_and(|id| id.parse::<u32>().is_ok())
        && uri.query().is_some_and(|query| query.split('&').any(|part| part.starts_with("signature=")))
}

/// A bearer token, or the password of a browser's login under any name.
fn token_in(header: &HeaderValue) -> Option<TokenDigest> {
    let (scheme, rest) = header.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let login = BASE64_STANDARD.decode(rest.trim()).ok()?;
        return login.splitn(2, |&byte| byte == b':').nth(1).map(TokenDigest::of);
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| TokenDigest::of(rest.trim().as_bytes()))
}
