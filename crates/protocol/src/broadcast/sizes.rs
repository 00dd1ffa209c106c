//! How large a vertex this node echoes.
//!
//! That follows from the gauges' allowances, on which two copies of a first roster can differ. So a node takes a certified
//! vertex of any valid size, and from then on echoes as much. Liars cannot raise the limit, since no vertex is certified
//! before correct nodes have echoed it.

use tidewatch_proof::{NodeId, Params, Round};

use crate::context::Context;
use crate::tuning::{OUTSIZED_MEMORY, body_bytes_max, entry_bytes_max};
use crate::wire::vertex::SignedHeader;
use crate::{Rejected, Time};

#[derive(Default)]
pub(crate) struct Sizes {
    /// The entries of the largest vertex that this node has taken for its certificate alone.
    certified_bytes: usize,
    /// Who last signed a vertex that is larger than this node's roster allows, and when that was seen.
    outsized: Option<(NodeId, Time)>,
}

impl Sizes {
    /// The room in a vertex that has no certificate, and is so many rounds past the seal.
    pub(super) fn room(&self, params: &Params, rounds: Round) -> usize {
        match entry_bytes_max(params, rounds) {
            whole if whole == body_bytes_max(params) => whole.max(self.certified_bytes),
            less => less,
        }
    }

    /// Takes a header that is new to this node.
    pub(super) fn note(
        &mut self,
        cx: &Context,
        signed: &SignedHeader,
        is_certified: bool,
    ) -> Result<(), Rejected> {
        let SignedHeader { header, signature } = signed;
        if header.entry_bytes as usize <= body_bytes_max(&cx.params) {
            return Ok(());
        }
        if is_certified {
            self.certified_bytes = self.certified_bytes.max(header.entry_bytes as usize);
        }
        // Each shard brings the header again, so few are checked.
        if self.outsized.is_none_or(|(_, at)| cx.now >= at + OUTSIZED_MEMORY / 2) {
            if !cx.keys.check_header(header.author, &header.message(&cx.params), signature) {
                return Err(Rejected::Forged);
            }
            self.outsized = Some((header.author, cx.now));
        }
        Ok(())
    }

    pub(crate) fn outsized_author(&self, now: Time) -> Option<NodeId> {
        self.outsized.filter(|&(_, at)| now < at + OUTSIZED_MEMORY).map(|(author, _)| author)
    }
}
