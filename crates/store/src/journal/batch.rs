//! The records of one sync, as a run of whole sectors.
//!
//! Every sector names its batch and has its own checksum. So recovery can see batches that lie
//! beyond a damaged one, an old sector in a recycled segment cannot pass for a new one, and no
//! record, whatever a peer put in it, can pass for a batch.
//!
//! Each batch is written a second time further on, as its *twin*, where later batches will write over it. A twin's
//! checksums have a salt of their own, so a program from before twins takes them for a torn tail. A long
//! batch has only the first sector of its twin.

use std::ops::Range;

use borsh::BorshDeserialize;
use tidewatch_proof::Round;

use crate::checksum::{CHECKSUM_BYTES, Salt};

pub(super) const SECTOR_BYTES: usize = 512;
/// The batch's number, and how many of its sectors follow.
const HEADER_BYTES: usize = 8 + 4;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - HEADER_BYTES - CHECKSUM_BYTES;

/// Batches count from 1, in the order written.
pub(super) type BatchNumber = u64;

/// Records that wait for a sync.
#[derive(Debug, Default)]
pub(super) struct Batch {
    /// For each record a 1, its round, its length and its bytes. The padding's first 0 ends them.
    payload: Vec<u8>,
    pub(super) highest_round: Round,
    pub(super) has_vote: bool,
}

/// Which of a batch's two copies a sector belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Original,
    Twin,
}

/// An intact sector.
#[derive(Debug)]
pub(super) struct Sector<'a> {
    pub(super) batch: BatchNumber,
    role: Role,
    /// Nothing else shows where a twin begins, and its second half must not pass for a batch.
    begins_twin: bool,
    following: u32,
    payload: &'a [u8],
}

impl Batch {
    pub(super) fn push(&mut self, round: Round, record: &[u8]) -> std::io::Result<()> {
        self.highest_round = self.highest_round.max(round);
        borsh::to_writer(&mut self.payload, &Some((round, record)))
    }

    pub(super) fn encoded_bytes(&self) -> u64 {
        (self.payload.len().div_ceil(PAYLOAD_BYTES) * SECTOR_BYTES) as u64
    }

    /// Its first sectors, as many as fill this place in a segment.
    pub(super) fn encode(&self, number: BatchNumber, role: Role, place: Range<u64>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity((place.end - place.start) as usize);
        let mut chunks = self.payload.chunks(PAYLOAD_BYTES);
        for offset in place.step_by(SECTOR_BYTES) {
            let chunk = chunks.next().expect("the place is no longer than the batch");
            let mut body = [0; HEADER_BYTES + PAYLOAD_BYTES];
            body[..8].copy_from_slice(&number.to_le_bytes());
            body[8..HEADER_BYTES].copy_from_slice(&(chunks.len() as u32).to_le_bytes());
            body[HEADER_BYTES..][..chunk.len()].copy_from_slice(chunk);
            let begins_twin = role == Role::Twin && bytes.is_empty();
            salt(role, begins_twin, offset).wrap(&body, &mut bytes);
        }
        bytes
    }
}

/// Each sector of a segment, or `None` where it is blank, torn or damaged.
pub(super) fn sectors(segment: &[u8]) -> Vec<Option<Sector<'_>>> {
    let parse = |(position, sector): (usize, _)| {
        if sector == [0; SECTOR_BYTES] {
            return None;
        }
        let check = |(role, begins_twin)| {
            Some((
                role,
                begins_twin,
                salt(role, begins_twin, (position * SECTOR_BYTES) as u64).check(sector)?,
            ))
        };
        let kinds = [(Role::Original, false), (Role::Twin, false), (Role::Twin, true)];
        let (role, begins_twin, mut payload) = kinds.into_iter().find_map(check)?;
        let (batch, following) = BorshDeserialize::deserialize(&mut payload).ok()?;
        Some(Sector { batch, role, begins_twin, following, payload })
    };
    segment.chunks_exact(SECTOR_BYTES).enumerate().map(parse).collect()
}

/// Each batch whose first sector is known to be its first, and the sectors from there on. A peer chooses the bytes of a
/// vertex, so the rest of a damaged batch must not pass for one.
pub(super) fn beginnings<'a, 'b>(
    sectors: &'a [Option<Sector<'b>>],
    first: Option<BatchNumber>,
) -> Vec<(BatchNumber, Role, &'a [Option<Sector<'b>>])> {
    let (mut found, mut next) = (Vec::new(), first.map(|batch| (0, batch)));
    for (at, sector) in sectors.iter().enumerate().filter_map(|(at, sector)| Some((at, sector.as_ref()?))) {
        let mut begins = sector.begins_twin;
        if sector.role == Role::Original {
            // Each batch that is missing in between has taken a sector at least.
            let is_next = |(start, batch)| at >= start && sector.batch == batch + (at - start) as u64;
            begins = at == 0 || next.is_some_and(is_next);
            next = Some((at + 1 + sector.following as usize, sector.batch + 1));
        }
        found.extend(begins.then(|| (sector.batch, sector.role, &sectors[at..])));
    }
    found
}

/// Takes batch `number` off the front of `sectors`, if all of it is there, and gives its records.
pub(super) fn take(
    sectors: &mut &[Option<Sector>],
    number: BatchNumber,
    role: Role,
) -> Option<Vec<(Round, Vec<u8>)>> {
    let (own, rest) = sectors.split_at_checked(sectors.first()?.as_ref()?.following as usize + 1)?;
    let mut payload = Vec::new();
    for sector in own {
        let sector = sector.as_ref().filter(|sector| sector.batch == number && sector.role == role)?;
        payload.extend_from_slice(sector.payload);
    }
    // The records may have filled the last sector exactly.
    payload.push(0);
    let mut payload = payload.as_slice();
    let mut records = Vec::new();
    while let Some(record) = Option::deserialize(&mut payload).ok()? {
        records.push(record);
    }
    *sectors = rest;
    Some(records)
}

/// Batch `number`, if its twin lies whole among these sectors.
pub(super) fn from_twin(sectors: &[Option<Sector>], number: BatchNumber) -> Option<Batch> {
    let is_first =
        |sector: &Option<Sector>| sector.as_ref().is_some_and(|it| it.begins_twin && it.batch == number);
    let mut batch = Batch::default();
    for (round, record) in take(&mut &sectors[sectors.iter().position(is_first)?..], number, Role::Twin)? {
        batch.push(round, &record).ok()?;
    }
    Some(batch)
}

fn salt(role: Role, begins_twin: bool, offset: u64) -> Salt {
    match role {
        Role::Original => Salt::new(b"journal").at(offset),
        Role::Twin => Salt::new(b"journal twin").at(begins_twin.into()).at(offset),
    }
}
