//! TCP connections for HTTP and MQTT.
//!
//! A client makes them with a [`Dialer`], which holds its [`Credentials`]. A server takes them with a [`ServerTls`],
//! and knows its clients by a [`ClientCa`] or by [`Tokens`]. All of these come from files, and can be [`Reloading`].

mod client_ca;
mod dial;
mod fault;
mod files;
mod lists;
mod lookup;
mod possession;
mod reload;
mod server;
pub mod silence;
mod target;
mod tcp;
mod token;

use std::fmt;
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::client_ca::ClientCa;
pub use self::dial::{Credentials, Dialer, is_local};
pub use self::fault::TlsFault;
pub use self::files::FileError;
pub use self::reload::Reloading;
pub use self::server::{Chain, ServerTls};
pub use self::token::{Token, TokenDigest, Tokens};
pub use target::Target;

/// What both ends of an HTTP connection offer by ALPN, the better first.
const HTTP_PROTOCOLS: [&[u8]; 2] = [b"h2", b"http/1.1"];

/// A connection, with or without TLS. What is written may stay in it until it is flushed.
pub type Stream = Box<dyn Duplex>;

/// What a [`Stream`] can do.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Sync + Unpin> Duplex for S {}

impl fmt::Debug for dyn Duplex {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Stream")
    }
}

#[expect(deprecated, reason = "it lacks post-quantum key exchange, which journal/decisions/tls.md weighs")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
