//! Connections: taking them, and closing those that make no headway.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use futures_util::FutureExt;
use futures_util::future::select;
use hyper::rt::Executor;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::door::{Door, Seat};
use super::tickets::Tickets;

/// The most that a request's headers may hold.
const HEADER_BYTES_MAX: u32 = 16 << 10;
/// How long a connection that is told to close may take to do so.
const PARTING: Duration = Duration::from_secs(1);
/// The pause after `accept` fails, as it does when descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A socket that notes when its client last took bytes, and reads none while memory is short.
struct Watched {
    stream: TcpStream,
    door: Arc<Door>,
    wrote_at: Arc<Mutex<Instant>>,
}

/// Runs an HTTP/2 connection's requests. They outlast it a little, and keep its seat until they end.
#[derive(Clone)]
struct Seated(Arc<Seat>);

/// Serves HTTP/1.1 and HTTP/2 for ever.
pub(super) async fn serve(listener: TcpListener, router: Router, door: Arc<Door>) {
    let tickets = Tickets::new(&door.limits);
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        door.room().await;
        let address = peer.ip().to_canonical();
        let is_local = address.is_loopback() || stream.local_addr().is_ok_and(|own| own.ip() == peer.ip());
        if let Some((seat, eviction)) = door.admit(address, is_local) {
            let conversation =
                converse(stream, router.clone(), Arc::new(seat), tickets.for_another_connection());
            tokio::spawn(select(eviction, Box::pin(conversation)).map(drop));
        }
    }
}

/// One rule ends idle, dripping and deaf clients alike: for `idle_s` they have taken no byte of an answer.
async fn converse(stream: TcpStream, router: Router, seat: Arc<Seat>, tickets: Tickets) {
    // Without it an answer can wait 40 ms for an acknowledgement; it fails only on a dead socket.
    let _ = stream.set_nodelay(true);
    let (door, wrote_at) = (seat.door.clone(), Arc::new(Mutex::new(Instant::now())));
    let socket = TokioIo::new(Watched { stream, door: door.clone(), wrote_at: wrote_at.clone() });

    let mut builder = auto::Builder::new(Seated(seat.clone()));
    builder.http1().max_buf_size(HEADER_BYTES_MAX as usize);
    builder
        .http2()
        .max_header_list_size(HEADER_BYTES_MAX)
        .max_concurrent_streams(seat.requests_max)
        // After a pause, a node finds many requests that their clients have since withdrawn.
        .max_pending_accept_reset_streams(seat.requests_max as usize);
    let (router, overdrawn) = (TowerToHyperService::new(router), Notify::new());
    let service = service_fn(|request| {
        let (ticket, door, answer) = (tickets.take(), door.clone(), router.call(request));
        if ticket.is_none() {
            overdrawn.notify_one();
        }
        async move {
            let ticket = ticket.ok_or(io::ErrorKind::QuotaExceeded)?;
            door.room().await;
            answer.await.map(|answer| ticket.tie_to(answer)).map_err(io::Error::other)
        }
    });
    let mut connection = pin!(builder.serve_connection(socket, service));

    let patience_ends = || *wrote_at.lock().unwrap_or_else(PoisonError::into_inner) + door.limits.idle();
    while patience_ends() > Instant::now() {
        tokio::select! {
            _ = &mut connection => return,
            () = overdrawn.notified() => {
                door.turned_away.fetch_add(1, Relaxed);
                return;
            }
            () = sleep_until(patience_ends()) => {}
        }
    }
    connection.as_mut().graceful_shutdown();
    let _ = timeout(PARTING, connection).await;
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Seated {
    fn execute(&self, request: F) {
        let seat = self.0.clone();
        tokio::spawn(request.map(move |()| drop(seat)));
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.door.poll_room(cx));
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        if written.is_ready() {
            *self.wrote_at.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
