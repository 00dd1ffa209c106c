//! What the protocol asks of its node as each epoch begins.

use std::sync::Arc;

use tidewatch_proof::{NodeSecret, Roster};
use tidewatch_protocol::epoch::Host;
use tidewatch_protocol::{Books, Engine, Keys, Setup};

use crate::Release;
use crate::books::Bookkeeper;
use crate::bridge::Bridge;
use crate::keys::SharedKeys;

/// What a drill puts around each epoch's machine.
pub type Wrap = Box<dyn FnMut(Box<dyn Engine>, &Setup, &Roster) -> Box<dyn Engine> + Send>;

pub(crate) struct NodeHost {
    pub(crate) bridge: Arc<Bridge>,
    pub(crate) secret: NodeSecret,
    pub(crate) release: Release,
    pub(crate) wrap: Wrap,
    pub(crate) bookkeeper: Bookkeeper,
}

impl Host for NodeHost {
    fn keys(&mut self, roster: &Arc<Roster>) -> Arc<dyn Keys> {
        let keys =
            Arc::new(SharedKeys::new(roster.clone(), self.secret.clone(), self.bridge.disk_bell.clone()));
        self.bridge.keys.send_replace(keys.clone());
        // A node's first seconds of readings would otherwise cost it three times as much. Without a thread, they do.
        let roster = roster.clone();
        _ = std::thread::Builder::new().name("keys".into()).spawn(move || roster.prepare_sensor_keys());
        keys
    }

    fn speaks(&self, protocol: u16) -> bool {
        self.release.protocols.contains(&protocol)
    }

    fn books(&self) -> Books {
        self.bookkeeper.books.clone()
    }

    fn keep(&mut self, books: Books) {
        self.bookkeeper.keep(books);
    }

    fn wrap(&mut self, engine: Box<dyn Engine>, setup: &Setup, roster: &Roster) -> Box<dyn Engine> {
        (self.wrap)(engine, setup, roster)
    }
}
