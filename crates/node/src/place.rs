//! A node's place in its valley, which changes with the roster.

use std::sync::Arc;

use tidewatch_proof::{NodeId, NodePublic, NodeSecret, Roster};
use tidewatch_protocol::epoch::Host;
use tidewatch_protocol::{Books, Engine, Keys, Setup, Standing, Status};

use crate::books::Bookkeeper;
use crate::bridge::Bridge;
use crate::keys::SharedKeys;
use crate::{Condition, Release};

/// What a drill puts around each epoch's machine.
pub type Wrap = Box<dyn FnMut(Box<dyn Engine>, &Setup, &Roster) -> Box<dyn Engine> + Send>;

pub(crate) struct Place {
    pub(crate) standing: Standing,
    pub(crate) key: [u8; 32],
    role: Role,
}

#[derive(Clone, Copy)]
enum Role {
    Seated(NodeId),
    /// A staged change gives it a seat.
    Awaited,
    Left,
    Unknown,
}

pub(crate) struct NodeHost {
    pub(crate) bridge: Arc<Bridge>,
    pub(crate) secret: NodeSecret,
    pub(crate) release: Release,
    pub(crate) wrap: Wrap,
    pub(crate) bookkeeper: Bookkeeper,
}

impl Place {
    pub(crate) fn new(standing: Standing, keys: &NodePublic) -> Self {
        let role = match standing.directory.find(keys).map(|me| &standing.directory.peers()[me.index()]) {
            None => Role::Unknown,
            Some(peer) => {
                peer.seat.map_or(if peer.is_awaited { Role::Awaited } else { Role::Left }, Role::Seated)
            }
        };
        Self { standing, key: keys.key, role }
    }

    /// The node's id in the roster.
    pub(crate) fn seat(&self) -> Option<NodeId> {
        if let Role::Seated(seat) = self.role { Some(seat) } else { None }
    }

    /// The node's condition, and the same in plain words.
    pub(crate) fn condition(&self, status: &Status) -> (Condition, String) {
        let (params, Status { log_size, sealed_size, .. }) = (self.standing.roster.params(), status);
        let epoch = params.epoch;
        match self.role {
            Role::Seated(_) => {
                let condition = Condition::of(status, &params);
                (condition, condition.explain(status, &params))
            }
            Role::Awaited => (
                Condition::Joining,
                format!(
                    "Joining: it has {log_size} of {sealed_size} entries, and votes once its change is in force."
                ),
            ),
            Role::Unknown => (
                Condition::Joining,
                format!(
                    "Waiting to join: roster {epoch} has no node with this key. `tidewatch roster apply` brings it in. \
                     If it has joined already, run `tidewatch roster update` on its roster, and start it again."
                ),
            ),
            Role::Left => (
                Condition::Left,
                format!(
                    "This node has left the valley: it is not in roster {epoch}. Keep it running until \
                     `tidewatch roster apply` has released it, and then destroy its key."
                ),
            ),
        }
    }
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
