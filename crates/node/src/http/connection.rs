//! One connection and all of its requests, as a single future that works in short turns.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, future};
use hyper::rt::Executor;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tidewatch_net::Stream;
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until, timeout};

use super::socket::{HEADER_BYTES_MAX, Pace, Socket};
use crate::service::access::{Access, Visitor};

/// Requests at once on an HTTP/2 connection. A gateway may carry thousands of gauges.
const REQUESTS_MAX: u32 = 8192;
/// How long a connection that is told to close may take to do so.
const PARTING: Duration = Duration::from_secs(1);
/// The first byte of a TLS handshake, with which no HTTP request begins.
const TLS_HANDSHAKE: u8 = 22;

type Request = Pin<Box<dyn Future<Output = ()> + Send>>;

/// What one listener serves, and to whom.
#[derive(Clone)]
pub(crate) struct Door {
    pub(crate) router: Router,
    pub(crate) access: Arc<Access>,
}

/// Keeps HTTP/2's requests within their connection's future, where they use its turns and end when it does.
#[derive(Clone)]
struct InPlace {
    started: UnboundedSender<Request>,
    pace: Arc<Pace>,
}

/// One rule ends idle, dripping and deaf clients alike: for `idle` they have taken no byte of an answer.
pub(super) async fn converse(stream: TcpStream, Door { router, access }: Door, idle: Duration) {
    let pace = Arc::new(Pace { turn_ends: Instant::now().into(), wrote_at: Instant::now().into() });
    let (mut greeting, turns) = (Box::pin(greet(stream, access, pace.clone())), pace.clone());
    let greeting = poll_fn(move |cx| {
        turns.begin_turn();
        greeting.as_mut().poll(cx)
    });
    let Ok(Ok((stream, visitor))) = timeout(idle, greeting).await else { return };
    tokio::select! {
        biased;
        () = visitor.revoked() => {}
        () = answer(stream, &visitor, router, pace, idle) => {}
    }
}

/// The handshake is made in the connection's turns, so its time and memory are charged like any request's.
async fn greet(stream: TcpStream, access: Arc<Access>, pace: Arc<Pace>) -> io::Result<(Stream, Visitor)> {
    let mut first = [0];
    if let Some(tls) = &access.tls
        && stream.peek(&mut first).await? == 1
        && first == [TLS_HANDSHAKE]
    {
        // Each layer is paced, since bytes may keep TLS busy and give HTTP nothing, and one record holds many requests.
        let (stream, chain) = tls.get().accept(Socket::new(stream, pace.clone())).await?;
        return Ok((Box::new(Socket::new(stream, pace)), Visitor::over_tls(access, chain)));
    }
    Ok((Box::new(Socket::new(stream, pace)), Visitor::plain(access)))
}

async fn answer(stream: Stream, visitor: &Visitor, router: Router, pace: Arc<Pace>, idle: Duration) {
    let (started, mut starting) = unbounded_channel();
    let mut builder = auto::Builder::new(InPlace { started, pace: pace.clone() });
    builder.http1().max_buf_size(HEADER_BYTES_MAX as usize);
    builder
        .http2()
        .max_header_list_size(HEADER_BYTES_MAX)
        .max_concurrent_streams(REQUESTS_MAX)
        // After a pause, a node finds many requests that their clients have since withdrawn.
        .max_pending_accept_reset_streams(REQUESTS_MAX as usize);
    let router = TowerToHyperService::new(router);
    let service = service_fn(|request| match visitor.refusal(&request) {
        Some(refusal) => future::ok(refusal).left_future(),
        None => pace.clone().in_turns(router.call(request)).right_future(),
    });
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));

    let mut requests = FuturesUnordered::new();
    // The socket and the requests each get a turn, so that neither can keep the other waiting.
    let mut work = |connection: Pin<&mut _>, cx: &mut Context| {
        pace.begin_turn();
        let outcome = Future::poll(connection, cx);
        requests.extend(std::iter::from_fn(|| starting.try_recv().ok()));
        pace.begin_turn();
        while let Poll::Ready(Some(())) = requests.poll_next_unpin(cx) {}
        outcome.map(drop)
    };

    let patience_ends = || *pace.wrote_at.lock().unwrap_or_else(PoisonError::into_inner) + idle;
    while patience_ends() > Instant::now() {
        tokio::select! {
            () = poll_fn(|cx| work(connection.as_mut(), cx)) => return,
            () = sleep_until(patience_ends()) => {}
        }
    }
    connection.as_mut().graceful_shutdown();
    let _ = timeout(PARTING, poll_fn(|cx| work(connection.as_mut(), cx))).await;
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for InPlace {
    fn execute(&self, request: F) {
        // It fails only once the connection has ended.
        let _ = self.started.send(Box::pin(self.pace.clone().in_turns(Box::pin(request))));
    }
}
