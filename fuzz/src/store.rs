//! A node's files, with any bytes written over them. The store may refuse, but must serve nothing false.

use std::error::Error;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, NodeId, SensorId};
use tidewatch_protocol::{Journal, Log, PIECE_ENTRIES, Recovered};
use tidewatch_puppet::{PARAMS, head, reading};
use tidewatch_store::{Disk, MemoryDisk, Owner, Store};

use crate::{TRUTH, encode};

const RECORDS: [&[u8]; 3] = [b"first", b"second", b"third"];

#[derive(BorshSerialize, BorshDeserialize)]
enum Harm {
    Write { offset: u16, bytes: Vec<u8> },
    Truncate { size: u16 },
    Delete,
}

/// One whole piece, and the start of another.
static LOG: LazyLock<Vec<Entry>> =
    LazyLock::new(|| (1..PIECE_ENTRIES + 9).map(|number| reading(0, number)).collect());
static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| fill().expect("a disk in memory does not fail"));

pub(crate) fn run(mut bytes: &[u8]) -> bool {
    let (disk, files) = (DISK.snapshot(), DISK.files());
    while let Ok((file, harm)) = <(u8, Harm)>::deserialize(&mut bytes) {
        let name = &files[usize::from(file) % files.len()].0;
        _ = match harm {
            Harm::Write { offset, bytes } => {
                disk.create(name).and_then(|file| file.write_at(offset.into(), &bytes))
            }
            Harm::Truncate { size } => disk.create(name).and_then(|file| file.resize(size.into())),
            Harm::Delete => disk.remove(name),
        };
    }
    let Ok((store, recovered)) = Store::open(disk, Owner::numbered(&PARAMS, NodeId(0))) else { return false };
    if let Recovered::Sound(records) = recovered {
        assert!(
            records.len() <= RECORDS.len() && records == RECORDS[..records.len()],
            "false records are recovered"
        );
    }
    let reader = store.reader();
    reader.scrub();
    for index in [0, PIECE_ENTRIES] {
        if let Ok(excerpt) = reader.range(index..u64::MAX) {
            assert!(LOG[index as usize..].starts_with(&excerpt.entries), "false entries are served");
        }
        assert!(reader.receipt(index).ok().is_none_or(|receipt| receipt.verify_path().is_ok()));
        assert!(reader.find(SensorId(0), index + 1).ok().flatten().is_none_or(|found| found == index));
    }
    true
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let harms = [Harm::Write { offset: 40, bytes: vec![1; 8] }, Harm::Truncate { size: 100 }, Harm::Delete];
    (0u8..).zip(harms).map(|harm| encode(&harm)).collect()
}

fn fill() -> Result<MemoryDisk, Box<dyn Error>> {
    let disk = MemoryDisk::new();
    let mut store = Store::create(disk.clone(), Owner::numbered(&PARAMS, NodeId(0)))?;
    for record in RECORDS {
        store.record(9, record)?;
        store.begin_sync()?;
    }
    store.append(&LOG, &Vec::from_iter(LOG.iter().map(Entry::leaf)))?;
    store.publish(TRUTH.valley.seal(head(1, &LOG)))?;
    store.begin_checkpoint()?;
    Ok(disk)
}
