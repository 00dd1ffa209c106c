//! An HTTP receiver of documents, and what its answers mean.

use std::io;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, USER_AGENT};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use tidewatch_net::{Dialer, Target, is_local};
use tokio::time::timeout;
use url::{Position, Url};

use super::trouble::with_cause;

const CONNECT_WAIT_MAX: Duration = Duration::from_secs(5);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(30);

/// A receiver's URL. Its login, path and query may each be a secret, so no message has any of them.
pub struct Webhook {
    target: Target,
    authority: String,
    path: hyper::Uri,
    login: Option<String>,
}

/// Why a document was not taken.
pub(super) enum Failure {
    /// The receiver objects to this one.
    Refused(String),
    /// It has failed, perhaps only on this one.
    Erred(String),
    /// It takes none just now.
    Away(String),
}

/// Where a courier posts.
pub(super) trait Receiver: Sync {
    /// What messages call it.
    fn name(&self) -> &str;

    fn post(&self, identifier: &str, body: Bytes) -> impl Future<Output = Result<(), Failure>> + Send;
}

impl FromStr for Webhook {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let malformed = "write it as http[s]://[user:password@]host[:port]/path";
        let url =
            Url::parse(text).ok().filter(|it| ["http", "https"].contains(&it.scheme())).ok_or(malformed)?;
        let (host, port) = url.host_str().zip(url.port_or_known_default()).ok_or(malformed)?;
        let is_tls = url.scheme() == "https";
        let login = (!url.username().is_empty() || url.password().is_some()).then(|| {
            let pair = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            format!("Basic {}", STANDARD.encode(Vec::from_iter(percent_decode_str(&pair))))
        });
        if login.is_some() && !is_tls && !is_local(host) {
            return Err("its password would cross the network in the clear, so use https://");
        }
        Ok(Self {
            target: Target { host: host.into(), port, likely_ip: None, is_tls, patience: CONNECT_WAIT_MAX },
            authority: url[Position::BeforeHost..Position::AfterPort].into(),
            path: url[Position::BeforePath..Position::AfterQuery].parse().or(Err(malformed))?,
            login,
        })
    }
}

impl Receiver for Webhook {
    fn name(&self) -> &str {
        &self.authority
    }

    /// A redirection is a failure, since the alert and the login are for this URL alone.
    async fn post(&self, identifier: &str, body: Bytes) -> Result<(), Failure> {
        let mut request = Request::post(&self.path)
            .header(HOST, &self.authority)
            .header(USER_AGENT, "tidewatch")
            .header(CONTENT_TYPE, "application/json")
            .header("idempotency-key", identifier);
        if let Some(login) = &self.login {
            request = request.header(AUTHORIZATION, login);
        }
        let request = request.body(Full::new(body)).map_err(|why| Failure::Refused(why.to_string()))?;
        let status = match timeout(ANSWER_WAIT_MAX, self.exchange(request)).await {
            Ok(outcome) => outcome.map_err(|why| Failure::Away(with_cause(&why)))?,
            Err(_) => return Err(Failure::Away("it does not answer".into())),
        };
        match status.as_u16() {
            200..300 => Ok(()),
            400 | 409 | 413 | 422 => Err(Failure::Refused(format!("it answers {status}"))),
            ..400 | 401 | 407 | 408 | 429 | 502..=504 => Err(Failure::Away(format!("it answers {status}"))),
            _ => Err(Failure::Erred(format!("it answers {status}"))),
        }
    }
}

impl Webhook {
    async fn exchange(&self, request: Request<Full<Bytes>>) -> io::Result<StatusCode> {
        let stream = TokioIo::new(Dialer::installed().connect(&self.target).await?);
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(stream).await.map_err(io::Error::other)?;
        // An end of the connection shows in the response.
        let connection = async {
            connection.await.ok();
            std::future::pending().await
        };
        let response =
            tokio::select! { it = sender.send_request(request) => it, never = connection => never };
        Ok(response.map_err(io::Error::other)?.status())
    }
}

#[test]
fn a_login_is_decoded_and_never_crosses_a_network_in_the_clear() {
    let hook: Webhook = "https://duty:p%40ss@[::1]:8443/a b?key=1#part".parse().unwrap();
    assert_eq!((&*hook.authority, hook.path.to_string()), ("[::1]:8443", "/a%20b?key=1".into()));
    assert_eq!(hook.login.unwrap(), format!("Basic {}", STANDARD.encode("duty:p@ss")));
    for refused in ["http://duty:pass@pager.test/", "pager.test/hook", "ftp://pager.test/", "https://"] {
        assert!(refused.parse::<Webhook>().is_err(), "{refused}");
    }
}
