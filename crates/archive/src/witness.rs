//! An archive as a witness to what a valley has saved.
//!
//! Nodes whose machines were put back would fork the log if an archive holds more than
//! they do. They need not know of any archive, so it is the archive that speaks up.

use futures_util::{StreamExt, stream};
use tidewatch_client::Http;
use tidewatch_client::api::{RosterStatus, path};
use tidewatch_client::roster::survey::{ANSWER_TIME_MAX, ASKED_AT_ONCE, ask_all};
use tokio::time::timeout;

use crate::Copier;

impl Copier {
    /// Shows the nodes its newest seal, if it holds more than any of them. Returns how much the best of them has then.
    ///
    /// It keeps quiet otherwise, since its seal may reach further than its entries, and would stop a valley that it cannot help.
    pub async fn speak_up(&self) -> Option<u64> {
        let roster = self.archive().roster();
        let answers =
            Vec::from_iter(ask_all(roster).await.into_iter().filter_map(|(node, it)| Some((node, it.ok()?))));
        let longest = answers.iter().map(|(_, it)| it.held()).max().filter(|&it| it < self.stored())?;
        if answers.iter().any(|(_, it)| it.epoch > roster.params().epoch) {
            return None;
        }
        let (http, seal) = (&Http::new(roster.clone()), &self.archive().end().await.ok()??.seal);
        let show = async |(node, status): (_, RosterStatus)| {
            let (path, body) = match roster.transition(status.epoch) {
                Some(transition) => (path::CHANGES, serde_json::to_vec(transition)),
                None => (path::SEALS, serde_json::to_vec(seal)),
            };
            let body = body.expect("the API's types have a form in JSON").into();
            // It is shown again in a moment.
            _ = timeout(ANSWER_TIME_MAX, http.post::<RosterStatus>(node, path, body)).await;
        };
        stream::iter(answers).for_each_concurrent(ASKED_AT_ONCE, show).await;
        Some(longest)
    }
}
