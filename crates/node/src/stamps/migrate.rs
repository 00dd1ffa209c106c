//! The first format of stamps, which was the same inside the folder and outside it, and numbered lives by the clock.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Hash;

use super::stamp::{Checked, OuterStamp, Progress, Stamp};

/// That of a folder which a command has stamped, and no node.
const FIRST_SERIAL: u64 = 2;

#[derive(BorshSerialize, BorshDeserialize)]
struct First {
    owner: Hash,
    lineage: Option<Hash>,
    progress: Progress,
    serial: u64,
    birth: Option<u128>,
    machine: Option<Hash>,
    _unused: bool,
}

impl Checked for First {
    const CONTEXT: &str = "tidewatch/2/stamp";
}

/// It names no boot, so an upgrade passes for a restart in this one. With no ancestors, it answers for all earlier lives.
pub(super) fn stamp(bytes: &[u8], boot: Option<Hash>) -> Option<Stamp> {
    let First { owner, lineage, progress, serial, birth, machine, .. } = First::decode(bytes)?;
    let (lineage, is_unused) = (lineage.unwrap_or_default(), birth.is_none() && serial == FIRST_SERIAL);
    let birth = birth.filter(|&it| it > 0);
    Some(Stamp { owner, lineage, progress, serial, birth, machine, boot, is_unused, ..Stamp::default() })
}

pub(super) fn outer_stamp(bytes: &[u8]) -> Option<OuterStamp> {
    let First { owner, lineage, progress: voted, .. } = First::decode(bytes)?;
    Some(OuterStamp { owner, lineage: lineage.unwrap_or_default(), voted })
}
