//! What can be asked with `GET`: a mark, a sensor's state, or a change of the roster.
//!
//! The paths are long enough that a challenge is no longer than the request, or it could not be sent.

use std::sync::Arc;

use coap_lite::ResponseType;
use tidewatch_client::api::Reason;
use tidewatch_proof::{Params, Roster, SensorId, StateProof};
use tidewatch_store::{ReadError, Reader};

use super::answer::{Answer, REQUEST_BYTES_MAX, encode};
use super::rosters::{self, Part};
use crate::service::Api;
use crate::service::recency::Recency;

/// What a query takes from its sender's allowance.
pub(super) const COST_ENTRIES: usize = 4;
/// What is left of a datagram beside a header, the firmware's token and an Echo option.
const PAYLOAD_BYTES_MAX: usize = REQUEST_BYTES_MAX - 17;
/// A gauge's kept path is as new as a round trip can make it, if the log has grown by fewer entries since.
pub(super) const RECENT_ENTRIES: u64 = 1 << 14;

pub(super) struct Query {
    pub(super) subject: Subject,
    /// The index of a receipt whose path the gauge has kept.
    pub(super) known_index: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) enum Subject {
    /// `/marks/newest`.
    NewestMark,
    /// `/marks/after/INDEX`, for the mark that dates that entry.
    MarkAfter(u64),
    /// `/sensors/ID/state`.
    State(SensorId),
    /// `/rosters/EPOCH/…`.
    Change(u32, Part),
}

impl Subject {
    /// Whether its answer says where the log ends, and so must wait until the log is shown to be current.
    pub(super) fn tells_end(self) -> bool {
        matches!(self, Self::NewestMark | Self::State(_))
    }

    /// Whether even a private log gives it to anyone.
    pub(super) fn is_public(self) -> bool {
        matches!(self, Self::Change(..))
    }

    pub(super) fn at(path: &[&[u8]]) -> Option<Self> {
        let number = |digits| str::from_utf8(digits).ok()?.parse::<u64>().ok();
        match *path {
            [b"marks", b"newest"] => Some(Self::NewestMark),
            [b"marks", b"after", index] => number(index).map(Self::MarkAfter),
            [b"sensors", id, b"state"] => number(id)
                .filter(|&id| id < Params::SENSORS_MAX as u64)
                .map(|id| Self::State(SensorId(id as u32))),
            [b"rosters", epoch, ref rest @ ..] => {
                let part = match *rest {
                    [b"order"] => Part::Order,
                    [b"closing"] => Part::Closing,
                    [b"holders", from] => Part::Holders(number(from)?.try_into().ok()?),
                    [b"nodes", from] => Part::Nodes(number(from)?.try_into().ok()?),
                    _ => return None,
                };
                Some(Self::Change(number(epoch)?.try_into().ok()?, part))
            }
            _ => None,
        }
    }
}

impl Query {
    /// The answer that memory alone could not give, or could not vouch for.
    pub(super) async fn answer_slowly(&self, api: &Arc<Api>) -> Answer {
        let is_sure = match self.subject {
            Subject::MarkAfter(index) => match api.read(move |log| log.mark_after(index)).await {
                Ok(mark) => {
                    return Answer::Payload(ResponseType::Content, encode(&mark, false, self.known_index));
                }
                Err(_) => false,
            },
            Subject::Change(epoch, _) => api.is_in_force(api.epoch()).await || epoch < api.epoch(),
            Subject::NewestMark | Subject::State(_) => api.end(Recency::Current).await.is_ok(),
        };
        if is_sure { self.answer(&api.log, Some(&api.roster())) } else { Answer::refused(Reason::NotReady) }
    }

    pub(super) fn answer(&self, log: &Reader, roster: Option<&Roster>) -> Answer {
        let log = log.in_memory();
        let receipt = |mark| encode(&mark, false, self.known_index);
        let payload = match self.subject {
            Subject::Change(epoch, part) => match roster.and_then(|it| rosters::payload(it, epoch, part)) {
                Some(payload) => Ok(payload),
                None => return Answer::Error(ResponseType::NotFound, "that epoch has not ended".into()),
            },
            Subject::NewestMark => log.sealed_states().map(|(mark, _)| receipt(mark)),
            Subject::MarkAfter(index) => log.mark_after(index).map(receipt),
            Subject::State(sensor) => log.state_proof(sensor).map(|it| encode_state(&it, self.known_index)),
        };
        match (payload, self.subject) {
            (Ok(payload), _) => Answer::Payload(ResponseType::Content, payload),
            (Err(ReadError::Damaged), Subject::MarkAfter(_)) => {
                Answer::Error(ResponseType::NotFound, "so old a mark is served only over HTTP".into())
            }
            (Err(_), _) => Answer::refused(Reason::NotReady),
        }
    }
}

/// The payload for `/s`. If that is too long for a datagram, it is the mark alone, whose path shortens the next answer.
pub(super) fn state_or_mark(proof: &StateProof, known_index: Option<u64>) -> Vec<u8> {
    let whole = [&[5][..], &encode_state(proof, known_index)].concat();
    let is_recent = known_index.is_some_and(|known| known.abs_diff(proof.mark.index) < RECENT_ENTRIES);
    if whole.len() <= PAYLOAD_BYTES_MAX || is_recent {
        whole
    } else {
        encode(&proof.mark, false, known_index)
    }
}

fn encode_state(StateProof { state, path, mark, .. }: &StateProof, known_index: Option<u64>) -> Vec<u8> {
    let numbers = [state.last, state.index].map(u64::to_le_bytes);
    let state = [numbers.as_flattened(), &state.chain, &state.payload_chain].concat();
    [&state[..], &[path.len() as u8], path.as_flattened(), &encode(mark, false, known_index)].concat()
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Head, Mark, Receipt, SensorState, Valley};

    use super::*;

    #[test]
    fn a_state_that_overfills_a_datagram_gives_way_to_its_mark_if_that_shortens_the_next() {
        let index = (1 << 30) - 1;
        let seal =
            Valley::new([1; 32], 4, 1).unwrap().seal(Head { round: 1, size: index + 1, root: [0; 32] });
        let entry = Mark { round: 1, ..Mark::default() }.to_entry();
        let mark = Receipt { entry, index, path: vec![[0; 32]; 30], seal };
        let kind = |hashes, known_index| {
            let (state, path) = (SensorState::default(), vec![[0; 32]; hashes]);
            state_or_mark(&StateProof { sensor: SensorId(0), state, path, mark: mark.clone() }, known_index)
                [0]
        };
        assert_eq!([None, Some(0), Some(index - 1_000)].map(|known| kind(12, known)), [3, 3, 5]);
        assert_eq!([kind(2, Some(index - 100_000)), kind(20, Some(index - 1_000))], [5, 5]);
    }
}
