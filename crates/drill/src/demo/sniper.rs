//! An attacker who reads what any node tells anyone, and freezes the authors as they come up.

use std::time::{Duration, Instant};

use tidewatch_client::Http;
use tidewatch_client::api::path;
use tidewatch_node::NodeStatus;
use tidewatch_proof::{NodeId, Params};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::plan::PublicState;
use crate::scenario::Choice;

/// The least time between two strikes.
const RELOAD: Duration = Duration::from_millis(500);
/// How long a victim stays frozen.
pub(super) const FREEZE: Duration = Duration::from_secs(2);

pub(super) struct Sniper {
    /// The node whose page is open. It tells who the authors are, and is spared.
    watched: NodeId,
    struck_at: Option<Instant>,
}

impl Sniper {
    pub(super) fn new(watched: NodeId) -> Self {
        Self { watched, struck_at: None }
    }

    /// The next victim among the nodes that are `exposed`, if a strike is due and the watched node answers.
    pub(super) fn aim(
        &mut self,
        http: &Http,
        params: Params,
        exposed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        if self.struck_at.is_some_and(|at| at.elapsed() < RELOAD) {
            return None;
        }
        self.struck_at = Some(Instant::now());
        let asking = timeout(RELOAD, http.get::<NodeStatus>(self.watched, path::STATUS));
        let state = PublicState::from(Handle::current().block_on(asking).ok()?.ok()?.protocol);
        let ranking = state.ranking(Choice::Next(1), params, &[]);
        ranking.into_iter().find(|&node| node != self.watched && exposed(node))
    }
}
