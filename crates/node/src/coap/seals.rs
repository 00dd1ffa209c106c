//! `/seal`: a seal that a gauge has, and that a node which has just started lacks.

use std::sync::Arc;

use coap_lite::ResponseType;
use tidewatch_client::api::Reason;
use tidewatch_proof::{Head, NodeId, Seal, Signers, VoteSignature};
use tidewatch_protocol::Input;

use super::answer::Answer;
use crate::heap;
use crate::service::Api;

/// What a seal takes from its sender's allowance. That is as much as a false signature does.
pub(super) const COST_ENTRIES: usize = 50;

pub(super) fn decode(mut payload: &[u8]) -> Option<Seal> {
    let (head, signature) =
        <(Head, VoteSignature) as borsh::BorshDeserialize>::deserialize(&mut payload).ok()?;
    let nodes = 8 * payload.len();
    let signers = (0..nodes).filter(|node| payload[node / 8] >> (node % 8) & 1 == 1);
    Some(Seal { head, signers: Signers::of(nodes, signers.map(|node| NodeId(node as u16))), signature })
}

pub(super) async fn show(api: &Arc<Api>, seal: Box<Seal>) -> Answer {
    let taken = Answer::Payload(ResponseType::Changed, Vec::new());
    if !api.is_news(&seal) {
        return taken;
    }
    // Of the thousands that gauges may show at once, few are still news when their turn comes.
    let check = move |api: &Api| {
        Ok(api.is_news(&seal).then(|| heap::uncharged(|| seal.verify(&api.roster())).map(|()| seal)))
    };
    match api.on_disk(check).await {
        Ok(None) => taken,
        Ok(Some(Err(why))) => Answer::Error(ResponseType::Forbidden, why.to_string()),
        Ok(Some(Ok(seal))) => match api.hand_over(Input::Seal(seal), |_| true).await {
            Ok(_) => taken,
            Err(_) => Answer::refused(Reason::Overloaded),
        },
        Err(_) => Answer::refused(Reason::Overloaded),
    }
}
