//! The store on the real file system, and folders that are not its own.

use std::io::ErrorKind;

use tidewatch_proof::{NodeId, Params};
use tidewatch_protocol::{Journal, Log, Recovered};

use super::model::{HISTORY, SENSORS, append, check_log, publish};
use crate::{FolderDisk, Inspection, MemoryDisk, OpenError, Owner, Store};

const PARAMS: Params = Params {
    network: [7; 32],
    epoch: 1,
    seated_in: 0,
    restored_at: 0,
    protocol: Params::PROTOCOL,
    nodes: 4,
    sensors: SENSORS as usize,
    lanes: 3,
    pace_ms: 40,
    allowance: 0,
};

#[test]
fn a_folder_keeps_its_journal_and_log_and_can_be_inspected_in_use() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("valley/node-1");
    let mut store =
        Store::create(FolderDisk::open(&path).unwrap(), Owner::numbered(&PARAMS, NodeId(1))).unwrap();
    store.record(1, b"vote").unwrap();
    store.begin_sync().unwrap();
    append(&mut store, 5000).unwrap();
    publish(&mut store).unwrap();
    store.begin_checkpoint().unwrap();
    append(&mut store, 1000).unwrap();

    assert_eq!(FolderDisk::open(&path).unwrap_err().kind(), ErrorKind::ResourceBusy);
    let mut inspection = Inspection::open(FolderDisk::read_only(&path).unwrap(), &PARAMS).unwrap();
    assert_eq!(inspection.by_ref().flat_map(Result::unwrap).collect::<Vec<_>>(), HISTORY.entries[..5000]);
    assert_eq!(inspection.damaged_cells(), 0);
    drop(store);

    let (store, recovered) =
        Store::open(FolderDisk::open(&path).unwrap(), Owner::numbered(&PARAMS, NodeId(1))).unwrap();
    assert_eq!((store.frontier().size(), recovered), (5000, Recovered::Sound(vec![b"vote".to_vec()])));
    check_log(&store);
}

#[test]
fn only_a_first_boot_makes_an_empty_journal_sound() {
    let (created, empty) = (MemoryDisk::new(), MemoryDisk::new());
    Store::create(created.clone(), Owner::numbered(&PARAMS, NodeId(1))).unwrap();
    created.power_cut(1);
    for _ in 0..2 {
        assert_eq!(
            Store::open(created.clone(), Owner::numbered(&PARAMS, NodeId(1))).unwrap().1,
            Recovered::Sound(vec![])
        );
        assert_eq!(
            Store::open(empty.clone(), Owner::numbered(&PARAMS, NodeId(1))).unwrap().1,
            Recovered::Lost
        );
    }
    for disk in [created, empty] {
        assert!(matches!(
            Store::create(disk, Owner::numbered(&PARAMS, NodeId(1))),
            Err(OpenError::AlreadyUsed)
        ));
    }
}

#[test]
fn the_folder_of_another_network_or_node_is_refused_untouched() {
    let disk = MemoryDisk::new();
    Store::create(disk.clone(), Owner::numbered(&PARAMS, NodeId(1))).unwrap();
    let (other, writes) = (Params { network: [8; 32], ..PARAMS }, disk.counts().writes);
    assert!(matches!(
        Store::open(disk.clone(), Owner::numbered(&other, NodeId(1))),
        Err(OpenError::OtherNetwork)
    ));
    let opened = Store::open(disk.clone(), Owner::numbered(&PARAMS, NodeId(2)));
    assert!(matches!(
        opened,
        Err(OpenError::OtherNode { found: crate::Name { first_place: Some(NodeId(1)), .. } })
    ));
    assert_eq!(disk.counts().writes, writes);
}
