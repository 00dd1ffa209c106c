//! What can be asked with `GET`: a mark, or a sensor's state. Each is answered at once, from memory.
//!
//! The paths are long enough that a challenge is no longer than the request, or it could not be sent.

use coap_lite::ResponseType;
use tidewatch_client::api::Reason;
use tidewatch_proof::{Params, SensorId, StateProof};
use tidewatch_store::{ReadError, Reader};

use super::message::{Answer, encode};

/// What a query takes from its sender's allowance.
pub(super) const COST_ENTRIES: usize = 4;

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
}

impl Subject {
    pub(super) fn at(path: &[&[u8]]) -> Option<Self> {
        let number = |digits| str::from_utf8(digits).ok()?.parse::<u64>().ok();
        match *path {
            [b"marks", b"newest"] => Some(Self::NewestMark),
            [b"marks", b"after", index] => number(index).map(Self::MarkAfter),
            [b"sensors", id, b"state"] => number(id)
                .filter(|&id| id < Params::SENSORS_MAX as u64)
                .map(|id| Self::State(SensorId(id as u32))),
            _ => None,
        }
    }
}

impl Query {
    pub(super) fn answer(&self, log: &Reader) -> Answer {
        let log = log.in_memory();
        let receipt = |mark| encode(&mark, false, self.known_index);
        let payload = match self.subject {
            Subject::NewestMark => log.sealed_states().map(|(mark, _)| receipt(mark)),
            Subject::MarkAfter(index) => log.mark_after(index).map(receipt),
            Subject::State(sensor) => {
                log.state_proof(sensor).map(|StateProof { state, path, mark, .. }| {
                    let numbers = [state.last, state.index].map(u64::to_le_bytes);
                    let state = [numbers.as_flattened(), &state.chain, &state.payload_chain].concat();
                    [&state[..], &[path.len() as u8], path.as_flattened(), &receipt(mark)].concat()
                })
            }
        };
        match (payload, self.subject) {
            (Ok(payload), _) => Answer::Content(payload),
            (Err(ReadError::Damaged), Subject::MarkAfter(_)) => {
                Answer::Error(ResponseType::NotFound, "so old a mark is served only over HTTP".into())
            }
            (Err(_), _) => Answer::refused(Reason::NotReady),
        }
    }
}
