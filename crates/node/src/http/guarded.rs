//! A node's TLS, tokens and client certificates, for the listener of another program.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use tidewatch_net::FileError;
use tokio::net::TcpListener;

use super::access::Access;
use super::connection::{Door, converse};
use crate::Tls;

/// A client that has taken no byte for this long is closed. An archive may need three minutes to read a segment.
const IDLE_MAX: Duration = Duration::from_secs(200);

/// Who may ask.
pub struct Guard(Arc<Access>);

impl Guard {
    /// Reads the files, and follows their changes.
    pub fn load(tls: Option<&Tls>, tokens: Option<&PathBuf>) -> Result<Self, FileError> {
        Ok(Self(Arc::new(Access::load(tls, tokens)?)))
    }

    /// Serves HTTP/1.1 and HTTP/2 for ever.
    pub async fn serve(self, mut listener: TcpListener, router: Router) {
        let door = Door { router, access: self.0 };
        loop {
            let (stream, _) = Listener::accept(&mut listener).await;
            _ = stream.set_nodelay(true);
            tokio::spawn(converse(stream, door.clone(), IDLE_MAX));
        }
    }
}
