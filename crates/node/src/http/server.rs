//! Connections: taking them, counting them, and closing those that make no headway.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use futures_util::TryFutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::tickets::Tickets;
use crate::Limits;

/// The most that a request's headers may hold.
const HEADER_BYTES_MAX: u32 = 16 << 10;
/// Requests at once on an HTTP/2 connection from this machine, where a gateway may carry thousands of gauges.
const LOCAL_REQUESTS_MAX: u32 = 8192;
/// How long a connection that is told to close may take to do so.
const PARTING: Duration = Duration::from_secs(1);
/// The pause after `accept` fails, as it does when descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Who holds a connection.
pub(super) struct Door {
    limits: Limits,
    open: Mutex<Open>,
    tickets: Tickets,
    pub(super) turned_away: AtomicU64,
}

#[derive(Default)]
struct Open {
    total: u32,
    by_address: HashMap<IpAddr, u32>,
}

/// One connection's place, given back when it is dropped.
struct Seat {
    door: Arc<Door>,
    address: IpAddr,
    requests_max: u32,
}

/// A socket that notes when its client last took bytes.
struct Watched {
    stream: TcpStream,
    wrote_at: Arc<Mutex<Instant>>,
}

/// Serves HTTP/1.1 and HTTP/2 for ever.
pub(super) async fn serve(listener: TcpListener, router: Router, door: Arc<Door>) {
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let address = peer.ip().to_canonical();
        let is_local = address.is_loopback() || stream.local_addr().is_ok_and(|own| own.ip() == peer.ip());
        match door.admit(address, is_local) {
            Some(seat) => drop(tokio::spawn(converse(stream, router.clone(), seat))),
            None => drop(door.turned_away.fetch_add(1, Relaxed)),
        }
    }
}

/// One rule ends idle, dripping and deaf clients alike: for `idle_s` they have taken no byte of an answer.
async fn converse(stream: TcpStream, router: Router, seat: Seat) {
    // Without it an answer can wait 40 ms for an acknowledgement; it fails only on a dead socket.
    let _ = stream.set_nodelay(true);
    let wrote_at = Arc::new(Mutex::new(Instant::now()));
    let socket = TokioIo::new(Watched { stream, wrote_at: wrote_at.clone() });

    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(HEADER_BYTES_MAX as usize);
    builder
        .http2()
        .max_header_list_size(HEADER_BYTES_MAX)
        .max_concurrent_streams(seat.requests_max)
        // After a pause, a node finds many requests that their clients have since withdrawn.
        .max_pending_accept_reset_streams(seat.requests_max as usize);
    let (router, tickets, overdrawn) =
        (TowerToHyperService::new(router), seat.door.tickets.for_another_connection(), Notify::new());
    let service = service_fn(|request| {
        let answer = tickets.take().map(|ticket| router.call(request).map_ok(|answer| ticket.tie_to(answer)));
        if answer.is_none() {
            overdrawn.notify_one();
        }
        async { answer.ok_or(io::ErrorKind::QuotaExceeded)?.await.map_err(io::Error::other) }
    });
    let mut connection = pin!(builder.serve_connection(socket, service));

    let patience_ends = || *wrote_at.lock().unwrap_or_else(PoisonError::into_inner) + seat.door.limits.idle();
    while patience_ends() > Instant::now() {
        tokio::select! {
            _ = &mut connection => return,
            () = overdrawn.notified() => {
                seat.door.turned_away.fetch_add(1, Relaxed);
                return;
            }
            () = sleep_until(patience_ends()) => {}
        }
    }
    connection.as_mut().graceful_shutdown();
    let _ = timeout(PARTING, connection).await;
}

impl Door {
    pub(super) fn new(limits: Limits) -> Self {
        Self {
            limits,
            open: Mutex::default(),
            tickets: Tickets::new(&limits),
            turned_away: AtomicU64::new(0),
        }
    }

    pub(super) fn connections(&self) -> u32 {
        self.open.lock().unwrap_or_else(PoisonError::into_inner).total
    }

    /// This machine's own clients are spared the limits on one client: a proxy or a gateway speaks for many.
    fn admit(self: &Arc<Self>, address: IpAddr, is_local: bool) -> Option<Seat> {
        let mut open = self.open.lock().unwrap_or_else(PoisonError::into_inner);
        let from_address = open.by_address.get(&address).copied().unwrap_or(0);
        let crowding = from_address >= self.limits.connections_per_address.get() && !is_local;
        if crowding || open.total >= self.limits.connections.get() {
            return None;
        }
        open.total += 1;
        open.by_address.insert(address, from_address + 1);
        let requests_max =
            if is_local { LOCAL_REQUESTS_MAX } else { self.limits.requests_per_connection.get() };
        Some(Seat { door: self.clone(), address, requests_max })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut open = self.door.open.lock().unwrap_or_else(PoisonError::into_inner);
        open.total -= 1;
        if let Some(others @ 1..) = open.by_address.remove(&self.address).map(|count| count - 1) {
            open.by_address.insert(self.address, others);
        }
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_cannot_take_every_seat() {
        let limits = toml::from_str("connections = 5\nconnections_per_address = 2").unwrap();
        let door = Arc::new(Door::new(limits));
        let admit = |address: &str, tries| -> Vec<Seat> {
            (0..tries).filter_map(|_| door.admit(address.parse().unwrap(), address == "127.0.0.1")).collect()
        };

        let greedy = admit("192.0.2.1", 9);
        assert_eq!(greedy.len(), 2);
        let local = admit("127.0.0.1", 9);
        assert_eq!(local.len(), 3);
        assert_eq!((greedy[0].requests_max, local[0].requests_max), (256, LOCAL_REQUESTS_MAX));
        drop((greedy, local));
        assert_eq!(admit("192.0.2.1", 9).len(), 2);
        assert!(door.open.lock().unwrap().by_address.is_empty());
    }
}
