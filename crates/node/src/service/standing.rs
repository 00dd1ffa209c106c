//! Where the node stands among the rosters, and what moves it on.

use super::Api;
use crate::bridge::Request;
use crate::failure::{Answer, Failure};
use axum::Json;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tidewatch_client::api::RosterStatus;
use tidewatch_protocol::{Input, Standing};
use tokio::time::timeout;

/// How long an answer waits for a change to reach the disk.
const SAVE_TIME_MAX: Duration = Duration::from_secs(2);

impl Api {
    pub(crate) fn roster_status(&self) -> RosterStatus {
        let place = self.bridge.place();
        let Standing { roster, staged, is_prepared, .. } = &place.standing;
        RosterStatus {
            epoch: roster.params().epoch,
            roster: roster.hash(),
            uncovered: self.comparison.own.filter(|_| roster.params().epoch == 1),
            key: place.key,
            node: place.seat(),
            staged: staged.clone(),
            serving: self.bridge.is_serving(),
            prepared: *is_prepared,
            log_size: self.log.size(),
            ordered_size: self.bridge.ordered_size.load(SeqCst),
            floor: self.log.floor(),
            checked: self.archives.checked(),
            first_mark: Some(self.log.first_mark()).filter(|&index| index < u64::MAX),
            prefix: None,
            damaged_pieces: self.log.health().damaged_pieces + self.archives.unchecked_pieces(),
            prospect: None,
            quorum: None,
        }
    }

    pub(crate) async fn hand_over(
        &self,
        input: Input,
        is_done: impl Fn(&Standing) -> bool,
    ) -> Answer<RosterStatus> {
        let mut places = self.bridge.place.subscribe();
        let handed = timeout(SAVE_TIME_MAX, self.bridge.ask(|reply| Request::Handle(input, reply))).await;
        handed.ok().flatten().ok_or_else(Failure::busy)?;
        // The answer tells how far it has come.
        let _ = timeout(SAVE_TIME_MAX, places.wait_for(|place| is_done(&place.standing))).await;
        Ok(Json(self.roster_status()))
    }
}
