//! A client's socket, as the HTTP and TLS libraries see it.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::TcpListener;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use socket2::SockRef;
use tidewatch_client::api::Problem;
use tidewatch_net::{Duplex, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// Connections that the kernel holds until they are accepted, as when every gauge returns at once.
const BACKLOG: i32 = 4096;
/// About what the kernel keeps for a connection of unsent answers, and of unread requests. Left to itself it would keep
/// megabytes, which the node's own count of memory does not see.
const KERNEL_BYTES_MAX: u32 = 64 << 10;
/// The library works through all that it has read, and this much can hold as many HTTP/2 requests as fill a turn.
const READ_BYTES_MAX: usize = 2 << 10;

/// The bytes of TCP payload that this process has exchanged with its clients.
pub(super) static CLIENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// How long a connection may go on starting new work before others get their turn.
pub(super) const TURN: Duration = Duration::from_micros(250);

/// The times that a connection's socket and its requests share.
pub(super) struct Pace {
    pub(super) turn_ends: Mutex<Instant>,
    pub(super) wrote_at: Mutex<Instant>,
}

impl Pace {
    /// Ready while the turn lasts. After that it asks for another.
    pub(super) fn poll_turn(&self, cx: &mut Context) -> Poll<()> {
        if Instant::now() < *self.turn_ends.lock().unwrap_or_else(PoisonError::into_inner) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    pub(super) fn note_write(&self) {
        *self.wrote_at.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
    }

    pub(super) fn begin_turn(&self) {
        *self.turn_ends.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now() + TURN;
    }

    pub(super) fn in_turns<F: Future + Unpin>(
        self: Arc<Self>,
        mut work: F,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |cx| {
            ready!(self.poll_turn(cx));
            work.poll_unpin(cx)
        })
    }
}

/// The most that a request's headers may hold.
pub(super) const HEADER_BYTES_MAX: u32 = 16 << 10;

/// It is read only in its connection's turn, and notes when its client last took bytes.
pub(super) struct Socket<S: Layer> {
    stream: S,
    pace: Arc<Pace>,
    /// Whether the last write found the client's buffers full.
    is_blocked: bool,
}

/// TCP, or TLS over a [`Socket`] of TCP.
pub(super) trait Layer: Duplex {
    /// Has what the client has not taken thrown away at the close.
    fn discard_unsent(&self);

    /// Notes bytes that were read or written.
    fn count(_bytes: usize) {}
}

/// Sets the options that accepted sockets inherit.
pub(crate) fn prepare(listener: &TcpListener) -> io::Result<()> {
    let listener = SockRef::from(listener);
    // Without it an answer can wait 40 ms for an acknowledgement.
    listener.set_tcp_nodelay(true)?;
    listener.set_tcp_notsent_lowat(KERNEL_BYTES_MAX)?;
    listener.set_recv_buffer_size(KERNEL_BYTES_MAX as usize)?;
    listener.set_nonblocking(true)?;
    listener.listen(BACKLOG)
}

impl<S: Layer> Socket<S> {
    pub(super) fn new(stream: S, pace: Arc<Pace>) -> Self {
        Self { stream, pace, is_blocked: false }
    }
}

/// The library itself answers an HTTP/1 request that it cannot parse, with no body, and has no hook to change that.
/// If `written` is such an answer, this returns it with the [`Problem`] that every failure is promised.
fn with_problem(written: &[u8]) -> Option<String> {
    let code = written.strip_prefix(b"HTTP/1.1 4").or(written.strip_prefix(b"HTTP/1.0 4"))?;
    let head = str::from_utf8(written).ok()?.strip_suffix("\r\n\r\n")?;
    let (before, after) = head.split_once("\r\ncontent-length: 0")?;
    let error = match code.starts_with(b"00") {
        true => "the request is not well-formed HTTP".into(),
        false => format!("a request's path and headers hold {HEADER_BYTES_MAX} bytes at most, in 100 lines"),
    };
    let body = serde_json::to_string(&Problem { error, retry: false }).ok()?;
    let length = body.len();
    Some(format!(
        "{before}\r\ncontent-type: application/json\r\ncontent-length: {length}{after}\r\n\r\n{body}"
    ))
}

impl<S: Layer> AsyncRead for Socket<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.pace.poll_turn(cx));
        let mut piece = [0; READ_BYTES_MAX];
        let mut piece = ReadBuf::new(&mut piece[..buffer.remaining().min(READ_BYTES_MAX)]);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut piece))?;
        S::count(piece.filled().len());
        buffer.put_slice(piece.filled());
        Poll::Ready(Ok(()))
    }
}

impl<S: Layer> AsyncWrite for Socket<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let stream = Pin::new(&mut self.stream);
        let written = if let [only] = slices
            && let Some(answer) = with_problem(only)
        {
            // The connection ends here, so if only a part is taken, the rest is given up.
            stream.poll_write(cx, answer.as_bytes()).map_ok(|_| only.len())
        } else {
            stream.poll_write_vectored(cx, slices)
        };
        self.is_blocked = written.is_pending();
        if written.is_ready() {
            self.pace.note_write();
        }
        written.map_ok(|bytes| {
            S::count(bytes);
            bytes
        })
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

impl<S: Layer> Drop for Socket<S> {
    fn drop(&mut self) {
        if self.is_blocked {
            self.stream.discard_unsent();
        }
    }
}

impl Layer for TcpStream {
    fn discard_unsent(&self) {
        // Otherwise the kernel would keep the unsent answer for minutes. It fails only on a dead socket.
        let _ = self.set_zero_linger();
    }

    fn count(bytes: usize) {
        CLIENT_BYTES.fetch_add(bytes as u64, Relaxed);
    }
}

impl Layer for Stream {
    /// The socket beneath it is blocked too, and sees to that.
    fn discard_unsent(&self) {}
}
