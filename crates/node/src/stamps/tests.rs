//! Whole histories of one node's machine, on disks whose power can be cut.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_disk::{Disk, MemoryDisk};
use tidewatch_proof::{Hash, Valley};
use tidewatch_protocol::{Log, Recovered, journal_memory, reset_journal};
use tidewatch_store::{Owner, Store};

use super::findings::Doubt;
use super::host::{Files, Host};
use super::{Life, Stamps};

const DATA: &str = "/volume/data";
const KEY: &str = "/volume";
const CACHE: &str = "/cache";
const RUN: &str = "/run";

#[derive(Default)]
struct Folders(Mutex<BTreeMap<PathBuf, MemoryDisk>>);

impl Files for Folders {
    fn open(&self, folder: &Path, _: bool) -> io::Result<Box<dyn Disk>> {
        Ok(Box::new(self.0.lock().unwrap().entry(folder.into()).or_default().clone()))
    }

    fn lasts(&self, folder: &Path) -> bool {
        !folder.starts_with(RUN)
    }
}

struct Machine {
    folders: Arc<Folders>,
    owner: (Owner, Hash),
    boot: u8,
    cache: &'static str,
}

struct Running {
    store: Store,
    life: Life,
    is_lost: bool,
}

impl Machine {
    fn new() -> Self {
        let valley = Valley::new([1; 32], 4, 1).unwrap();
        let owner = (Owner::with_keys(&valley.roster, &valley.nodes[0].public()), [1; 32]);
        let machine = Self { folders: Arc::default(), owner, boot: 0, cache: CACHE };
        let mut store = Store::begin(machine.disk(DATA), machine.owner.0).unwrap();
        Stamps::read_on(machine.host(), &store).unwrap().declare_first_boot(&mut store).unwrap();
        store.declare_first_boot().unwrap();
        machine
    }

    /// The same after a life with a vote.
    fn used() -> Self {
        let machine = Self::new();
        machine.vote();
        machine
    }

    fn host(&self) -> Host {
        Host {
            owner: self.owner.1,
            machine: None,
            boot: Some([self.boot; 32]),
            data: DATA.into(),
            beside_key: Path::new(KEY).join("node.key.stamp"),
            cache: Some(self.cache.into()),
            runtime: Some(RUN.into()),
            files: self.folders.clone(),
        }
    }

    fn disk(&self, folder: &str) -> MemoryDisk {
        self.folders.0.lock().unwrap().entry(folder.into()).or_default().clone()
    }

    fn put(&self, folder: &str, disk: &MemoryDisk) {
        self.folders.0.lock().unwrap().insert(folder.into(), disk.snapshot());
    }

    fn empty(&self, folders: &[&str]) {
        folders.iter().for_each(|folder| self.put(folder, &MemoryDisk::new()));
    }

    fn cut_power(&mut self, seed: u64) {
        self.folders.0.lock().unwrap().values().for_each(|disk| disk.power_cut(seed));
        self.empty(&[RUN]);
        self.boot += 1;
    }

    fn open(&self) -> io::Result<(Stamps, Store, Recovered)> {
        let (store, recovered) = Store::open(self.disk(DATA), self.owner.0).map_err(io::Error::other)?;
        Ok((Stamps::read_on(self.host(), &store)?, store, recovered))
    }

    fn doubt(&self) -> Option<Doubt> {
        self.open().unwrap().0.found.doubt()
    }

    fn start(&self) -> io::Result<Running> {
        let (stamps, mut store, mut recovered) = self.open()?;
        let life = stamps.begin_life(&mut store, &mut recovered)?;
        Ok(Running { store, life, is_lost: journal_memory(&recovered).is_none() })
    }

    /// A whole life in which the node rejoins if need be, and votes.
    fn vote(&self) {
        let mut node = self.start().unwrap();
        node.vote().unwrap();
        node.life.stamp.boot = node.life.host.boot;
        node.life.pair.renew(&node.life.stamp).unwrap();
        (0..5).for_each(|place| node.stamp_outside(place, true).unwrap());
    }

    fn accept_move(&self) -> io::Result<()> {
        let (stamps, mut store, recovered) = self.open()?;
        stamps.accept_move(&mut store, &recovered)
    }
}

impl Running {
    /// Any synced batch will do, and this one ends a loss too.
    fn vote(&mut self) -> io::Result<()> {
        reset_journal(&mut self.store, Some(0))?;
        self.life.stamp.progress.batch = self.store.last_batch();
        self.life.outer.voted = self.life.stamp.progress;
        Ok(())
    }

    fn stamp_outside(&self, place: usize, syncs: bool) -> io::Result<()> {
        self.life.host.places(Some(&self.life.stamp))[place].write(&self.life.outer, syncs)
    }
}

#[test]
fn no_kill_or_power_cut_at_any_write_costs_a_true_folder_its_journal() {
    for seed in 0..300 {
        let (mut machine, random) = (Machine::new(), &mut StdRng::seed_from_u64(seed));
        for life in 0..40 {
            // The power fails as one of the disks begins to, or else later.
            let failing = machine.disk([DATA, DATA, KEY, CACHE][random.random_range(0..4)]);
            failing.fail_after(Some(random.random_range(0..40)));
            if let Ok(mut node) = machine.start() {
                assert!(!node.is_lost, "seed {seed}, life {life}");
                for _ in 0..random.random_range(0..8) {
                    let outcome = match random.random_range(0..4) {
                        0 => node.vote(),
                        1 => node.life.pair.renew(&node.life.stamp),
                        _ => node
                            .stamp_outside(random.random_range(0..5), random.random_ratio(1, 4))
                            .or(Ok(())),
                    };
                    if outcome.is_err() {
                        break;
                    }
                }
            }
            failing.fail_after(None);
            if random.random() {
                machine.cut_power(random.random());
            }
        }
    }
}

/// The node runs on any of several folders, of which some are blank and some are snapshots of others.
#[test]
fn a_folder_passes_exactly_if_it_has_the_last_vote_however_often_each_was_started() {
    for seed in 0..100 {
        let (machine, random) = (Machine::used(), &mut StdRng::seed_from_u64(seed));
        // Each folder, and the number of the last vote that it has.
        let (mut shelf, mut votes) = (vec![(machine.disk(DATA).snapshot(), Some(0))], 0);
        shelf.push((MemoryDisk::new(), None));
        for step in 0..30 {
            let at = random.random_range(0..shelf.len());
            let (folder, mut last) = shelf[at].clone();
            machine.put(DATA, &folder);
            for _ in 0..[1, 1, 1, 20][random.random_range(0..4)] {
                let is_lost = machine.start().unwrap().is_lost;
                assert_eq!(is_lost, last != Some(votes), "seed {seed}, step {step}");
            }
            if random.random_ratio(1, 3) {
                machine.vote();
                votes += 1;
                last = Some(votes);
            }
            shelf[at] = (machine.disk(DATA).snapshot(), last);
            if random.random_ratio(1, 4) {
                shelf.push(shelf[at].clone());
            }
        }
    }
}

#[test]
fn a_snapshot_from_the_middle_of_a_life_is_old() {
    let machine = Machine::used();
    let mut node = machine.start().unwrap();
    node.vote().unwrap();
    let snapshot = machine.disk(DATA).snapshot();
    node.vote().unwrap();
    node.stamp_outside(4, false).unwrap();
    machine.put(DATA, &snapshot);
    assert!(matches!(machine.doubt(), Some(Doubt::Older(_))));
}

#[test]
fn a_volume_in_a_new_container_is_adrift_however_often_it_is_put_back() {
    let mut machine = Machine::used();
    let volume = [DATA, KEY].map(|folder| (folder, machine.disk(folder).snapshot()));
    machine.vote();
    machine.empty(&[CACHE, RUN]);
    for _ in 0..3 {
        volume.iter().for_each(|(folder, disk)| machine.put(folder, disk));
        assert!(matches!(machine.doubt(), Some(Doubt::Adrift(_))));
        assert!(machine.start().unwrap().is_lost);
        machine.cut_power(0);
    }
}

#[test]
fn a_cleaned_cache_a_new_home_or_a_cache_in_memory_cost_nothing() {
    let mut machine = Machine::used();
    machine.empty(&[CACHE]);
    machine.vote();
    machine.cut_power(0);
    assert_eq!(machine.doubt(), None, "the runtime folder has stood in for the cache");
    for cache in ["/new-home", "/run/cache"] {
        machine.cache = cache;
        assert!(!machine.start().unwrap().is_lost, "{cache}");
        machine.cut_power(0);
    }
    machine.empty(&["/run/cache"]);
    assert_eq!(machine.doubt(), None);
    machine.vote();
    machine.empty(&["/run/cache", RUN]);
    assert!(matches!(machine.doubt(), Some(Doubt::Adrift(_))), "only a reboot excuses a cache in memory");
}

#[test]
fn a_stamp_that_was_out_of_reach_for_many_lives_outdates_nothing() {
    let mut machine = Machine::used();
    machine.cache = "/new-home";
    (0..40).for_each(|_| machine.vote());
    machine.cache = CACHE;
    assert_eq!(machine.doubt(), None);
}

#[test]
fn an_operator_can_vouch_for_a_folder_that_is_adrift_before_or_after_its_start() {
    for starts in 0..3 {
        let machine = Machine::used();
        machine.empty(&[CACHE, RUN]);
        (0..starts).for_each(|_| assert!(machine.start().unwrap().is_lost));
        machine.accept_move().unwrap();
        machine.empty(&[CACHE, RUN]);
        assert!(!machine.start().unwrap().is_lost, "after {starts} starts");
    }
}

#[test]
fn nobody_can_vouch_for_a_journal_that_has_been_damaged_since() {
    for starts in 0..2 {
        let machine = Machine::used();
        machine.empty(&[CACHE, RUN]);
        machine.start().unwrap();
        let files = machine.disk(DATA).files();
        let segments = files.iter().filter(|(name, _)| name.starts_with("journal-"));
        segments.take(1).for_each(|(name, _)| machine.disk(DATA).delete(name));
        (0..starts).for_each(|_| _ = machine.start().unwrap());
        assert!(machine.accept_move().is_err(), "after {starts} starts");
    }
}

#[test]
fn a_reboot_counts_until_the_node_has_got_past_its_fence() {
    let mut machine = Machine::used();
    assert!(!machine.start().unwrap().life.is_rebooted);
    machine.cut_power(0);
    (0..2).for_each(|_| assert!(machine.start().unwrap().life.is_rebooted));
}

#[test]
fn a_container_that_is_put_back_with_its_cache_counts_as_rebooted_though_its_host_was_not() {
    let machine = Machine::used();
    let snapshots = [DATA, KEY, CACHE].map(|folder| (folder, machine.disk(folder).snapshot()));
    machine.vote();
    snapshots.iter().for_each(|(folder, snapshot)| machine.put(folder, snapshot));
    machine.empty(&[RUN]);
    for _ in 0..2 {
        let node = machine.start().unwrap();
        assert!(node.is_lost || node.life.is_rebooted);
    }
    machine.vote();
    assert!(!machine.start().unwrap().life.is_rebooted, "it has got past its fence");
}

#[test]
fn a_new_container_counts_as_rebooted_until_its_node_has_got_past_its_fence() {
    let machine = Machine::used();
    machine.empty(&[RUN]);
    for _ in 0..2 {
        let node = machine.start().unwrap();
        assert_eq!((node.is_lost, node.life.is_rebooted), (false, true));
    }
}

#[test]
fn a_new_container_counts_as_rebooted_though_its_node_has_no_cache() {
    let machine = Machine::new();
    machine.disk(CACHE).fail_after(Some(0));
    let mut node = machine.start().unwrap();
    node.vote().unwrap();
    assert!(node.life.stamp.anchor.is_none() && !node.life.is_rebooted);
    drop(node);
    assert!(!machine.open().unwrap().0.found.is_rebooted(), "the same container");
    machine.empty(&[RUN]);
    assert!(machine.start().unwrap().life.is_rebooted);
}

/// The program of the first format wrote these. Its node voted in two lives, and the second ended with batch 17.
#[test]
fn stamps_of_the_first_format_still_tell_an_old_folder_from_the_last() {
    const INNER: &[u8] = include_bytes!("fixtures/stamp.b");
    const LAST_VOTE: &[u8] = include_bytes!("fixtures/last-vote.stamp");
    const EARLIER_VOTE: &[u8] = include_bytes!("fixtures/earlier-vote.stamp");
    const LIFE: u64 = 1_799_532_945_297;
    for (batches, is_old) in [(17, false), (14, true)] {
        let mut machine = Machine::new();
        machine.owner.1 = INNER[..32].try_into().unwrap();
        let (_, mut store, _) = machine.open().unwrap();
        store.set_life(LIFE).unwrap();
        (0..batches).for_each(|_| reset_journal(&mut store, Some(0)).unwrap());
        drop(store);
        let by_path = machine.host().places(None).remove(1).path;
        let files = [
            (DATA, "stamp.b", INNER),
            (KEY, "node.key.stamp", LAST_VOTE),
            (CACHE, by_path.file_name().unwrap().to_str().unwrap(), EARLIER_VOTE),
        ];
        for (folder, name, bytes) in files {
            machine.disk(folder).create(name).unwrap().write_at(0, bytes).unwrap();
        }
        assert_eq!(matches!(machine.doubt(), Some(Doubt::Older(_))), is_old);
        for _ in 0..2 {
            let node = machine.start().unwrap();
            assert_eq!((node.is_lost, node.life.is_rebooted), (is_old, false));
        }
    }
}

/// Gives a machine a new folder with one entry, as a restore's vote leaves it. `8bd0aed1` left its journal without a batch.
fn restore_on(machine: &Machine, has_batch: bool) {
    machine.empty(&[DATA]);
    let (stamps, mut store, _) = machine.open().unwrap();
    let mark = tidewatch_proof::Mark { round: 1, ..Default::default() }.to_entry();
    store.append(std::slice::from_ref(&mark), &[mark.leaf()]).unwrap();
    (0..u8::from(has_batch)).for_each(|_| reset_journal(&mut store, None).unwrap());
    stamps.declare_first_boot(&mut store).and_then(|()| store.declare_first_boot()).unwrap();
}

#[test]
fn a_restored_folder_whose_journal_has_no_batch_is_not_taken_for_one_of_init() {
    let machine = Machine::used();
    restore_on(&machine, false);
    assert!(!machine.start().unwrap().is_lost);
}

#[test]
fn a_folder_that_was_restored_elsewhere_is_accepted_until_the_node_has_voted_on_a_copy_of_it() {
    let (office, home) = (Machine::new(), Machine::used());
    restore_on(&office, true);
    let bring = || {
        home.put(DATA, &office.disk(DATA).snapshot());
        home.accept_move()
    };
    bring().unwrap();
    assert_eq!(home.doubt(), None);
    home.vote();
    assert!(bring().unwrap_err().to_string().contains("is older"));
}

/// The stamps hold no round, so those in the cache look just as they would from before the restore.
#[test]
#[should_panic(expected = "it lacks a vote")]
fn known_issue_a_restored_volume_that_is_first_started_after_a_vote_on_another_is_in_doubt() {
    let machine = Machine::used();
    restore_on(&machine, true);
    let volume = [DATA, KEY].map(|folder| (folder, machine.disk(folder).snapshot()));
    machine.empty(&[DATA]);
    machine.vote();
    volume.iter().for_each(|(folder, disk)| machine.put(folder, disk));
    assert!(machine.doubt().is_some(), "it lacks a vote");
}

/// It looks just like a snapshot that was put back. More than f such nodes stop the valley.
#[test]
#[should_panic(expected = "its journal is given up")]
fn known_issue_the_last_volume_keeps_its_journal_in_a_new_container_without_a_cache() {
    let machine = Machine::used();
    machine.empty(&[CACHE, RUN]);
    assert!(!machine.start().unwrap().is_lost, "its journal is given up");
}
