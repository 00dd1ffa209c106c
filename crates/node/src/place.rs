//! A node's place in its valley, which changes with the roster.

use tidewatch_proof::{NodeId, NodePublic};
use tidewatch_protocol::{Standing, Status};

use crate::Condition;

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
