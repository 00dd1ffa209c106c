//! What a node can answer over CoAP.

use std::time::Duration;

use coap_lite::ResponseType;
use tidewatch_client::api::Reason;
use tidewatch_proof::{FreshProof, Receipt};

pub(super) enum Answer {
    /// No entry was refused. The node's word is all that says whether the last one's number is in the log.
    Taken {
        is_logged: bool,
        lag: Duration,
    },
    /// No entry was refused. With the sensor's last number in the log, if more than the last entry is missing there.
    Progress {
        logged: Option<u64>,
    },
    /// What holds the last entry's number. If that is the very entry, it is left out.
    Receipt {
        receipt: Box<Receipt>,
        is_as_sent: bool,
        known_index: Option<u64>,
    },
    /// A success whose payload is written already.
    Payload(ResponseType, Vec<u8>),
    /// A nonce is sealed.
    Fresh {
        proof: Box<FreshProof>,
        known_index: Option<u64>,
    },
    /// The sender must show that it can receive at its address. With the sensor's last number in the log, if entries
    /// before the request's are missing there: a gauge that comes from another node then knows what to send again.
    Challenge {
        logged: Option<u64>,
    },
    /// An entry could not be worked out from its short form.
    NeedsFullForm,
    Error(ResponseType, String),
    /// For a confirmable message that is not a request, such as a ping.
    Reset,
}

impl Answer {
    pub(super) fn private() -> Self {
        Self::Error(ResponseType::Forbidden, "this node is read only with credentials, over HTTP".into())
    }

    /// Firmware goes by these very bytes.
    pub(super) fn archived() -> Self {
        Self::Error(ResponseType::ServiceUnavailable, "archived".into())
    }

    pub(super) fn refused(reason: Reason) -> Self {
        let code =
            if reason.may_retry() { ResponseType::ServiceUnavailable } else { ResponseType::Forbidden };
        Self::Error(code, reason.to_string())
    }
}

/// The root is left out, since checking the path yields it. So are the hashes that the gauge has.
pub(super) fn encode(
    Receipt { entry, index, path, seal }: &Receipt,
    is_as_sent: bool,
    known_index: Option<u64>,
) -> Vec<u8> {
    // Above the bits in which these three differ, each set bit is a complete subtree that both paths end with.
    let differences = known_index.map_or(u64::MAX, |known| (index ^ known) | (index ^ (seal.head.size - 1)));
    let shared = index.unbounded_shr(u64::BITS - differences.leading_zeros()).count_ones();
    let path = &path[..path.len() - shared as usize];
    let (kind, entry) = if is_as_sent { (2, &[][..]) } else { (3, entry.bytes()) };
    let numbers = [*index, seal.head.round, seal.head.size].map(u64::to_le_bytes);
    [&[kind], entry, numbers.as_flattened(), &seal.signature.0, seal.signers.bytes(), path.as_flattened()]
        .concat()
}

/// The largest message that RFC 7252 expects any path to carry.
pub(super) const REQUEST_BYTES_MAX: usize = 1152;
