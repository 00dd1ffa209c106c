//! What a host needs of a journal's records, to tell that its disk is old or damaged and to make the best of that.

use std::io;

use tidewatch_proof::{Round, Seal};

use crate::safety::wal::{Memory, Record};
use crate::wire::vote::{Aggregate, Certificate, Statement};
use crate::{Journal, Recovered};

/// Has a journal that its host has found to be old count as lost, from this start on. Its records stay, since they may
/// hold the last copy of a saved reading.
///
/// # Panics
/// If the journal does not end a sync within the call that begins it.
pub fn disown_journal(journal: &mut dyn Journal, recovered: &mut Recovered) -> io::Result<()> {
    let Recovered::Sound(records) = recovered else { return Ok(()) };
    reset_journal(journal, None)?;
    records.push(Record::Memory(Memory::Lost).encode());
    Ok(())
}

/// Durably notes that a journal holds all of its node's votes above a round, or else that it speaks for none.
///
/// # Panics
/// If the journal does not end a sync within the call that begins it.
pub fn reset_journal(journal: &mut dyn Journal, above: Option<Round>) -> io::Result<()> {
    // A machine records its memory anew before it prunes anything.
    journal.record(0, &Record::Memory(above.map_or(Memory::Lost, Memory::Above)).encode())?;
    journal.begin_sync()?;
    assert!(journal.poll_sync()?, "it is durable before the node starts");
    Ok(())
}

/// Begins a journal that counts as lost with what is left of a damaged one: all that a log can be derived from, and no vote.
pub fn salvage_journal(
    journal: &mut dyn Journal,
    mut remains: Vec<(Round, Vec<u8>)>,
) -> io::Result<Recovered> {
    remains.retain(|(_, record)| {
        Record::decode(record)
            .is_ok_and(|it| !matches!(it, Record::Vote(..) | Record::Head(_) | Record::Memory(_)))
    });
    remains.push((0, Record::Memory(Memory::Lost).encode()));
    remains.iter().try_for_each(|(round, record)| journal.record(*round, record))?;
    Ok(Recovered::Sound(remains.into_iter().map(|(_, record)| record).collect()))
}

/// The seals among a journal's records.
pub fn journal_seals<'a>(records: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<Seal> {
    let seal = |record: &Vec<u8>| match Record::decode(record) {
        Ok(Record::Certificate(aggregate)) => Certificate::recall(aggregate).to_seal(),
        _ => None,
    };
    records.into_iter().filter_map(seal).collect()
}

/// The round above which a journal holds all of the node's votes, unless it speaks for none.
pub fn journal_memory(recovered: &Recovered) -> Option<Round> {
    let Recovered::Sound(records) = recovered else { return None };
    let memory =
        |record: &Vec<u8>| if let Ok(Record::Memory(it)) = Record::decode(record) { Some(it) } else { None };
    match records.iter().rev().find_map(memory).unwrap_or(Memory::Above(0)) {
        Memory::Above(round) => Some(round),
        Memory::Lost => None,
    }
}

/// How long the log had grown, as far as the journal shows. After a kill that is more than its checkpoint holds.
pub fn logged_size(records: &[Vec<u8>]) -> u64 {
    let (mut kept, mut heads) = (0, Vec::new());
    for record in records {
        match Record::decode(record) {
            Ok(Record::Kept(round, _)) => kept = round.max(kept),
            Ok(Record::Certificate(Aggregate { statement: Statement::Seal(head), .. })) => heads.push(head),
            _ => {}
        }
    }
    heads.iter().filter(|head| head.round <= kept).map(|head| head.size).max().unwrap_or(0)
}

/// Whether a record is a vote, which the node must never contradict. The length spares it decoding a vertex.
pub fn is_vote(record: &[u8]) -> bool {
    const VOTE_BYTES_MAX: usize = 64;
    record.len() <= VOTE_BYTES_MAX && matches!(Record::decode(record), Ok(Record::Vote(..) | Record::Head(_)))
}
