//! A node's TLS, tokens, client certificates and limits, for the listener of another program.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use axum::Router;
use tidewatch_net::FileError;
use tokio::net::TcpListener;

use super::connection::Door;
use super::server::{self, Scope};
use crate::node::fit_to_descriptors;
use crate::service::access::Access;
use crate::{Limits, Tls, allow_all_descriptors};

/// A client that has taken no byte for this long is closed. An archive may need three minutes to read a segment.
const IDLE_S_MAX: NonZeroU32 = NonZeroU32::new(200).expect("it is not 0");
/// What all clients together may hold. Past it, the connections that hold most are closed.
const CLIENTS_MB_MAX: NonZeroU32 = NonZeroU32::new(48).expect("it is not 0");

/// Who may ask.
pub struct Guard(Arc<Access>);

impl Guard {
    /// Reads the files, and follows their changes.
    pub fn load(tls: Option<&Tls>, tokens: Option<&PathBuf>) -> Result<Self, FileError> {
        Ok(Self(Arc::new(Access::load(tls, tokens, None)?)))
    }

    /// Serves HTTP/1.1 and HTTP/2 for ever.
    pub async fn serve(self, listener: TcpListener, router: Router) {
        let mut limits = Limits { idle_s: IDLE_S_MAX, memory_mb: CLIENTS_MB_MAX, ..Limits::default() };
        allow_all_descriptors();
        fit_to_descriptors(&mut limits);
        // Connections inherit it.
        _ = socket2::SockRef::from(&listener).set_tcp_nodelay(true);
        tokio::spawn(self.0.clone().warn_of_troubles());
        let doors = vec![(listener, Door { router, access: self.0 })];
        server::serve(doors, limits, Scope::Clients, Arc::default()).await;
    }
}
