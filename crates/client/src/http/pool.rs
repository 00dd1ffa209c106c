//! The connections to one node's URL.
//!
//! A node speaks HTTP/2, so one connection carries every request. A proxy in front of it may speak only HTTP/1.1,
//! which takes a connection for each. That is believed only when the server shows it, and never guessed from a
//! failure, since a node that is shedding connections must not be sent more of them.

use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::{Request, Response, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connected, Connection};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tidewatch_net::silence::Silence;
use tidewatch_net::{Dialer, Stream, Target, TlsFault};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::{HttpError, broken, lock};

/// A connection that has been silent this long is pinged, and closed if as long again brings no reply.
const PING_AFTER: Duration = Duration::from_secs(5);
/// HTTP/1.1 has no pings, so a connection is not kept idle for as long as it takes a NAT to forget it.
const HTTP1_IDLE_MAX: Duration = Duration::from_secs(20);
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// The first byte of the record with which a TLS server answers plain text.
const TLS_ALERT: u8 = 21;

type Connections = Client<Connector, Full<Bytes>>;

pub(super) struct Pool {
    server: Arc<Server>,
    http2: Connections,
    http1: OnceLock<Connections>,
}

/// What a pool shares with its connections.
struct Server {
    target: Target,
    dialer: Dialer,
    /// What the server has shown that it speaks, if that is not HTTP/2.
    dialect: OnceLock<Dialect>,
    silence: Mutex<Silence>,
}

#[derive(Clone, Copy)]
enum Dialect {
    Http1,
    Tls,
}

#[derive(Clone)]
struct Connector {
    server: Arc<Server>,
    is_http2: bool,
}

/// A connection that notes when the server speaks, and what its first byte says of it.
struct Watched {
    stream: Stream,
    server: Arc<Server>,
    has_spoken: bool,
}

impl Pool {
    pub(super) fn new(uri: &Uri, likely_ip: Option<IpAddr>, dialer: Dialer) -> Self {
        let is_tls = uri.scheme_str() == Some("https");
        let (host, port) = (uri.host().unwrap_or_default().into(), uri.port_u16());
        let port = port.unwrap_or(if is_tls { 443 } else { 80 });
        let target = Target { host, port, likely_ip, is_tls, patience: CONNECT_TIME_MAX };
        let server = Arc::new(Server { target, dialer, dialect: OnceLock::new(), silence: Mutex::default() });
        let http2 = Client::builder(TokioExecutor::new())
            .http2_only(true)
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .http2_keep_alive_interval(PING_AFTER)
            .http2_keep_alive_timeout(PING_AFTER)
            .build(Connector { server: server.clone(), is_http2: true });
        Self { server, http2, http1: OnceLock::new() }
    }

    pub(super) async fn send(
        &self,
        mut request: Request<Full<Bytes>>,
        node: Option<&[u8; 32]>,
    ) -> Result<Response<Incoming>, HttpError> {
        if let Some(token) = self.server.dialer.token_for(&self.server.target) {
            let header = node.map_or_else(|| token.to_header(), |key| token.for_node(key).to_header());
            let mut value = HeaderValue::try_from(header).map_err(|error| broken(&error))?;
            value.set_sensitive(true);
            request.headers_mut().insert(AUTHORIZATION, value);
        }
        lock(&self.server.silence).ask(Instant::now());
        let response = self.send_in_its_dialect(request).await?;
        lock(&self.server.silence).has_served |= response.status().is_success();
        Ok(response)
    }

    /// Whether new requests had better take a new connection. Those under way may still get their answers.
    pub(super) fn seems_dead(&self) -> bool {
        lock(&self.server.silence).is_too_long(Instant::now())
    }

    async fn send_in_its_dialect(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, HttpError> {
        let dialect = match self.server.dialect.get() {
            Some(dialect) => dialect,
            None => match self.http2.request(request.clone()).await {
                Ok(response) => return Ok(response),
                Err(error) => self.server.dialect.get().ok_or_else(|| failed(&error))?,
            },
        };
        match dialect {
            Dialect::Http1 => self.http1().request(request).await.map_err(|error| failed(&error)),
            Dialect::Tls => Err(HttpError::Tls(TlsFault::Required)),
        }
    }

    /// Whether the server is still taken to speak HTTP/2.
    pub(super) fn is_http2(&self) -> bool {
        self.server.dialect.get().is_none()
    }

    fn http1(&self) -> &Connections {
        self.http1.get_or_init(|| {
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(HTTP1_IDLE_MAX)
                .build(Connector { server: self.server.clone(), is_http2: false })
        })
    }
}

fn failed(error: &(dyn Error + 'static)) -> HttpError {
    let mut causes = std::iter::successors(Some(error), |&error| error.source());
    let fault = causes.find_map(|cause| TlsFault::of(cause.downcast_ref()?));
    fault.map_or_else(|| broken(error), HttpError::Tls)
}

impl tower_service::Service<Uri> for Connector {
    type Response = TokioIo<Watched>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let Self { server, is_http2 } = self.clone();
        Box::pin(async move {
            let (dialer, target) = (&server.dialer, &server.target);
            let (stream, lacks_http2) = if is_http2 {
                dialer.connect_http(target).await?
            } else {
                (dialer.connect(target).await?, false)
            };
            if lacks_http2 {
                server.dialect.get_or_init(|| Dialect::Http1);
                return Err(io::ErrorKind::Unsupported.into());
            }
            Ok(TokioIo::new(Watched { stream, server, has_spoken: false }))
        })
    }
}

impl Connection for Watched {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let Some(&first) = buffer.filled().get(before) else { return Poll::Ready(Ok(())) };
        lock(&self.server.silence).hear(Instant::now());
        if !std::mem::replace(&mut self.has_spoken, true) {
            // HTTP/2 begins with a zero, which is the top byte of a short frame's length.
            let dialect = match first {
                b'H' => Some(Dialect::Http1),
                TLS_ALERT => Some(Dialect::Tls),
                _ => None,
            };
            if let Some(dialect) = dialect {
                self.server.dialect.get_or_init(|| dialect);
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Watched {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
