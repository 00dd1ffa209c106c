//! The batches that are still whole in a journal that is lost. They may hold the last copy of a saved reading.
//!
//! Their files stay as they are until a new journal's first batch is durable.

use std::collections::BTreeMap;
use std::io;

use tidewatch_proof::Round;

use super::batch;
use super::{Segment, slot_name};
use crate::files::Files;

/// The head may be gone too, so slots are tried in turn until this many in a row have no file. The lowest are used first.
const SLOT_GAP_MAX: u32 = 64;

#[derive(Debug, Default)]
pub(super) struct Remains {
    /// In the order written.
    pub(super) records: Vec<(Round, Vec<u8>)>,
    /// The slots that they lie in.
    pub(super) slots: Vec<u32>,
}

impl Remains {
    /// Gathers the records that a log which is sealed up to this round does not stand in for.
    pub(super) fn gather(files: &Files, listed: &[Segment], logged: Round) -> io::Result<Self> {
        let (mut batches, mut slots) = (BTreeMap::new(), Vec::new());
        let (mut slot, mut end) = (0, SLOT_GAP_MAX);
        while slot < end {
            if let Some(file) = files.open(&slot_name(slot))? {
                end = slot + 1 + SLOT_GAP_MAX;
                let (bytes, before) =
                    (file.read_or_fail(0, file.size()? as usize)?.unwrap_or_default(), batches.len());
                let sectors = batch::sectors(&bytes);
                let first = listed.iter().find(|segment| segment.slot == slot && !segment.is_ready());
                for (number, role, mut run) in batch::beginnings(&sectors, first.map(|segment| segment.first))
                {
                    let mut records = batch::take(&mut run, number, role).unwrap_or_default();
                    records.retain(|(round, _)| *round > logged);
                    batches.extend((!records.is_empty()).then_some(((number, slot), records)));
                }
                slots.extend((batches.len() > before).then_some(slot));
            }
            slot += 1;
        }
        Ok(Self { records: batches.into_values().flatten().collect(), slots })
    }
}
