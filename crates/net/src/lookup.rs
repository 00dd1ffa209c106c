//! Looks names up, and remembers the last answer for each.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use futures_util::FutureExt;
use futures_util::future::Shared;
use tokio::sync::oneshot;

type Name = (String, u16);
type Lookup = Shared<oneshot::Receiver<Result<Vec<SocketAddr>, String>>>;
type Service = dyn Fn(&Name) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Clones share what they know. Names come from rosters and options, so they are few.
#[derive(Clone)]
pub(crate) struct Resolver {
    service: Arc<Service>,
    names: Arc<Mutex<HashMap<Name, Known>>>,
}

#[derive(Default)]
struct Known {
    last: Vec<SocketAddr>,
    under_way: Option<Lookup>,
}

impl Resolver {
    pub(crate) fn new(service: Arc<Service>) -> Self {
        Self { service, names: Arc::default() }
    }

    /// What the last lookup that succeeded gave.
    pub(crate) fn last(&self, name: &Name) -> Vec<SocketAddr> {
        self.names().get(name).map(|known| known.last.clone()).unwrap_or_default()
    }

    pub(crate) async fn look_up(&self, name: &Name) -> io::Result<Vec<SocketAddr>> {
        self.join_or_begin(name)?.await.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    /// A lookup cannot be cancelled. So a name has one at a time, and not on the runtime's threads, which disks need.
    fn join_or_begin(&self, name: &Name) -> io::Result<Lookup> {
        let mut names = self.names();
        let known = names.entry(name.clone()).or_default();
        if let Some(lookup) = &known.under_way {
            return Ok(lookup.clone());
        }
        let (resolver, name, (reply, answer)) = (self.clone(), name.clone(), oneshot::channel());
        thread::Builder::new().name("lookup".into()).spawn(move || {
            let found = (resolver.service)(&name).map_err(|error| error.to_string());
            let mut names = resolver.names();
            let known = names.entry(name).or_default();
            known.under_way = None;
            if let Ok(found) = &found {
                known.last.clone_from(found);
            }
            // It fails if nobody waits any longer.
            let _ = reply.send(found);
        })?;
        Ok(known.under_way.insert(answer.shared()).clone())
    }

    fn names(&self) -> MutexGuard<'_, HashMap<Name, Known>> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|name| name.to_socket_addrs().map(Vec::from_iter)))
    }
}
